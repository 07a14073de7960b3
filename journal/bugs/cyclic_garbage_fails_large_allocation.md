# Cyclic garbage failed a large allocation

- **Found by:** it was a known issue in the README.
- **Symptom:** With a heap limit of 64 MiB, an allocation of 48 MiB got `limit_exceeded` while an unreachable cycle held 48 MiB.
- **Cause:** QuickJS cannot collect cycles inside an allocation, and the first allocation past the limit failed the turn.
- **Fix:** The allocator grants up to twice the limit, within the host's budget, and makes the next step poll. The poll, or the end of
  the turn, collects cycles. The turn fails if the peak size less the collected bytes exceeds the limit. After a collection that frees
  under 1/64 of the limit, the rest of the turn gets no such grant. Cost: a built-in that allocates without end stops later.
- **Test:** `only_live_data_makes_a_large_allocation_fail` in crates/javascript/tests/javascript/limits.rs.
