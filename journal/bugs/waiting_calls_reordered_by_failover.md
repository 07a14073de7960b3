# Calls that waited for a failover ran in a shuffled order

- **Found by:** a model that tested moves, drains and deploys and had not written them.
- **Symptom:** Calls that reached one node 30 ms apart, on different connections, ran in any order.
- **Cause:** They were woken in order, but resumed on several event loops, which raced.
- **Fix:** An entity's call is woken only once its earlier calls on other event loops have been sent or queued again. That costs
  two thread wake-ups per change of event loop, so the ordering ends after 500 ms. A second change of the route during the
  wake-ups can still reorder calls, and new calls are not held back; all these calls are concurrent, so no answer is wrong.
- **Test:** `a_call_on_another_thread_resumes_only_after_the_earlier_one` in crates/cluster.
