import { catchError } from "../compatibility/observation.ts";
import { createStream, encode, getBody, readText } from "./support.ts";

export async function applyBackpressure(): Promise<unknown[]> {
  const events: unknown[] = [];
  let count = 0;
  const source = new ReadableStream<number>(
    {
      pull: (controller) => controller.enqueue(count++),
      cancel: (reason) => void events.push(["cancelled", reason]),
    },
    new CountQueuingStrategy({ highWaterMark: 3 }),
  );
  await scheduler.wait(1);
  events.push(count);
  const doubler = new TransformStream<number, number>({
    transform: (value, controller) => controller.enqueue(2 * value),
  });
  const sink = new WritableStream<number>({
    write(value) {
      if (events.push(value) > 3) throw "full";
    },
  });
  events.push(await source.pipeThrough(doubler).pipeTo(sink).catch(String));
  await scheduler.wait(1);
  return events.sort();
}

export async function iterateAndTee(): Promise<unknown[]> {
  const [first, second] = createStream<string>(["a", "b"], true).tee();
  return [
    await Array.fromAsync(first),
    await Array.fromAsync(Reflect.get(ReadableStream, "from").call(ReadableStream, second)),
    await catchError(() => Array.fromAsync(createStream(["a", new RangeError("failure")]))),
    catchError(() => structuredClone(new ReadableStream())),
    [new ReadableStream(), new WritableStream(), new TransformStream()].map(String),
  ];
}

export async function readIntoOwnBuffer(): Promise<unknown[]> {
  const stream = new ReadableStream({
    type: "bytes",
    pull({ byobRequest }) {
      (byobRequest?.view as Uint8Array).set([1, 2]);
      byobRequest?.respond(2);
    },
  });
  const results = [await stream.getReader({ mode: "byob" }).read(new Uint8Array(8), { min: 3 })];
  const reader = getBody(new Response("abcde")).getReader({ mode: "byob" });
  results.push(await reader.read(new Uint8Array(2)), await reader.readAtLeast(3, new Uint8Array(3)));
  return [results.map(({ value }) => value), (await reader.read(new Uint8Array(1))).done];
}

export async function convertText(): Promise<unknown[]> {
  const bytes = [...encode("\ufeffé😀")].map((byte) => Uint8Array.of(byte));
  const decode = (chunks: unknown[], label?: string, options?: TextDecoderOptions): unknown =>
    catchError(() =>
      Array.fromAsync(createStream(chunks).pipeThrough(new TextDecoderStream(label, options))),
    );
  const halves = createStream<string>(["a\ud83d", "\ude00", "", "\ud83d"], true);
  return [
    await decode(bytes),
    await decode(bytes.slice(0, -1)),
    await decode([Uint8Array.of(0xff)], "utf-8", { fatal: true }),
    await decode([Uint8Array.of(0xe9)], "latin1"),
    await readText(halves.pipeThrough(new TextEncoderStream())),
    [new TextDecoderStream("latin1").encoding, new TextEncoderStream().encoding],
  ];
}

export async function compressAndDecompress(): Promise<unknown[]> {
  const text = Array.from({ length: 40_000 }, (_, index) => (index * 7919) % 10_007).join();
  const decompress = (chunks: unknown[], format: CompressionFormat): unknown =>
    catchError(() => readText(createStream(chunks).pipeThrough(new DecompressionStream(format))));
  const observations: unknown[] = [catchError(() => new CompressionStream("zip" as "gzip"))];
  for (const format of ["gzip", "deflate", "deflate-raw"] as const) {
    const bytes = await new Response(
      createStream([text, "", "."]).pipeThrough(new CompressionStream(format)),
    ).bytes();
    observations.push(
      bytes.length < text.length / 2,
      (await decompress([bytes.slice(0, 5), bytes.slice(5)], format)) === `${text}.`,
      await decompress([bytes.slice(0, -9)], format),
      await decompress([await new Blob([bytes, "0"]).bytes()], format),
      await decompress([new Uint8Array(20).fill(255)], format),
    );
  }
  const { readable, writable } = new CompressionStream("gzip");
  const writer = writable.getWriter();
  await writer.write(encode("written before the first read"));
  await writer.close();
  return [
    observations,
    await readText(readable.pipeThrough(new DecompressionStream("gzip"))),
    await decompress([Uint8Array.fromBase64("H4sIAAAAAAAAA8tIzcnJBwCGphA2BQAAAA==")], "gzip"),
  ];
}

