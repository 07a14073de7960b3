# Snapshots of an instance's fields

[Ending the instance](rollbacks.md) has replaced this design.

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
| A new instance after a restoration, if only intervals are lost | The restoration can [bring back the cause of the failure](bugs/rollback_restores_cause_of_failure.md). |
| The hash verifies each restoration | If it differs, a second snapshot puts the changed state back, and the instance is reset as before. |
| Objects of top-level code are not restored | Module-level variables, which stay changed, may describe them. |

## What failed

1a5e4ea kept one snapshot across turns, to undo a call's earlier turns too. A tester then found eight bugs, among them
[a seat that was sold twice](bugs/rollback_undoes_field_of_committed_write.md). The model tests had changed a field and its row only in the same turn.
A new instance is always right, and a restoration only if the result is as if the failed call had never run. So that snapshot was removed, and more
rollbacks reset the instance.

A restoration still undoes the invalidation of a cache by a call that then throws its own exception after a successful write. No hash can tell that from an update.

## Restored causes

A stale id counter and a duplicate argument look the same: a field changes, and a write fails. Only a new instance tells them apart, and it fails the long polls.

| Option | Result |
|---|---|
| A new instance beside the old one | Rejected without a trial: each would miss the other's writes in its caches, and a lock in a field would exclude nothing. |
| Keeping a change that only discards | Rejected: `this.owner = undefined` beside a rolled-back `DELETE` is such a change. |
| A reset at the second failure in a row | Rejected for methods: two duplicate requests would fail the waiting calls, which three tests of X3 forbid. It is used for alarms, which have no arguments. |
| A reset if the instance has missed a SQL request's commit | Chosen. That instance is known to be out of date, and the rule fires once for each such commit. |
| A reset after four failures over 10 s, then after twice as many | Chosen. The numbers are a judgement. They bound the outage, and a sold-out flight causes a logarithmic number of resets. |

## What is still reset

X3 forbids a cancelled call's `finally` blocks. If such a call has passed a lock on, or holds one across a commit, neither the fields before the turn nor those after it
are consistent. The same holds for cancelled background work, which only the constructor restarts. Restoring `WeakMap` entries, or an array that `splice` has made sparse,
is possible but was not built. Larger graphs would need a write barrier in the interpreter instead of a walk for each turn.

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
