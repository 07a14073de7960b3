// `node:stream/consumers`.

import { Buffer, type Bytes } from "../internal/buffer.ts";
import { collectExports } from "../internal/exports.ts";
import * as namespace from "./consumers.ts";

type Source = AsyncIterable<Uint8Array | string>;

export async function buffer(source: Source): Promise<Bytes> {
  return Buffer.concat(await Array.fromAsync(source, (chunk) => Buffer.from(chunk)));
}

export const arrayBuffer = async (source: Source): Promise<ArrayBuffer> => (await buffer(source)).buffer;
export const blob = async (source: Source): Promise<Blob> => new Blob([await buffer(source)]);
export const text = async (source: Source): Promise<string> => new TextDecoder().decode(await buffer(source));
export const json = async (source: Source): Promise<unknown> => JSON.parse(await text(source));

export default collectExports(namespace);
