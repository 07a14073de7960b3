# Erased data stayed in the relays' files

- **Found by:** a model that tested erasure and had not written it.
- **Symptom:** Eight retention windows after a deletion, the value was in `relay/data-0000` of all five relays. A drained relay kept it for ever.
- **Cause:** A data file was reused without being cleared, and an idle relay never reached its end.
- **Fix:** A file is overwritten with zeros at its first reuse an hour after its first frame, or half a retention window if that is less. After twice that time the relay closes the current file, and takes back spare ones, for that purpose.
  Deleting the file instead would cost a relay with a full file system its space.
- **Cost:** Each file is written once more per hour, in the chunks in which new files are prepared.
- **Test:** `trimmed_batches_leave_the_files_within_two_erasure_intervals`.
