import { catchError } from "../compatibility/observation.ts";
import { createStream, encode, getBody, readText } from "./support.ts";

async function describeForm(form: FormData): Promise<unknown[]> {
  const describeEntry = async ([name, value]: [string, string | File]): Promise<unknown> =>
    typeof value === "string" ? [name, value] : [name, value.name, value.type, await value.bytes()];
  return Promise.all([...form].map(describeEntry));
}

function parseForm(body: BodyInit, type: string): unknown {
  return catchError(() =>
    new Response(body, { headers: { "content-type": type } }).formData().then(describeForm),
  );
}

export async function useBlobs(): Promise<unknown[]> {
  const bytes = Uint8Array.of(97, 98);
  const blob = new Blob([bytes, "é", new Blob(["c"]), bytes.buffer], { type: "Text/Plain" });
  bytes.fill(0);
  (await blob.bytes()).fill(0);
  const file = new File([blob], "a.txt", { lastModified: 5 });
  const response = new Response(blob);
  return [
    [blob.size, blob.type, await blob.text(), await readText(blob.stream()), await readText(blob)],
    [await blob.slice(1, -2, "a/b").arrayBuffer(), blob.slice(9).size, blob.slice().type],
    [file.name, file.lastModified, file.type, file instanceof Blob, String(file)],
    [response.headers.get("content-type"), (await response.blob()).type],
    [...new Response(file).headers],
  ];
}

export async function sendForms(): Promise<unknown[]> {
  const form = new FormData();
  for (const name of ["a", "b", "a", "c"]) form.append(name, `${name}\r\n--é`);
  form.set("a", "1");
  form.delete("c");
  form.append("file", new Blob([Uint8Array.of(0, 255, 13, 10)], { type: "a/b" }), "é.bin");
  form.append("empty", new File([], "empty"));
  form.append('quote"\n', "");
  const request = new Request("http://a.test", { method: "POST", body: form });
  const boundary = request.headers.get("content-type")?.split("boundary=")[1] as string;
  return [
    [form.get("a"), form.getAll("c"), form.has("b"), [...form.keys()]],
    (await request.clone().text()).replaceAll(boundary, "BOUNDARY"),
    await describeForm(await request.formData()),
    await describeForm(await new Response(new FormData()).formData()),
  ];
}

export async function parseForms(): Promise<unknown[]> {
  const part = '--b\r\ncontent-disposition: form-data; name="a"';
  const type = 'Multipart/Form-Data; charset=utf-8; boundary="b"';
  return [
    await parseForm("a=1+2&a=%C3%A9&b", "application/x-www-form-urlencoded; charset=UTF-8"),
    await parseForm(
      `preamble\r\n${part}\r\n\r\n1\r\n${part}; filename=""\r\n\r\n\r\n--b--\r\nepilogue`,
      type,
    ),
    await parseForm(`${part}; filename="a;b\\"c"\r\nContent-Type: text/csv\r\n\r\n--\r\n--b--`, type),
    await parseForm(`${part}\r\n\r\ntruncated`, type),
    await parseForm("--b\r\ncontent-type: a/b\r\n\r\n1\r\n--b--", type),
    await parseForm("", "multipart/form-data"),
    await parseForm("{}", "application/json"),
  ];
}

export async function parseDispositions(): Promise<unknown[]> {
  const parsePart = (parameters: string, content = "\xff\xd8"): unknown => {
    const body = `--=_1.2\r\nContent-Disposition: form-data; ${parameters}\r\n\r\n${content}\r\n--=_1.2--`;
    const bytes = Uint8Array.from(body, (character) => character.charCodeAt(0));
    return parseForm(bytes, "multipart/form-data ; boundary==_1.2");
  };
  const form = new FormData();
  for (const name of ["domain\\user", "a;filename=b", "a\\\\b"]) form.append(name, "1");
  form.append("file", new File(["1"], "C:\\a; name=b"));
  form.append("unnamed", new Blob(["1"]));
  return [
    await parsePart('name="scan"; filename="re\xe7u.jpg"'),
    await parsePart('filename="b";name = "a\\b\\\\c\\"d";'),
    await parsePart('name="a"; name="b"', "\xef\xbb\xbftext"),
    await parsePart('name="a'),
    await parseForm("a=%E7", "application/x-www-form-urlencoded; charset=latin1"),
    await describeForm(await new Response(form).formData()),
  ];
}

export async function streamBodies(): Promise<unknown[]> {
  const response = new Response(createStream(["[1,", "2]"]));
  const copy = response.clone();
  const request = new Request("http://a.test", { method: "POST", body: createStream(["a", "b"]) });
  const moved = new Request(request);
  async function* generate(): AsyncGenerator<unknown> {
    yield* [encode("a"), encode("b")];
  }
  return [
    [[...response.headers], await response.json(), response.bodyUsed, copy.bodyUsed, await copy.text()],
    [await moved.text(), await catchError(() => request.text())],
    await catchError(() => readText(createStream(["a", new RangeError("failure")]))),
    await catchError(() => readText(createStream(["text"], true))),
    await catchError(() => readText(createStream([1]))),
    await catchError(() => readText(generate())),
    catchError(() => new Response(createStream([]), { status: 204 })),
  ];
}

export async function trackBodyUse(): Promise<unknown[]> {
  const [read, wrapped, locked, consumed] = ["a", "b", "c", "d"].map((text) => new Response(text));
  const reader = getBody(read).getReader();
  const states: unknown[] = [read.bodyUsed, (await reader.read()).value, read.bodyUsed];
  reader.releaseLock();
  const wrapper = new Response(wrapped.body, wrapped);
  const lock = getBody(locked).getReader();
  states.push(await catchError(() => locked.text()));
  lock.releaseLock();
  await consumed.text();
  return [
    states,
    [await catchError(() => read.text()), catchError(() => new Response(read.body))],
    [await wrapper.text(), wrapped.bodyUsed, await catchError(() => wrapped.text())],
    [await locked.text(), consumed.body instanceof ReadableStream, getBody(consumed).locked],
    [
      new Response().body,
      await new Response("").body
        ?.getReader()
        .read()
        .then(({ done }) => done),
    ],
  ];
}
