# Compatibility with workerd

## The problem

The compatibility test ran scenarios that had been written with the implementation in view, and passed. Real classes still
got wrong values without an error: `socket.OPEN` was undefined, a stub replaced an error's `code`, and `toLocaleDateString`
ignored its time zone.

## Finding the differences

`api-surface.test.ts` takes the list of members from workerd by reflection, so it does not depend on what pindb has. It
calls each method with 463 argument lists, and accepts an equal value or an exception. An absent function counts as an
exception, because calling it throws and packages test for it. An absent data property does not. Of 183,457 calls that
have a value on workerd, 182,623 have the same value on pindb, and the others throw.

Reflection found, among others, `RegExp.$1`, the zone name in `Date.prototype.toString`, and `storage.put` with an array as
its key. It cannot find an order of events, so `compatibility.test.ts` records traces. Those found the worst fault: 30
timers with a delay of 0 fired in the order 39, 19, 20, …, 0, because each is a task of its own. Now any timer's completion
fires the first timer of a sorted queue, and the two exchange their operations. One operation for the whole queue would
have lost the record of which handler each timer keeps alive.

Several guesses from the web standards were wrong about workerd: the result of `dispatchEvent` ignores `cancelable`, `currentTarget`
outlasts the dispatch, and a broken connection leaves `readyState` at 1.

`Entity` keeps its own behaviour where workerd's would break programs for no gain. For example, a `send` that throws after
`close` would roll back a booking because one watcher has left.

Not matched: the hexadecimal form of ids, which applications have stored and from which pindb must recover the name, and
the rounding of integers beyond 2^53. An argument `1000000000000000000` stays a `bigint`: the same text is an exact
integer from Python, so only the sender can mark a double, with an exponent.

## Locales

| Option | Result |
|---|---|
| Throw for every locale method | Correct, but `localeCompare` and a departure time in a zone are ordinary. Not built. |
| ICU4X 2.4 for everything, with adjusted field widths | 53 to 336 of 758 expressions per locale differed from workerd; 55 in `en-US`. |
| ICU4X for collation, case, digits and zone names; generated patterns for dates and currencies | No difference in 28 sets of locale data. Chosen. |

ICU4X selects patterns by semantic skeleton and has other CLDR data than V8. It wrote `05.03.2027` for `5. März 2027`, and
`US$` for `USD`. No rule on top repairs that. `generate-locale-data.ts` instead recovers patterns and names from
`formatToParts` on workerd, 436 KB in all. The test formats other dates, in other zones, and with combinations of options
that the file does not hold. An isolate parses only the locales that it uses. This also removed `icu_experimental`, whose
data has 30 MB of source.

Zone names differed in French, so they throw outside three English locales. The test omits `Europe/London`: this workerd calls its winter time
`GMT+00:00` where CLDR and pindb have `Greenwich Mean Time`.

## Exceptions

An exception's fields must pass through forwarding nodes and the stored results of idempotency keys, and both hold only a
message. A new field would have needed two new formats, and a fallback for each during a rolling upgrade. The JSON is
instead the last line of the message, which the HTTP layer and a calling entity split off. A node of the previous release
shows that line as text. `EntityError::new` alters the line's prefix in any other text, so quoted input cannot forge fields.

Structured clones keep version 1 for a similar reason. An error's fields are a third top-level element, encoded after the
root, so the previous release reads the same value as before. Inside the error's node they would have shifted the indexes
of later references.
