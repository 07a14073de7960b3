// `node:url`, from the `unenv` package.

export * from "../vendor/url.js";
export { default } from "../vendor/url.js";
