# A revocation was not applied if its node crashed

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** The token was no longer listed, but worked on every node for up to 300 s. Deployments behaved alike.
- **Cause:** Only the changing node told the others, after its put.
- **Fix:** Every node publishes each version that it loads. A listing that shows an unpublished version, and a removal that finds
  nothing, propagate first. The first running node polls every 10 s.
- **Test:** `a_revocation_whose_node_crashed_takes_effect`; the case `revoked_token_stays_valid_after_crash`.
