# The id of an abandoned conversion named two sets

- **Found by:** a model that tested three buckets and had not written it.
- **Symptom:** Nodes with the abandoned configuration served an earlier state.
- **Cause:** The identity recorded only the latest target.
- **Fix:** It keeps each earlier one in `abandoned_conversions`, and the command refuses their ids for other buckets. Version 0.5.0 neither writes nor
  keeps that field.
- **Test:** `no_id_of_an_earlier_target_names_other_buckets` in crates/node.
