# `pindb status | true` exited with 101

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** A closed standard output gave the exit code of a crash.
- **Cause:** The panic of `println!` was silenced, but not caught.
- **Fix:** `main` catches it and exits with 141, as shells report for SIGPIPE.
- **Test:** `a_closed_standard_output_ends_a_command_as_sigpipe_does`.
