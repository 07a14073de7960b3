import { eq } from "drizzle-orm";
import { drizzle } from "drizzle-orm/durable-sqlite";
import { migrate } from "drizzle-orm/durable-sqlite/migrator";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import parseDuration from "ms";

import { catchError } from "./observation.ts";

const users = sqliteTable("users", {
  id: integer().primaryKey({ autoIncrement: true }),
  name: text().notNull().unique(),
  isActive: integer({ mode: "boolean" }),
  joined: integer({ mode: "timestamp_ms" }),
  settings: text({ mode: "json" }),
});

const MIGRATIONS = {
  journal: { entries: [{ idx: 0, when: 1, tag: "0000_users", breakpoints: true }] },
  migrations: {
    m0000: `CREATE TABLE users (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT NOT NULL, isActive INTEGER,
                                joined INTEGER, settings TEXT);
            --> statement-breakpoint
            CREATE UNIQUE INDEX users_name ON users (name);`,
  },
};

export async function useDrizzle({ storage }: DurableObjectState): Promise<unknown[]> {
  const database = drizzle(storage, { schema: { users } });
  await migrate(database, MIGRATIONS);
  await migrate(database, MIGRATIONS);
  return [
    await database
      .insert(users)
      .values([{ name: "Ada", isActive: true, joined: new Date(5), settings: { a: [1] } }, { name: "Grace" }])
      .returning(),
    await catchError(async () => database.insert(users).values({ name: "Ada" })),
    catchError(() =>
      database.transaction((transaction) => {
        transaction.delete(users).run();
        transaction.rollback();
      }),
    ),
    database
      .update(users)
      .set({ isActive: false })
      .where(eq(users.name, "Grace"))
      .returning({ id: users.id })
      .get(),
    await database.query.users.findFirst({ where: eq(users.id, 2) }),
    await database.select().from(users).limit(5),
  ];
}

export function useCommonJsPackage(): unknown[] {
  return [parseDuration("2 days"), parseDuration(90_000)];
}
