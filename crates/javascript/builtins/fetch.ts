// `fetch`. A request leaves only after the writes that precede it are durable.

import { host } from "./host.ts";
import { packRequest, Request, type RequestOptions, type Response, unpackResponse } from "./http.ts";
import { cancelOperation, getSession, waitForOperation } from "./session.ts";
import { enterTransaction } from "./transaction.ts";

const REDIRECT_STATUSES = [301, 302, 303, 307, 308];

export async function fetch(input: Request | string, options?: RequestOptions): Promise<Response> {
  const request = new Request(input, options);
  const { redirect, signal } = request;
  signal?.throwIfAborted();
  const { method, url, headers, body } = packRequest(request);
  enterTransaction(getSession());
  const operationId = host.startFetch(method, url, headers, body, redirect === "follow");

  const cancellation = Promise.withResolvers<never>();
  const abortRequest = (): void => {
    cancelOperation(operationId);
    cancellation.reject(signal?.reason);
  };
  signal?.addEventListener("abort", abortRequest);
  try {
    const response = unpackResponse(
      await Promise.race([waitForOperation(operationId), cancellation.promise]),
    );
    if (redirect === "error" && REDIRECT_STATUSES.includes(response.status))
      throw new TypeError("fetch failed: the response is a redirect");
    response.redirected = response.url.split("#")[0] !== url.split("#")[0];
    return response;
  } finally {
    signal?.removeEventListener("abort", abortRequest);
  }
}
