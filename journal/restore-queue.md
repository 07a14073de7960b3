# The queue of restores

One FIFO queue of 32 permits for each partition served calls, alarms and key stores. It counted no bytes, kept entries that nothing waited for, and let alarms get ahead of calls.
Only the chosen options were built.

| Problem | Option | Verdict |
|---|---|---|
| Memory | A permit that lives as long as the image's buffer | Scans and point-in-time restores hold several images, and would deadlock. |
| Memory | A permit inside the archive's read | Decoded images would still pile up before busy workers. |
| Memory | **The runtime reserves the archive's estimate until the image is installed** | The estimate comes from the index in memory. Without that index it is 24 MiB, and shrinks once the index is loaded. |
| Expired calls | Drop only abandoned entries | Under a lasting overload the head of the queue is always about to expire, so every restore still ends too late. |
| Expired calls | **Also refuse requests with less time left than 1.5 times the latest restore** | They must have waited for half of their timeout, so that one slow restore cannot refuse new calls. A factor of 2 refused 4 of 100 calls that would have succeeded. |
| Alarms | Never dispatch an alarm without a permit | Sixteen alarms that wait for the store would stop those of cached entities, and one slow class those of all others. |
| Alarms | **A second queue before the partition's permits** | Due entities still get slots at up to 100 a second while they wait. |

`no_random_backlog_of_restores_delays_a_later_call_or_loses_an_alarm` mixes bursts of expiring calls with a backlog of alarms. It catches three mutations: expired restores are kept, alarms share the calls' queue, and a
call does not raise the priority of an alarm's restore.
