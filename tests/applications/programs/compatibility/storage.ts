import { catchError, createCloneableValues } from "./observation.ts";

export function useSqlCursors({ storage: { sql } }: DurableObjectState): unknown[] {
  sql.exec("CREATE TABLE items (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO items VALUES (1, ?);", "a;b");
  const insertion = sql.exec("INSERT INTO items VALUES (2, 'c'), (3, NULL)");
  const cursor = sql.exec("SELECT * FROM items ORDER BY id");
  return [
    [insertion.rowsWritten, insertion.columnNames, insertion.toArray()],
    [
      cursor.columnNames,
      cursor.next().value,
      cursor.raw().next().value,
      cursor.toArray(),
      cursor.next().done,
    ],
    [cursor.rowsRead, cursor.rowsWritten],
    [...sql.exec("UPDATE items SET name = 'd' WHERE id > 1 RETURNING id")],
    sql.exec("SELECT id, name FROM items").raw().toArray(),
    sql.exec("SELECT count(*) AS count FROM items").one(),
    catchError(() => sql.exec("SELECT * FROM items").one()),
    catchError(() => sql.exec("SELECT * FROM items WHERE 0").one()),
    sql.databaseSize > 0,
  ];
}

export function bindSqlValues({ storage: { sql } }: DurableObjectState): unknown[] {
  const values = [
    1,
    1.5,
    NaN,
    "é",
    null,
    undefined,
    true,
    new Uint8Array([1, 2]),
    new Uint8Array([3]).buffer,
  ];
  return values.map((value) =>
    sql.exec("SELECT ?1 AS value, typeof(?1) AS type, ?1 / 2 AS half", value as null).one(),
  );
}

export function rejectInvalidSql({ storage: { sql } }: DurableObjectState): unknown[] {
  sql.exec("CREATE TABLE parents (id INTEGER PRIMARY KEY); CREATE TABLE children (id REFERENCES parents)");
  const statements = [
    "SELEKT",
    "SELECT ?",
    "SELECT * FROM absent",
    "BEGIN",
    "SAVEPOINT a",
    "ATTACH ':memory:' AS other",
    "INSERT INTO children VALUES (1)",
    "INSERT INTO parents VALUES (1), (1)",
  ];
  return [
    ...statements.map((statement) => catchError(() => sql.exec(statement).toArray())),
    sql.exec("SELECT * FROM parents").toArray(),
  ];
}

export function useSqlExtensions({ storage: { sql } }: DurableObjectState): unknown[] {
  sql.exec(`CREATE TABLE notes (body); CREATE VIRTUAL TABLE search USING fts5 (body);
            CREATE TRIGGER index_note AFTER INSERT ON notes BEGIN INSERT INTO search VALUES (new.body); END;
            INSERT INTO notes VALUES ('window seat'), ('aisle seat')`);
  return [
    sql.exec("SELECT body FROM search('aisle')").toArray(),
    sql.exec("SELECT value FROM json_each(?)", "[1, 2]").toArray(),
  ];
}

export async function nestTransactions({ storage }: DurableObjectState): Promise<unknown[]> {
  const putAndThrow = (key: string): never => {
    storage.kv.put(key, 1);
    throw new RangeError();
  };
  return [
    storage.transactionSync(() => {
      storage.kv.put("outer", 1);
      return catchError(() => storage.transactionSync(() => putAndThrow("inner")));
    }),
    await storage.transaction(async (transaction) =>
      transaction.put("async", await transaction.get("outer")),
    ),
    await catchError(() =>
      storage.transaction(async (transaction) => putAndThrow(`thrown ${await transaction.get("async")}`)),
    ),
    await storage.transaction(async (transaction) => {
      await transaction.put("rolled back", 1);
      transaction.rollback();
    }),
    await storage.list(),
  ];
}

export async function useKeyValueStorage({ storage }: DurableObjectState): Promise<unknown[]> {
  return [
    [await storage.get("a"), await storage.delete("a"), await storage.list()],
    await storage.put({ a: 1, b: 2, c: 3, skipped: undefined }),
    await storage.put("values", createCloneableValues()),
    await storage.get("values"),
    await storage.get(["c", "absent", "a"]),
    [await storage.delete("a"), await storage.delete(["b", "values", "absent"]), storage.kv.delete("b")],
    await catchError(() => storage.put("a", undefined)),
    await catchError(() => storage.put("a", { method() {} })),
    [...storage.kv.list()],
  ];
}

export async function listKeyRanges({ storage }: DurableObjectState): Promise<unknown[]> {
  for (const key of ["", "a", "ab", "ab😀", "ab\uffff", "ac", "b", "B", "10", "9"]) storage.kv.put(key, 0);
  const queries = [
    {},
    { prefix: "ab" },
    { start: "ab", end: "b" },
    { startAfter: "ab" },
    { reverse: true, limit: 2 },
    { prefix: "a", startAfter: "ab", end: "z", reverse: true },
    { start: "b", end: "a" },
    { limit: 0 },
    { start: "a", startAfter: "a" },
  ];
  return Promise.all(queries.map((query) => catchError(async () => [...(await storage.list(query)).keys()])));
}

export async function deleteAllData({ storage }: DurableObjectState): Promise<unknown[]> {
  storage.sql.exec("CREATE TABLE items (id)");
  await storage.put("a", 1);
  await storage.deleteAll();
  await storage.put("b", 2);
  return [catchError(() => storage.sql.exec("SELECT * FROM items")), await storage.list()];
}

export async function setAlarmWithoutHandler({ storage }: DurableObjectState): Promise<unknown[]> {
  return [await catchError(() => storage.setAlarm(Date.now() + 1_000)), await storage.getAlarm()];
}

export function convertSqlArguments({ storage: { sql } }: DurableObjectState): unknown[] {
  const selectValue = (value: unknown): unknown => sql.exec("SELECT ?1, typeof(?1)", value as null).one();
  const values = [
    new Date(0),
    {},
    [1, "a"],
    new URL("http://a/"),
    Object(3),
    new DataView(new ArrayBuffer(1)),
  ];
  return [
    ...values.map(selectValue),
    selectValue({ toString: () => JSON.stringify(sql.exec("SELECT 7").one()) }),
    catchError(() => selectValue({ toString: () => JSON.parse("{") as string })),
    sql.exec({ toString: () => "SELECT ?" } as string, "a").one(),
  ];
}
