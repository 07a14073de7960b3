// Serves the example's Flight class on workerd, with pindb's call and sql paths and idempotency keys.
import { Flight as ExampleFlight } from "../../../examples/marisol-fares/flight.ts";

export class Flight extends ExampleFlight {
  /** @param {DurableObjectState} ctx @param {unknown} env */
  constructor(ctx, env) {
    super(ctx, env);
    const { sql } = ctx.storage;
    if (sql.exec("SELECT 1 FROM sqlite_schema WHERE name = 'flight'").toArray().length === 0) {
      for (const migration of ExampleFlight.migrations) sql.exec(migration);
      sql.exec("CREATE TABLE idempotency_keys (key TEXT PRIMARY KEY, response TEXT NOT NULL) WITHOUT ROWID");
    }
  }

  /** @param {Request} request @returns {Promise<Response>} */
  async fetch(request) {
    const [operation, method] = request.url.split("/").slice(7);
    const body = await request.json();
    const { sql } = this.ctx.storage;
    if (operation !== "call") {
      const results = body.statements.map((statement) => {
        const cursor = sql.exec(statement.sql, ...statement.params);
        return { columns: cursor.columnNames, rows: [...cursor.raw()], rows_affected: cursor.rowsWritten };
      });
      return Response.json({ results, sequence: 0 });
    }
    const key = request.headers.get("idempotency-key");
    const stored = key && sql.exec("SELECT response FROM idempotency_keys WHERE key = ?", key).toArray()[0];
    if (stored) return new Response(stored.response);
    const response = JSON.stringify({ result: this[method](...body), sequence: 0 });
    if (key) sql.exec("INSERT INTO idempotency_keys VALUES (?, ?)", key, response);
    return new Response(response);
  }
}

export default {
  /** @param {Request} request @param {{Flight: DurableObjectNamespace}} env @returns {Promise<Response>} */
  fetch(request, env) {
    if (request.method === "GET") return Promise.resolve(new Response("ok"));
    // The client then sends each call alone, as a Worker's callers do.
    if (request.url.endsWith("/v1/batch")) return Promise.resolve(new Response(null, { status: 404 }));
    return env.Flight.getByName(request.url.split("/")[6]).fetch(request);
  },
};
