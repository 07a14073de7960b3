# An error in a listing with status 200 counted as an empty listing

- **Found by:** a model that tested the archive and had not written it.
- **Symptom:** A rerun of a backup succeeded without the latest commits.
- **Cause:** `object_store` parses any XML document as a last page.
- **Fix:** Every S3 client checks that a listing is a whole `ListBucketResult`, with a token if it is truncated, and otherwise retries.
- **Test:** `only_a_complete_result_is_accepted_as_a_listing`; the case `listing_error_in_200_counts_as_empty`.
