# `pindb dev` kept an earlier `--env`

- **Found by:** a model that tested the local cluster and had not written it.
- **Symptom:** A value of `--env`, or a line that had left `secrets.toml`, still replaced `[vars]`.
- **Cause:** Both were stored as secrets, and never deleted.
- **Fix:** The cluster's directory lists the names that deploys have set, and a deploy deletes those that it lacks. Names that 0.5.0 has set are not listed.
- **Test:** `a_secret_that_leaves_the_file_is_deleted`.
