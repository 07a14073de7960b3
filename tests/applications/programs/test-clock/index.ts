// Code that depends on time, for the tests of the test fixture.

import { Entity, type EntityNamespace } from "pindb:runtime";

interface Env {
  LABEL: string;
  Recorder: EntityNamespace<Recorder>;
}

function sleep(delayMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

export class Recorder extends Entity<Env> {
  static instancePerCall = true;
  static durableMethods = ["sleepDurably"];
  static migrations = ["CREATE TABLE events (name TEXT NOT NULL, time_ms INTEGER NOT NULL)"];

  recordEvent(name: string): void {
    this.ctx.storage.sql.exec("INSERT INTO events VALUES (?, ?)", name, Date.now());
  }

  listEvents(): { name: string; time_ms: number }[] {
    return this.ctx.storage.sql.exec<{ name: string; time_ms: number }>("SELECT * FROM events").toArray();
  }

  getLabel(): string {
    return this.env.LABEL;
  }

  readClocks(): number[] {
    const { time } = this.ctx.storage.sql.exec<{ time: number }>("SELECT unixepoch('subsec') AS time").one();
    return [Date.now(), time * 1000];
  }

  /** Each alarm records `name` on the entity `log`, through a call. */
  async repeatAlarm(log: string, name: string, intervalMs: number, count: number): Promise<void> {
    this.ctx.storage.kv.put("plan", [log, name, intervalMs, count]);
    if (count > 0) await this.ctx.storage.setAlarm(Date.now() + intervalMs);
  }

  async alarm(): Promise<void> {
    const [log, name, intervalMs, count] = this.ctx.storage.kv.get("plan") as [
      string,
      string,
      number,
      number,
    ];
    await this.env.Recorder.getByName(log).recordEvent(name);
    await this.repeatAlarm(log, name, intervalMs, count - 1);
  }

  /** The second timer is shorter than the first, but due after it. */
  async runOverlappingTimers(): Promise<void> {
    setTimeout(() => this.recordEvent("long"), 100_000);
    await sleep(60_000);
    await sleep(50_000);
    this.recordEvent("short");
  }

  recordLater(delayMs: number): void {
    setTimeout(() => this.recordEvent("timer"), delayMs);
  }

  async sleepDurably(delayMs: number): Promise<string> {
    await this.ctx.step("begin", () => this.recordEvent("begin"));
    await this.ctx.step("sleep", () => sleep(delayMs));
    await this.ctx.step("end", () => this.recordEvent("end"));
    return "done";
  }

  /** The receiver of the last message sleeps for `delayMs` too. */
  sendMessages(name: string, delayMs: number): void {
    const receiver = this.env.Recorder.getByName(name);
    this.ctx.send(receiver, "recordEvent", ["immediate"]);
    this.ctx.send(receiver, "recordEvent", ["delayed"], { delayMs });
    this.ctx.send(receiver, "sleepDurably", [delayMs], { delayMs: 2 * delayMs });
  }

  sendEarlyMessage(name: string, timeMs: number): void {
    this.ctx.send(this.env.Recorder.getByName(name), "failBefore", [timeMs]);
  }

  failBefore(timeMs: number): void {
    if (Date.now() < timeMs) throw new Error("too early");
    this.recordEvent("retried");
  }

  sleepOnOther(name: string, delayMs: number): Promise<string> {
    return this.env.Recorder.getByName(name).sleepDurably(delayMs);
  }
}

export default {
  /** Sleeps for `delayMs` itself, and then as long on the entity that the path names. */
  async fetch(request: Request, env: Env, ctx: { waitUntil(work: Promise<void>): void }): Promise<Response> {
    const { delayMs, background } = (await request.json()) as { delayMs: number; background?: string };
    if (background !== undefined) {
      ctx.waitUntil(sleep(delayMs).then(() => env.Recorder.getByName(background).recordEvent("waitUntil")));
      return new Response("accepted");
    }
    await sleep(delayMs);
    return new Response(await env.Recorder.getByName(new URL(request.url).pathname).sleepDurably(delayMs));
  },

  async scheduled({ scheduledTime }: { scheduledTime: number }, env: Env): Promise<void> {
    await sleep(60_000);
    await env.Recorder.getByName("cron").recordEvent(new Date(scheduledTime).toISOString());
  },
};
