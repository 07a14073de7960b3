# An R-tree kept a deleted entry

- **Found by:** a model that compared the manual's promises with the code.
- **Symptom:** The coordinates of a deleted row stayed in the database and the bucket.
- **Cause:** A node is a blob of a fixed size. SQLite only lowers its cell count, so `secure_delete` does not reach the last cell.
- **Fix:** A patch overwrites a node's unused bytes whenever a cell is removed from it.
- **Test:** `a_deletion_or_an_update_erases_an_rtree_entry`, in crates/storage/tests/storage/erasure.rs.
