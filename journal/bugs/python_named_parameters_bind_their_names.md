# Python bound the names of named parameters

- **Found by:** a model that tested the clients and had not written it.
- **Symptom:** `{'price': 250}` stored the text 'price'.
- **Cause:** The client iterated over any `params`.
- **Fix:** A mapping is sent as named parameters. Text, bytes and sets are refused as parameters and as arguments.
- **Test:** `test_named_parameters_keep_their_values`; the case `python_named_parameters_bind_their_names`.
