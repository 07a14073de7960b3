// The seat map of one flight, which a WebSocket keeps current.

const RECONNECT_DELAY_MS = 500;

export class SeatMap {
  /** @type {WebSocket | undefined} */
  #socket;
  /** @type {number | null} */
  selectedSeat = null;

  /**
   * @param {HTMLElement} grid
   * @param {HTMLElement} indicator Shows whether the socket is connected.
   * @param {() => void} onChange Runs when the selection or a seat's status changes.
   * @param {(lostSeat: number | null) => void} onUpdate Runs after each message, with the selected seat if that is now taken.
   */
  constructor(grid, indicator, onChange, onUpdate) {
    this.grid = grid;
    this.indicator = indicator;
    this.onChange = onChange;
    this.onUpdate = onUpdate;
  }

  /** @param {string} flight */
  watchFlight(flight) {
    this.#socket?.close();
    this.grid.replaceChildren();
    this.selectSeat(null);
    this.#connectSocket(flight);
  }

  /** @param {string} flight */
  #connectSocket(flight) {
    const socket = new WebSocket(`/api/flights/${encodeURIComponent(flight)}/seat-map`);
    this.#socket = socket;
    this.#showConnection(false);
    socket.onmessage = ({ data }) => {
      const [message, previousSeat] = [JSON.parse(data), this.selectedSeat];
      if (message.type === "map") {
        /** @type {string[]} */
        const statuses = message.seats;
        this.grid.replaceChildren(...statuses.map((_, index) => this.#createSeatButton(index + 1)));
        for (const [index, status] of statuses.entries()) this.#setStatus(index + 1, status);
        this.#showConnection(true);
      } else this.#setStatus(message.seat, message.status);
      this.selectSeat(this.selectedSeat);
      this.onUpdate(this.selectedSeat === null ? previousSeat : null);
    };
    // Each connection starts with the whole map, so a failover loses no change.
    socket.onclose = () => {
      if (this.#socket !== socket) return;
      this.#showConnection(false);
      setTimeout(() => this.#socket === socket && this.#connectSocket(flight), RECONNECT_DELAY_MS);
    };
  }

  /** @param {boolean} isLive */
  #showConnection(isLive) {
    this.indicator.textContent = isLive ? "Live" : "Connecting…";
    this.indicator.classList.toggle("live", isLive);
  }

  /** @param {number} seat */
  #createSeatButton(seat) {
    const button = document.createElement("button");
    button.textContent = String(seat);
    button.onclick = () => this.selectSeat(seat);
    return button;
  }

  /**
   * @param {number} seat
   * @param {string} status
   */
  #setStatus(seat, status) {
    // The map has only a flight's first 1,000 seats.
    const button = this.grid.children.item(seat - 1);
    if (button === null) return;
    button.className = status;
    button.ariaLabel = `Seat ${seat}, ${status}`;
    button.toggleAttribute("disabled", status !== "free");
    if (status !== "free" && seat === this.selectedSeat) this.selectedSeat = null;
  }

  /** @param {number | null} seat */
  selectSeat(seat) {
    this.selectedSeat = seat;
    for (const [index, button] of [...this.grid.children].entries())
      button.ariaPressed = String(index + 1 === seat);
    this.onChange();
  }
}
