//! Measures the log writer alone: its CPU time per record, and in virtual time the delay that batching adds.
//!
//! Records of 900 bytes arrive as a Poisson process, 90% of them for one entity. Five ideal relays answer after 10 ms.

use std::collections::VecDeque;
use std::hint::black_box;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pindb_protocol::*;
use xxhash_rust::xxh3::xxh3_64;

const ROUND_TRIP: Duration = Duration::from_millis(10);
const RECORD_COUNT: usize = 400_000;

fn main() {
    println!("records/s  batch_interval_us  batches/s  added_p50_us  added_p99_us  cpu_ns_per_record");
    for records_per_second in [208.0, 3300.0, 20_000.0] {
        for batch_interval_us in [0, 250, 500, 1000] {
            measure_writer(records_per_second, batch_interval_us);
        }
    }
}

fn measure_writer(records_per_second: f64, batch_interval_us: u64) {
    let create_instance =
        |id: u64| NodeInstance { node_id: id.to_string().as_str().into(), boot_id: BootId(id) };
    let relays: Vec<_> = (1..=5).map(create_instance).collect();
    let config = LogWriterConfig { batch_interval_us, ..LogWriterConfig::default() };
    let manifest =
        LogManifest::new(LogId(1), create_instance(0), relays.clone(), config.get_failure_timeout_ms());
    let mut writer = LogWriter::new(config, &manifest, Duration::ZERO);
    let keys: Vec<_> =
        (0..30_000).map(|index| EntityKey::new("Flight", &index.to_string()).unwrap()).collect();
    let deltas = Bytes::from(vec![1; 900]);

    let (mut now, mut arrival_time, mut arrival_count) = (Duration::ZERO, Duration::ZERO, 0u64);
    let mut progress = RelayProgress { durable_index: BatchIndex(0), credit_bytes: 1 << 32 };
    let mut responses = VecDeque::<(Duration, RelayResponse)>::new();
    let mut delays = Vec::with_capacity(RECORD_COUNT);
    let start = Instant::now();
    while delays.len() < RECORD_COUNT {
        if arrival_time <= now {
            arrival_count += 1;
            let random = xxh3_64(&arrival_count.to_le_bytes());
            arrival_time +=
                Duration::from_secs_f64(-(random as f64 / u64::MAX as f64).ln() / records_per_second);
            let record = LogRecord {
                key: keys[if arrival_count % 10 == 0 { random as usize % keys.len() } else { 0 }].clone(),
                partition: PartitionId { group: PlacementGroup::DEFAULT, first_hash: 0, last_hash: u64::MAX },
                epoch: Epoch(1),
                metadata: EntityMetadata { checksum: random, ..EntityMetadata::default() },
                deltas: deltas.clone(),
            };
            writer.try_append(now, record, Duration::ZERO, now).unwrap();
        }
        if let Some((_, response)) = responses.pop_front_if(|(time, _)| *time <= now) {
            for relay in &relays {
                writer.handle_message(
                    now,
                    relay,
                    WriterMessage { log_id: LogId(1), response: response.clone() },
                );
            }
        }
        while let Some(action) = writer.poll_action(now) {
            match action {
                WriterAction::Send { message, .. } => {
                    black_box(message.encode());
                    let response = match message {
                        RelayMessage::Append { batches, .. } => {
                            progress.durable_index = batches[batches.len() - 1].index;
                            RelayResponse::Appended(progress)
                        }
                        RelayMessage::Heartbeat { round, .. } => {
                            RelayResponse::LeaseGranted { round, generation: Generation(1), progress }
                        }
                        _ => continue,
                    };
                    responses.push_back((now + ROUND_TRIP, response));
                }
                WriterAction::Complete { token: append_time, .. } => {
                    delays.push(now - append_time - ROUND_TRIP)
                }
                WriterAction::UploadSegment { batches, .. } => {
                    let last_batch = batches[batches.len() - 1].index;
                    writer.handle_segment_uploaded(SegmentReference { last_batch, ..Default::default() });
                }
                WriterAction::ChangeManifest(_) => writer.handle_manifest_changed(Ok(())),
                WriterAction::SelectRelays { .. } | WriterAction::Ended { .. } => {}
            }
        }
        let times = [writer.poll_timeout(), responses.front().map(|(time, _)| *time)];
        now = times.into_iter().flatten().fold(arrival_time, Duration::min);
    }
    let cpu_ns = start.elapsed().as_nanos() / delays.len() as u128;
    delays.sort_unstable();
    println!(
        "{records_per_second:9}  {batch_interval_us:17}  {:9.0}  {:12}  {:12}  {cpu_ns:17}",
        progress.durable_index.0 as f64 / now.as_secs_f64(),
        delays[delays.len() / 2].as_micros(),
        delays[delays.len() * 99 / 100].as_micros(),
    );
}
