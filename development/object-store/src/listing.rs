//! Pages of a `ListObjectsV2` result.

use std::collections::BTreeMap;
use std::ops::Bound;

use serde::{Deserialize, Serialize};

use crate::object_file::ObjectMetadata;

#[derive(Clone, Serialize, Deserialize)]
pub struct ListQuery {
    pub prefix: String,
    /// Never empty.
    pub delimiter: Option<String>,
    /// Only keys and common prefixes greater than this are listed.
    pub start_after: String,
    pub max_entries: usize,
}

#[derive(Default, Serialize, Deserialize)]
pub struct ListPage {
    /// Keys with their metadata, and common prefixes with `None`.
    pub entries: BTreeMap<String, Option<ObjectMetadata>>,
    pub is_truncated: bool,
}

impl ListPage {
    /// Adds another shard's page for the same query.
    pub fn merge(&mut self, other: Self, max_entries: usize) {
        self.entries.extend(other.entries);
        self.is_truncated |= other.is_truncated || self.entries.len() > max_entries;
        while self.entries.len() > max_entries {
            self.entries.pop_last();
        }
    }
}

pub fn list_index(index: &BTreeMap<String, ObjectMetadata>, query: &ListQuery) -> ListPage {
    let mut page = ListPage::default();
    let mut start = Bound::Included((&query.prefix).max(&query.start_after).clone());
    while let Some((key, metadata)) = index.range((start, Bound::Unbounded)).next() {
        let Some(suffix) = key.strip_prefix(&query.prefix) else { break };
        let common_prefix = query.delimiter.as_ref().and_then(|delimiter| {
            suffix.find(delimiter).map(|offset| &key[..query.prefix.len() + offset + delimiter.len()])
        });
        let name = common_prefix.unwrap_or(key);
        if *name > *query.start_after && !page.entries.contains_key(name) {
            if page.entries.len() == query.max_entries {
                page.is_truncated = query.max_entries > 0;
                break;
            }
            page.entries.insert(name.to_owned(), common_prefix.is_none().then(|| metadata.clone()));
        }
        // Skips the other keys under a common prefix.
        let skipped = common_prefix.map(|prefix| format!("{prefix}{}", char::MAX)).unwrap_or_default();
        start = Bound::Excluded(skipped.max(key.clone()));
    }
    page
}