export async function passBytesThrough(): Promise<unknown[]> {
  const pass = (stream: IdentityTransformStream, chunks: unknown[]): unknown =>
    catchError(() => readText(createStream(chunks, true).pipeThrough(stream)));
  const { readable, writable } = new IdentityTransformStream();
  const writer = writable.getWriter();
  const write = catchError(() => writer.write(encode("unread")));
  await readable.cancel(new RangeError("cancelled"));
  const aborted = new IdentityTransformStream();
  await aborted.writable.abort(new RangeError("aborted"));
  return [
    await pass(new IdentityTransformStream(), [encode("a"), encode(""), encode("b").buffer, "c"]),
    await pass(new IdentityTransformStream(), [1]),
    ...(await Promise.all([1, 2, 3].map((length) => pass(new FixedLengthStream(length), [encode("ab")])))),
    await write,
    await catchError(() => readText(aborted.readable)),
    new FixedLengthStream(1) instanceof IdentityTransformStream,
    new IdentityTransformStream() instanceof TransformStream,
  ];
}

export function matchUrlPatterns(): unknown[] {
  const pattern = new URLPattern({ pathname: "/flights/:code([A-Z]+\\d+)/seats/:seat?" });
  const match = pattern.exec("https://a.test/flights/MF100/seats/12C?b=1");
  return [
    [match?.pathname.groups, match?.search.input, match?.hostname.input],
    pattern.exec("/flights/MF1/seats", "http://a.test")?.pathname.groups.code,
    [pattern.test("https://a.test/flights/100/seats"), pattern.test("no URL"), pattern.pathname],
    new URLPattern("https://*.a.test/é/*").exec("https://x.y.a.test/é/b/c")?.hostname.groups,
    new URLPattern("/A", "http://a.test", { ignoreCase: true }).test("http://a.test/a"),
    [catchError(() => new URLPattern({ pathname: "/:" })), catchError(() => new URLPattern("/a"))],
    String(pattern),
  ];
}

export async function readLastBlock(): Promise<unknown[]> {
  const createClosedStream = (): ReadableStream =>
    new ReadableStream({
      type: "bytes",
      start(controller) {
        controller.enqueue(encode("123456"));
        controller.close();
      },
    });
  const observations: unknown[] = [];
  for (const usesOption of [false, true])
    for (const stream of [
      createClosedStream(),
      getBody(new Response("123456")),
      createStream(["123", "456"]).pipeThrough(new IdentityTransformStream()),
    ]) {
      const reader = stream.getReader({ mode: "byob" });
      for (const view of [4, 4, 4].map((length) => new Uint8Array(length))) {
        const { done, value } = await (usesOption
          ? reader.read(view, { min: 4 })
          : reader.readAtLeast(4, view));
        observations.push([done, value?.join()]);
      }
    }
  return observations;
}

export async function cancelBranches(): Promise<unknown[]> {
  const reasons: unknown[] = [];
  for (const type of [undefined, "bytes"] as "bytes"[])
    for (const branch of new ReadableStream({ type, cancel: (reason) => void reasons.push(reason) }).tee())
      reasons.push(await branch.cancel(reasons.length));
  const response = new Response(createStream(["a", "b", "c"]));
  await getBody(response.clone()).cancel();
  return [reasons, await response.text()];
}

export function reuseWrittenBuffer(): Promise<unknown[]> {
  const writeLetters = ({ readable, writable }: ReadableWritablePair): ReadableStream => {
    const [writer, buffer] = [writable.getWriter(), new Uint8Array(1)];
    for (const byte of encode("ABC")) void writer.write(buffer.fill(byte));
    void writer.close();
    return readable;
  };
  const streams = [
    writeLetters(new IdentityTransformStream()),
    writeLetters(new FixedLengthStream(3)),
    writeLetters(new CompressionStream("gzip")).pipeThrough(new DecompressionStream("gzip")),
  ];
  return Promise.all(streams.map(readText));
}

export async function closeDuringOwnBufferRead(): Promise<unknown[]> {
  const stream = new ReadableStream({
    type: "bytes",
    pull(controller) {
      controller.enqueue(encode("ab"));
      controller.close();
    },
  });
  const { done, value } = await stream.getReader({ mode: "byob" }).readAtLeast(4, new Uint8Array(4));
  return [done, value];
}
