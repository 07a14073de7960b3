# Names in paths, and proxies that repeat requests

## A slash in a name

`@libsql/client`, and nginx with a path in `proxy_pass`, decode `%2F` and resolve `..`, so a request for `x/../y` reaches `y`.

| Option | Result |
|---|---|
| Serve Hrana only under `~base64url` | It breaks every libSQL URL. It does not stop the unsafe request either, which can resolve to a path under `~base64url`. |
| Refuse `%2F` in a name | It refuses only the requests that have arrived intact. |
| `Pindb-Encoded-Slash` alone, as in 0.4.0 | Behind such a proxy the entity is unreachable, and each sender must set the header. |
| **Send base64url for `.`, `..` and any name with `/`, `\` or `%`** | Chosen for the clients, the command and the console. Decoding and normalizing leave such a path unchanged. |

Other names stay readable in access logs. The header remains for a slash in a class, a method or another segment. A decoded name that
matches no route gets a 404 that names `~base64url`.

**What a node cannot know.** Take two programs with one token: A addresses `y`, and B addresses `x/../y` through a library or proxy that decodes
and resolves the path. That happens before the node receives a byte, and adds no header, so both send the same bytes over the same route. A must
be served, so B is. Only a token whose name prefix excludes `y` tells them apart, and that gets 403.

**Another model's attempt to refute it.** A marker that only a direct caller of `y` can send fails, since the name can contain the marker: `x/../../Class~base64url/eQ`
resolves to the encoded form, and `y/foreign-keys-off` to that route. A second copy of the name in a header or the body would work, but A must then send it too,
which libSQL's clients and existing HTTP callers do not. Behind a proxy that decoded and resolved paths, the clients and the command reached `x/../y`.
Verdict: it holds for callers that send the name only in the path.

## A proxy that repeats a request

A node's `not_applied` describes the copy that it has received. In 0.4.0 the clients distrusted only a 503 or 504 from a proxy, so a 401, a 429 or an
exception of the second copy was reported as `not_applied` although the first copy was applied.

| Option | Result |
|---|---|
| The node answers `unknown` to more codes | [Tried and undone](bugs/repeating_proxy_gets_false_refusal.md). It would have to cover every error, also for direct callers. |
| Store each failure under its key | A 401 cannot write, and a retry after `not_applied` could no longer succeed. |
| **The client trusts an error only from a URL that a route names, or with `urls_never_repeat`** | Chosen. The clients no longer vary `Pindb-Outcome` by URL. |

The rule changes only the reported outcome. Retries still follow the node's answer, or a command without a key would fail at the first 503 of each failover.
The cost is `unknown` where no route has been loaded, as with an invalid token or an administrative command with `--url`.

**What a node cannot know.** It receives a keyed request that fails, and later the same bytes again. Either a direct caller retries after
`not_applied`, or a proxy's delayed first copy arrives. A proxy need not add a header. The first must run, so the second does. The caller's
bytes are the same in both cases too, so a client learns that a proxy repeats only from its user. The same holds for a proxy at a node's own advertised URL.

**Another model's attempt to refute it.** The premise of equal bytes can be broken: a caller can number its attempts, so that only a proxy repeats a number. The conclusion survives.
The node that refuses a copy with 401, 429 or 503 may reach neither the owner nor the relays, so it can neither learn that the other copy has run nor keep it from running later.
It could only answer `unknown` to every caller. Behind a proxy that applied one copy and returned a refusal of the second, the clients and the command reported `unknown`, and did not
repeat the call with a new key after `key_expired`. Verdict: it holds, for this stronger reason.
