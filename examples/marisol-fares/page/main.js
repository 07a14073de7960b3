// The search, the booking form and the list of the user's seats. Text enters the page only through `textContent`.

import { callApi, createUser, getUser } from "./api.js";
import { SeatMap } from "./seat-map.js";

/** @typedef {{ flight: string, departure: string, fareClass: string, priceCents: number, remainingCount: number }} Offer */
/** @typedef {{ bookingId: string, flight: string, seat: number }} BookedSeat */

/** @type {Record<string, string>} */
const REFUSAL_MESSAGES = { taken: "the seat is taken", fare_unavailable: "the fare is sold out" };
const priceFormat = new Intl.NumberFormat("en", { style: "currency", currency: "EUR" });

const getElement = (/** @type {string} */ id) => /** @type {HTMLElement} */ (document.getElementById(id));
const getInput = (/** @type {string} */ id) => /** @type {HTMLInputElement} */ (getElement(id));

/** @type {Offer | undefined} */
let selectedOffer;
/** @type {BookedSeat[]} */
let bookedSeats = [];
let isBooking = false;
let searchCount = 0;

const seatMap = new SeatMap(getElement("seat-map"), getElement("connection"), renderBookingForm);

/** @param {string} text */
function showNotice(text) {
  getElement("notice").textContent = text;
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
 * @param {() => unknown} action Runs at a click on the row's button.
 */
function createRow(templateId, texts, action) {
  const row = document.importNode(/** @type {HTMLTemplateElement} */ (getElement(templateId)).content, true);
  const cells = row.querySelectorAll(".row > *");
  for (const [index, text] of texts.entries()) cells[index].textContent = text;
  row.querySelector("button")?.addEventListener("click", createListener(action));
  return row;
}

function renderBookingForm() {
  const [user, seat, button] = [getUser(), seatMap.selectedSeat, getElement("book")];
  if (user) getInput("passenger").value = user.name;
  getInput("passenger").readOnly = user !== null;
  button.toggleAttribute("disabled", isBooking || seat === null);
  if (isBooking) button.textContent = "Booking…";
  else if (seat === null || selectedOffer === undefined) button.textContent = "Select a seat";
  else button.textContent = `Book seat ${seat} for ${priceFormat.format(selectedOffer.priceCents / 100)}`;
}

/** @param {BookedSeat[]} seats */
function renderBookedSeats(seats) {
  bookedSeats = seats;
  const rows = seats.map(({ bookingId, flight, seat }) =>
    createRow("seat-template", [`${flight}, seat ${seat}`, getUser()?.name ?? ""], () =>
      cancelBooking(bookingId),
    ),
  );
  getElement("seats").replaceChildren(...rows);
}

async function searchFlights() {
  const route = `${getInput("origin").value.trim()}-${getInput("destination").value.trim()}`.toUpperCase();
  const searchNumber = ++searchCount;
  /** @type {Offer[]} */
  const offers = await callApi(
    "GET",
    `routes/${encodeURIComponent(route)}/offers?date=${getInput("date").value}`,
  );
  if (searchNumber !== searchCount) return;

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
  selectOffer(offers[0]);
}

async function bookSeat() {
  const seat = seatMap.selectedSeat;
  if (selectedOffer === undefined || seat === null) return;
  const { flight, fareClass } = selectedOffer;
  isBooking = true;
  renderBookingForm();
  try {
    if (getUser() === null) await createUser(getInput("passenger").value.trim());
    // Each retry has this id, so the booking applies once. `crypto.randomUUID` would need HTTPS.
    const bookingId = crypto.getRandomValues(new BigUint64Array(1))[0].toString(36);
    const { status, reason } = await callApi("PUT", `bookings/${bookingId}`, {
      legs: [{ flight, fareClass, seat }],
    });
    if (status !== "confirmed") throw new Error(REFUSAL_MESSAGES[reason.split(": ").at(-1)] ?? reason);
    renderBookedSeats([...bookedSeats, { bookingId, flight, seat }]);
    showNotice(`Seat ${seat} on ${flight} is yours.`);
  } finally {
    isBooking = false;
  }
}

/** @param {string} bookingId */
async function cancelBooking(bookingId) {
  await callApi("DELETE", `bookings/${bookingId}`);
  renderBookedSeats(bookedSeats.filter((seat) => seat.bookingId !== bookingId));
  showNotice("The booking is cancelled.");
}

async function loadPage() {
  /** @type {{ date: string | null, routes: string[] }} */
  const { date, routes } = await callApi("POST", "samples");
  const airports = new Set(routes.flatMap((route) => route.split("-")));
  getElement("airports").replaceChildren(...[...airports].map((airport) => new Option(airport)));
  try {
    if (getUser() !== null) renderBookedSeats(await callApi("GET", "seats"));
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
