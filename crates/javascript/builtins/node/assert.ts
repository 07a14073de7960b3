// `node:assert`.

import * as namespace from "./assert.ts";
import { ok } from "./internal/assertions.ts";
import { collectExports } from "./internal/exports.ts";

export { default as strict } from "./assert/strict.ts";
export * from "./internal/assertions.ts";

export default collectExports(namespace, ok);
