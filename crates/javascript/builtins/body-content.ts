// The content of a body: bytes, a stream outside the isolate, or a `ReadableStream`. The first two become a
// `ReadableStream` only if the application asks for one, and pass through the isolate unread if it does not read that.

import { bodyHost, type BodySource, type HostBody } from "./body-host.ts";
import type { AbortSignal } from "./events.ts";
import { loadModule } from "./host.ts";
import { createCanceller, waitForOperation } from "./session.ts";
import type { ReadableStream } from "./web/streams.ts";

type Bytes = Uint8Array<ArrayBuffer>;

export interface SendCallbacks {
  /** Receives a failure of the application's stream. */
  onError: (error: unknown) => void;
  /** Runs if the receiver cancels the application's stream. */
  onCancel?: () => void;
}

/** Returns a source that fails once `signal` aborts, wherever it is read. */
function bindToSignal(source: BodySource, signal: AbortSignal): BodySource {
  const [sink, boundSource, operationId] = bodyHost.createAbortableSource(source);
  const abort = (): void => bodyHost.endPipe(sink);
  signal.addEventListener("abort", abort);
  void waitForOperation(operationId).then(() => signal.removeEventListener("abort", abort));
  return boundSource;
}

export class Content {
  /** What has not been read. It is `undefined` during a read, and if the application has provided `#stream`. */
  #data: HostBody;
  #stream: ReadableStream | undefined;
  #isTaken = false;
  /** Set once the signal of `setAbortSignal` has aborted. */
  #failure: { reason: unknown } | undefined;
  #signal: AbortSignal | undefined;
  #removeAbortListener: (() => void) | undefined;
  #pendingRead: { cancel: () => void; reject: (reason: unknown) => void } | undefined;
  /** The length of a streamed body, if it is known. */
  readonly length: number | undefined;
  /** Whether the body was received or given as a stream. Its bytes may nevertheless be buffered. */
  isFromStream: boolean;

  constructor(
    data: HostBody,
    stream?: ReadableStream,
    length?: number,
    isFromStream = !(data instanceof Uint8Array),
  ) {
    this.#data = data;
    this.#stream = stream;
    this.length = length;
    this.isFromStream = isFromStream;
  }

  get isUsed(): boolean {
    return (
      this.#isTaken || (this.#stream !== undefined && loadModule("web/streams").isDisturbed(this.#stream))
    );
  }

  /** The body, unless it is streamed. */
  get bytes(): Bytes | undefined {
    return this.#data instanceof Uint8Array ? this.#data : undefined;
  }

  get stream(): ReadableStream {
    if (this.#stream === undefined) {
      this.#stream = loadModule("web/body-streams").createContentStream(this);
      if (this.#isTaken) this.#stream.getReader();
    }
    return this.#stream;
  }

  requireUnused(): this {
    if (this.isUsed || this.#stream?.locked)
      throw new TypeError("the body has already been read; call clone() to read it twice");
    return this;
  }

  /** Makes reads fail once `signal` aborts. */
  setAbortSignal(signal: AbortSignal): void {
    const abort = (): void => {
      this.#failure = { reason: signal.reason };
      this.#pendingRead?.reject(signal.reason);
      this.cancel();
    };
    signal.addEventListener("abort", abort);
    this.#signal = signal;
    this.#removeAbortListener = () => signal.removeEventListener("abort", abort);
  }

  /** Undoes `setAbortSignal(signal)`. */
  removeAbortSignal(signal: AbortSignal): void {
    if (this.#signal !== signal) return;
    this.#removeAbortListener?.();
    this.#signal = undefined;
  }

  /** Marks the body as used. Returns its data, or else the application's stream. */
  #take(): HostBody {
    this.requireUnused().#isTaken = true;
    if (this.#failure) throw this.#failure.reason;
    const data = this.#data;
    this.#data = undefined;
    if (data !== undefined) this.#stream?.getReader();
    return data;
  }

  /** Moves the body to a new `Content`. */
  transfer(): Content {
    const data = this.#take();
    this.#removeAbortListener?.();
    if (data === undefined)
      return new Content(undefined, loadModule("web/body-streams").proxyStream(this.stream), this.length);
    const content = new Content(data, undefined, this.length, this.isFromStream);
    if (this.#signal) content.setAbortSignal(this.#signal);
    return content;
  }

  /** Returns the body's replacement, and its copy. */
  tee(): [Content, Content] {
    const { bytes, length } = this.requireUnused();
    if (bytes !== undefined)
      return [this, new Content(bytes.slice(), undefined, undefined, this.isFromStream)];
    const [first, second] = this.stream.tee();
    return [new Content(undefined, first, length), new Content(undefined, second, length)];
  }

  /** Returns the body for the host. */
  send(callbacks: SendCallbacks): HostBody {
    const data = this.#take();
    this.#removeAbortListener?.();
    if (data === undefined) return loadModule("web/body-pump").startPump(this.stream, this.length, callbacks);
    return this.#signal && !(data instanceof Uint8Array) ? bindToSignal(data, this.#signal) : data;
  }

  readAll(): Bytes | Promise<Bytes> {
    const data = this.#take();
    if (data === undefined) return loadModule("web/body-streams").collectBytes(this.stream);
    if (data instanceof Uint8Array) return data;
    return this.#waitForRead<Bytes>(bodyHost.startWholeRead(data)).finally(this.#removeAbortListener);
  }

  /** Returns the next bytes, if there are any, and whether the body has then ended. */
  async readChunk(): Promise<[chunk: Bytes | undefined, hasEnded: boolean]> {
    if (this.#failure) throw this.#failure.reason;
    const data = this.#data;
    this.#data = undefined;
    if (data === undefined || data instanceof Uint8Array) return [data, true];
    const [chunk, rest] = await this.#waitForRead<[Bytes?, BodySource?]>(bodyHost.startChunkRead(data));
    this.#data = rest ?? undefined;
    if (!rest) this.#removeAbortListener?.();
    return [chunk, !rest];
  }

  cancel(): void {
    this.#pendingRead?.cancel();
    if (this.#data && !(this.#data instanceof Uint8Array)) bodyHost.closeSource(this.#data);
    this.#data = this.#pendingRead = undefined;
    this.#removeAbortListener?.();
  }

  #waitForRead<T>(operationId: number): Promise<T> {
    return new Promise<T>((resolve, reject) => {
      this.#pendingRead = { cancel: createCanceller(operationId), reject };
      waitForOperation<T>(operationId).then(resolve, reject);
    });
  }
}
