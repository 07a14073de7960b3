// The search, the booking form and the list of the user's seats. Text enters the page only through `textContent`.

import { callApi, changeBooking, findOrCreateUser, listBookings, listUsers } from "./api.js";
import { SeatMap } from "./seat-map.js";

/** @typedef {{ flight: string, departure: string, fareClass: string, priceCents: number, remainingCount: number }} Offer */

/** @type {Record<string, string>} */
const REFUSAL_MESSAGES = {
  taken: "the seat is taken",
  fare_unavailable: "the fare is sold out",
  price_changed: "the price has changed",
};
/** Exceeds the staleness of a search, so that a refresh includes the change that caused it. */
const REFRESH_DELAY_MS = 1500;
const priceFormat = new Intl.NumberFormat("en", { style: "currency", currency: "EUR" });

const getElement = (/** @type {string} */ id) => /** @type {HTMLElement} */ (document.getElementById(id));
const getInput = (/** @type {string} */ id) => /** @type {HTMLInputElement} */ (getElement(id));

/** @type {Offer | undefined} */
let selectedOffer;
/** @type {{ route: string, date: string } | undefined} */
let shownSearch;
/** @type {typeof shownSearch} */
let latestSearch;
let shownOffersJson = "";
let isRefreshPending = false;
let isBooking = false;
let searchCount = 0;
let shownLoadNumber = 0;

const seatMap = new SeatMap(
  getElement("seat-map"),
  getElement("connection"),
  renderBookingForm,
  (lostSeat) => {
    if (lostSeat !== null && !isBooking) addNotice(`Another traveller has taken seat ${lostSeat}.`);
    scheduleRefresh();
  },
);

/** @param {string} text */
function showNotice(text) {
  getElement("notice").textContent = text;
}

/** @param {string} text */
function addNotice(text) {
  showNotice(`${getElement("notice").textContent} ${text}`.trim());
}

/**
 * Returns an event listener that runs `action`, and shows its failure.
 * @param {() => unknown} action
 */
function createListener(action) {
  return async (/** @type {Event} */ event) => {
    event.preventDefault();
    showNotice("");
    try {
      await action();
    } catch (error) {
      showNotice(`Failed: ${/** @type {Error} */ (error).message}`);
    }
    renderBookingForm();
  };
}

/**
 * @param {string} templateId
 * @param {string[]} texts The texts of the row's first cells.
 * @param {(button: HTMLButtonElement) => unknown} action Runs at a click on the row's button.
 */
function createRow(templateId, texts, action) {
  const row = document.importNode(/** @type {HTMLTemplateElement} */ (getElement(templateId)).content, true);
  const cells = row.querySelectorAll(".row > *");
  for (const [index, text] of texts.entries()) cells[index].textContent = text;
  const button = row.querySelector("button");
  button?.addEventListener(
    "click",
    createListener(() => action(button)),
  );
  return row;
}

function renderBookingForm() {
  const [seat, button] = [seatMap.selectedSeat, getElement("book")];
  button.toggleAttribute("disabled", isBooking || seat === null);
  if (isBooking) button.textContent = "Booking…";
  else if (seat === null || selectedOffer === undefined) button.textContent = "Select a seat";
  else button.textContent = `Book seat ${seat} for ${priceFormat.format(selectedOffer.priceCents / 100)}`;
}

/**
 * A cancelled row stays, so that no other row moves under the pointer.
 * @param {import("./api.js").User} user
 * @param {string} bookingId
 * @param {{ flight: string, seat: number }[]} legs
 */
function addBookingRow(user, bookingId, legs) {
  if (document.getElementById(`booking-${bookingId}`)) return;
  const text = legs.map(({ flight, seat }) => `${flight}, seat ${seat}`).join("; ");
  const row = createRow("seat-template", [text, user.name], async (button) => {
    [button.disabled, button.textContent] = [true, "Cancelling…"];
    await changeBooking(user, "DELETE", bookingId).catch((error) => {
      [button.disabled, button.textContent] = [false, "Cancel"];
      throw error;
    });
    button.textContent = "Cancelled";
    showNotice("The booking is cancelled.");
    scheduleRefresh();
  });
  row.firstElementChild?.setAttribute("id", `booking-${bookingId}`);
  getElement("seats").append(row);
}

function searchFlights() {
  const route = `${getInput("origin").value.trim()}-${getInput("destination").value.trim()}`.toUpperCase();
  return loadOffers({ route, date: getInput("date").value });
}

