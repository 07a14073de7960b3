//! The decoded fields of a request or a response, and the rules that make it well-formed.

use http::uri::{self, Authority, PathAndQuery, Scheme};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, StatusCode, Uri, Version, header};

#[derive(Clone)]
pub(crate) enum FieldName {
    Method,
    Scheme,
    Authority,
    Path,
    Status,
    Header(HeaderName),
    Invalid,
}

#[derive(Clone)]
pub(crate) enum Field {
    Method(Method),
    Scheme(Scheme),
    Authority(Authority),
    Path(PathAndQuery),
    Status(StatusCode),
    Header(HeaderName, HeaderValue),
}

impl FieldName {
    pub fn parse(name: &[u8]) -> Self {
        match name {
            b":method" => Self::Method,
            b":scheme" => Self::Scheme,
            b":authority" => Self::Authority,
            b":path" => Self::Path,
            b":status" => Self::Status,
            b"connection" | b"keep-alive" | b"proxy-connection" | b"transfer-encoding" | b"upgrade" => {
                Self::Invalid
            }
            _ => HeaderName::from_lowercase(name).map_or(Self::Invalid, Self::Header),
        }
    }

    /// Returns `None` if the field makes its message malformed.
    pub fn parse_value(&self, value: &[u8]) -> Option<Field> {
        Some(match self {
            Self::Method => Field::Method(value.try_into().ok()?),
            Self::Scheme => Field::Scheme(value.try_into().ok()?),
            Self::Authority => Field::Authority(value.try_into().ok()?),
            Self::Path if !value.is_empty() => Field::Path(value.try_into().ok()?),
            Self::Status => Field::Status(value.try_into().ok()?),
            Self::Header(name) if name != header::TE || value == b"trailers" => {
                Field::Header(name.clone(), value.try_into().ok()?)
            }
            _ => return None,
        })
    }
}

#[derive(Default)]
pub struct Head {
    method: Option<Method>,
    uri: uri::Parts,
    pub status: Option<StatusCode>,
    pub headers: HeaderMap,
    /// Whether fields past `SessionConfig::max_header_bytes` were dropped.
    pub is_too_large: bool,
    pub(crate) is_malformed: bool,
}

impl Head {
    pub(crate) fn add_field(&mut self, field: Option<Field>) {
        let is_valid = match field {
            Some(Field::Header(name, value)) => {
                self.is_too_large |= self.headers.try_append(name, value).is_err();
                return;
            }
            Some(Field::Method(method)) => self.method.replace(method).is_none(),
            Some(Field::Scheme(scheme)) => self.uri.scheme.replace(scheme).is_none(),
            Some(Field::Authority(authority)) => self.uri.authority.replace(authority).is_none(),
            Some(Field::Path(path)) => self.uri.path_and_query.replace(path).is_none(),
            Some(Field::Status(status)) => self.status.replace(status).is_none(),
            None => false,
        };
        self.is_malformed |= !is_valid || !self.headers.is_empty();
    }

    /// An invalid or ambiguous `Content-Length` makes the message malformed.
    pub(crate) fn parse_content_length(&mut self) -> Option<u64> {
        let mut values = self.headers.get_all(header::CONTENT_LENGTH).iter();
        let value = values.next()?;
        let length =
            value.to_str().ok().filter(|text| !text.starts_with('+')).and_then(|text| text.parse().ok());
        self.is_malformed |= length.is_none() || values.any(|other| other != value);
        length
    }

    /// Returns `None` if the pseudo-headers are not those of a request.
    pub fn into_request<B>(mut self, body: B) -> Option<Request<B>> {
        // A `Uri` cannot have a scheme without an authority, which a proxy may replace with `Host`.
        self.uri.scheme = Some(self.uri.scheme?).filter(|_| self.uri.authority.is_some());
        self.uri.path_and_query.as_ref().filter(|_| self.status.is_none())?;
        let mut request = Request::new(body);
        (*request.method_mut(), *request.uri_mut()) = (self.method?, Uri::from_parts(self.uri).ok()?);
        (*request.version_mut(), *request.headers_mut()) = (Version::HTTP_2, self.headers);
        Some(request)
    }
}
