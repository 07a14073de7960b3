// `MessageChannel`, within one isolate. A message's listeners run as a job of the handler that has posted it.

import { structuredClone } from "../clone.ts";
import { callListeners, Event, EventTarget, MessageEvent, reportError } from "../events.ts";
import { defineTag, rejectFeature } from "../web-idl.ts";

const CONSTRUCTION_KEY = Symbol("constructionKey");

let connectPorts: (first: MessagePort, second: MessagePort) => void;

export class MessagePort extends EventTarget {
  #peer: MessagePort | undefined;
  /** The messages that have not been dispatched. Until `start`, they wait for a listener. */
  readonly #queue: unknown[] = [];
  #isStarted = false;
  #mayHaveListener = false;
  /** How many of `#queue` have a pending job. */
  #scheduledCount = 0;
  #messageHandler: unknown = null;

  static {
    connectPorts = (first, second) => void ([first.#peer, second.#peer] = [second, first]);
  }

  constructor(key: symbol) {
    if (key !== CONSTRUCTION_KEY) throw new TypeError("a MessagePort comes from a MessageChannel");
    super();
  }

  get onmessage(): unknown {
    return this.#messageHandler;
  }

  set onmessage(handler: unknown) {
    this.#messageHandler = handler;
    this.#resumeDispatch();
  }

  override addEventListener(...parameters: Parameters<EventTarget["addEventListener"]>): void {
    super.addEventListener(...parameters);
    this.#resumeDispatch();
  }

  postMessage(message: unknown, transfer?: unknown[] | { transfer?: unknown[] }): void {
    if ((Array.isArray(transfer) ? transfer : transfer?.transfer)?.length) rejectFeature("a transfer list");
    const peer = this.#peer;
    if (peer === undefined) return;
    peer.#queue.push(structuredClone(message));
    peer.#scheduleDispatch();
  }

  start(): void {
    this.#isStarted = true;
    this.#resumeDispatch();
  }

  close(): void {
    for (const port of this.#peer ? [this, this.#peer] : []) {
      port.#peer = undefined;
      queueMicrotask(() => callListeners(port, new Event("close"), true));
    }
  }

  #scheduleDispatch(): void {
    for (; this.#mayHaveListener && this.#scheduledCount < this.#queue.length; this.#scheduledCount++)
      queueMicrotask(() => this.#dispatchMessage());
  }

  #resumeDispatch(): void {
    this.#mayHaveListener = true;
    this.#scheduleDispatch();
  }

  #dispatchMessage(): void {
    let isReceived = this.#isStarted;
    const results = callListeners(
      this,
      new MessageEvent("message", { data: this.#queue[0] }),
      true,
      (error) => {
        isReceived = true;
        reportError(error);
      },
    );
    if (isReceived || results.length > 0) this.#queue.shift();
    else this.#mayHaveListener = false;
    this.#scheduledCount--;
  }
}

export class MessageChannel {
  readonly port1 = new MessagePort(CONSTRUCTION_KEY);
  readonly port2 = new MessagePort(CONSTRUCTION_KEY);

  constructor() {
    connectPorts(this.port1, this.port2);
  }
}

defineTag(MessageChannel);
defineTag(MessagePort);
