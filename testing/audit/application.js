// The audited application. The audit deploys it repeatedly, each time with the next VERSION and so one more migration.
import { Entity } from "pindb:runtime";

const VERSION = 0;

const SCHEMA = `
  CREATE TABLE entries (
    position INTEGER PRIMARY KEY, id TEXT NOT NULL, nonce INTEGER NOT NULL, parent_nonce INTEGER, note TEXT, padding TEXT
  );
  CREATE INDEX entries_by_id ON entries (id);
  CREATE TABLE migration_runs (version INTEGER NOT NULL)`;

const MIGRATIONS = [
  SCHEMA,
  ...Array.from({ length: VERSION }, (_, index) => `INSERT INTO migration_runs VALUES (${index + 1})`),
];

// The random nonce distinguishes two executions of one request, and parent_nonce chains each row to the previous one.
function insertRow(ctx, id, paddingCount = 1, note = null) {
  const [row] = ctx.storage.sql
    .exec(
      `INSERT INTO entries (id, nonce, parent_nonce, note, padding)
       VALUES (?, random() >> 16, (SELECT nonce FROM entries ORDER BY position DESC LIMIT 1), ?, ?)
       RETURNING position, id, nonce`,
      id,
      note,
      id.repeat(paddingCount),
    )
    .raw();
  ctx.emit?.(row);
  for (const socket of ctx.getWebSockets()) socket.send(JSON.stringify(row));
  return row;
}

function selectLastRows(ctx) {
  return [
    ...ctx.storage.sql.exec("SELECT position, id, nonce FROM entries ORDER BY position DESC LIMIT 1").raw(),
  ];
}

function createResult(rows) {
  return { version: VERSION, rows };
}

async function consumeGenerator(getValue) {
  async function* generateValues() {
    yield 0;
    await scheduler.wait(1);
    yield getValue();
  }
  const values = [];
  for await (const value of generateValues()) values.push(value);
  return values;
}

async function rethrowFailure(promise) {
  try {
    await promise;
  } catch (error) {
    error.wasRethrown = true;
    throw error;
  }
}

// The latest shared turn of each Ledger, by name.
const sharedTurns = new Map();

// An append-only table. A row whose id ends in ".never" is always rolled back.
export class Ledger extends Entity {
  static migrations = MIGRATIONS;
  static durableMethods = ["appendDurably"];
  // Every second deployment changes this and the handle of `appendDurably`. See `format_application`.
  static instancePerCall = true;

  read() {
    return createResult(selectLastRows(this.ctx));
  }

  readOther(target) {
    return this.env.Ledger.getByName(target).read();
  }

  append(id, paddingCount) {
    return createResult([insertRow(this.ctx, `${id}.0`, paddingCount), insertRow(this.ctx, `${id}.1`)]);
  }

  appendAfterLoop(id, iterationCount) {
    for (let index = 0; index < iterationCount;) index += 1;
    return this.append(id, 1);
  }

  async appendAroundAwait(id, delayMs) {
    const firstRow = insertRow(this.ctx, `${id}.0`);
    await scheduler.wait(delayMs);
    return createResult([firstRow, insertRow(this.ctx, `${id}.1`)]);
  }

  async appendAroundCall(id, source, target) {
    const firstRow = insertRow(this.ctx, `${id}.0`);
    await this.env.Ledger.getByName(target).storeNote(`${id}.note`, { source, row: firstRow });
    return createResult([firstRow, insertRow(this.ctx, `${id}.1`)]);
  }

  appendAroundSavepoint(id) {
    const firstRow = insertRow(this.ctx, `${id}.0`);
    try {
      this.ctx.storage.transactionSync(() => {
        this.ctx.storage.sql.exec("INSERT INTO entries (id, nonce) VALUES (?, 0)", `${id}.never`);
        this.ctx.emit?.([0, `${id}.never`, 0]);
        throw new RangeError("deliberate failure");
      });
    } catch (error) {
      if (!(error instanceof RangeError)) throw error;
    }
    return createResult([firstRow, insertRow(this.ctx, `${id}.1`)]);
  }

  // The calls are not awaited in turn, so they also queue at the target. Some are made in later transactions.
  // The outcome of a successful read is its rows.
  async appendAroundCalls(id, target, callCount) {
    const firstRow = insertRow(this.ctx, `${id}.0`);
    const calls = [];
    for (let index = 0; index < callCount; index++) {
      const stub = this.env.Ledger.getByName(target);
      const call = index % 3 === 2 ? stub.read() : stub.storeNote(`${id}.call${index}`, null);
      calls.push(call.then((result) => result?.rows ?? "ok").catch((error) => error.outcome));
      if (index % 16 === 2) await scheduler.wait(1);
    }
    const outcomes = await Promise.all(calls);
    return { ...createResult([firstRow, insertRow(this.ctx, `${id}.1`)]), outcomes };
  }

