// `node:module`. Its `require` reaches only Node.js modules, because the bundler cannot follow it.

import { host } from "../host.ts";
import { collectExports } from "./internal/exports.ts";
import { require } from "./internal/require.ts";
import * as namespace from "./module.ts";

export const createRequire = (): typeof require => require;
export const isBuiltin = (specifier: string): boolean => host.findNodeModule(specifier) !== undefined;

export default collectExports(namespace);
