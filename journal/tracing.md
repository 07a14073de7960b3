# Traces, and metrics by method

## Problem

Nothing showed where one booking spent its time across nodes, entities and payment requests, or which method was failing. A hold takes about 45 µs
of CPU time in the development profile, so work that is not traced can afford no allocation.

## Options

Only the options in bold were built; the others were rejected on paper.

| Question | Option | Verdict |
|---|---|---|
| Spans | `tracing-opentelemetry`, or the SDK's tracer | Their context is per thread or per future, but a call's code runs in turns on any thread. |
| | **A 24-byte context that only sampled requests have, and the generated protobuf types** | An unsampled call tests an `Option`. |
| The parent of a `fetch` | The call that began the turn | It is wrong when one call settles another's promise, and cannot tell concurrent steps apart. |
| | **The handler or step of the JavaScript async context** | It is passed to the runtime only when it differs from the turn's. |
| A response's quorum wait | A span inside the gate | It would touch the commit path. |
| | **Derived from the [timings](call-timings.md)** | The call has read those times already. |
| Messages | Store the sender's context | It changes the outbox's format, and a delivery carries many messages. A delivery begins its own trace instead. |
| Method metrics | The recorder's histograms | All event loops would write to one more shared bucket, and the console parses the recorder's output every 2 s. |
| | **32 shards for each method, chosen by thread** | They are summed at a scrape. Labels come only from deployed code, and there are at most 1,001 pairs. |

## Result

CPU time of the host per hold, in µs: 10,000 holds of the example's flight in batches of 200, seven alternating runs after a warm-up.
It is the development profile, on a machine with a load average of 120 to 150. The first row's build also lacks a few unrelated commits.

| Build | Minimum | Median | Maximum |
|---|---|---|---|
| Before | 38.0 | 43.4 | 49.6 |
| Tracing off | 35.7 | 44.8 | 50.3 |
| On, `sample_fraction = 0` | 38.3 | 44.9 | 50.2 |
| On, every call traced, with its export | 43.1 | 54.1 | 57.7 |

The first three differ by less than their noise. In `perf record -e cpu-clock`, the new functions have about 0.2% of 26,000 samples with tracing
off or unsampled, most of it for the metrics. That omits inlined code and larger copies. The last row exported 160,016 spans and dropped none, and
the Python package `opentelemetry-proto` decoded them all. No real collector was tried.

## What went wrong

- Instructions were to be counted, but the machine has no counters, and Valgrind 3.19 crashes in rustix's search for the vDSO.
- The tracer was first installed after the HTTP server had started, so a node's first calls could miss it. It now precedes the node, and uses the machine's clock.
