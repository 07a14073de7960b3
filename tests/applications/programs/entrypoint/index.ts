import { WorkerEntrypoint } from "cloudflare:workers";
import { Entity, type EntityNamespace } from "pindb:runtime";

interface Env {
  Ledger: EntityNamespace<Ledger>;
}

const encoder = new TextEncoder();

export class Ledger extends Entity<Env> {
  static override migrations = ["CREATE TABLE entries (value TEXT)"];

  list(): unknown[] {
    return [...this.ctx.storage.sql.exec("SELECT value FROM entries").raw()].flat();
  }

  callWithKey(): unknown {
    return this.env.Ledger.getByName("other", { idempotencyKey: "a" }).list();
  }

  /** Stores each chunk of the request, and sends it back. The chunk "fail" is rolled back after it has been enqueued. */
  override async fetch(request: Request): Promise<Response> {
    const { pathname } = new URL(request.url);
    if (pathname === "/relay") return this.env.Ledger.getByName("relayed").fetch("http://a/store", request);
    if (pathname === "/socket") {
      const [client, server] = Object.values(new WebSocketPair());
      this.ctx.acceptWebSocket(server);
      return new Response(null, { status: 101, webSocket: client });
    }
    const transform = (chunk: Uint8Array, controller: TransformStreamDefaultController): void => {
      const value = new TextDecoder().decode(chunk);
      this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", value);
      controller.enqueue(encoder.encode(`stored ${value}`));
      if (value === "fail") void Promise.reject(new Error("the turn fails"));
    };
    return new Response(request.body?.pipeThrough(new TransformStream({ transform })));
  }

  override webSocketClose(_socket: WebSocket, code: number): void {
    this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", `closed ${code}`);
  }
}

export default class extends WorkerEntrypoint<Env> {
  #requestCount = 0;

  override async fetch(request: Request): Promise<Response> {
    const { pathname, protocol, search } = new URL(request.url);
    if (pathname === "/") return Response.json([protocol, ++this.#requestCount, typeof this.ctx.waitUntil]);
    const ledger = this.env.Ledger.getByName(search.slice(1));
    if (pathname !== "/abandon") return ledger.fetch(request);
    (await ledger.fetch("http://a/socket", { headers: { Upgrade: "websocket" } })).webSocket?.accept();
    return new Response("abandoned");
  }
}
