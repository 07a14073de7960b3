import { DurableObject } from "cloudflare:workers";
import { Entity } from "pindb:runtime";

interface Env {
  Account: { getByName(name: string): { refund(): Promise<number> } };
}

export class Account extends Entity<Env> {
  static instancePerCall = true;

  refundTwice(): Promise<number> {
    const stub = this.env.Account.getByName("other");
    this.ctx.send(stub as never, "refund" as never, [] as never);
    return stub.refund();
  }

  countRefunds(): number {
    return this.ctx.storage.kv.get<number>("count") ?? 0;
  }

  throwError(): never {
    throw Object.assign(new Error("no seats"), { code: "SOLD_OUT" });
  }

  fetch(request: Request): Response {
    if (request.url.endsWith("refuse")) this.throwError();
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }

  webSocketMessage(): void {
    this.throwError();
  }

  private refund(): number {
    this.ctx.storage.kv.put("count", this.countRefunds() + 1);
    return 1;
  }
}

function keepMethod<Method>(method: Method): Method {
  return method;
}

class Base extends DurableObject {
  @keepMethod
  protected readSecret(): string {
    return "secret";
  }

  protected readName(): string {
    return "base";
  }
}

export class Room extends Base {
  override readName(): string {
    return "room";
  }
}
