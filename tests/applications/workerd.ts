// Runs the compatibility program on workerd, Cloudflare's own runtime.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { builtinModules, createRequire } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Readable } from "node:stream";

import { buildSync } from "esbuild";

import { connectWebSocket, type SocketClient, type SocketOptions, stopProcess } from "./cluster.ts";

export interface Platform {
  callMethod<T = unknown>(entity: string, method: string, ...parameters: unknown[]): Promise<T>;
  openWebSocket(entity: string, query?: string, options?: SocketOptions): Promise<SocketClient>;
  stop(): Promise<void>;
}

/** The Worker in front of the classes. Its paths are `/<class>/<name>/<method>`. */
const ROUTER_SOURCE = `
  export default {
    async fetch(request, env) {
      const [, className, name, method] = new URL(request.url).pathname.split("/");
      const stub = env[className.toUpperCase()].getByName(name);
      if (method === "websocket") return stub.fetch(request);
      return stub[method](...(await request.json())).then(
        (result) => Response.json(result ?? null),
        (error) => new Response(error.stack, { status: 422 }),
      );
    },
  };`;

function formatConfig(classNames: string[]): string {
  const formatList = (formatItem: (name: string) => string): string =>
    `[${classNames.map(formatItem).join(", ")}]`;
  return `
    using Workerd = import "/workerd/workerd.capnp";
    const config :Workerd.Config = (
      sockets = [(name = "http", address = "127.0.0.1:0", http = (), service = "main")],
      # "cloudflare:email", which the package agents imports, needs this module.
      extensions = [(modules = [(name = "cloudflare-internal:email", internal = true, esModule = "export default {};")])],
      services = [
        (name = "disk", disk = (path = ".", writable = true)),
        (name = "loopback", network = (allow = ["127.0.0.1/32"])),
        (name = "main", worker = (
          compatibilityDate = "2026-12-01",
          compatibilityFlags = ["no_websocket_standard_binary_type"],
          globalOutbound = "loopback",
          modules = [(name = "main.js", esModule = embed "main.js")],
          bindings = ${formatList((name) => `(name = "${name.toUpperCase()}", durableObjectNamespace = "${name}")`)},
          durableObjectNamespaces = ${formatList((name) => `(className = "${name}", uniqueKey = "${name}", enableSql = true)`)},
          durableObjectStorage = (localDisk = "disk"),
        )),
      ],
    );`;
}

/** Each class is bound under its name in upper case. `workerSource` provides the default export. */
export async function startWorkerd(
  programDirectory: string,
  classNames: string[],
  workerSource = ROUTER_SOURCE,
): Promise<Platform & { url: string }> {
  const directory = mkdtempSync(join(tmpdir(), "pindb-workerd-"));
  buildSync({
    stdin: { contents: `export * from "./index"; ${workerSource}`, resolveDir: programDirectory },
    bundle: true,
    conditions: ["workerd", "worker", "browser"],
    external: ["cloudflare:*", "node:*", ...builtinModules],
    // CommonJS packages reach the Node.js modules through this.
    banner: { js: 'const require = process.getBuiltinModule("node:module").createRequire("/");' },
    format: "esm",
    target: "es2024",
    outfile: join(directory, "main.js"),
  });
  writeFileSync(join(directory, "config.capnp"), formatConfig(classNames));
  const binaryPath = (createRequire(import.meta.url)("workerd") as { default: string }).default;
  const child = spawn(binaryPath, ["serve", "config.capnp", "--control-fd=3"], {
    cwd: directory,
    // As on Cloudflare.
    env: { TZ: "UTC" },
    stdio: ["ignore", "ignore", "inherit", "pipe"],
  });
  process.on("exit", () => child.kill("SIGKILL"));
  const [listenEvent] = await once(child.stdio[3] as Readable, "data");
  const url = `http://127.0.0.1:${(JSON.parse(String(listenEvent)) as { port: number }).port}`;

  return {
    url,
    async callMethod<T>(entity: string, method: string, ...parameters: unknown[]): Promise<T> {
      const response = await fetch(`${url}/${entity}/${method}`, {
        method: "POST",
        body: JSON.stringify(parameters),
      });
      if (!response.ok) throw new Error(`workerd: ${await response.text()}`);
      return (await response.json()) as T;
    },
    openWebSocket: (entity, query = "", options) =>
      connectWebSocket(`${url}/${entity}/websocket${query}`, options),
    async stop(): Promise<void> {
      await stopProcess(child, "SIGKILL");
      rmSync(directory, { recursive: true });
    },
  };
}
