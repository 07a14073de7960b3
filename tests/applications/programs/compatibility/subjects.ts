// The objects whose members are compared, and the arguments that their methods receive.

import * as workersModule from "cloudflare:workers";

import type { Env } from "./peer.ts";

export type SubjectFactory = (ctx: DurableObjectState, env: Env) => unknown;

function createAcceptedSocket(): WebSocket {
  const socket = new WebSocketPair()[1];
  socket.accept();
  return socket;
}

/** Instances, and objects that are not globals. Each global is a subject too. */
export const SUBJECTS: Record<string, SubjectFactory> = {
  "cloudflare:workers": () => workersModule,
  ctx: (ctx) => ctx,
  storage: (ctx) => ctx.storage,
  kv: (ctx) => ctx.storage.kv,
  sql: (ctx) => ctx.storage.sql,
  cursor: (ctx) => ctx.storage.sql.exec("SELECT 1 AS value"),
  namespace: (_, env) => env.PEER,
  id: (_, env) => env.PEER.idFromName("a"),
  subtle: () => crypto.subtle,
  abortController: () => new AbortController(),
  abortSignal: () => AbortSignal.abort(),
  event: () => new Event("a", { cancelable: true, bubbles: true }),
  closeEvent: () => new CloseEvent("a", { code: 4000 }),
  customEvent: () => new CustomEvent("a", { detail: 1 }),
  errorEvent: () => new ErrorEvent("a", { message: "b" }),
  messageEvent: () => new MessageEvent("a", { data: 1 }),
  eventTarget: () => new EventTarget(),
  headers: () => new Headers({ a: "1", "Set-Cookie": "b" }),
  request: () => new Request("http://a.test/b", { method: "POST", body: "[1]" }),
  response: () => new Response("[1]", { status: 404 }),
  body: () => new Response("a").body,
  textDecoder: () => new TextDecoder(),
  textEncoder: () => new TextEncoder(),
  url: () => new URL("https://user:secret@a.test:8080/b?a=1#c"),
  urlSearchParams: () => new URLSearchParams("b=2&a=1&a=a"),
  webSocket: createAcceptedSocket,
  unacceptedWebSocket: () => new WebSocketPair()[1],
  webSocketPair: () => new WebSocketPair(),
  autoResponse: () => new WebSocketRequestResponsePair("a", "b"),
  domException: () => new DOMException("a", "AbortError"),
  collator: () => new Intl.Collator(),
  dateTimeFormat: () => new Intl.DateTimeFormat("en-US", { year: "numeric" }),
  numberFormat: () => new Intl.NumberFormat(),
  array: () => [1234.5, "a", null, [2], 1],
  arrayBuffer: () => new ArrayBuffer(4),
  bigint: () => 12345n,
  dataView: () => new DataView(new ArrayBuffer(10)),
  date: () => new Date(1_814_448_600_123),
  iterator: () => [1, 2].values(),
  map: () => new Map([["a", 1]]),
  number: () => 1234.5675,
  regExp: () => /(?<letter>a)|\d/g,
  set: () => new Set([1, "a"]),
  string: () => " a1,Éß😀 a",
  uint8Array: () => Uint8Array.of(3, 1, 255),
};

/** Each method receives none, each one, and each pair of these. */
export const ARGUMENT_FACTORIES: Record<string, () => unknown> = {
  undefined: () => undefined,
  null: () => null,
  true: () => true,
  "0": () => 0,
  "-1": () => -1,
  "2.5": () => 2.5,
  "1000": () => 1000,
  NaN: () => NaN,
  "1n": () => 1n,
  '""': () => "",
  '"a"': () => "a",
  '"1"': () => "1",
  '" é"': () => " é",
  '"http://a.test/"': () => "http://a.test/",
  symbol: () => Symbol.for("a"),
  "{ a: 1 }": () => ({ a: 1 }),
  '["a", 1]': () => ["a", 1],
  '[["a", 1]]': () => [["a", 1]],
  bytes: () => Uint8Array.of(97, 255),
  date: () => new Date(7),
  function: () => Object.defineProperty((value: unknown) => value, "toString", { value: () => "function" }),
};
