# A cold start on a throttled object store never finished

- **Found by:** a model that checked changed tests, in the fleet simulation. It has not been shown on real processes.
- **Symptom:** With `pindb-fleet-simulation --hosts 24 --sites 8 --store-gets-per-second 55`, partitions had no owner after 300 s. 0.3.0 takes 12.1 s.
- **Cause:** Epoch records added a read to each claim, so claims lasted long enough to count as stalled. A host with a stalled claim probed the
  store twice a second, with two GETs and their retries, which alone exceeded the limit. A refused request also failed its whole operation,
  whose retry repeated the requests that had succeeded.
- **Fix:** A throttled request is repeated in place for a minute. The probe is one GET, pauses for 4 s after an answer, and takes a refusal for an
  answer. Background reads are paced, the sweep has at most two claims running, optional moves wait, and a throttled open is not handed over after 30 s.
- **Tried:** Retries in place alone made it worse, since they also multiplied the probes. A long backoff for background requests made a host's loss
  take 56 s, probably because takeovers shared the standbys' sleeping reads. Such a read is now repeated in the foreground.
- **Cost:** A call that needs a throttled read waits instead of failing. A host that loses the store just after an answered probe reports that up
  to 4 s later. The read of the epoch record stays, so a cold start is slower than in 0.3.0.
- **Test:** `cold_start_finishes_on_a_heavily_throttled_object_store`, `cold_start_and_failover_finish_with_less_than_one_get_per_host_and_second`,
  `throttled_reads_all_complete_and_go_before_background_reads`.

One run each with 24 hosts, in virtual time:

| GETs/s | Cold start | Host lost | Site lost | Restart of all nodes |
|---|---|---|---|---|
| 110 | 12.9 s | 1.6 s | 7.2 s | 89 s |
| 55 | 17.6 s | 5.4 s | 17.2 s | 190 s |
| 20 | 104 s | within 180 s, in the test | not run | not run |
| 5 | not within the simulation's 300 s | not run | not run | not run |

The run of 2,400 hosts at 5,500 GETs/s was repeated with a debug build at a load average of 120 to 240, and had to be stopped after 34 minutes. That
covered 38 s of its cold start, after which 61,126 of 76,800 partitions had no owner. From the 17th second on, about 700 a second gained one.
Whether it finishes, and what its standbys do then, is not known.

A release build of ff88c36 then ran with 40 sites and the same limit per host, once for each size:

| Hosts | GETs/s | Cold start | Host lost | Site lost | Site back | Restart of all nodes, whole phase |
|---|---|---|---|---|---|---|
| 120 | 275 | 34 s | 1.0 s | 3.1 s | 44 s | 168 s |
| 480 | 1,100 | 105 s | 0.7 s | 3.2 s | 89 s | 238 s |

The run of 2,400 hosts was stopped after an hour. After 152 s of its cold start, 494 of 76,800 partitions had no owner, and that number was
still falling. The original collapse came after the cold start, so this run does not exclude it.

`cold_start_of_2400_hosts_finishes_on_a_throttled_object_store` has that scenario with the 60 s deadline of the tests of 24 hosts. It is ignored
and has never been run; its expected failure follows from the run above.

The limit was later [modelled for each prefix](../request-limits.md), as S3 documents it. The cold start of 2,400 hosts then took 28 s.
