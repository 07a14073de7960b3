//! The description of every metric: the source of the HELP lines and of docs/metrics.md.

use MetricKind::{Counter, Gauge, Histogram};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MetricKind {
    Counter,
    Gauge,
    Histogram,
}

impl MetricKind {
    pub fn as_str(self) -> &'static str {
        match self {
            Counter => "counter",
            Gauge => "gauge",
            Histogram => "histogram",
        }
    }
}

pub struct MetricDescription {
    pub kind: MetricKind,
    pub name: &'static str,
    pub labels: &'static [&'static str],
    pub help: &'static str,
}

/// Registers the descriptions. Counters without labels start at 0, so that Prometheus sees their first increase.
pub(crate) fn describe_metrics() {
    for &MetricDescription { kind, name, labels, help } in METRIC_CATALOG {
        match kind {
            Counter => metrics::describe_counter!(name, help),
            Gauge => metrics::describe_gauge!(name, help),
            Histogram => metrics::describe_histogram!(name, help),
        }
        // The `process_*` metrics bypass the recorder, whose counters are integers.
        if kind == Counter && labels.is_empty() && name.starts_with("pindb_") {
            metrics::counter!(name).increment(0);
        }
    }
}

macro_rules! define_catalog {
    ($($kind:ident $name:ident $({$($label:ident),+})?: $help:literal;)+) => {
        pub const METRIC_CATALOG: &[MetricDescription] = &[$(MetricDescription {
            kind: $kind,
            name: stringify!($name),
            labels: &[$($(stringify!($label)),+)?],
            help: $help,
        }),+];
    };
}

