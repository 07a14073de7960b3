import { Hono } from "hono";
import { streamSSE } from "hono/streaming";

import { acceptEchoSocket, createChunks, describeRequest, type Room } from "./room.ts";

export { Room } from "./room.ts";

interface Env {
  ROOM: DurableObjectNamespace<Room>;
}

const app = new Hono<{ Bindings: Env }>();

app.post("/call/:name/:method", async (c) => {
  const stub = c.env.ROOM.getByName(c.req.param("name"), { idempotencyKey: c.req.header("Idempotency-Key") });
  try {
    return Response.json((await stub[c.req.param("method") as "append"](await c.req.json())) ?? null);
  } catch (error) {
    const { name, message, code } = error as Error & { code?: string };
    return c.json({ name, message, code }, 409);
  }
});
app.all("/room/:name/*", (c) =>
  c.env.ROOM.getByName(c.req.param("name"), { idempotencyKey: c.req.header("Idempotency-Key") }).fetch(
    c.req.raw,
  ),
);
app.post("/transform/:name/*", async (c) => {
  const body = c.req.raw.body?.pipeThrough(new TransformStream());
  const response = await c.env.ROOM.getByName(c.req.param("name")).fetch(c.req.url, { method: "POST", body });
  return new Response(response.body?.pipeThrough(new TransformStream()), response);
});
app.get("/later/:name", (c) => {
  const stub = c.env.ROOM.getByName(c.req.param("name"));
  c.executionCtx.waitUntil(
    new Promise((resolve) => setTimeout(resolve, 50)).then(() => stub.append("later")),
  );
  return c.text("accepted", 202);
});
app.get("/abandon/:name", async (c) => {
  const controller = new AbortController();
  const reply = c.env.ROOM.getByName(c.req.param("name")).fetch("http://room/events", {
    signal: controller.signal,
  });
  controller.abort();
  return c.text(await reply.then(String, (error: Error) => error.name));
});
app.get("/events", (c) =>
  streamSSE(c, async (stream) => {
    for (const data of ["a", "b"]) await stream.sleep(10).then(() => stream.writeSSE({ data }));
  }),
);
app.get("/proxy/:name/socket", async (c) => {
  const entitySocket = (await c.env.ROOM.getByName(c.req.param("name")).fetch(c.req.raw))
    .webSocket as WebSocket;
  const [client, server] = Object.values(new WebSocketPair());
  for (const [source, target] of [
    [server, entitySocket],
    [entitySocket, server],
  ]) {
    source.accept();
    source.addEventListener("message", ({ data }) => target.send(data));
    source.addEventListener("close", ({ code, reason }) => target.close(code, reason));
  }
  return new Response(null, { status: 101, webSocket: client });
});

let abortLatestSearch: (() => void) | undefined;

/** Aborts the `fetch` of the isolate's previous search, which has the same operation id as its own. */
async function runSearch(request: Request, env: Env): Promise<Response> {
  const [abortPreviousSearch, controller] = [abortLatestSearch, new AbortController()];
  abortLatestSearch = (): void => controller.abort();
  const search = fetch(new URL(request.url).searchParams.get("origin") ?? "", { signal: controller.signal });
  const saved = env.ROOM.getByName("searches").append("search");
  abortPreviousSearch?.();
  const [result] = await Promise.allSettled([search, saved]);
  return new Response(result.status);
}

const HANDLERS: Record<string, ((request: Request, env: Env) => unknown) | undefined> = {
  "/describe": describeRequest,
  "/socket": acceptEchoSocket,
  "/search": runSearch,
  "/echo": (request) => new Response(request.body),
  "/address": (request) => new Response(request.headers.get("cf-connecting-ip")),
  "/chunks": () => new Response(createChunks(40, 1000)),
  "/empty": () => new Response(null, { status: 204 }),
  "/redirect": () => Response.redirect("https://example.com/a?b", 307),
  "/headers": () =>
    new Response("héllo", {
      status: 418,
      statusText: "Short and Stout",
      headers: [
        ["set-cookie", "a=1"],
        ["set-cookie", "b=2"],
        ["x-list", "1"],
        ["x-list", "2"],
        ["content-length", "1"],
      ],
    }),
  "/immutable": (request) => request.headers.set("x-a", "1"),
  "/throw": () => Promise.reject(new Error("the password is hunter2")),
  "/status": (request) =>
    Object.defineProperty(new Response("a"), "status", {
      value: Number(new URL(request.url).search.slice(1)),
    }),
  "/many-headers": () =>
    new Response("a", {
      headers: Array.from({ length: 24_575 }, (_, index): [string, string] => [index.toString(36), ""]),
    }),
  "/nothing": () => "not a response",
  "/hang": () => new Promise(() => undefined),
  "/spin"() {
    for (;;);
  },
  "/wait": async (request, env) => {
    const stub = env.ROOM.getByName(new URL(request.url).search.slice(1));
    const abort = new Promise((resolve) => request.signal.addEventListener("abort", resolve));
    const timerId = setInterval(() => undefined, 1000);
    await stub.append("waiting");
    await abort;
    clearInterval(timerId);
    return Response.json(await stub.append("aborted"));
  },
};

export default {
  fetch(request: Request, env: Env, ctx: ExecutionContext): unknown {
    const handler = HANDLERS[new URL(request.url).pathname];
    return handler ? handler(request, env) : app.fetch(request, env, ctx);
  },

  async scheduled({ cron, scheduledTime }: ScheduledController, env: Env): Promise<void> {
    await env.ROOM.getByName("ticks", { idempotencyKey: `${scheduledTime}` }).append([cron, scheduledTime]);
  },
};
