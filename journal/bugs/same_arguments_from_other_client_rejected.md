# A retry from another client got `idempotency_key_reused`

- **Found by:** a model that tested the clients and had not written it.
- **Symptom:** A call from Python and its retry from `pindb call` counted as different requests.
- **Cause:** The request hash covered the body's bytes.
- **Fix:** At protocol version 3 the hash covers the JSON value, and a stored hash of either form matches. Numbers are compared by
  their digits, never as doubles.
- **Test:** `another_encoding_of_the_same_values_is_the_same_request` and `only_encodings_of_the_same_value_have_the_same_hash`;
  the case `same_arguments_from_other_client_rejected`.
