"""A query with a reduce statement must succeed if its prefix matches no entity.

Input: a class creates its table in its constructor, and a query sums a column of it for a prefix without entities. In the
control, the prefix matches an entity.
Expected: one row with NULL.
Got: `sql_error`, "no such column".
Cause: without an entity, the columns of `results` come from the class's migrations, which lack the table.
"""

from harness import Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Cart extends DurableObject {
  constructor(ctx, env) { super(ctx, env); ctx.storage.sql.exec("CREATE TABLE IF NOT EXISTS items (price)"); }
  addItem(price) { this.ctx.storage.sql.exec("INSERT INTO items VALUES (?)", price); }
}
"""
QUERY = ["query", "Cart", "SELECT price FROM items", "--reduce", "SELECT sum(price) FROM results", "--prefix"]


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        cluster.call_method("Cart/first:a", "addItem", 5).require_success()
        exit_code, output = cluster.run_command(*QUERY, "first:")
        require_condition(exit_code == 0, f"the control failed: {output}")
        exit_code, output = cluster.run_command(*QUERY, "second:")
    return Verdict(exit_code == 0, f"the query without entities printed {output!r}")


if __name__ == "__main__":
    run_case(check_case)
