# The cost of HTTP/2

## Problem

On a saturated 2-core owner, `h2` and its stream table had 810 of the executor threads' 9,350 samples. In the generator, which uses the Rust
client, they had 600 of 2,360, and `http` and `bytes` another 300. `h2` takes a lock for each operation on a stream, Huffman-codes every string, and never
indexes `authorization` or `:path`. None of this can be configured.

## Our own implementation: built, then removed

`7880a63` replaced `h2` in the server and the Rust client with one state machine without locks, of about 1,250 lines, and a driver for each side. Its
header tables held parsed fields, it sent plain strings, and a body that arrived with its headers needed no channel. An idle connection had no buffers,
and the memory budget counted those of a busy one exactly. It passed the tests against `hyper` and `reqwest`, and manual checks with curl and nghttp2.

The hosts had two cores, with 3,000 small flights and runs of 12 s.

| | `h2` | `7880a63` |
|---|---|---|
| `saturation`, holds/s, two alternating runs | 14,702; 14,572 | 13,569; 14,057 |
| The owner's cores in those runs | 1.36; 1.36 | 1.25; 1.26 |
| Samples in the protocol's code, in one profile of the owner | 810 | 197 |
| The generator's CPU time per hold, from one profile each | 19 µs | 9 µs |
| The owner's cores at `peak`, one pair | 0.68 | 0.56 |
| Hot and cold p99 in that pair, ms | 32, 29 | 36, 26 |

We had expected a tenth more throughput, but one flight is limited by its worker and not by the event loop. The client's cost halved, and the owner
gained 2 to 18%. `bc381a9` returned to `h2`: that gain does not pay for a second implementation of a protocol with many known attacks, on the public port. If
generators or clients become the limit, the client's half could be restored alone.

## What gained nothing

| Attempt | Result |
|---|---|
| A read quota of 32 KiB instead of 4, in `overload` | 15,426 and 16,641 holds/s, against 16,335, 13,455 and 17,596 |
| A client's writes 1/6 of the latency apart instead of 1/16, and delayed up to 16 KiB instead of 1, at `peak` | The owner's machine used 1.27 and 1.35 cores against 1.29 and 1.29. The hot p99 was 43 and 38 ms against 28 and 32. |
| Writes up to 8 ms apart instead of 2, and delayed up to 12 KB, in `overload` | 15,295 and 14,442 holds/s against 15,676 and 15,182, with no lower cold p99 |

Smaller headers were not built on `h2`. All repeating ones but the token are indexed already, and the path, the token and the key are most of the rest.
