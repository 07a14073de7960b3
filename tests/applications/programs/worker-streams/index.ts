import { DurableObject } from "cloudflare:workers";

interface Env {
  ROOM: DurableObjectNamespace<Room>;
}

type Handler = (request: Request, room: DurableObjectStub<Room>, ctx: ExecutionContext) => unknown;

const encodeText = (text: string): Uint8Array => new TextEncoder().encode(text);

/** Yields two bytes, and ends only after `isReleased` returns true. `onFlush` follows that end. */
function createFixedLengthBody(isReleased: () => unknown, onFlush: () => unknown): ReadableStream {
  const source = new ReadableStream({
    start: (controller): void => controller.enqueue(encodeText("xx")),
    async pull(controller): Promise<void> {
      while (!(await isReleased())) await scheduler.wait(20);
      controller.close();
    },
  });
  return source
    .pipeThrough(new TransformStream({ flush: async (): Promise<void> => void (await onFlush()) }))
    .pipeThrough(new FixedLengthStream(2));
}

function createChunkResponse(chunk: unknown): Response {
  return new Response(
    new ReadableStream({
      start(controller): void {
        controller.enqueue(chunk);
        controller.close();
      },
    }),
  );
}

async function describeBody(request: Request): Promise<Response> {
  return Response.json([request.headers.get("content-length"), await request.text()]);
}

export class Room extends DurableObject<Env> {
  append(value: unknown): void {
    this.ctx.storage.kv.put("values", [...this.list(), value]);
  }

  list(): unknown[] {
    return this.ctx.storage.kv.get("values") ?? [];
  }

  isReleased(): boolean {
    return this.list().includes("release");
  }

  async waitForRelease(): Promise<void> {
    while (!this.isReleased()) await scheduler.wait(20);
  }

  override async fetch(request: Request): Promise<Response> {
    switch (request.url.split("/").at(-1)) {
      case "socket": {
        const [client, server] = Object.values(new WebSocketPair());
        this.ctx.acceptWebSocket(server);
        return new Response(null, { status: 101, webSocket: client });
      }
      case "fixed":
        return new Response(
          createFixedLengthBody(
            () => this.isReleased(),
            () => this.append("flushed"),
          ),
        );
      case "endless":
        return new Response(
          new ReadableStream({
            pull: (controller): void => controller.enqueue(new Uint8Array(1 << 20)),
            cancel: (): void => this.append("cancelled"),
          }),
        );
      case "listening-events":
        request.signal.addEventListener("abort", () => this.append("entity aborted"));
      // falls through
      case "events":
        return new Response(
          new ReadableStream({ start: (controller): void => controller.enqueue(encodeText("open")) }),
        );
      case "listening-poll":
        request.signal.addEventListener("abort", () => this.append("entity aborted"));
        this.append("waiting");
        await this.waitForRelease();
        return new Response();
      case "checking-poll":
        this.append("waiting");
        await this.waitForRelease();
        while (!request.signal.aborted) await scheduler.wait(20);
        this.append("entity aborted");
        return new Response();
      case "subrequests": {
        const aborted = new Promise((resolve) => request.signal.addEventListener("abort", resolve));
        this.append("waiting");
        await aborted;
        const room = this.env.ROOM.getByName("subrequest-target");
        const url = new URL("/describe/a", request.url);
        const results = await Promise.allSettled([
          room.fetch("http://room/", request.clone()),
          room.fetch("http://room/", { signal: request.signal }),
          fetch(url, { signal: request.signal }),
          room.fetch("http://room/", { signal: AbortSignal.any([request.signal]) }),
        ]);
        this.append(results.map(({ status }) => status).join());
        return new Response();
      }
      case "framing":
        await request.arrayBuffer();
        return Response.json(
          ["content-length", "transfer-encoding"].map((name) => request.headers.get(name)),
        );
      default:
        return describeBody(request);
    }
  }

  override async webSocketMessage(socket: WebSocket, message: string): Promise<void> {
    // The close event would otherwise run during the wait, and close the socket before the reply.
    if (message === "block")
      return this.ctx.blockConcurrencyWhile(async () => {
        const gate = this.env.ROOM.getByName("close-gate");
        await gate.append("wait");
        await gate.waitForRelease();
        socket.send("wait");
      });
    this.append(message);
    if (message === "wait") await this.waitForRelease();
    socket.send(message);
  }

