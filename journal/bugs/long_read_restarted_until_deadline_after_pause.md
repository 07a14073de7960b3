# Copies restarted a long read until its deadline

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A read of 13 s that was sent to a paused owner timed out after 30 s.
- **Cause:** Each further copy cancelled the second attempt, which was running on the successor.
- **Fix:** A copy cancels only earlier copies on silent or replaced nodes, in all three clients. Cancelling the first attempt instead would not help behind a load balancer, where no node looks silent. A slow call now holds up to four streams in 30 s instead of two.
- **Test:** `further_copies_do_not_cancel_a_running_one` in Python and TypeScript, `further_copies_cancel_no_running_one_and_send_no_probe_to_the_only_url` in Rust; the case `long_read_restarted_until_deadline_after_pause`.
