//! Four models for exhaustive checking, each of which assumes what those before it show.
//!
//! | Model | Shows |
//! |---|---|
//! | [`ManifestModel`] | Late, repeated and unanswered conditional puts still apply each change once (R11). |
//! | [`RelayDiskModel`] | A restarted relay has all that it acknowledged, or knows that it is damaged (R2). |
//! | [`LogModel`] | A closed log holds every commit, and its writer has no lease (R1, R4 to R10). |
//! | [`OwnershipModel`] | Claims, releases and splits leave one owner, which has every commit (R9, R10). |
//!
//! [`buckets`] shows that three buckets provide the conditional puts that these assume (Q1 to Q8), and [`UploadModel`] that
//! the replacement of one loses no upload.

pub mod buckets;
mod log;
mod manifest;
mod ownership;
mod relay_disk;
mod upload;

pub use log::{LogFlaw, LogModel, Role};
pub use manifest::{ManifestFlaw, ManifestModel};
pub use ownership::{OwnershipFlaw, OwnershipModel};
pub use relay_disk::{RelayDiskFlaw, RelayDiskModel};
pub use upload::{UploadFlaw, UploadModel};
