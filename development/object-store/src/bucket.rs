//! The objects on this server's disk. Every method blocks.
//!
//! An object is one file, named by the hash of its key and replaced by a rename. A change holds the key's
//! write lock until the directory is synced, so no reader sees a state that a power loss could undo.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::RwLock;
use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::xxh3_64;

use crate::listing::{ListPage, ListQuery, list_index};
use crate::object_file::{ObjectMetadata, ObjectWriter, StagedObject, read_trailer};

const KEY_LOCK_COUNT: usize = 4093;

/// The condition of a put.
pub enum Precondition {
    None,
    Absent,
    Present,
    EntityTag(String),
}

#[derive(Debug, thiserror::Error)]
pub enum BucketError {
    #[error("the key does not exist")]
    NotFound,
    #[error("the precondition does not hold")]
    PreconditionFailed,
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub struct Bucket {
    object_directory: PathBuf,
    upload_directory: PathBuf,
    /// `object_directory`, locked against a second server.
    directory_file: File,
    index: RwLock<BTreeMap<String, ObjectMetadata>>,
    key_locks: Vec<RwLock<()>>,
    /// After a failed sync the directory's durable state is unknown, so every request fails.
    has_sync_failed: AtomicBool,
}

impl Bucket {
    pub fn open(data_directory: &Path) -> io::Result<Self> {
        let data_directory = std::path::absolute(data_directory)?;
        let object_directory = data_directory.join("objects");
        let upload_directory = data_directory.join("uploads");
        let missing_count = data_directory.ancestors().take_while(|path| !path.exists()).count();
        fs::create_dir_all(&object_directory)?;
        fs::create_dir_all(&upload_directory)?;
        let directory_file = File::open(&object_directory)?;
        directory_file
            .try_lock()
            .map_err(|_| io::Error::other("another process has locked the directory"))?;
        // This also covers renames that a killed predecessor made but did not sync.
        for directory in object_directory.ancestors().take(missing_count.max(1) + 2) {
            File::open(directory)?.sync_all()?;
        }
        for entry in fs::read_dir(&upload_directory)? {
            fs::remove_file(entry?.path())?;
        }
        let index = fs::read_dir(&object_directory)?
            .map(|entry| read_trailer(&entry?.path()))
            .collect::<io::Result<_>>()?;
        Ok(Self {
            object_directory,
            upload_directory,
            directory_file,
            index: RwLock::new(index),
            key_locks: (0..KEY_LOCK_COUNT).map(|_| RwLock::new(())).collect(),
            has_sync_failed: AtomicBool::new(false),
        })
    }

    pub fn start_upload(&self) -> io::Result<ObjectWriter> {
        ObjectWriter::create(&self.upload_directory)
    }

    /// Atomically checks `precondition` and makes `object` durable and visible.
    pub fn commit_upload(
        &self,
        object: StagedObject,
        precondition: &Precondition,
    ) -> Result<(), BucketError> {
        let _guard = self.get_key_lock(&object.key).write();
        match (precondition, self.get_metadata(&object.key)?) {
            (Precondition::Present | Precondition::EntityTag(_), None) => return Err(BucketError::NotFound),
            (Precondition::Absent, Some(_)) => return Err(BucketError::PreconditionFailed),
            (Precondition::EntityTag(expected), Some(current)) if *expected != current.entity_tag => {
                return Err(BucketError::PreconditionFailed);
            }
            _ => {}
        }
        object.path.persist(self.get_path(&object.key)).map_err(io::Error::from)?;
        self.sync_directory()?;
        self.index.write().insert(object.key, object.metadata);
        Ok(())
    }

    /// Returns the object's file, whose contents stay readable if the object is replaced or deleted.
    pub fn open_object(&self, key: &str) -> Result<(File, ObjectMetadata), BucketError> {
        let _guard = self.get_key_lock(key).read();
        let metadata = self.get_metadata(key)?.ok_or(BucketError::NotFound)?;
        Ok((File::open(self.get_path(key))?, metadata))
    }

    /// Deletes `key`. As on S3, a missing key is not an error.
    pub fn delete_object(&self, key: &str) -> io::Result<()> {
        let _guard = self.get_key_lock(key).write();
        if self.get_metadata(key)?.is_some() {
            fs::remove_file(self.get_path(key))?;
            self.sync_directory()?;
            self.index.write().remove(key);
        }
        Ok(())
    }

    pub fn list_objects(&self, query: &ListQuery) -> io::Result<ListPage> {
        self.check_health()?;
        Ok(list_index(&self.index.read(), query))
    }

    pub fn find_key(&self, predicate: impl Fn(&str) -> bool) -> Option<String> {
        self.index.read().keys().find(|key| predicate(key)).cloned()
    }

    pub fn count_stored_bytes(&self) -> u64 {
        self.index.read().values().map(|metadata| metadata.size).sum()
    }

    fn get_metadata(&self, key: &str) -> io::Result<Option<ObjectMetadata>> {
        self.check_health()?;
        Ok(self.index.read().get(key).cloned())
    }

    fn check_health(&self) -> io::Result<()> {
        if self.has_sync_failed.load(Ordering::SeqCst) {
            return Err(io::Error::other("an earlier fsync failed; restart the object store"));
        }
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory_file.sync_all().inspect_err(|_| self.has_sync_failed.store(true, Ordering::SeqCst))
    }

    fn get_path(&self, key: &str) -> PathBuf {
        self.object_directory.join(hex::encode(Sha256::digest(key)))
    }

    fn get_key_lock(&self, key: &str) -> &RwLock<()> {
        &self.key_locks[xxh3_64(key.as_bytes()) as usize % KEY_LOCK_COUNT]
    }
}
