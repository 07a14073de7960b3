// tests/applications/stream-server.ts has the routes.

import { catchError } from "../compatibility/observation.ts";
import { createStream, encode, getBody, readText } from "./support.ts";

async function fetchText(url: string, options?: RequestInit): Promise<string> {
  return (await fetch(url, options)).text();
}

/** The server sends each event only after the request for it, so a buffered response would never arrive. */
export async function receiveServerSentEvents(origin: string): Promise<unknown[]> {
  const id = crypto.randomUUID();
  const response = await fetch(`${origin}/open?id=${id}`);
  const reader = getBody(response).pipeThrough(new TextDecoderStream()).getReader();
  const observations: unknown[] = [response.headers.get("content-type")];
  for (const body of ["data: 1\n\n", "data: é\n\n"]) {
    await fetchText(`${origin}/write?id=${id}`, { method: "POST", body });
    observations.push((await reader.read()).value);
  }
  await reader.cancel();
  return [...observations, await fetchText(`${origin}/await-close?id=${id}`)];
}

export async function abortDuringBody(origin: string): Promise<unknown[]> {
  const observations: unknown[] = [];
  for (const read of [
    (response: Response) => response.text(),
    (response: Response) => getBody(response).getReader().read(),
  ]) {
    const [id, controller] = [crypto.randomUUID(), new AbortController()];
    const response = await fetch(`${origin}/open?id=${id}`, { signal: controller.signal });
    const result = catchError(() => read(response));
    await scheduler.wait(1);
    controller.abort();
    observations.push(await result, await fetchText(`${origin}/await-close?id=${id}`));
  }
  return observations;
}

export async function failOnTruncatedResponse(origin: string): Promise<unknown[]> {
  const observations: unknown[] = [];
  for (const read of [
    (response: Response) => response.text(),
    (response: Response) => Array.fromAsync(getBody(response)),
  ]) {
    const id = crypto.randomUUID();
    const response = await fetch(`${origin}/open?id=${id}`);
    await fetchText(`${origin}/write?id=${id}`, { method: "POST", body: "partial" });
    await fetchText(`${origin}/destroy?id=${id}`);
    observations.push(await read(response).then(String, () => "fails"));
  }
  return observations;
}

/** The body is larger than `javascript.max_fetch_response_mib`. */
export async function downloadWithBackpressure(origin: string): Promise<unknown[]> {
  const [id, totalBytes] = [crypto.randomUUID(), 96 << 20];
  const response = await fetch(`${origin}/download?id=${id}&length=${totalBytes}`);
  const sentBytes = Number(await fetchText(`${origin}/await-stall?id=${id}`));
  let receivedBytes = 0;
  for await (const chunk of getBody(response)) receivedBytes += chunk.length;
  return [sentBytes < totalBytes, receivedBytes];
}

export async function uploadStreams(origin: string): Promise<unknown[]> {
  const upload = (body: BodyInit): unknown =>
    catchError(() => fetchText(`${origin}/echo`, { method: "POST", body }));
  const form = new FormData();
  form.set("file", new File(["content"], "a.txt"));
  const echo = await fetch(`${origin}/mirror`, { method: "POST", body: form });
  return [
    await upload(createStream(["a", "", "b"])),
    await upload(createStream(["ab"]).pipeThrough(new FixedLengthStream(2))),
    await upload(new Blob(["blob"], { type: "a/b" })),
    await upload(getBody(await fetch(`${origin}/download?length=3`))),
    await ((await echo.formData()).get("file") as File).text(),
  ];
}

/** The server has answered, and has sent back the first chunk, before the second one exists. */
export async function streamInBothDirections(origin: string): Promise<unknown[]> {
  const { readable, writable } = new TransformStream<Uint8Array, Uint8Array>();
  const writer = writable.getWriter();
  void writer.write(encode("first"));
  const body = getBody(await fetch(`${origin}/mirror`, { method: "POST", body: readable }));
  const reader = body.getReader();
  const firstChunk = (await reader.read()).value;
  await writer.write(encode("second"));
  await writer.close();
  const secondChunk = (await reader.read()).value;
  return [await readText(firstChunk), await readText(secondChunk), (await reader.read()).done];
}

export async function cloneStreamedResponse(origin: string): Promise<unknown[]> {
  const response = await fetch(`${origin}/download?length=${3 << 20}`);
  const copy = response.clone();
  return [(await response.bytes()).length, (await copy.blob()).size, copy.url === response.url];
}

export async function decodeResponses(origin: string): Promise<unknown[]> {
  const queries = ["gzip", "br"].flatMap((encoding) =>
    ["", "&chunked", "&truncated"].map((rest) => encoding + rest),
  );
  const countCharacters = (query: string, method: string): Promise<unknown> =>
    fetchText(`${origin}/compressed?encoding=${query}`, { method }).then(
      ({ length }) => length,
      () => "fails",
    );
  return Promise.all([
    ...queries.map((query) => countCharacters(query, "GET")),
    countCharacters("gzip", "HEAD"),
  ]);
}

export async function replaceConnectionHeaders(origin: string): Promise<unknown[]> {
  const names = ["host", "connection", "keep-alive", "te", "trailer", "cache-control", "pragma"];
  const listHeaders = async (path: string, options: RequestInit): Promise<unknown[]> => {
    const headers = JSON.parse(await fetchText(origin + path, options)) as Record<string, string>;
    return names.map((name) => headers[name]);
  };
  const headers = names.map((name): [string, string] => [name, "forwarded"]);
  return [
    await listHeaders("/headers", { headers }),
    await listHeaders("/redirect?status=302&location=/headers", { headers }),
    await listHeaders("/headers", { cache: "no-store" }),
    await listHeaders("/headers", { cache: "no-cache" }),
    await listHeaders("/headers", { cache: "no-store", headers }),
  ];
}

export async function redirectUploads(origin: string): Promise<unknown[]> {
  const upload = (method: string, status: number, body: BodyInit | null, location = "/echo"): unknown =>
    catchError(async () => {
      const url = `${origin}/redirect?${new URLSearchParams({ status: `${status}`, location })}`;
      return (await fetch(url, { method, body })).status;
    });
  const observations: unknown[] = [];
  for (const status of [301, 302, 303, 307, 308])
    for (const method of ["POST", "PUT"])
      observations.push(
        await upload(method, status, createStream(["row"])),
        await upload(method, status, "row"),
      );
  return [
    observations,
    await upload("POST", 301, new Response("buffered").body),
    await upload("POST", 303, createStream(["row"]), "/redirect?status=302&location=/echo"),
    await upload("POST", 307, createStream(["row"]), ""),
    await upload("GET", 302, null, "http://["),
    await catchError(async () => {
      const url = `${origin}/redirect?status=302&location=/echo`;
      return (await fetch(url, new Request(url, { method: "POST", body: "row" }))).status;
    }),
  ];
}

export async function keepResponseEncoding(origin: string): Promise<unknown[]> {
  const url = `${origin}/compressed?encoding=gzip`;
  const createOptions = (encodeResponseBody: string): RequestInit => ({ encodeResponseBody }) as RequestInit;
  const response = await fetch(url, createOptions("manual"));
  return [
    [response.headers.get("content-encoding"), response.headers.get("content-length")],
    (await response.bytes()).length,
    (await (await fetch(url, new Request(url, createOptions("manual")))).bytes()).length,
    (await fetchText(url, createOptions("automatic"))).length,
    catchError(() => new Request(url, createOptions("other"))),
  ];
}