define_catalog! {
    Counter pindb_archive_chunk_reads_total: "Chunks of large databases that were read on demand.";
    Gauge pindb_archive_disk_cache_bytes: "Copies of archived data on the local disk, bounded by archive.disk_cache_mib.";
    Counter pindb_archive_disk_cache_failures_total: "Reads of the disk cache that failed, and went to the object store.";
    Counter pindb_archive_job_failures_total{kind}: "Failed archive maintenance jobs. Each is retried.";
    Counter pindb_archive_jobs_total{kind}: "Finished archive maintenance jobs.";
    Histogram pindb_archive_restore_phase_seconds{phase}: "The duration of a phase of a partition's restore.";
    Counter pindb_archive_restored_entities_total: "Entities that were read from the archive.";
    Gauge pindb_archive_dormant_names: "Names in the dormant layers of the partitions that this host owns or is the standby of.";
    Gauge pindb_archive_dormant_index_bytes: "The memory for those names.";
    Counter pindb_archive_demoted_names_total: "Entities, key stores and deleted names that have become dormant.";
    Counter pindb_archive_dormant_restores_total: "Restores from dormant layers.";
    Counter pindb_archive_uploaded_bytes_total{kind}: "Uploaded bytes of segments, merges, checkpoints, compactions and dormant layers.";

    Gauge pindb_cache_memory_bytes: "Database pages in memory, bounded by host.cache_mib.";
    Counter pindb_cache_page_fetches_total: "Page faults that waited for the archive.";
    Gauge pindb_cache_spill_bytes: "Database pages on the local disk, bounded by host.spill_mib.";
    Counter pindb_cache_spill_read_failures_total: "Failed reads of the spill files.";
    Counter pindb_cache_spill_read_pages_total: "Pages that were read from the spill files.";
    Counter pindb_cache_spill_write_failures_total: "Failed writes to the spill files.";
    Counter pindb_cache_spill_written_pages_total: "Pages that were written to the spill files.";

    Histogram pindb_cluster_claim_seconds: "The time to claim and open a partition.";
    Gauge pindb_cluster_down_site_nodes: "Nodes of this node's site that are down.";
    Histogram pindb_cluster_failover_seconds: "The time from the suspicion of a host until its partitions have owners.";
    Counter pindb_cluster_failovers_total: "Failovers that this node carried out.";
    Gauge pindb_cluster_is_coordinator: "1 if this node is its site's coordinator.";
    Counter pindb_cluster_lost_logs_total: "Logs of this host that were sealed while it was running.";
    Counter pindb_cluster_manifest_lookups_total: "Routes that had to be read from the object store.";
    Histogram pindb_cluster_move_seconds: "The duration of a partition's planned move.";
    Gauge pindb_cluster_owned_partitions: "Partitions that this host serves.";
    Counter pindb_cluster_probations_total: "Probations that this host started for a slow relay or for itself.";
    Gauge pindb_cluster_protocol_version: "The protocol version that every node of the cluster understands.";
    Counter pindb_cluster_saturation_moves_total: "Partitions that this host moved away because its cores were saturated.";
    Gauge pindb_cluster_slow_node_latency_seconds{suspect, symptom}: "The latency for which this host has a node on probation, or 0 once that has ended.";
    Counter pindb_cluster_splits_total: "Partitions that this host split.";
    Gauge pindb_cluster_unowned_partitions: "Partitions without a serving owner, in this node's routing table.";
    Gauge pindb_cluster_unreachable_sites: "Sites that this site's coordinator cannot reach.";

    Counter pindb_host_abandoned_durable_calls_total: "Durable calls that used up their resumptions.";
    Gauge pindb_host_active_requests: "Requests that wait, run or await confirmation.";
    Counter pindb_host_alarm_retries_total: "Runs of alarm handlers that follow a failed one.";
    Counter pindb_host_alarms_total: "Runs of alarm handlers.";
    Gauge pindb_host_cached_entities: "Entities whose state is in this host's memory or in its spill files.";
    Counter pindb_host_commit_bytes_total: "The size of all commits' page deltas.";
    Counter pindb_host_commits_total: "Commits that were appended to this host's log.";
    Counter pindb_host_created_instances_total: "In-memory instances of entities that were created.";
    Counter pindb_host_delivered_messages_total: "Messages of this host's entities that their receivers have run.";
    Counter pindb_host_discarded_messages_total: "Undelivered messages that an operator or a deletion has discarded.";
    Counter pindb_host_dropped_databases_total: "Archived databases that were dropped from the cache.";
    Counter pindb_host_failed_instances_total: "Instances that were dropped after an application error or an exceeded limit.";
    Counter pindb_host_failed_message_runs_total: "Failed runs of the messages of this host's entities.";
    Gauge pindb_host_failed_messages: "Undelivered messages of this host's entities whose latest run has failed.";
    Counter pindb_host_failed_step_attempts_total: "Attempts of durable calls' steps that threw or timed out.";
    Gauge pindb_host_message_backlog: "Messages of this host's entities that are due or have failed.";
    Gauge pindb_host_quarantined_entities: "Quarantined entities in the whole cluster, as this host knows them.";
    Gauge pindb_host_purge_lag_seconds: "How long the most overdue unfinished purge of deleted rows' remnants has been due.";
    Counter pindb_host_purges_total: "Purges of deleted rows' remnants that this host has completed.";
    Counter pindb_host_quorum_reads_total: "Reads that were confirmed by the relays instead of the lease.";
    Counter pindb_host_refused_requests_total: "Requests that were refused because a queue was full or too slow.";
    Counter pindb_host_replayed_requests_total: "Retries that were answered from their idempotency key.";
    Gauge pindb_host_replica_bytes: "Memory of this host's replicas.";
    Counter pindb_host_replica_misses_total{reason}: "Reads with bounded staleness that a replica left to the owner: no_replica, too_old, min_sequence, or incomplete for a missing page or migration.";
    Counter pindb_host_replica_pull_bytes_total: "Bytes of this host's pulls and of their replies.";
    Counter pindb_host_replica_pulls_total: "Requests with which this host updated its replicas.";
    Gauge pindb_host_replicas: "Replicas that this host keeps of other hosts' entities.";
    Counter pindb_host_restore_failures_total: "Failed attempts to load an entity from the archive.";
    Counter pindb_host_restores_total: "Entities that this host loaded from the archive.";
    Counter pindb_host_resumed_durable_calls_total: "Runs of durable methods that follow an interrupted one.";
    Counter pindb_host_sent_messages_total: "Messages that this host's entities have committed, replaced ones included.";
    Counter pindb_host_stale_reads_total{source}: "Reads with bounded staleness that ran on this host: on a replica, on a snapshot of the owner, or on the writer for lack of one.";
    Gauge pindb_host_web_sockets: "Open WebSockets of this host's entities.";

    Counter pindb_forwarded_requests_total: "Requests that this node forwarded to an owner.";
    Counter pindb_forwarding_path_failures_total: "Times that this node chose another path for its calls to an owner.";
    Counter pindb_http_errors_total{code}: "Error responses, by error code. The public listener's 429 and 5xx count too.";
    Counter pindb_http_refused_connections_total: "Connections, WebSockets and forwarded streams that were refused at http.max_connections.";
    Counter pindb_http_stalled_connections_total: "Client connections that were closed because they did not read their responses or finish a WebSocket message.";
    Gauge pindb_node_message_bytes: "The memory of requests in progress and of unsent output, bounded by its share of node.memory_mib.";
    Histogram pindb_request_duration_seconds: "The duration of the entity requests and Worker requests that this node received, forwarding included.";

    Gauge pindb_javascript_heap_bytes: "The size of all JavaScript heaps, bounded by its share of node.memory_mib.";
    Gauge pindb_javascript_instances: "JavaScript instances in memory.";
    Gauge pindb_javascript_isolate_startup_bytes: "The heap size of a new isolate with the application loaded.";
    Counter pindb_javascript_isolates_created_total: "JavaScript isolates that were created.";

    Gauge pindb_log_archive_lag_seconds: "The age of this host's oldest unarchived write.";
    Counter pindb_log_batches_total: "Batches that this host sent to its relays.";
    Gauge pindb_log_confirmation_lag_seconds: "How long a sampled batch of this host has been waiting for its relays.";
    Counter pindb_log_ensemble_changes_total: "Changes of this host's relays.";
    Gauge pindb_log_free_bytes: "What this host can still commit before the archive must catch up.";
    Gauge pindb_log_healthy_relays: "This host's responsive relays. Writes stop below 3.";
    Gauge pindb_log_queued_bytes: "Commits that wait for a batch.";
    Counter pindb_log_sent_bytes_total: "Bytes of batches that this host sent, summed over its relays.";
    Counter pindb_log_throttled_commits_total: "Commits whose responses were delayed because of the archive backlog.";
    Counter pindb_log_refusals_total{reason}: "Refused commits, by reason: backlog, no_quorum, too_large or ended.";
    Gauge pindb_log_unarchived_bytes: "The part of this host's log that is not in the object store.";

    Counter pindb_bucket_errors_total{bucket}: "Failed requests to one of three buckets, by its index from 0.";
    Gauge pindb_bucket_failing{bucket}: "1 while one of three buckets does not answer this node, refuses its puts, or lacks its marker.";
    Counter pindb_bucket_preempted_rounds_total: "Changes of a manifest on three buckets that were repeated because of another process's change.";
    Counter pindb_object_store_bytes_total{method}: "Bytes that were read from or written to the object store.";
    Counter pindb_object_store_errors_total: "Failed requests to the object store.";
    Counter pindb_object_store_hedged_requests_total: "Slow object store requests that were sent again.";
    Counter pindb_object_store_requests_total{method}: "Requests to the object store.";

    Gauge pindb_clock_offset_seconds: "The machine's wall clock minus cluster time.";
    Gauge pindb_clock_synchronized: "1 once another machine has confirmed or corrected this node's time. Until then it hosts no entities.";
    Histogram pindb_method_duration_seconds{class, method}: "Calls and other requests to entities, on the node that received or made them. A name that is not deployed is (unknown).";
    Counter pindb_method_errors_total{class, method, code}: "The failures among them.";
    Gauge pindb_peer_connections: "Open connections to other nodes.";
    Counter pindb_peer_handshake_failures_total: "Incoming peer connections that failed their handshake.";

    Counter pindb_recovery_blocked_total: "Attempts to recover a log that too few of its relays could support.";
    Histogram pindb_recovery_duration_seconds: "The duration of the log recoveries that this node finished.";

    Gauge pindb_relay_allocated_bytes: "The size of this relay's files, bounded by relay.max_disk_mib.";
    Counter pindb_relay_corruptions_total: "1 if this relay found its files damaged at start-up.";
    Gauge pindb_relay_credit_bytes: "The free space that this relay offers to hosts.";
    Gauge pindb_relay_disk_failed: "1 if a disk error has stopped the relay role.";
    Counter pindb_relay_suspicions_total: "Times that a host of this relay closed its port or was silent for a third of log.failure_timeout_ms.";
    Counter pindb_relay_syncs_total: "Calls of fdatasync on this relay's files.";
    Gauge pindb_relay_used_bytes: "The part of this relay's files that is in use.";
    Counter pindb_relay_written_bytes_total: "Bytes that were written to this relay's files.";

    Counter pindb_sqlite_connections_opened_total: "SQLite connections that were opened.";

    Counter pindb_standby_downloaded_bytes_total: "Bytes that this host read from the archive as a standby, or to fill its disk cache.";
    Counter pindb_standby_failures_total: "Failed attempts of this host to catch up as a standby. Each is retried.";
    Gauge pindb_standby_followed_partitions: "Partitions of other hosts of which this host keeps a copy.";
    Gauge pindb_standby_lag_seconds: "The longest time for which a standby of this host's partitions has been behind the archive.";
    Gauge pindb_standby_prepared_entities: "Busy entities of other hosts whose pages this host keeps ready.";
    Counter pindb_standby_prepared_restores_total: "Busy entities that this host took over with their pages ready.";
    Gauge pindb_standby_ready_partitions: "This host's partitions that have a ready standby.";
    Counter pindb_trace_dropped_spans_total: "Spans that found the export queue full, or that the collector did not accept.";
    Counter pindb_trace_exported_spans_total: "Spans that the collector has accepted.";
    Counter pindb_worker_cron_runs_total: "Runs of the default export's scheduled handler.";
    Counter pindb_worker_responses_total{status}: "Responses of the public listener, by the class of their status, such as 2xx.";

    Counter process_cpu_seconds_total: "The process's user and system CPU time.";
    Gauge process_open_fds: "Open file descriptors.";
    Gauge process_peak_resident_memory_bytes: "The process's highest resident memory since it started.";
    Gauge process_resident_memory_bytes: "The process's resident memory.";
    Gauge process_threads: "The process's threads.";
}
