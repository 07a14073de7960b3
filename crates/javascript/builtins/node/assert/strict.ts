// `node:assert/strict`.

import { ok } from "../internal/assertions.ts";
import { collectExports } from "../internal/exports.ts";
import * as namespace from "./strict.ts";

export * from "../internal/assertions.ts";
export {
  deepStrictEqual as deepEqual,
  notDeepStrictEqual as notDeepEqual,
  notStrictEqual as notEqual,
  strictEqual as equal,
} from "../internal/assertions.ts";

export const strict = ok.bind(undefined);

export default collectExports(namespace, strict);
