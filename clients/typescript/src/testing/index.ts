// The entry point `@pindb/client/testing`: a local cluster for an application's tests, under any test runner.

import { resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { Client, type Entity, type Methods } from "../index.ts";
import { type ClusterFile, ClusterProcess, type NodeDescription } from "./cluster-process.ts";

export interface TestClusterOptions {
  /** The directory with `pindb.toml`. The default is the working directory. */
  directory?: string | URL;
  /** Values of `env` that replace the application's variables and secrets, such as the URL of a mock. */
  env?: Record<string, string>;
  /** Configuration keys of the nodes, such as `{ "host.max_turn_cpu_ms": 500 }`. */
  settings?: Record<string, string | number | boolean>;
  /** The default is `PINDB_BINARY`, or `pindb` on the `PATH`. */
  binary?: string;
  /** The real time that a request, a failover or the work of one instant may take. The default is 30,000. */
  timeoutMs?: number;
}

/** The response of `POST /clock`. */
interface ClockReport {
  offset_ms: number;
  next_delay_ms: number | null;
  waiting_call_count: number;
  event_count: number;
}

interface EntityName {
  className: string;
  name: string;
}

/** With five nodes, each host still has three relays while another host is down. */
const CLUSTER_PARAMETERS = ["--nodes", "5", "--sites", "5"];
const DEFAULT_SETTINGS = { "simulation.has_test_clock": true, "cluster.group_partitions_per_host": 1 };
const DEFAULT_TIMEOUT_MS = 30_000;
const MAX_DURATION_MS = 100 * 366 * 86_400_000;

export class TestCluster {
  /** The base URLs of the HTTP API. */
  readonly urls: string[];
  readonly token: string;
  /** The base URL of the default export's `fetch`. */
  readonly publicUrl: string;
  /** For what `getEntity` does not offer. `advanceTime` does not wait for this client's calls to arrive. */
  readonly client: Client;
  readonly #process: ClusterProcess;
  readonly #file: ClusterFile;
  readonly #timeoutMs: number;
  readonly #entityNames = new WeakMap<object, EntityName>();
  #pendingRequestCount = 0;
  #offsetMs = 0;

  private constructor(process: ClusterProcess, file: ClusterFile, timeoutMs: number) {
    this.#process = process;
    this.#file = file;
    this.#timeoutMs = timeoutMs;
    this.urls = file.nodes.map((node) => node.url);
    this.token = file.token;
    this.publicUrl = file.nodes[0].public_url;
    this.client = new Client({ urls: this.urls, token: this.token, timeoutMs });
  }

  /** Starts an empty cluster that serves the application. */
  static async start(options: TestClusterOptions = {}): Promise<TestCluster> {
    const { directory = ".", env = {}, timeoutMs = DEFAULT_TIMEOUT_MS } = options;
    const settings = Object.entries({ ...DEFAULT_SETTINGS, ...options.settings });
    const [clusterProcess, file] = await ClusterProcess.start(
      options.binary ?? process.env.PINDB_BINARY ?? "pindb",
      [
        ...CLUSTER_PARAMETERS,
        ...settings.flatMap(([key, value]) => ["--set", `${key}=${value}`]),
        ...Object.entries(env).flatMap(([name, value]) => ["--env", `${name}=${value}`]),
        typeof directory === "string" ? resolve(directory) : fileURLToPath(directory),
      ],
    );
    return new TestCluster(clusterProcess, file, timeoutMs);
  }

  /** Ends the processes, and deletes their data. */
  stop(): Promise<void> {
    return this.#process.stop();
  }

  getEntity<Class = Methods>(className: string, name: string): Entity<Class> {
    const entity = new Proxy(this.client.getEntity<Class>(className, name), {
      get: (target, property): unknown => {
        const value: unknown = Reflect.get(target, property);
        if (typeof value !== "function" || property in Object.prototype) return value;
        return (...parameters: unknown[]): unknown => {
          const result: unknown = value.apply(target, parameters);
          return result instanceof Promise ? this.#trackRequest(result) : result;
        };
      },
    });
    this.#entityNames.set(entity, { className, name });
    return entity;
  }

  /** Sends a request for `path` to the default export. */
  fetch(path: string, options?: RequestInit): Promise<Response> {
    return this.#trackRequest(fetch(new URL(path, this.publicUrl), options));
  }

  /** What `Date.now()` returns in the application. */
  getTimeMs(): number {
    return Date.now() + this.#offsetMs;
  }

  /**
   * Advances the application's time. It stops at each timer, alarm and delayed message on the way, until the work that
   * this starts has ended or waits for a later time. With 0, it only waits for the work that is due.
   */
  async advanceTime(durationMs: number): Promise<void> {
    if (!(durationMs >= 0 && durationMs <= MAX_DURATION_MS))
      throw new RangeError(`durationMs must be at least 0 and at most 100 years, but is ${durationMs}`);
    let nextDelayMs = await this.#advanceUntilIdle(0);
    for (let remainingMs = Math.ceil(durationMs); remainingMs > 0;) {
      const stepMs = Math.min(remainingMs, nextDelayMs ?? Infinity);
      nextDelayMs = await this.#advanceUntilIdle(stepMs);
      remainingMs -= stepMs;
    }
  }

  /** Advances the time to the alarm of `entity`, and returns whether it had one. */
  async runAlarm(entity: object): Promise<boolean> {
    const { className, name } = this.#getName(entity);
    await this.advanceTime(0);
    const query = new URLSearchParams({ class: className, prefix: name, limit: "1" });
    const { entities } = await this.#requestJson<{
      entities: { name: string; alarm_time_ms: number | null }[];
    }>(`${this.urls[0]}/v1/entities?${query}`);
    const alarmTimeMs = entities.find((listed) => listed.name === name)?.alarm_time_ms ?? null;
    if (alarmTimeMs === null) return false;
    // Cluster time and this process's clock are rounded separately.
    await this.advanceTime(Math.max(alarmTimeMs - this.getTimeMs(), 0) + 1);
    return true;
  }

  /** Cuts the owner of `entity` off until another host has taken over. All entities of that owner lose their memory. */
  async failOwner(entity: object): Promise<void> {
    const { className, name } = this.#getName(entity);
    await this.advanceTime(0);
    const { owner, epoch } = await this.client.getEntity(className, name).getLocation();
    const waitForNewOwner = async (node: NodeDescription): Promise<void> => {
      const client = new Client({ urls: node.url, token: this.token, useDirectRouting: false });
      const hasNewOwner = async (): Promise<boolean> =>
        (await client.getEntity(className, name).getLocation()).epoch > epoch;
      await this.#waitUntil(`${node.id} knows the next owner of ${className}/${name}`, hasNewOwner);
    };
    const faultUrl = `${this.#file.fault_url}/nodes/${owner}`;
    await this.#requestJson(faultUrl, "PUT", { isolated: true });
    try {
      await Promise.all(this.#file.nodes.filter((node) => node.id !== owner).map(waitForNewOwner));
    } finally {
      await this.#requestJson(faultUrl, "PUT", {});
    }
    await Promise.all(this.#file.nodes.filter((node) => node.id === owner).map(waitForNewOwner));
    await this.advanceTime(0);
  }

  #getName(entity: object): EntityName {
    const name = this.#entityNames.get(entity);
    if (name === undefined) throw new TypeError("entity must be a result of this cluster's getEntity()");
    return name;
  }

  async #trackRequest<Result>(request: Promise<Result>): Promise<Result> {
    this.#pendingRequestCount++;
    try {
      return await request;
    } finally {
      this.#pendingRequestCount--;
    }
  }

  /** Returns the time until the next work is due. */
  async #advanceUntilIdle(advanceMs: number): Promise<number | null> {
    const sendAdvance = async (advance_ms: number): Promise<ClockReport> => {
      const report = await this.#requestJson<ClockReport>(`${this.#file.fault_url}/clock`, "POST", {
        advance_ms,
      });
      this.#offsetMs = report.offset_ms;
      return report;
    };
    const isIdle = (report: ClockReport): boolean =>
      report.next_delay_ms !== 0 && report.waiting_call_count >= this.#pendingRequestCount;
    let report = await sendAdvance(advanceMs);
    // The nodes do not report at one instant, so only two equal reports show that no work has passed between them.
    await this.#waitUntil("the application is idle; a fetch or a loop of timers may never end", async () => {
      const previous = report;
      report = await sendAdvance(0);
      return isIdle(previous) && isIdle(report) && previous.event_count === report.event_count;
    });
    return report.next_delay_ms;
  }

  async #waitUntil(description: string, checkCondition: () => Promise<boolean>): Promise<void> {
    const timeout = AbortSignal.timeout(this.#timeoutMs);
    for (let attemptCount = 0; !(await checkCondition()); attemptCount++) {
      if (timeout.aborted)
        throw new Error(`timed out after ${this.#timeoutMs} ms waiting until ${description}`);
      if (attemptCount > 5) await sleep(5);
    }
  }

  async #requestJson<Result>(url: string, method = "GET", body?: object): Promise<Result> {
    const response = await fetch(url, {
      method,
      headers: { Authorization: `Bearer ${this.token}` },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(this.#timeoutMs),
    });
    if (!response.ok)
      throw new Error(`${method} ${url} answered ${response.status}: ${await response.text()}`);
    return (await response.json()) as Result;
  }
}
