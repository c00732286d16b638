//! What a signer's record says, and the rules by which its term changes.
//!
//! The first line has the highest slot signed, or `none`, and then the file's [stamp](kestrel_node::stamp_of). A line
//! without a stamp is the operator's word, unless it is padded as earlier releases did.
//! The record that a key's signers share goes on with their term.
//!
//! ```text
//! 125 98c14b-18d8e7c4a1f3b202
//! term 2 HOLDER
//! served
//! ```

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use kestrel_node::{Term, stamp_of};
use kestrel_shred::{PublicKey, Slot};

/// No record is this long.
const MAX_BYTES: usize = 512;

pub(super) const REMEDY: &str = "write one line there, with the highest slot that the key may have signed, \
                      or `none` if it has never signed";

/// What the shared record holds once the key has signed inside a node.
pub(super) const IN_A_NODE: &str = "in a node\n";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Entry {
    pub(super) highest: Option<Slot>,
    /// The latest term's number and holder. Before the first takeover, any host is signed for.
    pub(super) term: Option<(u64, PublicKey)>,
    /// Whether the validator of that term has had a signer on this very record, and some signer has run on it ever since.
    /// Only then can the record fence it, since a key may move while its signers are stopped. For the same reason the
    /// validator's last signer clears this when it is stopped or replaced.
    pub(super) has_served: bool,
    /// Whether the term is known only from hosts that stand by. It then bars every other host, but gives its holder
    /// no right: the handover may never have been finished, or another host may have been forced since.
    pub(super) is_hearsay: bool,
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
        let (mut bytes, path) = ([0; MAX_BYTES], path.display());
        let len = file.read_at(&mut bytes, 0).with_context(|| path.to_string())?;
        let text = str::from_utf8(&bytes[..len]).unwrap_or_default();
        ensure!(text != IN_A_NODE, "{path} says that the key has been used in a node: {REMEDY}");
        // A line that was written before its file was made has been restored, with its time. But if that
        // write was the file's last change, nothing has set its time, and it is the clock that has gone back.
        let found = file.metadata()?;
        let times = found.modified().ok().zip(found.created().ok());
        let is_set = (found.mtime(), found.mtime_nsec()) != (found.ctime(), found.ctime_nsec());
        let is_older = is_set && times.is_some_and(|(written, made)| written < made);
        Self::parse(text, &stamp_of(file)?, is_older)
            .filter(|_| len < MAX_BYTES)
            .with_context(|| format!("the record {path} is empty, cut short or garbled: {REMEDY}"))
    }

    fn parse(text: &str, stamp: &str, is_older: bool) -> Option<(Self, Author)> {
        let mut lines = text.strip_suffix('\n')?.lines().map(str::trim);
        let first = lines.next()?;
        let (slot, author) = match first.split_once(' ') {
            None if is_older => (first, Author::Copier),
            None if text == format!("{first:<20}\n") => (first, Author::EarlierRelease),
            None => (first, Author::Operator),
            Some((slot, named)) if named == stamp => (slot, Author::Signer),
            Some((slot, _)) => (slot, Author::Copier),
        };
        let highest = if slot == "none" { None } else { Some(Slot(slot.parse().ok()?)) };
        let mut entry = Self { highest, ..Self::default() };
        for line in lines {
            match line {
                "served" => entry.has_served = author == Author::Signer,
                "hearsay" => entry.is_hearsay = true,
                _ => entry.term = Some(parse_term(line.strip_prefix("term ")?)?),
            }
        }
        Some((entry, author))
    }

    fn first_line(&self, stamp: &str) -> String {
        format!("{} {stamp}", self.highest.map_or("none".into(), |slot| slot.0.to_string()))
    }

    pub(super) fn to_text(self, stamp: &str) -> String {
        let term = self.term.map(|(number, holder)| format!("term {number} {holder}\n"));
        let served = if self.has_served { "served\n" } else { "" };
        let hearsay = if self.is_hearsay { "hearsay\n" } else { "" };
        format!("{}\n{}{served}{hearsay}", self.first_line(stamp), term.unwrap_or_default())
    }

    /// The latest term, with a floor above all that has been signed by now.
    pub(super) fn latest_term(&self) -> Option<Term> {
        self.term.map(|(number, holder)| Term { number, holder, floor: self.floor() })
    }

    /// What to report to a node that knows of the term `known`. To repeat that would confirm it.
    pub(super) fn report_for(&self, known: Option<Term>) -> Option<Term> {
        self.latest_term().filter(|_| !(self.is_hearsay && self.has_term(known)))
    }

    fn has_term(&self, term: Option<Term>) -> bool {
        self.term == term.map(|it| (it.number, it.holder))
    }

    fn floor(&self) -> Slot {
        self.highest.map_or(Slot(0), Slot::next)
    }

    /// Fails if a host other than the one with this spare key has taken over.
    pub(super) fn check_host(&self, host: Option<PublicKey>) -> Result<()> {
        match self.term {
            Some((number, holder)) if Some(holder) != host => {
                bail!("the host {holder} has taken over, in term {number}")
            }
            _ => Ok(()),
        }
    }

    /// Fences every host but the holder of `claim`, unless a later term has begun or the old host is out of reach.
    pub(super) fn begin_term(&mut self, claim: Term, old_host_has_stopped: bool) -> Result<Term> {
        let (number, holder) = self.term.unwrap_or((0, claim.holder));
        let is_latest = (claim.number, claim.holder) == (number, holder);
        ensure!(
            is_latest || claim.number > number,
            "the host {holder} has taken over since, in term {number}; to take over from it, begin again"
        );
        if !is_latest || self.is_hearsay {
            ensure!(
                old_host_has_stopped || (self.has_served && claim.number - 1 == number),
                "this copy of the key cannot fence the validator, which may use another; give it a signer here, \
                 or run `kestrel take-over` with --from, or with --force if that host is off for good"
            );
            ensure!(
                old_host_has_stopped || claim.floor <= self.floor(),
                "the validator has signed a later slot than this record knows of, so its signer has another \
                 copy of the key; start this one there, or run `kestrel take-over` with --from or --force"
            );
        }
        self.enter(claim);
        self.note_served();
        Ok(self.latest_term().expect("one has just begun"))
    }

    /// Takes note of the latest term that a node knows, and of whether it is the validator.
    pub(super) fn meet_node(&mut self, term: Option<Term>, is_validator: bool) {
        if let Some(later) = term.filter(|it| it.number > self.term.map_or(0, |it| it.0)) {
            self.enter(later);
            (self.has_served, self.is_hearsay) = (false, true);
        }
        if is_validator && self.has_term(term) {
            self.note_served();
        }
    }

    /// Notes that the term's holder is the validator, and has its signer on this record.
    pub(super) fn note_served(&mut self) {
        (self.has_served, self.is_hearsay) = (true, false);
    }

    fn enter(&mut self, term: Term) {
        self.term = Some((term.number, term.holder));
        self.highest = self.highest.max(term.floor.0.checked_sub(1).map(Slot));
    }
}

pub(super) fn parse_term(words: &str) -> Option<(u64, PublicKey)> {
    let (number, holder) = words.trim().split_once(' ')?;
    number.parse().ok().zip(holder.parse().ok())
}
