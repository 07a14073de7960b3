import { Hono } from "hono";
import { Entity, type EntityNamespace } from "pindb:runtime";

import type { Flight } from "../../../../examples/marisol-fares/flight.ts";

export { Flight } from "../../../../examples/marisol-fares/flight.ts";

export class Source extends Entity {
  override fetch(request: Request): Response {
    let chunkCount = Number(new URL(request.url).searchParams.get("chunks"));
    const chunk = new Uint8Array(Number(new URL(request.url).searchParams.get("bytes")));
    const pull = (controller: ReadableStreamDefaultController): void =>
      chunkCount-- > 0 ? controller.enqueue(chunk) : controller.close();
    return new Response(new ReadableStream({ pull }));
  }
}

const app = new Hono<{ Bindings: { Flight: EntityNamespace<Flight>; Source: EntityNamespace<Source> } }>();

app.post("/flights/:flight/holds", async (c) => {
  const [seat, holdId, passenger] = await c.req.json<[number, string, string]>();
  const idempotencyKey = c.req.header("Idempotency-Key");
  const flight = c.env.Flight.getByName(c.req.param("flight"), { idempotencyKey });
  return c.json({ result: await flight.holdSeat(seat, holdId, passenger) });
});
app.get("/stream", (c) => c.env.Source.getByName("a").fetch(c.req.raw));
app.get("/busy", (c) => {
  let sum = 0;
  for (let index = Number(c.req.query("iterations")); index > 0; index--) sum += index;
  return c.json(sum);
});

export default app;
