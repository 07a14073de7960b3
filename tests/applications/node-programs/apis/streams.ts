import { EventEmitter, once } from "node:events";
import { pipeline as pipelineWithCallback, Readable, Writable } from "node:stream";
import consumers from "node:stream/consumers";
import { pipeline } from "node:stream/promises";
import { StringDecoder } from "node:string_decoder";
import { promisify } from "node:util";
import zlib from "node:zlib";

import { catchCode, createBytes, type Observations, observeAll } from "./observation.ts";

const { Z_SYNC_FLUSH } = zlib.constants;

function inflatePrefix(bytes: Buffer): string {
  return zlib.inflateRawSync(bytes, { finishFlush: Z_SYNC_FLUSH }).toString();
}

export function observeZlibOptions(): Promise<Observations> {
  const text = "event".repeat(1000);
  return observeAll({
    async flush() {
      const deflate = zlib.createDeflateRaw({ flush: Z_SYNC_FLUSH });
      await new Promise((resolve) => deflate.write("event", resolve));
      return inflatePrefix(deflate.read());
    },
    finishFlush: () => zlib.deflateRawSync("event", { finishFlush: Z_SYNC_FLUSH }).subarray(-4),
    windowBits: () => [8, 9, 12].map((windowBits) => zlib.deflateSync(text, { windowBits })[0]),
    smallWindow: () =>
      [0, 9].map((windowBits) =>
        catchCode(() => zlib.inflateSync(zlib.deflateSync(text), { windowBits }).length),
      ),
    level: () => [0, 1, -1].map((level) => zlib.gzipSync(text, { level }).length > text.length),
    info() {
      const result = zlib.gzipSync(text, { info: true }) as unknown as { buffer: Buffer; engine: zlib.Gzip };
      return [zlib.gunzipSync(result.buffer).length, result.engine.bytesWritten];
    },
    ranges: () =>
      [{ level: 10 }, { windowBits: 16 }, { flush: 9 }, { chunkSize: 1 }].map((options) =>
        catchCode(() => zlib.gzipSync("", options)),
      ),
  });
}

export function observeZlibStreams(): Promise<Observations> {
  return observeAll({
    async bufferedWrites() {
      const gzip = zlib.createGzip();
      for (const row of ["a", "b"]) await new Promise((resolve) => gzip.write(row, resolve));
      await once(gzip.end("63", "hex"), "finish");
      return [zlib.gunzipSync(await consumers.buffer(gzip)).toString(), gzip.bytesWritten];
    },
    async sizedRead() {
      const gunzip = zlib.createGunzip().end(zlib.gzipSync("headpayload"));
      await once(gunzip, "readable");
      return gunzip.read(4);
    },
    async flushAndClose() {
      const deflate = zlib.createDeflateRaw();
      deflate.write("event");
      await new Promise<void>((resolve) => deflate.flush(resolve));
      const text = inflatePrefix(deflate.read());
      await new Promise<void>((resolve) => deflate.close(() => resolve()));
      return [text, deflate.destroyed];
    },
    async backpressure() {
      const gunzip = zlib.createGunzip().end(zlib.gzipSync(Buffer.alloc(4 << 20)));
      await once(gunzip, "readable");
      await new Promise((resolve) => setTimeout(resolve, 1));
      return [gunzip.readableLength < 1 << 20, (await consumers.buffer(gunzip)).length];
    },
    async roundTrip() {
      const chunks = [300_000, 0, 1, 70_000].map((length) => Buffer.from(createBytes(length)));
      const output = Readable.from(chunks).pipe(zlib.createGzip({ level: 0, chunkSize: 100 }));
      return (await consumers.buffer(output.pipe(zlib.createUnzip()))).equals(Buffer.concat(chunks));
    },
  });
}

