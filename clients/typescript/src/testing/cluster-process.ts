// A `pindb dev` process with a temporary data directory.

import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

export interface NodeDescription {
  id: string;
  url: string;
  public_url: string;
}

export interface ClusterFile {
  token: string;
  fault_url: string;
  nodes: NodeDescription[];
}

const POLL_INTERVAL_MS = 10;

export class ClusterProcess {
  readonly #child: ChildProcess;
  readonly #dataDirectory: string;
  /** Resolves to the reason once the process has ended, or has failed to start. */
  readonly #exitReason: Promise<string>;

  private constructor(binary: string, parameters: string[], dataDirectory: string) {
    const options = ["--port", "0", "--data-directory", dataDirectory, "--stop-with-stdin"];
    this.#dataDirectory = dataDirectory;
    this.#child = spawn(binary, ["dev", ...options, ...parameters], { stdio: ["pipe", "ignore", "pipe"] });
    let errorOutput = "";
    this.#child.stderr?.setEncoding("utf8").on("data", (text: string) => (errorOutput += text));
    this.#exitReason = once(this.#child, "close").then(
      () => `pindb dev has exited: ${errorOutput.trim()}`,
      (error: Error) => `cannot run ${binary} (${error.message}); put pindb on the PATH, or set PINDB_BINARY`,
    );
  }

  /** Resolves once the cluster serves. */
  static async start(binary: string, parameters: string[]): Promise<[ClusterProcess, ClusterFile]> {
    const dataDirectory = await mkdtemp(join(tmpdir(), "pindb-test-"));
    const process = new ClusterProcess(binary, parameters, dataDirectory);
    for (;;) {
      const text = await readFile(join(dataDirectory, "cluster.json"), "utf8").catch(() => undefined);
      if (text !== undefined) return [process, JSON.parse(text) as ClusterFile];
      const exitReason = await Promise.race([process.#exitReason, sleep(POLL_INTERVAL_MS)]);
      if (exitReason !== undefined) {
        await process.stop();
        throw new Error(exitReason);
      }
    }
  }

  /** The nodes end with `pindb dev`. Their data is discarded, so none needs to shut down in order. */
  async stop(): Promise<void> {
    this.#child.kill("SIGKILL");
    await this.#exitReason;
    await rm(this.#dataDirectory, { recursive: true, force: true, maxRetries: 10, retryDelay: 20 });
  }
}
