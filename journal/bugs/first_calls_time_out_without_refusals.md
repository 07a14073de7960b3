# An overload of calls that need a restore got 504, and no 429

- **Found by:** a model that repeated the [density run](../density.md) in which 57,000 calls failed after the death of an owner of 600,000 entities.
- **Symptom:** An owner shared one core with eight busy loops, and had dropped 80,000 idle entities. They got 4,000 calls a second for 20 s, with a
  timeout of 3 s. On ff88c36, 15,837 calls got 504 and 2 got 429. On 0.3.0, 5,116 got 504 and none got 429.
- **Cause:** The wait for the CPU time to begin a restore counted as a wait for data, in which a request is never late.
- **Fix:** Partial. That wait counts once five requests have expired. In two runs of a debug build, the second with nine loops, 18,778 and 15,554
  calls got 429, but 12,985 and 11,237 still got 504. Counting the backlog's growth too would refuse calls in ordinary failovers, and was not built.
- **Test:** `first_calls_to_archived_entities_are_refused_once_others_have_expired`. The remainder is
  `a_growing_backlog_of_first_calls_is_refused_before_any_expires`, which is expected to fail.

In each run, some thousands of calls were still queued in the generator or on the host 15 s after the load had ended, and are not counted.

The original size ran twice on ff88c36, before this fix: `pindb bench host-death --local --nodes 6 --entities 600000` with the density run's rates.
Nodes and generator shared ten cores of a busy machine, of which the nodes got under three. All 600,000 flights were written, in 135 and 117 s, and every
write verified. In the second run 102,701 other calls failed: the generator did not send 97,994, its client refused 4,219, 485 had
`connection_failed`, and 3 timed out. The generator lagged by seconds in both, so they do not show how much of the original failure has this cause.
