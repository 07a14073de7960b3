# In an overload of all nodes, every host probed the object store again and again

- **Found by:** The fleet simulation, in the full test run after the change that shortened a slow host's hand-over. It was never released.
- **Symptom:** `cluster_recovers_after_an_overload_of_all_nodes` counted 20.8 requests for each node and second in one seed, above its limit of 20.
- **Cause:** A host probed the store whenever its heartbeats became late, to save a later hand-over that time. With all nodes overloaded, that happened every two seconds on each, and no hand-over followed.
- **Fix:** That early probe runs at most once in 30 s. The three seeds now make 16.6 to 17.3 requests. The count varies by several requests between runs that differ slightly, so the probes may not explain all of the difference.
- **Cost:** A host that becomes slow within 30 s of an earlier lateness probes during its hand-over, as before.
- **Test:** That scenario.
