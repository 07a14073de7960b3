# `pindb entity move` failed while long polls postponed the move

- **Found by:** a model that tested postponed moves and had not written them.
- **Symptom:** With overlapping calls of 20 s, the command exited with 1 after 30 s. The move ended after 135 s; in 0.3.0 it took 11 s and failed those calls.
- **Cause:** [Running calls postpone](planned_move_ends_long_call.md) both the split and the move, and the command sent one request.
- **Fix:** It repeats the request for 300 s.
- **Cost:** A move that cannot happen is reported after 300 s.
- **Test:** `the_command_waits_for_a_move_that_a_call_postpones_past_the_request_timeout`.
