// Controls a client of any language through its driver process. The process gets a `DriverConfig` as its argument.
// Each line of its input is an array of operations, which it starts in one event loop iteration. For each it prints a
// line with the operation's `id`, and its `result` or `error`.
import { spawn } from "node:child_process";
import { resolve } from "node:path";
import { createInterface } from "node:readline";
import { describe, test, type TestContext } from "node:test";

export interface DriverConfig {
  urls: string[];
  token: string;
  timeout_ms: number;
  attempt_timeout_ms: number;
  urls_never_repeat: boolean;
  use_direct_routing: boolean;
}

/** A call to an entity of the class `Flight`, unless it has `sql`, `page_limits`, `query` or `list_prefix`. */
export interface Operation {
  name?: string;
  method?: string;
  arguments?: unknown[];
  /** One statement, whose rows are the result. */
  sql?: string;
  /** Follows the change feed with this limit, for this many pages. Their cursors are the result. */
  page_limits?: [limit: number, pageCount: number];
  /** A query across the class, which is cancelled after `max_page_count`. The result has `columns`, `rows` and `entity_count`. */
  query?: { sql: string; prefix?: string; reduce?: string; max_page_count?: number };
  /** Lists the class. The result has each entity's name and sequence. */
  list_prefix?: string;
  max_staleness_ms?: number;
  min_sequence?: number;
  idempotency_key?: string;
  read_only?: boolean;
  quorum_read?: boolean;
  traceparent?: string;
  timeout_ms?: number;
}

export interface OperationError {
  kind: string;
  code: string;
  outcome: string;
  key?: string;
  exception?: unknown;
}

const ROOT = resolve(import.meta.dirname, "../..");
const COMMANDS: Record<string, string[]> = {
  rust: [process.env.PINDB_RUST_DRIVER ?? "target/debug/examples/conformance_driver"],
  typescript: [process.execPath, "--import=tsx", "clients/typescript/test/conformance-driver.ts"],
  python: [process.env.PINDB_PYTHON ?? "python3", "-B", "clients/python/tests/conformance_driver.py"],
};
export const LANGUAGES = Object.keys(COMMANDS);
export const TEST_TIMEOUT_MS = 180_000;

export class Driver {
  readonly #child;
  readonly #handlers = new Map<number, (output: { result?: unknown; error?: OperationError }) => void>();
  #nextId = 0;

  /** By default no timeout ends a call or causes a copy, so that a test sees only the mechanism that it selects. */
  constructor(context: TestContext, language: string, settings: Partial<DriverConfig> & { urls: string[] }) {
    const config: DriverConfig = {
      token: "token",
      timeout_ms: 3_600_000,
      attempt_timeout_ms: 3_600_000,
      urls_never_repeat: true,
      use_direct_routing: true,
      ...settings,
    };
    const [program, ...options] = COMMANDS[language];
    const child = (this.#child = spawn(program, [...options, JSON.stringify(config)], { cwd: ROOT }));
    // An exception in a callback of the client may leave its operations unharmed, and is a failure all the same.
    let errorOutput = "";
    child.stderr.on("data", (chunk) => (errorOutput += chunk));
    child.stdin.on("error", () => {});
    child.on("close", () => {
      const error = { kind: "exit", code: errorOutput, outcome: "unknown" };
      if (!child.killed) for (const handleOutput of this.#handlers.values()) handleOutput({ error });
    });
    createInterface(child.stdout).on("line", (line) => {
      const output = JSON.parse(line) as { id: number; result?: unknown; error?: OperationError };
      this.#handlers.get(output.id)?.(output);
      this.#handlers.delete(output.id);
    });
    context.after(() => {
      child.kill("SIGKILL");
      if (errorOutput) process.exitCode = 1;
      process.stderr.write(errorOutput);
    });
  }

  /** Starts `operations` in one iteration. A promise rejects with an `OperationError`. */
  startOperations(operations: Operation[]): Promise<unknown>[] {
    const inputs = operations.map((operation) => ({
      id: this.#nextId++,
      name: "a",
      method: "hold",
      arguments: [],
      ...operation,
    }));
    this.#child.stdin.write(`${JSON.stringify(inputs)}\n`);
    return inputs.map(
      ({ id }) =>
        new Promise((resolve, reject) =>
          this.#handlers.set(id, ({ result, error }) =>
            error ? reject(Object.assign(new Error(error.code), error)) : resolve(result),
          ),
        ),
    );
  }

  runOperations(operations: Operation[]): Promise<unknown[]> {
    return Promise.all(this.startOperations(operations));
  }

  runOperation(operation: Operation = {}): Promise<unknown> {
    return this.startOperations([operation])[0];
  }
}

/** Defines a test for each client. The three run concurrently. */
export function testClients(
  name: string,
  runTest: (context: TestContext, language: string) => Promise<void>,
): void {
  describe(name, { concurrency: true }, () => {
    for (const language of LANGUAGES)
      test(language, { timeout: TEST_TIMEOUT_MS }, (context) => runTest(context, language));
  });
}
