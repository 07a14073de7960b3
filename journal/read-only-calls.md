# Read-only calls

The clients' `read` and `query_sql` sent no idempotency key and retried after an unknown outcome, but nothing stopped them
from writing, so an `UPDATE` could be applied twice. The console already used `/query`, which cannot write. The commands repeat
only `not_applied` attempts. The options below were compared by reasoning; only the chosen one was built.

| Option | Verdict |
|---|---|
| A second instance for read-only calls | Its fields would differ from those that writers see, and every write would have to drop it. |
| Refuse at the commit, if pages changed | It lets a no-op `CREATE TABLE IF NOT EXISTS` pass. But a turn can hold the writes of several calls, so others would fail too, and a method that rarely writes would pass its tests. |
| Refuse each effect when it is attempted (chosen) | The transaction holds nothing of the call. It costs one comparison per effect. |

- A caught refusal still fails the call. Otherwise `try { insert } catch { return "taken" }` answers wrongly with 200.
- The constructor and migrations may write. The runtime runs them whenever it likes, so repeating a request adds nothing. (A constructor's writes [are now discarded](rollbacks.md#a-constructor-that-runs-for-a-read).)
- GET and HEAD requests are allowed, since HTTP defines them as safe to repeat.

## A cluster with nodes of version 0.2.0

Such a node ignores the header, but enforces `/query`, so the clients send read-only SQL there. It cannot decode a forwarded
read-only call. Falling back to a plain call would drop the promise silently, so the forwarding node answers 503, and a client
tries another node. The changelog says to upgrade nodes before clients.
