//! The codecs and searches of `Buffer`. `builtins/node/internal/codecs.ts` declares their types.

use base64::Engine;
use base64::engine::general_purpose::{NO_PAD, PAD};
use base64::engine::{DecodePaddingMode, GeneralPurposeConfig, Simd};
use rquickjs::object::Filter;
use rquickjs::{Atom, Exception, Object, Result, Value};

use super::HostObject;
use crate::raw::{Call, Kind, OwnedValue, RawContext, RawResult, Thrown};

pub(super) fn install_functions(host: &HostObject<'_>) -> Result<()> {
    host.define_native(c"encodeString", encode_string)?;
    host.define_native(c"decodeBytes", decode_bytes)?;
    host.define_native(c"getUtf8Length", get_utf8_length)?;
    host.define_native(c"isUtf8", is_utf8)?;
    host.define_native(c"compareBytes", compare_bytes)?;
    host.define("listNamedKeys", list_named_keys)?;
    host.define_native(c"findBytes", find_bytes)
}

/// Returns the own keys of a typed array that has `length` elements, without creating a string for each index.
fn list_named_keys<'js>(array: Object<'js>, length: usize) -> Result<Vec<Value<'js>>> {
    let keys = array.own_keys::<Atom<'js>>(Filter::new().string().symbol());
    keys.enumerate()
        .filter(|(index, key)| *index >= length || key.is_err())
        .map(|(_, key)| key?.to_value())
        .collect()
}

fn throw_unknown_encoding(context: RawContext<'_>) -> Thrown {
    Exception::throw_type(&context.to_ctx(), "unknown encoding");
    Thrown
}

fn encode_string<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    let (string, context) = (call.get_argument(0), call.context);
    match &*call.get_argument(1).to_text()? {
        b"utf8" => context.create_array_buffer(&string.to_text()?.to_well_formed()),
        b"utf16le" => {
            let units = string.to_utf16()?;
            context.create_array_buffer(&units.into_iter().flat_map(u16::to_le_bytes).collect::<Vec<_>>())
        }
        b"latin1" | b"ascii" => context.create_array_buffer(&string.to_latin1()?),
        b"hex" => context.create_array_buffer(&decode_hex(&string.to_latin1()?)),
        b"base64" | b"base64url" => context.create_array_buffer(&decode_base64(&string.to_latin1()?)),
        _ => Err(throw_unknown_encoding(context)),
    }
}

/// Stops at the first pair that is not hexadecimal, as Node.js does.
fn decode_hex(text: &[u8]) -> Vec<u8> {
    let decode_prefix = |length: usize| hex_simd::decode_to_vec(&text[..length & !1]);
    decode_prefix(text.len())
        .or_else(|_| decode_prefix(text.iter().take_while(|byte| byte.is_ascii_hexdigit()).count()))
        .unwrap_or_default()
}

/// Accepts both alphabets, skips other characters, and stops at the padding, as Node.js does.
fn decode_base64(text: &[u8]) -> Vec<u8> {
    const LENIENT: GeneralPurposeConfig =
        PAD.with_decode_allow_trailing_bits(true).with_decode_padding_mode(DecodePaddingMode::Indifferent);
    let standard = Simd::standard(LENIENT);
    standard.decode(text).or_else(|_| Simd::url_safe(LENIENT).decode(text)).unwrap_or_else(|_| {
        let convert_digit = |&byte: &u8| match byte {
            b'-' | b'+' => Some(b'+'),
            b'_' | b'/' => Some(b'/'),
            _ => byte.is_ascii_alphanumeric().then_some(byte),
        };
        let mut digits: Vec<u8> =
            text.iter().take_while(|&&byte| byte != b'=').filter_map(convert_digit).collect();
        // A single digit holds no whole byte.
        digits.truncate(digits.len() - usize::from(digits.len() % 4 == 1));
        standard.decode(digits).unwrap_or_default()
    })
}

fn decode_bytes<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    let (encoding, context) = (call.get_argument(1).to_text()?, call.context);
    // SAFETY: no JavaScript runs before the last use of the bytes.
    let bytes = unsafe { call.get_argument(0).get_array_bytes() }?;
    match &*encoding {
        b"latin1" => context.create_latin1_string(bytes),
        b"utf8" | b"ascii" if encoding_rs::mem::is_ascii(bytes) => context.create_latin1_string(bytes),
        b"utf8" => context.create_string(&encoding_rs::UTF_8.decode_without_bom_handling(bytes).0),
        b"ascii" => context.create_latin1_string(&bytes.iter().map(|byte| byte & 0x7f).collect::<Vec<_>>()),
        b"utf16le" => {
            let units: Vec<_> = bytes.as_chunks().0.iter().copied().map(u16::from_le_bytes).collect();
            context.create_utf16_string(&units)
        }
        b"hex" => {
            context.create_latin1_string(&hex_simd::encode_type::<Vec<u8>>(bytes, hex_simd::AsciiCase::Lower))
        }
        b"base64" => context.create_latin1_string(Simd::standard(PAD).encode(bytes).as_bytes()),
        b"base64url" => context.create_latin1_string(Simd::url_safe(NO_PAD).encode(bytes).as_bytes()),
        _ => Err(throw_unknown_encoding(context)),
    }
}

fn get_utf8_length<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    Ok(call.context.create_number(call.get_argument(0).to_text()?.len() as f64))
}

fn is_utf8<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    // SAFETY: no JavaScript runs before the last use of the bytes.
    let bytes = unsafe { call.get_argument(0).get_array_bytes() }?;
    Ok(call.context.create_boolean(encoding_rs::Encoding::utf8_valid_up_to(bytes) == bytes.len()))
}

fn compare_bytes<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    // SAFETY: as above.
    let order =
        unsafe { call.get_argument(0).get_array_bytes()?.cmp(call.get_argument(1).get_array_bytes()?) };
    Ok(call.context.create_number(f64::from(order as i8)))
}

fn find_bytes<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    // SAFETY: as above.
    let (haystack, needle) =
        unsafe { (call.get_argument(0).get_array_bytes()?, call.get_argument(1).get_array_bytes()?) };
    let index = match call.get_argument(2).get_kind() {
        Kind::Boolean(true) => memchr::memmem::rfind(haystack, needle),
        _ => memchr::memmem::find(haystack, needle),
    };
    Ok(call.context.create_number(index.map_or(-1.0, |index| index as f64)))
}
