# `fetch` bodies were outside the memory budget

- **Found by:** a model that tested memory limits and had not written the code.
- **Symptom:** 250 concurrent downloads of 10 MiB took 2.6 GB with a budget of 768 MiB.
- **Cause:** Request and response bodies were buffered without a charge.
- **Fix:** A request and each chunk of its response are reserved in the request share until the response is in the heap. A transfer that
  does not fit fails at once, because partly buffered transfers that waited could block each other.
- **Test:** `request_and_response_count_toward_the_request_share` in crates/javascript/tests/javascript/fetch.rs; the case `fetch_responses_exceed_memory_budget`.
