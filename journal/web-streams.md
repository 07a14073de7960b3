# Web streams and streamed bodies

Bodies were buffered, and `ReadableStream`, `Blob`, `FormData` and `URLPattern` were absent, so Hono's streaming helpers, `ai`, `openai` and `agents` did not run.
All figures are from a debug build (opt-level 1) on a 32-core machine with a load average of about 140. Compare them only within a row.

## Libraries

| Part | Choice | Not chosen, and not measured |
|---|---|---|
| Streams | web-streams-polyfill, pinned, built by `scripts/vendor-builtins.mjs` and committed with its licence | Our own: the standard has about 4,000 lines. A Rust implementation: its state would be outside the heap limit and the collector. |
| `URLPattern` | urlpattern-polyfill | The crate `urlpattern`: its `regex` syntax is not JavaScript's. |
| Compression, multipart | `flate2` on zlib-rs, `async-compression`, `multer` | reqwest's `gzip` feature: it would change every other client in the workspace. |

One private field of the polyfill is read, `_disturbed`. The scenario `trackBodyUse` fails if an update renames it.

## Loading on use

`pindb_javascript_isolate_startup_bytes` of one empty class. Two runs of 0.4.0 gave 539,312 and 543,352.

| The application reads | 0.4.0 | Now |
|---|---|---|
| nothing | 539 KB | 543 KB |
| `Response` | 699 KB | 664 KB |
| `URLPattern` | | 630 KB |
| `ReadableStream` | | 886 KB |

A lazy global costs about 580 bytes: two bound functions and a name. A proxy behind `globalThis` would cost nothing for each name, but the globals would
not be own properties. A body stays bytes or a host stream until code reads `.body`, so a JSON route never loads the polyfill.

## When `fetch` resolves

In 0.4.0 `await response.json()` ended no turn. With a streamed body it must.

| Option | Problem |
|---|---|
| Always stream | Changes the transactions of every program, and adds a turn to each small request. |
| Buffer for a grace period | The turn's end would depend on timing: right in tests, and sometimes wrong in production. |
| Buffer by media type | Endless `application/json` and `text/plain` streams exist. |
| Buffer up to `max_fetch_response_mib` | A proxied download of 32 MiB would wait for its last byte. |
| **Buffer a declared length of at most 1 MiB** | Chunked JSON is now a wait, which the changelog says. |

## The output gate

Each write is a task, so it passes the gate, and the end of the body is a write too. A read is `Turn::start_wait`, which is no output: as a task it would cost a
quorum round for each token, and make the outcome of a call that only read its request `unknown`. One more wait owns a guard that fails the body when it is dropped.

Wrong guess: that a task would do for that guard. Tasks outlive their instance, so the receiver of a rolled-back upload waited forever, and the seeded test
`receiver_gets_only_committed_chunks_and_an_end_only_after_all` hung.

With the mutation `SendUnconfirmedChunks`, writes skip the gate. That test and `chunk_waits_until_the_preceding_write_is_durable` both failed when it was applied by hand, and `chunk_that_skips_the_output_gate_is_caught` now runs the second with it.

## Compressed responses

workerd decodes gzip and Brotli, keeps the headers, and encodes again when a body with `Content-Encoding` is sent. Here the headers are removed instead, so a proxied
response stays consistent without an encoder, and a body that the application has compressed itself is not compressed twice.

## Speed

Milliseconds for one call, three alternating runs.

| Work | pindb | workerd |
|---|---|---|
| 20,000 `new Response(…).json()` | 239, 254, 265 | 144, 154, 111 |
| 20,000 `new Response(response.body, response)` | 747, 819, 844 | 134, 258, 143 |
| 100,000 reads of a stream | 1473, 1072, 962 | 418, 368, 332 |
| 50,000 chunks through a `TransformStream` | 1440, 1405, 1594 | 801, 868, 840 |
| gzip and gunzip of 8 MB | 257, 232, 258 | 240, 338, 260 |
| 2,000 small forms, written and parsed | 186, 198, 125 | 61, 48, 43 |
| A form of 32 MiB | 200, 186, 209 | 342, 161, 165 |
| Download of 256 MiB | 452, 396, 368 | 1099, 1123, 1091 |
| Upload of 64 MiB, reading 64 KiB ahead | 556, 726, 655 | 120, 159, 126 |
| The same, reading 256 KiB ahead, as now | 191, 221, 203 | 136, 132, 107 |
| 500 small requests, each after a quorum round | 570, 576, 476 | 214, 141, 108 |
| 20,000 `URLPattern.exec` | 828, 721, 779 | 52, 31, 51 |

An upload sends one chunk for each quorum round, so the read-ahead bounds its rate. `URLPattern` remains the largest gap.

## Differences from workerd that remain

`clone()` of a partly read body throws, as the standard says. `fetch` rejects with the error of its request's stream. Both were removed from the compared scenarios.

One call of each of these also gave workerd's result, outside the test suite: itty-router, h3, ofetch, axios, stripe, @anthropic-ai/sdk, @google/genai, aws4fetch, @aws-sdk/client-s3,
graphql-yoga, tRPC, the MCP SDK, supabase-js, postal-mime, Octokit, capnweb, React's `renderToReadableStream`, eventsource-parser and partyserver. ky's upload progress throws on both.
