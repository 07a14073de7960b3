# Some time zones had a name where V8 has an offset

- **Found by:** it was a known issue in the README.
- **Symptom:** `Intl.DateTimeFormat` named America/Coyhaique, America/Punta_Arenas and Asia/Urumqi, and in summer Europe/Guernsey,
  Europe/Isle_of_Man and Europe/Jersey.
- **Cause:** ICU4X's data differs from V8's.
- **Fix:** Those zones are formatted as offsets. They were the only differences of names from Chromium in January and July of 2020
  and 2025 to 2027, apart from Samoa's daylight time, which is now mapped. America/Havana's offset in January 2027 differs, and stays:
  it follows the bundled IANA database, 2026f. [A table](past_time_zone_names_differ_from_v8.md) has since replaced these corrections.
- **Test:** `a_time_zone_without_a_name_in_v8_is_formatted_as_its_offset` in crates/javascript/tests/javascript/language.rs.
