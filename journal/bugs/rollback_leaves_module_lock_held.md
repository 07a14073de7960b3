# A module-level lock stayed held until the next deploy

- **Found by:** a model that ran p-limit and async-mutex beside rollbacks.
- **Symptom:** A rollback ended a call that had just received the lock. Every later user of that isolate timed out.
- **Cause:** The pool retires an isolate with discarded code, but noticed that only when a busy entity left it. The instance of one call ends while its entity stays.
- **Fix:** Any discarded promise job marks the isolate, which is retired once it is 50 times as old as its creation took. That bound already limited the CPU time for new isolates.
- **Limit:** X3 forbids the holder's `finally` block, so calls that already wait, or whose entity stays busy in the old isolate, still time out. Running each handler's jobs in a turn of its own would
  spare the waiter, but changes X1.
- **Test:** `isolate_whose_module_level_lock_a_rollback_has_left_held_is_replaced`, which fails without the mark. A first version probed with thousands of new entities, and passed without it.
  `module_level_lock_is_released_after_a_rollback` stays an expected failure.
