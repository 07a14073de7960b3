# Past dates have other zone names than in V8

- **Found by:** a model that listed the open bugs from the manual.
- **Symptom:** Moscow had "Daylight Time" in 2000, and London no name for its summer time before 1970.
- **Cause:** ICU4X's data lacks former names.
- **Fix:** A table of each zone's periods, generated from Node.js, replaces `icu_datetime` and the corrections to it. workerd's data lacks names for 15 zones.
- **Test:** `every zone has V8's names, also under its former rules` in date-libraries.test.ts; `past_times_have_the_zone_names_of_their_day`.
