import { DurableObject } from "cloudflare:workers";

import type { Account } from "./account.ts";

export interface Env {
  ACCOUNT: DurableObjectNamespace<Account>;
  PEER: DurableObjectNamespace<Peer>;
  PLAIN: DurableObjectNamespace<Plain>;
}

function sleep(delayMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

class Base extends DurableObject<Env> {
  echoValue<T>(value: T): T {
    return value;
  }
}

/** A Durable Object in the original style, without a base class. */
export class Plain {
  fetch = (request: Request): Response => new Response(`${request.url} ${request.redirect} ${request.body}`);
}

/** The callee of the scenarios. */
export class Peer extends Base {
  readonly #events: string[] = [];
  readonly #signal = Promise.withResolvers<string>();

  constructor(ctx: DurableObjectState, env: Env) {
    super(ctx, env);
    void ctx.blockConcurrencyWhile(async () => {
      this.#events.push("callback started");
      await sleep(20);
      this.#events.push("callback finished");
    });
    this.#events.push("constructor finished");
  }

  listEvents(): string[] {
    return this.#events;
  }

  readValue(key: string): Promise<unknown> {
    return this.ctx.storage.get(key);
  }

  writeAndThrow(key: string): never {
    this.ctx.storage.kv.put(key, 1);
    throw new RangeError("failure");
  }

  throwException(kind: string): never {
    const cause = Object.assign(new TypeError("cause"), { code: 7 });
    const fields = {
      name: "SoldOut",
      code: "SOLD_OUT",
      outcome: "own",
      retryable: true,
      details: new Map([[1n, new Date(2)]]),
    };
    throw {
      fields: Object.assign(new Error("no seats", { cause }), fields),
      plain: new RangeError("line 1\n    exception: {}"),
      object: { code: 1 },
      text: "text",
      dom: new DOMException("stopped", "AbortError"),
      aggregate: new AggregateError([cause], "all failed"),
    }[kind];
  }

  async forwardException(kind: string): Promise<unknown> {
    return await this.env.PEER.getByName("origin").throwException(kind);
  }

  /** Loses no update, although it awaits between its read and its write. */
  async increment(delayMs = 0): Promise<number> {
    const count = ((await this.ctx.storage.get<number>("count")) ?? 0) + 1;
    if (delayMs > 0) await sleep(delayMs);
    await this.ctx.storage.put("count", count);
    return count;
  }

  incrementExclusively(): Promise<number> {
    return this.ctx.blockConcurrencyWhile(() => this.increment(3));
  }

  async failWhileBlocked(): Promise<void> {
    this.#events.push("lost with the instance");
    await this.ctx.blockConcurrencyWhile(() => Promise.reject(new Error("failure")));
  }

  /** Finishes only if a call can enter while this one waits. */
  async callSelf(name: string): Promise<string> {
    await this.env.PEER.getByName(name).sendSignal();
    return this.#signal.promise;
  }

  sendSignal(): void {
    this.#signal.resolve("signalled");
  }

  async changeAlarm(): Promise<unknown[]> {
    const { storage } = this.ctx;
    return [
      await storage.setAlarm(new Date("2099-01-01")),
      await storage.getAlarm(),
      await storage.deleteAlarm(),
      await storage.getAlarm(),
      await storage.setAlarm(4e12),
      await storage.deleteAll(),
      await storage.getAlarm(),
    ];
  }

  scheduleAlarm(): Promise<void> {
    return this.ctx.storage.setAlarm(1);
  }

  async alarm(info: { retryCount: number; isRetry: boolean }): Promise<void> {
    if (!info.isRetry) throw new Error("the first attempt fails on purpose");
    await this.ctx.storage.put("alarm", [info.retryCount, await this.ctx.storage.getAlarm()]);
  }

  async fetch(request: Request): Promise<Response> {
    const body = [request.method, request.url, request.headers.get("x-name"), await request.text()];
    return Response.json(body, { status: 201, headers: { "X-Reply": "yes" } });
  }
}
