# An overload of calls that need a restore got 504, and no 429

- **Found by:** a model that repeated the [density run](../density.md) in which 57,000 calls failed after the death of an owner of 600,000 entities.
- **Symptom:** An owner shared one core with eight busy loops, and had dropped 80,000 idle entities. They got 4,000 calls a second for 20 s, with a
  timeout of 3 s. On ff88c36, 15,837 calls got 504 and 2 got 429. On 0.3.0, 5,116 got 504 and none got 429.
- **Cause:** The wait for the CPU time to begin a restore counted as a wait for data, in which a request is never late.
- **Fix:** Partial. That wait counts once five requests have expired. In two runs of a debug build, the second with nine loops, 18,778 and 15,554
  calls got 429, but 12,985 and 11,237 still got 504. A second detector then counted the backlog's growth. So that ordinary failovers refuse
  nothing, it applies only to calls that have waited half of their timeout. The cost: such a call might still have succeeded.
- **Test:** `first_calls_to_archived_entities_are_refused_once_others_have_expired`,
  `a_growing_backlog_of_first_calls_is_refused_before_any_expires` and `a_growing_backlog_of_first_calls_with_time_left_is_served`. The remainder,
  `first_calls_are_refused_by_an_event_loop_that_only_admits_requests`, passes since the [admission queue](../admission-queue.md) replaced both detectors.

In each run, some thousands of calls were still queued in the generator or on the host 15 s after the load had ended, and are not counted.

The second detector, in debug builds on a busy machine, with 20 s of first calls and a timeout of 3 s:

| Bottleneck | Detector | 200 | 429 | 504 |
|---|---|---|---|---|
| One worker, with 2,000 CPU-bound calls a second | Without | 5,501 | 31,791 | 2,706 |
| The same | With | 5,583 | 34,415 | 0 |
| One core shared with six busy loops, with 4,000 calls a second, in three runs | Without | 19,993 to 41,968 | 23,638 to 28,236 | 9,776 to 14,460 |
| The same, in four runs | With | 19,727 to 41,703 | 29,854 to 33,568 | 8,176 to 12,380 |

The runs with busy loops left up to 21,909 calls unanswered. In a further one with tracing, most calls that got 504 were first examined after their
deadlines, because the event loop was seconds behind. No rule for late requests can help there. It needs a refusal at admission, which came later. These runs were not repeated.

The original size ran twice on ff88c36, before this fix: `pindb bench host-death --local --nodes 6 --entities 600000` with the density run's rates.
Nodes and generator shared ten cores of a busy machine, of which the nodes got under three. All 600,000 flights were written, in 135 and 117 s, and every
write verified. In the second run 102,701 other calls failed: the generator did not send 97,994, its client refused 4,219, 485 had
`connection_failed`, and 3 timed out. The generator lagged by seconds in both, so they do not show how much of the original failure has this cause.
