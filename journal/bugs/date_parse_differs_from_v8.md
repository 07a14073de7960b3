# `Date.parse` differs from V8 outside ISO 8601

- **Found by:** a model that listed the open bugs from the manual.
- **Symptom:** Text such as `March 5` or `5 Mar 10:00pm` could give another time than on Cloudflare, or none.
- **Cause:** QuickJS has another grammar for it, and corrections to that had not converged.
- **Fix:** A parser with V8's grammar replaces it. It keeps the six European abbreviations that QuickJS accepted.
- **Test:** `Date.parse reads text that is not in the ISO 8601 format as V8 does` in date-libraries.test.ts.
