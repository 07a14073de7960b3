// Structured cloning, for key-value entries, WebSocket attachments and calls between entities.
//
// The format is the JSON array `[FORMAT_VERSION, node]`. A node is a JSON primitive or `[tag, …fields]`. Objects
// are numbered in the order of their first visit, and a later visit is `["reference", index]`.
//
// A reader ignores array elements that it does not expect. Three features use such optional elements, and change no
// object's number: a third top-level element with the properties of errors and the non-index properties of arrays,
// a marker on a `DOMException`, a `NonRetryableError` and a hole, and the position of a view in its buffer.

import { currentSession } from "./context.ts";
import { createError, listErrorFields, NonRetryableError } from "./errors.ts";
import { host, viewBytes } from "./host.ts";
import { convertToOptions, isPlatformObject } from "./web-idl.ts";

const FORMAT_VERSION = 1;

const VIEW_CLASSES: {
  new (buffer: ArrayBuffer, byteOffset: number, length: number): ArrayBufferView;
  BYTES_PER_ELEMENT?: number;
}[] = [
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

interface Encoder {
  indexes: Map<object, number>;
  /** The objects that have further properties. Those are encoded after the root value. */
  extensions: [index: number, entries: [string, unknown][]][];
  bufferIds?: Map<ArrayBufferLike, number>;
}

/** The decoded objects by index, and their buffers by id. */
type DecodedObjects = unknown[] & { buffers?: ArrayBuffer[] };

/** An array, object, `Map` or `Set` whose `fields` from `nextIndex` on are not yet decoded. */
interface OpenContainer {
  fields: Node[];
  nextIndex: number;
  addItem(item: unknown, index: number): void;
}

/** The index of an object, the name of one of its properties, and the value. */
type Property = [index: number, key: string, node: Node];

type Clone = [version: number, node: Node, properties?: Property[]];

function rejectValue(description: string): never {
  throw new DOMException(`${description} could not be cloned`, "DataCloneError");
}

/** An assignment would treat the key `__proto__` as the prototype. */
function defineField(object: unknown, key: string, value: unknown): void {
  Object.defineProperty(object, key, { configurable: true, enumerable: true, writable: true, value });
}

function encodeBytes(value: ArrayBuffer | ArrayBufferView, encoder: Encoder): Node {
  const tag = VIEW_CLASSES.find((viewClass) => value instanceof viewClass)?.name ?? "ArrayBuffer";
  const bytes = viewBytes(value);
  const bufferIds = (encoder.bufferIds ??= new Map<ArrayBufferLike, number>());
  const bufferId = bufferIds.get(bytes.buffer) ?? bufferIds.size;
  const node: Node = [tag, bytes.toBase64(), bufferId, bytes.byteOffset];
  if (bufferId === bufferIds.size && bytes.length < bytes.buffer.byteLength) {
    // An `Entity` does not store or send the bytes around a view.
    if (!currentSession?.entityClass.isDurableObject) return [tag, node[1]];
    node.push(new Uint8Array(bytes.buffer).toBase64());
  }
  bufferIds.set(bytes.buffer, bufferId);
  return node;
}

function decodeBytes(tag: string, fields: Node[], objects: DecodedObjects): ArrayBuffer | ArrayBufferView {
  const [base64, bufferId, byteOffset = 0, bufferBase64] = fields as [string, number?, number?, string?];
  const bytes = Uint8Array.fromBase64(base64);
  let { buffer } = bufferBase64 === undefined ? bytes : Uint8Array.fromBase64(bufferBase64);
  if (bufferId !== undefined) buffer = (objects.buffers ??= [])[bufferId] ??= buffer;
  if (tag === "ArrayBuffer") return buffer;
  const viewClass = VIEW_CLASSES.find((candidate) => candidate.name === tag) ?? rejectValue(`the tag ${tag}`);
  return new viewClass(buffer, byteOffset, bytes.length / (viewClass.BYTES_PER_ELEMENT ?? 1));
}

function encodeArray(array: unknown[], index: number, encoder: Encoder): Node {
  const node: Node = ["Array"];
  let elementCount = 0;
  for (let position = 0; position < array.length; position++) {
    const isPresent = position in array;
    node.push(isPresent ? encodeNode(array[position], encoder) : ["undefined", "hole"]);
    if (isPresent) elementCount++;
  }
  const keys = Object.keys(array);
  if (keys.length > elementCount)
    encoder.extensions.push([index, keys.slice(elementCount).map((key) => [key, Reflect.get(array, key)])]);
  return node;
}

function encodeNode(value: unknown, encoder: Encoder): Node {
  if (value === null || typeof value === "string" || typeof value === "boolean") return value;
  if (value === undefined) return ["undefined"];
  if (Object.is(value, -0)) return ["number", "-0"];
  if (typeof value === "number") return Number.isFinite(value) ? value : ["number", String(value)];
  if (typeof value === "bigint") return ["bigint", String(value)];
  if (typeof value !== "object") return rejectValue(`a ${typeof value}`);

  const { indexes } = encoder;
  const index = indexes.get(value) ?? indexes.size;
  if (index < indexes.size) return ["reference", index];
  indexes.set(value, index);
  const encodeItems = (tag: string, items: Iterable<unknown>): Node => [
    tag,
    ...Array.from(items, (item) => encodeNode(item, encoder)),
  ];

  if (Array.isArray(value)) return encodeArray(value, index, encoder);
  if (Object.getPrototypeOf(value) === Object.prototype && !(Symbol.toStringTag in value))
    return encodeItems("Object", Object.entries(value).flat());
  if (value instanceof Set) return encodeItems("Set", value);
  if (value instanceof Map) return encodeItems("Map", [...value].flat());
  if (value instanceof Date) return encodeItems("Date", [value.getTime()]);
  if (value instanceof RegExp) return ["RegExp", value.source, value.flags];
  if (value instanceof Error) {
    encoder.extensions.push([index, listErrorFields(value)]);
    const node: Node = [
      "Error",
      `${value.name}`,
      `${value.message}`,
      String(value.stack),
      value instanceof DOMException,
    ];
    if (value instanceof NonRetryableError) node.push(true);
    return node;
  }
  if (value instanceof ArrayBuffer || ArrayBuffer.isView(value)) return encodeBytes(value, encoder);
  if ([Boolean, Number, String, BigInt].some((wrapperClass) => value instanceof wrapperClass))
    return rejectValue(`a boxed ${typeof value.valueOf()}`);
  // Such an object keeps its state in private slots, which a copy of its properties would lose.
  if (
    Symbol.toStringTag in value &&
    (host.getClassId(value) !== host.getClassId({}) || isPlatformObject(value))
  )
    return rejectValue(`a ${String(value[Symbol.toStringTag])}`);
  return encodeItems("Object", Object.entries(value).flat());
}

/** Decodes without recursion, so that every value that could be encoded can be read. */
function decodeNode(node: Node, objects: DecodedObjects): unknown {
  const containers: OpenContainer[] = [];
  const value = createValue(node, objects, containers);
  for (let container; (container = containers.at(-1));) {
    const index = container.nextIndex++;
    if (index === container.fields.length) containers.pop();
    else container.addItem(createValue(container.fields[index], objects, containers), index);
  }
  return value;
}

/** Returns the value of `node`. A container is returned empty, and is appended to `containers`. */
function createValue(node: Node, objects: DecodedObjects, containers: OpenContainer[]): unknown {
  if (!Array.isArray(node)) return node;
  const [tag, ...fields] = node;
  const [first, second, third] = fields as string[];
  const registerObject = <T>(object: T): T => {
    objects.push(object);
    return object;
  };
  const decodeItems = (addItem: OpenContainer["addItem"]): void => {
    containers.push({ fields, nextIndex: 0, addItem });
  };
  const decodePairs = (addPair: (key: unknown, value: unknown) => void): void => {
    let key: unknown;
    decodeItems((item, index) => {
      if (index % 2 === 0) key = item;
      else addPair(key, item);
    });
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
      return registerObject(new Date(decodeNode(fields[0], objects) as number));
    case "RegExp":
      return registerObject(new RegExp(first, second));
    case "Error": {
      const errorClass = fields[3] ? DOMException : fields[4] ? NonRetryableError : undefined;
      const error = errorClass ? new errorClass(second, first) : createError(first, second);
      return registerObject(
        Object.defineProperty(error, "stack", { value: third, configurable: true, writable: true }),
      );
    }
    case "Array": {
      const array = registerObject<unknown[]>([]);
      decodeItems((item, index) => {
        const field = fields[index];
        if (Array.isArray(field) && field[0] === "undefined" && field[1] === "hole") array.length++;
        else array.push(item);
      });
      return array;
    }
    case "Set": {
      const set = registerObject(new Set());
      decodeItems((item) => set.add(item));
      return set;
    }
    case "Map": {
      const map = registerObject(new Map());
      decodePairs((key, value) => map.set(key, value));
      return map;
    }
    case "Object": {
      const object = registerObject({});
      decodePairs((key, value) => defineField(object, key as string, value));
      return object;
    }
    default:
      return registerObject(decodeBytes(tag, fields, objects));
  }
}

function encodeValue(value: unknown): Clone {
  const encoder: Encoder = { indexes: new Map(), extensions: [] };
  const clone: Clone = [FORMAT_VERSION, encodeNode(value, encoder)];
  // Encoding a property can append to `extensions`.
  for (const [index, entries] of encoder.extensions)
    for (const [key, field] of entries) (clone[2] ??= []).push([index, key, encodeNode(field, encoder)]);
  return clone;
}

function decodeValue([version, node, properties = []]: Clone): unknown {
  if (version !== FORMAT_VERSION)
    throw new Error(`a serialized value has the unknown format version ${version}`);
  const objects: DecodedObjects = [];
  const value = decodeNode(node, objects);
  for (const [index, key, field] of properties) defineField(objects[index], key, decodeNode(field, objects));
  return value;
}

export function serializeValue(value: unknown): string {
  return JSON.stringify(encodeValue(value));
}

export function deserializeValue(json: string): unknown {
  return decodeValue(JSON.parse(json) as Clone);
}

export function structuredClone<T>(value: T, options?: { transfer?: ArrayBuffer[] }): T {
  const buffers = [...(convertToOptions(options).transfer ?? [])];
  if (!buffers.every((buffer) => buffer instanceof ArrayBuffer)) rejectValue("an element of transfer");
  const copy = decodeValue(encodeValue(value)) as T;
  for (const buffer of buffers) buffer.transfer(0);
  return copy;
}
