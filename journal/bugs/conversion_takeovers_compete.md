# Nodes that completed a conversion competed for each manifest

- **Found by:** a model that tested the conversion and had not written it.
- **Symptom:** After the loss of the command and the first node, a loaded run had not finished after 60 s.
- **Cause:** Every node that took over transferred the manifests in the same order, so their rounds preempted each other. That this explains the loaded run is inferred.
- **Fix:** Each process starts at a random manifest. For 1,000 manifests in virtual time, one process takes 12.4 s. Eight took 22.7 s, and now take 6.8 s.
  The pause still grows with the number of manifests and listed objects.
- **Test:** `processes_that_complete_a_conversion_together_are_no_slower_than_one` in crates/archive.
