// The official libSQL client against an entity's Hrana endpoint.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { type Client, createClient } from "@libsql/client";
import Database from "libsql";

import { Cluster } from "./cluster.ts";

const cluster = await Cluster.start("tests/applications/programs/platform");
after(() => cluster.stop());

const REFUSAL = /append foreign-keys-off\/ to the entity's URL/;
const FAMILY_TABLES = `CREATE TABLE parents (id PRIMARY KEY); INSERT INTO parents VALUES (1), (2), (3);
  CREATE TABLE children (id REFERENCES parents ON DELETE CASCADE); INSERT INTO children VALUES (1), (2), (3)`;

/** Connects through a node that must forward, and that survives the owner. */
async function connectClient(entity: string, suffix = ""): Promise<Client> {
  const { owner } = await cluster.locateEntity(entity);
  const [node] = cluster.listLiveNodes().filter((candidate) => candidate !== owner);
  return createClient({
    url: `${node.url}/v1/entities/${entity}/${suffix}`,
    authToken: cluster.getToken(),
    intMode: "bigint",
  });
}

async function readItems(client: Pick<Client, "execute">): Promise<unknown[]> {
  return (await client.execute("SELECT value FROM items ORDER BY rowid")).rows.map((row) => row.value);
}

test("a name in base64url reaches its entity", async () => {
  for (const name of ["x/../other", "a/b", "é ?#%2F"]) {
    const client = await connectClient(`Account~base64url/${Buffer.from(name).toString("base64url")}`);
    await client.execute("INSERT INTO items VALUES (?)", [name]);
    const rows = await cluster.selectRows(`Account/${encodeURIComponent(name)}`, "SELECT value FROM items");
    assert.deepEqual(rows, [[name]]);
  }
  await assert.rejects(connectClient("Account~base64url/_w"), /must be UTF-8 text in base64url/);
});

test("the isolation level can be read, as SQLAlchemy does, but not changed", async () => {
  const client = await connectClient("Account/isolation-level");
  assert.equal((await client.execute("PRAGMA read_uncommitted")).rows[0][0], 0n);
  await assert.rejects(client.execute("PRAGMA read_uncommitted = 1"), /cannot be changed/);
});

test("values are exact, with positional and named arguments", async () => {
  const client = await connectClient("Account/values");
  const values = [
    2n ** 63n - 1n,
    -(2n ** 63n),
    0.1,
    "é😀",
    null,
    Uint8Array.of(0, 255).buffer,
    new ArrayBuffer(0),
  ];
  for (const [index, value] of values.entries()) {
    const result = await client.execute("INSERT INTO items VALUES (?)", [value]);
    assert.deepEqual([result.rowsAffected, result.lastInsertRowid], [1, BigInt(index + 1)]);
  }
  assert.deepEqual(await readItems(client), values);
  const result = await client.execute("SELECT :a AS a, @b AS b, $c AS c", { a: 1n, b: "two", c: null });
  assert.deepEqual(
    [result.columns, Array.from(result.rows[0])],
    [
      ["a", "b", "c"],
      [1n, "two", null],
    ],
  );
  assert.deepEqual((await client.execute("SELECT body FROM notes")).columnTypes, ["TEXT"]);
});

test("a batch is atomic, and scripts and migrations run", async () => {
  const client = await connectClient("Account/batch");
  await client.executeMultiple(
    "CREATE UNIQUE INDEX unique_items ON items (value); INSERT INTO items VALUES (1);",
  );
  await client.batch(["INSERT INTO items VALUES (2)", "INSERT INTO items VALUES (3)"], "write");
  await assert.rejects(
    client.batch(["INSERT INTO items VALUES (4)", "INSERT INTO items VALUES (1)"], "write"),
    { code: /^SQLITE_CONSTRAINT/ },
  );
  await assert.rejects(client.batch(["DELETE FROM items"], "read"));
  await client.migrate(["ALTER TABLE items ADD extra"]);
  assert.deepEqual((await client.batch(["SELECT * FROM items"], "read"))[0].columns, ["value", "extra"]);
  assert.deepEqual(await readItems(client), [1n, 2n, 3n]);
});

test("a table rebuild keeps child rows, and an infinite REAL arrives", async () => {
  const client = await connectClient("Account/rebuild");
  await client.executeMultiple(`CREATE TABLE parents (id PRIMARY KEY); INSERT INTO parents VALUES (1e999);
    CREATE TABLE children (id REFERENCES parents ON DELETE CASCADE); INSERT INTO children VALUES (1e999)`);
  const rebuild = [
    "PRAGMA foreign_keys=OFF",
    "CREATE TABLE rebuilt (id PRIMARY KEY)",
    "INSERT INTO rebuilt SELECT id FROM parents",
    "DROP TABLE parents",
    "ALTER TABLE rebuilt RENAME TO parents",
    "PRAGMA foreign_keys=ON",
  ];
  await client.migrate([...rebuild, ...rebuild]);
  await assert.rejects(client.executeMultiple(rebuild.join(";")), REFUSAL);
  await assert.rejects(client.batch(rebuild, "write"), REFUSAL);
  const migrationClient = await connectClient("Account/rebuild", "foreign-keys-off/");
  await migrationClient.executeMultiple(rebuild.join(";"));
  for (const sql of rebuild) await migrationClient.execute(sql);
  assert.equal((await client.execute("SELECT id FROM children")).rows[0].id, Infinity);
});

