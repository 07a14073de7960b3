//! Decodes HPACK's Huffman code. This crate sends only plain strings.

use std::sync::LazyLock;

use httlib_huffman::encoder::table::ENCODE_TABLE;

#[derive(Clone, Copy)]
struct Code {
    /// Aligned to the highest bit.
    bits: u32,
    bit_count: u8,
    /// `None` for the end-of-string code, which a string must not contain.
    symbol: Option<u8>,
}

/// Sorted by `bits`.
static CODES: LazyLock<Vec<Code>> = LazyLock::new(|| {
    let create_code = |(symbol, &(bit_count, bits)): (usize, &(u8, u32))| Code {
        bits: bits << (32 - bit_count),
        bit_count,
        symbol: symbol.try_into().ok(),
    };
    let mut codes: Vec<_> = ENCODE_TABLE.iter().enumerate().map(create_code).collect();
    codes.sort_by_key(|code| code.bits);
    codes
});

/// The bit count and the symbol of the first code that starts with each byte. Letters and digits have at most 8 bits.
static CODES_BY_FIRST_BYTE: LazyLock<[(u8, u8); 256]> = LazyLock::new(|| {
    std::array::from_fn(|byte| {
        let code = find_code((byte as u32) << 24);
        (code.bit_count, code.symbol.unwrap_or_default())
    })
});

/// Returns the code that is a prefix of `bits`.
fn find_code(bits: u32) -> Code {
    CODES[CODES.partition_point(|code| code.bits <= bits) - 1]
}

pub(crate) fn decode_string(input: &[u8]) -> Option<Vec<u8>> {
    let (mut output, short_codes) = (Vec::with_capacity(input.len() * 8 / 5), &*CODES_BY_FIRST_BYTE);
    let (mut input, mut bits, mut bit_count) = (input.iter(), 0_u64, 0_u8);
    loop {
        while bit_count <= 56
            && let Some(byte) = input.next()
        {
            bits |= u64::from(*byte) << (56 - bit_count);
            bit_count += 8;
        }
        let (mut code_bit_count, mut symbol) = short_codes[(bits >> 56) as usize];
        if code_bit_count > 8 {
            let code = find_code((bits >> 32) as u32);
            (code_bit_count, symbol) = (code.bit_count, code.symbol?);
        }
        if code_bit_count > bit_count {
            let is_padding = bit_count < 8 && bits.leading_ones() == u32::from(bit_count);
            return is_padding.then_some(output);
        }
        output.push(symbol);
        bits <<= code_bit_count;
        bit_count -= code_bit_count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_pair_of_symbols_is_decoded_and_invalid_padding_is_refused() {
        for text in (0..=u16::MAX).map(u16::to_be_bytes) {
            let mut encoded = Vec::new();
            httlib_huffman::encode(&text, &mut encoded).unwrap();
            assert_eq!(decode_string(&encoded).unwrap(), text);
        }
        for input in [&[0xff][..], &[0xff; 4], &[0x18]] {
            assert_eq!(decode_string(input), None);
        }
    }
}
