# Limits of the archive that stay

Each of these was examined for a fix by reading, and none was built. The verdicts are model-labelled. A model that wrote none of the arguments reviewed them, also by reading.

| Behaviour | Verdict | Argument |
|---|---|---|
| Failovers, start-ups, listings and uncached entities wait for the only bucket, or for two of three. | Limit | The bucket is the only arbiter of ownership, and has the only copy of uncached data. A claim without it could give a partition two owners. Avoiding that needs a second consensus among the nodes, whose majority would be the same limit. **Review: stands,** since any arbiter of ownership can be unreachable. |
| After the revocation of the access key, a node that restarts with a new one waits for the others. | Limit | The others cannot read the bucket, so they are in the outage above and could give it no partition. Accepting its boot id unread would admit a node that runs on a copy of the bucket. A planned rotation keeps both keys valid and needs no stop. **Review: stands,** since the others need the new key in any design. |
| A deleted entity's class and name stay. | Fixable, not built | The name's last sequence must stay, since receivers, key stores and readers of the change feed rely on its never repeating. A hash of the name would erase nothing, because whoever has the bucket can test a guessed address or number. [Forgetting the name](dormant-layers.md#options) changes each new entity's first sequence. **Review: refuted,** since that is a cost: a floor of sequences for each partition erases the name, if the check for gaps learns each creation's first sequence. |
| Log manifests, boot ids and removed nodes' records stay. | Fixable, not built | Each is the fence that refuses a paused process or an old disk, and its absence would let that process create it again or take it for damage. No rule of safety uses a clock, so no age makes a deletion safe. They take at most 14 MB a year for 120 hosts. **Review: refuted for logs,** which [ordered ids and a floor for each node](growth-with-age.md#what-stays) bound without a clock; it stands for the others. |
| Competing claims on three slow buckets can take 26 s. | Limit | Buckets offer only conditional puts, so a round has two phases that a rival can preempt, and only a random backoff ends that. An arbiter among the claimants would need the election that is being contested. `competing_claims_are_decided_within_30_seconds` bounds it, for ten claimants and puts of up to 2 s. **Review: stands,** since consensus has no deterministic time bound under contention. |
| The pause of a conversion grows with the number of objects. | Limit | Each manifest needs a fence before the set may serve it, and [moving it on first use](bucket-conversion.md#options) lets a read store "absent" first. The data is copied before the pause, and calls go on during it. Any node completes the conversion after the loss of the command and the first node. **Review: stands as a trade-off,** since the designs without a pause need two restarts or two locations for every operation. |
| A stopped node's damaged registration makes writes wait for the archive. | Fixable, not built | It was the only record of that node's site. Assuming the host's own site would acknowledge writes within one site in a cluster that has two. `pindb node remove` ends the wait. **Review: refuted,** since a second record of the site, such as in the node's boot id object, would survive this damage. |
| An unreachable, excluded or replaced bucket keeps erased data, and so does a layer with a damaged block. | Fixable, not built | An unreachable bucket takes no deletion, and one without its marker may belong to someone else. A damaged layer may have the only copy of other entities, so only their repair releases it. **Review: refuted for the layer,** since a compaction could copy the damaged block unchanged and drop the erased data of all other blocks; it stands for the buckets. |
| Stored results can quote deleted rows. | Limit | A node cannot tell which bytes of a result came from a row, and a retry must get the same result. `ctx.eraseResults()` lets the application choose. **Review: stands,** since erasing a result and repeating it exclude each other. |
| A purge fails if one term exceeds the commit limit. | Open bug | [Neither full-text format](background-purge.md#limits) can hold a merge that stops inside a term. The step could be staged over several commits, as an import is, which was not built. `a_purge_splits_a_term_that_exceeds_the_commit_limit` is the expected failure, at the lowest limit. **Review:** it is correctly listed as a known issue. |
