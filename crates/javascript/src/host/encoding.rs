//! The `encoding_rs` crate's implementation of the Encoding Standard.

use std::cell::RefCell;

use encoding_rs::Encoding;
use rquickjs::{ArrayBuffer, Ctx, Exception, Function, Result, TypedArray};

use super::scope::check_native_size;
use super::{HostObject, copy_bytes};

const DECODER_SLICE_BYTES: usize = 1 << 20;

pub(super) fn install_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    host.define("encodeText", |ctx: Ctx<'js>, text: String| ArrayBuffer::new_copy(ctx, text.as_bytes()))?;
    host.define("getEncodingName", |label: String| {
        Encoding::for_label_no_replacement(label.as_bytes()).map(|encoding| encoding.name().to_lowercase())
    })?;
    host.define("decomposeText", |text: String| {
        icu_normalizer::DecomposingNormalizerBorrowed::new_nfd().normalize(&text).into_owned()
    })?;
    host.define("createDecoder", create_decoder)
}

/// Returns a function that decodes the chunks of one stream.
fn create_decoder<'js>(
    ctx: Ctx<'js>,
    label: String,
    is_fatal: bool,
    keeps_byte_order_mark: bool,
) -> Result<Function<'js>> {
    let encoding = Encoding::for_label(label.as_bytes())
        .ok_or_else(|| Exception::throw_range(&ctx, "unknown encoding"))?;
    let decoder = if keeps_byte_order_mark {
        encoding.new_decoder_without_bom_handling()
    } else {
        encoding.new_decoder_with_bom_removal()
    };
    // A decoder panics if it is used after its last chunk.
    let open_decoder = RefCell::new(Some(decoder));
    Function::new(ctx, move |ctx: Ctx<'js>, chunk: TypedArray<'js, u8>, is_last: bool| {
        let mut decoder =
            open_decoder.take().ok_or_else(|| Exception::throw_type(&ctx, "the stream has ended"))?;
        let (bytes, mut text, mut has_replacements) = (copy_bytes(&chunk), String::new(), false);
        let mut input = &bytes[..];
        // The text can be three times as large as its input, so its size is checked after each slice.
        loop {
            let slice;
            (slice, input) = input.split_at(input.len().min(DECODER_SLICE_BYTES));
            text.reserve(decoder.max_utf8_buffer_length(slice.len()).ok_or(rquickjs::Error::Allocation)?);
            has_replacements |= decoder.decode_to_string(slice, &mut text, is_last && input.is_empty()).2;
            check_native_size(&ctx, text.len())?;
            if input.is_empty() {
                break;
            }
        }
        open_decoder.replace((!is_last).then_some(decoder));
        if is_fatal && has_replacements {
            return Err(Exception::throw_type(&ctx, &format!("the data is not valid {}", encoding.name())));
        }
        Ok(text)
    })
}
