// Drizzle's statements, prepared once for all the entities of an isolate.

import { eq, sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/durable-sqlite";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import { Entity, storage } from "pindb:runtime";

const holds = sqliteTable("holds", { seat: integer().primaryKey(), passenger: text().notNull() });
const database = drizzle(storage);
const selectHold = database
  .select()
  .from(holds)
  .where(eq(holds.seat, sql.placeholder("seat")))
  .prepare();
const insertHold = database
  .insert(holds)
  .values({ seat: sql.placeholder("seat"), passenger: sql.placeholder("passenger") })
  .prepare();

/** The entities that have used this isolate's statements. */
const entityNames = new Set<string>();

export class Flight extends Entity {
  static migrations = ["CREATE TABLE holds (seat INTEGER PRIMARY KEY, passenger TEXT NOT NULL)"];

  holdSeat(seat: number, passenger: string): { isHeld: boolean; neighborCount: number } {
    const isHeld = this.ctx.withStorage(() => {
      if (selectHold.get({ seat }) !== undefined) return false;
      insertHold.run({ seat, passenger });
      return true;
    });
    return { isHeld, neighborCount: entityNames.add(this.ctx.id.name).size - 1 };
  }

  /** Returns the error that rolled the transaction back. */
  holdSeatTwice(seat: number): string | null {
    try {
      this.ctx.withStorage(() => {
        database.transaction(() => {
          for (const passenger of ["first", "second"]) insertHold.run({ seat, passenger });
        });
      });
      return null;
    } catch (error) {
      return String(error);
    }
  }

  /** Awaiting a query builder runs it in a promise job. */
  async holdSeatInJob(seat: number): Promise<void> {
    await this.ctx.withStorage(() => database.insert(holds).values({ seat, passenger: "job" }));
  }
}
