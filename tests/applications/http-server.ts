// An HTTP server on a free loopback port, which ends with the test file.

import { once } from "node:events";
import { type RequestListener, createServer } from "node:http";
import type { AddressInfo } from "node:net";

/** Returns the server's origin. */
export async function startHttpServer(handleRequest: RequestListener): Promise<string> {
  const server = createServer(handleRequest).listen(0, "127.0.0.1");
  await once(server, "listening");
  server.unref();
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
