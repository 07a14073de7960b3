# Concurrent commits of 4 MB exceeded a timeout of 120 s

- **Found by:** the model that loaded 40 hosts at once for the [dense fleet](../dense-fleet.md). Each log carried about 6 MB/s.
- **Symptom:** A hundred clients each commit 4 MB at a time to an entity of one host, and repeat a refused commit for 120 s. Some never get 200.
- **Cause:** There are two. If the object store is the bottleneck, each excess attempt gets a prompt 429, and some clients are unlucky for 120 s.
  That is the documented backpressure. If the relays are the bottleneck, the log admitted commits up to `log.max_unarchived_mib`, however long
  they would queue. Those whose timeout was shorter got 504 with the outcome `unknown`. Which of the two the fleet met was not recorded.
- **Fix:** The log measures the rate at which queued fragments are confirmed, and refuses a commit above `log.fragment_kib` if the bytes ahead of
  it would take over 10 s. A commit's own size does not count, so none is refused for ever. A client with a longer timeout now has to retry too.
  Until four samples exist, a slow log looks like a stalled one, and an admitted commit cannot be rolled back. Refusing then would fail a burst that a fast log clears at once.
  So such a commit waits in its turn, for at most 2 s, while a full window is queued ahead of it. The runs below precede that wait. The log does not know a commit's deadline.
- **Test:** `a_slow_log_refuses_large_commits_that_it_cannot_confirm_in_time`, `a_stall_of_the_relays_refuses_no_large_commit` and
  `a_slow_log_admits_commits_that_pass_its_backlog_and_all_commits_once_it_is_fast`. The wait has
  `a_slow_log_refuses_a_burst_that_precedes_its_first_confirmation` and `a_fast_log_admits_a_whole_burst_that_waits_for_its_throughput`.

Four nodes of a debug build, with each relay behind a proxy of 1.5 MB/s. For 30 s, 60 clients each commit 1.9 MB with a timeout of 30 s and
pause for a second. Another entity's small writes all got 200 within 0.51 s. One run each:

| Build | The clients start | 200 | 429 | Slowest 429 | 504 |
|---|---|---|---|---|---|
| Before the fix | 100 ms apart | 17 | 0 | | 60 |
| After it | 100 ms apart | 32 | 1,213 | 0.06 s | 0 |
| After it | At once | 17 | 219 | 0.05 s | 43 |

Before the fix, six nodes on one machine, 10 ms apart, with up to 100 s of load. One run each:

| Bottleneck | Build | MB/s | Commits | Slowest 200 | Slowest 429 | Clients that gave up | Attempts that waited 120 s |
|---|---|---|---|---|---|---|---|
| An object store of 12 MiB/s | 0.3.0 | 6.4 | 246 | 4.9 s | 0.7 s | 27 | 0 |
| The same | ff88c36 | 6.6 | 257 | 5.5 s | 1.3 s | 26 | 0 |
| 8 ms added to each sync | ff88c36 | 10.1 | 324 | 34 s | 1.0 s | 0 | 0 |
| 150 ms added to each sync | ff88c36 | 0.2 | 8 | 74 s | 1.0 s | 100 | 76 |
