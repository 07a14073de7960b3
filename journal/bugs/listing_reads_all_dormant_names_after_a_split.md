# A listing read all dormant names after a split

- **Found by:** a model that tested dormant entities and had not written it.
- **Symptom:** After 100 pins among 200,000 dormant names, a page took 6 s, or failed.
- **Cause:** Each partition scanned its parent's table of names until it had a page of its own, which a pinned one never has. Each also held its own copy of the parent's index, for up to 21 hours.
- **Fix:** A host's scans fill one page together, and each ends once it has passed that page. Partitions share an inherited index, and one with at most a quarter of a layer rewrites it at once. See [dormant-layers.md](../dormant-layers.md#reads-and-splits).
- **Cost:** A split rewrites the dormant entities of its small children.
- **Test:** `a_listing_of_random_partitions_is_complete_and_reads_little_beyond_its_page`, `partitions_share_an_inherited_index_and_a_listing_reads_its_names_on_demand`, `a_partition_rewrites_an_inherited_layer_of_which_it_has_at_most_a_quarter`.
