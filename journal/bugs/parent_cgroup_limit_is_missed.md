# A parent cgroup's memory limit was missed

- **Found by:** a model that read the code and had not written it.
- **Symptom:** In a cgroup (v2) without the memory controller, the default budget came from the machine's memory. This follows from the source of `sysinfo`, and was not run in a real cgroup.
- **Cause:** `sysinfo` reports no limit if the cgroup of the process has no `memory.max`.
- **Fix:** The node also reads `memory.max` of each ancestor.
- **Test:** `cgroup_without_the_memory_controller_inherits_the_lowest_limit`.
