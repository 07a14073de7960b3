# An export failed if a user's table had the name of an FTS3 statistics table

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** The export of a database with the FTS3 table `e` and an ordinary table `e_stat` failed with "SQL logic error".
- **Cause:** FTS3 takes any table `e_stat` for its own. The export merges the index, and a commit that has written leaves reads the `automerge` setting from that table.
- **Fix:** `pindb-purge` resets the count of written leaves, since it leaves nothing to merge. The application's own writes to `e` read that table as they do in SQLite.
- **Test:** `an_export_keeps_a_user_table_that_has_the_name_of_an_fts3_statistics_table`.
