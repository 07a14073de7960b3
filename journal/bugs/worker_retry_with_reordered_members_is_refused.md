# A Worker's retry with reordered members is refused

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** A retry whose JSON had another member order got `idempotency_key_reused`.
- **Cause:** A stub sends a structured clone, in which an object is an array, so the hash depended on the order.
- **Fix:** Clones have their own hash, which ignores the order and resolves references. It is stored from protocol 5 on, and the former one still matches. It differs from the hash of equal JSON on purpose: a retry through the HTTP API would get the Worker's cloned result.
- **Cost:** A Worker's keyed call hashes its arguments once more.
- **Test:** `cloned_arguments_match_in_any_member_order_and_across_the_upgrade`, `only_clones_of_the_same_value_have_the_same_hash`.
