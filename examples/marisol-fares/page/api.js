// The client of the public API. It keeps the guests' tokens and their bookings' ids in the browser. Each has a key of
// its own, so that no tab overwrites what another has stored.

/** @typedef {{ id: string, name: string, token: string }} User */
/** @typedef {{ status: string, reason: string, legs: { flight: string, seat: number }[] }} Booking */
/** @typedef {{ id: string, userId: string, method: string, body?: object, timeMs: number }} BookingRequest */

const RETRY_DELAY_MS = 500;
const ATTEMPT_TIMEOUT_MS = 30_000;
/** The page says that it waits once a request has had no result for this long. */
const DELAY_NOTICE_MS = 2000;
/** A page that loads within this time of a booking or a cancellation repeats it, since it may still be in transit. */
const REPETITION_PERIOD_MS = 60_000;

let delayedCount = 0;

/** @param {number} change */
function countDelayedRequest(change) {
  delayedCount += change;
  document.getElementById("delay")?.toggleAttribute("hidden", delayedCount === 0);
}

/**
 * @param {string} prefix
 * @returns {any[]}
 */
function listStoredValues(prefix) {
  const entries = Object.entries(localStorage).filter(([key]) => key.startsWith(prefix));
  return entries.map(([, text]) => JSON.parse(text));
}

/** @returns {User[]} */
export function listUsers() {
  return listStoredValues("user");
}

/**
 * Returns this browser's guest with `name`, and creates one if there is none.
 * @param {string} name
 * @returns {Promise<User>}
 */
export async function findOrCreateUser(name) {
  const user = listUsers().find((user) => user.name === name) ?? (await callApi("POST", "users", { name }));
  if (!listUsers().some(({ id }) => id === user.id))
    localStorage.setItem(`user:${user.id}`, JSON.stringify(user));
  return user;
}

/**
 * Books or cancels. The request is stored first, so that a reloaded page finds its result.
 * @param {User} user
 * @param {"PUT" | "DELETE"} method
 * @param {string} id
 * @param {object} [body]
 * @returns {Promise<Booking>}
 */
export function changeBooking(user, method, id, body) {
  localStorage.setItem(
    `booking:${id}`,
    JSON.stringify({ id, userId: user.id, method, body, timeMs: Date.now() }),
  );
  return callApi(method, `bookings/${id}`, body, user);
}

/**
 * Returns the confirmed bookings of `user`. The view of seats can lag, so each booking's own state decides.
 * @param {User} user
 */
export async function listBookings(user) {
  /** @type {BookingRequest[]} */
  const requests = listStoredValues("booking:").filter(({ userId }) => userId === user.id);
  /** @type {{ bookingId: string }[]} */
  const seats = await callApi("GET", "seats", undefined, user);
  const ids = new Set([...seats.map(({ bookingId }) => bookingId), ...requests.map(({ id }) => id)]);
  const readBooking = async (/** @type {string} */ id) => {
    const request = requests.find(
      (request) => request.id === id && Date.now() - request.timeMs < REPETITION_PERIOD_MS,
    );
    /** @type {Booking | null} */
    const booking = await callApi(request?.method ?? "GET", `bookings/${id}`, request?.body, user).catch(
      (error) => {
        if (error.cause !== 404) throw error;
        return null;
      },
    );
    if (booking?.status === "confirmed") return [{ id, legs: booking.legs }];
    localStorage.removeItem(`booking:${id}`);
    return [];
  };
  return (await Promise.all([...ids].map(readBooking))).flat();
}

/** @param {User} user */
function removeUser(user) {
  for (const [key, text] of Object.entries(localStorage))
    if (key.startsWith("user") && JSON.parse(text).id === user.id) localStorage.removeItem(key);
}

/**
 * Repeats the request until its result is final. Every route is safe to repeat. An error's `cause` is the status.
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @param {User} [user]
 * @returns {Promise<any>}
 */
export async function callApi(method, path, body, user) {
  const headers = new Headers(user ? { Authorization: `Bearer ${user.token}` } : {});
  let isDelayed = false;
  const timer = setTimeout(() => {
    isDelayed = true;
    countDelayedRequest(1);
  }, DELAY_NOTICE_MS);
  try {
    for (;;) {
      const signal = AbortSignal.timeout(ATTEMPT_TIMEOUT_MS);
      const [status, text] = await fetch(`/api/${path}`, {
        method,
        headers,
        body: JSON.stringify(body),
        signal,
      })
        .then(async (response) => /** @type {const} */ ([response.status, await response.text()]))
        .catch(() => /** @type {const} */ ([503, ""]));
      if (status === 200 || status === 201) return JSON.parse(text);
      if (status === 401 && user) removeUser(user);
      if (![202, 429, 502, 503, 504].includes(status))
        throw new Error(status < 500 ? JSON.parse(text).error : `the server answered ${status}`, {
          cause: status,
        });
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  } finally {
    clearTimeout(timer);
    if (isDelayed) countDelayedRequest(-1);
  }
}
