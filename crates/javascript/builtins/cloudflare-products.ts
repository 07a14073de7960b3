// The modules "cloudflare:email", "cloudflare:sockets" and "cloudflare:workflows", which the Worker in front of a
// Durable Object may import.

import { rejectFeature } from "./web-idl.ts";

export class NonRetryableError extends Error {
  constructor(message: string, name = "NonRetryableError") {
    super(message);
    this.name = name;
  }
}

export function EmailMessage(): never {
  return rejectFeature("EmailMessage");
}

export function connect(): never {
  return rejectFeature("connect()");
}
