// The entry point for Node.js, where the client opens its own HTTP/2 connections.
import { Client as PortableClient } from "./client.ts";
import type { Connector } from "./connection.ts";
import { connectWithHttp2 } from "./http2-connection.ts";

export * from "./portable.ts";

/** The connections and routes of one cluster. Create one and share it. */
export class Client extends PortableClient {
  protected static override readonly connect: Connector = connectWithHttp2;
}
