// The modules "cloudflare:email", "cloudflare:sockets" and "cloudflare:workflows", which the Worker in front of a
// Durable Object may import.

import { rejectFeature } from "./web-idl.ts";

export { NonRetryableError } from "./errors.ts";

export function EmailMessage(): never {
  return rejectFeature("EmailMessage");
}

export function connect(): never {
  return rejectFeature("connect()");
}
