# Unstarted HTTP/2 requests exceeded the memory budget

- **Found by:** a model that tested overload control and had not written it.
- **Symptom:** With 900 connections to an overloaded host, the resident size passed twice the budget, and almost no call got 429.
- **Cause:** Once a round of the event loop took over 30 ms, each connection polled its session in order to write, and so read more requests than it started.
  One read could also bring hundreds of them.
- **Fix:** A connection with a backlog writes with a read quota of 0. While the connections together hold 4,096 requests that they may not have started, a read
  takes at most 512 bytes. Charging those to the request share was rejected unbuilt, since it would refuse the calls of light connections.
  That left 653 MiB, since finished calls waited a round of the loop without a charge. They now keep it until their connection takes the result.
  The [read queue](../read-queue.md) has since replaced the limit of 512 bytes: a connection starts every request that it reads.
- **Test:** `each_kind_of_traffic_stays_within_the_memory_budget` in tests/end_to_end/memory_budget.rs.
