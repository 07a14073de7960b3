# Copies of slow reads took half of a saturated link

- **Found by:** a model that tested the clients' copies of calls and had not written them.
- **Symptom:** Beside downloads that filled 200 KB/s, 10 to 31 of 50 reads of a slow method timed out on a healthy cluster. The client of 0.3.0 passed.
- **Cause:** A slow method [counts as overtaken](download_blocks_copy_behind_proxy.md), so it is copied. The copy opened a second connection, which competed for the link.
- **Fix:** The copy of an overtaken attempt uses the same connection, in all three clients.
- **Cost:** In that model's run, the copy of a call to a paused backend took 12.3 s instead of 7.9 s.
- **Test:** The last assertion of Python's `test_a_call_that_later_ones_overtake_is_copied_despite_a_backlog`.
