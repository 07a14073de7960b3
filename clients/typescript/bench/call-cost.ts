// Prints the client's CPU time per seat hold, on a local cluster that runs the example application.
// Usage: node --import tsx bench/call-cost.ts CLUSTER_FILE CONCURRENCY CALL_COUNT
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";

import type * as clientModule from "../src/index.ts";

// PINDB_CLIENT_MODULE selects an installed package instead of the source.
const { Client }: typeof clientModule = await import(process.env.PINDB_CLIENT_MODULE ?? "../src/index.ts");

const FLIGHT_COUNT = 200;
const [concurrency, callCount] = process.argv.slice(3).map(Number);
const { token, nodes } = JSON.parse(readFileSync(process.argv[2], "utf8")) as {
  token: string;
  nodes: { url: string }[];
};
const client = new Client({ urls: nodes.map((node) => node.url), token });

async function measureHolds(): Promise<string> {
  const prefix = crypto.randomUUID().slice(0, 8);
  const seatCounts = new Map<string, number>();
  const holds = Array.from({ length: callCount }, () => {
    // The first flight gets 7% of the holds.
    const name = `${prefix}-${Math.floor(FLIGHT_COUNT * Math.random() ** 2)}`;
    const seat = (seatCounts.get(name) ?? 0) + 1;
    seatCounts.set(name, seat);
    return { name, seat };
  }).values();
  await Promise.all(
    [...seatCounts].map(([name, seatCount]) => client.getEntity("Flight", name).call("addSeats", seatCount)),
  );
  const holdSeats = async (): Promise<void> => {
    for (const { name, seat } of holds) {
      const result = await client.getEntity("Flight", name).call("holdSeat", seat, `hold-${seat}`, "Ada");
      assert.ok((result as { held: boolean }).held);
    }
  };
  const [startUsage, startTime] = [process.cpuUsage(), performance.now()];
  await Promise.all(Array.from({ length: concurrency }, holdSeats));
  const { user, system } = process.cpuUsage(startUsage);
  const rate = (1000 * callCount) / (performance.now() - startTime);
  return `${((user + system) / callCount).toFixed(0)} µs of CPU time per call, ${rate.toFixed(0)} calls/s`;
}

// The first round opens the connections and warms the compiler up.
await measureHolds();
console.log(await measureHolds());
