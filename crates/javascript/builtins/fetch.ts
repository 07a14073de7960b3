// `fetch`. A request leaves only after the writes that precede it are durable.

import { getContent } from "./body.ts";
import { selectParentSpan } from "./context.ts";
import { host } from "./host.ts";
import {
  keepsResponseEncoding,
  packRequest,
  peekSignal,
  raceWithSignal,
  Request,
  type RequestOptions,
  type Response,
  unpackResponse,
} from "./http.ts";
import { createCanceller, getSession, waitForOperation } from "./session.ts";
import { enterTransaction } from "./transaction.ts";

/** The URL and the connection determine these, and a forwarded request has those of another connection. */
const CONNECTION_HEADERS = ["connection", "host", "keep-alive", "te", "trailer", "upgrade"];

function listOutgoingHeaders(request: Request, headers: string[][]): string[][] {
  const outgoingHeaders = headers.filter(([name]) => !CONNECTION_HEADERS.includes(name));
  for (const name of request.cache === undefined ? [] : ["cache-control", "pragma"])
    if (!request.headers.has(name)) outgoingHeaders.push([name, "no-cache"]);
  return outgoingHeaders;
}

export async function fetch(input: Request | string, options?: RequestOptions): Promise<Response> {
  const request = new Request(input, options);
  enterTransaction(getSession());
  const bodyErrors: unknown[] = [];
  const packed = Object.assign(
    packRequest(request, (error) => bodyErrors.push(error)),
    {
      isBodyFromStream: getContent(request)?.isFromStream ?? false,
      keepsEncoding: keepsResponseEncoding(request),
    },
  );
  packed.headers = listOutgoingHeaders(request, packed.headers);
  selectParentSpan();
  const operationId = host.startFetch(packed, request.redirect === "follow");
  let reply;
  try {
    const [result, signal] = [waitForOperation(operationId), peekSignal(request)];
    reply = await (signal ? raceWithSignal(result, signal, createCanceller(operationId)) : result);
  } catch (error) {
    throw bodyErrors.length > 0 ? bodyErrors[0] : error;
  }
  return unpackResponse(reply, request);
}
