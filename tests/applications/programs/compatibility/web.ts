import { catchError, createCloneableValues } from "./observation.ts";

export function parseUrls(): unknown[] {
  const url = new URL("../b c?x=1&y=é&x=2#top", "https://user:pw@EXAMPLE.test:443/a/z/");
  const before = [
    url.href,
    url.origin,
    url.host,
    url.port,
    url.pathname,
    url.search,
    url.searchParams.getAll("x"),
  ];
  url.searchParams.set("x", "a b&c");
  url.port = "8080";
  url.hash = "";
  const parameters = new URLSearchParams({ b: "1", a: "+" });
  parameters.append("b", "0");
  parameters.sort();
  parameters.delete("b", "1");
  return [
    before,
    JSON.stringify(url),
    String(parameters),
    parameters.size,
    [...new URLSearchParams("?a=%ff&b")],
    URL.canParse("/a"),
    catchError(() => new URL("a")),
  ];
}

export function encodeText(): unknown[] {
  const bytes = new TextEncoder().encode("\ufeffé😀\ud800");
  const decoder = new TextDecoder();
  return [
    bytes,
    [decoder.decode(bytes.subarray(0, 6), { stream: true }), decoder.decode(bytes.subarray(6))],
    new TextDecoder("latin1").decode(Uint8Array.of(0xe9)),
    catchError(() => new TextDecoder("utf-8", { fatal: true }).decode(Uint8Array.of(0xff))),
    catchError(() => new TextDecoder("absent")),
    new TextEncoder().encodeInto("aé😀", new Uint8Array(5)),
    [btoa("é"), atob("6Q==")],
  ];
}

export async function useCrypto(): Promise<unknown[]> {
  const data = new TextEncoder().encode("data");
  const key = await crypto.subtle.importKey("raw", data, { name: "HMAC", hash: "SHA-256" }, false, [
    "sign",
    "verify",
  ]);
  const signature = await crypto.subtle.sign("HMAC", key, data);
  return [
    await Promise.all(
      ["SHA-1", "sha-256", "SHA-384", "SHA-512"].map((hash) => crypto.subtle.digest(hash, data)),
    ),
    [
      signature,
      await crypto.subtle.verify("HMAC", key, signature, data),
      await crypto.subtle.verify("HMAC", key, data, data),
    ],
    await catchError(() => crypto.subtle.exportKey("raw", key)),
    await catchError(() => crypto.subtle.digest("absent", data)),
    /^[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/.test(crypto.randomUUID()),
    new Set(crypto.getRandomValues(new BigUint64Array(8))).size,
  ];
}

export async function buildHttpMessages(): Promise<unknown[]> {
  const headers = new Headers([
    ["B", " 1 "],
    ["a", "2"],
    ["b", "3"],
    ["Set-Cookie", "x"],
    ["Set-Cookie", "y"],
  ]);
  const request = new Request("http://a.test", { method: "POST", body: new URLSearchParams({ a: "b c" }) });
  const response = new Response("é", { status: 404 });
  return [
    [
      [...headers],
      headers.get("B"),
      catchError(() => headers.set("a", "1\r\nb: 2")),
      catchError(() => headers.set("a b", "1")),
    ],
    [request.url, [...request.headers], await request.clone().text(), request.bodyUsed],
    [
      response.ok,
      [...response.headers],
      await response.arrayBuffer(),
      await catchError(() => response.text()),
    ],
    [
      catchError(() => new Request("http://a.test", { body: "a" })),
      catchError(() => new Response("", { status: 99 })),
    ],
  ];
}

export async function runTimers(): Promise<unknown[]> {
  const events: unknown[] = [];
  clearTimeout(setTimeout(() => events.push("cancelled")));
  queueMicrotask(() => events.push("microtask"));
  await new Promise((resolve) => setTimeout((value: string) => resolve(events.push(value)), 1, "timeout"));
  await new Promise((resolve) => {
    const timerId = setInterval(() => events.push("interval") === 5 && resolve(clearInterval(timerId)), 1);
  });
  const signal = AbortSignal.any([new AbortController().signal, AbortSignal.timeout(5)]);
  await new Promise((resolve) => signal.addEventListener("abort", resolve));
  return [events, catchError(() => signal.throwIfAborted())];
}

export function cloneValues(): unknown[] {
  return [
    structuredClone(createCloneableValues()),
    structuredClone(JSON.parse('{"__proto__": 1}')),
    ...[Symbol(), Promise.resolve(), new WeakMap()].map((value) => catchError(() => structuredClone(value))),
  ];
}