test("ALTER COLUMN is refused with an alternative, and its migration is rolled back", async () => {
  const client = await connectClient("Account/alter-column");
  for (const table of ["`items`", "main.items"]) {
    const sql = `ALTER TABLE ${table} ALTER COLUMN "value" TO "value" text DEFAULT 'held'`;
    await assert.rejects(client.migrate(["INSERT INTO items VALUES (1)", sql]), /dialect sqlite/);
    await assert.rejects(client.executeMultiple(sql), /dialect sqlite/);
  }
  assert.deepEqual(await readItems(client), []);
});

/** Opens a connection of libSQL's Rust client. */
function openDatabase(path: string): Database.Database {
  const options = { authToken: cluster.getToken() } as Database.Options;
  return new Database(`${cluster.listLiveNodes()[0].url}/v1/entities/${path}`, options);
}

test("a request that can leave foreign keys off runs no statement", async () => {
  const [client, database] = [await connectClient("Account/refused"), openDatabase("Account/refused")];
  database.exec(FAMILY_TABLES);
  const scripts = [
    "PRAGMA foreign_keys = OFF",
    "DELETE FROM children; pragma foreign_keys(0); DELETE FROM parents",
    "DELETE FROM children; PRAGMA foreign_keys = OFF; ALTER TABLE parents ADD id; PRAGMA foreign_keys = ON",
  ];
  for (const script of scripts) {
    await assert.rejects(client.executeMultiple(script), REFUSAL);
    assert.throws(() => openDatabase("Account/refused").exec(script), REFUSAL);
  }
  await assert.rejects(client.execute(scripts[0]), REFUSAL);
  await assert.rejects(client.batch([scripts[0], "DELETE FROM parents"], "write"), REFUSAL);
  const transaction = await client.transaction("write");
  await transaction.execute("DELETE FROM children");
  await assert.rejects(transaction.batch([scripts[0], "DELETE FROM parents"]), REFUSAL);
  transaction.close();
  assert.throws(() => database.pragma("foreign_keys = OFF"), REFUSAL);
  assert.throws(() => database.exec("DROP TABLE parents"), /an earlier request of this connection/);
  await assert.rejects(client.migrate(["DELETE FROM parents", "ALTER TABLE parents ADD id"]), /duplicate/);
  openDatabase("Account/refused").exec("DELETE FROM parents WHERE id = 1");
  assert.deepEqual(await cluster.selectRows("Account/refused", "SELECT id FROM children"), [[2], [3]]);
});

test("a connection that discards the refusal of its pragma cannot drop a parent table", async () => {
  openDatabase("Account/discarded").exec(FAMILY_TABLES);
  const url = `${cluster.listLiveNodes()[0].url}/v1/entities/Account/discarded/v3/pipeline`;
  const headers = { authorization: `Bearer ${cluster.getToken()}` };
  let baton: string | null;
  // Like Connection.executescript of the Python package libsql, which keeps its baton unless its stream has closed.
  const executeScript = async (sql: string, isInTransaction: boolean): Promise<string> => {
    const requests = [{ type: "sequence", sql }, ...(isInTransaction ? [] : [{ type: "close" }])];
    const response = await fetch(url, { method: "POST", headers, body: JSON.stringify({ baton, requests }) });
    const text = await response.text();
    if (response.ok) {
      const body = JSON.parse(text) as { baton: string | null; results: { type: string }[] };
      baton = body.results.at(1)?.type === "ok" ? null : body.baton;
    }
    return text;
  };
  for (const isInTransaction of [false, true]) {
    baton = null;
    if (isInTransaction) await executeScript("BEGIN; DELETE FROM children", true);
    const responses: string[] = [];
    for (const sql of ["PRAGMA foreign_keys = OFF", "DROP TABLE parents", "COMMIT"])
      responses.push(await executeScript(sql, isInTransaction));
    assert.deepEqual(await cluster.selectRows("Account/discarded", "SELECT count(*) FROM children"), [[3]]);
    for (const response of responses) assert.match(response, REFUSAL);
  }
});

