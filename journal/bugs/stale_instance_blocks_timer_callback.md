# An instance with stale fields blocks the callback of a timer

- **Found by:** a model that tested the fixes of fields and blocks and had not written them.
- **Symptom:** A timer, or work that no call awaits, calls an entity that calls back. After a rollback with an irreversible change, the callback waits until the instance is reset, and the work never finishes. 0.3.0 finishes it.
- **Cause:** The instance accepts only the callbacks of unanswered calls and of `waitUntil` work.
- **Fix:** None was attempted; the bug is open.
- **Test:** the case `stale_instance_blocks_timer_callback`, an expected failure.
