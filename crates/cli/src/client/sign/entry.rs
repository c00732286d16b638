//! What a signer's record says.
//!
//! The first line has the highest slot signed, or `none`, and then the stamp of a [`Record`]. A line
//! without one is the operator's word, unless it is padded as earlier releases did.
//! In the record that a key's signers share, earlier releases went on with the latest takeover. Those lines are kept.
//!
//! ```text
//! 125 98c14b-18d8e7c4a1f3b202
//! term 2 HOLDER
//! ```

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use kestrel_node::{Origin, Record};
use kestrel_shred::{PublicKey, Slot};

/// The length of a record of a release that wrote no stamps.
const UNSTAMPED_BYTES: u64 = 21;

pub(super) const REMEDY: &str = "write one line there, with the highest slot that the key may have signed, \
                      or `none` if it has never signed";

/// What the shared record holds once the key has signed inside a node.
pub(super) const IN_A_NODE: &str = "in a node\n";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Entry {
    pub(super) highest: Option<Slot>,
    /// The number and holder of the term that an earlier release has noted. It may be all that shows a host to be replaced.
    pub(super) term: Option<(u64, PublicKey)>,
}

/// Who has written a record's file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Author {
    Signer,
    Operator,
    /// A program that copies or restores files.
    Copier,
    /// A signer of a release that wrote no stamps, or else a program that has copied its file.
    EarlierRelease,
}

impl Entry {
    pub(super) fn read(file: &File, path: &Path) -> Result<(Self, Author)> {
        let path = path.display();
        let mut start = [0; IN_A_NODE.len()];
        ensure!(
            file.read_exact_at(&mut start, 0).is_err() || start != IN_A_NODE.as_bytes(),
            "{path} says that the key has been used in a node: {REMEDY}"
        );
        let Record { text, origin } = Record::read(file).with_context(|| path.to_string())?;
        // A line that was written before its file was made has been restored, with its time. But if that
        // write was the file's last change, nothing has set its time, and it is the clock that has gone back.
        let found = file.metadata()?;
        let times = found.modified().ok().zip(found.created().ok());
        let is_set = (found.mtime(), found.mtime_nsec()) != (found.ctime(), found.ctime_nsec());
        let is_older = is_set && times.is_some_and(|(written, made)| written < made);
        let is_padded = found.len() == UNSTAMPED_BYTES && !text.contains('\n');
        let author = match origin {
            Origin::Written => Some(Author::Signer),
            Origin::Copied => Some(Author::Copier),
            Origin::Unstamped if is_older => Some(Author::Copier),
            Origin::Unstamped if is_padded => Some(Author::EarlierRelease),
            Origin::Unstamped => Some(Author::Operator),
            Origin::Damaged => None,
        };
        Self::parse(&text)
            .zip(author)
            .with_context(|| format!("the record {path} is empty, cut short or garbled: {REMEDY}"))
    }

    fn parse(text: &str) -> Option<Self> {
        let mut lines = text.lines().map(str::trim);
        let slot = lines.next()?;
        let highest = if slot == "none" { None } else { Some(Slot(slot.parse().ok()?)) };
        let mut entry = Self { highest, ..Self::default() };
        for line in lines {
            match line {
                "served" | "hearsay" => {}
                _ => entry.term = Some(parse_term(line.strip_prefix("term ")?)?),
            }
        }
        Some(entry)
    }

    pub(super) fn to_text(self) -> String {
        // By the second line, a signer of an earlier release that still runs gives the holder no new right.
        let term = self.term.map(|(number, holder)| format!("term {number} {holder}\nhearsay\n"));
        let highest = self.highest.map_or("none".into(), |slot| slot.0.to_string());
        format!("{highest}\n{}", term.unwrap_or_default())
    }
}

pub(super) fn parse_term(words: &str) -> Option<(u64, PublicKey)> {
    let (number, holder) = words.trim().split_once(' ')?;
    number.parse().ok().zip(holder.parse().ok())
}
