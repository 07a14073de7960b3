//! Strings and blobs in JSON. serde_json examines one byte at a time, which is most of the cost of a large response.

use std::sync::LazyLock;

use base64::Engine;

const CHUNK_BYTES: usize = 128;

#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
static BASE64: LazyLock<base64::engine::Simd> =
    LazyLock::new(|| base64::engine::Simd::standard(base64::engine::general_purpose::PAD));
#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
static BASE64: LazyLock<base64::engine::GeneralPurpose> = LazyLock::new(|| base64::prelude::BASE64_STANDARD);

pub fn decode_base64(text: &str) -> Result<Vec<u8>, base64::DecodeError> {
    BASE64.decode(text)
}

/// Writes `{"$base64": "…"}`.
pub fn write_json_blob(output: &mut Vec<u8>, bytes: &[u8]) {
    output.extend_from_slice(br#"{"$base64":""#);
    let (start, encoded_length) = (output.len(), bytes.len().div_ceil(3) * 4);
    output.reserve(encoded_length + CHUNK_BYTES);
    output.resize(start + encoded_length, 0);
    BASE64.encode_slice(bytes, &mut output[start..]).expect("the output has the encoded length");
    output.extend_from_slice(br#""}"#);
}

/// The number of bytes that [`write_json_string`] writes for `text`.
pub fn count_json_string_bytes(text: &[u8]) -> usize {
    let count_escape_bytes = |byte: u8| match byte {
        b'"' | b'\\' | b'\x08' | b'\t' | b'\n' | b'\x0c' | b'\r' => 1,
        ..0x20 => 5,
        _ => 0,
    };
    let escaped_bytes = text.chunks(CHUNK_BYTES).filter(|chunk| needs_escapes(chunk)).flatten();
    text.len() + 2 + escaped_bytes.map(|&byte| count_escape_bytes(byte)).sum::<usize>()
}

fn needs_escapes(text: &[u8]) -> bool {
    // Without an early exit, this loop is vectorized.
    text.iter().fold(false, |found, &byte| found | (byte < 0x20) | (byte == b'"') | (byte == b'\\'))
}

pub fn write_json_string(output: &mut Vec<u8>, mut text: &str) {
    output.reserve(text.len() + 2);
    output.push(b'"');
    while !text.is_empty() {
        let chunk;
        (chunk, text) = text.split_at(text.floor_char_boundary(CHUNK_BYTES));
        if needs_escapes(chunk.as_bytes()) {
            let quote_index = output.len();
            serde_json::to_writer(&mut *output, chunk).expect("serialization into memory cannot fail");
            output.pop();
            output.remove(quote_index);
        } else {
            output.extend_from_slice(chunk.as_bytes());
        }
    }
    output.push(b'"');
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_output_equals_that_of_serde_json_at_every_chunk_boundary() {
        for character in ('\0'..='\u{7f}').chain(['é', '€', '🛫']) {
            for offset in 0..CHUNK_BYTES + 4 {
                let text = format!("{}{character}", "a".repeat(offset)).repeat(offset % 4);
                let mut output = Vec::new();
                write_json_string(&mut output, &text);
                assert_eq!(output, serde_json::to_vec(&text).unwrap());
                assert_eq!(output.len(), count_json_string_bytes(text.as_bytes()));
            }
        }
    }
}
