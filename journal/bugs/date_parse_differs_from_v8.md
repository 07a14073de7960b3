# `Date.parse` differs from V8 outside ISO 8601

- **Found by:** a model that listed the open bugs from the manual.
- **Symptom:** `2027-03-05 10:00 +12345` gave a time and `2027-03-05 10:00 (open` none, the reverse of V8.
- **Cause:** QuickJS has another grammar for it, and corrections to that had not converged.
- **Fix:** A parser with V8's grammar replaces it. It keeps the six European abbreviations that QuickJS accepted.
- **Test:** `Date.parse reads text that is not in the ISO 8601 format as V8 does` in date-libraries.test.ts.
