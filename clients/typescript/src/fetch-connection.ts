// Requests through `fetch`: in browsers, with `ClientConfig.fetch`, and for servers without HTTP/2.
import { CONNECT_TIMEOUT_MS, type Connection, type ConnectionListener } from "./connection.ts";
import { createConnectionError } from "./error.ts";
import { createTimeoutHeader, type Request, type Response } from "./request.ts";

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

function getCause(error: unknown): unknown {
  return error instanceof Error ? (error.cause ?? error) : String(error);
}

async function readText(response: globalThis.Response, recordProgress: (byteCount: number) => void): Promise<string> {
  // The body of another implementation of `fetch` may be no web stream.
  if (!(response.body instanceof ReadableStream)) return response.text();
  const reader = (response.body as ReadableStream<Uint8Array>).getReader();
  const decoder = new TextDecoder();
  let text = "";
  for (let part = await reader.read(); !part.done; part = await reader.read()) {
    text += decoder.decode(part.value, { stream: true });
    recordProgress(part.value.length);
  }
  return text + decoder.decode();
}

export function connectWithFetch(
  url: string,
  listener: ConnectionListener,
  fetchUrl: typeof fetch = fetch,
): void {
  async function fetchResponse(
    request: Request,
    remainingMs: number,
    signal: AbortSignal,
    recordProgress: (byteCount: number) => void,
  ): Promise<Response> {
    const { path, body, idempotencyKey } = request;
    const headers = Object.fromEntries([...request.headers, createTimeoutHeader(remainingMs)]);
    if (idempotencyKey) headers["idempotency-key"] = idempotencyKey;
    const method = body ? "POST" : "GET";
    const response = await fetchUrl(url + path, { method, headers, body, redirect: "manual", signal });
    return {
      status: response.status,
      headers: response.headers,
      body: await readText(response, recordProgress),
    };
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
    sendRequest(request, remainingMs, handleResult, recordProgress) {
      const controller = new AbortController();
      fetchResponse(request, remainingMs, controller.signal, recordProgress).then(
        handleResult,
        (error: unknown) => {
          if (controller.signal.aborted) return;
          const cause = getCause(error);
          listener.onClose(cause);
          handleResult(
            createConnectionError(url, cause, isConnectFailure(cause) ? "not_applied" : "unknown"),
          );
        },
      );
      return () => controller.abort();
    },
    // There are no pings, so only the next probe shows whether the server is silent.
    recordTimeout: () => listener.onClose(),
  };
  probeServer().then(
    () => listener.onReady(connection),
    (error: unknown) => listener.onClose(getCause(error)),
  );
}
