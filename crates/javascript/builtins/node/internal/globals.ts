// The global `process`, under the name that `lazy-globals.ts` needs.

export { default as process } from "../process.ts";
