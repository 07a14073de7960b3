//! Commits that join their database's [`PageGroup`](crate::page_group::PageGroup) instead of having deltas of their own.

use pindb_protocol::CommitFlags;

use super::Session;
use crate::error::Result;

/// What a commit would add to its database's group.
#[derive(Clone, Copy, Debug, Default)]
pub struct GroupableCommit {
    /// It is 0 if the commit has changed no page.
    pub written_page_count: usize,
    /// The size of the database after the commit, if it has changed a page.
    pub page_count: u32,
    pub flags: CommitFlags,
}

impl Session {
    /// Ends the transaction, which an error has rolled back. Returns `None` if the commit is large or changes the schema.
    /// If it has changed a page, [`Self::try_add_to_group`], `prepare_commit` or `discard` must follow.
    pub fn commit_for_group(&self) -> Result<Option<GroupableCommit>> {
        let Some(transaction) = self.end_transaction()?.commit(true)? else {
            return Ok(Some(GroupableCommit::default()));
        };
        let commit = transaction.describe_for_group();
        self.ended_transaction.replace(Some(transaction));
        if commit.is_some_and(|commit| commit.written_page_count == 0) {
            self.discard();
            return Ok(Some(GroupableCommit::default()));
        }
        Ok(commit)
    }

    /// Makes the groupable commit visible, unless this returns false. `admit` runs once nothing else can prevent that.
    /// [`Database::publish_group`](crate::Database::publish_group) must precede any other kind of commit or snapshot.
    pub fn try_add_to_group(&self, admit: impl FnOnce() -> bool) -> bool {
        let mut ended = self.ended_transaction.borrow_mut();
        let Some(transaction) = &mut *ended else { return admit() };
        if !(transaction.read_base_checksums() && admit()) {
            return false;
        }
        let (version, content_version) = ended.take().expect("it was matched above").add_to_group();
        self.confirm_commit(version, content_version);
        true
    }
}
