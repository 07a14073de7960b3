import assert from "node:assert";
import { AsyncLocalStorage, AsyncResource } from "node:async_hooks";
import { createSecretKey } from "node:crypto";
import diagnostics from "node:diagnostics_channel";
import EventEmitter, { on, once } from "node:events";
import path from "node:path";
import querystring from "node:querystring";
import { PassThrough, Readable, Transform } from "node:stream";
import consumers from "node:stream/consumers";
import { pipeline } from "node:stream/promises";
import { StringDecoder } from "node:string_decoder";
import timers from "node:timers/promises";
import url from "node:url";
import util from "node:util";
import zlib from "node:zlib";

import { catchCode, createBytes, type Observations, observe, observeAll } from "./observation.ts";

function createValues(): unknown[] {
  const cycle: Record<string, unknown> = { name: "cycle" };
  cycle.self = cycle;
  class Seat {
    row = 12;
  }
  return [
    ...[
      0,
      -0,
      NaN,
      "0",
      "it's",
      null,
      undefined,
      1n,
      true,
      Object(1),
      [],
      [1, [2, [3, [4]]]],
      [undefined],
      Array(1),
    ],
    ...[
      {},
      { row: 12 },
      { row: "12" },
      Object.create(null),
      cycle,
      new Date(0),
      new Date(1),
      /a/g,
      Buffer.from("ab"),
    ],
    ...[
      Uint8Array.of(97, 98),
      new Map([[{ a: 1 }, 2]]),
      new Map([[{ a: 1 }, 3]]),
      new Set([1, [2]]),
      new Set([[2], 1]),
    ],
    ...[new Seat(), new ArrayBuffer(2), createValues, async (): Promise<void> => {}],
  ];
}

export function observeUtil(): Promise<Observations> {
  const [values, copies] = [createValues(), createValues()];
  const withoutSeat = copies.map((value) => (value?.constructor?.name === "Seat" ? 0 : value));
  const comparePairs = (isEqual: (left: unknown, right: unknown) => unknown): string[] =>
    values.map((left) => withoutSeat.map((right) => Number(isEqual(left, right))).join(""));
  const predicates = [
    "isDate",
    "isRegExp",
    "isMap",
    "isSet",
    "isTypedArray",
    "isUint8Array",
    "isAnyArrayBuffer",
    "isBoxedPrimitive",
    "isAsyncFunction",
  ] as const;
  return observeAll({
    ...Object.fromEntries(
      values.slice(0, -3).map((value, index) => [`inspect ${index}`, () => util.inspect(value)]),
    ),
    inspectCustom: () =>
      util.inspect([{ [util.inspect.custom]: () => "custom" }, { a: { b: {} } }], { depth: 1 }),
    format: () => util.format("%s %d %i %j %O %% %s", "a", "1.5", 2.5, { a: 1 }, [1], 1n, { b: 2 }),
    isDeepStrictEqual: () => comparePairs(util.isDeepStrictEqual),
    deepEqual: () =>
      comparePairs((left, right) => catchCode(() => assert.deepEqual(left, right)) !== "ERR_ASSERTION"),
    types: () => predicates.map((name) => values.map((value) => Number(util.types[name](value))).join("")),
    errorTypes: () =>
      [new TypeError(), Object.create(Error.prototype), Promise.resolve()].map((value) => [
        util.types.isNativeError(value),
        util.types.isPromise(value),
      ]),
    promisify: () =>
      util.promisify((value: number, done: (error: null, result: number) => void) => done(null, value + 1))(
        1,
      ),
    promisifyError: () => util.promisify((done: (error: Error) => void) => done(new RangeError()))(),
    callbackify: () =>
      new Promise((resolve) => util.callbackify(async () => 5)((...results) => resolve(results))),
    assertions: () =>
      [
        () => assert(0),
        () => assert.strict.equal(1, "1"),
        () => assert.equal(1, "1"),
        () => assert.notStrictEqual(1, 1),
        () => assert.match("seat", /ea/),
        () => assert.throws(() => 0),
        () => assert.throws(() => JSON.parse("{"), SyntaxError),
        () => assert.throws(() => JSON.parse("{"), RangeError),
        () => assert.throws(() => assert.fail("refused"), { name: "AssertionError", message: /fuse/ }),
        () => assert.doesNotThrow(() => JSON.parse("{")),
      ].map(catchCode),
    rejects: () => assert.rejects(Promise.resolve()),
  });
}