  // Each handler stops the helper's exception, so the helper's row must commit.
  async appendAroundCatch(id, handlerIndex) {
    let firstRow;
    const writeAndThrow = async () => {
      await scheduler.wait(1);
      firstRow = insertRow(this.ctx, `${id}.0`);
      throw new Error("deliberate failure");
    };
    const readRows = () => selectLastRows(this.ctx);
    const handlers = [
      () => writeAndThrow().finally(readRows).catch(readRows),
      () => Promise.allSettled([writeAndThrow().finally(readRows)]),
      async () => {
        try {
          await this.#readInFinally(writeAndThrow());
        } catch (error) {
          if (!firstRow) throw error;
        }
      },
      () => Promise.race([writeAndThrow()]).catch(readRows),
      () => Promise.any([writeAndThrow()]).catch(readRows),
      () => new Promise((resolve, reject) => writeAndThrow().then(resolve, reject)).catch(readRows),
      () => consumeGenerator(writeAndThrow).catch(readRows),
      () => rethrowFailure(writeAndThrow()).catch(readRows),
      async () => {
        const failure = writeAndThrow();
        failure.catch(() => undefined);
        await scheduler.wait(5);
        await Promise.allSettled([failure]);
      },
    ];
    await handlers[handlerIndex]();
    if (!firstRow) throw new Error("the helper did not write its row");
    return createResult([firstRow, insertRow(this.ctx, `${id}.1`)]);
  }

  async #readInFinally(promise) {
    try {
      await promise;
    } finally {
      selectLastRows(this.ctx);
    }
  }

  storeNote(id, note) {
    insertRow(this.ctx, id, 1, note && JSON.stringify(note));
  }

  #writeAndThrow(id, target) {
    insertRow(this.ctx, `${id}.never`);
    this.env.Ledger.getByName(target)
      .storeNote(`${id}.note.never`, null)
      .catch(() => undefined);
    throw new Error("deliberate failure");
  }

  throwAtOnce(id, target) {
    this.#writeAndThrow(id, target);
  }

  async throwBeforeAwait(id, target) {
    this.#writeAndThrow(id, target);
    await scheduler.wait(1);
  }

  async throwAfterTimer(id, target) {
    insertRow(this.ctx, `${id}.0`);
    await scheduler.wait(5);
    this.#writeAndThrow(id, target);
  }

  async throwAfterCall(id, target) {
    insertRow(this.ctx, `${id}.0`);
    await this.readOther(target);
    this.#writeAndThrow(id, target);
  }

  async throwInHelper(id, target) {
    await this.throwAfterTimer(id, target);
  }

  async throwAfterTimerThroughFinally(id, target) {
    try {
      await this.#readInFinally(this.throwAfterTimer(id, target));
    } finally {
      insertRow(this.ctx, `${id}.finally.never`);
    }
  }

  async throwAfterTimerThroughPromises(id, target) {
    insertRow(this.ctx, `${id}.0`);
    const failure = scheduler.wait(5).then(() => this.#writeAndThrow(id, target));
    await Promise.all([failure.finally(() => selectLastRows(this.ctx))]);
  }

  async throwAfterTimerIndirectly(id, target, pathIndex) {
    insertRow(this.ctx, `${id}.0`);
    const fail = () => this.#writeAndThrow(id, target);
    const failLater = async () => {
      await scheduler.wait(5);
      fail();
    };
    const paths = [
      () => Promise.race([failLater(), new Promise(() => undefined)]),
      () => this.#readInFinally(Promise.race([failLater()])),
      () => new Promise((resolve, reject) => failLater().then(resolve, reject)),
      () => new Promise((_resolve, reject) => failLater().catch(reject)),
      () => scheduler.wait(5).then(() => new Promise(fail)),
      () => consumeGenerator(fail),
      () => consumeGenerator(failLater),
      () => rethrowFailure(failLater()),
    ];
    await paths[pathIndex]();
  }

  // Nothing waits for the helper. The call succeeds only if it is answered before the helper fails.
  async appendAroundUnawaitedFailure(id, target, helperIndex) {
    const firstRow = insertRow(this.ctx, `${id}.0`);
    const failAfter = async (promise) => {
      if (promise) await promise;
      this.#writeAndThrow(id, target);
    };
    const helpers = [
      () => void failAfter(null),
      () => void failAfter(Promise.resolve()),
      () => void failAfter(scheduler.wait(2)),
      () => void failAfter(scheduler.wait(30)),
      () => void setTimeout(() => this.#writeAndThrow(id, target), 2),
    ];
    await helpers[helperIndex]();
    await scheduler.wait(10);
    return createResult([firstRow, insertRow(this.ctx, `${id}.1`)]);
  }

  // All calls that arrive within 60 ms resume in one turn, and get that turn's id.
  #joinSharedTurn() {
    const { name } = this.ctx.id;
    // An entry expires by time, because a reset can cancel its timer.
    if (!(sharedTurns.get(name)?.endTimeMs > performance.now())) {
      const promise = scheduler.wait(60).then(() => {
        if (sharedTurns.get(name)?.promise === promise) sharedTurns.delete(name);
        return `turn-${crypto.randomUUID().replaceAll("-", "")}`;
      });
      sharedTurns.set(name, { promise, endTimeMs: performance.now() + 60 });
    }
    return sharedTurns.get(name).promise;
  }

  async appendInSharedTurn(id) {
    const turn = await this.#joinSharedTurn();
    return { ...this.append(id, 1), outcomes: turn };
  }

  async throwInSharedTurn(id) {
    const turn = await this.#joinSharedTurn();
    insertRow(this.ctx, `${id}.never`);
    throw new Error(`deliberate failure in ${turn}`);
  }

  // The last step can be rolled back by throwInSharedTurn, which must cause another run.
  async appendDurably(id, target, delayMs) {
    const call = this.ctx;
    const firstRow = await call.step("first", () => insertRow(this.ctx, `${id}.0`));
    await call.step("wait", () => scheduler.wait(delayMs));
    const storeKey = (key) => this.env.Ledger.getByName(target).storeNote(`${id}.step.${key}`, null);
    await call.step("call", storeKey, { maxAttempts: 50 });
    const lastRow = await call.step("last", async () => {
      await this.#joinSharedTurn();
      return insertRow(this.ctx, `${id}.1`);
    });
    return createResult([firstRow, lastRow]);
  }

  fetch() {
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }

  webSocketMessage(_socket, id) {
    this.append(id, 1);
  }
}

