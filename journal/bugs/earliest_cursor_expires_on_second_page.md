# A cursor from `earliest` expired on its second page

- **Found by:** a model that worked on the change feed, from the code. Another model reproduced it, also with 0.3.0 on later pages.
- **Symptom:** With a window of 32 s and a collection every 2 s, one of 12 consumers got `cursor_expired` 0.15 s after its first page.
- **Cause:** The cursor began at each partition's oldest restore point, which the next garbage collection could drop.
- **Fix:** Garbage collection keeps the restore points for another 1/16 of the window, and the cursor begins at the last one before the window. Beginning
  later without that grace period was rejected, since it would silently omit commits of the window.
- **Cost:** History and erased data stay in the bucket 90 minutes longer by default. A consumer that falls behind by more than the grace period still gets the error.
- **Test:** `a_first_cursor_covers_the_retention_window_and_lasts_for_the_grace_period`.
