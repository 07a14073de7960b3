# The release's manual has dead links

- **Found by:** a model that tested the installation and had not written it.
- **Symptom:** Its links to the journal and to tests led nowhere.
- **Cause:** The archive has neither.
- **Fix:** `scripts/copy-manual` turns each such link into a path in the repository.
- **Test:** `the manual of a release has no dead link` in build-scripts.test.ts.
