"""A call's answer must not wait for the download of another entity's large result that the client has put into the same batch.

Trigger: Plain use without a fault, on a link of 32 Mbit/s. One client starts a read with a result of 24 MB and, in the same
    event loop iteration, a short write to another entity with a timeout of 4 s.
Got: The write is applied, but fails with `timeout` and `unknown`. Started 20 ms later, on a stream of its own, it succeeds in 1.7 s.
Cause: crates/api/src/routes/batch.rs, `AnswerStream`, writes whole lines to one stream, so HTTP/2 cannot interleave them. The
    clients limit a batch by the size of its requests only. The write gets no copy either, because `Exchange.activity_time` is
    shared and the large line keeps it recent. Read, and the trigger is verified.
"""

# run: serial

import asyncio
import socket
import time
from urllib.parse import urlsplit

from pindb import AsyncClient, PindbError, RequestOptions

from harness import Verdict, require_condition, run_case, start_cluster

BYTES_PER_SECOND = 4_000_000
SOURCE = """
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  async appendAfter(delayMs) {
    await new Promise((resolve) => setTimeout(resolve, delayMs));
    this.ctx.storage.sql.exec("INSERT INTO entries VALUES (1)");
  }
  getText(length) { return "x".repeat(length); }
}
"""


async def copy_bytes(reader, writer):
    try:
        while chunk := await reader.read(65536):
            writer.write(chunk)
            await asyncio.sleep(len(chunk) / BYTES_PER_SECOND)
    finally:
        writer.close()


async def write_beside_download(cluster, gap_s):
    """Return the result and the duration of a write that starts `gap_s` after a large read of another entity."""

    async def forward_connection(reader, writer):
        upstream = socket.socket()
        upstream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        upstream.connect(("127.0.0.1", urlsplit(cluster.nodes["node-1"]["url"]).port))
        upstream_reader, upstream_writer = await asyncio.open_connection(sock=upstream)
        await asyncio.gather(copy_bytes(reader, upstream_writer), copy_bytes(upstream_reader, writer), return_exceptions=True)

    server = await asyncio.start_server(forward_connection, "127.0.0.1", 0)
    url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    async with AsyncClient(url, cluster.description["token"], use_direct_routing=False) as client:
        ledger, report = (client.get_entity("Ledger", f"site:site-1:{name}") for name in ("ledger", "report"))
        await asyncio.gather(ledger.call("appendAfter", 0), report.read("getText", 1))
        download = asyncio.ensure_future(report.read("getText", 24_000_000))
        if gap_s:
            await asyncio.sleep(gap_s)
        start_time = time.monotonic()
        try:
            # The delay lets the large result be ready first, as a commit between distant sites would.
            await asyncio.ensure_future(ledger.call_with_options("appendAfter", [700], RequestOptions(timeout_seconds=4)))
            result = "ok"
        except PindbError as error:
            result = f"{error.code}/{error.outcome}"
        duration_s = round(time.monotonic() - start_time, 1)
        await download
    server.close()
    await asyncio.sleep(0.2)
    return result, duration_s


def check_case():
    with start_cluster(SOURCE) as cluster:
        control = asyncio.run(write_beside_download(cluster, gap_s=0.02))
        require_condition(control[0] == "ok", f"the control on a stream of its own failed: {control}")
        result, duration_s = asyncio.run(write_beside_download(cluster, gap_s=0))
        [row_count] = cluster.query_column("Ledger/site:site-1:ledger", "SELECT count(*) FROM entries")
    return Verdict(
        result == "ok",
        f"the batched write ended with {result} after {duration_s} s ({row_count} of 4 writes stored); alone it took {control[1]} s",
    )


run_case(check_case)
