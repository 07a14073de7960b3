//! Faults that change the data directories of stopped nodes.

use std::path::Path;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::prelude::*;
use rustix::process::Signal;
use tokio::fs;
use tokio::process::Command;

use super::Injection;

const COPY_EXTENSION: &str = "old";
const CORRUPTED_BYTES_PER_FILE: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DiskDamage {
    Empty,
    Outdated,
    Corrupt,
}

async fn copy_directory(directory: &Path) -> Result<()> {
    let status = Command::new("cp")
        .arg("-a")
        .args([directory, &directory.with_extension(COPY_EXTENSION)])
        .status()
        .await?;
    ensure!(status.success(), "cannot copy {}", directory.display());
    Ok(())
}

impl Injection<'_> {
    pub(super) async fn destroy_nodes(&self, node_ids: &[&str]) -> Result<()> {
        self.injector.kill_processes(node_ids).await?;
        for node_id in node_ids {
            fs::remove_dir_all(&self.injector.get_node(node_id).data_directory).await?;
        }
        Ok(())
    }

    /// Kills the owner and all three relays that have its latest writes, and damages the disks of two of them. The
    /// damaged ones return first, so a recovery that trusted them would lose those writes.
    pub(super) async fn restart_with_damage(&mut self, damage: DiskDamage) -> Result<()> {
        let [first, second, intact, ..] = self.relays;
        let directories =
            [first, second].map(|node_id| self.injector.get_node(node_id).data_directory.as_path());
        if damage == DiskDamage::Outdated {
            self.injector.send_signal(&[first, second], Signal::STOP);
            let result = try_join_all(directories.map(copy_directory)).await;
            self.injector.send_signal(&[first, second], Signal::CONT);
            result?;
            self.sleep_for_random_time(500..3000).await;
        }
        self.make_two_relays_lag().await?;
        self.injector.kill_processes(&[self.owner, first, second, intact]).await?;
        self.injector.needs_confirmation.set(true);
        for directory in directories {
            match damage {
                DiskDamage::Empty => fs::remove_dir_all(directory).await?,
                DiskDamage::Outdated => {
                    fs::remove_dir_all(directory).await?;
                    fs::rename(directory.with_extension(COPY_EXTENSION), directory).await?;
                }
                DiskDamage::Corrupt => self.corrupt_files(&directory.join("relay")).await?,
            }
        }
        [first, second].into_iter().try_for_each(|node_id| self.injector.restart_process(node_id))?;
        self.sleep_for_random_time(2000..4000).await;
        Ok(())
    }

    /// Inverts random bytes in the written part of most files.
    async fn corrupt_files(&mut self, directory: &Path) -> Result<()> {
        let mut entries = fs::read_dir(directory).await?;
        while let Some(entry) = entries.next_entry().await? {
            let mut content = fs::read(entry.path()).await?;
            let Some(last_index) = content.iter().rposition(|&byte| byte != 0) else { continue };
            for _ in 0..self.random.random_range(0..=CORRUPTED_BYTES_PER_FILE) {
                content[self.random.random_range(0..=last_index)] ^= 0xff;
            }
            fs::write(entry.path(), content).await?;
        }
        Ok(())
    }
}
