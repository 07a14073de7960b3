//! The object that shows which set a bucket belongs to (Q5), and which buckets that set has (Q6).

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::create_error;

/// The path of a single bucket's identity. A process that is configured with only this bucket reads it first, and refuses
/// it for its format version. It sorts before every object directory, so a deletion in key order removes it first.
pub(crate) const MARKER_PATH: &str = "identity";
pub(super) const MARKER_FORMAT_VERSION: u32 = 2;
const FIRST_DIRECTORY: &str = "replicated";
const REPLACEMENT_DIRECTORY_PREFIX: &str = "objects-";
/// The bits of a ballot below its generation.
const BALLOT_COUNTER_BITS: u32 = 44;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Membership {
    /// Each attempt to replace a bucket has a higher one.
    pub generation: u64,
    /// For each index, the random id of the replacement, or 0 for the set's first bucket.
    pub incarnations: [u64; 3],
}

impl Membership {
    /// It exceeds every ballot of an earlier generation.
    pub fn get_first_ballot(&self) -> u64 {
        (self.generation << BALLOT_COUNTER_BITS) + 1
    }

    pub fn precedes_ballot(&self, ballot: u64) -> bool {
        self.generation < ballot >> BALLOT_COUNTER_BITS
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Marker {
    pub format_version: u32,
    pub bucket_set_id: String,
    pub bucket_index: usize,
    /// Whether a put with `If-Match` succeeds on a missing object, as on some versions of MinIO. S3 refuses it.
    pub updates_missing_objects: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub membership: Membership,
    /// The highest generation that a replacement has chosen. Only other replacements read it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub reserved_generation: u64,
    /// Whether the bucket is a replacement that has no vote yet.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_pending: bool,
    /// Whether the set was created by a conversion, which alone may create its identity (Q7).
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_conversion_target: bool,
    /// In a *fence*, which is a marker at the path of a single bucket's manifest, that manifest's last content in hex (Q7).
    #[serde(default, skip_serializing_if = "is_default")]
    pub fenced_value: Option<String>,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Marker {
    pub fn new(set_id: &str, bucket_index: usize) -> Self {
        Self {
            format_version: MARKER_FORMAT_VERSION,
            bucket_set_id: set_id.into(),
            bucket_index,
            ..Self::default()
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a marker is valid JSON")
    }

    /// Fails with the rest of a sentence about the bucket, unless `content` is a marker for this set and index.
    pub fn decode(content: &[u8], set_id: &str, bucket_index: usize) -> Result<Self, String> {
        match serde_json::from_slice::<Self>(content) {
            Ok(marker) if marker.format_version != MARKER_FORMAT_VERSION => {
                Err(format!("has a marker of format version {}; upgrade pindb", marker.format_version))
            }
            Ok(marker) if marker.bucket_set_id == set_id && marker.bucket_index == bucket_index => Ok(marker),
            Ok(Self { bucket_set_id, bucket_index, .. }) => Err(format!(
                "has the marker of bucket {bucket_index} of the set {bucket_set_id:?}, but object_store.bucket_set_id is {set_id:?}"
            )),
            Err(_) => Err("holds a cluster with one bucket, or a damaged marker".into()),
        }
    }

    pub fn decode_fenced_value(&self) -> object_store::Result<Option<Bytes>> {
        let value = self.fenced_value.as_ref().map(hex::decode).transpose();
        Ok(value.map_err(|error| create_error(format!("a fence is damaged: {error}")))?.map(Bytes::from))
    }

    /// Returns why the marker's bucket has no vote in `membership`, if it has none.
    pub fn find_problem(&self, membership: &Membership) -> Option<&'static str> {
        if self.is_pending {
            Some("is a replacement that `pindb cluster replace-bucket` has not completed")
        } else if self.membership.incarnations[self.bucket_index]
            != membership.incarnations[self.bucket_index]
        {
            Some("has been replaced by a bucket at another location")
        } else {
            None
        }
    }
}

pub(crate) fn is_marker(content: &[u8]) -> bool {
    serde_json::from_slice::<Marker>(content).is_ok()
}

/// Each incarnation has its own directory, so that a late request to its predecessor cannot change it.
pub(super) fn format_directory(incarnation: u64) -> String {
    match incarnation {
        0 => FIRST_DIRECTORY.into(),
        _ => format!("{REPLACEMENT_DIRECTORY_PREFIX}{incarnation:016x}"),
    }
}

/// Returns the directory and the rest, if `bucket_path` is in the directory of any incarnation.
pub(super) fn split_directory(bucket_path: &str) -> Option<(&str, &str)> {
    bucket_path.split_once('/').filter(|(directory, _)| {
        *directory == FIRST_DIRECTORY || directory.starts_with(REPLACEMENT_DIRECTORY_PREFIX)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_marker_of_a_replacement_is_read_and_written() {
        let content = r#"{"format_version":2,"bucket_set_id":"set","bucket_index":1,"updates_missing_objects":false,"membership":{"generation":3,"incarnations":[0,255,0]},"reserved_generation":4,"is_pending":true}"#;
        let membership = Membership { generation: 3, incarnations: [0, 255, 0] };
        let marker = Marker { membership, reserved_generation: 4, is_pending: true, ..Marker::new("set", 1) };
        assert_eq!(marker.encode(), content.as_bytes());
        assert!(Marker::decode(content.as_bytes(), "set", 1) == Ok(marker));
        assert_eq!(format_directory(255), "objects-00000000000000ff");
        assert_eq!(membership.get_first_ballot(), 0x3000_0000_0001);
    }

    #[test]
    fn a_fence_is_read_and_written() {
        let content = r#"{"format_version":2,"bucket_set_id":"set","bucket_index":0,"updates_missing_objects":false,"is_conversion_target":true,"fenced_value":"7b7d"}"#;
        let fence = Marker::decode(content.as_bytes(), "set", 0).unwrap();
        assert_eq!(fence.decode_fenced_value().unwrap().unwrap(), "{}");
        assert_eq!(fence.encode(), content.as_bytes());
    }
}
