# A move after an upgrade forgot the keys of reads during it

- **Found by:** a model that tested key stores and the fixes of durable calls, and had not written them.
- **Symptom:** A keyed call read a new name during a rolling upgrade. After a later restart, its retry deleted an acknowledged row.
- **Cause:** Results that were in memory never reached the key store.
- **Fix:** From protocol version 3, the maintenance round and the close of a partition commit them.
- **Still open:** An owner change or an eviction before the upgrade ends forgets them, as in 0.3.0, which cannot read key stores.
- **No fix exists while a node of 0.3.0 can become the owner.** Its `find_result` answers "new key" for a name without a database, and otherwise reads only that
  database. So it runs the retry again unless the first call has left a database, whatever else was stored or sent. And it lists, exports and reports every database,
  and refuses an import over it. That leaves an upgraded owner three choices for a keyed call that has only read:
  - Create the entity. Every `call` on an absent name would then create one for good, and break the programs that rely on 0.3.0's promise that it does not.
  - Refuse the call. The clients key every call, so absent names could not be read until the upgrade ends.
  - Answer it without a database, as each node of 0.3.0 in the same cluster does for its own partitions. This is what it does.

  Keeping the partition away from nodes of 0.3.0 would leave it without an owner when the first upgraded node fails. Sending the results along with a planned move
  between two upgraded nodes would cover neither a failover nor that first node, and needs a message that protocol 2 lacks.
- **Test:** `the_results_of_reads_during_an_upgrade_go_to_the_key_store_after_it`; `a_move_during_an_upgrade_keeps_the_results_of_reads` is expected to fail.
