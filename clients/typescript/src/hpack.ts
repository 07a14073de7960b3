// HPACK (RFC 7541). An encoded block is a string with one character per byte.
import { encode as huffmanCodes } from "hpack.js/lib/hpack/huffman.js";
import { table as staticTable } from "hpack.js/lib/hpack/static-table.js";

import { createTimeoutHeader, type Header, type Request } from "./request.ts";

type Entry = (typeof staticTable)[number];

const DEFAULT_TABLE_BYTES = 4096;
const ENTRY_OVERHEAD_BYTES = 32;
const MAX_DYNAMIC_ENTRIES = DEFAULT_TABLE_BYTES / ENTRY_OVERHEAD_BYTES;
/** The response headers that the client reads. */
const DECODED_HEADERS = new Set([":status", "pindb-owner-url", "content-length", "retry-after"]);
/** The symbols by their code, which has a leading 1 bit to make its length significant. */
const HUFFMAN_SYMBOLS = new Map(
  huffmanCodes.map(([bitCount, code], symbol) => [(1 << bitCount) | code, String.fromCharCode(symbol)]),
);

/** Encodes an integer with a 7-bit prefix. */
function encodeInteger(value: number, flag: number): string {
  if (value < 127) return String.fromCharCode(flag | value);
  let text = String.fromCharCode(flag | 127);
  for (value -= 127; value > 127; value >>= 7) text += String.fromCharCode(128 | (value & 127));
  return text + String.fromCharCode(value);
}

function encodeString(text: string): string {
  return encodeInteger(text.length, 0) + text;
}

// These refer to the static table. A name is followed by a value that is not indexed.
const METHOD_GET = "\x82";
const METHOD_POST = "\x83";
const SCHEME_HTTP = "\x86";
const SCHEME_HTTPS = "\x87";
const PATH_NAME = "\x04";
const CONTENT_LENGTH_NAME = "\x0f\x0d";
const NEVER_INDEXED_KEY_NAME = "\x10" + encodeString("idempotency-key");
const ZERO_TABLE_SIZE_UPDATE = "\x20";

/** Indexes repeating headers until the dynamic table is full, so it never evicts an entry. */
export class HeaderEncoder {
  readonly #scheme: string;
  readonly #authority: Header;
  readonly #pathPrefix: string;
  /** The insertion order of the dynamic table's entries, by name and value. */
  readonly #entries = new Map<string, Map<string, number>>();
  #entryCount = 0;
  #freeBytes = DEFAULT_TABLE_BYTES;
  #sizeUpdate = "";

  constructor(url: URL) {
    this.#scheme = url.protocol === "https:" ? SCHEME_HTTPS : SCHEME_HTTP;
    this.#authority = [":authority", url.host];
    this.#pathPrefix = url.pathname.replace(/\/$/, "");
  }

  /** Applies the server's limit. A limit below the default disables the dynamic table. */
  limitTableSize(maxBytes: number): void {
    if (maxBytes >= DEFAULT_TABLE_BYTES) return;
    this.#entries.clear();
    this.#freeBytes = 0;
    this.#sizeUpdate = ZERO_TABLE_SIZE_UPDATE;
  }

