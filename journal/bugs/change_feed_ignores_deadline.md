# The change feed and listings outlasted their deadlines

- **Found by:** a model that tested the change feed and had not written it.
- **Symptom:** With a silent object store, they answered after 60 s or more.
- **Cause:** Only the call router applied deadlines.
- **Fix:** One middleware applies the deadline to every route under `/v1` that no entity's owner serves. A route that can write
  gets the outcome `unknown`.
- **Test:** `requests_end_by_their_deadline_while_the_object_store_and_the_owner_are_silent`; the case
  `change_feed_ignores_deadline`.
