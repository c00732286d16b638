//! Which of a validator's hosts its signers sign for, on disk.
//!
//! The file lies beside the record that the signers of a key file share. It has one line, with the number of the
//! latest term and its holder's spare key. It is absent until the first takeover, and any host is signed for then.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use kestrel_node::sync_name;
use kestrel_shred::PublicKey;

pub(super) struct Fence(PathBuf);

impl Fence {
    pub(super) fn beside(shared_record: &Path) -> Self {
        Self(shared_record.with_added_extension("term"))
    }

    /// The latest term's number and holder. Another signer may change them at any time, so they are never kept.
    pub(super) fn read(&self) -> Result<Option<(u64, PublicKey)>> {
        let line = match fs::read(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            line => line.with_context(|| self.0.display().to_string())?,
        };
        let words = str::from_utf8(&line).ok().and_then(|it| it.trim().split_once(' '));
        let term = words.and_then(|(number, holder)| number.parse().ok().zip(holder.parse().ok()));
        term.map(Some).with_context(|| {
            format!(
                "{} is garbled: write one line there, with the term's number and its holder, as \
                 `kestrel status` shows them at the validator",
                self.0.display()
            )
        })
    }

    /// Fails if a host other than the one with this spare key has taken over.
    pub(super) fn check(&self, host: Option<PublicKey>) -> Result<()> {
        match self.read()? {
            Some((number, holder)) if Some(holder) != host => {
                bail!("the host {holder} has taken over, in term {number}")
            }
            _ => Ok(()),
        }
    }

    /// Replaces the term, durably and all or nothing. The caller holds the shared record's lock.
    pub(super) fn write(&self, number: u64, holder: PublicKey) -> Result<()> {
        let scratch = self.0.with_added_extension("new");
        let write = || {
            let mut file = File::create(&scratch)?;
            writeln!(file, "{number} {holder}").and_then(|()| file.sync_all())?;
            fs::rename(&scratch, &self.0).and_then(|()| sync_name(&self.0))
        };
        write().with_context(|| self.0.display().to_string())
    }
}
