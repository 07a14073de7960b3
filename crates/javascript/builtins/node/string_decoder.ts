// `node:string_decoder`: the package of that name.

import { StringDecoder } from "../vendor/string_decoder.js";

export { StringDecoder };

export default { StringDecoder };
