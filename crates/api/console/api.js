// Requests to the node that served the page. The token lasts as long as the browser tab.

const TOKEN_KEY = "pindb-token";
const REQUEST_TIMEOUT_MS = 35_000;
const ENTITY_TIMEOUT_MS = 3000;

/** @returns {boolean} */
export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
}

/**
 * Deletes the token and dispatches `signout` on the window.
 * @param {string} reason The message for the sign-in form.
 */
export function signOut(reason) {
  sessionStorage.removeItem(TOKEN_KEY);
  dispatchEvent(new CustomEvent("signout", { detail: reason }));
}

/** The node that serves the page gave no response. */
export class ConnectionError extends Error {}

/** An error response of the API. */
export class ResponseError extends Error {
  /** @param {{code: string, message: string}} error */
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

/**
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {Record<string, string>} [headers]
 * @param {string} [body]
 * @returns {Promise<string>}
 */
async function sendRequest(path, signal, headers = {}, body = undefined) {
  const token = sessionStorage.getItem(TOKEN_KEY) ?? "";
  if (/[^ -~]/.test(token)) {
    const message =
      "The token is invalid: it has a character outside ASCII, such as a curly quote or an invisible space.";
    signOut(message);
    throw new ResponseError({ code: "unauthorized", message });
  }
  const request = new Request(path, {
    method: body === undefined ? "GET" : "POST",
    headers: { Authorization: `Bearer ${token}`, ...headers },
    cache: "no-store",
    body,
  });
  /** @type {(cause: unknown) => never} */
  const throwConnectionError = (cause) => {
    throw new ConnectionError("The node that serves this console does not answer.", { cause });
  };
  const requestSignal = AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]);
  const response = await fetch(request, { signal: requestSignal }).catch(throwConnectionError);
  if (response.ok) return response.text().catch(throwConnectionError);
  const error = (await response.json().catch(() => null))?.error;
  // Only a proxy's error has another form.
  if (!error?.message) throw new ConnectionError(`HTTP status ${response.status}`);
  if (response.status === 401 && !signal.aborted) signOut(error.message);
  throw new ResponseError(error);
}

/**
 * @template T
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {Record<string, string | null>} [parameters] Empty values are omitted.
 * @param {Record<string, string>} [headers]
 * @returns {Promise<T>}
 */
export async function fetchJson(path, signal, parameters = {}, headers = {}) {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(parameters)) if (value) query.set(name, value);
  return JSON.parse(await sendRequest(query.size ? `${path}?${query}` : path, signal, headers));
}

/**
 * @param {EntityKey} key
 * @returns {string}
 */
function formatEntityPath(key) {
  // A browser or a proxy that decodes the path could turn such a segment into another entity's path.
  const unsafePattern = /^\.\.?$|[/\\%]/;
  if (unsafePattern.test(key.class)) throw new Error(`"${key.class}" cannot be a class name`);
  const prefix = `/v1/entities/${encodeURIComponent(key.class)}`;
  if (!unsafePattern.test(key.name)) return `${prefix}/${encodeURIComponent(key.name)}`;
  const bytes = Array.from(new TextEncoder().encode(key.name), (byte) => String.fromCharCode(byte));
  return `${prefix}~base64url/${btoa(bytes.join("")).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "")}`;
}

/**
 * A `JSON.parse` reviver that keeps a number's source text, since a double cannot hold a 64-bit integer.
 * @param {string} _key
 * @param {unknown} value
 * @param {{source?: string}} [context]
 * @returns {unknown}
 */
function preserveDigits(_key, value, context) {
  if (typeof value !== "number") return value;
  if (!context?.source) throw new Error("this browser cannot parse 64-bit integers exactly; use a newer one");
  return { digits: context.source };
}

/**
 * @template {keyof EntityResponses} Route
 * @param {EntityKey} key
 * @param {Route} route
 * @param {AbortSignal} signal
 * @returns {Promise<EntityResponses[Route]>}
 */
export async function fetchEntityJson(key, route, signal) {
  const headers = { "Pindb-Timeout-Ms": String(ENTITY_TIMEOUT_MS) };
  return JSON.parse(await sendRequest(formatEntityPath(key) + route, signal, headers));
}

/**
 * Splits at semicolons outside quotes and comments. Only a trigger has others, and a query cannot create one.
 * @param {string} script
 * @returns {string[]} At least one statement, so that the server reports an empty script.
 */
function splitStatements(script) {
  const comment = /--.*|\/\*[^]*?(?:\*\/|$)/g;
  const statement = new RegExp(`(?:${comment.source}|'[^']*'|"[^"]*"|\`[^\`]*\`|\\[[^\\]]*\\]|[^;])+`, "g");
  const statements = script.match(statement)?.filter((sql) => sql.replace(comment, "").trim());
  return statements?.length ? statements : [script];
}

/**
 * @param {EntityKey} key
 * @param {string} sql
 * @param {number} timeoutMs
 * @param {AbortSignal} signal Stops the query on the owner too.
 * @returns {Promise<SqlResponse>}
 */
export async function runReadOnlySql(key, sql, timeoutMs, signal) {
  const headers = { "Pindb-Timeout-Ms": String(timeoutMs), "Pindb-Cancellable": "true" };
  const body = JSON.stringify({ statements: splitStatements(sql).map((sql) => ({ sql })) });
  return JSON.parse(
    await sendRequest(`${formatEntityPath(key)}/query`, signal, headers, body),
    preserveDigits,
  );
}
