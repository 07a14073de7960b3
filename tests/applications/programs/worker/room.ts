import { DurableObject } from "cloudflare:workers";

const encoder = new TextEncoder();

/** Yields `chunkCount` chunks of `chunkBytes`, each filled with its index, and calls `onPull` for each. */
export function createChunks(chunkCount: number, chunkBytes: number, onPull?: () => void): ReadableStream {
  let index = 0;
  return new ReadableStream({
    pull(controller): void {
      if (index === chunkCount) return controller.close();
      onPull?.();
      controller.enqueue(new Uint8Array(chunkBytes).fill(index++));
    },
  });
}

export async function describeRequest(request: Request): Promise<Response> {
  const { pathname, search } = new URL(request.url);
  const headers = [...request.headers].filter(([name]) => name.startsWith("x-") || name === "cookie");
  const { method, redirect } = request;
  const hasBody = request.body !== null;
  return Response.json({ method, pathname, search, headers, redirect, hasBody, text: await request.text() });
}

export function acceptEchoSocket(): Response {
  const [client, server] = Object.values(new WebSocketPair());
  server.accept();
  server.send("welcome");
  server.addEventListener("message", ({ data }) =>
    data === "bye" ? server.close(4001, "done") : server.send(data),
  );
  return new Response(null, { status: 101, webSocket: client });
}

export class Room extends DurableObject {
  #subscriber: ReadableStreamDefaultController | undefined;
  #pullCount = 0;

  append(value: unknown): unknown[] {
    const values = [...this.list(), value];
    this.ctx.storage.kv.put("values", values);
    return values;
  }

  list(): unknown[] {
    return this.ctx.storage.kv.get("values") ?? [];
  }

  fail(): never {
    throw new RangeError("sold out");
  }

  getPullCount(): number {
    return this.#pullCount;
  }

  /** The chunk precedes the write, in the same turn. */
  publish(value: string): void {
    this.#subscriber?.enqueue(encoder.encode(value));
    this.append(value);
  }

  breakStream(): void {
    this.#subscriber?.error(new Error("the source has failed"));
  }

  override fetch(request: Request): Response | Promise<Response> {
    const { pathname, searchParams } = new URL(request.url);
    switch (pathname.split("/").at(-1)) {
      case "echo":
        return new Response(request.body);
      case "reencode":
        return new Response(request.body?.pipeThrough(new TransformStream()));
      case "chunks":
        return new Response(createChunks(Number(searchParams.get("count")), 65_536, () => this.#pullCount++));
      case "events":
        return new Response(
          new ReadableStream({
            start: (controller): void => (this.#subscriber = controller).enqueue(encoder.encode("open")),
            cancel: (): void => void this.append("cancelled"),
          }),
        );
      case "append":
        return request.text().then((text) => new Response(new Blob([`${this.append(text)}`]).stream()));
      case "socket":
        return this.#acceptSocket(request);
      case "refuse":
        return new Response("no entry", { status: 403, headers: { "x-reason": "closed" } });
      default:
        return describeRequest(request);
    }
  }

  #acceptSocket(request: Request): Response {
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    server.send(`welcome ${request.headers.get("x-user")}`);
    return new Response(null, { status: 101, webSocket: client, headers: { "x-room": "open" } });
  }

  override webSocketMessage(socket: WebSocket, message: string | ArrayBuffer): void {
    if (message === "bye") socket.close(4001, "done");
    else socket.send(message);
  }

  override webSocketClose(socket: WebSocket, code: number, reason: string): void {
    this.append([code, reason]);
    if (code === 4002) socket.close(code, reason);
  }
}
