# A read's retry returned an earlier sequence

- **Found by:** a model that ran random concurrent programs on a cluster.
- **Symptom:** A keyed read of a new name got the sequence 1, and its retry 0.
- **Cause:** Its result was recorded before the same turn created the entity by storing a durable call.
- **Fix:** The results of the transaction that creates an entity are stored with the sequence of its commit.
- **Test:** `a_read_that_ends_in_the_commit_of_a_durable_call_keeps_its_sequence`.
