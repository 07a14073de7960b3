// `MessageChannel`, within one isolate. A message's listeners run as a job of the handler that has posted it.

import { structuredClone } from "../clone.ts";
import { callListeners, Event, EventTarget, MessageEvent } from "../events.ts";
import { defineTag, rejectFeature } from "../web-idl.ts";

const CONSTRUCTION_KEY = Symbol("constructionKey");

let connectPorts: (first: MessagePort, second: MessagePort) => void;

export class MessagePort extends EventTarget {
  #peer: MessagePort | undefined;
  /** The messages that wait for `start`. */
  #queue: unknown[] | undefined = [];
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
    this.start();
  }

  postMessage(message: unknown, transfer?: unknown[] | { transfer?: unknown[] }): void {
    if ((Array.isArray(transfer) ? transfer : transfer?.transfer)?.length) rejectFeature("a transfer list");
    if (this.#peer) this.#peer.#deliverMessage(structuredClone(message));
  }

  start(): void {
    const messages = this.#queue ?? [];
    this.#queue = undefined;
    for (const message of messages) this.#deliverMessage(message);
  }

  close(): void {
    for (const port of this.#peer ? [this, this.#peer] : []) {
      port.#peer = undefined;
      queueMicrotask(() => callListeners(port, new Event("close"), true));
    }
  }

  #deliverMessage(data: unknown): void {
    if (this.#queue) this.#queue.push(data);
    else queueMicrotask(() => callListeners(this, new MessageEvent("message", { data }), true));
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
