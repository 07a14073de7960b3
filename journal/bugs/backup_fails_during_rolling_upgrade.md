# A backup failed while every coordinator ran an earlier release

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** One host was upgraded, as a canary is. `pindb cluster backup` failed after 30 s, because that host had "not confirmed" its writes.
- **Cause:** An earlier coordinator cannot ask hosts for their lags, and the fallback to metric samples covered only the hosts of earlier releases.
- **Fix:** While any coordinator is below protocol version 3, the fallback covers every host. `archive export-all` shares the code.
- **Test:** `an_upgraded_writer_is_sampled_while_a_coordinator_is_outdated`.
