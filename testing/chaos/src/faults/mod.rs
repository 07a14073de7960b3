//! The faults. Each starts on a healthy cluster, and [`Injector::heal_cluster`] undoes what it leaves behind.
//!
//! No fault destroys more than an owner and two other disks, which is the most that P1 covers.

mod buckets;
mod crashes;
mod degradations;
mod disks;
mod operations;
mod partitions;

use anyhow::{Context, anyhow};
use pindb_history_checker::Event;
use rand::prelude::*;

use self::disks::DiskDamage;
use crate::health::wait_until_ok;
use crate::injector::{Injector, OBJECT_STORE, sleep_for_random_time};

const TARGET_LEDGER_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fault {
    KillOwner,
    DestroyOwnerAndRelays,
    KillThreeRelays,
    KillRecoverer,
    PauseRecoverer,
    KillSuccessor,
    KillSite,
    KillCluster,
    KillObjectStore,
    DuplicateNode,
    EraseDisks,
    RestoreOldDisks,
    CorruptDisks,
    PauseOwner,
    PauseOwnerBriefly,
    IsolateOwner,
    BlockOwnerMessages,
    SplitNetwork,
    BlockRandomLinks,
    RemoveQuorum,
    DelayRelays,
    StallDisk,
    SkewClocks,
    DegradeObjectStore,
    FailObjectStore,
    TerminateOwner,
    DrainOwner,
    MoveLedger,
    DeployMigration,
    KillOwnerWithoutBucket,
    EraseBucket,
    DelayOwner,
    PauseOwnerRepeatedly,
    DelayThreeDisks,
    BlockOwnerLink,
    DelayObjectStore,
}

/// A ledger and the nodes that serve it.
#[derive(Clone)]
pub(crate) struct Target {
    ledger_name: String,
    pub owner: String,
    epoch: u64,
    relays: [String; 5],
}

impl Target {
    /// Selects the busiest ledger half of the time, and otherwise one of the eight busiest.
    pub async fn select(injector: &Injector, random: &mut StdRng) -> anyhow::Result<Self> {
        let names = &injector.workload.ledger_names;
        let ledger_name = &names
            [if random.random() { 0 } else { random.random_range(0..names.len().min(TARGET_LEDGER_COUNT)) }];
        wait_until_ok(async || {
            let location = injector.fetch_location(ledger_name).await?;
            let relays = location
                .relays
                .try_into()
                .map_err(|relays| anyhow!("expected 5 relays, found {relays:?}"))?;
            Ok(Self {
                ledger_name: ledger_name.clone(),
                owner: location.owner,
                epoch: location.epoch,
                relays,
            })
        })
        .await
    }
}

/// One occurrence of a fault.
struct Injection<'a> {
    injector: &'a Injector,
    target: &'a Target,
    owner: &'a str,
    /// The target's relays in random order.
    relays: [&'a str; 5],
    random: StdRng,
}

impl Injection<'_> {
    async fn sleep_for_random_time(&mut self, milliseconds: std::ops::Range<u64>) {
        sleep_for_random_time(&mut self.random, milliseconds).await;
    }

    async fn apply_fault(&mut self, fault: Fault) -> anyhow::Result<()> {
        match fault {
            Fault::KillOwner => self.kill_temporarily(&[self.owner]).await,
            Fault::DestroyOwnerAndRelays => self.destroy_owner_and_relays().await,
            Fault::KillThreeRelays => self.kill_temporarily(&{ self.relays }[..3]).await,
            Fault::KillRecoverer => self.kill_recoverer().await,
            Fault::PauseRecoverer => self.pause_recoverer().await,
            Fault::KillSuccessor => self.kill_successor().await,
            Fault::KillSite => self.kill_site().await,
            Fault::KillCluster => self.kill_cluster().await,
            Fault::KillObjectStore => self.kill_temporarily(&[OBJECT_STORE]).await,
            Fault::DuplicateNode => self.duplicate_node().await,
            Fault::EraseDisks => self.restart_with_damage(DiskDamage::Empty).await,
            Fault::RestoreOldDisks => self.restart_with_damage(DiskDamage::Outdated).await,
            Fault::CorruptDisks => self.restart_with_damage(DiskDamage::Corrupt).await,
            Fault::PauseOwner => self.pause_owner(600..5000).await,
            Fault::PauseOwnerBriefly => self.pause_owner(400..401).await,
            Fault::IsolateOwner => self.isolate_owner().await,
            Fault::BlockOwnerMessages => self.block_owner_messages().await,
            Fault::SplitNetwork => self.split_network().await,
            Fault::BlockRandomLinks => self.block_random_links().await,
            Fault::RemoveQuorum => self.remove_quorum().await,
            Fault::DelayRelays => self.delay_relays().await,
            Fault::StallDisk => self.stall_disks().await,
            Fault::SkewClocks => self.skew_clocks().await,
            Fault::DegradeObjectStore => self.degrade_object_store().await,
            Fault::DelayObjectStore => self.delay_object_store().await,
            Fault::FailObjectStore => self.fail_object_store().await,
            Fault::KillOwnerWithoutBucket => self.kill_owner_without_bucket().await,
            Fault::EraseBucket => self.erase_bucket().await,
            Fault::TerminateOwner => self.terminate_owner().await,
            Fault::DrainOwner => self.drain_owner().await,
            Fault::MoveLedger => self.move_ledger().await,
            Fault::DeployMigration => self.deploy_migration().await,
            Fault::DelayOwner => self.delay_owner().await,
            Fault::PauseOwnerRepeatedly => self.pause_owner_repeatedly().await,
            Fault::DelayThreeDisks => self.delay_three_disks().await,
            Fault::BlockOwnerLink => self.block_owner_link().await,
        }
    }
}

pub(crate) async fn inject_fault(
    injector: &Injector,
    fault: Fault,
    target: &Target,
    seed: u64,
) -> anyhow::Result<()> {
    let description = format!("{fault:?} {}", target.owner);
    tracing::info!("injecting {description}");
    let mut random = StdRng::seed_from_u64(seed);
    let mut relays = target.relays.each_ref().map(String::as_str);
    relays.shuffle(&mut random);
    let mut injection = Injection { injector, target, owner: &target.owner, relays, random };
    let (result, interval) = injector.get_recorder().measure_interval(injection.apply_fault(fault)).await;
    injector.get_recorder().record_event(Event::Fault { description: description.clone(), interval });
    result.context(description)
}
