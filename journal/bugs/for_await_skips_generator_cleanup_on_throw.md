# `for await` rethrew before its generator had cleaned up

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** Code after the loop ran before the generator's `finally` block had ended.
- **Cause:** The engine called `return()` while it unwound, without awaiting it.
- **Fix:** Patch 42 awaits it and then rethrows. It also makes a completed async generator answer all queued requests.
- **Test:** `for_await_awaits_cleanup_before_it_rethrows` and `completed_async_generator_answers_every_request` in crates/javascript/tests/javascript/language.rs; the case `for_await_skips_generator_cleanup_on_throw`.
