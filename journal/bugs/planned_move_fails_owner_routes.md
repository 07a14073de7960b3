# A move failed exports, imports, forks and WebSocket handshakes

- **Found by:** a model that tested moves, drains and deploys and had not written them.
- **Symptom:** They got 503 long before their timeout.
- **Cause:** The former owner's refusal was not repeated, and a proxied exchange was cut off 300 ms after any change of the
  route.
- **Fix:** The request is repeated at the next owner, with a body of up to `http.max_body_mib`. A larger import still fails
  as `not_applied`. An exchange is cut off only if the former owner is silent or does not know of the move.
- **Still open:** The case `planned_move_fails_large_transfer`, which also shows that an export is aborted if its entity moves and
  is then written. A transfer that makes progress now [postpones the move](planned_move_ends_long_call.md), so this needs a shutdown,
  a client that stalls for 10 s, or a transfer that starts just before the move. The case's client stalls until the move has ended. Not tried: spooling the upload to disk, and asking the new owner whether the database was replaced.
- **Test:** `a_drain_waits_for_a_call_within_its_partition_and_repeats_the_requests_for_the_owner` in tests/handover.rs.