  override webSocketClose(socket: WebSocket, code: number): void {
    if (code === 4000) socket.send("last");
    this.append(code);
  }
}

async function openSocket(room: DurableObjectStub<Room>): Promise<WebSocket> {
  const response = await room.fetch("http://room/socket", { headers: { Upgrade: "websocket" } });
  const socket = response.webSocket as WebSocket;
  socket.accept();
  return socket;
}

function acceptSocket(listener: (socket: WebSocket, data: string) => unknown): [Response, WebSocket] {
  const [client, server] = Object.values(new WebSocketPair());
  server.accept();
  server.addEventListener("message", ({ data }) => listener(server, data as string));
  return [new Response(null, { status: 101, webSocket: client }), server];
}

/** By the first segment of the path `/<handler>/<room>/<the room's route>`. */
const HANDLERS: Record<string, Handler> = {
  forward: (request, room) => room.fetch(request),
  describe: describeBody,
  throw: () => Promise.reject(new Error("the handler has failed")),
  head: (request) =>
    new Response(request.url.endsWith("stream") ? new ReadableStream() : "", {
      headers: { "Content-Length": "123" },
    }),
  "string-chunk": () => createChunkResponse("é\ud800"),
  "number-chunk": () => createChunkResponse(1),
  fixed: (_, room) =>
    new Response(
      createFixedLengthBody(
        () => room.isReleased(),
        () => room.append("flushed"),
      ),
    ),
  async lengths(_, room) {
    const createStream = (): ReadableStream => new Blob(["scan"]).stream();
    const bodies = ["scan", createStream(), ...createStream().tee()];
    const responses = bodies.map((body) => room.fetch("http://room/", { method: "PUT", body }));
    return Response.json(await Promise.all(responses.map(async (response) => (await response).json())));
  },
  async framing(_, room) {
    const results = [];
    for (const headers of [
      {},
      { "Content-Length": "9" },
      { "Transfer-Encoding": "chunked" },
    ] as HeadersInit[])
      for (const body of [null, "scan", new Blob(["scan"]).stream().pipeThrough(new TransformStream())])
        results.push(
          await (await room.fetch("http://room/framing", { method: "PUT", headers, body })).json(),
        );
    return Response.json(results);
  },
  "report-signal"(request, room, ctx) {
    ctx.waitUntil(room.waitForRelease().then(() => room.append(request.signal.aborted)));
    return new Response(new Blob([request.method === "HEAD" ? "x" : ""]).stream());
  },
  async "abort-forwarded"(_, room) {
    const controller = new AbortController();
    const { body } = await room.fetch("http://room/events", { signal: controller.signal });
    const upload = room.fetch(new Request(new Request("http://room/", { method: "PUT", body })));
    controller.abort();
    return new Response(await upload.then(String, () => "failed"));
  },
  later(request, room, ctx) {
    const storeUpload = async (): Promise<void> => {
      await room.waitForRelease();
      await room.append((await request.arrayBuffer()).byteLength);
    };
    ctx.waitUntil(storeUpload());
    return new Response("accepted", { status: 202 });
  },
  async blocked(request, room) {
    await room.waitForRelease();
    return new Response(`${(await request.text()).length}`);
  },
  listen(request, room, ctx) {
    request.signal.addEventListener("abort", () => ctx.waitUntil(room.append("Worker aborted")));
    return room.fetch(request);
  },
  async publish(_, room) {
    const socket = await openSocket(room);
    for (let index = 0; index < 100; index++) socket.send(`${index}`);
    socket.close(1000);
    return new Response();
  },
  async relay(_, room) {
    const entitySocket = await openSocket(room);
    const [response, server] = acceptSocket((_, data) => entitySocket.send(data));
    entitySocket.addEventListener("message", ({ data }) => server.send(data));
    return response;
  },
  call: (_, room) =>
    acceptSocket(async (socket, data) => {
      await room.append(data);
      await room.waitForRelease();
      socket.send(data);
    })[0],
};

export default {
  fetch(request: Request, env: Env, ctx: ExecutionContext): unknown {
    const [, handlerName, roomName] = new URL(request.url).pathname.split("/");
    const idempotencyKey = request.headers.get("Idempotency-Key") ?? undefined;
    return HANDLERS[handlerName](request, env.ROOM.getByName(roomName, { idempotencyKey }), ctx);
  },
};
