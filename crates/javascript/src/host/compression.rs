//! The `flate2` crate's codecs, for `CompressionStream` and `DecompressionStream`.

use std::cell::RefCell;

use flate2::{Compress, Compression, Decompress, FlushCompress, FlushDecompress, Status};
use rquickjs::convert::List;
use rquickjs::{Ctx, Exception, Function, Result, TypedArray};

use super::{HostObject, copy_bytes};

const MAX_OUTPUT_BYTES: usize = 64 << 10;
const WINDOW_BITS: u8 = 15;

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

    fn run_step(&mut self, input: &[u8], output: &mut Vec<u8>, is_last: bool) -> std::io::Result<Status> {
        let flush = if is_last { FlushCompress::Finish } else { FlushCompress::None };
        Ok(match self {
            Self::Compress(codec) => codec.compress_vec(input, output, flush)?,
            Self::Decompress(codec) => codec.decompress_vec(input, output, FlushDecompress::None)?,
        })
    }
}

pub(super) fn install_functions(host: &HostObject<'_>) -> Result<()> {
    host.define("createCodec", create_codec)
}

fn create_codec<'js>(ctx: Ctx<'js>, format: String, compresses: bool) -> Result<Function<'js>> {
    let codec = RefCell::new(match (format.as_str(), compresses) {
        ("gzip", true) => Codec::Compress(Compress::new_gzip(Compression::default(), WINDOW_BITS)),
        ("gzip", false) => Codec::Decompress(Decompress::new_gzip(WINDOW_BITS)),
        ("deflate" | "deflate-raw", true) => {
            Codec::Compress(Compress::new(Compression::default(), format == "deflate"))
        }
        ("deflate" | "deflate-raw", false) => Codec::Decompress(Decompress::new(format == "deflate")),
        _ => {
            let message = format!("the format must be gzip, deflate or deflate-raw, not {format:?}");
            return Err(Exception::throw_type(&ctx, &message));
        }
    });
    Function::new(ctx, move |ctx: Ctx<'js>, input: TypedArray<'js, u8>, is_last: bool| {
        let (mut output, mut codec) = (Vec::with_capacity(MAX_OUTPUT_BYTES), codec.borrow_mut());
        let previous_byte_count = codec.get_input_byte_count();
        let result = codec.run_step(&copy_bytes(&input), &mut output, is_last);
        let read_byte_count = codec.get_input_byte_count() - previous_byte_count;
        drop(codec);
        let status = result.map_err(|error| Exception::throw_type(&ctx, &error.to_string()))?;
        let output = TypedArray::<u8>::new_copy(ctx, output)?;
        Ok::<_, rquickjs::Error>(List((output, read_byte_count, status == Status::StreamEnd)))
    })
}
