# A backup missed a host that started during its pause

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** The backup and its fork gave no warning, and timers ran twice in the fork.
- **Cause:** The host claimed the sender's partition after that manifest was copied, and the receiver's later checkpoint held its deliveries. The check read only the copy's manifests.
- **Fix:** After the pause, the backup checks the source's manifests too. A claim by a host that was not paused starts another pass.
- **Cost:** One more read of each partition manifest per pass.
- **Test:** `a_claim_that_the_copy_lacks_prevents_a_cut_unless_its_host_was_paused`.
