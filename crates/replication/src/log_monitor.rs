//! The periodic checks of a host's log, off the write path.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pindb_archive::ArchiveError;
use pindb_protocol::{BatchIndex, WriterStatus};

use crate::HostLog;
use crate::read_lease::measure_clock_offset_ms;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const STALL_THRESHOLD: Duration = Duration::from_secs(3);
const READ_INTERVAL: Duration = Duration::from_millis(500);
const MAX_UNANSWERED_READS: u32 = 20;
/// The multiples of `READ_INTERVAL` without a read that follow an answered one. Otherwise the probes of all hosts would
/// use up the request limit of a throttled object store, which is often what has stalled their requests.
const INTERVALS_AFTER_ANSWER: u32 = 8;
/// This many throttled reads in a row count as answers, since a failover would only add to the object store's load.
const MAX_THROTTLED_READS: u32 = 64;
const READS_PER_PUT: u32 = 4;
/// In multiples of `READ_INTERVAL`.
const MAX_TIME_WITHOUT_PUT: u32 = 40;
const MAX_PENDING_READS: usize = 64;

/// An unconfirmed batch, and the monotonic time at which a sample first saw it.
struct SampledBatch(Option<(BatchIndex, Duration)>);

impl SampledBatch {
    fn publish_lag(&mut self, status: &WriterStatus, now: Duration) {
        self.0.take_if(|(index, _)| *index <= status.completed_index);
        if status.last_index > status.completed_index {
            self.0.get_or_insert((status.last_index, now));
        }
        let lag = self.0.map_or(Duration::ZERO, |(_, start_time)| now - start_time);
        metrics::gauge!("pindb_log_confirmation_lag_seconds").set(lag);
    }
}

impl Drop for SampledBatch {
    fn drop(&mut self) {
        metrics::gauge!("pindb_log_confirmation_lag_seconds").set(0);
    }
}

impl HostLog {
    /// The present age of the oldest unarchived commit, which may still be queued.
    pub fn get_archive_lag(&self) -> Duration {
        self.writer.lock().get_oldest_commit_age(self.context.environment.get_monotonic_time())
    }
}

/// Publishes metrics, and keeps the lease's clock offset at its minimum over the last lease period. A wall
/// clock that steps forward after a pause thus cannot move the end of an earlier lease.
pub(crate) async fn sample_log(log: Arc<HostLog>, lease_period: Duration) {
    let sample_count = lease_period.div_duration_f64(SAMPLE_INTERVAL) as usize + 3;
    log.writer.lock().enable_append_rounds();
    let mut counted_batch_count = 0;
    let mut sampled_batch = SampledBatch(None);
    let mut offsets_ms = VecDeque::new();
    loop {
        offsets_ms.truncate(sample_count - 1);
        offsets_ms.push_front(measure_clock_offset_ms(&*log.context.environment));
        log.lease.set_clock_offset_ms(offsets_ms.iter().copied().fold(i64::MAX, i64::min));
        let idle_cpu_percent = log.context.environment.get_idle_cpu_percent();
        log.writer.lock().set_idle_cpu_percent(idle_cpu_percent);
        let status = log.writer.lock().get_status();
        sampled_batch.publish_lag(&status, log.context.environment.get_monotonic_time());
        metrics::gauge!("pindb_log_queued_bytes").set(status.queued_bytes as f64);
        metrics::gauge!("pindb_log_unarchived_bytes").set(status.unarchived_bytes as f64);
        metrics::gauge!("pindb_log_free_bytes").set(status.free_bytes as f64);
        metrics::gauge!("pindb_log_archive_lag_seconds").set(status.archive_lag);
        metrics::gauge!("pindb_log_healthy_relays").set(status.healthy_member_count as f64);
        metrics::counter!("pindb_log_batches_total").increment(status.last_index.0 - counted_batch_count);
        counted_batch_count = status.last_index.0;
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}

/// Awaits an object store `request` of `log`. If it stalls and reads or puts fail too, the writer tells its relays,
/// which recover the log if they can reach the object store.
pub async fn monitor_request<T>(log: &Arc<HostLog>, request: impl Future<Output = T>) -> T {
    let mut is_probing = false;
    let probe = async {
        tokio::time::sleep(STALL_THRESHOLD).await;
        let _permit = log.store_probe_permit.acquire().await;
        is_probing = true;
        probe_object_store(log).await
    };
    let response = tokio::select! {
        biased;
        response = request => response,
        never = probe => match never {},
    };
    // The end of another request does not show that puts succeed: a claim also ends if it reads that it has lost.
    if is_probing {
        log.update_writer(|writer, _| writer.set_object_store_unreachable(false));
    }
    response
}

/// The requests overlap and have no timeout of their own, so an object store that is only slow stays reachable.
async fn probe_object_store(log: &Arc<HostLog>) -> Infallible {
    let (mut reads, mut puts) = (FuturesUnordered::new(), FuturesUnordered::new());
    let (mut unanswered_count, mut time_without_put) = (0, 0_u32);
    let (mut throttled_count, mut time_until_read) = (0, 0_u32);
    loop {
        tokio::select! {
            biased;
            Some(result) = reads.next() => {
                let result: Result<(), ArchiveError> = result;
                throttled_count = match result {
                    Ok(()) => 0,
                    Err(error) if error.is_throttling() && throttled_count < MAX_THROTTLED_READS => throttled_count + 1,
                    Err(_) => continue,
                };
                (unanswered_count, time_until_read) = (0, INTERVALS_AFTER_ANSWER);
            }
            Some(result) = puts.next() => {
                if !matches!(result, Err(ArchiveError::Unavailable(_))) {
                    time_without_put = 0;
                }
            }
            () = tokio::time::sleep(READ_INTERVAL) => {
                time_without_put += 1;
                if time_without_put.is_multiple_of(READS_PER_PUT) {
                    if puts.len() == MAX_PENDING_READS / READS_PER_PUT as usize {
                        puts.clear();
                    }
                    puts.push(log.archive.probe_puts(&log.context.instance.node_id));
                }
                time_until_read = time_until_read.saturating_sub(1);
                if time_until_read == 0 {
                    unanswered_count += 1;
                    if reads.len() == MAX_PENDING_READS {
                        reads.clear();
                    }
                    reads.push(log.archive.probe_reads(&log.context.instance.node_id));
                }
            }
        }
        log.update_writer(|writer, _| {
            writer.set_object_store_unreachable(
                unanswered_count > MAX_UNANSWERED_READS || time_without_put > MAX_TIME_WITHOUT_PUT,
            )
        });
    }
}
