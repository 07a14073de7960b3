import { DurableObject } from "cloudflare:workers";

import { useBetterAuth, useBlobColumns } from "./databases.ts";
import * as tokens from "./tokens.ts";

export class Library extends DurableObject {
  run(name, input) {
    if (name in tokens) return tokens[name](input);
    return { useBetterAuth, useBlobColumns }[name](this.ctx.storage);
  }
}
