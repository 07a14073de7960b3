# An upgrade during a rotation retired the new cluster secret

- **Found by:** a model that tested earlier fixes and had not written them.
- **Symptom:** After step 2 had begun under 0.3.0, an upgraded node with the keys of step 1 moved the bucket back to the old secret for good. No node started in step 3.
- **Cause:** 0.3.0 retires no secret, and the keys of step 1 look like step 2 of the opposite rotation.
- **Fix:** A data directory records the fingerprint of its node's secret. Only a node whose recorded secret has become its secondary one retires that secret. Any other node moves the bucket reversibly, as 0.3.0 does. A flag in the bucket was rejected, since it cannot tell a late node of step 1 from the next rotation.
- **Test:** `a_rotation_that_the_previous_release_began_retires_only_the_old_secret`.
