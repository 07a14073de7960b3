//! Groups of host functions that an isolate creates only when a built-in module asks for them.

use rquickjs::{Ctx, Exception, Object, Result};

use super::HostObject;

pub(super) fn install_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    host.define("loadExtension", |ctx: Ctx<'js>, name: String| {
        let extension = HostObject(Object::new(ctx.clone())?);
        match name.as_str() {
            "body" => super::body::install_functions(&extension),
            "buffer" => super::buffer::install_functions(&extension),
            "compression" => super::compression::install_functions(&extension),
            "crypto" => super::crypto::install_functions(&extension),
            "messages" => super::messages::install_functions(&extension),
            "multipart" => super::multipart::install_functions(&extension),
            "stub-bodies" => super::stub_bodies::install_functions(&extension),
            "url" => super::url::install_functions(&extension),
            "worker" => super::worker::install_functions(&extension),
            _ => Err(Exception::throw_message(&ctx, &format!("there is no host extension {name:?}"))),
        }?;
        Ok::<_, rquickjs::Error>(extension.0)
    })
}
