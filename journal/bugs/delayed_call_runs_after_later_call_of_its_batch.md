# A delayed call ran after a later call of its batch

- **Found by:** a model that checked its record of clients' requests and had not written the code.
- **Symptom:** The link from a forwarding node to the owner was delayed by 2 s. A write without a key got `unknown`, the batch's next write got 200 through a relay, and the first then overwrote it.
- **Cause:** The sender stopped naming the call that it had given up, and the owner ran whatever arrived. Calls between entities had the same flaw.
- **Fix:** The call that an attempt names shows which earlier ones the sender has ended, and the owner refuses those. A batch's last call carries its position too. The first version forgot that after 256 other streams, so indexes are now consecutive, and a partition keeps the last 128 streams that have skipped one. It also missed a keyed call whose repetition had been refused, which now counts as ended.
- **Test:** `a_call_that_its_sender_has_given_up_does_not_start_after_a_later_one` in crates/runtime/src/call_order.rs, and `an_attempt_names_the_latest_pending_call_to_its_entity`.
