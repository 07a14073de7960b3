# The example's refresh replaced a newer search

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** The page offered the earlier route while its form had the new one.
- **Cause:** A refresh repeated the search that was shown, with the number of the one in progress.
- **Fix:** It repeats the latest search, and only that search's newest result is shown.
- **Test:** "a refresh during a slow search does not bring the earlier route back".
