// Inputs that the generic arguments do not reach: options, formats and limits.

export type Expression = [name: string, evaluate: () => unknown];

const DATE_TEXTS = [
  ...[
    "2027-03-05",
    "2027-03-05T10:00",
    "2027-03-05 10:00:00",
    "2027-03-05 10:00:00.123456+02",
    "2027-3-5",
    "2027-02-30",
  ],
  ...[
    "2027-13-01",
    "2027-03-32",
    "2027-03-05T24:00:00Z",
    "2027-03-05T25:00:00Z",
    "2027-03-05T10:00:00+0530",
    "2027/03/05",
  ],
  ...[
    "3/5/2027",
    "13/5/2027",
    "3/5/27",
    "3/5/2027, 3:04:05 PM",
    "3/5/2027, 12:04:05 AM",
    "3/5/2027, 12:04:05 PM",
    "05.03.2027",
    "20270305",
    "2027",
  ],
  ...[
    "March 5, 2027",
    "5 Mar 2027 10:00 EST",
    "Fri, 05 Mar 2027 10:00:00 GMT",
    "Mar 2027",
    "Mar 5",
    "March 5th, 2027",
  ],
  ...[
    "Fri Mar 05 2027 10:00:00 GMT+0100 (CET)",
    "10:00",
    "seat 1",
    " 2027-03-05 ",
    "2027-03-05t10:00:00z",
    "05-Mar-2027",
  ],
  ...[
    "2027-03-05T10:00:00.1Z",
    "2027-03-05 10:00 UTC",
    "2027-03-05T10",
    "2027-03-05T10:00:60Z",
    "2027-03-00",
    "1814448600123",
    "2027-03-05 3:04 pm",
  ],
];

function createCloneInputs(): unknown[] {
  const { buffer } = Uint8Array.of(1, 2, 3, 4);
  return [
    Object.assign([], { 2: 1, extra: 2 }),
    new Uint8Array(buffer, 1, 2),
    Object("a"),
    new DOMException("a", "AbortError"),
    Object.assign(new Error("a", { cause: [1] }), { code: 2 }),
    new (class {
      field = 1;
    })(),
    new URL("http://a.test"),
    new Headers({ a: "1" }),
    new AbortController(),
    new TextEncoder(),
    new Event("a"),
  ];
}

function inspectClone(value: unknown): unknown[] {
  const { buffer, cause, code } = value as Record<string, unknown>;
  return [
    value,
    Object.keys(value as object)
      .filter((key) => key !== "stack")
      .sort(),
    buffer,
    cause,
    code,
    value instanceof DOMException,
  ];
}

export function listExpressions(ctx: DurableObjectState): Expression[] {
  const applyToEach = (name: string, inputs: unknown[], evaluate: (input: never) => unknown): Expression[] =>
    inputs.map((input, index) => [
      `${name} ${index} ${name.includes("clone") ? "" : JSON.stringify(input)}`,
      () => evaluate(input as never),
    ]);
  const { kv } = ctx.storage;
  for (const key of ["1", "10", "2", "a", "null"]) kv.put(key, 0);
  return [
    ...applyToEach("Date.parse", DATE_TEXTS, Date.parse),
    ...applyToEach(
      "list",
      ["start", "startAfter", "end", "prefix", "limit", "reverse"].flatMap((name) =>
        [null, 1, 2.5, "2", "", true].map((value) => ({ [name]: value })),
      ),
      (options) => ctx.storage.list(options),
    ),
    ...applyToEach("clone", createCloneInputs(), (value) => inspectClone(structuredClone(value))),
    ...applyToEach("stored clone", createCloneInputs(), (value) => {
      kv.put("clone", value);
      return inspectClone(kv.get("clone"));
    }),
    ...applyToEach("transfer", [new ArrayBuffer(2)], (buffer: ArrayBuffer) => [
      structuredClone(buffer, { transfer: [buffer] }),
      buffer.byteLength,
    ]),
    ...applyToEach("status", [...Array(601).keys(), "201", 200.5, null], (status) => [
      new Response(null, { status }),
    ]),
    ...applyToEach("status with a body", [204, 205, 304], (status) => new Response("a", { status })),
    ...applyToEach(
      "request URL",
      ["http://A.test", "http://a.test/b/../c d#e", "/a"],
      (url) => new Request(url).url,
    ),
    ...applyToEach(
      "request",
      [
        { method: "patch" },
        { method: "a" },
        { method: null },
        { redirect: "manual" },
        { redirect: "a" },
        { cache: "no-store" },
        { cf: { a: 1 } },
        { headers: null },
        { signal: 1 },
      ],
      (options) => {
        const request = new Request("http://a.test/", options);
        return [request, request.redirect, request.cache, Reflect.get(request, "cf")];
      },
    ),
    ...applyToEach("header", ["\u00a0a\u00a0", "\ta\n", "a\u0001"], (value) => new Headers({ name: value })),
    ...applyToEach(
      "close",
      [999, 1000, 1001, 1004, 1005, 1006, 1014, 1015, 1016, 2999, 3000, 4999, 5000, "1000"],
      (code) => {
        const socket = new WebSocketPair()[1];
        socket.accept();
        socket.close(code);
        return socket.readyState;
      },
    ),
    ...applyToEach("decode", ["utf-16le", "utf-16be", "ascii", "shift_jis"], (label) =>
      new TextDecoder(label).decode(Uint8Array.of(0x82, 0xa0, 0x41, 0)),
    ),
    ["time origin", () => Math.abs(performance.timeOrigin + performance.now() - Date.now()) < 60_000],
    ["random floats", () => crypto.getRandomValues(new Float32Array(1) as never) && 0],
    ["body chunks", () => Array.fromAsync(new Response("ab").body as unknown as AsyncIterable<unknown>)],
    [
      "deletion while iterating",
      () => {
        const parameters = new URLSearchParams("a=1&b=2&c=3");
        for (const [name] of parameters) parameters.delete(name);
        return parameters;
      },
    ],
  ];
}
