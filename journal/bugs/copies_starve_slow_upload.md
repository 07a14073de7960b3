# A client's copies starved its slow upload

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A body that needed 11 s to upload failed with 400 after `http.read_timeout_ms`.
- **Cause:** `attempt_timeout` ran during the upload, and the copies shared its link. Pings wait behind the body, so the node can
  also seem silent.
- **Fix:** A body of over 64 KiB gets 1 s per 32 KiB, up to two thirds of the remaining time, before silence or a timeout causes a
  copy. Progress cannot be measured instead: `fetch` reports none, and a node's stream window of 1 MiB hides it. The cost: a large
  request to a paused node waits up to 20 s of 30 s, unless a lookup finds a new owner. Many concurrent smaller bodies are not
  covered.
- **Test:** `no_copy_is_sent_during_the_upload_time_of_a_large_body`, in all three clients.
