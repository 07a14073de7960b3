# The example showed old counts, and changed the selection silently

- **Found by:** a model that tried the example as a new user and had not written it.
- **Symptom:** "1 left" stood beside "sold out", and a taken seat or a new search changed the selection without a word.
- **Cause:** Offers were loaded only by a search, which always selected the first.
- **Fix:** They are reloaded after each change of the seat map, the selected fare stays, and a lost seat, a sold-out fare and a new price are announced.
- **Test:** "the page announces a taken seat, and refuses a changed price".
