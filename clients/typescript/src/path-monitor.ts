// Tells whether the client's path to an owner has failed: the owner answers another node, but not the client.
import { Attempt } from "./exchange.ts";
import type { Node } from "./node.ts";
import type { Request } from "./request.ts";
import { setBackgroundTimeout } from "./timer.ts";

/** The wait for a response before a probe is sent, and again before another node is asked. A dead owner has been replaced by then. */
const RESPONSE_TIMEOUT_MS = 500;
const PROBE_INTERVAL_MS = 1000;
/** An overloaded owner answers late, and that answer must still end a failure. */
const PROBE_TIMEOUT_MS = 5000;

export class PathMonitor {
  /** When the first request since the node's latest response was made. */
  #waitStartTime = Infinity;
  #nextProbeTime = -Infinity;
  /** The probe that found the path's failure, until the node responds. */
  #failedProbe: Request | undefined;
  readonly #node: Node;
  readonly #notifyChange: () => void;

  constructor(node: Node, notifyChange: () => void) {
    this.#node = node;
    this.#notifyChange = notifyChange;
  }

  get hasFailed(): boolean {
    return this.#failedProbe !== undefined;
  }

  /** Whether a request has been unanswered for so long that a dead owner has been replaced. */
  isOverdue(now: number): boolean {
    return now - this.#waitStartTime >= 2 * RESPONSE_TIMEOUT_MS;
  }

  recordRequest(): void {
    if (this.#waitStartTime === Infinity) this.#waitStartTime = performance.now();
  }

  recordResponse(): void {
    if (this.#failedProbe) this.#notifyChange();
    this.#waitStartTime = Infinity;
    this.#failedProbe = undefined;
  }

  /** `isCallSlow` says that the caller itself has waited for long. */
  isTestDue(now: number, isCallSlow: boolean): boolean {
    return (isCallSlow || now - this.#waitStartTime >= RESPONSE_TIMEOUT_MS) && now >= this.#nextProbeTime;
  }

  /** Sends `probe`. Without a response, `askOtherNode` runs, and calls `confirmOwner` if the owner answers that node. */
  startTest(probe: Request, askOtherNode: (confirmOwner: () => void) => void): void {
    const attempt = this.#sendProbe(probe);
    const waitStartTime = this.#waitStartTime;
    const confirmOwner = (): void => {
      if (this.#waitStartTime !== waitStartTime || this.#failedProbe) return;
      this.#failedProbe = probe;
      this.#notifyChange();
    };
    const delayMs = Math.max(
      RESPONSE_TIMEOUT_MS,
      waitStartTime + 2 * RESPONSE_TIMEOUT_MS - performance.now(),
    );
    setBackgroundTimeout(() => {
      // A probe that waits behind the client's own backlog shows nothing.
      if (this.#waitStartTime === waitStartTime && (attempt.exchange || this.#node.isSilent))
        askOtherNode(confirmOwner);
    }, delayMs);
  }

  repeatProbeIfDue(now: number): void {
    if (this.#failedProbe && now >= this.#nextProbeTime) this.#sendProbe(this.#failedProbe);
  }

  #sendProbe(probe: Request): Attempt {
    const now = performance.now();
    this.#nextProbeTime = now + PROBE_INTERVAL_MS;
    const request = { ...probe, deadline: now + PROBE_TIMEOUT_MS };
    const attempt = new Attempt(this.#node, request, () => clearTimeout(timer));
    const timer = setBackgroundTimeout(() => attempt.cancel(), PROBE_TIMEOUT_MS);
    return attempt;
  }
}
