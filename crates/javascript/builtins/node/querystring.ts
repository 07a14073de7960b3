// `node:querystring`, from the `unenv` package.

export * from "../vendor/querystring.js";
export { default } from "../vendor/querystring.js";
