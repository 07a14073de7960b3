# Calls timed out after a hot entity of 400 MB lost its owner and its standby

- **Found by:** the model that ran the [endurance rehearsal](../endurance.md), on a build from before 0.3.0.
- **Symptom:** The backlog lasted 55 s, and 402 reads failed at their timeout of 60 s.
- **Cause:** Not established. That successor stayed close to saturation after the backlog too, so it had little CPU time to work it off.
- **Fix:** None. It did not recur at the same size and rate.
- **Test:** None, since the entity takes ten minutes to grow.

Seven nodes on one machine were 10 ms apart, with one event loop and one worker each, and an object store of 40 ms (p99 200 ms). They were not pinned
to cores. `pindb bench peak --hold-ttl 120 --retry --entities 3000 --max-size-kb 0` sent 3,000 holds a second to the hot flight, with
`host.idempotency_lifetime_seconds=600`. The flight had 369 MB after 580 s. After 630 s its owner and its standby got SIGSTOP. One run each:

| Build | Failed calls | Slowest hold | Slowest read | Verified writes |
|---|---|---|---|---|
| 0.3.0 | 0 | 10.1 s | 8.7 s | 2,439,670 |
| ff88c36 | 0 | 9.0 s | 10.1 s | 2,441,650 |

From 10 s after the fault, a separate reader's calls took under 0.5 s. The original run also had 30,000 padded cold flights and lost a third node.
