//! What a partition's owners know about each other's lifetimes of idempotency keys. See journal/key-lifetime.md.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Mutation;

/// A claimant's `host.idempotency_lifetime_seconds`, with its cluster time after the previous owner's last commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct KeyLifetime {
    pub seconds: u64,
    pub claim_time_ms: u64,
}

/// An expired key store leaves nothing of its name, so only this shows that a key within a raised lifetime may be gone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyExpiry {
    /// That of the latest owner. `None` if it did not record one.
    pub lifetime_seconds: Option<u64>,
    /// An owner with a shorter lifetime may have removed the timed keys before this Unix time.
    pub floor_ms: u64,
}

impl KeyExpiry {
    pub fn record_claim(&mut self, KeyLifetime { seconds, claim_time_ms }: KeyLifetime) {
        if let Some(previous_seconds) = self.lifetime_seconds.replace(seconds)
            && previous_seconds < seconds
            && !Mutation::ForgetShorterKeyLifetime.is_active()
        {
            let expired_time_ms = claim_time_ms.saturating_sub(previous_seconds.saturating_mul(1000));
            self.floor_ms = self.floor_ms.max(expired_time_ms);
        }
    }

    pub(crate) fn is_unrecorded(&self) -> bool {
        *self == Self::default()
    }

    /// Only the stored JSON has the value. A peer message has no optional fields, and a standby does not need it.
    pub(crate) fn serialize_if_stored<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() { self.serialize(serializer) } else { serializer.serialize_unit() }
    }

    pub(crate) fn deserialize_if_stored<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Self::deserialize(deserializer),
            false => <()>::deserialize(deserializer).map(|()| Self::default()),
        }
    }
}
