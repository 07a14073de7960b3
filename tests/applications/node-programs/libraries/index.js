import { DurableObject } from "cloudflare:workers";
import { Hono } from "hono";
import { contextStorage, getContext } from "hono/context-storage";
import { jwk } from "hono/jwk";

import { useBetterAuth, useBlobColumns } from "./databases.ts";
import * as tokens from "./tokens.ts";

export class Library extends DurableObject {
  run(name, input) {
    if (name in tokens) return tokens[name](input);
    return { useBetterAuth, useBlobColumns }[name](this.ctx.storage);
  }
}

/** Answers with the subject of the request's token, which it reads from an `AsyncLocalStorage` after two waits. */
export default new Hono()
  .use(contextStorage(), jwk({ jwks_uri: (context) => context.req.query("jwksUrl"), alg: ["RS256"] }))
  .get("/", async ({ env, text }) => {
    await env.Library.getByName("a").run("useSmallLibraries");
    await new Response(new Blob(["body"]).stream()).text();
    return text(getContext().get("jwtPayload").sub);
  });
