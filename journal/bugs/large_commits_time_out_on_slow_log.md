# Concurrent commits of 4 MB exceeded a timeout of 120 s

- **Found by:** the model that loaded 40 hosts at once for the [dense fleet](../dense-fleet.md). Each log carried about 6 MB/s.
- **Symptom:** A hundred clients each commit 4 MB at a time to an entity of one host, and repeat a refused commit for 120 s. Some never get 200.
- **Cause:** There are two. If the object store is the bottleneck, each excess attempt gets a prompt 429, and some clients are unlucky for 120 s.
  That is the documented backpressure. If the relays are the bottleneck, the log still admits commits up to `log.max_unarchived_mib`, however long
  they will queue. Those whose timeout is shorter get 504 with the outcome `unknown`. Which of the two the fleet met was not recorded.
- **Fix:** None; the second cause is open. No fix was built. The log knows neither a commit's deadline nor its own rate, and a burst is admitted
  before any commit's age could show that the log is slow.
- **Test:** `a_slow_log_refuses_large_commits_that_it_cannot_confirm_in_time`, which is expected to fail.

Six nodes on one machine, 10 ms apart, with up to 100 s of load. One run each:

| Bottleneck | Build | MB/s | Commits | Slowest 200 | Slowest 429 | Clients that gave up | Attempts that waited 120 s |
|---|---|---|---|---|---|---|---|
| An object store of 12 MiB/s | 0.3.0 | 6.4 | 246 | 4.9 s | 0.7 s | 27 | 0 |
| The same | ff88c36 | 6.6 | 257 | 5.5 s | 1.3 s | 26 | 0 |
| 8 ms added to each sync | ff88c36 | 10.1 | 324 | 34 s | 1.0 s | 0 | 0 |
| 150 ms added to each sync | ff88c36 | 0.2 | 8 | 74 s | 1.0 s | 100 | 76 |