test("stored SQL and a cursor cannot leave foreign keys off", async () => {
  const sql = "PRAGMA foreign_keys = OFF";
  const sendBody = async (route: string, body: object): Promise<string> => {
    const url = `${cluster.listLiveNodes()[0].url}/v1/entities/Account/stored/v3/${route}`;
    const headers = { authorization: `Bearer ${cluster.getToken()}` };
    return (await fetch(url, { method: "POST", headers, body: JSON.stringify(body) })).text();
  };
  const stored = await sendBody("pipeline", { requests: [{ type: "store_sql", sql_id: 1, sql }] });
  const { baton } = JSON.parse(stored) as { baton: string };
  const batch = { steps: [{ stmt: { sql_id: 1 } }] };
  for (const request of [
    { type: "execute", stmt: { sql_id: 1 } },
    { type: "sequence", sql_id: 1 },
    { type: "batch", batch },
  ]) {
    assert.match(await sendBody("pipeline", { baton, requests: [request] }), REFUSAL);
  }
  assert.match(await sendBody("cursor", { baton, batch }), REFUSAL);
});

test("foreign keys stay off on the foreign-keys-off URL, whatever other connections do", async () => {
  const [first, second] = [0, 1].map(() => openDatabase("Account/off/foreign-keys-off"));
  first.exec(FAMILY_TABLES);
  const script = "PRAGMA foreign_keys = OFF; ALTER TABLE parents ADD id; PRAGMA foreign_keys = ON";
  assert.throws(() => first.exec(script), /duplicate column name/);
  first.exec("INSERT INTO parents VALUES (4)");
  second.exec("PRAGMA foreign_keys = ON; DELETE FROM parents WHERE id = 1");
  openDatabase("Account/off").exec("DELETE FROM parents WHERE id = 2");
  first.exec("DELETE FROM parents");
  assert.deepEqual(await cluster.selectRows("Account/off", "SELECT id FROM children"), [[3]]);
});

test("an interactive transaction commits or rolls back", async () => {
  const client = await connectClient("Account/transactions");
  for (const ending of ["rollback", "commit"] as const) {
    const transaction = await client.transaction("write");
    await transaction.execute({ sql: "INSERT INTO items VALUES (?)", args: [ending] });
    await assert.rejects(transaction.execute("SELECT * FROM absent"), /no such table/);
    assert.deepEqual(await readItems(transaction), [ending]);
    await transaction[ending]();
  }
  assert.deepEqual(await readItems(client), ["commit"]);
});

test("concurrent transactions lose no update", async () => {
  const client = await connectClient("Account/concurrent");
  await client.execute("INSERT INTO items VALUES (0)");
  const increment = async (): Promise<void> => {
    const transaction = await client.transaction("write");
    const [value] = await readItems(transaction);
    await transaction.execute({ sql: "UPDATE items SET value = ?", args: [(value as bigint) + 1n] });
    await transaction.commit();
  };
  await Promise.all(Array.from({ length: 10 }, increment));
  assert.deepEqual(await readItems(client), [10n]);
});

test("an idle transaction times out and cannot commit", async () => {
  const client = await connectClient("Account/idle");
  const transaction = await client.transaction("write");
  await transaction.execute("INSERT INTO items VALUES (1)");
  // This read waits until the timeout has ended the transaction.
  assert.deepEqual(await readItems(client), []);
  await assert.rejects(transaction.execute("INSERT INTO items VALUES (2)"));
  await assert.rejects(transaction.commit());
  assert.deepEqual(await readItems(client), []);
});

test("a failover keeps committed data and ends an open transaction", async () => {
  const client = await connectClient("Account/failover");
  await client.execute("INSERT INTO items VALUES (1)");
  const transaction = await client.transaction("write");
  await transaction.execute("INSERT INTO items VALUES (2)");
  await cluster.failOver("Account/failover");
  await assert.rejects(transaction.execute("INSERT INTO items VALUES (3)"));
  await assert.rejects(transaction.commit());
  assert.deepEqual(await readItems(client), [1n]);
});

test("a connection gets one STREAM_EXPIRED after a failover, and never leaves a transaction unasked", async () => {
  const entity = "Account/expired";
  const { owner } = await cluster.locateEntity(entity);
  const [node] = cluster.listLiveNodes().filter((candidate) => candidate !== owner);
  const options = { authToken: cluster.getToken() } as Database.Options;
  const [reader, writer, idle] = [0, 1, 2].map(
    () => new Database(`${node.url}/v1/entities/${entity}`, options),
  );
  const insertItem = (database: Database.Database, value: number): unknown =>
    database.exec(`INSERT INTO items VALUES (${value})`);
  const select = reader.prepare("SELECT value FROM items");
  select.all();
  idle.prepare("SELECT value FROM items").all();
  writer.exec("BEGIN");
  insertItem(writer, 1);
  await cluster.failOver(entity);
  await cluster.selectRows(entity, "INSERT INTO items VALUES (2)");

  assert.throws(() => select.all(), /expired/);
  assert.deepEqual(select.all(), [{ value: 2 }]);
  assert.throws(() => insertItem(idle, 3), /expired/);
  insertItem(idle, 4);
  for (const sql of ["INSERT INTO items VALUES (5)", "COMMIT", "INSERT INTO items VALUES (6)", "ROLLBACK"])
    assert.throws(() => writer.exec(sql), /expired/, sql);
  insertItem(writer, 7);
  assert.deepEqual(await cluster.selectRows(entity, "SELECT value FROM items"), [[2], [4], [7]]);
});
