// The client of the public API. It keeps the user's token in the browser.

const RETRY_DELAY_MS = 500;

/** @returns {{ name: string, token: string } | null} */
export function getUser() {
  return JSON.parse(localStorage.getItem("user") ?? "null");
}

/** @param {string} name */
export async function createUser(name) {
  localStorage.setItem("user", JSON.stringify(await callApi("POST", "users", { name })));
}

/**
 * Repeats the request until its result is final. Every route is safe to repeat.
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<any>}
 */
export async function callApi(method, path, body) {
  const user = getUser();
  const headers = new Headers(user ? { Authorization: `Bearer ${user.token}` } : {});
  for (;;) {
    const [status, text] = await fetch(`/api/${path}`, { method, headers, body: JSON.stringify(body) })
      .then(async (response) => /** @type {const} */ ([response.status, await response.text()]))
      .catch(() => /** @type {const} */ ([503, ""]));
    if (status === 200 || status === 201) return JSON.parse(text);
    if (status === 401) localStorage.removeItem("user");
    if (![202, 429, 502, 503, 504].includes(status))
      throw new Error(status < 500 ? JSON.parse(text).error : `the server answered ${status}`);
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
  }
}
