//! The errors of the archive.

use std::fmt::Display;

use pindb_protocol::{DecodeError, RestoreError};

pub(crate) type Result<T, E = ArchiveError> = std::result::Result<T, E>;

/// The message for a marker or a fence at the path of a single bucket's manifest.
pub(crate) const FENCE_MESSAGE: &str = "the bucket is one of a cluster's three buckets, or a copy of one, and cannot be used \
    alone; configure all three with object_store.second, object_store.third and object_store.bucket_set_id";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveError {
    /// A later attempt may succeed. The outcome of a write is unknown.
    #[error("the object store is unavailable: {0}")]
    Unavailable(String),
    #[error("object {0} does not exist")]
    NotFound(String),
    #[error("archived data cannot be read: {0}")]
    Corrupt(String),
    /// The configuration, the object store or an argument is unsuitable.
    #[error("{0}")]
    Invalid(String),
}

impl ArchiveError {
    /// Whether an object is corrupt or missing, so that no node can succeed until it is repaired.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Corrupt(_) | Self::NotFound(_))
    }

    /// Whether the object store answered with S3's error code for an exceeded request limit, or with status 429.
    pub fn is_throttling(&self) -> bool {
        matches!(self, Self::Unavailable(message) if message.contains("SlowDown") || message.contains("429 Too Many Requests"))
    }

    /// Whether this process has one bucket, but the cluster has three. The other nodes can serve the request.
    pub fn is_fence(&self) -> bool {
        matches!(self, Self::Invalid(message) if message == FENCE_MESSAGE)
    }

    /// Converts the error of a request that needs no existing object, for which a 404 refers to the bucket.
    pub(crate) fn attribute_to_bucket(self) -> Self {
        match self {
            Self::NotFound(_) => Self::Invalid("the bucket does not exist; check object_store.bucket".into()),
            error => error,
        }
    }

    /// `subject` names the damaged object or entity.
    pub(crate) fn from_damage(subject: impl Display, problem: impl Display) -> Self {
        Self::Corrupt(format!("{subject}: {problem}"))
    }
}

/// Why a manifest was not updated.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpdateError<R> {
    /// The change does not apply to the current manifest.
    #[error("{0}")]
    Rejected(R),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
}

impl From<object_store::Error> for ArchiveError {
    fn from(error: object_store::Error) -> Self {
        match error {
            object_store::Error::NotFound { path, .. } => Self::NotFound(path),
            error => Self::Unavailable(error.to_string()),
        }
    }
}

impl From<DecodeError> for ArchiveError {
    fn from(error: DecodeError) -> Self {
        Self::Corrupt(error.to_string())
    }
}

/// Removes each word with a slash, which every URL, object key and XML element of a store's error has.
fn remove_locations(message: String) -> String {
    if !message.contains('/') {
        return message;
    }
    tracing::warn!(error = message, "cannot read from the object store");
    Vec::from_iter(message.split_whitespace().map(|word| if word.contains('/') { "[omitted]" } else { word }))
        .join(" ")
}

/// The result can reach any caller of an entity, and application code.
impl From<ArchiveError> for RestoreError {
    fn from(error: ArchiveError) -> Self {
        match error {
            ArchiveError::Unavailable(message) => Self::Unavailable(remove_locations(message)),
            ArchiveError::Corrupt(message) => Self::Corrupt(message),
            ArchiveError::Invalid(message) => Self::Invalid(message),
            error @ ArchiveError::NotFound(_) => Self::Corrupt(error.to_string()),
        }
    }
}

impl From<RestoreError> for ArchiveError {
    fn from(error: RestoreError) -> Self {
        match error {
            RestoreError::Unavailable(message) => Self::Unavailable(message),
            RestoreError::Corrupt(message) => Self::Corrupt(message),
            RestoreError::Invalid(message) => Self::Invalid(message),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_restore_names_neither_the_bucket_nor_an_object() {
        let message =
            "Error performing GET http://store/bucket/layers/7 in 2s - 503: <BucketName>bucket</BucketName>";
        assert_eq!(
            RestoreError::from(ArchiveError::Unavailable(message.into())).to_string(),
            "the object store is unavailable: Error performing GET [omitted] in 2s - 503: [omitted]"
        );
    }
}
