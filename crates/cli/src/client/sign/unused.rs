//! The note by which a key has signed nothing in a cluster that has no record.
//!
//! Its first line is a record's, with a stamp. The others name the clusters for which it no longer holds. Each makes it a
//! new file, so that no backup of it holds either.

use std::fs::File;
use std::io;
use std::path::Path;

use anyhow::{Context, Result};
use kestrel_node::{replace_stamped, stamp_of};
use kestrel_shred::ClusterId;

use super::files::{SharedRecord, if_found, name};

/// What the note says of one cluster.
#[derive(PartialEq, Eq)]
pub(super) enum Word {
    Unused,
    /// The key may have signed there, or there is no note.
    Unknown,
    /// The note is a copy.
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
        self.write("")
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
            (Word::Unused, used) => self.write(&format!("{used}{cluster}\n")),
            _ => Ok(()),
        }
    }

    /// Also returns the lines after the first.
    fn read(&self, cluster: ClusterId) -> Result<(Word, String)> {
        let read = |file: File| Ok((stamp_of(&file)?, io::read_to_string(file)?));
        let found = if_found(File::open(self.path()).and_then(read));
        let Some((stamp, text)) = found.with_context(|| name(self.path()))? else {
            return Ok((Word::Unknown, String::new()));
        };
        Ok(match text.strip_prefix(&format!("none {stamp}\n")) {
            Some(used) if used.contains(&cluster.to_string()) => (Word::Unknown, used.into()),
            Some(used) => (Word::Unused, used.into()),
            None => (Word::Copied, String::new()),
        })
    }

    fn write(&self, used: &str) -> Result<()> {
        let written = replace_stamped(self.path(), |stamp| format!("none {stamp}\n{used}"));
        written.map(drop).with_context(|| name(self.path()))
    }
}
