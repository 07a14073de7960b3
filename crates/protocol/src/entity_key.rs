//! Entity keys, and their mapping to placement groups and hashes.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::PlacementGroup;

pub const MAX_CLASS_BYTES: usize = 128;
pub const MAX_NAME_BYTES: usize = 512;

/// A class and a name. Keys are cheap to clone and are ordered by class, then by name.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntityKey {
    /// The class, a NUL byte and the name.
    text: Arc<str>,
    class_length: u16,
    hash: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidEntityKey {
    #[error("a class name must have 1 to {MAX_CLASS_BYTES} bytes and no NUL character")]
    Class,
    #[error("an entity name must have 1 to {MAX_NAME_BYTES} bytes, but this one has {byte_count}")]
    NameLength { byte_count: usize },
}

impl EntityKey {
    pub fn new(class: &str, name: &str) -> Result<Self, InvalidEntityKey> {
        if class.is_empty() || class.len() > MAX_CLASS_BYTES || class.contains('\0') {
            return Err(InvalidEntityKey::Class);
        }
        if name.is_empty() || name.len() > MAX_NAME_BYTES {
            return Err(InvalidEntityKey::NameLength { byte_count: name.len() });
        }
        let text: Arc<str> = [class, "\0", name].concat().into();
        Ok(Self { hash: xxh3_64(text.as_bytes()), class_length: class.len() as u16, text })
    }

    pub fn class(&self) -> &str {
        &self.text[..usize::from(self.class_length)]
    }

    pub fn name(&self) -> &str {
        &self.text[usize::from(self.class_length) + 1..]
    }

    /// The key's position in its placement group's hash space. Stored data depends on this function.
    pub fn partition_hash(&self) -> u64 {
        self.hash
    }

    /// The site in a name of the form `site:<site>:<rest>`.
    pub fn home_site(&self) -> Option<&str> {
        Some(self.name().strip_prefix("site:")?.split_once(':')?.0)
    }

    pub fn placement_group(&self) -> PlacementGroup {
        self.home_site().map_or(PlacementGroup::DEFAULT, PlacementGroup::for_site)
    }
}

impl Hash for EntityKey {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u64(self.hash);
    }
}

impl fmt::Display for EntityKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.class(), self.name().escape_debug())
    }
}

impl fmt::Debug for EntityKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl Serialize for EntityKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.class(), self.name()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for EntityKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (class, name) = <(String, String)>::deserialize(deserializer)?;
        Self::new(&class, &name).map_err(serde::de::Error::custom)
    }
}
