# Threads for blocking work

A node's memory rose under steady load with faults, and [no gauge rose with it](bugs/memory_grows_under_steady_load.md). Its threads did: one burst took a node from 58 to 91
threads and from 90 to 118 MiB, and 88 threads were left four minutes later. Each holds a jemalloc cache, and held zstd contexts. Tokio ends a blocking thread after 10 idle seconds,
but wakes its idle threads in rotation, so a pool that gets N tasks in 10 s keeps N threads.

| Option | Verdict |
|---|---|
| Limit the blocking threads of `background` and `archive` | Not built. Some work, such as a page-in, waits for other work of the same pool, so a limit can deadlock. |
| A shorter keep-alive time | Not built. The number of threads would still follow the rate of tasks, not their concurrency. |
| Workers that linger inside `spawn_blocking` | Not built. A runtime's shutdown would wait for them, and they stop a paused clock from advancing. |
| A pool that wakes the thread that became idle last | Chosen: 80 lines. |

With steady writes to 512 entities and two failovers, a node had 35 pool threads at the peak, and 15 of them a minute later (one run, on a loaded machine). Before, all 47 remained.
The event loops first kept tokio's pools, since they get a few blocking tasks a second. That was enough to [keep every thread](growth-with-age.md#three-more-causes), so they have this pool too.
`process_threads` shows the count.
