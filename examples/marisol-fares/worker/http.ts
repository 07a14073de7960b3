// Errors and request bodies of the public API.

const MAX_BODY_BYTES = 4_096;

/** A failure whose message the user may see. */
export class HttpError extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

/** Runs `parse`, and gives its exception the status 400. */
export function parseInput<T>(parse: () => T): T {
  try {
    return parse();
  } catch (error) {
    throw new HttpError(400, (error as Error).message);
  }
}

/** The strings of a body become the names of entities, and SQL text. */
function checkJsonValue(key: string, value: unknown): unknown {
  if (typeof value === "string" && /[\p{Cc}\p{Cs}]/u.test(value))
    throw new TypeError(`${key} must have no control characters or unpaired surrogates`);
  return value;
}

export async function readJsonObject<T>(request: Request): Promise<Partial<T>> {
  const length = request.headers.get("Content-Length");
  if (length === null) throw new HttpError(411, "the request needs a Content-Length header");
  if (Number(length) > MAX_BODY_BYTES) throw new HttpError(413, `the body exceeds ${MAX_BODY_BYTES} bytes`);
  const text = await request.text();
  const body: unknown = parseInput(() => JSON.parse(text, checkJsonValue));
  if (typeof body !== "object" || body === null) throw new HttpError(400, "the body must be a JSON object");
  return body;
}
