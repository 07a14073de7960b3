import { createInvalidRequestError } from "./error.ts";

export interface ClientConfig {
  /** The base URLs of one or more hosts, or of a load balancer. */
  urls: string | readonly string[];
  token: string;
  /** The deadline of a request over all its attempts. The default is 30,000. */
  timeoutMs?: number;
  /**
   * How long a request waits for a part of its response before a copy is sent. The default is 3,000. It doubles each
   * time, and each MiB of the request's body adds a second.
   */
  attemptTimeoutMs?: number;
  /**
   * The number of HTTP requests to one node, under a second old, at which further ones wait. A batch counts once.
   * The default is 256 with `fetch`, and no limit over HTTP/2.
   */
  maxConcurrentAttempts?: number;
  /** Whether to connect to the owners that routes name. Set it to false if only `urls` are reachable. */
  useDirectRouting?: boolean;
  /** Declares that no proxy behind `urls` repeats a request, so that an error from them can be `not_applied`. */
  urlsNeverRepeat?: boolean;
  /** Sends every request through this function, instead of the client's own connections or the global `fetch`. */
  fetch?: typeof fetch;
}

export interface RequestOptions {
  /** The key that every attempt carries. The default is a new one. */
  idempotencyKey?: string;
  /** Makes the server refuse any effect. The request then needs no key, and so causes no commit. */
  isReadOnly?: boolean;
  /** Confirms a read with the relays, as by default, even if `host.quorum_reads` is off. */
  isQuorumRead?: boolean;
  /** The W3C trace context of the caller's span, which becomes the parent of the cluster's spans. */
  traceparent?: string;
  timeoutMs?: number;
}

export const CLIENT_OPTION_NAMES: readonly (keyof ClientConfig)[] = [
  "urls",
  "token",
  "timeoutMs",
  "attemptTimeoutMs",
  "maxConcurrentAttempts",
  "useDirectRouting",
  "urlsNeverRepeat",
  "fetch",
];
export const REQUEST_OPTION_NAMES: readonly (keyof RequestOptions)[] = [
  "idempotencyKey",
  "isReadOnly",
  "isQuorumRead",
  "traceparent",
  "timeoutMs",
];

/** Refuses a misspelled option. Ignoring one, such as `idempotencyKey` or `prefix`, would change the result. */
export function checkOptionNames<Options extends object>(
  options: Options,
  names: readonly (keyof Options)[],
): void {
  for (const name in options)
    if (!names.includes(name))
      throw createInvalidRequestError(`unknown option "${name}"; the options are ${names.join(", ")}`);
}
