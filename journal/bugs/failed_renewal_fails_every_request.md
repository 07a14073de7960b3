# A failed renewal of credentials failed every request

- **Found by:** a model that read the archive's code and had not written it.
- **Symptom:** From 5 minutes before their expiry, valid credentials went unused while their source was down.
- **Cause:** The S3 client returns the error of a renewal, and makes every request wait for it.
- **Fix:** The previous credentials stay in use. A renewal continues in the background, and is repeated each second.
- **Test:** `a_failed_or_slow_renewal_keeps_the_previous_credential`.
