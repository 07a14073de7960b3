# Tests that failed now and then

Each run was a process of its own, on 32 cores at load averages of 80 to 560.

## Tests of the project

| Test | Failed runs | Cause | Afterwards |
|---|---|---|---|
| Two tests of rollbacks in steps.rs | 12 of 600 | [The product](bugs/deferred_read_waits_behind_delayed_call.md) | 0 of 600 |
| `full_budget_refuses_calls_only_until_the_burst_has_ended` | 8 of 399 | The test. A refused turn beside a busy instance runs on and leaves its promise pending, so its outcome is `unknown`, as the manual says. | 0 of 200 |
| `host_that_missed_a_deployment_…` | 0 of 30, and 2 of 24 at a low priority | The test. Its call succeeded at once, which the first node's poll of the manifest causes, every 10 s. | 0 of 40 at a low priority, and 0 of 6 with a pause that forces the poll |
| The eight tests of starting_nodes.rs | 0 of 96 | | |
| About 350 others, in the end-to-end, runtime, JavaScript and archive files that had changed since `94a2147a` | 0 of at least 10 runs each | | |

A reserve in the heap budget for small allocations was tried first. It made the heap's test fail more often (21 of about 313 runs), since more blocks were then refused after their instance's placement.
[Changed tests](changed-tests.md) lists the two replacements.

## Cases on real clusters

These ran on an optimized build.

| What the case checks | Failed runs | Cause |
|---|---|---|
| A backup notices an error in a listing with status 200 | 3 of 10, none with a wrong backup | Its own limit of 150 s. It makes twelve backups, and the passing runs took 92 to 146 s. |
| A standby keeps its prepared pages | 0 of 10 | The earlier failure remains unexplained. |
| Cancelled copies of a query do not block its entity | 0 of 10 | The same. The case requires a query to take over 4 s, after a calibration for 10 s. One took 4.8 s, so a falling load can break it. |
| At most 16 pool threads outlast a burst | 1 of 10, with 17 of 55 | Probably its limit: the pool keeps its recent concurrency, which rises when its threads wait for the CPU. The other runs kept 8 to 14. This was not traced. |

## Not explained

- A CI run at a load average of 850 failed three tests, whose names were not recorded. The journal has only [the livelock of rounds](three-buckets.md#a-livelock-of-rounds), the likely cause of one. The timeout of 30 s could not be repeated without its test's name.
- An entity once stayed outside its home site after a storm on mixed versions. That run was not repeated.

## Mutations

| Mechanism | Mutation | Caught by |
|---|---|---|
| The grace periods of SQL writes | `SkipGracePeriods`, `NeverDoubleGracePeriods`, `ForgetStepGracePeriods` | `each_mutation_of_the_grace_periods_is_caught` |
| The Rust client's write pacing | No wait; no count of completed calls | One test each in write_pacing.rs |
| The read queue | No share for the connection that has waited longest | The storm model, with a wait of 3.6 s instead of 0.3 s |
| The timeout of a late body | The lag counts as zero | `a_call_whose_body_waits_in_a_lagging_connection_…` |
| The certificate for other nodes | It is never presented | `hosts_serve_with_a_certificate_that_names_only_…` |

Only the first row's mutations are in the source. The others were edits for one run.
