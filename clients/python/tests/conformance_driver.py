"""Runs the operations of the conformance suite. clients/conformance/driver.ts describes input and output."""

import asyncio
import json
import sys
from contextlib import aclosing
from typing import Any

from pindb import AsyncClient, ChangeQuery, EntityQuery, PindbError, RequestOptions


async def run_query(client: AsyncClient, fields: dict[str, Any]) -> object:
    max_page_count, pages = fields.pop("max_page_count", None), []
    async with aclosing(client.query_entities(EntityQuery("Flight", **fields))) as generator:
        async for page in generator:
            pages.append(page)
            if len(pages) == max_page_count:
                break
    rows = [row for page in pages for row in page.rows]
    return {"columns": pages[-1].columns, "rows": rows, "entity_count": pages[-1].entity_count}


async def run_operation(client: AsyncClient, operation: dict[str, Any]) -> object:
    if page_limits := operation.get("page_limits"):
        pages = client.follow_changes(ChangeQuery(limit=page_limits[0]))
        return [(await anext(pages)).cursor for _ in range(page_limits[1])]
    if query := operation.get("query"):
        return await run_query(client, query)
    if (prefix := operation.get("list_prefix")) is not None:
        return [
            [entity.name, entity.sequence] async for entity in client.list_entities("Flight", prefix=prefix)
        ]
    options = RequestOptions(
        idempotency_key=operation.get("idempotency_key"),
        is_read_only=operation.get("read_only", False),
        traceparent=operation.get("traceparent"),
        is_quorum_read=operation.get("quorum_read", False),
        timeout_seconds=operation["timeout_ms"] / 1000 if "timeout_ms" in operation else None,
    )
    entity = client.get_entity("Flight", operation["name"])
    entity = entity.with_max_staleness(operation.get("max_staleness_ms", 0) / 1000)
    entity = entity.with_min_sequence(operation.get("min_sequence", 0))
    if sql := operation.get("sql"):
        return (await entity.execute_sql_with_options([sql], options)).results[0].rows
    return (await entity.call_with_options(operation["method"], operation["arguments"], options)).result


async def report_operation(client: AsyncClient, operation: dict[str, Any]) -> None:
    try:
        output = {"result": await run_operation(client, operation)}
    except PindbError as error:
        fields = {name: getattr(error, name) for name in ("kind", "code", "outcome", "exception")}
        output = {"error": {**fields, "key": error.idempotency_key}}
    print(json.dumps({"id": operation["id"], **output}), flush=True)


async def run_driver(config: dict[str, Any]) -> None:
    tasks: list[asyncio.Task[None]] = []
    async with AsyncClient(
        config["urls"],
        config["token"],
        timeout_seconds=config["timeout_ms"] / 1000,
        attempt_timeout_seconds=config["attempt_timeout_ms"] / 1000,
        urls_never_repeat=config["urls_never_repeat"],
        use_direct_routing=config["use_direct_routing"],
    ) as client:
        while line := await asyncio.to_thread(sys.stdin.readline):
            tasks += [asyncio.create_task(report_operation(client, item)) for item in json.loads(line)]


if __name__ == "__main__":
    asyncio.run(run_driver(json.loads(sys.argv[1])))
