# Remote relays that shut down were dropped with unarchived writes

- **Found by:** a model that tested [the rule for two sites](write_is_acknowledged_within_one_site.md) and had not written it.
- **Symptom:** Both relays outside the owner's site got SIGTERM, and that site was destroyed before the next segment. The two relays restarted with
  their disks, but a write from before the SIGTERM was lost. With SIGKILL it survived.
- **Cause:** A recovery ignores former members. `get_required_archive_index` applied only if there were fewer than three remote members, and all
  were unresponsive and dropped. A relay that shuts down still responds.
- **Fix:** The step applies to every candidate with a quorum in the writer's site, whatever the number and health of the dropped members. What they
  hold must be archived, or be on a remote member of the candidate. A responsive member counts only up to the index at the proposal: it goes on
  acknowledging, so under load the archive would never reach its current index.
- **Cost:** Such a change, and so the relay's exit, waits for a segment and a manifest put. Writes do not wait, unless the old ensemble has lost its quorum.
- **Later writes** [wait for the archive](write_is_acknowledged_within_one_site.md).
- **Test:** The three `earlier_writes_survive_*` tests and `responsive_remote_relays_are_dropped_under_load_without_a_pause` in
  crates/protocol/tests/log/remote_members.rs. All four fail without the fix.
