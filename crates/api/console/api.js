// Requests to the node that served the page. The token lasts as long as the browser tab.

const TOKEN_KEY = "pindb-token";
const REQUEST_TIMEOUT_MS = 35_000;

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

/**
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {string} [body]
 * @returns {Promise<string>}
 */
async function sendRequest(path, signal, body) {
  const response = await fetch(path, {
    method: body === undefined ? "GET" : "POST",
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    cache: "no-store",
    signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
    body,
  });
  if (response.ok) return response.text();
  // An error of a proxy is not JSON.
  const message =
    (await response.json().catch(() => null))?.error?.message ?? `HTTP status ${response.status}`;
  if (response.status === 401 && !signal.aborted) signOut(message);
  throw new Error(message);
}

/**
 * @template T
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {Record<string, string | null>} [parameters] Empty values are omitted.
 * @returns {Promise<T>}
 */
export async function fetchJson(path, signal, parameters = {}) {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(parameters)) if (value) query.set(name, value);
  return JSON.parse(await sendRequest(query.size ? `${path}?${query}` : path, signal));
}

/**
 * @param {EntityKey} key
 * @returns {string}
 */
export function formatEntityPath(key) {
  const segments = [key.class, key.name];
  // A browser removes these path segments even if they are percent-encoded, which would select another entity.
  const dotSegment = segments.find((segment) => segment === "." || segment === "..");
  if (dotSegment) throw new Error(`a browser cannot send the name "${dotSegment}" in a URL path`);
  return `/v1/entities/${segments.map(encodeURIComponent).join("/")}`;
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
 * @param {EntityKey} key
 * @param {string} sql
 * @param {AbortSignal} signal
 * @returns {Promise<SqlResponse>}
 */
export async function runReadOnlySql(key, sql, signal) {
  const body = JSON.stringify({ statements: [{ sql }] });
  return JSON.parse(await sendRequest(`${formatEntityPath(key)}/query`, signal, body), preserveDigits);
}
