//! Entity keys, and their mapping to placement groups and hashes.

use std::borrow::Cow;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::PlacementGroup;

pub const MAX_CLASS_BYTES: usize = 128;
pub const MAX_NAME_BYTES: usize = 512;
/// Precedes the class in the key of a key store. Stored data depends on it.
const KEY_STORE_PREFIX: &str = "\u{1}";

/// A class and a name. Keys are cheap to clone and are ordered by class, then by name.
#[derive(Clone, Eq, PartialOrd, Ord)]
pub struct EntityKey {
    /// The class, a NUL byte and the name.
    text: Arc<str>,
    class_length: u16,
    /// Whether `text` starts with `KEY_STORE_PREFIX`, so that a scan of many keys need not load their texts.
    is_key_store: bool,
    hash: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidEntityKey {
    #[error(
        "a class name must have 1 to {MAX_CLASS_BYTES} bytes and no NUL character, and not start with U+0001"
    )]
    Class,
    #[error("an entity name must have 1 to {MAX_NAME_BYTES} bytes, but this one has {byte_count}")]
    NameLength { byte_count: usize },
}

impl EntityKey {
    pub fn new(class: &str, name: &str) -> Result<Self, InvalidEntityKey> {
        if class.is_empty()
            || class.len() > MAX_CLASS_BYTES
            || class.contains('\0')
            || class.starts_with(KEY_STORE_PREFIX)
        {
            return Err(InvalidEntityKey::Class);
        }
        if name.is_empty() || name.len() > MAX_NAME_BYTES {
            return Err(InvalidEntityKey::NameLength { byte_count: name.len() });
        }
        let text: Arc<str> = [class, "\0", name].concat().into();
        Ok(Self {
            hash: xxh3_64(text.as_bytes()),
            class_length: class.len() as u16,
            is_key_store: false,
            text,
        })
    }

    /// Like [`Self::new`], for the key of a log record, which may be that of a key store.
    pub fn decode(class: &str, name: &str) -> Result<Self, InvalidEntityKey> {
        match class.strip_prefix(KEY_STORE_PREFIX) {
            Some(class) => Self::new(class, name).map(|key| key.to_key_store()),
            None => Self::new(class, name),
        }
    }

    /// The key under which the log and the archive hold this entity's idempotency keys while it has no database. It has
    /// the entity's placement group and partition hash, and no request can name it.
    pub fn to_key_store(&self) -> Self {
        let class_length = self.class_length + KEY_STORE_PREFIX.len() as u16;
        Self {
            text: [KEY_STORE_PREFIX, &self.text].concat().into(),
            class_length,
            is_key_store: true,
            hash: self.hash,
        }
    }

    /// The inverse of [`Self::to_key_store`].
    pub fn to_entity(&self) -> Self {
        let Some(text) = self.text.strip_prefix(KEY_STORE_PREFIX) else { return self.clone() };
        Self {
            text: text.into(),
            class_length: self.class_length - KEY_STORE_PREFIX.len() as u16,
            is_key_store: false,
            hash: self.hash,
        }
    }

    pub fn is_key_store(&self) -> bool {
        self.is_key_store
    }

    /// The class, a NUL byte and the name.
    pub(crate) fn as_bytes(&self) -> &[u8] {
        self.text.as_bytes()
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

impl PartialEq for EntityKey {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash && (Arc::ptr_eq(&self.text, &other.text) || self.text == other.text)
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
        #[derive(Deserialize)]
        #[serde(transparent)]
        struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

        let (Text(class), Text(name)) = Deserialize::deserialize(deserializer)?;
        Self::decode(&class, &name).map_err(serde::de::Error::custom)
    }
}
