# A quick restart found the relay's directory locked

- **Found by:** a model that ran the cases of secret rotation on a busy machine.
- **Symptom:** A node that started while its previous process was exiting stopped with "cannot lock .../relay".
- **Cause:** The start waited for the data directory's lock and the ports. The relay's lock can be released after them.
- **Fix:** The start waits for that lock too.
- **Test:** `a_start_waits_for_the_lock_of_the_relay_directory`.
