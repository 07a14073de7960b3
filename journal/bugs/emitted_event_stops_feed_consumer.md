# One event stopped a consumer of the change feed

- **Found by:** a model that tested the clients and had not written it.
- **Symptom:** Every read of a page failed with `invalid_response`.
- **Cause:** The decoders threw for an invalid `$base64` object, and Python's for an integer of over 4,300 digits.
- **Fix:** Such an object stays an object, and Python converts long integers through `Decimal`.
- **Test:** `test_long_integers_and_objects_that_resemble_tagged_values_are_decoded` and its TypeScript form; the case
  `emitted_event_stops_feed_consumer`.
