# `for await` closed an iterator whose `next()` had failed

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** `return()` was called when `next()` threw, returned no object, or its `done` getter threw.
- **Cause:** Only a rejection bypassed the loop's exception handler.
- **Fix:** In 42-async-iteration.patch the iterator is outside the handler's stack slot until it has yielded a value.
- **Test:** `for_await_does_not_close_an_iterator_whose_next_fails` in crates/javascript/tests/javascript/language.rs.
