# `localeCompare` outlasted the CPU limit

- **Found by:** a model that tested the public listener and had not written it.
- **Symptom:** Comparing two names with a million combining marks held a core for minutes.
- **Cause:** ICU4X steps back over a common prefix by inserting at the front of a vector, and rescans a run of marks for each mark. Both are quadratic, and
  nothing interrupts them.
- **Fix:** Texts with a common prefix of 1 KiB start with different ignorable characters, so that none is skipped. Runs of marks are split after 30, as in the
  stream-safe text format. Each comparison of long texts polls the limits.
  `toLocaleUpperCase("el")` was quadratic too (6.6 s for 80,000 marks), and maps the same parts one at a time.
- **Cost:** Over 30 consecutive marks are put into canonical order only within each group of 30.
- **Test:** crates/javascript/src/host/locale/comparison.rs.
