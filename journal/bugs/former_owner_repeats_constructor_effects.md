# A former owner repeated a constructor's effects

- **Found by:** a model that tested the handover fixes and had not written them.
- **Symptom:** One read-only call during a stalled move ran the constructor's flag-guarded entity call 22 times in 6 s.
- **Cause:** A constructor is not read-only. On a [former owner](store_outage_during_move_stops_reads.md) its calls left, but the flag's commit failed with
  `NotOwner`, so the router repeated the read with a new instance.
- **Fix:** A former owner's turn fails with `NotOwner` before it sends anything that does not belong to a read-only call.
- **Cost:** Read-only calls wait for the next owner if the constructor calls an entity or `fetch`, as they do if it writes.
- **Test:** `a_constructor_has_no_effect_on_a_former_owner`.
