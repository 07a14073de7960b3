// The HTTP server that programs/web-apis/fetch.ts talks to.

import { once } from "node:events";
import type { IncomingMessage, ServerResponse } from "node:http";
import { Readable } from "node:stream";
import { text } from "node:stream/consumers";
import { brotliCompressSync, gzipSync } from "node:zlib";

import { waitUntil } from "./cluster.ts";

const responses = new Map<string | null, { response: ServerResponse; closure: Promise<unknown> }>();

function* generateChunks(length: number): Generator<Buffer> {
  for (let rest = length; rest > 0; rest -= 1 << 16) yield Buffer.alloc(Math.min(rest, 1 << 16), "x");
}

export async function handleStreamRequest(
  request: IncomingMessage,
  response: ServerResponse,
): Promise<unknown> {
  const { pathname, searchParams } = new URL(request.url ?? "", "http://localhost");
  const id = searchParams.get("id");
  if (!responses.has(id)) responses.set(id, { response, closure: once(response, "close") });
  const target = responses.get(id) as { response: ServerResponse; closure: Promise<unknown> };
  const { "content-length": length, "content-type": type = "none" } = request.headers;
  switch (pathname) {
    case "/open":
      return response.writeHead(200, { "content-type": "text/event-stream" }).flushHeaders();
    case "/write":
      return target.response.write(await text(request), () => response.end());
    case "/destroy":
      target.response.destroy();
      return response.end();
    case "/await-close":
      await target.closure;
      return response.end("closed");
    case "/download":
      response.setHeader("content-length", searchParams.get("length") as string);
      return Readable.from(generateChunks(Number(searchParams.get("length")))).pipe(response);
    case "/await-stall": {
      let previousCount = -1;
      const getSentCount = (): number => target.response.socket?.bytesWritten ?? Infinity;
      await waitUntil(
        "the download stalls or ends",
        () => previousCount === (previousCount = getSentCount()),
      );
      return response.end(`${previousCount}`);
    }
    case "/compressed": {
      const encoding = searchParams.get("encoding") as string;
      const bytes = (encoding === "br" ? brotliCompressSync : gzipSync)("é".repeat(100_000));
      response.setHeader("content-encoding", encoding);
      if (searchParams.has("chunked")) response.flushHeaders();
      return response.end(searchParams.has("truncated") ? bytes.subarray(0, -5) : bytes);
    }
    case "/echo":
      return text(request).then(
        (body) => response.end(`${length} ${type} ${body}`),
        () => response.destroy(),
      );
    case "/headers":
      return response.end(JSON.stringify(request.headers));
    case "/redirect": {
      const location = searchParams.get("location");
      await text(request);
      return response.writeHead(Number(searchParams.get("status")), location ? { location } : {}).end();
    }
    case "/mirror":
      return request.pipe(response.setHeader("content-type", type));
    default:
      return response.writeHead(404).end();
  }
}
