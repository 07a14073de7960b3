//! The version that tells which messages and stored formats a process understands.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Rises with each release that adds a message or a stored format. A process reads the stored formats of every
/// earlier version, and exchanges messages with those from [`Self::MINIMUM`] on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProtocolVersion(pub u32);

impl ProtocolVersion {
    /// pindb 0.2.
    pub const V1: Self = Self(1);
    /// pindb 0.3.
    pub const V2: Self = Self(2);
    /// pindb 0.4.
    pub const V3: Self = Self(3);
    /// pindb 0.5.
    pub const V4: Self = Self(4);
    /// pindb 0.6. Use a new message or stored format of this release only once the cluster's version has reached this.
    pub const V5: Self = Self(5);
    /// The lowest version of a cluster in which this build serves: that of the previous release.
    pub const MINIMUM: Self = Self::V4;
    /// The version of this build.
    pub const CURRENT: Self = Self::V5;
}

/// The version of a bucket or a process that has stored none.
impl Default for ProtocolVersion {
    fn default() -> Self {
        Self::V1
    }
}

impl fmt::Display for ProtocolVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
