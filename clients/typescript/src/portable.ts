// The entry point for browsers and other runtimes without the modules of Node.js.
export type { Change, ChangePage, ChangeQuery } from "./changes.ts";
export { Client, Entity } from "./client.ts";
export type { CallResponse, Location, Methods, SqlResponse, StatementResult } from "./client.ts";
export type { ListedEntity, ListQuery } from "./listing.ts";
export type { EntityQuery, QueryPage } from "./query.ts";
export type { SqlValue, Statement } from "./sql.ts";
export { PindbError } from "./error.ts";
export type { ErrorKind, Exception, Outcome } from "./error.ts";
export type { ClientConfig, RequestOptions } from "./config.ts";
