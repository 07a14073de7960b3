// An HTTP/2 client connection for Node.js. journal/script-clients.md says why it does not use node:http2.
import { connect as connectTcp, isIP, type Socket } from "node:net";
import { connect as connectTls } from "node:tls";

import {
  CONNECT_TIMEOUT_MS,
  type Connection,
  type ConnectionListener,
  MAX_HANDSHAKE_STEP_MS,
  type ResultHandler,
} from "./connection.ts";
import { createConnectionError } from "./error.ts";
import { connectWithFetch } from "./fetch-connection.ts";
import { HeaderDecoder, HeaderEncoder } from "./hpack.ts";
import {
  encodeSetting,
  encodeUint32,
  Flag,
  FrameType,
  FrameWriter,
  MAX_PAYLOAD_BYTES,
  parseFrames,
  removePadding,
  ResetCode,
  Setting,
} from "./http2-frames.ts";
import type { Request } from "./request.ts";

const PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const DEFAULT_WINDOW_BYTES = 65_535;
const MAX_WINDOW_BYTES = 2 ** 31 - 1;
const MAX_STREAM_ID = 2 ** 31 - 1;
const MAX_HEADER_BLOCK_BYTES = 2 ** 18;
/** The system's resolver has its own timeouts, and needs 5 s if its first nameserver is down. */
const LOOKUP_TIMEOUT_MS = 30_000;
const PING_DELAY_MS = 100;
const PING_TIMEOUT_MS = 150;
/** A connection that stays silent this long is replaced, since a firewall may have dropped it. */
const MAX_SILENCE_MS = 2000;
/** Closing idle connections frees the sockets of a client that is no longer referenced. */
const IDLE_TIMEOUT_MS = 10_000;
const EMPTY_BUFFER: Buffer = Buffer.alloc(0);
/** For this long, a prompt answer to a ping shows that the server's output is not queued. */
const PROMPT_ANSWER_LIFETIME_MS = 1000;
const BACKLOG_PAYLOAD = Buffer.from("backlog?");

interface Stream {
  id: number;
  entityPath: string;
  /** Absent once the stream has ended. */
  handleResult: ResultHandler | undefined;
  recordProgress: (byteCount: number) => void;
  unsentBody: Buffer;
  /** The stream's send window, less the server's initial window size. */
  windowOffset: number;
  headers: Map<string, string> | undefined;
  chunks: Buffer[];
}

function appendBytes(head: Buffer, tail: Buffer): Buffer {
  return head.length === 0 ? tail : Buffer.concat([head, tail]);
}

/** Its socket and timers do not keep the process alive. The timer of each unfinished call does. */
class Http2Connection implements Connection {
  /** Applies if the server states no limit. */
  streamLimit = 4096;
  readonly defaultMaxConcurrentAttempts = Infinity;
  uploadPingTime = Infinity;
  receivedBytes = 0;
  readonly #url: string;
  readonly #listener: ConnectionListener;
  readonly #socket: Socket;
  readonly #writer: FrameWriter;
  readonly #encoder: HeaderEncoder;
  readonly #decoder = new HeaderDecoder();
  readonly #streams = new Map<number, Stream>();
  /** The streams whose body waits for a flow control window, by entity in the order of their turns. No set is empty. */
  readonly #blockedStreams = new Map<string, Set<Stream>>();
  #state: "connecting" | "awaiting_settings" | "open" | "draining" | "closed" = "connecting";
  #nextStreamId = 1;
  #sendWindow = DEFAULT_WINDOW_BYTES;
  #initialStreamWindow = DEFAULT_WINDOW_BYTES;
  #unacknowledgedBytes = 0;
  #backlogPingTime: number | undefined;
  #promptAnswerTime = -Infinity;
  #delayedPingTime = -Infinity;
  #unparsedBytes = EMPTY_BUFFER;
  #headerBlock = EMPTY_BUFFER;
  #headerFlags = 0;
  #prefaceTime = 0;
  #roundTripMs = 0;
  /** When bytes last arrived, or a request ended an idle period. */
  #activityTime = 0;
  #liveness: "responsive" | "pinged" | "silent" = "responsive";
  #timer: NodeJS.Timeout;

