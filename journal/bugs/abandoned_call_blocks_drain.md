# A call whose client has disconnected postpones a drain (open)

- **Found by:** a model that tested postponed moves and had not written them.
- **Symptom:** A long poll without a key had a timeout of 10 minutes, and its client disconnected. `pindb node drain` was still waiting after 125 s; in 0.3.0 it ended the call after 5 s.
- **Cause:** A call that cannot be repeated [postpones a move](planned_move_ends_long_call.md) until its deadline.
- **Fix:** None, apart from the command's error, which now names running calls. Such a call goes on without its client, and may be between two writes. SIGTERM does not wait for it.
- **Test:** `a_call_whose_client_has_disconnected_does_not_postpone_a_move`, an expected failure.
