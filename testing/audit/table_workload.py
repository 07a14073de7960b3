"""Load that overwrites, frees and reuses the pages of many mostly idle entities. Each Table has one writer."""

import random

from client import Client
from ledger_workload import Worker, execute_sql
from lifecycle_workload import create_event
from record import OK, Event

LARGE_TABLE_COUNT = 60
LARGE_PADDING_COUNTS = [0, 10, 10, 10, 10, 1000, 5000, 20000]
# These stay below 128 KiB, so a host with a full cache drops them, and restores them from its disk cache.
SMALL_TABLE_COUNT = 150
SMALL_PADDING_COUNTS = [0, 10, 500, 1200, 1200]
ROW_COUNT = 8
# A row is [position, id, padding count]. The count is -1 if the padding is not that many copies of the id.
SELECT_ROWS = (
    "SELECT position, id, iif(length(padding) = nonce * length(id) AND replace(padding, id, '') = '', nonce, -1) "
    "FROM entries ORDER BY position"
)
SCHEMA_CHANGES = ["CREATE INDEX IF NOT EXISTS by_nonce ON entries (nonce)", "DROP INDEX IF EXISTS by_nonce"]


def format_write(request_id: str, position: int, padding_count: int) -> str:
    """A `padding_count` of 0 deletes the row."""
    if not padding_count:
        return f"DELETE FROM entries WHERE position = {position}"
    return (
        f"REPLACE INTO entries (position, id, nonce, padding) VALUES ({position}, '{request_id}', {padding_count}, "
        f"replace(hex(zeroblob({padding_count})), '00', '{request_id}'))"
    )


def run_table_writes(client: Client, table_count: int, padding_counts: list[int]) -> Worker:
    """Retries each write with its key until it succeeds, so that at most the very last one has an unknown outcome."""
    entities = [f"Table/{client.recorder.create_id()}" for _ in range(table_count)]
    while True:
        entity = random.choice(random.choice([entities[:2], entities]))
        execute_sql(client, create_event(client, "table_read", entity), "/query", [SELECT_ROWS], timeout_ms=500)
        request_id = client.recorder.create_id()
        # Row 0 makes every request a write. Equal sizes leave the header page unchanged; the others change the freelist.
        changes = [[0, 10], [random.randint(1, ROW_COUNT), random.choice(padding_counts)]]
        statements = [format_write(request_id, *change) for change in changes]
        if random.random() < 0.05:
            statements.append(random.choice(SCHEMA_CHANGES))
        while True:
            event = Event("table_write", entity, request_id, random.choice(client.nodes), has_key=True)
            event.arguments = changes
            execute_sql(client, event, "/sql", [*statements, SELECT_ROWS])
            yield 0.01
            if event.outcome == OK:
                break