  encodeRequest(request: Request, bodyBytes: number, remainingMs: number): string {
    let block = this.#sizeUpdate + (bodyBytes > 0 ? METHOD_POST : METHOD_GET) + this.#scheme;
    this.#sizeUpdate = "";
    block += PATH_NAME + encodeString(this.#pathPrefix + request.path) + this.#encodeHeader(this.#authority);
    for (const header of request.headers) block += this.#encodeHeader(header);
    block += this.#encodeHeader(createTimeoutHeader(remainingMs));
    if (bodyBytes > 0) block += CONTENT_LENGTH_NAME + encodeString(String(bodyBytes));
    if (request.idempotencyKey) block += NEVER_INDEXED_KEY_NAME + encodeString(request.idempotencyKey);
    return block;
  }

  #encodeHeader([name, value]: Header): string {
    const values = this.#entries.get(name) ?? new Map<string, number>();
    const position = values.get(value);
    if (position !== undefined) return encodeInteger(staticTable.length + this.#entryCount - position, 128);
    const literal = encodeString(name) + encodeString(value);
    const entryBytes = name.length + value.length + ENTRY_OVERHEAD_BYTES;
    if (entryBytes > this.#freeBytes) return "\x00" + literal;
    this.#freeBytes -= entryBytes;
    this.#entries.set(name, values.set(value, this.#entryCount++));
    return "\x40" + literal;
  }
}

/**
 * Decodes only the values of `DECODED_HEADERS`. The sizes of other entries are then unknown, so it keeps as many
 * entries as the dynamic table could hold. That is safe because indexes count from the newest entry.
 */
export class HeaderDecoder {
  /** A ring buffer. */
  readonly #dynamicTable: Entry[] = [];
  #insertionCount = 0;
  #block: Buffer = Buffer.alloc(0);
  #offset = 0;

  /** Throws if `block` is malformed. */
  decodeBlock(block: Buffer): Map<string, string> {
    const headers = new Map<string, string>();
    this.#block = block;
    for (this.#offset = 0; this.#offset < block.length;) {
      const firstByte = block[this.#offset];
      if (firstByte >> 5 === 1) {
        // A dynamic table size update.
        this.#readInteger(31);
        continue;
      }
      const entry =
        firstByte & 128 ? this.#getEntry(this.#readInteger(127)) : this.#readLiteral(firstByte >= 64);
      if (DECODED_HEADERS.has(entry.name)) headers.set(entry.name, entry.value);
    }
    return headers;
  }

  #readLiteral(isIndexed: boolean): Entry {
    const nameIndex = this.#readInteger(isIndexed ? 63 : 15);
    const name = nameIndex === 0 ? this.#readString(true) : this.#getEntry(nameIndex).name;
    const entry = { name, value: this.#readString(DECODED_HEADERS.has(name)) };
    if (isIndexed) this.#dynamicTable[this.#insertionCount++ % MAX_DYNAMIC_ENTRIES] = entry;
    return entry;
  }

  #getEntry(index: number): Entry {
    const age = index - staticTable.length;
    if (!(index > 0 && age <= this.#dynamicTable.length))
      throw new RangeError(`the HPACK index ${index} is not in the table`);
    return age > 0
      ? this.#dynamicTable[(this.#insertionCount - age) % MAX_DYNAMIC_ENTRIES]
      : staticTable[index - 1];
  }

  #readInteger(prefixMask: number): number {
    let value = this.#block.readUInt8(this.#offset++) & prefixMask;
    if (value < prefixMask) return value;
    for (let factor = 1; ; factor *= 128) {
      const byte = this.#block.readUInt8(this.#offset++);
      value += (byte & 127) * factor;
      if (byte < 128) return value;
    }
  }

  /** Without `isNeeded`, it skips the string and returns an empty one. */
  #readString(isNeeded: boolean): string {
    const isHuffmanCoded = this.#block[this.#offset] & 128;
    const length = this.#readInteger(127);
    const start = this.#offset;
    this.#offset += length;
    if (!(this.#offset <= this.#block.length)) throw new RangeError("an HPACK string is truncated");
    if (!isNeeded) return "";
    if (!isHuffmanCoded) return this.#block.toString("latin1", start, this.#offset);
    let text = "";
    for (let bitIndex = 8 * start, code = 1; bitIndex < 8 * this.#offset; bitIndex++) {
      code = (code << 1) | ((this.#block[bitIndex >> 3] >> (7 - (bitIndex & 7))) & 1);
      const symbol = HUFFMAN_SYMBOLS.get(code);
      if (symbol === undefined) continue;
      text += symbol;
      code = 1;
    }
    return text;
  }
}
