# The import of a piped SQLite file reported a missing file

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** `cat a.db | pindb entity import Ledger a /dev/stdin` failed with "No such file or directory".
- **Cause:** The command resolves the path to lock the file and to find its `-wal` file, and a pipe has no path.
- **Fix:** The error says that a database must be a regular file. Accepting a pipe would silently drop the commits in a `-wal` file.
- **Test:** `a_pipe_is_refused_with_the_reason`.
