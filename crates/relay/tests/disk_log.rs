//! The disk log under restarts, power losses, corruption and full disks.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use pindb_executor::{SystemEnvironment, TaskScope};
use pindb_protocol::{BatchIndex, BootId, LogId};
use pindb_relay::{
    Disk, DiskContents, DiskLimits, DiskLog, DiskLogListener, LocalDisk, MAX_PAYLOAD_BYTES, MemoryDisk,
    RunProgress, StoredBatch,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc;

const MIB: u64 = 1 << 20;
const LIMITS: DiskLimits =
    DiskLimits { max_disk_bytes: 8 * MIB, min_free_bytes: MIB, erasure_tick_count: u64::MAX };
const LOG_ID: LogId = LogId(7);
/// Where the frames start in a file of 1 MiB with mirrors.
const FRAMES_OFFSET: u64 = 60 << 10;

struct Listener(mpsc::UnboundedSender<io::Result<StoredBatch>>);

impl DiskLogListener for Listener {
    fn handle_synced(&self, batches: &[StoredBatch]) {
        batches.iter().for_each(|batch| drop(self.0.send(Ok(batch.clone()))));
    }

    fn handle_failure(&self, error: io::Error) {
        drop(self.0.send(Err(error)));
    }
}

/// One run of a relay. Dropping it is a crash.
struct Run {
    log: Arc<DiskLog>,
    contents: DiskContents,
    completions: mpsc::UnboundedReceiver<io::Result<StoredBatch>>,
    tasks: TaskScope,
}

impl Run {
    async fn start(disk: Arc<dyn Disk>, boot_id: u64) -> Self {
        Self::start_with_limits(disk, boot_id, LIMITS).await
    }

    async fn start_with_limits(disk: Arc<dyn Disk>, boot_id: u64, limits: DiskLimits) -> Self {
        Self::start_with_options(disk, boot_id, limits, true).await
    }

    /// As in a cluster of protocol version 3.
    async fn start_without_mirrors(disk: Arc<dyn Disk>, boot_id: u64) -> Self {
        Self::start_with_options(disk, boot_id, LIMITS, false).await
    }

    async fn start_with_options(
        disk: Arc<dyn Disk>,
        boot_id: u64,
        limits: DiskLimits,
        has_mirrors: bool,
    ) -> Self {
        let (tasks, environment) = (TaskScope::new(), Arc::new(SystemEnvironment::default()));
        let (log, contents) =
            DiskLog::open(disk, limits, BootId(boot_id), Some(Vec::new()), environment, tasks.clone())
                .await
                .unwrap();
        if has_mirrors {
            log.enable_mirroring();
        }
        let (sender, completions) = mpsc::unbounded_channel();
        log.start_workers(Arc::new(Listener(sender))).unwrap();
        Self { log, contents, completions, tasks }
    }

    async fn store_batch(&mut self, batch: StoredBatch) {
        self.log.append_batch(batch.clone());
        assert_eq!(self.completions.recv().await.unwrap().unwrap(), batch);
    }

    fn read_log(&self, log_id: LogId, first_index: u64) -> Vec<StoredBatch> {
        self.log.read_batches(log_id, BatchIndex(first_index)..=BatchIndex(u64::MAX), usize::MAX).unwrap()
    }

    /// Needs paused time.
    async fn wait_until_idle(&self) {
        for _ in 0..3 {
            self.log.handle_tick();
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.tasks.cancel();
    }
}

fn create_batch(log_id: LogId, index: u64, byte_count: usize) -> StoredBatch {
    let mut payload = format!("{log_id}/{index};").into_bytes().repeat(byte_count / 16 + 1);
    payload.truncate(byte_count);
    StoredBatch { log_id, index: BatchIndex(index), payload: payload.into() }
}

#[tokio::test]
async fn real_files_survive_a_restart_and_detect_corruption() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node/relay");
    let disk = LocalDisk::open(&path).unwrap();
    assert!(LocalDisk::open(&path).is_err(), "the directory must be locked");
    let sizes = [100, 0, MAX_PAYLOAD_BYTES, 5000, 700_000, 700_000, 1];
    let batches: Vec<_> = (1..).zip(sizes).map(|(index, size)| create_batch(LOG_ID, index, size)).collect();
    let mut run = Run::start_without_mirrors(disk.clone(), 1).await;
    for batch in &batches {
        run.store_batch(batch.clone()).await;
    }
    run.tasks.cancel();
    assert!(run.completions.recv().await.is_none());

    let mut run = Run::start(disk.clone(), 2).await;
    assert_eq!(run.contents.boot_ids, [BootId(1)]);
    assert_eq!(run.contents.logs, [(LOG_ID, BatchIndex(1)..=BatchIndex(7))].into());
    assert_eq!(run.read_log(LOG_ID, 1), batches);
    assert_eq!(run.log.read_batches(LOG_ID, BatchIndex(4)..=BatchIndex(7), 6000).unwrap(), batches[3..5]);

    std::fs::File::options()
        .write(true)
        .open(path.join("data-0000"))
        .unwrap()
        .write_all_at(b"!", 60)
        .unwrap();
    let error = run.log.read_batches(LOG_ID, BatchIndex(1)..=BatchIndex(1), 1).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    run.tasks.cancel();
    assert!(run.completions.recv().await.is_none());
    assert_eq!(Run::start(disk, 3).await.contents, DiskContents::default());
}

#[tokio::test(start_paused = true)]
async fn synced_batches_survive_a_power_loss_at_any_step() {
    for seed in 0..60 {
        let mut random = StdRng::seed_from_u64(seed);
        let disk = MemoryDisk::new(64 * MIB);
        disk.set_sync_delay(Duration::from_millis(2));
        // For each log, the trimmed count, the synced count and all appended batches.
        let mut logs: BTreeMap<LogId, (usize, usize, Vec<StoredBatch>)> = BTreeMap::new();
        for boot_id in 0..8 {
            // The files of the first runs are converted when they are recycled.
            let mut run = Run::start_with_options(disk.clone(), boot_id, LIMITS, boot_id >= seed % 6).await;
            assert_eq!(run.contents.boot_ids, (0..boot_id).map(BootId).collect::<Vec<_>>(), "seed {seed}");
            for (&log_id, (trimmed_count, synced_count, batches)) in &mut logs {
                let stored = run.read_log(log_id, *trimmed_count as u64 + 1);
                assert!(*trimmed_count + stored.len() >= *synced_count, "seed {seed} lost a batch");
                *synced_count = *trimmed_count + stored.len();
                batches.truncate(*synced_count);
                assert!(stored == batches[*trimmed_count..], "seed {seed} changed a batch");
                let last_index = run.contents.logs.get(&log_id).map_or(0, |range| range.end().0 as usize);
                assert_eq!(last_index.max(*trimmed_count), *synced_count, "seed {seed}");
            }
            for _ in 0..random.random_range(0..150) {
                let log_id = LogId(random.random_range(0..3));
                let (trimmed_count, synced_count, batches) = logs.entry(log_id).or_default();
                let size_limit = if random.random_bool(0.2) { 300_000 } else { 2000 };
                let batch =
                    create_batch(log_id, batches.len() as u64 + 1, random.random_range(0..size_limit));
                if run.log.get_credit_bytes() > batch.payload.len() as u64 {
                    run.log.append_batch(batch.clone());
                    batches.push(batch);
                }
                if random.random_bool(0.1) {
                    *trimmed_count = random.random_range(*trimmed_count..=*synced_count);
                    run.log.trim_log(log_id, BatchIndex(*trimmed_count as u64));
                    run.log.handle_tick();
                }
                tokio::time::sleep(Duration::from_millis(random.random_range(0..3))).await;
                while let Ok(batch) = run.completions.try_recv() {
                    logs.get_mut(&batch.unwrap().log_id).unwrap().1 += 1;
                }
                assert!(disk.get_used_bytes() <= LIMITS.max_disk_bytes);
            }
            drop(run);
            disk.lose_power(|| random.random());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_disk_keeps_every_batch_or_forgets_its_boot_ids() {
    let disk = MemoryDisk::new(64 * MIB);
    let mut run = Run::start(disk.clone(), 1).await;
    // Zero payloads take no sectors, so the damage falls near the headers and the ends of files.
    let batches: Vec<_> = (1..=12)
        .map(|index| StoredBatch {
            log_id: LOG_ID,
            index: BatchIndex(index),
            payload: vec![0; 200_000].into(),
        })
        .collect();
    for batch in &batches {
        run.store_batch(batch.clone()).await;
    }
    run.wait_until_idle().await;
    let mut lost_count = 0;
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let disk = disk.copy_disk();
        disk.corrupt_random_byte(|| random.random());
        let run = Run::start(disk, 2).await;
        if run.contents.boot_ids.is_empty() {
            lost_count += 1;
        } else {
            assert!(run.read_log(LOG_ID, 1) == batches, "seed {seed} took corruption for a torn write");
        }
    }
    assert!((1..300).contains(&lost_count), "{lost_count} disks were lost");
}

#[tokio::test(start_paused = true)]
async fn a_missing_data_file_is_corruption_and_a_missing_catalog_copy_is_not() {
    let disk = MemoryDisk::new(64 * MIB);
    Run::start(disk.clone(), 1).await.store_batch(create_batch(LOG_ID, 1, 10)).await;
    for (name, expected_boot_count) in [("data-0000", 0), ("catalog-a", 1), ("catalog-b", 1)] {
        let disk = disk.copy_disk();
        disk.remove_file(name).unwrap();
        assert_eq!(Run::start(disk, 2).await.contents.boot_ids.len(), expected_boot_count, "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn unsynced_data_found_at_start_up_is_synced() {
    let disk = MemoryDisk::new(64 * MIB);
    let run = Run::start(disk.clone(), 1).await;
    run.wait_until_idle().await;
    disk.set_sync_delay(Duration::from_secs(3600));
    let batch = create_batch(LOG_ID, 1, 5000);
    run.log.append_batch(batch.clone());
    run.wait_until_idle().await;
    assert_eq!(run.read_log(LOG_ID, 1), []);
    drop(run);
    drop(Run::start(disk.clone(), 2).await);
    disk.lose_power(|| 0);
    assert_eq!(Run::start(disk, 3).await.read_log(LOG_ID, 1), [batch]);
}

#[tokio::test(start_paused = true)]
async fn recycled_files_do_not_yield_their_old_batches() {
    let disk = MemoryDisk::new(64 * MIB);
    let mut run = Run::start(disk.clone(), 1).await;
    for index in 1..=500 {
        run.store_batch(create_batch(LogId(index), 1, 60_000)).await;
        run.log.trim_log(LogId(index - 1), BatchIndex(u64::MAX));
        run.wait_until_idle().await;
    }
    assert!(disk.get_used_bytes() < 4 * MIB);
    drop(run);
    let run = Run::start(disk, 2).await;
    assert_eq!(run.contents.boot_ids, [BootId(1)]);
    assert!(run.contents.logs.contains_key(&LogId(500)));
    assert!(run.contents.logs.keys().all(|log_id| log_id.0 > 480), "{:?}", run.contents);
}

#[tokio::test(start_paused = true)]
async fn credit_follows_the_real_free_space() {
    let disk = MemoryDisk::new(64 * MIB);
    let mut run = Run::start(disk.clone(), 1).await;
    run.wait_until_idle().await;
    let initial_credit_bytes = run.log.get_credit_bytes();
    disk.set_capacity_bytes(5 * MIB);
    run.wait_until_idle().await;
    assert!(run.log.get_credit_bytes() <= 3 * MIB && initial_credit_bytes > 5 * MIB);
    let mut index = 0;
    while run.log.get_credit_bytes() > 10_000 {
        index += 1;
        run.store_batch(create_batch(LOG_ID, index, 9000)).await;
    }
    assert!(disk.get_free_bytes().unwrap() >= LIMITS.min_free_bytes);

    disk.set_capacity_bytes(0);
    run.log.trim_log(LOG_ID, BatchIndex(index));
    run.wait_until_idle().await;
    assert!(run.log.get_credit_bytes() > MIB, "recycling must need no free space");
    run.store_batch(create_batch(LOG_ID, index + 1, 500_000)).await;
}

#[tokio::test(start_paused = true)]
async fn a_failed_sync_stops_the_log() {
    let disk = MemoryDisk::new(64 * MIB);
    let mut run = Run::start(disk.clone(), 1).await;
    run.wait_until_idle().await;
    disk.set_sync_failing(true);
    run.log.append_batch(create_batch(LOG_ID, 1, 10));
    assert!(run.completions.recv().await.unwrap().is_err());
    disk.set_sync_failing(false);
    run.log.append_batch(create_batch(LOG_ID, 2, 10));
    run.wait_until_idle().await;
    assert!(run.completions.try_recv().is_err());
    assert_eq!(run.read_log(LOG_ID, 1), []);
}

#[tokio::test(start_paused = true)]
async fn damage_up_to_the_last_synced_frame_is_corruption() {
    for first_damaged_offset in [0, 512, 1024] {
        let disk = MemoryDisk::new(64 * MIB);
        let mut run = Run::start_without_mirrors(disk.clone(), 1).await;
        for index in 1..=3 {
            run.store_batch(create_batch(LOG_ID, index, 10)).await;
        }
        let loses_power = first_damaged_offset == 512;
        if loses_power {
            run.wait_until_idle().await;
        }
        drop(run);
        if loses_power {
            disk.lose_power(|| 0);
        }
        disk.open_file("data-0000").unwrap().write_at(first_damaged_offset, &[0xA5; 4096]).unwrap();
        assert_eq!(Run::start(disk.clone(), 2).await.contents.boot_ids, []);
        assert_eq!(Run::start(disk, 3).await.contents.boot_ids, [BootId(2)]);
    }
}

#[tokio::test(start_paused = true)]
async fn damage_to_the_last_acknowledged_frame_is_corruption_after_a_power_loss_at_any_step() {
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let disk = MemoryDisk::new(64 * MIB);
        disk.set_sync_delay(Duration::from_millis(2));
        let mut run = Run::start_without_mirrors(disk.clone(), 1).await;
        let acknowledged_count = random.random_range(1..=3);
        for index in 1..=acknowledged_count {
            run.store_batch(create_batch(LOG_ID, index, 10)).await;
        }
        run.log.append_batch(create_batch(LOG_ID, acknowledged_count + 1, 10));
        tokio::time::sleep(Duration::from_millis(random.random_range(0..6))).await;
        drop(run);
        disk.lose_power(|| random.random());
        assert_eq!(Run::start(disk.copy_disk(), 2).await.contents.boot_ids, [BootId(1)], "seed {seed}");
        let frame_offset = (acknowledged_count - 1) * 512;
        disk.open_file("data-0000").unwrap().write_at(frame_offset, &[0; 4096]).unwrap();
        assert_eq!(Run::start(disk, 2).await.contents.boot_ids, [], "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_frame_takes_one_sync_and_a_large_one_two() {
    let disk = MemoryDisk::new(64 * MIB);
    let mut run = Run::start(disk.clone(), 1).await;
    run.wait_until_idle().await;
    disk.set_sync_delay(Duration::from_secs(1));
    for (index, (byte_count, expected_sync_count)) in (1..).zip([(10, 1), (28_000, 1), (29_000, 2), (10, 1)])
    {
        let start_time = tokio::time::Instant::now();
        run.store_batch(create_batch(LOG_ID, index, byte_count)).await;
        assert_eq!(start_time.elapsed().as_secs(), expected_sync_count, "{byte_count} bytes");
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_file_mirrors_larger_frames() {
    let (disk, limits) = (MemoryDisk::new(256 * MIB), DiskLimits { max_disk_bytes: 128 * MIB, ..LIMITS });
    let mut run = Run::start_with_limits(disk.clone(), 1, limits).await;
    for index in 1..=60 {
        run.store_batch(StoredBatch { payload: vec![0; 900_000].into(), ..create_batch(LOG_ID, index, 0) })
            .await;
    }
    disk.set_sync_delay(Duration::from_secs(1));
    let (batch, start_time) = (create_batch(LOG_ID, 61, 100_000), tokio::time::Instant::now());
    run.store_batch(batch.clone()).await;
    assert_eq!(start_time.elapsed().as_secs(), 1);
    drop(run);
    for name in disk.list_files().unwrap() {
        let file = disk.open_file(&name).unwrap();
        let Ok(data) = file.read_at(0, 4 * MIB as usize) else { continue };
        if let Some(offset) = data.windows(1000).rposition(|window| batch.payload.starts_with(window)) {
            assert!(offset > 228 << 10, "the frame follows the mirror area");
            file.write_at(offset as u64 / 512 * 512, &[0; 512]).unwrap();
            return assert_eq!(Run::start_with_limits(disk, 2, limits).await.read_log(LOG_ID, 61), [batch]);
        }
    }
    panic!("no file of 4 MiB has the batch");
}

#[tokio::test(start_paused = true)]
async fn contiguous_damage_after_a_power_loss_is_restored_or_reported() {
    let (mut restored_count, mut lost_count) = (0, 0);
    for seed in 0..600 {
        let mut random = StdRng::seed_from_u64(seed);
        let disk = MemoryDisk::new(64 * MIB);
        disk.set_sync_delay(Duration::from_millis(2));
        let mut run = Run::start(disk.clone(), 1).await;
        let mut generate_batch =
            |index| create_batch(LOG_ID, index, [10, 10, 900, 30_000][random.random_range(0..4)]);
        let mut batches: Vec<_> = (1..=seed % 4 + 2).map(&mut generate_batch).collect();
        let last_batch = batches.pop().unwrap();
        for batch in &batches {
            run.store_batch(batch.clone()).await;
            (0..random.random_range(0..3) / 2).for_each(|_| run.log.handle_tick());
        }
        run.log.append_batch(last_batch);
        tokio::time::sleep(Duration::from_millis(random.random_range(0..6))).await;
        batches.extend(run.completions.try_recv().map(Result::unwrap));
        drop(run);
        disk.lose_power(|| random.random());
        let run = Run::start(disk.copy_disk(), 2).await;
        assert_eq!(run.contents.boot_ids, [BootId(1)], "seed {seed} took a torn write for corruption");
        assert!(run.read_log(LOG_ID, 1).starts_with(&batches), "seed {seed} lost a batch in a power loss");

        let frame_sizes = batches.iter().map(|batch| (batch.payload.len() as u64 + 44).next_multiple_of(512));
        let end_offset = FRAMES_OFFSET + frame_sizes.sum::<u64>();
        let offsets = [0, 28 << 10, 56 << 10, FRAMES_OFFSET, end_offset - 512, end_offset, MIB];
        let mut range = [0, 0].map(|_| offsets[random.random_range(0..offsets.len())]);
        range.sort_unstable();
        let damage = vec![[0, 0xA5][random.random_range(0..2)]; (range[1] - range[0]) as usize];
        disk.open_file("data-0000").unwrap().write_at(range[0], &damage).unwrap();
        let run = Run::start(disk.clone(), 2).await;
        let is_lost = run.contents.boot_ids.is_empty();
        assert!(
            is_lost || run.read_log(LOG_ID, 1).starts_with(&batches),
            "seed {seed} hid damage to {range:?}"
        );
        lost_count += usize::from(is_lost);
        restored_count += usize::from(!is_lost && (range[0]..range[1]).contains(&(end_offset - 512)));

        drop(run);
        disk.lose_power(|| 0);
        let run = Run::start(disk, 3).await;
        assert_eq!(run.contents.boot_ids, [BootId(1), BootId(2)][usize::from(is_lost)..], "seed {seed}");
        assert!(
            is_lost || run.read_log(LOG_ID, 1).starts_with(&batches),
            "seed {seed} restored nothing durably"
        );
    }
    assert!(restored_count > 20 && lost_count > 20, "{restored_count} were restored, and {lost_count} lost");
}

#[tokio::test(start_paused = true)]
async fn an_old_copy_of_a_data_file_is_corruption_once_the_end_is_recorded() {
    let disk = MemoryDisk::new(64 * MIB);
    let mut run = Run::start(disk.clone(), 1).await;
    run.store_batch(create_batch(LOG_ID, 1, 10)).await;
    let old_contents = disk.open_file("data-0000").unwrap().read_at(0, MIB as usize).unwrap();
    for index in 2..=4 {
        run.log.handle_tick();
        run.store_batch(create_batch(LOG_ID, index, 10)).await;
    }
    drop(run);
    disk.open_file("data-0000").unwrap().write_at(0, &old_contents).unwrap();
    assert_eq!(Run::start(disk, 2).await.contents.boot_ids, []);
}

#[tokio::test(start_paused = true)]
async fn every_copy_of_a_data_file_that_lacks_an_acknowledged_frame_is_corruption_after_a_crash() {
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let disk = MemoryDisk::new(64 * MIB);
        let mut run = Run::start(disk.clone(), 1).await;
        let mut copies = Vec::new();
        for index in 1..=random.random_range(1..8) {
            tokio::time::sleep(Duration::from_millis(1)).await;
            copies.push(disk.open_file("data-0000").unwrap().read_at(0, MIB as usize).unwrap());
            run.store_batch(create_batch(LOG_ID, index, [10, 900, 30_000][random.random_range(0..3)])).await;
            (0..random.random_range(0..4) / 3).for_each(|_| run.log.handle_tick());
        }
        drop(run);
        assert_eq!(Run::start(disk.copy_disk(), 2).await.contents.boot_ids, [BootId(1)], "seed {seed}");
        for (copy_index, copy) in copies.iter().enumerate() {
            let disk = disk.copy_disk();
            disk.open_file("data-0000").unwrap().write_at(0, copy).unwrap();
            assert_eq!(Run::start(disk, 2).await.contents.boot_ids, [], "seed {seed}, copy {copy_index}");
        }
    }
}

/// The limit of one sync. Such a disk has no exit record, so R7 does not rely on it beside a lost one.
#[tokio::test(start_paused = true)]
async fn overwriting_a_data_file_after_a_power_loss_is_detected_only_once_the_end_is_recorded() {
    for is_end_recorded in [false, true] {
        let disk = MemoryDisk::new(64 * MIB);
        let mut run = Run::start(disk.clone(), 1).await;
        run.store_batch(create_batch(LOG_ID, 1, 10)).await;
        tokio::time::sleep(Duration::from_millis(1)).await;
        let snapshot = disk.copy_disk();
        run.store_batch(create_batch(LOG_ID, 2, 10)).await;
        if is_end_recorded {
            (0..2).for_each(|_| run.log.handle_tick());
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
        drop(run);
        disk.lose_power(|| 0);
        let read_file =
            |disk: &MemoryDisk, name| disk.open_file(name).unwrap().read_at(0, MIB as usize).unwrap();
        disk.open_file("data-0000").unwrap().write_at(0, &read_file(&snapshot, "data-0000")).unwrap();

        let contents = Run::start(disk, 2).await.contents.clone();
        if is_end_recorded {
            assert_eq!(contents.boot_ids, []);
        } else {
            // The relay cannot tell this disk from one that lost power before the second batch was written.
            assert_eq!((&contents.boot_ids[..], &contents.copied_boot_ids[..]), (&[BootId(1)][..], &[][..]));
            assert_eq!(contents.logs[&LOG_ID], BatchIndex(1)..=BatchIndex(1));
            assert_eq!(contents.exited_boot_ids, []);
        }
    }
}

#[tokio::test]
async fn a_data_file_that_was_replaced_after_a_power_loss_counts_as_a_copy() {
    let directory = tempfile::tempdir().unwrap();
    let [data_path, copy_path, catalog_path] =
        ["data-0000", "copy", "catalog-a"].map(|name| directory.path().join(name));
    let disk = LocalDisk::open(directory.path()).unwrap();
    let mut run = Run::start(disk.clone(), 1).await;
    run.store_batch(create_batch(LOG_ID, 1, 10)).await;
    // Creation times have the resolution of the kernel's tick.
    tokio::time::sleep(Duration::from_millis(30)).await;
    std::fs::copy(&data_path, &copy_path).unwrap();
    let durable_catalog = std::fs::read(&catalog_path).unwrap();
    run.store_batch(create_batch(LOG_ID, 2, 10)).await;
    run.tasks.cancel();
    assert!(run.completions.recv().await.is_none());
    std::fs::write(catalog_path, durable_catalog).unwrap();
    std::fs::rename(copy_path, &data_path).unwrap();

    let expected = Vec::from_iter(data_path.metadata().unwrap().created().ok().map(|_| BootId(1)));
    for boot_id in [2, 3] {
        let mut run = Run::start_with_options(disk.clone(), boot_id, LIMITS, false).await;
        assert_eq!(run.contents.copied_boot_ids, expected, "only the run that the copy precedes is affected");
        run.log.trim_log(LOG_ID, BatchIndex(u64::MAX));
        // These batches need the recycled copy.
        for index in 1..=10 {
            run.store_batch(create_batch(LogId(boot_id), index, 900_000)).await;
            run.log.trim_log(LogId(boot_id), BatchIndex(index));
        }
        run.tasks.cancel();
        assert!(run.completions.recv().await.is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn files_keep_format_1_until_mirroring_is_enabled_and_get_their_marker_when_recycled() {
    let disk = MemoryDisk::new(5 * MIB / 2);
    let read_catalog_format = || disk.open_file("catalog-a").unwrap().read_at(12, 1).unwrap()[0];
    let mut run = Run::start_without_mirrors(disk.clone(), 1).await;
    for index in 1..=6 {
        match index {
            3 => run.log.enable_mirroring(),
            5 => disk.open_file("data-0000").unwrap().write_at(56 << 10, &[0; 512]).unwrap(),
            _ => {}
        }
        run.log.trim_log(LOG_ID, BatchIndex(index - 1));
        run.wait_until_idle().await;
        run.store_batch(create_batch(LOG_ID, index, 500_000)).await;
        assert_eq!(read_catalog_format(), if index < 3 { 1 } else { 2 });
        assert_eq!(Run::start(disk.copy_disk(), 2).await.contents.boot_ids, [BootId(1)], "batch {index}");
    }
}

#[tokio::test]
async fn copied_files_are_reported_unless_their_last_run_had_ended() {
    for (exited_boot_id, copied_boot_ids) in [(None, &[1, 2][..]), (Some(1), &[1, 2]), (Some(2), &[])] {
        let (original, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let disk = LocalDisk::open(original.path()).unwrap();
        let open_log = async |disk: &Arc<LocalDisk>, boot_id| {
            let environment = Arc::new(SystemEnvironment::default());
            DiskLog::open(
                disk.clone(),
                LIMITS,
                BootId(boot_id),
                Some(Vec::new()),
                environment,
                TaskScope::new(),
            )
            .await
            .unwrap()
        };
        for boot_id in [1, 2] {
            let (log, contents) = open_log(&disk, boot_id).await;
            assert_eq!(contents.copied_boot_ids, []);
            if exited_boot_id == Some(boot_id) {
                log.prepare_exit_record().write().unwrap();
            }
        }
        // Creation times have the resolution of the kernel's tick.
        tokio::time::sleep(Duration::from_millis(30)).await;
        for name in disk.list_files().unwrap() {
            std::fs::copy(original.path().join(&name), copy.path().join(&name)).unwrap();
        }
        let has_creation_times = copy.path().metadata().unwrap().created().is_ok();
        let expected: Vec<_> =
            copied_boot_ids.iter().copied().filter(|_| has_creation_times).map(BootId).collect();
        let disk = LocalDisk::open(copy.path()).unwrap();
        for boot_id in [3, 4] {
            assert_eq!(open_log(&disk, boot_id).await.1.copied_boot_ids, expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_disk_that_lacks_published_frames_counts_as_a_copy() {
    let disk = MemoryDisk::new(64 * MIB);
    let mut run = Run::start(disk.clone(), 1).await;
    let mut disks = Vec::new();
    for index in 1..=3 {
        disks.push((disk.copy_disk(), vec![BootId(1)]));
        run.store_batch(create_batch(LOG_ID, index, 10)).await;
        run.wait_until_idle().await;
    }
    let published_runs = vec![run.log.get_progress()];
    for sector_index in 0..128 {
        let damaged_disk = disk.copy_disk();
        damaged_disk.open_file("catalog-a").unwrap().write_at(sector_index * 512, &[0xA5; 512]).unwrap();
        disks.push((damaged_disk, Vec::new()));
    }
    run.store_batch(create_batch(LOG_ID, 4, 10)).await;
    drop(run);
    disks.push((disk, Vec::new()));
    for (disk, expected) in disks {
        let environment = Arc::new(SystemEnvironment::default());
        let open = DiskLog::open(
            disk.clone(),
            LIMITS,
            BootId(2),
            Some(published_runs.clone()),
            environment,
            TaskScope::new(),
        );
        assert_eq!(open.await.unwrap().1.copied_boot_ids, expected);
        disk.lose_power(|| 0);
        // `later_runs` omits the first run, so only the disk can reveal its rollback.
        let later_runs = vec![RunProgress { boot_id: BootId(2), frame_count: 0 }];
        let environment = Arc::new(SystemEnvironment::default());
        let open = DiskLog::open(disk, LIMITS, BootId(3), Some(later_runs), environment, TaskScope::new());
        assert_eq!(open.await.unwrap().1.copied_boot_ids, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_single_file_is_reused() {
    let disk = MemoryDisk::new(5 * MIB / 2);
    let mut run = Run::start(disk.clone(), 1).await;
    for index in 1..=20 {
        run.log.trim_log(LOG_ID, BatchIndex(index - 1));
        run.wait_until_idle().await;
        assert!(run.log.get_credit_bytes() > 3 * MIB / 4, "batch {index} has no credit");
        run.store_batch(create_batch(LOG_ID, index, 100_000)).await;
    }
    drop(run);
    let run = Run::start(disk, 2).await;
    assert_eq!(run.contents.boot_ids, [BootId(1)]);
    assert_eq!(run.read_log(LOG_ID, 20), [create_batch(LOG_ID, 20, 100_000)]);
}

#[tokio::test(start_paused = true)]
async fn files_beyond_a_lowered_limit_are_removed_once_trimmed() {
    let disk = MemoryDisk::new(64 * MIB);
    let mut run =
        Run::start_with_limits(disk.clone(), 1, DiskLimits { max_disk_bytes: 32 * MIB, ..LIMITS }).await;
    for index in 1..=20 {
        run.store_batch(create_batch(LOG_ID, index, 900_000)).await;
    }
    drop(run);
    let mut run = Run::start(disk.clone(), 2).await;
    run.wait_until_idle().await;
    assert_eq!(run.read_log(LOG_ID, 1).len(), 20);
    run.log.trim_log(LOG_ID, BatchIndex(20));
    run.wait_until_idle().await;
    assert!(disk.get_used_bytes() <= LIMITS.max_disk_bytes);
    run.store_batch(create_batch(LOG_ID, 21, 900_000)).await;
}

/// The files of a relay, without their trailing zeros. Run 1 stored batch 1, and its files were copied. On that copy,
/// run 2 stored the batches 2 and 3 in `data-0001`, and exited. A fixture is never changed.
const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/disk-0.4.0");

/// Like [`FIXTURE_DIRECTORY`]. Run 1 stored batch 1 in a file of format 1. Run 2 stored the batches 2 and 3 in
/// `data-0001`, which has format 2, and crashed before it recorded their end.
const FORMAT_2_FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/disk-0.5.0");

/// Copies the files of `fixture_directory` with their trailing zeros, and zeroes `data-0001` from `damage_offset` on.
fn copy_fixture(fixture_directory: &str, damage_offset: u64) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    for entry in std::fs::read_dir(fixture_directory).unwrap().map(Result::unwrap) {
        let mut content = std::fs::read(entry.path()).unwrap();
        if entry.file_name() == "data-0001" {
            content.truncate(damage_offset as usize);
        }
        content.resize(MIB as usize, 0);
        std::fs::write(directory.path().join(entry.file_name()), content).unwrap();
    }
    directory
}

#[tokio::test]
async fn the_files_of_version_0_5_0_are_read() {
    for (damage_offset, intact_count, last_index) in [(MIB, 2, 3), (FRAMES_OFFSET, 2, 3), (0, 0, 1)] {
        let directory = copy_fixture(FORMAT_2_FIXTURE_DIRECTORY, damage_offset);
        let run = Run::start(LocalDisk::open(directory.path()).unwrap(), 3).await;
        assert_eq!(run.contents.boot_ids, [BootId(1), BootId(2)][..intact_count]);
        let expected: Vec<_> = (1..=last_index).map(|index| create_batch(LOG_ID, index, 40)).collect();
        assert_eq!(run.read_log(LOG_ID, 1), expected);
    }
}

#[tokio::test]
async fn the_records_of_version_0_4_0_are_read() {
    for (published_count, damages_last_frame, intact_count, copied_count) in
        [(2, false, 2, 1), (3, false, 2, 2), (2, true, 0, 0)]
    {
        let directory = copy_fixture(FIXTURE_DIRECTORY, if damages_last_frame { 512 } else { MIB });
        let (disk, environment) =
            (LocalDisk::open(directory.path()).unwrap(), Arc::new(SystemEnvironment::default()));
        let published_runs = vec![RunProgress { boot_id: BootId(2), frame_count: published_count }];
        let (log, contents) =
            DiskLog::open(disk, LIMITS, BootId(3), Some(published_runs), environment, TaskScope::new())
                .await
                .unwrap();
        assert_eq!(contents.boot_ids, [BootId(1), BootId(2)][..intact_count]);
        assert_eq!(contents.copied_boot_ids, [BootId(1), BootId(2)][..copied_count]);
        let last_index = if damages_last_frame { 2 } else { 3 };
        let expected: Vec<_> = (1..=last_index).map(|index| create_batch(LOG_ID, index, 40)).collect();
        assert_eq!(log.read_batches(LOG_ID, BatchIndex(1)..=BatchIndex(3), usize::MAX).unwrap(), expected);
    }
}

#[tokio::test]
async fn the_publication_record_of_version_0_4_0_is_read() {
    const RECORD_OFFSET: u64 = 57_856;
    const RECORD: [u8; 16] = [0xdc, 0x4d, 0xd1, 0x8f, 0xf5, 0x0a, 0x77, 0x6e, 1, 0, 0, 0, 0, 0, 0, 0];
    let directory = tempfile::tempdir().unwrap();
    let disk = LocalDisk::open(directory.path()).unwrap();
    drop(Run::start(disk.clone(), 1).await);
    assert_eq!(Run::start(disk.clone(), 2).await.contents.copied_boot_ids, []);
    let file = std::fs::File::options().write(true).open(directory.path().join("catalog-a")).unwrap();
    file.write_all_at(&RECORD, RECORD_OFFSET).unwrap();
    assert_eq!(Run::start(disk, 3).await.contents.copied_boot_ids, [BootId(1), BootId(2)]);
}

#[tokio::test]
async fn without_published_progress_only_a_disk_with_an_exit_record_is_trusted() {
    let directory = tempfile::tempdir().unwrap();
    let disk = LocalDisk::open(directory.path()).unwrap();
    let read_copied_boot_ids = async |boot_id| {
        let environment = Arc::new(SystemEnvironment::default());
        let open = DiskLog::open(disk.clone(), LIMITS, BootId(boot_id), None, environment, TaskScope::new());
        let (log, contents) = open.await.unwrap();
        if boot_id == 1 {
            log.prepare_exit_record().write().unwrap();
        }
        contents.copied_boot_ids
    };
    assert_eq!(read_copied_boot_ids(1).await, []);
    assert_eq!(read_copied_boot_ids(2).await, []);
    assert_eq!(read_copied_boot_ids(3).await, [BootId(1), BootId(2)]);
}

#[tokio::test]
async fn absent_progress_counts_as_deleted_only_after_a_publication() {
    let directory = tempfile::tempdir().unwrap();
    let disk = LocalDisk::open(directory.path()).unwrap();
    let count_copied_boots = async |boot_id, runs| {
        let environment = Arc::new(SystemEnvironment::default());
        let open =
            DiskLog::open(disk.clone(), LIMITS, BootId(boot_id), Some(runs), environment, TaskScope::new());
        open.await.unwrap().1.copied_boot_ids.len()
    };
    assert_eq!(count_copied_boots(1, Vec::new()).await, 0);
    assert_eq!(count_copied_boots(2, Vec::new()).await, 0);
    assert_eq!(count_copied_boots(3, vec![RunProgress { boot_id: BootId(2), frame_count: 0 }]).await, 0);
    assert_eq!(count_copied_boots(4, Vec::new()).await, 3);
}

#[tokio::test]
async fn a_replacement_disk_is_trusted_before_its_first_publication() {
    let directory = tempfile::tempdir().unwrap();
    let disk = LocalDisk::open(directory.path()).unwrap();
    for boot_id in [2, 3].map(BootId) {
        let runs = Some(vec![RunProgress { boot_id: BootId(1), frame_count: 5 }]);
        let environment = Arc::new(SystemEnvironment::default());
        let open = DiskLog::open(disk.clone(), LIMITS, boot_id, runs, environment, TaskScope::new());
        assert_eq!(open.await.unwrap().1.copied_boot_ids, []);
    }
}

#[tokio::test(start_paused = true)]
async fn exit_records_outlast_later_runs() {
    let disk = MemoryDisk::new(64 * MIB);
    let mut expected = Vec::new();
    for (boot_id, has_exit_record) in (1..).zip([true, false, true, true, false, false]) {
        let mut run = Run::start(disk.clone(), boot_id).await;
        assert_eq!(run.contents.exited_boot_ids, expected);
        if boot_id != 4 {
            run.store_batch(create_batch(LogId(boot_id), 1, 200_000 / boot_id as usize)).await;
        }
        run.tasks.cancel();
        if has_exit_record {
            run.log.prepare_exit_record().write().unwrap();
            expected.push(BootId(boot_id));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_exit_record_proves_nothing_after_old_files_were_copied_over_a_running_relay() {
    for writes_afterwards in [false, true] {
        let disk = MemoryDisk::new(64 * MIB);
        let mut run = Run::start(disk.clone(), 1).await;
        run.store_batch(create_batch(LOG_ID, 1, 10)).await;
        let snapshot = disk.copy_disk();
        // With large batches, later frames go to a file that the old catalog lacks.
        for index in 2..=3 {
            run.store_batch(create_batch(LOG_ID, index, if writes_afterwards { 600_000 } else { 10 })).await;
            run.wait_until_idle().await;
        }
        for (name, size_bytes) in [("catalog-a", 64 << 10), ("catalog-b", 64 << 10), ("data-0000", 1 << 20)] {
            let old_data = snapshot.open_file(name).unwrap().read_at(0, size_bytes).unwrap();
            disk.open_file(name).unwrap().write_at(0, &old_data).unwrap();
        }
        if writes_afterwards {
            run.store_batch(create_batch(LOG_ID, 4, 10)).await;
        }
        run.tasks.cancel();
        run.log.prepare_exit_record().write().unwrap();
        let contents = Run::start(disk, 2).await.contents.clone();
        assert_eq!((&contents.boot_ids[..], &contents.exited_boot_ids[..]), (&[BootId(1)][..], &[][..]));
    }
}

/// Bursts leave spare files, and idle periods a partly written one. A restart at any time finds every untrimmed batch.
#[tokio::test(start_paused = true)]
async fn trimmed_batches_leave_the_files_within_two_erasure_intervals() {
    const ERASURE_TICK_COUNT: u64 = 3;
    for seed in 0..12 {
        let (mut random, disk) = (StdRng::seed_from_u64(seed), MemoryDisk::new(64 * MIB));
        let limits = DiskLimits { erasure_tick_count: ERASURE_TICK_COUNT, ..LIMITS };
        let mut run = Run::start_with_limits(disk.clone(), 1, limits).await;
        let mut last_index = 0;
        for _ in 0..12 {
            let first_index = last_index + 1;
            let byte_count = [100, 400_000][random.random_range(0..2)];
            last_index += random.random_range(1..8);
            for index in first_index..=last_index {
                run.store_batch(create_batch(LOG_ID, index, byte_count)).await;
                (0..random.random_range(0..3)).for_each(|_| run.log.handle_tick());
            }
            let crashed_disk = disk.copy_disk();
            crashed_disk.lose_power(|| random.random());
            let restarted = Run::start(crashed_disk, 2).await;
            assert_eq!(restarted.contents.boot_ids, [BootId(1)], "seed {seed}");
            assert_eq!(restarted.read_log(LOG_ID, first_index).len() as u64, last_index + 1 - first_index);
            run.log.trim_log(LOG_ID, BatchIndex(last_index));
        }
        for _ in 0..2 * ERASURE_TICK_COUNT {
            run.log.handle_tick();
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let pattern = format!("{LOG_ID}/");
        for name in disk.list_files().unwrap().iter().filter(|name| name.starts_with("data-")) {
            let data = disk.open_file(name).unwrap().read_at(0, MIB as usize).unwrap();
            assert!(
                !data.windows(pattern.len()).any(|part| part == pattern.as_bytes()),
                "seed {seed}, {name}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_whose_last_file_was_recycled_first_keeps_its_archived_index() {
    let disk = MemoryDisk::new(64 * MIB);
    let mut run = Run::start(disk.clone(), 1).await;
    run.store_batch(create_batch(LogId(8), 1, 10)).await;
    for index in 1..=2 {
        run.store_batch(create_batch(LOG_ID, index, 600_000)).await;
    }
    run.store_batch(create_batch(LogId(9), 1, 600_000)).await;
    run.log.trim_archived_batches(LOG_ID, BatchIndex(2));
    tokio::time::sleep(Duration::from_secs(1)).await;
    drop(run);
    for boot_id in [2, 3] {
        disk.lose_power(|| 0);
        let contents = Run::start(disk.clone(), boot_id).await.contents.clone();
        assert_eq!(contents.logs[&LOG_ID], BatchIndex(1)..=BatchIndex(1));
        assert_eq!(contents.archived_indexes[&LOG_ID], BatchIndex(2));
    }
}
