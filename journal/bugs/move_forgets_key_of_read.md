# A move forgot the key of a read (fixed in part)

- **Found by:** the model that fixed `late_copy_of_conditional_write_is_applied`.
- **Symptom:** A keyed "SELECT, then DELETE if found" ran on a new name. After a move and an insert, its retry deleted the row.
- **Cause:** Until the first commit, the result was only in the cached state of the entity.
- **Fix:** The host keeps a copy outside entities and partitions, which an activation loads, so evictions and splits keep it. A planned move sends the partition's copies before its claim, and sends no claim if that fails. Costs: up to 1/16 of `host.cache_mib` of further memory, one round trip per MiB in a move, and a new request in protocol version 3.
- **Left open, and since [fixed](failover_forgets_key_of_read.md) by key stores, which replace this fix:** A failover forgets the result, as do an overflow of that memory and a claim by a third host after a failed move. To the successor of a dead owner, the retry is identical to a first request unless the read has stored something on other machines, which the manual rules out. These designs were considered and not built:
  - A commit creates the entity, so every `call` on an absent name would be listed, and would block an import.
  - A record without pages is a deletion to the change feed and to exports, and raises the sequence of a name that was never written.
  - A hidden entity for keys makes each such read a write, and makes the first keyed call of every entity depend on that entity.
- **No complete fix exists while such a read stores nothing.** Take two histories. In one, the keyed call reads the new name and is answered, every
  node restarts, a row is inserted, and the call is resent. The other lacks the first call. The read stored nothing, so the disks, the bucket and the last
  request are the same in both. The first must keep the row, and the second must delete it. A call that attempts any write already stores its key,
  but this one attempts none. The memory limit has the same form: bounded memory cannot tell an unbounded set of old keys from new ones.
  Two partial fixes were designed and not built:
  - Refusing keyed reads instead of evicting. A cache of 256 MiB leaves 16 MiB for results of about 400 bytes that last 600 s, so a host would refuse
    all but 70 calls a second to absent names, without any fault.
  - Copies in the memory of three relays, which a successor fetches during its claim. That would cover a single failover. It costs five messages and
    a round trip per such read, and a further step in every failover.
- **Test:** `the_results_of_reads_of_a_new_name_survive_failovers_at_any_size`; the control of the case `failover_forgets_key_of_read`.
