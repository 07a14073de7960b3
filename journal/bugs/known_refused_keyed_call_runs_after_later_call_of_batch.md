# A batch's keyed call is repeated after a later call

- **Found by:** a model that tested batches and had not written it.
- **Symptom:** `holdSeat` threw, `releaseSeat` committed, and the owner died before both replies. The repeated `holdSeat` then succeeded.
- **Cause:** A call with a key was always repeated, although the key protects only a call that has had an effect.
- **Fix:** The repetition carries the hashes of its later keys, and whether a later call without a key may have run. Unless its own key is known, the owner then refuses it. Refusing it at the forwarding node would fail every keyed batch of a failover.
- **Cost:** A new request format in protocol 5. A repeated call makes one lookup for each later keyed call. One that precedes a write without a key can get 503 in a failover.
- **Test:** `a_repeated_call_of_a_batch_does_not_start_after_a_later_one`, `a_repeated_call_with_a_key_carries_the_later_keys_of_its_entity`.
