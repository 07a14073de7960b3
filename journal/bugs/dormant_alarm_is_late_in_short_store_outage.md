# A dormant entity's alarm was late in a short outage of the object store

- **Found by:** a model that tested dormant entities and had not written it.
- **Symptom:** In an outage of 20 s, the alarm ran 31 s late.
- **Cause:** Only the alarms' times were read ahead, and not their entities. Each failed restore also doubled the backoff.
- **Fix:** The owner copies the entities of the next hour's alarms and messages, with their key stores, into its disk cache. A restore that fails without damage is repeated after `host.alarm_retry_delay_ms`.
- **Cost:** The next hour's times are read again every 15 minutes and after each change of the dormant layers. The copied blocks stay on the disk until their layer is rewritten.
- **Test:** `an_entity_is_restored_without_the_object_store_from_half_an_hour_before_its_alarm`, `an_alarm_runs_within_one_retry_delay_after_an_outage_of_the_object_store`.
