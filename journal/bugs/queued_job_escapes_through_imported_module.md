# A queued job escaped its call through an imported module

- **Found by:** a model that tested shared instances and had not written them.
- **Symptom:** A job that wrote through a module of `await import()` kept its write after its exception.
- **Cause:** The module's functions kept the call that had first imported it as their [author](../function-authors.md).
- **Fix:** A module is linked and evaluated without an author. A lazily created helper and a bound method remain known issues.
- **Test:** `the_exception_of_a_queued_job_rolls_back_its_write_through_an_imported_module`
