import { Hono } from "hono";
import { getRuntimeKey } from "hono/adapter";
import { bodyLimit } from "hono/body-limit";
import { compress } from "hono/compress";
import { getCookie, setCookie } from "hono/cookie";
import { cors } from "hono/cors";
import { etag } from "hono/etag";
import { proxy } from "hono/proxy";
import { secureHeaders } from "hono/secure-headers";
import { stream, streamSSE } from "hono/streaming";
import { timing } from "hono/timing";

import { createStream, getBody, readText } from "../web-apis/support.ts";

const app = new Hono()
  .use(cors(), secureHeaders())
  .use("/tagged", etag(), timing({ total: false }))
  .use("/compressed", compress())
  .post("/flights/:code", bodyLimit({ maxSize: 16 }), async (context) => {
    setCookie(context, "seen", `${getCookie(context, "user")}`);
    return context.json(
      [context.req.param(), context.req.query(), await context.req.json(), getRuntimeKey()],
      201,
    );
  })
  .post("/form", async (context) => {
    const { name, file } = await context.req.parseBody();
    return context.json([name, (file as File).name, await (file as File).text()]);
  })
  .get("/tagged", (context) => context.text("tagged"))
  .get("/compressed", (context) => context.text("a".repeat(2000)))
  .get("/proxy", (context) => proxy(`${context.req.query("origin")}/download?length=3`))
  .get("/stream", (context) =>
    stream(context, async (output) => {
      await output.writeln("first");
      await output.pipe(createStream(["second"]));
    }),
  )
  .get("/events", (context) =>
    streamSSE(context, async (output) => {
      for (const id of ["1", "2"]) {
        await output.writeSSE({ id, event: "seat", data: "a\nb" });
        await output.sleep(1);
      }
    }),
  );

async function describeRequest(path: string, options?: RequestInit): Promise<unknown[]> {
  const response = await app.request(path, options);
  return [response.status, [...response.headers], await response.text()];
}

export async function routeWithHono(origin: string): Promise<unknown[]> {
  const form = new FormData();
  form.set("name", "é");
  form.set("file", new File(["content"], "a.txt"));
  const post = (body: BodyInit): unknown =>
    describeRequest("/flights/MF%201?a=1", { method: "POST", body, headers: { cookie: "user=ada" } });
  const compressed = await app.request("/compressed", { headers: { "accept-encoding": "gzip" } });
  return [
    ...(await Promise.all(["[1]", createStream(["[", "2]"]), createStream(["a".repeat(17)])].map(post))),
    await describeRequest("/form", { method: "POST", body: form }),
    ...(await Promise.all(["/tagged", "/stream", "/events", "/absent"].map((path) => describeRequest(path)))),
    await readText(getBody(compressed).pipeThrough(new DecompressionStream("gzip"))),
    await (await app.request(`/proxy?origin=${origin}`)).text(),
  ];
}
