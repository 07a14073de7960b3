//! Tests of the archive through its public interface. All but those in `s3` run in virtual time.

mod bucket_contention;
mod changes;
mod concurrent_reads;
mod copies;
mod copy_verification;
mod damage;
mod dormant;
mod faulty_store;
mod fixtures;
mod host;
mod key_stores;
mod maintenance;
mod manifest_damage;
mod manifest_repair;
mod manifests;
mod model;
mod owner_cache;
mod randomized;
mod repair;
mod restore;
mod s3;
mod standbys;
mod synced_copies;
mod three_buckets;
mod transfers;
mod transient_damage;