  constructor(url: string, listener: ConnectionListener) {
    const parsedUrl = new URL(url);
    const host = parsedUrl.hostname.replace(/^\[|\]$/g, "");
    if (parsedUrl.protocol === "https:") {
      const port = Number(parsedUrl.port || 443);
      const servername = isIP(host) ? undefined : host;
      const socket = connectTls({ host, port, servername, ALPNProtocols: ["h2", "http/1.1"] });
      socket.on("connect", () => listener.onHandshakeStep());
      this.#socket = socket.on("secureConnect", () => this.#sendPreface(socket.alpnProtocol === "h2"));
    } else {
      this.#socket = connectTcp({ host, port: Number(parsedUrl.port || 80) }, () => this.#sendPreface(true));
    }
    this.#url = url;
    this.#listener = listener;
    this.#writer = new FrameWriter(this.#socket);
    this.#encoder = new HeaderEncoder(parsedUrl);
    this.#timer = this.#startTimer(isIP(host) ? CONNECT_TIMEOUT_MS : LOOKUP_TIMEOUT_MS);
    this.#socket.once("lookup", () => this.#scheduleCheck(CONNECT_TIMEOUT_MS));
    this.#socket.setNoDelay().unref();
    this.#socket.on("data", (data) => this.#handleData(data));
    this.#socket.on("error", (error) => this.#abort(error));
    this.#socket.on("close", () => this.#abort(new Error("the server closed the connection")));
  }

  sendRequest(
    request: Request,
    remainingMs: number,
    handleResult: ResultHandler,
    recordProgress: (byteCount: number) => void,
  ): () => void {
    if (this.#streams.size === 0 && this.#liveness === "responsive") {
      this.#activityTime = performance.now();
      this.#scheduleCheck(PING_DELAY_MS);
    }
    const id = this.#nextStreamId;
    const body = request.body ? Buffer.from(request.body) : EMPTY_BUFFER;
    const stream: Stream = {
      id,
      entityPath: request.target.path,
      handleResult,
      recordProgress,
      unsentBody: body,
      windowOffset: 0,
      headers: undefined,
      chunks: [],
    };
    this.#streams.set(id, stream);
    this.#writer.writeHeaders(
      id,
      this.#encoder.encodeRequest(request, body.length, remainingMs),
      body.length > 0,
    );
    this.#sendBody(stream);
    this.#nextStreamId += 2;
    if (this.#nextStreamId > MAX_STREAM_ID) this.drain();
    return () => this.#removeStream(stream, true);
  }

  sendUploadPing(): void {
    this.uploadPingTime = performance.now();
    this.#writer.writeFrame(FrameType.PING, 0, 0, Buffer.alloc(8));
  }

  hasDelayedPing(): boolean {
    return performance.now() - this.#delayedPingTime < MAX_SILENCE_MS;
  }

  probeBacklog(): boolean {
    const now = performance.now();
    const isReceiving = now - this.#activityTime < MAX_SILENCE_MS;
    if (!isReceiving || now - this.#promptAnswerTime < PROMPT_ANSWER_LIFETIME_MS) return false;
    if (this.#backlogPingTime === undefined) {
      this.#backlogPingTime = now;
      this.#writer.writeFrame(FrameType.PING, 0, 0, BACKLOG_PAYLOAD);
    }
    return true;
  }

  get #pingTimeoutMs(): number {
    return PING_TIMEOUT_MS + 2 * Math.min(this.#roundTripMs, MAX_HANDSHAKE_STEP_MS);
  }

  #handlePingAnswer(payload: Buffer): void {
    if (this.#backlogPingTime === undefined || !payload.equals(BACKLOG_PAYLOAD)) return;
    if (this.#activityTime - this.#backlogPingTime < this.#pingTimeoutMs)
      this.#promptAnswerTime = this.#activityTime;
    this.#backlogPingTime = undefined;
  }

  #sendPreface(canUseHttp2: boolean): void {
    this.#state = "awaiting_settings";
    this.#listener.onHandshakeStep();
    if (!canUseHttp2) return this.#abort(new Error("the server does not support HTTP/2"));
    this.#prefaceTime = performance.now();
    this.#socket.write(PREFACE);
    const settings =
      encodeSetting(Setting.ENABLE_PUSH, 0) + encodeSetting(Setting.INITIAL_WINDOW_SIZE, MAX_WINDOW_BYTES);
    this.#writer.writeFrame(FrameType.SETTINGS, 0, 0, settings);
    this.#growReceiveWindow(MAX_WINDOW_BYTES - DEFAULT_WINDOW_BYTES);
  }

  #growReceiveWindow(byteCount: number): void {
    this.#writer.writeFrame(FrameType.WINDOW_UPDATE, 0, 0, encodeUint32(byteCount));
    this.#unacknowledgedBytes = 0;
  }

