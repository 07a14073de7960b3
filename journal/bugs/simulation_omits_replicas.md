# The simulation ran without manifest replicas

- **Found by:** the model that wrote the replicas, by enabling them in the simulation.
- **Symptom:** Only the 30 seeds with damaged manifests stored replicas and progress records, as production does. With them, `bug_05_every_copy_is_corrupt_in_the_middle` failed.
- **Cause:** That test was wrong. It inverted a random byte of each of three disks, and such a byte can be padding. In the failing run only two relays
  reported corruption, so the third had every batch, and no recovery needed `accept-loss`. No checker reported a violation.
- **Fix:** The test inverts a byte of a sector without padding, and also asserts that all three relays report corruption. Each named scenario and each
  tested random seed runs both with and without replicas, and `pindb-simulation` stores them by default.
- **Cost:** The simulation's tests take about twice as long.
- **Test:** `testing/simulation/tests/simulation`.
