# Timings of a call

## Problem

A call that threw or took 4 s left no log line. Nobody knows in advance which call will be slow, so every call must be timed, with no
allocation and at most two more clock reads.

## Options

Only the last option was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| A `tracing` span for each phase | Each span allocates, and reads the clock twice. |
| The timings are a field of the response | A call that times out has no response, and it is the one that needs explaining. |
| The owner writes the log line | Every forwarded request would carry its id and `traceparent`, and the line would miss the wait for an owner. |
| **Timestamps in the state that a request already shares with its waiter** | The waiter can read them at the deadline, in whichever phase the request is. A task-local value takes them to the HTTP handler, through routing and retries. |

The clock is read when the first turn begins, which replaces the read for the log's queue time, and at the output gate. The owner of a forwarded
call reads it once more, and appends four variable-length integers to its reply. The added CPU time was not measured.

## Result

The first call to a 20 MB entity after its owner was destroyed, without standbys and on an unoptimized build, reported
`queue;dur=2.763, restore;dur=167.12, code;dur=0.342, gate;dur=2.364, total;dur=199.253`.
