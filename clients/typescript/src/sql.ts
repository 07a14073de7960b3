// SQL statements and values.
import { createInvalidRequestError } from "./error.ts";

/** An integer outside the safe range of `number` is a `bigint`. */
export type SqlValue = null | number | bigint | string | Uint8Array;

export type Statement = string | { sql: string; params?: readonly SqlValue[] };

export function encodeStatement(statement: Statement): object {
  const { sql, params = [] } = typeof statement === "string" ? { sql: statement } : statement;
  if (Object.values(params).some(Number.isNaN)) throw createInvalidRequestError("SQLite cannot store NaN");
  return { sql, params };
}
