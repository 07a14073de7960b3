# Cron fields that Cloudflare accepts are refused

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** A deploy with `L-3`, `22-2` or `nov-feb` failed.
- **Cause:** `croner` has neither form.
- **Fix:** A range that wraps around becomes a list, and `L-3` one expression for each length of a month.
- **Test:** `cron_expressions_follow_cloudflare`, `ticks_before_the_last_day_agree_with_the_calendar`.
