# Hosts lost their logs 10 s after their site returned

- **Found by:** a model that tested placement and had not written it.
- **Symptom:** A site of six was cut off while the object store failed or was slow. With 0.5.0, two or three of its hosts failed over 10 to 12 s after the links
  returned.
- **Cause:** Those hosts had [replaced their remote relays](cut_off_site_keeps_partitions_after_a_short_store_outage.md) about 0.1 s after a recovery had begun
  to seal them. After `cluster.rebalance_delay_ms` they chose remote relays again, and a relay's `Sealed` ends a log.
- **Fix:** The same as for that bug: the logs are closed during the cut. In two runs no host lost its log after the return. With two sites a host can still
  overtake its recovery. Its later failover then stays, since a sealed relay can never serve that log again.
- **Test:** `no_host_loses_its_log_when_a_cut_off_site_returns` in the fleet simulation's partial_partitions.rs. It does not hit that race without the fix; the
  other bug's test catches the change of relays.
