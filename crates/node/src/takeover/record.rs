//! A host's record of the latest term that it knows, which is kept outside its data folder.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::PathBuf;

use kestrel_protocol::{Term, TermNotes, Time};
use kestrel_shred::{PublicKey, Slot};

use super::TakeoverError;
use crate::config::Config;
use crate::files::{random, sync_name};
use crate::stamp::{replace_stamped, stamp_of};

/// No more than this is read of a record.
const MAX_BYTES: u64 = 1024;

/// What a host remembers of takeovers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Memory {
    /// Names an unbroken memory. A host that may have missed or forgotten a term draws another, which voids its tickets.
    pub(super) id: u64,
    pub(super) term: Option<Term>,
    /// Whether a later term may have begun, so that the host stands by even if `term` names it.
    pub(super) is_in_doubt: bool,
    /// Whether that is because it has heard a host of a later term, which no signer can refute.
    pub(super) has_given_way: bool,
    /// The wall time at which the host learned of `term`, if it knows that.
    pub(super) learned_at: Option<Time>,
}

impl Memory {
    pub(super) fn new(term: Option<Term>, is_in_doubt: bool) -> Self {
        Self {
            id: u64::from_le_bytes(random()).max(1),
            term,
            is_in_doubt,
            has_given_way: false,
            learned_at: None,
        }
    }

    /// Whether it shows any takeover, and so must not be lost.
    pub(super) fn shows_takeover(&self) -> bool {
        self.term.is_some() || self.is_in_doubt
    }

    pub(super) fn notes(&self) -> TermNotes {
        TermNotes { has_given_way: self.has_given_way, learned_at: self.learned_at.map(|it| it.0) }
    }

    /// What is left of it once a host of a later term has been heard.
    pub(super) fn given_way(self) -> Self {
        Self { has_given_way: true, learned_at: self.learned_at, ..Self::new(self.term, true) }
    }

    /// Adds what only `trace` knows of the same term.
    pub(super) fn with_notes_of(self, trace: Trace) -> Self {
        let name = |term: Option<Term>| term.map(|it| (it.number, it.holder));
        if name(self.term) != name(trace.term) {
            return self;
        }
        let both =
            Self { learned_at: self.learned_at.or(trace.notes.learned_at.map(Time)), ..self };
        if trace.notes.has_given_way && !self.has_given_way { both.given_way() } else { both }
    }

    fn to_text(self, stamp: &str) -> String {
        let Self { id, term, is_in_doubt, has_given_way, learned_at } = self;
        let given_way = if has_given_way { "given-way\n" } else { "" };
        let learned = learned_at.map(|at| format!("learned-at {}\n", at.0)).unwrap_or_default();
        let term = term.map(|it| format!("{} {} {}", it.number, it.holder, it.floor.0));
        let term = term.as_deref().unwrap_or("none");
        format!("stamp {stamp}\nid {id}\nin-doubt {is_in_doubt}\n{learned}{given_way}term {term}\n")
    }

    fn parse(text: &str) -> Option<(Self, &str)> {
        let words = Vec::from_iter(text.strip_suffix('\n')?.split_whitespace());
        let ["stamp", stamp, "id", id, "in-doubt", doubt, ref rest @ ..] = words[..] else {
            return None;
        };
        let term = match *rest {
            [.., "term", "none"] => None,
            [.., "term", number, holder, floor] => Some(Term {
                number: number.parse().ok()?,
                holder: holder.parse().ok()?,
                floor: Slot(floor.parse().ok()?),
            }),
            _ => return None,
        };
        let learned_at = match *rest {
            ["learned-at", at, ..] => Some(Time(at.parse().ok()?)),
            _ => None,
        };
        Some((
            Self {
                id: id.parse().ok()?,
                term,
                is_in_doubt: doubt.parse().ok()?,
                has_given_way: rest.contains(&"given-way"),
                learned_at,
            },
            stamp,
        ))
    }
}

/// What a host's data folder, or a former directory of terms, shows of takeovers.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Trace {
    pub(crate) term: Option<Term>,
    /// Whether the host stands by unless its record has as much. Without a `term`, a successor has been heard.
    pub(crate) needs_record: bool,
    pub(crate) notes: TermNotes,
}

