import { Entity } from "pindb:runtime";

export interface PassengerSeat {
  flight: string;
  holdId: string;
  seat: number;
  status: "held" | "sold";
}

/** The prefix keeps a passenger's name from selecting a home site, as one that starts with `site:` would. */
export function formatPassengerName(passenger: string): string {
  return `name:${passenger}`;
}

/** A view: one passenger's seats on all scheduled flights, which those send to it. Its name is `name:<passenger>`. */
export class Passenger extends Entity {
  static instancePerCall = true;

  static migrations = [
    `CREATE TABLE seats (flight TEXT, hold_id TEXT, seat INTEGER NOT NULL, status TEXT NOT NULL,
                         PRIMARY KEY (flight, hold_id)) WITHOUT ROWID`,
  ];

  readonly #sql = this.ctx.storage.sql;

  listSeats(): PassengerSeat[] {
    const query = "SELECT flight, hold_id AS holdId, seat, status FROM seats ORDER BY flight, seat";
    return this.#sql.exec<PassengerSeat>(query).toArray();
  }

  updateSeat(flight: string, holdId: string, seat: number, status: "held" | "sold" | "free"): void {
    if (status === "free")
      this.#sql.exec("DELETE FROM seats WHERE flight = ? AND hold_id = ?", flight, holdId);
    else this.#sql.exec("INSERT OR REPLACE INTO seats VALUES (?, ?, ?, ?)", flight, holdId, seat, status);
  }
}
