// The functions of `src/host/body.rs`.

import { host } from "./host.ts";

/** A stream outside the isolate. Each function that receives the handle consumes it. */
export interface BodySource {
  readonly kind: "source";
}

export interface BodySink {
  readonly kind: "sink";
}

export type HostBody = Uint8Array<ArrayBuffer> | BodySource | undefined;

export const bodyHost = host.loadExtension("body") as {
  /** Decodes UTF-8. */
  decodeText(bytes: Uint8Array): string;
  closeSource(source: BodySource): void;
  /** The result is the next bytes unless there are none, and the rest of the body unless it has ended. */
  startChunkRead(source: BodySource): number;
  startWholeRead(source: BodySource): number;
  /** The operation completes when the source is closed. If it is cancelled, or the instance ends, the source fails. */
  openPipe(): [sink: BodySink, source: BodySource, operationId: number];
  endPipe(sink: BodySink): void;
  /** Ending the sink fails the new source. The operation completes when that source is closed. */
  createAbortableSource(source: BodySource): [sink: BodySink, source: BodySource, operationId: number];
  /** Discards the next chunk if it has arrived, and returns whether it has. It does not consume the handle. */
  takeReadyChunk(source: BodySource): boolean;
  /** The result is whether the source is still open. */
  startWrite(sink: BodySink, chunk: Uint8Array, isLast: boolean): number;
};

export function encodeText(text: string): Uint8Array<ArrayBuffer> {
  return new Uint8Array(host.encodeText(text));
}

/** The result never shares memory with a part. */
export function concatenateBytes(parts: Uint8Array[]): Uint8Array<ArrayBuffer> {
  let offset = 0;
  for (const part of parts) offset += part.length;
  const bytes = new Uint8Array(offset);
  offset = 0;
  for (const part of parts) {
    bytes.set(part, offset);
    offset += part.length;
  }
  return bytes;
}
