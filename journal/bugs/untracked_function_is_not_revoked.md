# A function past the 64th of its turn was not revoked

- **Found by:** the model that added revocation, by reading the code.
- **Symptom:** A keyed call left 100 functions in a module-level variable and was reset. Another entity ran the last one, which wrote although the retry was admitted.
- **Cause:** Only the functions in the list of a turn were revoked, and that has 64 entries.
- **Fix:** If a revoked call has overflowed the list, one pass over the heap revokes all unlisted functions of its instance.
- **Costs:** That includes the unlisted functions of the instance's other calls.
- **Test:** One more input in `function_of_a_call_whose_key_cannot_commit_has_no_effect`.
