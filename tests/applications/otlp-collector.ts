// A mock OTLP/HTTP collector. The field numbers are those of opentelemetry/proto/trace/v1/trace.proto.

import type { IncomingHttpHeaders } from "node:http";
import { buffer } from "node:stream/consumers";

import { startHttpServer } from "./http-server.ts";

export interface Span {
  traceId: string;
  spanId: string;
  parentSpanId: string;
  name: string;
  kind: string;
  durationMs: number;
  isError: boolean;
  /** With those of the resource. */
  attributes: Record<string, string | number>;
}

/** A protobuf message. Each integer is 0 if it is absent. */
class Message {
  readonly #integers = new Map<number, bigint>();
  readonly #buffers: [number, Buffer][] = [];

  constructor(bytes: Buffer) {
    let offset = 0;
    const readVarint = (): number => {
      const byte = bytes[offset++];
      return byte < 128 ? byte : byte - 128 + 128 * readVarint();
    };
    const readBytes = (length: number): Buffer => bytes.subarray(offset, (offset += length));
    while (offset < bytes.length) {
      const tag = readVarint();
      const [field, wireType] = [tag >> 3, tag & 7];
      if (wireType === 0) this.#integers.set(field, BigInt(readVarint()));
      else if (wireType === 1) this.#integers.set(field, readBytes(8).readBigUInt64LE());
      else this.#buffers.push([field, readBytes(wireType === 2 ? readVarint() : 4)]);
    }
  }

  getInteger(field: number): bigint {
    return this.#integers.get(field) ?? 0n;
  }

  getText(field: number, encoding?: BufferEncoding): string {
    return this.#buffers.find(([number]) => number === field)?.[1].toString(encoding) ?? "";
  }

  listMessages(field: number): Message[] {
    return this.#buffers.filter(([number]) => number === field).map(([, bytes]) => new Message(bytes));
  }

  getAttributes(field: number): Span["attributes"] {
    const decodeEntry = (entry: Message): [string, string | number] => {
      const [value] = entry.listMessages(2);
      return [entry.getText(1), value.getText(1) || Number(value.getInteger(3))];
    };
    return Object.fromEntries(this.listMessages(field).map(decodeEntry));
  }
}

function decodeSpans(body: Buffer): Span[] {
  const [resourceSpans] = new Message(body).listMessages(1);
  const [[resource], [scopeSpans]] = [resourceSpans.listMessages(1), resourceSpans.listMessages(2)];
  return scopeSpans.listMessages(2).map((span) => ({
    traceId: span.getText(1, "hex"),
    spanId: span.getText(2, "hex"),
    parentSpanId: span.getText(4, "hex"),
    name: span.getText(5),
    kind: ["unspecified", "internal", "server", "client"][Number(span.getInteger(6))],
    durationMs: Number(span.getInteger(8) - span.getInteger(7)) / 1e6,
    isError: span.listMessages(15)[0].getInteger(3) === 2n,
    attributes: { ...resource.getAttributes(1), ...span.getAttributes(9) },
  }));
}

export interface Collector {
  url: string;
  requests: { path: string | undefined; headers: IncomingHttpHeaders; body: Buffer }[];
  spans: Span[];
  /** While it is not 200, requests get this status, and are not recorded. With `undefined` they get no response. */
  status: number | undefined;
}

export async function startCollector(): Promise<Collector> {
  const collector: Collector = { url: "", requests: [], spans: [], status: 200 };
  collector.url = await startHttpServer((request, response) => {
    const recordRequest = (body: Buffer): void => {
      if (collector.status === 200) {
        collector.requests.push({ path: request.url, headers: request.headers, body });
        collector.spans.push(...decodeSpans(body));
      }
      if (collector.status !== undefined) response.writeHead(collector.status).end();
    };
    buffer(request).then(recordRequest, () => response.destroy());
  });
  return collector;
}
