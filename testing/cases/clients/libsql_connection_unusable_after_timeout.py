"""A Python libsql connection must be able to start over after transaction_closed. Needs: pip install libsql.

Input: a transaction is idle for 6 s, is rolled back, and is repeated. The control is not idle.
Expected: the repeated transaction commits. Got: ROLLBACK and every later statement get transaction_closed.
"""

import contextlib
import time

from harness import SELECT_ENTRIES, Cluster, Verdict, require_condition, run_case, start_cluster


def repeat_transaction(cluster: Cluster, entity: str, idle_s: float) -> Verdict:
    import libsql

    url = f"{cluster.nodes['node-1']['url']}/v1/entities/{entity}/"
    connection = libsql.connect(url, auth_token=cluster.description["token"])
    connection.execute("INSERT INTO entries VALUES (1)")
    time.sleep(idle_s)
    for _ in range(3):
        with contextlib.suppress(ValueError):
            connection.rollback()
    try:
        connection.execute("INSERT INTO entries VALUES (2)")
        connection.commit()
    except ValueError as error:
        return Verdict(False, f"after three rollbacks, a new transaction failed: {error!s:.160}")
    values = cluster.query_column(entity, SELECT_ENTRIES)
    return Verdict(values == [2], f"the stored values are {values}")


def check_case() -> Verdict:
    with start_cluster() as cluster:
        require_condition(repeat_transaction(cluster, "Ledger/a", 0).is_correct, "the control failed")
        return repeat_transaction(cluster, "Ledger/b", 6)


if __name__ == "__main__":
    run_case(check_case)
