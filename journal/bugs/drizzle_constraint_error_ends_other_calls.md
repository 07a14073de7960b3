# A caught constraint error in Drizzle ended the other calls

- **Found by:** a model that tested shared instances and had not written them.
- **Symptom:** Each refused insert in a transaction ended the instance's other calls halfway, although the application changed no field.
- **Cause:** Drizzle fills a cache of column names, which the search of 2cc78966 took for a changed field.
- **Fix:** [The search](../change-stamps.md) skips the objects of other classes.
- **Test:** `cache_of_a_library_does_not_end_a_busy_instance`
- **Cost:** A flag in such an object outlives the rollback on a busy instance.
