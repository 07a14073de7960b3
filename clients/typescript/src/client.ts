import { type ChangePage, type ChangeQuery, followChanges, readChanges } from "./changes.ts";
import type { ClientConfig, RequestOptions } from "./config.ts";
import type { Connector } from "./connection.ts";
import { createInvalidRequestError } from "./error.ts";
import { connectWithFetch } from "./fetch-connection.ts";
import { type ListedEntity, listEntities, type ListQuery } from "./listing.ts";
import { type EntityQuery, queryEntities, type QueryPage } from "./query.ts";
import type { Target } from "./request.ts";
import { encodeStatement, type SqlValue, type Statement } from "./sql.ts";
import { Transport } from "./transport.ts";

export interface StatementResult {
  columns: string[];
  rows: SqlValue[][];
  rowsAffected: number;
}

export interface SqlResponse {
  results: StatementResult[];
  /** The entity's commit count after the transaction. */
  sequence: number;
}

export interface CallResponse<Result> {
  result: Result;
  /** The entity's commit count after the call. */
  sequence: number;
}

export interface Location {
  owner: string;
  url: string;
  epoch: number;
  relays: string[];
}

/** The methods of an entity class whose type is not given. */
export type Methods = Record<string, (...args: unknown[]) => unknown>;

type Arguments<Method> = Method extends (...args: infer List) => unknown ? List : never;
type Result<Method> = Method extends (...args: never[]) => infer Value ? Awaited<Value> : never;

/** URL parsers remove the segments `.` and `..`, and UTF-8 has no lone surrogates, so those are refused. */
function encodePathSegment(text: unknown): string {
  if (typeof text !== "string") {
    const type = text === null ? "null" : typeof text;
    throw createInvalidRequestError(`a class, entity or method name must be a string, not ${type}`);
  }
  if (/^\.{0,2}$|\p{Surrogate}/u.test(text)) {
    throw createInvalidRequestError(`${JSON.stringify(text)} cannot be a class, entity or method name`);
  }
  return encodeURIComponent(text);
}

/** Uses base64url if a URL parser or a proxy that decodes the path could turn `name` into another name. */
function encodeNameSegment(name: unknown): string {
  if (typeof name !== "string" || !/^\.\.?$|[/\\%]/.test(name) || /\p{Surrogate}/u.test(name))
    return `/${encodePathSegment(name)}`;
  const bytes = Array.from(new TextEncoder().encode(name), (byte) => String.fromCharCode(byte));
  return `~base64url/${btoa(bytes.join("")).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "")}`;
}

/** The connections and routes of one cluster. Create one and share it. */
export class Client {
  protected static readonly connect: Connector = connectWithFetch;
  readonly #transport: Transport;

  constructor(config: ClientConfig) {
    this.#transport = new Transport(config, new.target.connect);
  }

  /** Returns a handle without contacting the cluster. `Class` types its methods' arguments and results. */
  getEntity<Class = Methods>(className: string, name: string): Entity<Class> {
    return new Entity(
      this.#transport,
      {
        path: `/v1/entities/${encodePathSegment(className)}${encodeNameSegment(name)}`,
        routingKey: `${className}\0${name}`,
        site: /^site:([^:]*):/.exec(name)?.[1],
      },
      `"class":${JSON.stringify(className)},"name":${JSON.stringify(name)}`,
    );
  }

