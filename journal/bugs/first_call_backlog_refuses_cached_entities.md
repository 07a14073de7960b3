# A flood of first calls got other methods refused

- **Found by:** a model that tested overload control and had not written it.
- **Symptom:** Beside 22,000 creations a second on two cores, 23 to 44% of another class's writes to cached entities got 429, and `/readyz` answered 503.
- **Cause:** First calls may wait for their whole timeout, so that a failover's burst is served. Their memory was limited only for each entity, and each was a small holder of its own. One method therefore took the whole request share with its reserve.
- **Fix:** A method's unanswered requests may hold only as much as they leave free, as an entity's do. Those to uncached entities count separately, so a failover's backlog leaves space for the same method on cached ones. The rule also covers calls that wait for restores or for `fetch`.
- **Cost:** One method has half of the request share at most, instead of all of it. Each call has two more atomic additions.
- **Test:** `first_calls_of_one_method_leave_memory_for_other_requests`.
