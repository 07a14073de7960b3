//! Three models for exhaustive checking, each of which assumes what the one before it shows.
//!
//! | Model | Shows |
//! |---|---|
//! | [`ManifestModel`] | Late, repeated and unanswered conditional puts still apply each change once (R11). |
//! | [`LogModel`] | A closed log holds every commit, and its writer has no lease (R1, R4 to R10). |
//! | [`OwnershipModel`] | Claims, releases and splits leave one owner, which has every commit (R9, R10). |
//!
//! [`buckets`] shows that three buckets provide the conditional puts that these assume (Q1 to Q6).

pub mod buckets;
mod log;
mod manifest;
mod ownership;

pub use log::{LogFlaw, LogModel, Role};
pub use manifest::{ManifestFlaw, ManifestModel};
pub use ownership::{OwnershipFlaw, OwnershipModel};
