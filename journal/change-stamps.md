# Fields that a rolled-back transaction has changed

This design was built in 2cc78966 and then [removed](#removal). Its last version is bd912c75.

**Problem.** `transactionSync` undoes writes but no memory. Ending the instance at each explicit rollback would remove the documented way to refuse a call without failing the others,
so a busy instance and a `DurableObject` kept a flag that described an undone write. Only a callback that changes a field needs the end.

## Finding the change

| Option | Result |
|---|---|
| Hash the fields before and after | [It costs](field-snapshots.md#cost) 30 to 300 µs in each successful transaction, and has a size limit. |
| Analyze the callback's text | It cannot see through a field's methods, such as an ORM's. |
| Stamp changed objects, and search from the instance after a rollback (chosen, and the only one built) | A store costs one comparison. The stamps occupy padding. The search runs only if the callback has written and has changed some older object. |

Stores of the built-ins do not count, since they track handlers. The first version therefore missed `reverse`, `shift`, `sort` and `splice`, which a built-in wraps.
Module-level variables, static fields, the frames of generators, and state that built-ins keep, such as a `Headers` object's, are not covered. A plain cache that the callback fills counts like a flag.

The first version searched every object. [Drizzle's cache of column names](bugs/drizzle_constraint_error_ends_other_calls.md) then ended the instance at each refused insert.

| Option | Result |
|---|---|
| Ignore the stores of files in `node_modules` | An application that is bundled before its deploy has no such files. |
| Let the running calls finish | They can trust a flag, and a `DurableObject` still loses its memory at each refusal. |
| Skip the objects of other classes (chosen, and the only one built) | It does not depend on the bundler. A flag in the application's own helper class is a known issue again. |

## Ending the instance

| Option | Result |
|---|---|
| Fail the turn | A callback that fills a cache would fail at each refusal, since each new instance has a cold cache. |
| Hold only new events | A call that already waits for a lock runs in the same turn, and trusts the flag. |
| Let only the handler itself continue (chosen) | It can still return its refusal. Other handlers' jobs are withheld. If they ended the instance at once, an interval would starve the handler. |

The first version committed that turn in any case. `random_programs` refused it at seed 110: another call had written in the turn, and its withheld job would have stored its step,
so the step ran twice. A turn is now rolled back if a handler with a withheld job has run in it.

## Checks

`random_transactions_end_a_busy_instance_exactly_if_a_rolled_back_one_changes_a_field` nests transactions with and without changes. Without the assignment of `soleHandler` it fails at seed 0.

## Removal

Testers broke it four times in plain use within an hour, and each program worked on 0.5.0. Three repairs each added a special case.

| Find | Repair |
|---|---|
| [Drizzle's cache](bugs/drizzle_constraint_error_ends_other_calls.md) | Skip the objects of other classes, which reopened the loss for them. |
| [A regular expression](bugs/regular_expression_field_ends_other_calls.md) | Ignore `lastIndex`. |
| [A polled alarm](bugs/polled_alarm_never_finishes_after_own_rollback.md) | Double the wait. The alarm still ran twice. |
| [A timer after the answer](bugs/caught_rollback_drops_own_timer.md) | None: any end of the instance drops its timers. |

`isSaved = true` and `attemptCount++` are [the same store](rollbacks.md#what-a-node-cannot-know). The older loss needs a program that sets a flag inside the callback, against the manual, and then trusts it.
The regressions needed only a counter or a library, and also dropped acknowledged work. So the loss is a known issue again.
