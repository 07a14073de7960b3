//! The `multer` crate's parser of `multipart/form-data`.

use std::convert::Infallible;

use futures::{FutureExt, stream};
use rquickjs::convert::List;
use rquickjs::{Array, Ctx, Exception, Result, TypedArray};

use super::{HostObject, copy_bytes};

pub(super) fn install_functions(host: &HostObject<'_>) -> Result<()> {
    host.define("parseMultipart", parse_multipart)
}

/// Returns the `Content-Disposition`, media type and bytes of each part.
fn parse_multipart<'js>(ctx: Ctx<'js>, body: TypedArray<'js, u8>, boundary: String) -> Result<Array<'js>> {
    let throw_error = |reason: &dyn std::fmt::Display| {
        Exception::throw_type(&ctx, &format!("the body is not valid multipart/form-data: {reason}"))
    };
    let mut parser = multer::Multipart::new(stream::iter([Ok::<_, Infallible>(copy_bytes(&body))]), boundary);
    let parse_parts = async {
        let parts = Array::new(ctx.clone())?;
        while let Some(field) = parser.next_field().await.map_err(|error| throw_error(&error))? {
            // multer's own `name` and `file_name` ignore quoting, and need UTF-8.
            let disposition = field.headers().get("content-disposition").map(|value| value.as_bytes());
            let disposition = String::from_utf8_lossy(disposition.unwrap_or_default()).into_owned();
            let media_type = field.headers().get("content-type");
            let media_type = media_type.and_then(|value| value.to_str().ok()).map(str::to_owned);
            let bytes = field.bytes().await.map_err(|error| throw_error(&error))?;
            let bytes = TypedArray::<u8>::new_copy(ctx.clone(), bytes)?;
            parts.set(parts.len(), List((disposition, media_type, bytes)))?;
        }
        Ok(parts)
    };
    // The whole input is there, so the parser waits only for data that is missing.
    parse_parts.now_or_never().unwrap_or_else(|| Err(throw_error(&"it is incomplete")))
}
