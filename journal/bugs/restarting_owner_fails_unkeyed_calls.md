# A restarting owner fails unkeyed calls (open)

- **Found by:** a model that tested the handover fixes and had not written them.
- **Symptom:** An owner is killed and restarted while the object store fails for 4 s. All 10 unkeyed calls that then reach another node get
  503 `no_owner` with the outcome `unknown`, although none is applied. Without the restart, they wait and succeed.
- **Cause:** Not confirmed. The starting process appears to accept peer connections before it can answer forwarded requests. A call's first attempt
  has no probe, so it gets no reply and cannot be repeated.
- **Tried:** No fix, since it was found too late for this build. [The existing probe](unkeyed_waiting_calls_are_reordered.md) precedes only later attempts.
- **Left to try:** Confirm the cause. Then let a starting process refuse forwarded requests with `not_applied`, or reject peer connections, until it can
  answer them, so that the forwarding node holds the calls.
- **Test:** the case `restarting_owner_fails_unkeyed_calls`.
