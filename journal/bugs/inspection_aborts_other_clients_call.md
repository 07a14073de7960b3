# An inspection aborts another client's call

- **Found by:** a model that tested the operator's tools and had not written it.
- **Symptom:** An inspection that had waited for 1 s rolled back a turn of 3 s, whose retries then got `call_interrupted`.
- **Cause:** It interrupted application code, as a deletion does.
- **Fix:** It stops nothing. During a long turn, a snapshot of the last confirmed commit answers it, with the counts of calls and sockets that the turn has published. That answer lacks the pending steps of durable calls.
- **Cost:** Two relaxed stores for each turn instead of one, and a lock for each new instance.
- **Test:** `a_snapshot_answers_an_inspection_while_a_turn_runs`.
