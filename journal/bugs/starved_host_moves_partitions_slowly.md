# A host that lost half of its CPU time kept its partitions for over a minute

- **Found by:** the model that ran [120 hosts](../where-time-goes.md).
- **Symptom:** One host with two stolen cores took 100 s to go from 36 partitions to 25, and caused every failed hold of the run.
- **Cause:** A round moved at most four partitions, and followed a delay of 10 s. It then waited for paced downloads, and was postponed if the starved host archived slowly.
- **Fix:** A host with exhausted cores waits for 1.25 s, and moves its whole excess in one round. [Saturated hosts](../saturated-hosts.md#a-host-that-loses-cpu-time) has the design and its cost.
- **Test:** `starved_hosts::host_that_loses_half_of_its_cores_is_relieved_once` in the fleet simulation, and the others of that file.
