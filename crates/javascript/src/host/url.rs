//! The `url` crate's implementation of the URL Standard.

use rquickjs::convert::List;
use rquickjs::{Array, Ctx};
use url::{Url, form_urlencoded, quirks};

use super::HostObject;
use super::scope::check_native_size;

pub(super) fn install_functions(host: &HostObject<'_>) -> rquickjs::Result<()> {
    host.define("parseUrl", parse_url)?;
    host.define("getUrlComponent", get_component)?;
    host.define("setUrlComponent", |ctx: Ctx<'_>, href: String, component: String, value: String| {
        check_encoded_size(&ctx, &[&value]).map(|()| set_component(href, component, value))
    })?;
    host.define("parseQuery", parse_query)?;
    host.define("encodeQueryComponent", |ctx: Ctx<'_>, text: String| {
        check_encoded_size(&ctx, &[&text])?;
        Ok::<_, rquickjs::Error>(form_urlencoded::byte_serialize(text.as_bytes()).collect::<String>())
    })
}

/// Each pair goes into the heap at once, whose limit thus bounds their number.
fn parse_query(ctx: Ctx<'_>, query: String) -> rquickjs::Result<Array<'_>> {
    let pairs = Array::new(ctx)?;
    for (index, pair) in form_urlencoded::parse(query.as_bytes()).into_owned().enumerate() {
        pairs.set(index, List(pair))?;
    }
    Ok(pairs)
}

/// Percent-encoding can triple the size of `texts`.
fn check_encoded_size(ctx: &Ctx<'_>, texts: &[&str]) -> rquickjs::Result<()> {
    let bytes = texts.iter().flat_map(|text| text.bytes());
    check_native_size(ctx, bytes.map(|byte| if byte.is_ascii_alphanumeric() { 1 } else { 3 }).sum())
}

fn parse_url(ctx: Ctx<'_>, input: String, base: Option<String>) -> rquickjs::Result<Option<String>> {
    check_encoded_size(&ctx, &[&input, base.as_deref().unwrap_or_default()])?;
    let url = base.as_deref().map(Url::parse).transpose();
    Ok(url.and_then(|base| Url::options().base_url(base.as_ref()).parse(&input)).ok().map(String::from))
}

fn get_component(href: String, component: String) -> Option<String> {
    let url = Url::parse(&href).ok()?;
    let read_component = match component.as_str() {
        "origin" => return Some(quirks::origin(&url)),
        "protocol" => quirks::protocol,
        "username" => quirks::username,
        "password" => quirks::password,
        "host" => quirks::host,
        "hostname" => quirks::hostname,
        "port" => quirks::port,
        "pathname" => quirks::pathname,
        "search" => quirks::search,
        "hash" => quirks::hash,
        _ => return None,
    };
    Some(read_component(&url).to_owned())
}

/// Returns the new URL. As the standard requires, an invalid `value` leaves it unchanged.
fn set_component(href: String, component: String, value: String) -> Option<String> {
    let mut url = Url::parse(&href).ok()?;
    match component.as_str() {
        "protocol" => quirks::set_protocol(&mut url, &value).unwrap_or_default(),
        "username" => quirks::set_username(&mut url, &value).unwrap_or_default(),
        "password" => quirks::set_password(&mut url, &value).unwrap_or_default(),
        "host" => quirks::set_host(&mut url, &value).unwrap_or_default(),
        "hostname" => quirks::set_hostname(&mut url, &value).unwrap_or_default(),
        "port" => quirks::set_port(&mut url, &value).unwrap_or_default(),
        "pathname" => quirks::set_pathname(&mut url, &value),
        "search" => quirks::set_search(&mut url, &value),
        "hash" => quirks::set_hash(&mut url, &value),
        _ => return None,
    }
    Some(url.into())
}
