# Parsed SQL requests exceeded the memory budget

- **Found by:** a model that tested the limits and had not written them.
- **Symptom:** Six requests of 15 MiB took a node past a `node.memory_mib` of 768.
- **Cause:** A batch was converted whole before it ran, at 48 bytes for a parameter of two. For a libSQL pipeline, serde's `tag` and `flatten`
  copied each request into a tree of values, even its unknown fields.
- **Fix:** A batch is parsed one statement at a time, and parsing stops past SQLite's limit of 32,766 parameters. That costs two more scans
  of the body. A pipeline is parsed without the tree, and is refused unparsed if its statements would not fit. Parsing it still
  takes several times the body for a moment.
- **Test:** `a_statement_with_more_parameters_than_sqlite_allows_is_refused_before_their_conversion`; the case
  `sql_parameters_exceed_memory_budget`, which now peaks at 191 MiB.
