# The id of an abandoned conversion named two sets

- **Found by:** a model that tested three buckets and had not written it.
- **Symptom:** Nodes with the abandoned configuration served an earlier state.
- **Cause:** The identity recorded only the latest target.
- **Fix:** It keeps each earlier one in `abandoned_conversions`, and the command refuses their ids for other buckets. Version 0.5.0 neither writes nor
  keeps that field. So `has_all_conversions` shows whether the list is complete, and otherwise a new id must be the hash of its buckets' URLs, which the error prints.
  A reused id that 0.5.0 itself has accepted is not detected.
- **Test:** `no_id_of_an_earlier_target_names_other_buckets` and `after_a_target_of_version_0_5_0_only_a_derived_id_is_new` in crates/node.