  #sendBody(stream: Stream): void {
    for (let body = stream.unsentBody; body.length > 0; body = stream.unsentBody) {
      const streamWindow = this.#initialStreamWindow + stream.windowOffset;
      const length = Math.min(body.length, MAX_PAYLOAD_BYTES, this.#sendWindow, streamWindow);
      if (length <= 0) return this.#blockStream(stream);
      const isLast = length === body.length;
      const payload = isLast ? body : body.subarray(0, length);
      this.#writer.writeFrame(FrameType.DATA, isLast ? Flag.END_STREAM : 0, stream.id, payload);
      stream.unsentBody = isLast ? EMPTY_BUFFER : body.subarray(length);
      stream.windowOffset -= length;
      this.#sendWindow -= length;
    }
  }

  #blockStream(stream: Stream): void {
    const streams = this.#blockedStreams.get(stream.entityPath) ?? new Set();
    this.#blockedStreams.set(stream.entityPath, streams.add(stream));
  }

  #unblockStream(stream: Stream): void {
    const streams = this.#blockedStreams.get(stream.entityPath);
    if (streams?.delete(stream) && streams.size === 0) this.#blockedStreams.delete(stream.entityPath);
  }

  /** Entities take turns, so that neither a large body nor a backlog starves the others. */
  #resumeBlockedStreams(): void {
    // A stream that blocks again moves to the end of its entity's set, and gets no further turn here.
    const turns = Array.from(this.#blockedStreams.values(), (streams) => ({ streams, count: streams.size }));
    for (const { streams, count } of turns) {
      if (this.#sendWindow === 0) return;
      const [stream] = streams;
      streams.delete(stream);
      this.#blockedStreams.delete(stream.entityPath);
      if (streams.size > 0) this.#blockedStreams.set(stream.entityPath, streams);
      this.#sendBody(stream);
      if (count > 1) turns.push({ streams, count: count - 1 });
    }
  }

  #handleData(data: Buffer): void {
    this.#activityTime = performance.now();
    this.uploadPingTime = Infinity;
    this.receivedBytes += data.length;
    if (this.#activityTime - (this.#backlogPingTime ?? Infinity) > this.#pingTimeoutMs)
      this.#delayedPingTime = this.#activityTime;
    if (this.#liveness !== "responsive") {
      if (this.#liveness === "silent") this.#listener.onReady(this);
      this.#liveness = "responsive";
      this.#scheduleCheck(PING_DELAY_MS);
    }
    try {
      this.#unparsedBytes = parseFrames(appendBytes(this.#unparsedBytes, data), this.#handleFrame);
    } catch (error) {
      this.#abort(error);
    }
  }

  readonly #handleFrame = (type: number, flags: number, streamId: number, payload: Buffer): void => {
    const stream = this.#streams.get(streamId);
    switch (type) {
      case FrameType.DATA:
        this.#unacknowledgedBytes += payload.length;
        if (this.#unacknowledgedBytes > MAX_WINDOW_BYTES / 4)
          this.#growReceiveWindow(this.#unacknowledgedBytes);
        stream?.chunks.push(removePadding(flags, payload));
        if (stream && flags & Flag.END_STREAM) this.#completeStream(stream);
        else stream?.recordProgress(payload.length);
        return;
      case FrameType.HEADERS: {
        this.#headerFlags = flags;
        const fragment = removePadding(flags, payload);
        return this.#handleHeaders(stream, flags, flags & Flag.PRIORITY ? fragment.subarray(5) : fragment);
      }
      case FrameType.CONTINUATION:
        return this.#handleHeaders(stream, flags, payload);
      case FrameType.RST_STREAM: {
        if (!stream) return;
        const code = payload.readUInt32BE();
        const cause = new Error(`the server reset the stream with code ${code}`);
        // HAProxy also sends REFUSED_STREAM for a request that it has forwarded.
        return this.#failStream(stream, cause, false);
      }
      case FrameType.SETTINGS:
        if (!(flags & Flag.ACK)) this.#handleSettings(payload);
        return;
      case FrameType.PING:
        if (flags & Flag.ACK) return this.#handlePingAnswer(payload);
        return this.#writer.writeFrame(FrameType.PING, Flag.ACK, 0, payload);
      case FrameType.GOAWAY:
        return this.#handleGoaway(payload.readUInt32BE() & MAX_STREAM_ID, payload.readUInt32BE(4));
      case FrameType.WINDOW_UPDATE: {
        const increment = payload.readUInt32BE() & MAX_WINDOW_BYTES;
        if (streamId === 0) this.#sendWindow += increment;
        else if (stream) stream.windowOffset += increment;
        return this.#resumeBlockedStreams();
      }
    }
  };

  #handleHeaders(stream: Stream | undefined, flags: number, fragment: Buffer): void {
    const block = (this.#headerBlock = appendBytes(this.#headerBlock, fragment));
    if (block.length > MAX_HEADER_BLOCK_BYTES)
      throw new RangeError(`a header block has ${block.length} bytes`);
    if (!(flags & Flag.END_HEADERS)) return;
    this.#headerBlock = EMPTY_BUFFER;
    // The block of a cancelled stream also changes the dynamic table.
    const headers = this.#decoder.decodeBlock(block);
    if (!stream) return;
    // Informational responses and trailers are ignored.
    if (Number(headers.get(":status")) >= 200) stream.headers = headers;
    if (this.#headerFlags & Flag.END_STREAM) this.#completeStream(stream);
  }

  #handleSettings(payload: Buffer): void {
    for (let offset = 0; offset < payload.length; offset += 6) {
      const identifier = payload.readUInt16BE(offset);
      const value = payload.readUInt32BE(offset + 2);
      if (identifier === Setting.HEADER_TABLE_SIZE) this.#encoder.limitTableSize(value);
      if (identifier === Setting.MAX_CONCURRENT_STREAMS) this.streamLimit = value;
      if (identifier === Setting.INITIAL_WINDOW_SIZE) this.#initialStreamWindow = value;
    }
    this.#writer.writeFrame(FrameType.SETTINGS, Flag.ACK, 0, EMPTY_BUFFER);
    this.#resumeBlockedStreams();
    if (this.#state === "awaiting_settings") {
      this.#state = "open";
      this.#roundTripMs = performance.now() - this.#prefaceTime;
      this.#scheduleCheck(IDLE_TIMEOUT_MS);
    }
    this.#listener.onReady(this);
  }

  #handleGoaway(lastStreamId: number, code: number): void {
    this.drain();
    const cause = new Error(`the server sent GOAWAY with code ${code}`);
    for (const stream of this.#streams.values())
      if (stream.id > lastStreamId) this.#failStream(stream, cause, true);
  }

  #completeStream(stream: Stream): void {
    const { headers, chunks, handleResult } = stream;
    if (!headers) return this.#failStream(stream, new Error("the response has no status"), false);
    this.#removeStream(stream, stream.unsentBody.length > 0);
    const body = chunks.length === 1 ? chunks[0] : Buffer.concat(chunks);
    const expectedLength = Number(headers.get("content-length") ?? body.length);
    if (body.length !== expectedLength) {
      const cause = new Error(`the response has ${body.length} bytes, but content-length ${expectedLength}`);
      return handleResult?.(createConnectionError(this.#url, cause, "unknown"));
    }
    handleResult?.({ status: Number(headers.get(":status")), headers, body: body.toString() });
  }

  #failStream(stream: Stream, cause: unknown, isRefused: boolean): void {
    const { headers, handleResult } = stream;
    this.#removeStream(stream, false);
    const outcome = isRefused && !headers ? "not_applied" : "unknown";
    handleResult?.(createConnectionError(this.#url, cause, outcome));
  }

  #removeStream(stream: Stream, needsReset: boolean): void {
    if (!this.#streams.delete(stream.id)) return;
    // A discarded table of the map can refer to the stream until the next major garbage collection.
    stream.handleResult = stream.headers = undefined;
    stream.chunks = [];
    if (stream.unsentBody.length > 0) this.#unblockStream(stream);
    if (needsReset)
      this.#writer.writeFrame(FrameType.RST_STREAM, 0, stream.id, encodeUint32(ResetCode.CANCEL));
    if (this.#state === "draining" && this.#streams.size === 0) this.#close();
  }

  #startTimer(delayMs: number): NodeJS.Timeout {
    // The check follows a poll of the socket, so that a blocked event loop does not make the server silent.
    const checkIfCurrent = (): unknown => this.#timer === timer && this.#checkLiveness();
    const timer = setTimeout(() => setImmediate(checkIfCurrent), Math.ceil(delayMs)).unref();
    return timer;
  }

  #scheduleCheck(delayMs: number): void {
    clearTimeout(this.#timer);
    this.#timer = this.#startTimer(delayMs);
  }

  #checkLiveness(): void {
    if (this.#state === "connecting" || this.#state === "awaiting_settings") {
      this.#close();
      const message = `the handshake took over ${CONNECT_TIMEOUT_MS} ms, or its name lookup over ${LOOKUP_TIMEOUT_MS} ms`;
      return this.#listener.onClose(new Error(message));
    }
    if (this.#state !== "open") return;
    if (this.#liveness === "silent") return this.drain();
    if (this.#liveness === "pinged") {
      this.#liveness = "silent";
      this.#scheduleCheck(MAX_SILENCE_MS);
      return this.#listener.onSilent();
    }
    const isIdle = this.#streams.size === 0;
    const remainingMs = this.#activityTime + (isIdle ? IDLE_TIMEOUT_MS : PING_DELAY_MS) - performance.now();
    if (remainingMs > 0) return this.#scheduleCheck(remainingMs);
    if (isIdle) return this.drain();
    this.#liveness = "pinged";
    this.#writer.writeFrame(FrameType.PING, 0, 0, Buffer.alloc(8));
    // The timeout starts after the write.
    setImmediate(() => this.#scheduleCheck(this.#pingTimeoutMs));
  }

  /** Accepts no more requests, and closes the socket when the open streams have ended. */
  drain(): void {
    if (this.#state !== "open") return;
    this.#state = "draining";
    this.#listener.onClose();
    if (this.#streams.size === 0) this.#close();
  }

  #abort(cause: unknown): void {
    const state = this.#state;
    if (state === "closed") return;
    this.#close();
    if (state === "awaiting_settings") return connectWithFetch(this.#url, this.#listener);
    this.#listener.onClose(state === "open" && this.#streams.size === 0 ? undefined : cause);
    for (const stream of this.#streams.values()) this.#failStream(stream, cause, false);
  }

  #close(): void {
    this.#state = "closed";
    clearTimeout(this.#timer);
    this.#socket.destroy();
  }
}

/** Falls back to `fetch` if the server does not support HTTP/2. */
export function connectWithHttp2(url: string, listener: ConnectionListener): void {
  new Http2Connection(url, listener);
}
