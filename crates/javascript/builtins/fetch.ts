// `fetch`. A request leaves only after the writes that precede it are durable.

import { host } from "./host.ts";
import {
  packRequest,
  raceWithSignal,
  Request,
  type RequestOptions,
  type Response,
  unpackResponse,
} from "./http.ts";
import { cancelOperation, getSession, waitForOperation } from "./session.ts";
import { enterTransaction } from "./transaction.ts";

export async function fetch(input: Request | string, options?: RequestOptions): Promise<Response> {
  const request = new Request(input, options);
  const { redirect, signal } = request;
  const { method, url, headers, body } = packRequest(request);
  enterTransaction(getSession());
  const operationId = host.startFetch(method, url, headers, body, redirect === "follow");
  const reply = await raceWithSignal(waitForOperation(operationId), signal, () =>
    cancelOperation(operationId),
  );
  return unpackResponse(reply, request);
}
