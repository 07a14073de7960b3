// The frames of HTTP/2 (RFC 9113).
import type { Socket } from "node:net";

export const FRAME_HEADER_BYTES = 9;
/** The limit that every peer supports. The client neither raises it nor sends larger frames. */
export const MAX_PAYLOAD_BYTES = 16_384;
const WRITE_BUFFER_BYTES = 16_384;

export const FrameType = {
  DATA: 0,
  HEADERS: 1,
  RST_STREAM: 3,
  SETTINGS: 4,
  PING: 6,
  GOAWAY: 7,
  WINDOW_UPDATE: 8,
  CONTINUATION: 9,
} as const;
export const Flag = { END_STREAM: 1, ACK: 1, END_HEADERS: 4, PADDED: 8, PRIORITY: 32 } as const;
export const Setting = {
  HEADER_TABLE_SIZE: 1,
  ENABLE_PUSH: 2,
  MAX_CONCURRENT_STREAMS: 3,
  INITIAL_WINDOW_SIZE: 4,
} as const;
export const ResetCode = { CANCEL: 8 } as const;

/** Returns one character per byte, in network order. */
export function encodeUint32(value: number): string {
  return String.fromCharCode(value >>> 24, (value >> 16) & 255, (value >> 8) & 255, value & 255);
}

export function encodeSetting(identifier: number, value: number): string {
  return String.fromCharCode(0, identifier) + encodeUint32(value);
}

export function removePadding(flags: number, payload: Buffer): Buffer {
  return flags & Flag.PADDED ? payload.subarray(1, payload.length - payload[0]) : payload;
}

/** Sends the frames of one event loop iteration in one write. */
export class FrameWriter {
  readonly #socket: Socket;
  #buffer = Buffer.alloc(0);
  #flushedOffset = 0;
  #offset = 0;
  #isFlushScheduled = false;

  constructor(socket: Socket) {
    this.#socket = socket;
  }

  /** A string `payload` has one character per byte. */
  writeFrame(type: number, flags: number, streamId: number, payload: Buffer | string): void {
    if (!this.#isFlushScheduled) this.#scheduleFlush();
    const frameBytes = FRAME_HEADER_BYTES + payload.length;
    if (this.#offset + frameBytes > this.#buffer.length) {
      this.#flushBuffer();
      this.#buffer = Buffer.allocUnsafe(Math.max(frameBytes, WRITE_BUFFER_BYTES));
      this.#flushedOffset = this.#offset = 0;
    }
    const buffer = this.#buffer;
    const offset = this.#offset;
    buffer.writeUInt32BE((payload.length << 8) | type, offset);
    buffer[offset + 4] = flags;
    buffer.writeUInt32BE(streamId, offset + 5);
    if (typeof payload === "string") buffer.write(payload, offset + FRAME_HEADER_BYTES, "latin1");
    else buffer.set(payload, offset + FRAME_HEADER_BYTES);
    this.#offset += frameBytes;
  }

  writeHeaders(streamId: number, block: string, hasBody: boolean): void {
    for (let start = 0; start < block.length; start += MAX_PAYLOAD_BYTES) {
      const end = start + MAX_PAYLOAD_BYTES;
      const flags =
        (end >= block.length ? Flag.END_HEADERS : 0) | (start > 0 || hasBody ? 0 : Flag.END_STREAM);
      const type = start > 0 ? FrameType.CONTINUATION : FrameType.HEADERS;
      this.writeFrame(type, flags, streamId, block.slice(start, end));
    }
  }

  #scheduleFlush(): void {
    this.#isFlushScheduled = true;
    this.#socket.cork();
    setImmediate(() => {
      this.#isFlushScheduled = false;
      this.#flushBuffer();
      this.#socket.uncork();
    });
  }

  #flushBuffer(): void {
    if (this.#offset > this.#flushedOffset && this.#socket.writable)
      this.#socket.write(this.#buffer.subarray(this.#flushedOffset, this.#offset));
    this.#flushedOffset = this.#offset;
  }
}

/** Calls `handleFrame` with each complete frame of `data`, and returns the remaining bytes. */
export function parseFrames(
  data: Buffer,
  handleFrame: (type: number, flags: number, streamId: number, payload: Buffer) => void,
): Buffer {
  let offset = 0;
  while (offset + FRAME_HEADER_BYTES <= data.length) {
    const payloadBytes = data.readUInt32BE(offset) >>> 8;
    if (payloadBytes > MAX_PAYLOAD_BYTES) throw new RangeError(`an HTTP/2 frame has ${payloadBytes} bytes`);
    const end = offset + FRAME_HEADER_BYTES + payloadBytes;
    if (end > data.length) break;
    const streamId = data.readUInt32BE(offset + 5) & 0x7fffffff;
    handleFrame(data[offset + 3], data[offset + 4], streamId, data.subarray(end - payloadBytes, end));
    offset = end;
  }
  return data.subarray(offset);
}
