import { DurableObject } from "cloudflare:workers";

import { catchError } from "./observation.ts";

/** Records the order of WebSocket events, and the state of the socket in each. */
export class Tracer extends DurableObject {
  listEvents(): unknown[] {
    return this.ctx.storage.kv.get<unknown[]>("events") ?? [];
  }

  fetch(request: Request): Response {
    const { host, searchParams } = new URL(request.url);
    if (searchParams.has("refuse"))
      return new Response("no entry", { status: 403, headers: { "X-Reason": "full" } });
    const [client, server] = Object.values(new WebSocketPair());
    if (searchParams.get("mode") === "hibernation") {
      this.ctx.acceptWebSocket(server, searchParams.getAll("tag"));
      this.ctx.setWebSocketAutoResponse(new WebSocketRequestResponsePair("ping", "pong"));
    } else {
      server.accept();
      server.onmessage = (event) => this.webSocketMessage(server, event.data as string);
      server.onclose = (event) => this.webSocketClose(server, event.code, event.reason, event.wasClean);
    }
    const headers = ["Sec-WebSocket-Protocol", "Cookie", "Authorization", "Pindb-Forward"].map((name) =>
      request.headers.get(name),
    );
    this.#recordEvent(
      server,
      "open",
      host,
      headers,
      request.method,
      request.redirect,
      catchError(() => request.headers.delete("a")),
    );
    return new Response(null, {
      status: 101,
      webSocket: client,
      headers: [
        ["Sec-WebSocket-Protocol", "v2"],
        ["Set-Cookie", "a=1"],
        ["Set-Cookie", "b=2"],
      ],
    });
  }

  async webSocketMessage(socket: WebSocket, message: string): Promise<void> {
    this.#recordEvent(socket, "message", message.length > 10 ? message.length : message);
    if (message === "throw") throw new Error("the handler fails on purpose");
    if (message === "close") socket.close(4000, "by the server");
    if (message === "no code") socket.close();
    if (message === "limit") this.ctx.setHibernatableWebSocketEventTimeout(100);
    if (message === "stall") await new Promise((resolve) => setTimeout(resolve, 1000));
    if (message === "slow") await new Promise((resolve) => setTimeout(resolve, 200));
    this.#recordEvent(
      socket,
      "handled",
      catchError(() => socket.send("handled")),
    );
  }

  webSocketClose(socket: WebSocket, code: number, reason: string, wasClean: boolean): void {
    this.#recordEvent(socket, "close", code, wasClean && reason, wasClean);
    this.#recordEvent(
      socket,
      "closed",
      catchError(() => (code === 4001 ? socket.close(code, reason) : socket.close(1000))),
    );
  }

  #recordEvent(socket: WebSocket, ...fields: unknown[]): void {
    const tags = this.ctx.getWebSockets().map((other) => this.ctx.getTags(other).join());
    const hasAutoResponded = this.ctx.getWebSocketAutoResponseTimestamp(socket) !== null;
    const event = JSON.stringify([...fields, socket.readyState, socket.protocol, tags, hasAutoResponded]);
    this.ctx.storage.kv.put("events", [...this.listEvents(), event]);
  }
}
