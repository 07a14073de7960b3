export function encode(text: string): Uint8Array<ArrayBuffer> {
  return new TextEncoder().encode(text);
}

/** Each read pulls one of `chunks`. A string is encoded unless `keepsText` is set, and an error fails the stream. */
export function createStream<T = Uint8Array<ArrayBuffer>>(
  chunks: unknown[],
  keepsText = false,
): ReadableStream<T> {
  const rest = [...chunks];
  return new ReadableStream<T>(
    {
      pull(controller) {
        const chunk = rest.shift();
        if (chunk === undefined) controller.close();
        else if (chunk instanceof Error) controller.error(chunk);
        else controller.enqueue((typeof chunk === "string" && !keepsText ? encode(chunk) : chunk) as T);
      },
    },
    { highWaterMark: 0 },
  );
}

export function readText(body: unknown): Promise<string> {
  return new Response(body as BodyInit).text();
}

export function getBody(message: Request | Response): ReadableStream<Uint8Array<ArrayBuffer>> {
  return message.body as ReadableStream<Uint8Array<ArrayBuffer>>;
}
