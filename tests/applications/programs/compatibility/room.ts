import { DurableObject } from "cloudflare:workers";

/** A WebSocket server with both of the platform's APIs. */
export class Room extends DurableObject {
  constructor(ctx: DurableObjectState, env: Record<string, unknown>) {
    super(ctx, env);
    ctx.setWebSocketAutoResponse(new WebSocketRequestResponsePair("ping", "pong"));
  }

  fetch(request: Request): Response {
    const { user, mode } = Object.fromEntries(new URL(request.url).searchParams);
    if (!user) return new Response("no user", { status: 403 });
    const [client, server] = Object.values(new WebSocketPair());
    if (mode === "hibernation") {
      this.ctx.acceptWebSocket(server, [user]);
      server.serializeAttachment({ user, joined: new Date(7) });
    } else {
      server.binaryType = "arraybuffer";
      server.accept();
      server.addEventListener("message", (event) => server.send(event.data as string));
      server.addEventListener("close", (event) =>
        this.webSocketClose(server, event.code, event.reason, event.wasClean),
      );
    }
    server.send(
      JSON.stringify([
        request.headers.get("Upgrade"),
        this.ctx.getWebSockets("watcher").length,
        this.ctx.getWebSockets().length,
      ]),
    );
    return new Response(null, { status: 101, webSocket: client });
  }

  webSocketMessage(socket: WebSocket, message: string | ArrayBuffer): void {
    if (message === "close") socket.close(4000, "closed by the server");
    else if (typeof message !== "string") socket.send(message);
    else
      socket.send(
        JSON.stringify([
          message,
          socket.deserializeAttachment(),
          this.ctx.getTags(socket),
          this.ctx.getWebSockets().includes(socket),
          socket.readyState,
        ]),
      );
  }

  webSocketClose(_socket: WebSocket, code: number, reason: string, wasClean: boolean): void {
    if (code === 4001) this.ctx.getWebSockets("watcher")[0].send(JSON.stringify([code, reason, wasClean]));
  }
}
