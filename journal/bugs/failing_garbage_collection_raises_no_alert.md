# One partition's failing garbage collection raised no alert

- **Found by:** a model that tested the alerts and had not written them, by reading.
- **Symptom:** Expired and erased data stayed in the bucket, and only a log line showed it.
- **Cause:** The alert needs a failure in every 15 minutes, and a failed collection waited for the next interval, 90 minutes by default.
- **Fix:** It is retried after about 5 minutes.
- **Test:** `a_failed_garbage_collection_is_retried_within_the_window_of_its_alert`.
- **Cost:** A partition whose collection fails sends its requests up to 18 times as often. One that finds damage also waits ten times its duration, so it can still miss the alert if it takes about a minute.
