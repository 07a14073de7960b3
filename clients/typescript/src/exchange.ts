// One HTTP request and its response. It carries one attempt, or a batch of calls.
import type { Connection, ResponseHandler } from "./connection.ts";
import { createConnectionError, type PindbError } from "./error.ts";
import type { Node } from "./node.ts";
import { buildBatch, buildHttpRequest, isUpload, type Reply, type Request } from "./request.ts";
import type { Token } from "./retry-budget.ts";

/** The fields that start a line of a batch's response. The rest is decoded like the body of a single call. */
const LINE_HEAD = /^\{"index":(\d+)(?:,"owner_url":"([^"\\]*)")?(?:,"error":\{"status":(\d+))?/;

/** One transmission of a request to one node. `handleResult` is called at most once, and never synchronously. */
export class Attempt {
  /** Absent while the attempt waits in the outbox, and so can be cancelled without any effect. */
  exchange: Exchange | undefined;
  hasEnded = false;
  /** Whether the route named `node` as the owner when the attempt started. */
  isDirect = false;
  /** Whether `attemptTimeoutMs` has passed, after which the request no longer relies on a response. */
  isOverdue = false;
  allowsBatch = true;
  /** The token that the attempt has spent, and when its refund is due. */
  token: Token | undefined;
  refundTime = Infinity;
  readonly #handleResult: (result: Reply | PindbError) => void;

  constructor(
    readonly node: Node,
    readonly request: Request,
    handleResult: (result: Reply | PindbError) => void,
  ) {
    this.#handleResult = handleResult;
    node.sendAttempt(this);
  }

  complete(result: Reply | PindbError): void {
    if (this.#end(false)) this.#handleResult(result);
  }

  cancel(): void {
    this.#end(true);
  }

  #end(isCancelled: boolean): boolean {
    if (this.hasEnded) return false;
    this.hasEnded = true;
    this.exchange?.recordAttemptEnd(isCancelled);
    return true;
  }
}

/** A connection that is opening or open. */
export interface Link {
  readonly startTime: number;
  /** Absent during the handshake. */
  connection?: Connection;
  openCount: number;
  hasSent: boolean;
  /** It is false after the server has refused a batch. An upgraded node gets a new link. */
  allowsBatch: boolean;
}

export class Exchange implements ResponseHandler {
  /** When the request was sent, or a part of its response last arrived. */
  activityTime = performance.now();
  readonly link: Link;
  readonly #node: Node;
  readonly #attempts: Attempt[];
  readonly #cancelRequest: () => void;
  readonly #reply: Reply = { status: 0, body: "" };
  /** The parts of long lines that have arrived, by their number. */
  #parts: Record<string, string> | undefined;
  #waitingCount: number;
  #hasCancelledAttempt = false;
  #isUploading: boolean;
  #hasEnded = false;

  /** `attempts` is not empty. */
  constructor(link: Link, connection: Connection, attempts: Attempt[]) {
    const [{ node, request }] = attempts;
    this.link = link;
    this.#node = node;
    this.#attempts = attempts;
    this.#waitingCount = attempts.length;
    this.#isUploading = isUpload(request);
    for (const attempt of attempts) attempt.exchange = this;
    const requests = attempts.map((attempt) => attempt.request);
    this.#cancelRequest = connection.sendRequest(
      attempts.length > 1
        ? buildBatch(requests, this.activityTime)
        : buildHttpRequest(request, this.activityTime),
      this,
    );
    if (!connection.isMultiplexed) this.handleUploadEnd();
  }

  get #hasLines(): boolean {
    return this.#attempts.length > 1 && this.#reply.status === 200;
  }

  /** The end of a response that has answered every attempt is read, which keeps an HTTP/1.1 connection usable. */
  recordAttemptEnd(isCancelled: boolean): void {
    this.#hasCancelledAttempt ||= isCancelled;
    if (--this.#waitingCount === 0 && this.#hasCancelledAttempt && this.#end()) this.#cancelRequest();
  }

  handleUploadEnd(): void {
    if (this.#isUploading) this.#node.finishUpload(this.#attempts[0]);
    this.#isUploading = false;
  }

  handleHead(status: number, getHeader: (name: string) => string | undefined): void {
    const reply = this.#reply;
    reply.status = status;
    this.#recordResponse();
    reply.ownerUrl = getHeader("pindb-owner-url");
    reply.retryAfterMs = Number(getHeader("retry-after")) * 1000 || undefined;
    reply.isBatchRefusal =
      this.#attempts.length > 1 && status >= 400 && status < 500 && status !== 401 && status !== 429;
    if (reply.isBatchRefusal) this.link.allowsBatch = false;
  }

  handleText(text: string): void {
    this.activityTime = performance.now();
    this.#recordResponse();
    const lines = this.#hasLines ? text.split("\n") : [text];
    lines[0] = this.#reply.body + lines[0];
    // An incomplete last line is never used, since a proxy may have cut the response off.
    this.#reply.body = lines.pop() ?? "";
    for (let body of lines) {
      if (body[0] === "+" || body[0] === "=") {
        const [parts, spaceIndex] = [(this.#parts ??= {}), body.indexOf(" ")];
        const number = body.slice(1, spaceIndex);
        parts[number] = (parts[number] ?? "") + body.slice(spaceIndex + 1);
        if (body[0] === "+") continue;
        [body, parts[number]] = [parts[number], ""];
      }
      const [, index, ownerUrl, status = 200] = LINE_HEAD.exec(body) ?? [];
      this.#attempts[Number(index)]?.complete({ status: Number(status), body, ownerUrl });
    }
  }

  handleEnd(error?: PindbError): void {
    if (!this.#end()) return;
    for (const attempt of this.#attempts) {
      if (attempt.hasEnded) continue;
      // Each call gets an error of its own, to which it adds its outcome and key.
      const cause = error?.cause ?? "the response to a batch ended without the call's answer";
      const hasFailed = error !== undefined || this.#hasLines;
      attempt.complete(
        hasFailed ? createConnectionError(this.#node.url, cause, error?.outcome ?? "unknown") : this.#reply,
      );
    }
  }

  /** A 5xx status may come from a proxy that cannot reach the node. */
  #recordResponse(): void {
    if (this.#reply.status < 500) this.#node.path.recordResponse();
  }

  #end(): boolean {
    if (this.#hasEnded) return false;
    this.#hasEnded = true;
    this.handleUploadEnd();
    this.#node.finishExchange(this);
    return true;
  }
}
