import { Entity, type EntityNamespace } from "pindb:runtime";

interface Env {
  Order: EntityNamespace<Order>;
}

export class Order extends Entity<Env> {
  static durableMethods = ["checkOut"];

  /** Returns the `traceparent` that `url` has received. */
  async checkOut(url: string, otherName: string): Promise<string> {
    let attemptCount = 0;
    const pay = async (): Promise<string> => {
      if (++attemptCount === 1) throw new Error("private failure");
      return this.fetchText(url);
    };
    const traceparent = await this.ctx.step("pay", pay, { maxAttempts: 2, retryDelayMs: 1 });
    await this.env.Order.getByName(otherName).writeValue("private argument");
    return traceparent;
  }

  async fetchText(url: string): Promise<string> {
    return (await fetch(url)).text();
  }

  writeValue(value: string): string {
    this.ctx.storage.kv.put("value", value);
    return "private result";
  }

  throwError(): never {
    throw new Error("private failure");
  }

  async startBackgroundWork(): Promise<void> {
    this.ctx.send(this.env.Order.getByName("private-receiver"), "writeValue", ["private argument"]);
    await this.ctx.storage.setAlarm(Date.now());
  }

  alarm(): void {
    this.writeValue("private argument");
  }
}

/** One call's code runs in the turn of another. */
export class Gate extends Entity {
  #release: (() => void) | undefined;

  async fetchAfterRelease(url: string): Promise<string> {
    await new Promise<void>((resolve) => (this.#release = resolve));
    return (await fetch(url)).text();
  }

  releaseCall(): boolean {
    this.#release?.();
    return this.#release !== undefined;
  }
}

export default {
  async fetch(request: Request, env: Env): Promise<Response> {
    const echoUrl = new URL(request.url).searchParams.get("url");
    if (echoUrl !== null) return fetch(echoUrl);
    await new Promise((resolve) => setTimeout(resolve, 1));
    return new Response(await env.Order.getByName("private-name").writeValue("private argument"), {
      status: 201,
    });
  },
};
