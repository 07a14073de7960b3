# Big integers outlasted the CPU limit

- **Found by:** it was a known issue in the README.
- **Symptom:** `join` of 2,000 integers of a million bits ran past the CPU limit and the deadline.
- **Cause:** QuickJS polls for an interrupt by a count of calls and loop iterations. A conversion inside a built-in counted as none,
  although its time is quadratic in the integer's length.
- **Fix:** In 48-big-integer-interrupts.patch, each allocation of a big integer counts as steps, by the square of its length. `includes`,
  `indexOf` and `lastIndexOf` poll when they search for a big integer or a long string. One multiplication or conversion still runs to
  its end, which QuickJS's limit of 2^20 bits bounds.
- **Test:** `a_builtin_over_many_big_integers_hits_the_cpu_limit` in crates/javascript/tests/javascript/limits.rs.