function scheduleRefresh() {
  if (isRefreshPending) return;
  isRefreshPending = true;
  setTimeout(() => {
    isRefreshPending = false;
    // A failed refresh leaves the earlier offers, and a booking checks their price.
    if (latestSearch) loadOffers(latestSearch).then(renderBookingForm, () => {});
  }, REFRESH_DELAY_MS);
}

/**
 * Shows the offers of `search`. If it is the shown one, the selected fare stays selected, and its changes are announced.
 * @param {{ route: string, date: string }} search
 */
async function loadOffers(search) {
  const { route, date } = search;
  const loadNumber = ++searchCount;
  latestSearch = search;
  /** @type {Offer[]} */
  const offers = await callApi("GET", `routes/${encodeURIComponent(route)}/offers?date=${date}`);
  const offersJson = JSON.stringify([search, offers]);
  if (search !== latestSearch || loadNumber < shownLoadNumber) return;
  shownLoadNumber = loadNumber;
  if (offersJson === shownOffersJson) return;
  const previous = route === shownSearch?.route && date === shownSearch.date ? selectedOffer : undefined;
  [shownSearch, shownOffersJson] = [search, offersJson];

  const list = getElement("offers");
  const selectOffer = (/** @type {Offer | undefined} */ offer) => {
    const previousFlight = selectedOffer?.flight;
    selectedOffer = offer;
    list
      .querySelectorAll("button")
      .forEach((button, index) => (button.ariaPressed = String(offers[index] === offer)));
    getElement("cabin").hidden = offer === undefined;
    if (offer === undefined) return;
    getElement("cabin-title").textContent = `${offer.flight} · ${offer.fareClass}`;
    if (offer.flight !== previousFlight) seatMap.watchFlight(offer.flight);
  };
  const rows = offers.map((offer) => {
    const details = `${offer.fareClass} · ${offer.remainingCount} left`;
    const texts = [
      `${offer.departure.slice(11)} ${offer.flight}`,
      details,
      priceFormat.format(offer.priceCents / 100),
    ];
    return createRow("offer-template", texts, () => selectOffer(offer));
  });
  list.dataset.empty = `No flight of ${route} is on sale for this date.`;
  list.replaceChildren(...rows);
  const current = offers.find(
    ({ flight, fareClass }) => flight === previous?.flight && fareClass === previous.fareClass,
  );
  selectOffer(current ?? offers[0]);
  if (previous === undefined || current?.priceCents === previous.priceCents) return;
  seatMap.selectSeat(null);
  const change = current ? `now costs ${priceFormat.format(current.priceCents / 100)}` : "is sold out";
  addNotice(`${previous.fareClass} on ${previous.flight} ${change}.`);
}

async function bookSeat() {
  const seat = seatMap.selectedSeat;
  if (selectedOffer === undefined || seat === null) return;
  const { flight, fareClass, priceCents } = selectedOffer;
  isBooking = true;
  renderBookingForm();
  try {
    const user = await findOrCreateUser(getInput("passenger").value.trim());
    // Each retry has this id, so the booking applies once. `crypto.randomUUID` would need HTTPS.
    const bookingId = crypto.getRandomValues(new BigUint64Array(1))[0].toString(36);
    const { status, reason, legs } = await changeBooking(user, "PUT", bookingId, {
      legs: [{ flight, fareClass, seat, priceCents }],
    });
    if (status !== "confirmed")
      throw new Error(`${REFUSAL_MESSAGES[reason.split(": ").at(-1) ?? ""] ?? reason}.`);
    if (seatMap.selectedSeat === seat) seatMap.selectSeat(null);
    addBookingRow(user, bookingId, legs);
    showNotice(`Seat ${seat} on ${flight} is yours.`);
  } finally {
    isBooking = false;
    scheduleRefresh();
  }
}

async function loadBookings() {
  const users = listUsers();
  if (users.length === 1) getInput("passenger").value ||= users[0].name;
  for (const user of users)
    for (const { id, legs } of await listBookings(user)) addBookingRow(user, id, legs);
}

async function loadPage() {
  /** @type {{ date: string | null, routes: string[] }} */
  const { date, routes } = await callApi("POST", "samples");
  const airports = new Set(routes.flatMap((route) => route.split("-")));
  getElement("airports").replaceChildren(...[...airports].map((airport) => new Option(airport)));
  try {
    await loadBookings();
  } finally {
    if (date === null) getElement("offers").dataset.empty = "Search for a flight.";
    else {
      [getInput("origin").value, getInput("destination").value] = routes[0].split("-");
      getInput("date").value = date;
      await searchFlights();
    }
  }
}

getElement("search").onsubmit = createListener(searchFlights);
getElement("booking").onsubmit = createListener(bookSeat);
document.addEventListener("DOMContentLoaded", createListener(loadPage));
