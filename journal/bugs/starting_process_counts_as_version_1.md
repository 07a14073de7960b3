# A starting process was taken for one of protocol version 1

- **Found by:** the simulation (`--runtime`, seed 300386, and seed 400130 without the runtime), run by models that had not written the code.
- **Symptom:** After all faults had ended, running nodes did not answer each other, and a recovery waited for its relays for ever.
- **Cause:** A lookup found no boot record, and its second read, delayed by retries, found the registration that the process had written meanwhile. That combination meant version 1, which is below the cluster's version. The answer was cached, and vouchers spread it.
- **Scope:** A simulated process can be reached before it has recorded its boot id. `pindb node` starts its network after that put, so no real cluster is known to have had this.
- **Fix:** The boot record is read again after a matching registration. That costs one GET for each process of version 1. The simulation is unchanged.
- **Test:** `a_process_that_registers_during_its_lookup_keeps_its_version`.
