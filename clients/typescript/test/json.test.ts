// The JSON of requests.
import assert from "node:assert/strict";
import { test } from "node:test";
import { runInNewContext } from "node:vm";

import { LosslessNumber } from "lossless-json";

import { encodeJson } from "../src/json.ts";

test("an object with the property isLosslessNumber is encoded like any other", () => {
  for (const value of [
    { before: 1, isLosslessNumber: true, value: "1", after: "isLosslessNumber" },
    { isLosslessNumber: { isLosslessNumber: "yes" }, toString: "1" },
    Object.assign(Object.create(null), { isLosslessNumber: 1 }),
    Object.create({ isLosslessNumber: true }),
    JSON.parse('{"__proto__": 1, "isLosslessNumber": true}'),
    { toJSON: () => ({ isLosslessNumber: true }) },
    { isLosslessNumber: true, toJSON: () => "text" },
  ]) {
    assert.equal(encodeJson([value]), JSON.stringify([value]));
  }
  assert.equal(encodeJson([new LosslessNumber("1.10")]), "[1.10]");
});

test("the result of toJSON is encoded like any other value", () => {
  const values = [
    Infinity,
    new Uint8Array([1]),
    Buffer.from([1]),
    2n ** 60n,
    2 ** 60,
    new Date(0),
    undefined,
  ];
  assert.equal(encodeJson(values.map((value) => ({ toJSON: () => value }))), encodeJson(values));
  assert.equal(
    encodeJson([Buffer.from([1]), new Date(0)]),
    '[{"$base64":"AQ=="},"1970-01-01T00:00:00.000Z"]',
  );
  assert.throws(() => encodeJson([{ toJSON: () => new Map() }]), /JSON cannot represent/);
});

test("an object of another realm is encoded or refused like this realm's", () => {
  for (const className of ["ArrayBuffer", "SharedArrayBuffer"])
    assert.equal(encodeJson([runInNewContext(`new ${className}(1)`)]), '[{"$base64":"AA=="}]');
  const taggedMap = Object.defineProperty(new Map(), Symbol.toStringTag, { value: "Cache" });
  for (const value of [taggedMap, runInNewContext("new Map([[1, 2]])"), new Blob(["a"]), Promise.resolve(1)])
    assert.throws(() => encodeJson([value]), /JSON cannot represent/);
});

test("an array whose toJSON returns its own class is encoded", () => {
  class SeatList extends Array<number> {
    toJSON(): number[] {
      return this.slice(1);
    }
  }
  const seats = SeatList.from([1, 2, 3]);
  assert.equal(encodeJson([seats]), JSON.stringify([seats]));
});
