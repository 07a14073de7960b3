# The load generator

**Problem.** The main target is a p99 within 2 ms of the floor, and the overload test needs tens of thousands of calls per
second. Tokio's timers round up to a millisecond, which would spend half of that margin in the generator.

**Design.** Each stream has its own threads, each with a single-threaded runtime, a `timerfd` and its own HTTP/2
connections. A call is scheduled, sent and completed on one thread, and a cold call never waits behind hot ones in the
generator. At first it did not use `pindb-client`, which [hid that client's faults](client-routing.md). Every report
shows the lag from a call's scheduled start to its real one, and that lag is part of the latency.

**Calibration** (`--example calibrate`, a server that does nothing, 32-core virtual machine, three runs at 153bf53):

| Calls/s | Lag p50, ms | Lag p99, ms | Latency p50, ms | Latency p99, ms |
|---|---|---|---|---|
| 300 | 0.11 to 0.13 | 0.32 to 0.54 | 0.41 to 0.51 | 0.92 to 1.41 |
| 3,000 | 0.08 to 0.09 | 0.28 to 0.39 | 0.35 to 0.43 | 1.04 to 1.36 |
| 50,000 | 0.10 to 0.13 | 0.27 to 1.32 | 0.50 to 0.67 | 0.91 to 4.92 |

Two guesses were wrong.

- A thread was given up to 12,000 calls/s. At 150,000 offered, the runs fell behind and completed 42,000 to 79,000. Paced
  calls do not batch, and cost 106 to 131 µs of CPU for both ends. A thread now gets at most 6,000.
- A precise timer was expected to make the generator invisible. But a call to an empty server already has a p99 of about
  1 ms, which is the whole target for reads. A call wakes an idle core three times, two of them in the generator.
  `--busy-poll` avoids those two; its gain was not measured. It is off by default because it takes a core per stream.

**Checks.** A read asks for the seat that was acknowledged last, and a retry repeats a hold that would be declined if it
ran again, so stale reads and lost keys are wrong answers at once, without a history checker. `tests/tools.rs` installs a
trigger that deletes holds, and requires the run to fail.

**Known biases.** Padding is a table that holds never touch, so a hold on the 1 GB flight needs as few pages as on a small
one. The failover sweep has 3,072 calls in flight and gives up on a paused owner after 1 s; both are in its result.
