# After the access key is revoked, a restarted node serves nothing (open)

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** One node restarts with the new key, and its entities get 503 until the others have the key too.
- **Cause:** No other node can read the new process's boot id, so C1 forbids them to accept it. They cannot record a failover either.
- **Tried:** Only [the runbook](access_key_runbook_stops_cluster.md) was changed. The other nodes can neither read nor write the bucket, so a process on
  a later copy of the bucket and the disk can send them all that the true one can. Accepting it would let the copy seal their logs.
- **Left to try:** Let a running node load a new key from its configuration file.
- **Test:** the case `revoked_key_blocks_restarted_node`.
