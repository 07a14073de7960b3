// The entry point for browsers and other runtimes without the modules of Node.js.
export type { Change, ChangePage, ChangeQuery } from "./changes.ts";
export { Client, Entity } from "./client.ts";
export type {
  CallResponse,
  Location,
  Methods,
  SqlResponse,
  SqlValue,
  Statement,
  StatementResult,
} from "./client.ts";
export { PindbError } from "./error.ts";
export type { ErrorKind, Exception, Outcome } from "./error.ts";
export type { ClientConfig, RequestOptions } from "./config.ts";