  /** Yields the entities in order of class, then name. */
  listEntities(query: ListQuery = {}): AsyncGenerator<ListedEntity> {
    return listEntities(this.#transport, query);
  }

  /**
   * Runs a statement on every entity of a class, and yields pages, which may have no rows. Leaving the loop cancels the
   * query. After an error, the rows that were yielded are incomplete.
   */
  queryEntities(query: EntityQuery): AsyncGenerator<QueryPage> {
    return queryEntities(this.#transport, query);
  }

  /** Reads one page of the change feed. `Event` types the emitted values. */
  readChanges<Event = unknown>(query: ChangeQuery = {}): Promise<ChangePage<Event>> {
    return readChanges(this.#transport, query);
  }

  /** Yields consecutive pages without end. At the end of the archive it yields one a second, which may be empty. */
  followChanges<Event = unknown>(query: ChangeQuery = {}): AsyncGenerator<ChangePage<Event>, never> {
    return followChanges(this.#transport, query);
  }
}

/** A handle to one entity. Its methods reject with a `PindbError`. */
export class Entity<Class = Methods> {
  readonly #transport: Transport;
  readonly #target: Target;
  /** The fields that name the entity in a batch. */
  readonly #batchFields: string;

  constructor(transport: Transport, target: Target, batchFields: string) {
    this.#batchFields = batchFields;
    this.#transport = transport;
    this.#target = target;
  }

  /**
   * Returns a handle whose read-only requests may miss the writes that other clients made within `maxStalenessMs`.
   * A host in this client's site answers them. They include every commit that this client has seen.
   */
  withMaxStaleness(maxStalenessMs: number): Entity<Class> {
    if (!(maxStalenessMs >= 0))
      throw createInvalidRequestError(`maxStalenessMs must be at least 0, not ${maxStalenessMs}`);
    const target = { ...this.#target, maxStalenessMs: Math.floor(Math.min(maxStalenessMs, 2 ** 32 - 1)) };
    return new Entity(this.#transport, target, this.#batchFields);
  }

  /** Returns a handle whose stale reads also include the commit `minSequence`, which another client has seen. */
  withMinSequence(minSequence: number): Entity<Class> {
    if (!(Number.isSafeInteger(minSequence) && minSequence >= 0))
      throw createInvalidRequestError(`minSequence must be an integer of at least 0, not ${minSequence}`);
    return new Entity(this.#transport, { ...this.#target, minSequence }, this.#batchFields);
  }

  /** Calls `method`, which is applied at most once however many attempts it takes. */
  async call<Name extends keyof Class & string>(
    method: Name,
    ...args: Arguments<Class[Name]>
  ): Promise<Result<Class[Name]>> {
    return (await this.callWithOptions(method, args, {})).result;
  }

  /** Calls `method` without a commit. It fails with `forbidden` if it tries to write, and a retry runs it again. */
  async read<Name extends keyof Class & string>(
    method: Name,
    ...args: Arguments<Class[Name]>
  ): Promise<Result<Class[Name]>> {
    return (await this.callWithOptions(method, args, { isReadOnly: true })).result;
  }

  async callWithOptions<Name extends keyof Class & string>(
    method: Name,
    args: Arguments<Class[Name]>,
    options: RequestOptions,
  ): Promise<CallResponse<Result<Class[Name]>>> {
    const values: unknown[] = [...args];
    // JSON would turn a trailing `undefined` into `null`, which does not select a parameter's default.
    while (values.length > 0 && values.at(-1) === undefined) values.pop();
    const { result, sequence } = (await this.#transport.send(
      this.#target,
      `call/${encodePathSegment(method)}`,
      values,
      options,
      `{${this.#batchFields},"method":${JSON.stringify(method)},"arguments":`,
    )) as CallResponse<Result<Class[Name]>>;
    return { result, sequence };
  }

  /** Runs `statements` as one transaction, at most once. */
  async executeSql(...statements: Statement[]): Promise<StatementResult[]> {
    return (await this.executeSqlWithOptions(statements, {})).results;
  }

  /** Runs `statements` that do not write, as `read` does for a method. */
  async querySql(...statements: Statement[]): Promise<StatementResult[]> {
    return (await this.executeSqlWithOptions(statements, { isReadOnly: true })).results;
  }

  async executeSqlWithOptions(
    statements: readonly Statement[],
    options: RequestOptions,
  ): Promise<SqlResponse> {
    const body = { statements: statements.map(encodeStatement) };
    const suffix = options.isReadOnly ? "query" : "sql";
    const { results, sequence } = (await this.#transport.send(this.#target, suffix, body, options)) as {
      results: { columns: string[]; rows: SqlValue[][]; rows_affected: number }[];
      sequence: number;
    };
    return {
      results: results.map(({ columns, rows, rows_affected }) => ({
        columns,
        rows,
        rowsAffected: rows_affected,
      })),
      sequence,
    };
  }

  async getLocation(): Promise<Location> {
    return (await this.#transport.send(this.#target, "location", undefined, {
      isReadOnly: true,
    })) as Location;
  }
}
