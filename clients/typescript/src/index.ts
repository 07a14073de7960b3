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
export type { ErrorKind, Outcome } from "./error.ts";
export type { ClientConfig, RequestOptions } from "./transport.ts";