export function observeEvents(): Promise<Observations> {
  return observeAll({
    inheritance() {
      function Legacy(this: object): void {
        Reflect.apply(EventEmitter, this, []);
      }
      util.inherits(Legacy, EventEmitter);
      const [emitter, calls] = [Reflect.construct(Legacy, []) as EventEmitter, [] as unknown[]];
      emitter.once("seat", (row) => calls.push(row)).prependListener("seat", () => calls.push("first"));
      return [
        emitter.emit("seat", 1),
        emitter.emit("seat", 2),
        emitter.emit("other"),
        calls,
        emitter.listenerCount("seat"),
      ];
    },
    unhandledError: () => new EventEmitter().emit("error", new RangeError()),
    once: () =>
      Promise.all(
        ["seat", "error", "abort"].map(async (name) => {
          const [emitter, controller] = [new EventEmitter(), new AbortController()];
          const result = observe(() => once(emitter, "seat", { signal: controller.signal }));
          if (name === "abort") controller.abort();
          else emitter.emit(name, name === "error" ? new RangeError() : 1);
          return [await result, emitter.eventNames()];
        }),
      ),
    async on() {
      const [emitter, results] = [new EventEmitter(), [] as unknown[]];
      const events = on(emitter, "seat");
      emitter.emit("seat", 1, 2);
      setTimeout(() => [emitter.emit("seat", 3), emitter.emit("error", new RangeError())]);
      const error = await observe(async () => {
        for await (const event of events) results.push(event);
      });
      return [results, error, emitter.eventNames()];
    },
    async streams() {
      const [output, decoder] = [new PassThrough(), new StringDecoder()];
      const decode = new Transform({
        transform: (chunk, _, done) => done(null, decoder.write(chunk).toUpperCase()),
      });
      await pipeline(Readable.from([...Buffer.from("é€a")].map((byte) => Buffer.of(byte))), decode, output);
      return Buffer.concat(await output.toArray()).toString();
    },
    webStreams: () =>
      consumers.json(
        Readable.fromWeb(Readable.toWeb(Readable.from([Buffer.from("[1,"), Buffer.from("2]")]))),
      ),
    timers: () => timers.setTimeout(1, "value"),
    abortedTimer: () => timers.setTimeout(1, "value", { signal: AbortSignal.abort() }),
    immediate: () => new Promise((resolve) => setImmediate(resolve, 1)),
    nextTick: () => new Promise((resolve) => process.nextTick(resolve, 1)),
    async tracing() {
      const [channel, events] = [diagnostics.tracingChannel("seat"), [] as string[]];
      const record = (name: string) => (message: object) =>
        void events.push(`${name} ${Object.keys(message)}`);
      channel.subscribe({
        start: record("start"),
        end: record("end"),
        asyncStart: record("asyncStart"),
        asyncEnd: record("asyncEnd"),
        error: record("error"),
      });
      await channel.tracePromise(async () => 1, {});
      await observe(() => channel.traceSync(() => JSON.parse("{"), {}));
      return events;
    },
  });
}

export function observeTextModules(): Promise<Observations> {
  const paths = ["", "/", "a/b.c.d", "/a//b/../c/", "../.x", "a\\b"];
  return observeAll({
    paths: () =>
      paths.map((text) => [path.normalize(text), path.dirname(text), path.parse(text), path.join("x", text)]),
    relative: () =>
      paths.map((text) => [
        path.posix.resolve("/root", text),
        path.relative("/a/c/d", path.resolve("/", text)),
      ]),
    query: () => [
      querystring.parse("a=1&a=%C3%A9&b+c=%zz&d"),
      querystring.stringify({ a: [1, "é"], "b c": true }),
    ],
    url: () => [
      { ...url.parse("https://ada@seats.test:81/a?b=1#c", true) },
      url.resolve("http://a/b/c", "../d"),
      url.URL === URL,
    ],
  });
}

export async function produceArchives(): Promise<string[]> {
  const data = createBytes(200_000);
  const streamed = await consumers.buffer(
    Readable.from([data.subarray(0, 9), data.subarray(9)]).pipe(zlib.createGzip()),
  );
  const members = Buffer.concat([
    zlib.gzipSync("é"),
    zlib.gzipSync(""),
    await util.promisify(zlib.gzip)("2"),
    Buffer.alloc(3),
  ]);
  return [streamed, members, zlib.deflateSync(data, { level: 9 }), zlib.deflateRawSync(data)].map((bytes) =>
    bytes.toString("base64"),
  );
}

