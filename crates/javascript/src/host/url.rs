//! The `url` crate's implementation of the URL Standard.

use rquickjs::convert::List;
use url::{Url, form_urlencoded, quirks};

use super::HostObject;

pub(super) fn install_functions(host: &HostObject<'_>) -> rquickjs::Result<()> {
    host.define("parseUrl", parse_url)?;
    host.define("getUrlComponent", get_component)?;
    host.define("setUrlComponent", set_component)?;
    host.define("parseQuery", |query: String| {
        form_urlencoded::parse(query.as_bytes()).into_owned().map(List).collect::<Vec<_>>()
    })?;
    host.define("encodeQueryComponent", |text: String| {
        form_urlencoded::byte_serialize(text.as_bytes()).collect::<String>()
    })
}

fn parse_url(input: String, base: Option<String>) -> Option<String> {
    let base = base.as_deref().map(Url::parse).transpose().ok()?;
    Some(Url::options().base_url(base.as_ref()).parse(&input).ok()?.into())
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
