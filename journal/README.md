# Journal

One entry per design decision: the problem, the options with their numbers, what failed, and the choice. An entry's
figures are those of its time; [Performance](../docs/performance.md) has the current ones. Models wrote the code, the
entries and the reviews that they mention. P1 to P5 are the [promises](../docs/guarantees.md#promises), R1 to R12 the
[rules](../docs/internals/protocol.md#rules), T1 to T10 the [targets](../docs/performance.md), and the *floor* is a [bare quorum write](../docs/internals/benchmarks.md#the-workload).

| Area | Entry | Subject |
|---|---|---|
| Replication | [log-batching](log-batching.md) | When the log forms a batch, pacing by idle CPU time, and sending to fewer relays |
| | [batch-compression](batch-compression.md) | lz4, zstd and context from earlier batches |
| | [link-compression](link-compression.md) | A stream between writer and relays, instead of a dictionary |
| | [short-page-checksums](short-page-checksums.md) | 16 bits for each changed page, and what keeps 64 |
| | [merged-records](merged-records.md) | Commits of one entity that share a batch share their deltas |
| | [replication-latency](replication-latency.md) | Latency and CPU time of replication and HTTP |
| | [peak-latency](peak-latency.md) | The stalls and wake-ups behind the p99 at peak |
| | [cost-of-fixes](cost-of-fixes.md) | An earlier comparison of 0.4.0 with 0.3.0, with CPU contention |
| | [relay-disk-log](relay-disk-log.md) | How a relay writes on one thread, and tells a torn write from corruption |
| | [one-sync](one-sync.md) | A mirror of each frame instead of a second sync |
| | [append-rounds](append-rounds.md) | Appends as heartbeats and quorum rounds |
| | [light-load-pacing](light-load-pacing.md) | The last milliseconds above the floor, and where a hold's CPU time goes |
| | [cost-after-commit](cost-after-commit.md) | What a cold hold costs after its commit, and fewer batches in a saturated cluster |
| | [backpressure-policy](backpressure-policy.md) | Which writers a full log refuses |
| Failover | [failure-detection-and-recovery](failure-detection-and-recovery.md) | Seals, votes, leases and ensemble changes |
| | [exit-records](exit-records.md) | When a restarted relay counts as running |
| | [restarted-relays](restarted-relays.md) | When a restarted relay's disk may be trusted |
| | [short-leases](short-leases.md) | A lease that is shorter than the failure timeout, and closed ports |
| | [recovered-tail](recovered-tail.md) | Uploading a dead host's tail, or serving it from the relays |
| | [failover-restore](failover-restore.md) | Restoring a full host, and a 10 GB database |
| | [claim-reservations](claim-reservations.md) | Detecting a claim's rollback without a fourth round trip |
| | [slow-store-failover](slow-store-failover.md) | A failover in three round trips, and manifests without replicas |
| | [move-deadline](move-deadline.md) | One deadline for a move, and no reads from a former owner |
| | [site-loss](site-loss.md) | Successors by spare capacity, and the loss of a site |
| | [dormant-layers](dormant-layers.md) | Entities and deleted names outside of memory |
| | [standbys](standbys.md) | Copies on the likely successors: failover and move times, and their cost |
| | [stalled-disks](stalled-disks.md) | Timeouts for the disk cache and the spill files |
| | [takeover](takeover.md) | The CPU time and the waits between a fault and normal latency |
| | [stalled-claims](stalled-claims.md) | The waits between a claim and serving, and their bounds |
| | [return-after-faults](return-after-faults.md) | Full and rolling restarts under load, a freed disk, and the relays' reserve |
| Cluster | [control-plane](control-plane.md) | Coordinators, planned moves and behaviour under overload |
| | [request-limits](request-limits.md) | 2,400 hosts within the object store's limits for each prefix, and repeatable seeds |
| | [slow-nodes](slow-nodes.md) | Finding slow hosts and relays by comparison with their peers |
| | [call-paths](call-paths.md) | Calls around a partial partition, in order |
| | [partial-partitions](partial-partitions.md) | Relays and coordinators during partial partitions |
| | [saturated-hosts](saturated-hosts.md) | Moves by measured CPU usage, and sparing a busy standby |
| | [cluster-time](cluster-time.md) | A time that one wrong wall clock cannot move |
| | [bucket-copies](bucket-copies.md) | Telling a cluster from a copy of its bucket, backups and forks |
| | [pruned-records](pruned-records.md) | Telling an idle partition from an outdated manifest |
| | [undetected-rollbacks](undetected-rollbacks.md) | Two rollbacks that stay outside the assumptions |
| Storage | [page-deltas](page-deltas.md) | The commit format, the rollback journal and atomic replacement |
| | [group-commit](group-commit.md) | Calls that share a page comparison and a record, and the rest of a busy entity's serial path |
| | [stale-reads](stale-reads.md) | Snapshots on the owner, and replicas that pull pages |
| | [leaf-splits](leaf-splits.md) | Why SQLite is patched to split a full leaf, and what else would shrink the log |
| | [memory-budget](memory-budget.md) | A host in 1 GiB: the allocator, bulk commits and idle entities |
| | [growth-with-age](growth-with-age.md) | Collecting bundles, and why logs, boot ids and removed nodes stay |
| | [page-cache](page-cache.md) | One memory budget for all pages |
| | [blocking-threads](blocking-threads.md) | A pool whose threads exit after a burst |
| | [sparse-pages](sparse-pages.md) | Pages without their zeros, and what a call to an uncached entity costs |
| | [cold-call-contention](cold-call-contention.md) | The locks and wake-ups of many busy entities |
| | [density](density.md) | 600,000 entities on one host, served from the disk cache |
| | [connection-reuse](connection-reuse.md) | Sharing SQLite connections between entities, and the SQL guard |
| | [sql-semantics](sql-semantics.md) | Connection state, table rebuilds, batons and dumps |
| | [libsql-foreign-keys](libsql-foreign-keys.md) | A refusal instead of an emulated connection |
| | [script-line-endings](script-line-endings.md) | One reader for scripts and dumps |
| | [entity-existence](entity-existence.md) | Linearizable listings, and failed imports that leave no entity |
| | [key-stores](key-stores.md) | Durable idempotency keys for a name that has no database |
| | [key-order](key-order.md) | Storing keys and erasing results before a deletion |
| | [key-cost](key-cost.md) | The time and the log bytes of an idempotency key, and why its index is not append-only |
| | [key-lifetime](key-lifetime.md) | Timed keys, and why an expired opaque key cannot be recognized |
| Archive | [archive-layout](archive-layout.md) | Segments, layers and garbage collection |
| | [message-cut](message-cut.md) | A backup as a consistent cut for messages |
| | [lagging-buckets](lagging-buckets.md) | Catching up, checking and reading past the worst of three buckets |
| | [archive-interference](archive-interference.md) | Uploads, checkpoints and compactions beside calls on a 2-core host, and their bytes |
| | [three-buckets](three-buckets.md) | Failover during an outage of a bucket: Paxos over conditional puts, contention, and emptied buckets |
| | [bucket-replacement](bucket-replacement.md) | Replacing one of three buckets without a restart: generations in markers and ballots |
| | [bucket-conversion](bucket-conversion.md) | Converting a running cluster to three buckets: fences, and a run on MinIO |
| | [archive-damage](archive-damage.md) | Confining a damaged block or manifest, and ending it |
| | [storage-limits](storage-limits.md) | Why some limits of the archive stay |
| | [stale-archive-reads](stale-archive-reads.md) | Telling damage from a read that garbage collection overtook |
| | [queries-across-entities](queries-across-entities.md) | Scans by hash range, private copies, and what resumes a query |
| | [example-views](example-views.md) | The example's views, and the clients' stale reads |
| | [change-feed](change-feed.md) | Where events are stored, and what a cursor holds |
| | [erasure](erasure.md) | Erasing deleted rows from exports and the bucket, and its cost in log bytes |
| | [background-purge](background-purge.md) | Erasing full-text terms and other remnants in later commits, and what updates gain |
| Runtime | [output-gate](output-gate.md) | Turns, exact outcomes, idempotency keys and alarms |
| | [read-errors](read-errors.md) | One conversion of SQLite's errors |
| | [read-only-calls](read-only-calls.md) | Enforcing that a call without a key has no effect |
| | [messages](messages.md) | `ctx.send`: waking a sender, a bounded inbox without a clock, and failed messages |
| | [durable-methods](durable-methods.md) | How a new owner learns of an unfinished call |
| | [migration-identity](migration-identity.md) | Refusing deployments and imports that would skip a migration |
| | [safe-deploys](safe-deploys.md) | Compatible migrations, shares of the entities, and the dry run |
| | [test-clock](test-clock.md) | Advancing an application's time in a real cluster |
| | [field-snapshots](field-snapshots.md) | The earlier design: restoring the fields of an instance after a rollback |
| | [rollbacks](rollbacks.md) | Ending an instance at a rollback, the cost of an instance per call, and what a node cannot know |
| | [change-stamps](change-stamps.md) | A removed design: finding the fields that a rolled-back transaction has changed |
| | [function-authors](function-authors.md) | Whose job a queue runs |
| | [call-cost](call-cost.md) | The CPU time of a call by layer, direct calls, the order of functions, and the designs that were removed |
| | [handler-cost](handler-cost.md) | What a call costs outside its turn |
| | [event-loop](event-loop.md) | Turns inline on event loops, and threads instead of coroutines |
| | [worker-wakeups](worker-wakeups.md) | When a worker wakes, and one or two loops on four cores |
| | [quarantine](quarantine.md) | Attributing a crash to an entity, and stopping the cascade |
| Overload | [admission-queue](admission-queue.md) | Refusals on arrival, shares of a queue, and broadcasts in steps |
| | [read-queue](read-queue.md) | Which HTTP/2 connection is read next, and refusals before routing |
| | [unread-frames](unread-frames.md) | Memory that HTTP libraries hide |
| | [restore-queue](restore-queue.md) | Restores bounded by bytes |
| | [flow-control](flow-control.md) | One fair queue and the memory budget |
| | [admission](admission.md) | The earlier design: telling a burst from an overload, and what refusals cost |
| | [overload](overload.md) | Batching, failure detection and clients when hosts lack CPU |
| | [isolation](isolation.md) | Keeping long turns and overload from delaying other entities |
| JavaScript | [javascript-isolates](javascript-isolates.md) | Shared isolates, the bundler and instruction counts |
| | [session-reuse](session-reuse.md) | One session for the calls of many entities |
| | [heap-prefetch](heap-prefetch.md) | Prefetching the heap lines that a handler has used |
| | [escaping-handles](escaping-handles.md) | Which uses of `ctx` make a class share its instance |
| | [instance-endings](instance-endings.md) | One way to end an instance, and one owner for a call's resources |
| | [example-page](example-page.md) | The example's tokens, sample flights and page, and their cost to entities |
| | [worker](worker.md) | Where the default export runs, streams between nodes, and cron ticks |
| | [javascript-transactions](javascript-transactions.md) | Why a turn is one transaction, and the earlier rule |
| | [javascript-limits](javascript-limits.md) | Enforcing CPU and memory limits in QuickJS |
| | [statelessness](statelessness.md) | Finding the classes that get an instance per call, and `storage` at module level |
| | [decorators](decorators.md) | Compiling decorators, and where oxc and esbuild are wrong |
| | [crypto-and-node-modules](crypto-and-node-modules.md) | AWS-LC's C API, bounds on long operations, and stores that do not leak |
| | [web-streams](web-streams.md) | Streamed bodies, the output gate, when `fetch` resolves, and loading on use |
| | [date-libraries](date-libraries.md) | What date libraries need from `Intl`, and why refusing it was unsafe |
| | [workerd-compatibility](workerd-compatibility.md) | Comparing the API with workerd by reflection, locale data, and how exceptions travel |
| | [call-order](call-order.md) | Delivering the calls between two entities in order |
| Network | [peer-transport](peer-transport.md) | Mutual TLS from one secret |
| | [stream-endings](stream-endings.md) | How the Worker's bodies and WebSockets end |
| | [forwarding](forwarding.md) | What a forwarding node may retry |
| | [http2](http2.md) | The cost of the `h2` crate, and an implementation of our own that was removed |
| | [clients](clients.md) | Outcomes, reads and routing in the clients |
| | [script-clients](script-clients.md) | HTTP/2 in the TypeScript and Python clients |
| | [paths-and-proxies](paths-and-proxies.md) | Names in base64url, outcomes through a proxy, and what a node cannot know |
| | [reserved-json-keys](reserved-json-keys.md) | An error instead of a misread in the Rust client |
| | [client-routing](client-routing.md) | Routes by partition, coalesced writes, pings and the retry budget |
| | [client-copies](client-copies.md) | One rule for copies, further connections instead of a queue, and one conformance suite |
| | [slow-owners](slow-owners.md) | Telling a slow owner from a silent one, and retry budgets |
| | [path-tests](path-tests.md) | One probe for a failed path to an owner |
| | [client-write-pacing](client-write-pacing.md) | Fewer packets from a busy client |
| | [batches](batches.md) | Many calls in one request, and HTTP/2 libraries in the clients |
| Tools | [console](console.md) | The source of the console's charts, its behaviour in faults, and a test of the alerts |
| | [call-timings](call-timings.md) | Timing every call without an allocation |
| | [tracing](tracing.md) | OTLP spans that cost an unsampled call nothing, and metrics by method |
| | [token-checks](token-checks.md) | The cost of checking a token, and restrictions during an upgrade |
| | [local-object-store](local-object-store.md) | An S3 stand-in with atomic conditional puts |
| | [build-and-test-time](build-and-test-time.md) | Where the builds and the tests spend their time, and which options did not help |
| Measurement | [baseline](baseline.md) | The first working version and its figures |
| | [cost-of-fixes-0.6.0](cost-of-fixes-0.6.0.md) | The seat hold before and after the fixes of 0.6.0 |
| | [load-generator](load-generator.md) | The generator's own latency and biases |
| | [release-0.2.0](release-0.2.0.md) | That version's targets, call matrix and comparison with peers |
| | [separate-machines](separate-machines.md) | Every run of 0.3.0 against 0.2.0 on nine 2-core hosts |
| | [release-0.3.0-figures](release-0.3.0-figures.md) | The medians of that comparison, and its method |
| | [release-0.5.0-figures](release-0.5.0-figures.md) | That version beside 0.4.0 and the first one, and every target |
| | [peer-comparison](peer-comparison.md) | Tuning PostgreSQL, workerd and Rivet |
| | [fleet-measurements](fleet-measurements.md) | Every run of 0.2.0 on 16 to 880 hosts, the failed ones included |
| | [dense-fleet](dense-fleet.md) | 72 million entities on 120 hosts, 40 hosts with the full size mix, and their rehearsals |
| | [where-time-goes](where-time-goes.md) | Each phase of the full-size fleet beside its limit, the parts of a hold, and a million holds a second |
| | [fleet-0.6.0](fleet-0.6.0.md) | The same table after the work on speed and overload |
| Verification | [simulation](simulation.md) | The seeded simulation, the models and the bugs that they found |
| | [random-programs](random-programs.md) | The mutations that generated JavaScript programs detect |
| | [protocol-4](protocol-4.md) | Explicit commit flags, one previous release in a mixed cluster, and what the upgrade test found |
| | [chaos](chaos.md) | Checking real processes from the outside |
| | [endurance](endurance.md) | A peak workload of bounded size, and what 48 minutes of it with faults showed |
| | [independent-review](independent-review.md) | Two reviews by models: the upper layers, and the changes since version 0.1.0 |
| | [correctness-review](correctness-review.md) | A model's check of the fixes above the log, and the faults that remained |
| | [independent-audit](independent-audit.md) | A model's check of the manual's promises, with its own client and checker |
| | [fourth-audit](fourth-audit.md) | The audit of 0.3.0: shared turns, the change feed, durable methods, standbys and upgrades |
| | [fifth-audit](fifth-audit.md) | The audit of the optimizations: disk caches, dropped entities, copies of a bucket, and three findings |
| | [bugs/](bugs) | One file for each bug since 0.3.0: its finder, symptom, cause, fix and test |
| | [changed-tests](changed-tests.md) | A model's check of each test that was changed or loosened, with its verdict |
| | [repeated-runs](repeated-runs.md) | The causes of tests that failed now and then |
| | [promise-gaps](promise-gaps.md) | Where pages contradicted each other or promised too little, and how each was settled |
| | [unfixed-leads](unfixed-leads.md) | Reports that had no fix, and why |
| | [first-use](first-use.md) | A model's trial as a new user, the upgrade from 0.1.0, and a deadlock in restores |
