# What date libraries need from `Intl`

`Intl` threw a `RangeError` for whatever it did not implement exactly, on the assumption that an error is always safe. It is not. @date-fns/tz catches the
error for `timeZoneName: "longOffset"` and parses the zone's name instead, which gave `NaN` for Europe/Berlin and +600 minutes for Etc/GMT+10. Luxon silently
uses English without `Intl.RelativeTimeFormat`, and ISO weeks without `Intl.Locale`. So the test now runs the libraries themselves against workerd.

| Part | Source | Reason |
|---|---|---|
| Patterns with an era, the ISO 8601 calendar, relative times | Tables generated from workerd | ICU4X has no skeleton matcher, so it selects other patterns than V8. The tables grew from 436 to about 800 KB. |
| Plural rules, week data, locale parsing, the Indian calendar, aliases of zones | ICU4X | It agreed with V8 in every comparison, except for the first day of an ISO 8601 week. |
| Offsets as text | Three symbols per locale, from workerd | ICU4X was tried first. Its newer CLDR data has another minus sign in French, and it refuses offsets above 18 hours. |
| Canonical names of zones | workerd's list of 418, matched by ICU4X's zone ids | Temporal compares zones by these names, and ICU4X has `Asia/Kolkata` where V8 has `Asia/Calcutta`. |

Wrong guesses:

- That the four options in the bug report were all. @js-temporal/polyfill also formats a date in the Indian calendar while it loads, so an application that imported it did not deploy.
- That the width of an era leaves the pattern unchanged. It does only with a year, and without gaps in the other fields; the rest is refused.
- That `h11` and `h24` only renumber the hours. V8 ignores them if the hour is a default, so that is refused too.

ICU4C would give V8's results for everything, but it is a C++ library with tens of megabytes of data, and was not tried.

A model that had not written this compared 69 further probes with workerd, and found no wrong offset. One difference remains: `Duration.toLocaleString` of @js-temporal/polyfill gives ISO text without `Intl.DurationFormat`.
