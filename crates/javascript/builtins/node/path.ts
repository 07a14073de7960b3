// `node:path`, with the rules of POSIX.

import { path } from "../vendor/path.js";

export const { basename, delimiter, dirname, extname, format, isAbsolute, join } = path;
export const { normalize, parse, posix, relative, resolve, sep } = path;

export default path;
