# A resumed leader repeated a recorded cron tick

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** A host that resumed from a pause ran its successor's finished tick again.
- **Cause:** It read the record only when it became the leader.
- **Fix:** It reads the record before each tick. If that fails or takes 5 s, the tick runs anyway.
- **Test:** `a_leader_that_is_unaware_of_its_successor_skips_the_recorded_tick`.
- **Cost:** Each tick starts one read of the bucket later.
