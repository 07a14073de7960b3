# A move after an upgrade forgot the keys of reads during it

- **Found by:** a model that tested key stores and the fixes of durable calls, and had not written them.
- **Symptom:** A keyed call read a new name during a rolling upgrade. After a later restart, its retry deleted an acknowledged row.
- **Cause:** Results that were in memory never reached the key store.
- **Fix:** From protocol version 3, the maintenance round and the close of a partition commit them.
- **Still open:** An owner change or an eviction before the upgrade ends forgets them, as in 0.3.0, which cannot read key stores.
- **Test:** `the_results_of_reads_during_an_upgrade_go_to_the_key_store_after_it`; `a_move_during_an_upgrade_keeps_the_results_of_reads` is expected to fail.
