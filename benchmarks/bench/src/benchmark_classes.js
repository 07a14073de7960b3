// The entity classes that `pindb bench` deploys beside the example's.
import { Entity } from "pindb:runtime";

/** A bank account: an append-only table with integer keys, and a balance. */
export class Account extends Entity {
  static migrations = [
    "CREATE TABLE entries (id INTEGER PRIMARY KEY, token TEXT NOT NULL, amount INTEGER NOT NULL)",
    "CREATE TABLE balance AS SELECT 0 AS amount",
  ];

  /** @param {string} token @param {number} amount @returns {string} */
  postEntry(token, amount) {
    this.ctx.storage.sql.exec("INSERT INTO entries (token, amount) VALUES (?, ?)", token, amount);
    this.ctx.storage.sql.exec("UPDATE balance SET amount = amount + ?", amount);
    return token;
  }

  /** @param {number} limit @returns {unknown[]} */
  listEntries(limit) {
    return this.ctx.storage.sql.exec("SELECT * FROM entries ORDER BY id DESC LIMIT ?", limit).toArray();
  }
}

/** A chat room with full-text search. */
export class Room extends Entity {
  static migrations = ["CREATE VIRTUAL TABLE messages USING fts5(token, body)"];

  /** @param {string} token @param {string} body @returns {string} */
  postMessage(token, body) {
    this.ctx.storage.sql.exec("INSERT INTO messages VALUES (?, ?)", token, body);
    return token;
  }

  /** @param {string} query @returns {unknown} */
  findMessage(query) {
    return this.ctx.storage.sql.exec("SELECT token FROM messages WHERE messages MATCH ?", query).one().token;
  }
}

/** Stores payloads of any size. */
export class Document extends Entity {
  static migrations = ["CREATE TABLE revisions (token TEXT PRIMARY KEY, body TEXT NOT NULL)"];

  /** @param {string} token @param {string} body @returns {string} */
  putRevision(token, body) {
    this.ctx.storage.sql.exec("INSERT INTO revisions VALUES (?, ?)", token, body);
    return token;
  }

  /** @param {string} token @returns {unknown} */
  getRevision(token) {
    return this.ctx.storage.sql.exec("SELECT body FROM revisions WHERE token = ?", token).one().body;
  }
}

/** The same statements as the class in examples/native-entities. */
export class Wallet extends Entity {
  static migrations = [
    "CREATE TABLE wallet (balance_cents INTEGER NOT NULL) STRICT; INSERT INTO wallet VALUES (0)",
  ];

  /** @param {number} cents @returns {unknown} */
  deposit(cents) {
    this.ctx.storage.sql.exec("UPDATE wallet SET balance_cents = balance_cents + ?", cents);
    return this.getBalance();
  }

  /** @returns {unknown} */
  getBalance() {
    return this.ctx.storage.sql.exec("SELECT balance_cents FROM wallet").one().balance_cents;
  }
}

export class Neighbor extends Entity {
  /** @returns {never} */
  loopForever() {
    for (;;);
  }

  /** @returns {Response} */
  fetch() {
    const { 0: client, 1: server } = new WebSocketPair();
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }

  /** @returns {number} */
  broadcast() {
    const sockets = this.ctx.getWebSockets();
    for (const socket of sockets) socket.send("seat 14A is now held");
    return sockets.length;
  }

  /** @param {string[]} names @returns {Promise<number>} */
  async callEntities(names) {
    const results = await Promise.all(names.map((name) => this.env.Neighbor.getByName(name).recordCall()));
    return results.length;
  }

  /** @returns {void} */
  recordCall() {
    this.ctx.storage.kv.put("callTime", Date.now());
  }

  /** @param {number} time @returns {void} */
  scheduleAlarm(time) {
    this.ctx.storage.kv.put("dueTime", time);
    void this.ctx.storage.setAlarm(time);
  }

  /** @returns {void} */
  alarm() {
    this.ctx.storage.kv.put("alarmDelay", Date.now() - Number(this.ctx.storage.kv.get("dueTime")));
  }

  /** @returns {unknown} */
  getAlarmDelay() {
    return this.ctx.storage.kv.get("alarmDelay") ?? null;
  }
}