// A short list of ids that is also deleted, imported, restored and forked.
export class Document extends Entity {
  static migrations = MIGRATIONS;

  read() {
    return [...this.ctx.storage.sql.exec("SELECT id FROM entries ORDER BY position").raw()].flat();
  }

  append(id, paddingCount) {
    insertRow(this.ctx, id, paddingCount);
    return this.read();
  }
}

// A few rows that clients overwrite and delete with SQL.
export class Table extends Entity {
  static migrations = [SCHEMA];
}

// One blob, which each call replaces.
export class Attachment extends Entity {
  static migrations = ["CREATE TABLE blobs (position INTEGER PRIMARY KEY, content BLOB NOT NULL) STRICT"];

  // The write follows the await, so that a retry never finds the call interrupted.
  async exchange(nested, content) {
    const hash = new Uint8Array(await crypto.subtle.digest("SHA-256", content));
    const { sql } = this.ctx.storage;
    return {
      digest: Array.from(hash, (byte) => byte.toString(16).padStart(2, "0")).join(""),
      previous: sql.exec("SELECT content FROM blobs").toArray()[0]?.content ?? null,
      stored: sql.exec("REPLACE INTO blobs VALUES (1, ?) RETURNING content", content).one().content,
      view: new Uint8Array(content).subarray(1, -1),
      nested,
    };
  }

  canEmit() {
    return this.ctx.emit !== undefined;
  }

  readSecret() {
    return this.env.AUDIT_SECRET ?? null;
  }
}

// One alarm, whose handler reports to a Ledger so that the audit sees it without calling the Timer.
export class Timer extends Entity {
  schedule(id, target, delayMs, shouldThrow) {
    this.ctx.storage.kv.put("task", { id, target });
    this.ctx.storage.setAlarm(Date.now() + delayMs);
    if (shouldThrow) throw new Error("deliberate failure");
  }

  cancel() {
    this.ctx.storage.deleteAlarm();
    return { hasFired: this.ctx.storage.kv.get("hasFired") ?? false };
  }

  async alarm() {
    const { id, target } = this.ctx.storage.kv.get("task");
    this.ctx.storage.kv.put("hasFired", true);
    await this.env.Ledger.getByName(target).storeNote(`${id}.alarm`, null);
  }
}
