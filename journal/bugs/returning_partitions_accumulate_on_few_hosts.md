# Partitions that returned to their site accumulated on a few hosts

- **Found by:** a model that ran the fleet benchmark.
- **Symptom:** On 120 hosts with 32 partitions each, a bulk load made most hosts move partitions away. As it ended, one host went from 37 to 68
  partitions in 75 s, and the fleet ranged from 7 to 69. A tenth of the next load's holds failed in its first 10 s.
- **Cause:** A host that was saturated refuses optional moves for two minutes. A refused return was offered to the site's next host, which checked only
  its idle cores, so the few hosts that had moved nothing received the partitions of all others. Rebalancing could not pass them on, for the same refusal.
- **Fix:** No partition returns to a host with 1.2 times its even share of the site's group. The limit ends once no host's share has decreased for three
  minutes, since a host that still refuses then lacks the capacity. The sender applies it from its routing table, so no message changes, and concurrent
  returns from several senders can exceed it. The fix ran only in the fleet simulation.
- **Cost:** A partition stays in another site until its previous owner accepts moves again, or for three minutes after the site's last move if the hosts
  below the limit stay busy. Its calls from the home site cross sites meanwhile. A host that was saturated still stays below its share for two minutes.
- **Test:** `returning_partitions_do_not_accumulate_on_the_only_host_that_accepts_them` in the fleet simulation's saturation.rs.
  `partitions_return_beyond_the_share_limit_if_the_other_hosts_stay_busy` covers the end of the limit.
