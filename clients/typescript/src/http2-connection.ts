// An HTTP/2 connection of Node.js, and the pings that tell whether its server is silent.
import { type ClientHttp2Session, connect as connectHttp2, constants, sensitiveHeaders } from "node:http2";
import { connect as connectTcp, isIP, type Socket } from "node:net";
import { StringDecoder } from "node:string_decoder";
import { connect as connectTls } from "node:tls";

import {
  CONNECT_TIMEOUT_MS,
  type Connection,
  type ConnectionListener,
  HandshakeTimeoutError,
  type HttpRequest,
  MAX_HANDSHAKE_STEP_MS,
  type ResponseHandler,
} from "./connection.ts";
import { createConnectionError } from "./error.ts";
import { connectWithFetch } from "./fetch-connection.ts";

/** The flow control windows are large, so that a large response needs no extra round trip. */
const STREAM_WINDOW_BYTES = 16 * 2 ** 20;
const CONNECTION_WINDOW_BYTES = 64 * 2 ** 20;
/** By default, a session with 10 MB of unsent bodies fails its new streams. */
const MAX_SESSION_MEGABYTES = 1_000_000;
/** A connection is replaced well before its stream identifiers run out at 2³¹. */
const MAX_STREAM_ID = 2 ** 30;
/** The system's resolver has its own timeouts, and needs 5 s if its first nameserver is down. */
const LOOKUP_TIMEOUT_MS = 30_000;
/** A session does not report the bytes that it receives, so a busy connection compares their count this often. */
const CHECK_INTERVAL_MS = 50;
const PING_DELAY_MS = 100;
const PING_TIMEOUT_MS = 150;
/** A connection that stays silent this long is replaced, since a firewall may have dropped it. */
const MAX_SILENCE_MS = 2000;
/** Closing idle connections frees the sockets of a client that is no longer referenced. */
const IDLE_TIMEOUT_MS = 10_000;
/** A key is used once, so it must not evict useful entries from HPACK's table. */
const UNINDEXED_HEADERS = ["idempotency-key"];

/** Its socket and timers do not keep the process alive. The timer of each unfinished call does. */
class Http2Connection implements Connection {
  readonly defaultMaxConcurrentAttempts = Infinity;
  readonly isMultiplexed = true;
  readonly #url: string;
  readonly #pathPrefix: string;
  readonly #listener: ConnectionListener;
  readonly #socket: Socket;
  #session: ClientHttp2Session | undefined;
  #state: "connecting" | "awaiting_settings" | "open" | "draining" | "closed" = "connecting";
  #openCount = 0;
  #streamLimit = 0;
  /** The server processes no later stream. It is infinite until a GOAWAY arrives. */
  #lastStreamId = Infinity;
  #pingTimeoutMs = PING_TIMEOUT_MS;
  #liveness: "idle" | "responsive" | "pinged" | "silent" = "idle";
  /** When `#liveness` last changed, or `#receivedBytes` did. */
  #livenessTime = 0;
  #receivedBytes = 0;
  #timer: NodeJS.Timeout | undefined;

  constructor(url: string, listener: ConnectionListener) {
    const parsedUrl = new URL(url);
    const host = parsedUrl.hostname.replace(/^\[|\]$/g, "");
    if (parsedUrl.protocol === "https:") {
      const port = Number(parsedUrl.port || 443);
      const servername = isIP(host) ? undefined : host;
      const socket = connectTls({ host, port, servername, ALPNProtocols: ["h2", "http/1.1"] });
      socket.on("connect", () => listener.onHandshakeStep());
      this.#socket = socket.on("secureConnect", () => this.#startSession(socket.alpnProtocol === "h2"));
    } else {
      this.#socket = connectTcp({ host, port: Number(parsedUrl.port || 80) }, () => this.#startSession(true));
    }
    this.#url = url;
    this.#pathPrefix = parsedUrl.pathname.replace(/\/$/, "");
    this.#listener = listener;
    this.#scheduleCheck(isIP(host) ? CONNECT_TIMEOUT_MS : LOOKUP_TIMEOUT_MS);
    this.#socket.once("lookup", () => this.#scheduleCheck(CONNECT_TIMEOUT_MS));
    this.#socket.setNoDelay().unref();
    this.#socket.on("error", (error) => this.#abort(error));
    this.#socket.on("close", () => this.#abort(new Error("the server closed the connection")));
  }

