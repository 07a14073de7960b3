# A read overtook the delayed write of its own batch

- **Found by:** a model that tested the delay of events and had not written it.
- **Symptom:** While a shared instance delayed events for a restarted step, the batch [write, read-only call] returned a read without the write.
- **Cause:** The delay exempts reads, since they cannot roll the instance back. Only forwarded batches carry a call order.
- **Fix:** During the delay, a read-only call or an SQL request waits behind a delayed request of the same connection to the owner.
- **Test:** `reads_do_not_overtake_a_delayed_write_of_their_own_client`
- **Cost:** Such a read waits up to 10 s.
