import { Hono } from "hono";

const app = new Hono();

/** Keeps bodies reachable, as a cycle does until the next garbage collection. */
const retainedRequests: Request[] = [];

app.get("/ping", (c) => c.text("pong"));
app.post("/refuse", (c) => c.text("refused", 401));
app.post("/retain", (c) => {
  retainedRequests.push(c.req.raw);
  return c.text("refused", 401);
});
app.post("/count", async (c) => c.text(`${(await c.req.arrayBuffer()).byteLength}`));
app.get("/large", () => new Response(new Uint8Array(16 << 20)));
app.get("/socket", () => {
  const [client, server] = Object.values(new WebSocketPair());
  server.accept();
  return new Response(null, { status: 101, webSocket: client });
});
app.get("/stream/:ending", (c) => {
  let pullCount = 0;
  const body = new ReadableStream({
    async pull(controller): Promise<void> {
      if (pullCount++ === 0) return controller.enqueue(new TextEncoder().encode("first"));
      const ending = c.req.param("ending");
      await scheduler.wait(ending === "never" ? 3_600_000 : 50);
      if (ending === "error") controller.error(new Error("the source has failed"));
      else controller.close();
    },
  });
  return new Response(body);
});

export default app;