/// The file that holds a [`Memory`]. A test rig that has no real disk has none.
#[derive(Clone)]
pub(super) struct Record(Option<PathBuf>);

impl Record {
    pub(super) fn of(config: &Config, validator: PublicKey) -> Self {
        Self::within(config.records_dir().as_ref(), config, validator)
    }

    /// A first host's second copy, beside its data folder, which is still found if its `terms_dir` changes.
    pub(super) fn mirror(config: &Config, validator: PublicKey) -> Self {
        let is_needed = config.spare_key.is_none() && config.terms_dir.is_some();
        let dir =
            config.folder().ok().filter(|_| is_needed).map(|it| it.with_added_extension("terms"));
        Self::within(dir.as_ref(), config, validator)
    }

    pub(super) fn is_kept(&self) -> bool {
        self.0.is_some()
    }

    fn within(dir: Option<&PathBuf>, config: &Config, validator: PublicKey) -> Self {
        Self(dir.map(|it| it.join(format!("{}-{validator}", config.cluster.id()))))
    }

    /// The latest takeover in a first host's former directories. Any has replaced that host, whoever recorded it.
    pub(super) fn former_trace(config: &Config, validator: PublicKey) -> Option<Trace> {
        let dirs = config.former_terms_dirs.iter().filter(|_| config.spare_key.is_none());
        let all =
            dirs.filter_map(|it| Some(Self::within(Some(it), config, validator).read().ok()??.0));
        let latest =
            all.filter(Memory::shows_takeover).max_by_key(|it| it.term.map(|it| it.number));
        latest.map(|it| Trace { term: it.term, needs_record: true, notes: it.notes() })
    }

    /// What a host knows as it starts, if it has found this `trace`; `None` if the record is unreadable.
    /// It is in doubt unless its record is the very file that it last wrote and has missed nothing, or there is no trace
    /// of any takeover. If the term needs no record, as after an upgrade, the data folder's word counts.
    pub(super) fn recall(&self, trace: Trace) -> Option<Memory> {
        let number = |term: Option<Term>| term.map(|it| it.number);
        let kept = match self.read() {
            Ok(Some((kept, true))) => kept,
            Ok(Some((copy, false))) => Memory {
                has_given_way: copy.has_given_way,
                learned_at: copy.learned_at,
                ..Memory::new(copy.term, copy.shows_takeover())
            },
            Ok(None) => Memory::new(None, false),
            Err(error) => {
                tracing::warn!(%error, path = ?self.0, "the record of terms cannot be read");
                return None;
            }
        };
        let is_behind = number(kept.term) < number(trace.term)
            || (trace.needs_record && !kept.shows_takeover());
        let is_in_doubt = trace.needs_record || kept.is_in_doubt;
        Some(if is_behind { Memory::new(trace.term, is_in_doubt) } else { kept })
    }

    /// The memory, and whether the file is the one that was written.
    fn read(&self) -> io::Result<Option<(Memory, bool)>> {
        let is_absent =
            |it: &io::Error| matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory);
        let file = match self.0.as_ref().map(File::open) {
            Some(Err(error)) if is_absent(&error) => return Ok(None),
            Some(opened) => opened?,
            None => return Ok(None),
        };
        let text = io::read_to_string((&file).take(MAX_BYTES))?;
        let (memory, stamp) = Memory::parse(&text).ok_or(ErrorKind::InvalidData)?;
        Ok(Some((memory, stamp == stamp_of(&file)?)))
    }

    pub(super) fn write(&self, memory: Memory) -> Result<(), TakeoverError> {
        let Some((path, dir)) = self.0.as_ref().and_then(|it| Some((it, it.parent()?))) else {
            return Ok(());
        };
        let write = || {
            if !path.exists() {
                fs::create_dir_all(dir).and_then(|()| sync_name(dir))?;
            }
            replace_stamped(path, |stamp| memory.to_text(stamp)).map(drop)
        };
        write()
            .map_err(|error| TakeoverError::Record(format!("{}: {error}", dir.display())))
            .inspect_err(|error| tracing::warn!("{error}"))
    }
}
