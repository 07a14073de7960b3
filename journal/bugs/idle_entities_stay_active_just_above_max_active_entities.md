# Idle entities stayed active just above `archive.max_active_entities`

- **Found by:** a model that tested dormant entities and had not written it.
- **Symptom:** Of 20,500 idle entities with a limit of 20,000, none became dormant.
- **Cause:** With any excess, only the excess was a candidate, and it was fewer than `archive.min_demoted_names`.
- **Fix:** The candidates are the idle entities, and the least recently used ones of the remaining excess.
- **Test:** `idle_entities_become_dormant_whatever_the_excess_of_active_ones`.
