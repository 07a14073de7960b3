// `node:os`: the parts that do not describe a machine, since an entity moves between hosts.

import { collectExports } from "./internal/exports.ts";
import * as namespace from "./os.ts";

export const EOL = "\n";
export const endianness = (): string => "LE";
export const platform = (): string => "linux";
export const type = (): string => "Linux";

export default collectExports(namespace);
