import { betterAuth } from "better-auth";
import { drizzleAdapter } from "better-auth/adapters/drizzle";
import { bearer, jwt } from "better-auth/plugins";
import { eq, getTableColumns, getTableName } from "drizzle-orm";
import { drizzle } from "drizzle-orm/durable-sqlite";
import { blob, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

type Storage = { sql: { exec(sql: string): { toArray(): unknown[] } } };

const ORIGIN = "https://seats.test";

const documents = sqliteTable("documents", {
  id: integer().primaryKey(),
  bytes: blob({ mode: "buffer" }),
  settings: blob({ mode: "json" }),
  miles: blob({ mode: "bigint" }),
});

const time = () => integer({ mode: "timestamp_ms" });
const common = () => ({ id: text().primaryKey(), createdAt: time(), updatedAt: time() });
const AUTH_TABLES = {
  user: sqliteTable("user", {
    ...common(),
    name: text(),
    email: text(),
    emailVerified: integer({ mode: "boolean" }),
    image: text(),
  }),
  session: sqliteTable("session", {
    ...common(),
    userId: text(),
    token: text(),
    expiresAt: time(),
    ipAddress: text(),
    userAgent: text(),
  }),
  account: sqliteTable("account", {
    ...common(),
    ...{
      userId: text(),
      accountId: text(),
      providerId: text(),
      password: text(),
      scope: text(),
      idToken: text(),
    },
    ...{
      accessToken: text(),
      refreshToken: text(),
      accessTokenExpiresAt: time(),
      refreshTokenExpiresAt: time(),
    },
  }),
  verification: sqliteTable("verification", {
    ...common(),
    identifier: text(),
    value: text(),
    expiresAt: time(),
  }),
  jwks: sqliteTable("jwks", {
    ...common(),
    publicKey: text(),
    privateKey: text(),
    expiresAt: time(),
    alg: text(),
    crv: text(),
  }),
};

function createTables(storage: Storage, tables: Parameters<typeof getTableName>[0][]): void {
  for (const table of tables) {
    const columns = Object.values(getTableColumns(table)).map(
      (column) => `${column.name} ${column.getSQLType()}`,
    );
    storage.sql.exec(`CREATE TABLE IF NOT EXISTS ${getTableName(table)} (${columns.join(", ")})`);
  }
}

export function useBlobColumns(storage: Storage): unknown[] {
  createTables(storage, [documents]);
  const database = drizzle(storage as never);
  const bytes = Buffer.from("0000ff80", "hex").subarray(1);
  database
    .insert(documents)
    .values([
      { id: 1, bytes, settings: { meal: "crêpe" }, miles: 2n ** 70n },
      { id: 2, bytes: Buffer.alloc(0) },
    ])
    .run();
  const rows = database.select().from(documents).all();
  return [
    rows.map((row) => [
      Buffer.isBuffer(row.bytes),
      row.bytes?.toString("hex"),
      row.settings,
      String(row.miles),
    ]),
    database.select({ id: documents.id }).from(documents).where(eq(documents.bytes, bytes)).all(),
    storage.sql.exec("SELECT typeof(bytes) AS type, hex(settings) AS settings FROM documents").toArray(),
  ];
}

export async function useBetterAuth(storage: Storage): Promise<unknown[]> {
  createTables(storage, Object.values(AUTH_TABLES));
  const auth = betterAuth({
    baseURL: ORIGIN,
    secret: "fWq2k8LxN4vT7bYc1ZrE9uHs5mJd3GaP6oVi0KtX",
    database: drizzleAdapter(drizzle(storage as never, { schema: AUTH_TABLES }), {
      provider: "sqlite",
      schema: AUTH_TABLES,
    }),
    emailAndPassword: { enabled: true },
    logger: { disabled: true },
    plugins: [bearer(), jwt()],
    rateLimit: { enabled: false },
    telemetry: { enabled: false },
  });
  const results: unknown[] = [];
  let cookie = "";
  const send = async (path: string, body?: object): Promise<void> => {
    const headers = { "Content-Type": "application/json", Cookie: cookie, Origin: ORIGIN };
    const options = body ? { method: "POST", headers, body: JSON.stringify(body) } : { headers };
    const response = await auth.handler(new Request(`${ORIGIN}/api/auth/${path}`, options));
    const newCookies = response.headers.getSetCookie().map((text) => text.split(";")[0]);
    if (newCookies.length > 0 && path !== "sign-out") cookie = newCookies.join("; ");
    const result = (await response.json()) as { code?: string; user?: { email: string } } | null;
    results.push([
      path,
      response.status,
      result && (result.code ?? result.user?.email ?? Object.keys(result).join()),
    ]);
  };
  const credentials = { email: "ada@seats.test", password: "correct horse é" };
  await send("sign-up/email", { ...credentials, name: "Ada" });
  await send("sign-up/email", { ...credentials, name: "Ada" });
  await send("sign-in/email", { ...credentials, password: "wrong password" });
  await send("sign-in/email", credentials);
  for (const path of ["get-session", "list-sessions", "token", "jwks"]) await send(path);
  await send("sign-out", {});
  await send("get-session");
  return results;
}
