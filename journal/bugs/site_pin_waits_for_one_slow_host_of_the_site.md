# A pin to a site waited for the site's one slow host

- **Found by:** a model that tested placement and had not written it.
- **Symptom:** 2 to 6 of 16 pinned entities stayed in their old site until that host's probation ended.
- **Cause:** The owner chose the target by a fixed hash, and ignored its refusals. The separation of hot entities did the same.
- **Fix:** Hosts on probation are not chosen, and hosts that have refused a move take turns after all others. Moves to those also come last in a round, so they cannot fill it.
- **Test:** `placement::pins_to_a_site_avoid_its_slow_or_unreachable_host` in the fleet simulation.
