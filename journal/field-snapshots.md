# Snapshots of an instance's fields

After a rollback, no later call may read the failed call's changes of fields, and calls that only waited must continue (X3). A reset meets only the first.
The hash that decided on a reset was missing for idle instances, and each rule for that gap either kept a change or reset an instance without one.

## Design

| Part | Reason |
|---|---|
| A hash before every turn | It removes the gap. A hash kept from the previous turn would blame a call for another entity's change of a shared object. |
| The hash is a sum of terms | A handler's changes add up to one number. A released lock gives 0, whatever other calls did to other fields. |
| A snapshot before each turn of a busy instance | A rollback restores objects in place, so waiting calls keep their references. It is a QuickJS array, so the garbage collector needs no new code. |
| No restoration after an effect of an earlier turn | The turn's changes may describe a commit, a request or a cleared timer, which stay. |
| No restoration of a change that follows a write's exception | It may discard the stale cache that caused the exception. |
| No restoration without a waiting call, except after a refusal of the log | It can [bring back the cause of the failure](bugs/rollback_restores_cause_of_failure.md). |
| The hash verifies each restoration | If it differs, a second snapshot puts the changed state back, and the instance is reset as before. |
| Objects of top-level code are not restored | Module-level variables, which stay changed, may describe them. |

## What failed

1a5e4ea kept one snapshot across turns, to undo a call's earlier turns too. A tester then found eight bugs, among them
[a seat that was sold twice](bugs/rollback_undoes_field_of_committed_write.md). The model tests had changed a field and its row only in the same turn.
A new instance is always right, and a restoration only if the result is as if the failed call had never run. So that snapshot was removed, and more
rollbacks reset the instance.

A restoration still undoes the invalidation of a cache by a call that then throws its own exception after a successful write. No hash can tell that from an update.

## What is still reset

X3 forbids a cancelled call's `finally` blocks. If such a call has passed a lock on, or holds one across a commit, neither the fields before the turn nor those after it
are consistent. The same holds for cancelled background work, which only the constructor restarts. Restarting a cleared timer, and restoring `WeakMap` entries,
are possible but were not built. Larger graphs would need a write barrier in the interpreter instead of a walk for each turn.

Hashing idle instances broke one test of X3, in which a cancelled call has stored `this.wake = resolve` and committed. Ignoring such a field would leave it set
for code that reads it as a lock, so the rollback clears it if it is the only change.

## Cost

CPU time of the process per call that returns a constant, in µs: a `TestHost` in a debug build, on 32 cores at a load average near 300. Each figure is the median of five
runs of 4,000 calls. The versions ran one after the other, and no release build was measured.

Larger fields, up to 65,536 values, are hashed only while another call is in progress. That cost was not measured.

| Fields | Idle, before | Idle, after | Busy, before | Busy, after |
|---|---|---|---|---|
| An empty array | 19 | 20 | 54 | 70 |
| 100 objects with 3 properties | 16 | 48 | 48 | 131 |
| 3,000 such objects, near the limit | 26 | 324 | 353 | 1,219 |