  /** A session that has failed throws on a request, and reports its failure only later. */
  get streamLimit(): number {
    return this.#session?.destroyed || this.#session?.closed ? 0 : this.#streamLimit;
  }

  sendRequest({ path, headers, body }: HttpRequest, handler: ResponseHandler): () => void {
    if (!this.#session) throw new Error(`the connection to ${this.#url} has not opened`);
    const stream = this.#session.request({
      ":method": body ? "POST" : "GET",
      ":path": this.#pathPrefix + path,
      ...headers,
      "content-length": body && Buffer.byteLength(body),
      [sensitiveHeaders]: UNINDEXED_HEADERS,
    });
    const decoder = new StringDecoder();
    let [hasEnded, hasHead, missingBytes] = [false, false, NaN];
    const cancelStream = (): boolean => {
      if (hasEnded) return false;
      hasEnded = true;
      if (!stream.readableEnded || !stream.writableFinished) stream.close(constants.NGHTTP2_CANCEL);
      if (--this.#openCount === 0 && this.#state === "draining") this.#close();
      return true;
    };
    const failStream = (cause: unknown): void => {
      if (hasEnded) return;
      // The failure of the connection is reported first, so that the call is not repeated on it.
      if (this.#session?.destroyed || this.#socket.destroyed) this.#abort(cause);
      // REFUSED_STREAM proves nothing, because HAProxy also sends it for a request that it has forwarded.
      const isUnprocessed = !hasHead && (stream.id ?? 0) > this.#lastStreamId;
      cancelStream();
      handler.handleEnd(createConnectionError(this.#url, cause, isUnprocessed ? "not_applied" : "unknown"));
    };
    stream.on("response", (head) => {
      [hasHead, missingBytes] = [true, Number(head["content-length"])];
      if (!hasEnded) handler.handleHead(head[":status"] ?? 0, (name) => head[name]?.toString());
    });
    stream.on("data", (chunk: Buffer) => {
      missingBytes -= chunk.length;
      if (!hasEnded) handler.handleText(decoder.write(chunk));
    });
    // A stream that is reset also ends.
    stream.on("end", () => {
      if (hasHead && !stream.rstCode && !missingBytes && cancelStream()) handler.handleEnd();
    });
    stream.on("error", failStream);
    stream.on("close", () => {
      if (!hasEnded) failStream(new Error(`the stream ended early with code ${stream.rstCode}`));
    });
    if (body) stream.end(body, () => hasEnded || handler.handleUploadEnd());
    if (this.#openCount++ === 0 && this.#liveness === "idle") this.#setLiveness("responsive");
    if ((stream.id ?? 0) > MAX_STREAM_ID) queueMicrotask(() => this.#retire());
    return cancelStream;
  }

  drain(): void {
    if (this.#state !== "open") return;
    this.#state = "draining";
    if (this.#openCount === 0) this.#close();
  }

  #startSession(canUseHttp2: boolean): void {
    this.#state = "awaiting_settings";
    this.#listener.onHandshakeStep();
    if (!canUseHttp2) return this.#abort(new Error("the server does not support HTTP/2"));
    const startTime = performance.now();
    const session = (this.#session = connectHttp2(this.#url, {
      createConnection: () => this.#socket,
      maxSessionMemory: MAX_SESSION_MEGABYTES,
      settings: { enablePush: false, initialWindowSize: STREAM_WINDOW_BYTES },
    }));
    session.on("error", (error) => this.#abort(error));
    session.on("close", () => this.#abort(new Error("the server closed the connection")));
    session.on("goaway", (_code, lastStreamId) => {
      this.#lastStreamId = lastStreamId;
      this.#retire();
    });
    session.on("remoteSettings", ({ maxConcurrentStreams = Infinity }) => {
      // A limit of 0 would open connections without end. The session holds the one stream back.
      this.#streamLimit = Math.max(maxConcurrentStreams, 1);
      if (this.#state === "awaiting_settings") {
        this.#state = "open";
        this.#pingTimeoutMs += 2 * Math.min(performance.now() - startTime, MAX_HANDSHAKE_STEP_MS);
        session.setLocalWindowSize(CONNECTION_WINDOW_BYTES);
        this.#setLiveness("idle");
      }
      if (this.#state === "open") this.#listener.onReady(this);
    });
  }

  #scheduleCheck(delayMs: number): void {
    clearTimeout(this.#timer);
    // The check follows a poll of the socket, so that a blocked event loop does not make the server silent.
    const checkIfCurrent = (): unknown => this.#timer === timer && this.#checkLiveness();
    const timer = (this.#timer = setTimeout(() => setImmediate(checkIfCurrent), delayMs).unref());
  }

  #setLiveness(liveness: "idle" | "responsive" | "pinged" | "silent"): void {
    this.#liveness = liveness;
    this.#livenessTime = performance.now();
    this.#receivedBytes = this.#socket.bytesRead;
    this.#scheduleCheck(liveness === "idle" ? IDLE_TIMEOUT_MS : CHECK_INTERVAL_MS);
  }

  #checkLiveness(): void {
    if (this.#state === "connecting" || this.#state === "awaiting_settings") {
      const isAccepted = !this.#socket.connecting;
      this.#close();
      const message = `the handshake took over ${CONNECT_TIMEOUT_MS} ms, or its name lookup over ${LOOKUP_TIMEOUT_MS} ms`;
      return this.#listener.onClose(isAccepted ? new HandshakeTimeoutError(message) : new Error(message));
    }
    if (this.#state !== "open") return;
    const [liveness, elapsedMs] = [this.#liveness, performance.now() - this.#livenessTime];
    if (liveness === "idle" || (liveness === "silent" && elapsedMs >= MAX_SILENCE_MS)) return this.#retire();
    if (this.#socket.bytesRead > this.#receivedBytes) {
      this.#setLiveness(this.#openCount > 0 ? "responsive" : "idle");
      if (liveness === "silent") this.#listener.onReady(this);
    } else if (liveness === "responsive" && elapsedMs >= PING_DELAY_MS) {
      if (this.streamLimit > 0) this.#session?.ping(() => {});
      this.#setLiveness("pinged");
    } else if (liveness === "pinged" && elapsedMs >= this.#pingTimeoutMs) {
      this.#setLiveness("silent");
      this.#listener.onSilent();
    } else this.#scheduleCheck(CHECK_INTERVAL_MS);
  }

  /** Accepts no more requests, although nothing has failed. */
  #retire(): void {
    if (this.#state !== "open") return;
    this.drain();
    this.#listener.onClose();
  }

  #abort(cause: unknown): void {
    const state = this.#state;
    if (state === "closed") return;
    this.#close(cause);
    if (state === "awaiting_settings") return connectWithFetch(this.#url, this.#listener);
    this.#listener.onClose(state === "open" && this.#openCount === 0 ? undefined : cause);
  }

  /** The session fails its open streams with `cause`. */
  #close(cause?: unknown): void {
    this.#state = "closed";
    clearTimeout(this.#timer);
    this.#session?.destroy(cause instanceof Error ? cause : undefined);
    this.#socket.destroy();
  }
}

/** Falls back to `fetch` if the server does not support HTTP/2. */
export function connectWithHttp2(url: string, listener: ConnectionListener): void {
  new Http2Connection(url, listener);
}
