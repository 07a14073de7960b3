// The formatter of Node.js. It is large, so `node:util` loads it on first use.

export { formatter } from "../../vendor/inspect.js";
