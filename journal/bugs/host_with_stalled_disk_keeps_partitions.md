# A host's stalled disk stopped its entities

- **Found by:** two models that tested placement and had not written it.
- **Symptom:** While writes or reads of its disk hung, every call to a host's spilled entities timed out. The host kept its partitions, and `/readyz` answered 200.
- **Cause:** Turns and the eviction thread waited for the spill files without a timeout.
- **Fix:** [An operation fails after 5 s](../stalled-disks.md), and the host goes on as with a disk that returns errors.
- **Test:** `stalled_writes_are_refused_while_reads_go_on`, `stalled_reads_fail_and_no_further_page_is_spilled` and `no_operation_starts_until_the_one_that_timed_out_has_returned`.
- **Cost:** Spilling takes about twice the CPU time.
