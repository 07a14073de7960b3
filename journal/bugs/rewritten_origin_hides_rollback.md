# A rewritten object made a cluster's own bucket count as a copy

- **Found by:** a model that tested earlier fixes and had not written them.
- **Symptom:** After `origin` was put again with the same bytes, as by an in-place re-encryption, `archive verify` accepted a rolled-back log
  manifest, and a backup was reported complete with 1 of 6 acknowledged commits.
- **Cause:** Commit d6e8fec recognized a [copy with the original's name](synced_copy_is_reported_damaged.md) by the `Last-Modified` of that
  object, and relaxed the records for it. A rewrite in place changes that time too.
- **Fix:** The commit is reverted, so the false alarm is open again. More objects of that kind would not help: a re-encryption rewrites all of
  them, and the bucket then equals a copy in every byte and time. Asking the nodes fails for a stopped cluster.
- **Test:** `commands_report_each_kind_of_damaged_object`, whose damaged buckets consist entirely of rewritten objects. The reverted commit had
  adjusted it to record the new time. An [option](same_name_copy_is_reported_damaged.md) now avoids the false alarm.
