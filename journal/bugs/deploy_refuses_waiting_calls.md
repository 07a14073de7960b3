# Calls that waited for a deploy were refused as an overload

- **Found by:** a model that tested moves, drains and deploys and had not written them.
- **Symptom:** On an idle host, most calls behind one call of 6 s got 429.
- **Cause:** The wait counted as queue delay.
- **Fix:** A pause of 500 ms or more by a deploy, migration, import, transaction or event block does not count. Shorter ones
  do, since many of them are an overload.
- **Test:** `calls_that_wait_for_a_deploy_or_an_event_block_are_no_overload` in crates/runtime/tests/runtime/handover.rs.
