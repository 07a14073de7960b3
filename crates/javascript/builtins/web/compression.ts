// `CompressionStream` and `DecompressionStream`.

import { host } from "../host.ts";
import { defineTag } from "../web-idl.ts";
import { ByteTransformStream } from "./byte-transforms.ts";

type Bytes = Uint8Array<ArrayBuffer>;

/** `src/host/compression.rs`. A codec produces at most 64 KiB in each step. */
const compressionHost = host.loadExtension("compression") as {
  createCodec(
    format: string,
    compresses: boolean,
  ): (input: Uint8Array, flushMode: number) => [output: Bytes, readByteCount: number, hasEnded: boolean];
};

const [NO_FLUSH, FINISH] = [0, 4];
const MAX_INPUT_BYTES = 64 << 10;
/** workerd buffers all output, so programs await `write` and `close` before they read. */
const MAX_UNREAD_BYTES = 16 << 20;
/** The size of a codec's state, which is outside the heap. */
const STATE_BYTES = { compressor: 384 << 10, decompressor: 48 << 10 };

function createTransformer(
  format: unknown,
  compresses: boolean,
): ConstructorParameters<typeof ByteTransformStream>[0] {
  // The buffer makes the heap's limit and its garbage collector count the state. Both are freed at the stream's end.
  let codec: { runStep: ReturnType<typeof compressionHost.createCodec>; ballast: ArrayBuffer } | undefined = {
    runStep: compressionHost.createCodec(`${format}`, compresses),
    ballast: new ArrayBuffer(compresses ? STATE_BYTES.compressor : STATE_BYTES.decompressor),
  };
  function* transform(chunk: Bytes | undefined): Generator<Bytes> {
    let input = chunk ?? new Uint8Array();
    while (codec !== undefined) {
      const [output, readByteCount, hasEnded] = codec.runStep(
        input.subarray(0, MAX_INPUT_BYTES),
        chunk ? NO_FLUSH : FINISH,
      );
      if (hasEnded) codec = undefined;
      input = input.subarray(readByteCount);
      if (output.length > 0) yield output;
      else if (readByteCount === 0) break;
    }
    if (input.length > 0) throw new TypeError("there are bytes after the end of the compressed data");
    if (!chunk && codec !== undefined) throw new TypeError("the compressed data is incomplete");
  }
  return { transform, bufferBytes: MAX_UNREAD_BYTES };
}

export class CompressionStream extends ByteTransformStream {
  constructor(format: string) {
    super(createTransformer(format, true));
  }
}

export class DecompressionStream extends ByteTransformStream {
  constructor(format: string) {
    super(createTransformer(format, false));
  }
}

defineTag(CompressionStream);
defineTag(DecompressionStream);
