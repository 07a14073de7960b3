//! The `flate2` crate's codecs, for `CompressionStream`, `DecompressionStream` and `node:zlib`.

use std::cell::RefCell;

use flate2::{Compress, Compression, Decompress, FlushCompress, FlushDecompress, Status};
use rquickjs::convert::List;
use rquickjs::function::Opt;
use rquickjs::{Ctx, Exception, Function, Result, TypedArray};

use super::{HostObject, copy_bytes};

const MAX_OUTPUT_BYTES: usize = 64 << 10;
const MAX_WINDOW_BITS: u8 = 15;
/// In the order of zlib's constants.
const FLUSH_MODES: [FlushCompress; 5] = [
    FlushCompress::None,
    FlushCompress::Partial,
    FlushCompress::Sync,
    FlushCompress::Full,
    FlushCompress::Finish,
];

enum Codec {
    Compress(Compress),
    Decompress(Decompress),
}

impl Codec {
    fn get_input_byte_count(&self) -> u64 {
        match self {
            Self::Compress(codec) => codec.total_in(),
            Self::Decompress(codec) => codec.total_in(),
        }
    }

    fn run_step(
        &mut self,
        input: &[u8],
        output: &mut Vec<u8>,
        flush: FlushCompress,
    ) -> std::io::Result<Status> {
        Ok(match self {
            Self::Compress(codec) => codec.compress_vec(input, output, flush)?,
            Self::Decompress(codec) => codec.decompress_vec(input, output, FlushDecompress::None)?,
        })
    }
}

pub(super) fn install_functions(host: &HostObject<'_>) -> Result<()> {
    host.define("createCodec", create_codec)
}

fn create_codec<'js>(
    ctx: Ctx<'js>,
    format: String,
    compresses: bool,
    Opt(level): Opt<u32>,
    Opt(window_bits): Opt<u8>,
) -> Result<Function<'js>> {
    // flate2 panics outside these ranges.
    let level = level.map_or_else(Compression::default, |level| Compression::new(level.min(9)));
    let window_bits = window_bits.unwrap_or(MAX_WINDOW_BITS).clamp(9, MAX_WINDOW_BITS);
    let codec = RefCell::new(match (format.as_str(), compresses) {
        ("gzip", true) => Codec::Compress(Compress::new_gzip(level, window_bits)),
        ("gzip", false) => Codec::Decompress(Decompress::new_gzip(window_bits)),
        ("deflate" | "deflate-raw", true) => {
            Codec::Compress(Compress::new_with_window_bits(level, format == "deflate", window_bits))
        }
        ("deflate" | "deflate-raw", false) => {
            Codec::Decompress(Decompress::new_with_window_bits(format == "deflate", window_bits))
        }
        _ => {
            let message = format!("the format must be gzip, deflate or deflate-raw, not {format:?}");
            return Err(Exception::throw_type(&ctx, &message));
        }
    });
    Function::new(ctx, move |ctx: Ctx<'js>, input: TypedArray<'js, u8>, flush_mode: usize| {
        let flush =
            *FLUSH_MODES.get(flush_mode).ok_or_else(|| Exception::throw_range(&ctx, "unknown flush mode"))?;
        let (mut output, mut codec) = (Vec::with_capacity(MAX_OUTPUT_BYTES), codec.borrow_mut());
        let previous_byte_count = codec.get_input_byte_count();
        let result = codec.run_step(&copy_bytes(&input), &mut output, flush);
        let read_byte_count = codec.get_input_byte_count() - previous_byte_count;
        drop(codec);
        let status = result.map_err(|error| Exception::throw_type(&ctx, &error.to_string()))?;
        let output = TypedArray::<u8>::new_copy(ctx, output)?;
        Ok::<_, rquickjs::Error>(List((output, read_byte_count, status == Status::StreamEnd)))
    })
}