export function observeStringDecoder(): Promise<Observations> {
  const bytes = new TextEncoder().encode("aé😀?>~");
  const decodeParts = (encoding: BufferEncoding) => (): string[] => {
    const decoder = new StringDecoder(encoding);
    const view = new DataView(bytes.buffer, 2, 3);
    return [
      decoder.write(bytes.subarray(0, 2)) + decoder.write(view) + decoder.end(bytes.subarray(5)),
      decoder.end(bytes.subarray(0, 2)),
      decoder.end(bytes),
      decoder.write("text"),
    ];
  };
  const encodings = ["utf8", "utf16le", "latin1", "hex", "base64", "base64url"] as const;
  return observeAll({
    ...Object.fromEntries(encodings.map((encoding) => [encoding, decodeParts(encoding)])),
    readable: () => Readable.from([bytes], { encoding: "utf8" }).toArray(),
    number: () => catchCode(() => new StringDecoder().write(1 as never)),
  });
}

export function observeStreamAdapters(): Promise<Observations> {
  /** Runs `action` on a source that never yields a chunk. `pull` resolves once a read is pending. */
  async function useIdleSource(
    action: (source: never, pull: Promise<unknown>) => Promise<unknown>,
  ): Promise<unknown[]> {
    const events = new EventEmitter();
    const [pull, cancellation] = [once(events, "pull"), once(events, "cancel")];
    const source = new ReadableStream(
      { pull: () => void events.emit("pull"), cancel: () => void events.emit("cancel", "cancelled") },
      { highWaterMark: 0 },
    );
    const result = await action(source as never, pull).catch((error: Error) => error.name);
    return [result, await cancellation];
  }
  const abortPipeline = (source: Readable, pull: Promise<unknown>): Promise<void> => {
    const controller = new AbortController();
    void pull.then(() => controller.abort());
    return pipeline(source, new Writable(), { signal: controller.signal });
  };
  return observeAll({
    destroy: () =>
      useIdleSource(async (source, pull) => {
        const readable = Readable.fromWeb(source).resume();
        await pull;
        return once(readable.destroy(), "close");
      }),
    abortAdapter: () => useIdleSource((source, pull) => abortPipeline(Readable.fromWeb(source), pull)),
    abortSource: () => useIdleSource(abortPipeline),
    abortWebDestinations: () =>
      Promise.all(
        [
          [new WritableStream()],
          [new TransformStream(), new WritableStream()],
          [new TransformStream(), new Writable()],
        ].map((destinations) => {
          const controller = new AbortController();
          const source = new ReadableStream({ pull: () => controller.abort() }, { highWaterMark: 0 });
          const streams = [source, ...destinations] as unknown as [Readable, Writable];
          return pipeline(...streams, { signal: controller.signal }).catch((error: Error) => error.name);
        }),
      ),
    abortTransform: () =>
      abortPipeline(new TransformStream() as never, Promise.resolve()).catch((error: Error) => error.name),
    tuning: () =>
      [{ memLevel: 9 }, { level: 9, strategy: 3 }, { level: null as never }, { level: NaN }].map((options) =>
        zlib.inflateSync(zlib.deflateSync("text", options)).toString(),
      ),
    async nullChunks() {
      const chunks: unknown[] = [];
      const createSource = (): Readable => ReadableStream.from([1, null, 2]) as never;
      const source = createSource();
      await pipeline(source, new WritableStream({ write: (chunk) => void chunks.push(chunk) }) as never);
      const destination = new Writable({
        objectMode: true,
        write: (_chunk, _encoding, callback) => callback(),
      });
      const errorCode = await pipeline(createSource(), destination).catch(
        (error: { code: string }) => error.code,
      );
      return [chunks, (source as unknown as ReadableStream).locked, errorCode];
    },
    async typedChunks() {
      const gzip = zlib.createGzip();
      gzip.write(Uint16Array.of(1));
      return zlib.gunzipSync(await consumers.buffer(gzip.end(Uint16Array.of(2))));
    },
    async completePipeline() {
      const gzip = zlib.createGzip();
      await promisify(pipelineWithCallback)(new Response("text").body as unknown as Readable, gzip);
      return zlib.gunzipSync(await consumers.buffer(gzip)).toString();
    },
  });
}
