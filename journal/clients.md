# Clients

These choices were made by reasoning about failure cases; none was a matter of speed.

**The outcome is that of the worst attempt.** The tempting rule is that a later `not_applied` under the same key settles an
earlier `unknown`, since the owner would have found the key. It does not: the first attempt may still be in a paused
node's socket and arrive afterwards. So one `unknown` makes the request `unknown` unless an attempt succeeds, and the error
carries the key.

**Reads are declared by the caller.** A call with a key commits its result even if it only read, so that a declined hold
stays declined. That costs a round trip to the relays and creates the entity. `call` has the key, because a doubled write
is worse than a slow read; `read` omits it. The command line cannot know which it is sending, so it sends no key and
repeats only `not_applied` attempts.

**Routing.** The first clients remembered the owner named by a forwarded response, so the first call to each entity cost one forward.
[Client routing](client-routing.md) replaced that.

**Dot segments.** URL parsers remove `.` and `..` from a path even when they are percent-encoded, so a call of the method
`sql` on the entity `.` would have become SQL on the entity `call`. All three clients refuse these names.
