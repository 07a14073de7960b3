// Structured cloning, for key-value entries, WebSocket attachments and calls between entities.
//
// The format is the JSON array `[FORMAT_VERSION, node]`. A node is a JSON primitive or `[tag, …fields]`. Objects
// are numbered in the order of their first visit, and a later visit is `["reference", index]`.

import { createError } from "./errors.ts";
import { viewBytes } from "./host.ts";

const FORMAT_VERSION = 1;

const VIEW_CLASSES: (new (buffer: ArrayBuffer) => ArrayBufferView)[] = [
  Uint8Array,
  Uint8ClampedArray,
  Uint16Array,
  Uint32Array,
  Int8Array,
  Int16Array,
  Int32Array,
  Float16Array,
  Float32Array,
  Float64Array,
  BigInt64Array,
  BigUint64Array,
  DataView,
];

type Node = boolean | number | string | null | [string, ...Node[]];

function rejectValue(description: string): never {
  throw new DOMException(`${description} could not be cloned`, "DataCloneError");
}

function encodeNode(value: unknown, indexes: Map<object, number>): Node {
  if (value === null || typeof value === "string" || typeof value === "boolean") return value;
  if (value === undefined) return ["undefined"];
  if (Object.is(value, -0)) return ["number", "-0"];
  if (typeof value === "number") return Number.isFinite(value) ? value : ["number", String(value)];
  if (typeof value === "bigint") return ["bigint", String(value)];
  if (typeof value !== "object") return rejectValue(`a ${typeof value}`);

  const index = indexes.get(value);
  if (index !== undefined) return ["reference", index];
  indexes.set(value, indexes.size);
  const encodeItems = (tag: string, items: Iterable<unknown>): Node => [
    tag,
    ...Array.from(items, (item) => encodeNode(item, indexes)),
  ];

  if (Array.isArray(value)) return encodeItems("Array", value);
  if (value instanceof Set) return encodeItems("Set", value);
  if (value instanceof Map) return encodeItems("Map", [...value].flat());
  if (value instanceof Date) return encodeItems("Date", [value.getTime()]);
  if (value instanceof RegExp) return ["RegExp", value.source, value.flags];
  if (value instanceof Error) return ["Error", value.name, value.message, String(value.stack)];
  if (value instanceof ArrayBuffer || ArrayBuffer.isView(value)) {
    const tag = VIEW_CLASSES.find((viewClass) => value instanceof viewClass)?.name ?? "ArrayBuffer";
    return [tag, viewBytes(value).toBase64()];
  }
  // Such an object keeps its state in private slots, which a copy of its properties would lose.
  if (Symbol.toStringTag in value) return rejectValue(`a ${String(value[Symbol.toStringTag])}`);
  return encodeItems("Object", Object.entries(value).flat());
}

function decodeNode(node: Node, objects: unknown[]): unknown {
  if (!Array.isArray(node)) return node;
  const [tag, ...fields] = node;
  const [first, second, third] = fields as string[];
  const registerObject = <T>(object: T): T => {
    objects.push(object);
    return object;
  };
  const decodeFields = (): unknown[] => fields.map((field) => decodeNode(field, objects));
  const decodePairs = (addPair: (key: unknown, value: unknown) => void): void => {
    const items = decodeFields();
    for (let index = 0; index < items.length; index += 2) addPair(items[index], items[index + 1]);
  };

  switch (tag) {
    case "undefined":
      return undefined;
    case "number":
      return Number(first);
    case "bigint":
      return BigInt(first);
    case "reference":
      return objects[Number(first)];
    case "Date":
      return registerObject(new Date(decodeFields()[0] as number));
    case "RegExp":
      return registerObject(new RegExp(first, second));
    case "Error":
      return registerObject(Object.assign(createError(first, second), { stack: third }));
    case "ArrayBuffer":
      return registerObject(Uint8Array.fromBase64(first).buffer);
    case "Array": {
      const array = registerObject<unknown[]>([]);
      for (const item of decodeFields()) array.push(item);
      return array;
    }
    case "Set": {
      const set = registerObject(new Set());
      for (const item of decodeFields()) set.add(item);
      return set;
    }
    case "Map": {
      const map = registerObject(new Map());
      decodePairs((key, value) => map.set(key, value));
      return map;
    }
    case "Object": {
      const object = registerObject({});
      // An assignment would treat the key `__proto__` as the prototype.
      const attributes = { configurable: true, enumerable: true, writable: true };
      decodePairs((key, value) => Object.defineProperty(object, key as string, { ...attributes, value }));
      return object;
    }
    default: {
      const viewClass =
        VIEW_CLASSES.find((candidate) => candidate.name === tag) ?? rejectValue(`the tag ${tag}`);
      return registerObject(new viewClass(Uint8Array.fromBase64(first).buffer));
    }
  }
}

export function serializeValue(value: unknown): string {
  return JSON.stringify([FORMAT_VERSION, encodeNode(value, new Map())]);
}

export function deserializeValue(json: string): unknown {
  const [version, node] = JSON.parse(json) as [number, Node];
  if (version !== FORMAT_VERSION)
    throw new Error(`a serialized value has the unknown format version ${version}`);
  return decodeNode(node, []);
}

export function structuredClone<T>(value: T): T {
  return decodeNode(encodeNode(value, new Map()), []) as T;
}
