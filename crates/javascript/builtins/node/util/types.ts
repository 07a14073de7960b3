// `node:util/types`.

import { host } from "../../host.ts";
import { collectExports } from "../internal/exports.ts";
import * as namespace from "./types.ts";

type Predicate = (value: unknown) => boolean;

/** Returns a test for the engine's classes of `samples`, which no prototype can imitate. */
function matchClasses(...samples: unknown[]): Predicate {
  const classIds = samples.map((sample) => host.getClassId(sample));
  return (value) => classIds.includes(host.getClassId(value));
}

function matchTag(tag: string): Predicate {
  return (value) => Object.prototype.toString.call(value) === `[object ${tag}]`;
}

async function* generateAsync(): AsyncGenerator<never> {}
function* generate(): Generator<never> {}

export const isAnyArrayBuffer = matchClasses(new ArrayBuffer(0), new SharedArrayBuffer(0));
export const isArgumentsObject = matchTag("Arguments");
export const isArrayBuffer = matchClasses(new ArrayBuffer(0));
export const isArrayBufferView = ArrayBuffer.isView;
export const isAsyncFunction = matchClasses(async () => {}, generateAsync);
export const isBigInt64Array = matchClasses(new BigInt64Array());
export const isBigIntObject = matchClasses(Object(0n));
export const isBigUint64Array = matchClasses(new BigUint64Array());
export const isBooleanObject = matchClasses(Object(true));
export const isBoxedPrimitive = matchClasses(...[0, 0n, "", true, Symbol()].map(Object));
export const isCryptoKey = matchTag("CryptoKey");
export const isDataView = matchClasses(new DataView(new ArrayBuffer(0)));
export const isDate = matchClasses(new Date(0));
export const isFloat32Array = matchClasses(new Float32Array());
export const isFloat64Array = matchClasses(new Float64Array());
export const isGeneratorFunction = matchClasses(generate, generateAsync);
export const isGeneratorObject = matchClasses(generate(), generateAsync());
export const isInt16Array = matchClasses(new Int16Array());
export const isInt32Array = matchClasses(new Int32Array());
export const isInt8Array = matchClasses(new Int8Array());
export const isKeyObject = matchTag("KeyObject");
export const isMap = matchClasses(new Map());
export const isMapIterator = matchClasses(new Map().keys());
export const isModuleNamespaceObject = matchClasses(namespace);
export const isNativeError = matchClasses(new Error());
export const isNumberObject = matchClasses(Object(0));
export const isPromise = matchClasses(Promise.resolve());
export const isProxy = matchClasses(new Proxy({}, {}));
export const isRegExp = matchClasses(/./);
export const isSet = matchClasses(new Set());
export const isSetIterator = matchClasses(new Set().keys());
export const isSharedArrayBuffer = matchClasses(new SharedArrayBuffer(0));
export const isStringObject = matchClasses(Object(""));
export const isSymbolObject = matchClasses(Object(Symbol()));
export const isTypedArray: Predicate = (value) => ArrayBuffer.isView(value) && !isDataView(value);
export const isUint16Array = matchClasses(new Uint16Array());
export const isUint32Array = matchClasses(new Uint32Array());
export const isUint8Array = matchClasses(new Uint8Array());
export const isUint8ClampedArray = matchClasses(new Uint8ClampedArray());
export const isWeakMap = matchClasses(new WeakMap());
export const isWeakSet = matchClasses(new WeakSet());

export default collectExports(namespace);
