// A `pindb dev` cluster for one test file. PINDB_BINARY selects the program.

import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { on, once } from "node:events";
import { existsSync, mkdtempSync, openSync, readFileSync, rmSync } from "node:fs";
import type { IncomingMessage } from "node:http";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { WebSocket } from "ws";

export const REPOSITORY_ROOT = resolve(import.meta.dirname, "../..");
export const BINARY_PATH = resolve(REPOSITORY_ROOT, process.env.PINDB_BINARY ?? "target/debug/pindb");

const WAIT_TIMEOUT_MS = 120_000;

export interface NodeProcess {
  id: string;
  url: string;
  public_url: string;
  pid: number;
  data_directory: string;
  command: string[];
}

interface ClusterFile {
  token: string;
  fault_url: string;
  nodes: NodeProcess[];
}

/** Polls `check` until it returns a truthy value. */
export async function waitUntil<T>(
  description: string,
  check: () => T | Promise<T>,
): Promise<NonNullable<T>> {
  const deadline = Date.now() + WAIT_TIMEOUT_MS;
  for (;;) {
    const result = await check();
    if (result) return result;
    assert.ok(Date.now() < deadline, `timed out waiting until ${description}`);
    await sleep(50);
  }
}

export async function stopProcess(child: ChildProcess, signal: NodeJS.Signals): Promise<void> {
  if (child.exitCode === null && child.signalCode === null && child.kill(signal)) await once(child, "exit");
}

/** Runs `pindb` with only the variables in `env`, and returns its trimmed output. */
export async function runCommand(options: string[], env: NodeJS.ProcessEnv): Promise<string> {
  return (await promisify(execFile)(BINARY_PATH, options, { env })).stdout.trim();
}

export interface SocketOptions {
  protocols?: string[];
  headers?: Record<string, string>;
}

export interface SocketClient {
  /** Those of the handshake response. */
  headers: IncomingMessage["headers"];
  socket: WebSocket;
  /** Returns the next message, with a binary one as an array of bytes. */
  receiveMessage(): Promise<string | number[]>;
  closure: Promise<[code: number, reason: string]>;
}

export async function connectWebSocket(
  url: string,
  { protocols, headers }: SocketOptions = {},
): Promise<SocketClient> {
  const socket = new WebSocket(url, protocols, { headers });
  const messages = on(socket, "message", { close: ["close"] });
  const closure: SocketClient["closure"] = new Promise((resolve) =>
    socket.on("close", (code, reason) => resolve([code, String(reason)])),
  );
  const [[response]] = await Promise.all([once(socket, "upgrade"), once(socket, "open")]);
  const receiveMessage = async (): Promise<string | number[]> => {
    const { done, value } = await messages.next();
    assert.ok(!done, "the socket closed");
    const [data, isBinary] = value as [Buffer, boolean];
    return isBinary ? [...data] : String(data);
  };
  return { socket, receiveMessage, closure, headers: (response as IncomingMessage).headers };
}

export class Cluster {
  readonly #stoppedNodeIds = new Set<string>();

  private constructor(
    private readonly directory: string,
    private readonly children: ChildProcess[],
    private readonly file: ClusterFile,
  ) {}

  /** `applicationDirectory` is relative to the repository. */
  static start(applicationDirectory: string, ...options: string[]): Promise<Cluster> {
    return Cluster.startProgram(BINARY_PATH, [applicationDirectory, "--nodes=7", "--port=0", ...options]);
  }

  static async startProgram(binaryPath: string, options: string[]): Promise<Cluster> {
    const directory = mkdtempSync(join(tmpdir(), "pindb-test-"));
    const child = spawn(binaryPath, ["dev", `--data-directory=${directory}`, ...options], {
      cwd: REPOSITORY_ROOT,
      stdio: ["ignore", "ignore", "pipe"],
    });
    process.on("exit", () => child.kill("SIGKILL"));
    let errorOutput = "";
    child.stderr.on("data", (chunk) => (errorOutput += chunk));
    const path = join(directory, "cluster.json");
    await waitUntil("the cluster starts", () => {
      assert.equal(child.exitCode, null, errorOutput);
      return existsSync(path);
    });
    return new Cluster(directory, [child], JSON.parse(readFileSync(path, "utf8")) as ClusterFile);
  }

  /** PINDB_KEEP_DATA keeps the directory with the logs. */
  async stop(): Promise<void> {
    await Promise.all(this.children.map((child) => stopProcess(child, "SIGKILL")));
    if (process.env.PINDB_KEEP_DATA) console.log(`kept ${this.directory}`);
    else rmSync(this.directory, { recursive: true, maxRetries: 10 });
  }

  getToken(): string {
    return this.file.token;
  }

