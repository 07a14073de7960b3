# `Intl` differed from V8

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** `localeCompare` threw on a string that was cut inside an emoji, and Pacific/Honolulu was named "Hawaii Time".
- **Cause:** Unpaired surrogates cannot become a Rust string. ICU4X has the names of CLDR 49, and V8 those of CLDR 48.
- **Fix:** The collator gets well-formed strings. A comparison with Chromium 156 of every zone, in six locales, two seasons and both
  widths (10,032 names) showed four renamed English names and a missing "GMT", which are now mapped. Three zones for which V8 has only
  an offset keep their names, and America/Havana differs by the version of the zone rules.
- **Test:** `locale_methods_accept_unpaired_surrogates_and_late_dates` and `time_zone_names_are_those_of_v8` in
  crates/javascript/tests/javascript/language.rs; the case `intl_differs_from_v8`.
