//! The note by which a key has signed nothing in a cluster that has no record.
//!
//! It is a [`Record`] whose first word is `none`. The other lines name the clusters for which it no longer holds. Each makes it a
//! new file, so that no backup of it holds either.

use std::path::Path;

use anyhow::{Context, Result};
use kestrel_node::{Origin, Record};
use kestrel_shred::ClusterId;

use super::files::{SharedRecord, name};

/// What the note says of one cluster.
#[derive(PartialEq, Eq)]
pub(super) enum Word {
    Unused,
    /// The key may have signed there, or there is no note.
    Unknown,
    /// The note is a copy, or is damaged.
    Copied,
}

pub(super) struct UnusedNote(SharedRecord);

impl UnusedNote {
    /// The note in a key's directory of records.
    pub(super) fn within(dir: &Path) -> Self {
        Self(SharedRecord(dir.join("other-clusters")))
    }

    pub(super) fn path(&self) -> &Path {
        &self.0.0
    }

    pub(super) fn create(&self) -> Result<()> {
        // Release 0.3.0 reads this only if nothing follows the stamp, so the seal needs a line of its own.
        self.write("none\nexcept in these clusters:")
    }

    pub(super) fn word_on(&self, cluster: ClusterId) -> Result<Word> {
        Ok(self.read(cluster)?.0)
    }

    /// Durably ends the word that the key has signed nothing in `cluster`.
    pub(super) fn withdraw(&self, cluster: ClusterId) -> Result<()> {
        if self.word_on(cluster)? != Word::Unused {
            return Ok(());
        }
        // The signer of another cluster may be doing the same.
        let _lock = self.0.lock()?;
        match self.read(cluster)? {
            (Word::Unused, text) => self.write(&format!("{text}\n{cluster}")),
            _ => Ok(()),
        }
    }

    /// Also returns the note's text.
    fn read(&self, cluster: ClusterId) -> Result<(Word, String)> {
        let found = Record::read_at(self.path()).with_context(|| name(self.path()))?;
        let Some(Record { text, origin }) = found else {
            return Ok((Word::Unknown, String::new()));
        };
        let word = match origin {
            Origin::Written if text.contains(&cluster.to_string()) => Word::Unknown,
            Origin::Written => Word::Unused,
            _ => Word::Copied,
        };
        Ok((word, text))
    }

    fn write(&self, text: &str) -> Result<()> {
        Record::replace(self.path(), text).map(drop).with_context(|| name(self.path()))
    }
}