export function consumeArchives(archives: string[]): Promise<Observations> {
  const [gzip, members, deflate, raw] = archives.map((text) => Buffer.from(text, "base64"));
  const isData = (bytes: Buffer): boolean => bytes.equals(createBytes(200_000));
  const stream = (bytes: Buffer): NodeJS.ReadableStream =>
    Readable.from([...bytes].map((byte) => Buffer.of(byte))).pipe(zlib.createUnzip());
  return observeAll({
    "gzip valid": async () => isData(await util.promisify(zlib.gunzip)(gzip)) && isData(zlib.unzipSync(gzip)),
    "deflate valid": async () =>
      isData(zlib.inflateSync(deflate)) && isData(await consumers.buffer(stream(deflate))),
    "raw valid": () => isData(zlib.inflateRawSync(raw)),
    members: async () => [zlib.gunzipSync(members), await consumers.text(stream(members.subarray(0, -3)))],
    codes: () =>
      [deflate, gzip.subarray(0, -1), Buffer.alloc(0), Buffer.concat([gzip, Buffer.from("other bytes")])].map(
        (bytes) => catchCode(() => zlib.gunzipSync(bytes).length),
      ),
    limit: () => util.promisify(zlib.gunzip)(gzip, { maxOutputLength: 1000 }),
    truncatedStream: () => consumers.buffer(stream(members.subarray(0, 12))),
  });
}

export function observeHiddenDifferences(): Promise<Observations> {
  const importKey = (seed: number): Promise<unknown> =>
    crypto.subtle.importKey("raw", createBytes(16, seed).slice(), "AES-GCM", false, ["encrypt"]);
  const compareSeeds = (createValue: (seed: number) => unknown) => async (): Promise<boolean[]> => {
    const [first, same, different] = await Promise.all([1, 1, 2].map(createValue));
    return [util.isDeepStrictEqual(first, same), util.isDeepStrictEqual(first, different)];
  };
  return observeAll({
    keyObject: compareSeeds((seed) => createSecretKey(createBytes(16, seed))),
    cryptoKey: compareSeeds(importKey),
    aggregateError: compareSeeds((seed) => new AggregateError([seed])),
    typedArrayProperty: compareSeeds((seed) => Object.assign(new Uint8Array(3), { seed })),
    hiddenProperty: () =>
      util.isDeepStrictEqual({ a: 1 }, Object.defineProperty({ b: 2 }, "a", { value: 1 })),
  });
}

export function observeOpaqueObjects(): Promise<Observations> {
  const compareInstances = (createValue: () => unknown) => (): boolean =>
    util.isDeepStrictEqual(createValue(), createValue());
  return observeAll({
    promise: compareInstances(() => Promise.resolve()),
    weakMap: compareInstances(() => new WeakMap()),
    weakSet: compareInstances(() => new WeakSet()),
  });
}

export function observeStores(): Promise<Observations> {
  const [storage, other] = [new AsyncLocalStorage<string>(), new AsyncLocalStorage<string>()];
  const read = (): unknown[] => [storage.getStore(), other.getStore()];
  return observeAll({
    nested: () =>
      storage.run("a", () => [other.run("b", read), storage.run("c", read), storage.exit(read), read()]),
    interleaved: () =>
      Promise.all(
        [3, 1, 2].map((delayMs) => storage.run(`${delayMs}`, () => timers.setTimeout(delayMs).then(read))),
      ),
    async reaction() {
      const promise = storage.run("creator", () => timers.setTimeout(1));
      return [await storage.run("reader", () => promise.then(read)), read()];
    },
    bound() {
      const [snapshot, bound, resource] = storage.run(
        "a",
        () =>
          [AsyncLocalStorage.snapshot(), AsyncLocalStorage.bind(read), new AsyncResource("test")] as const,
      );
      return other.run("b", () => [snapshot(read), bound(), resource.runInAsyncScope(read), read()]);
    },
    listener() {
      const [target, results] = [new EventTarget(), [] as unknown[]];
      storage.run("listener", () => target.addEventListener("seat", () => results.push(read())));
      storage.run("dispatcher", () => target.dispatchEvent(new Event("seat")));
      return results;
    },
    parameters: () => storage.run("a", (...parameters) => parameters, 1, 2),
  });
}
