# A prepared page seemed to fail its checksum

- **Found by:** a model that tested restores, imports and exports of one entity during failovers.
- **Symptom:** After kills only, a new owner logged "prepared page does not match its checksum" or "failed to fill whole buffer", and restored the entity from the archive. The second message showed in one of six runs. No answer was wrong.
- **Cause:** An export reads the current page before it looks for a preserved copy or notices a replacement. If a commit had truncated the page, the read went to the page source, which may never have had it. The export discarded the result, and the prepared pages were intact.
- **Fix:** A page past the database's end is not requested from the source.
- **Test:** `an_export_of_a_deleted_database_requests_no_truncated_page_from_the_source`.
