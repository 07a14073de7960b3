// Requests through `fetch`: in browsers, with `ClientConfig.fetch`, and for servers without HTTP/2.
import {
  CONNECT_TIMEOUT_MS,
  type Connection,
  type ConnectionListener,
  type HttpRequest,
  type ResponseHandler,
} from "./connection.ts";
import { createConnectionError } from "./error.ts";

const MAX_PROBE_TIMEOUT_MS = 12_000;

/** A probe includes a name lookup, whose end `fetch` does not report. So its timeout doubles after it has expired. */
function computeProbeTimeoutMs(url: string, failedHandshakeMs: number): number {
  const isIpAddress = /^(\[.*\]|[\d.]+)$/.test(new URL(url).hostname);
  const timeoutMs = isIpAddress ? 0 : Math.min(Math.ceil(2 * failedHandshakeMs), MAX_PROBE_TIMEOUT_MS);
  return Math.max(timeoutMs, CONNECT_TIMEOUT_MS);
}

/** Only a connection that never opened is known to have sent nothing. */
function isConnectFailure(cause: unknown): boolean {
  if (cause instanceof AggregateError) return cause.errors.every(isConnectFailure);
  const { syscall, code = "" } = (cause ?? {}) as { syscall?: string; code?: string };
  return (
    syscall === "connect" || syscall === "getaddrinfo" || /CONNECT_TIMEOUT|CERT|UNABLE_TO_VERIFY/.test(code)
  );
}

export function getCause(error: unknown): unknown {
  return error instanceof Error ? (error.cause ?? error) : String(error);
}

export async function* readTextParts(response: Response): AsyncGenerator<string, void> {
  // The body of another implementation of `fetch` may be no web stream.
  if (!(response.body instanceof ReadableStream)) return void (yield await response.text());
  const reader = (response.body as ReadableStream<Uint8Array>).getReader();
  const decoder = new TextDecoder();
  for (let part = await reader.read(); !part.done; part = await reader.read())
    yield decoder.decode(part.value, { stream: true });
}

export function connectWithFetch(
  url: string,
  listener: ConnectionListener,
  fetchUrl: typeof fetch = fetch,
): void {
  async function fetchResponse(
    { path, headers, body }: HttpRequest,
    handler: ResponseHandler,
    signal: AbortSignal,
  ): Promise<void> {
    const method = body ? "POST" : "GET";
    const response = await fetchUrl(url + path, { method, headers, body, redirect: "manual", signal });
    handler.handleHead(response.status, (name) => response.headers.get(name) ?? undefined);
    for await (const text of readTextParts(response)) handler.handleText(text);
  }

  /** Any status shows that the server is reachable. The path is under `/v1/`, where CORS applies. */
  async function probeServer(): Promise<void> {
    const signal = AbortSignal.timeout(computeProbeTimeoutMs(url, listener.failedHandshakeMs));
    await (await fetchUrl(`${url}/v1/`, { redirect: "manual", signal })).text();
  }

  const connection: Connection = {
    streamLimit: 4096,
    // Each attempt may need a socket, and thousands of new ones time out together.
    defaultMaxConcurrentAttempts: 256,
    isMultiplexed: false,
    sendRequest(request, handler) {
      const controller = new AbortController();
      fetchResponse(request, handler, controller.signal).then(
        () => handler.handleEnd(),
        (error: unknown) => {
          if (controller.signal.aborted) return;
          const cause = getCause(error);
          listener.onClose(cause);
          handler.handleEnd(
            createConnectionError(url, cause, isConnectFailure(cause) ? "not_applied" : "unknown"),
          );
        },
      );
      return () => controller.abort();
    },
    drain() {},
  };
  probeServer().then(
    () => listener.onReady(connection),
    (error: unknown) => listener.onClose(getCause(error)),
  );
}