  listLiveNodes(): NodeProcess[] {
    return this.file.nodes.filter((node) => !this.#stoppedNodeIds.has(node.id));
  }

  readLogs(): string {
    return this.file.nodes.map((node) => readFileSync(this.#getLogPath(node), "utf8")).join("");
  }

  /** Calls a method of `entity` (`Class/name`) with an idempotency key, and retries through a failover. */
  async callMethod<T = unknown>(entity: string, method: string, ...parameters: unknown[]): Promise<T> {
    const text = await this.sendRequest(`${entity}/call/${method}`, JSON.stringify(parameters));
    return (JSON.parse(text) as { result: T }).result;
  }

  async selectRows<Row>(entity: string, sql: string): Promise<Row[]> {
    const text = await this.sendRequest(`${entity}/sql`, JSON.stringify({ statements: [{ sql }] }));
    return (JSON.parse(text) as { results: { rows: Row[] }[] }).results[0].rows;
  }

  /** Returns the body of a success, and throws the `error` object of a final failure. */
  async sendRequest(path: string, body?: string, idempotencyKey: string = randomUUID()): Promise<string> {
    const headers = { ...this.#createHeaders(), "Idempotency-Key": idempotencyKey };
    const [status, text] = await waitUntil(`${path} is answered`, async () => {
      try {
        const response = await fetch(this.#formatUrl(path), { method: body ? "POST" : "GET", headers, body });
        const result = [response.status, await response.text()] as const;
        return [429, 503, 504].includes(response.status) ? undefined : result;
      } catch {
        return undefined;
      }
    });
    if (status !== 200)
      throw Object.assign(new Error(), { status }, (JSON.parse(text) as { error: object }).error);
    return text;
  }

  openWebSocket(entity: string, query = "", options: SocketOptions = {}): Promise<SocketClient> {
    return connectWebSocket(this.#formatUrl(`${entity}/websocket${query}`), {
      ...options,
      headers: { ...this.#createHeaders(), ...options.headers },
    });
  }

  async locateEntity(entity: string): Promise<{ owner: NodeProcess; relays: NodeProcess[] }> {
    const { owner, relays } = JSON.parse(await this.sendRequest(`${entity}/location`)) as {
      owner: string;
      relays: string[];
    };
    const findNode = (id: string): NodeProcess =>
      this.file.nodes.find((node) => node.id === id) ?? assert.fail(id);
    return { owner: findNode(owner), relays: relays.map(findNode) };
  }

  setNodeFaults(node: NodeProcess, faults: object): Promise<void> {
    return this.setFaults(`nodes/${node.id}`, faults);
  }

  async setFaults(path: string, faults: object): Promise<void> {
    const options = { method: "PUT", headers: this.#createHeaders(), body: JSON.stringify(faults) };
    const response = await fetch(`${this.file.fault_url}/${path}`, options);
    assert.equal(response.status, 200, await response.text());
  }

  /** Kills `node` and deletes its disk. */
  async destroyNode(node: NodeProcess): Promise<void> {
    this.#stoppedNodeIds.add(node.id);
    process.kill(node.pid, "SIGKILL");
    await waitUntil(`${node.id} exits`, () => !existsSync(`/proc/${node.pid}`));
    rmSync(node.data_directory, { recursive: true });
  }

  async restartNode(node: NodeProcess): Promise<void> {
    const child = spawn(node.command[0], node.command.slice(1), {
      stdio: ["ignore", "ignore", openSync(this.#getLogPath(node), "a")],
    });
    process.on("exit", () => child.kill("SIGKILL"));
    this.children.push(child);
    node.pid = child.pid ?? assert.fail("the node did not start");
    await waitUntil(`${node.id} is ready`, () =>
      fetch(`${node.url}/readyz`).then(
        (response) => response.ok,
        () => false,
      ),
    );
    this.#stoppedNodeIds.delete(node.id);
  }

  /** Destroys the owner of `entity`, waits until another node has it, and starts the old owner again. */
  async failOver(entity: string): Promise<void> {
    const { owner } = await this.locateEntity(entity);
    await this.destroyNode(owner);
    await this.waitForNewOwner(entity, owner);
    await this.restartNode(owner);
  }

  async waitForNewOwner(entity: string, previousOwner: NodeProcess): Promise<void> {
    await waitUntil(
      `${entity} has a new owner`,
      async () => (await this.locateEntity(entity)).owner !== previousOwner,
    );
  }

  #createHeaders(): Record<string, string> {
    return { Authorization: `Bearer ${this.file.token}` };
  }

  #formatUrl(path: string): string {
    const nodes = this.listLiveNodes();
    return `${nodes[Math.floor(Math.random() * nodes.length)].url}/v1/entities/${path}`;
  }

  #getLogPath(node: NodeProcess): string {
    return join(this.directory, "logs", `${node.id}.log`);
  }
}
