# No limit stopped the parsing of a long statement or full-text query

- **Found by:** a model that tested the limits and had not written them.
- **Symptom:** After a query with 150,000 terms, the entity's next calls timed out.
- **Cause:** SQLite does not call the progress handler in several loops whose time grows with the square of the input. Generated statements
  found them in FTS5's parser, `NEAR`, `rank`, `snippet` and `offsets`, and in the compiler's lists of constants, common table expressions,
  windows, aggregates, parameters, constraints, `WHERE` terms and renamed tokens.
- **Fix:** `crates/sqlite/patches/13-compiler-interrupts.patch` counts their work, and calls the handler. A limit on terms would refuse
  statements that finish in time. The interrupted statements also ran under AddressSanitizer, without an error.
- **Test:** `the_compiler_and_full_text_queries_can_be_interrupted`; the case `full_text_query_outlasts_deadline`.
