//! Whether this host is the validator, and every decision that changes that.
//!
//! A decision has effect at once, and is recorded in the background. Nobody is told of it before it is durable, so a host
//! that forgets a handover has no successor, and one that forgets its own term merely stands by.

use std::sync::Arc;

use kestrel_protocol::{NodeKeys, Term, TermNotes, Time};
use kestrel_shred::Slot;

use super::record::{Memory, Record, Trace};
use super::writer::Writer;
use super::{Claim, HostKeys, TakeoverError};
use crate::config::Config;
use crate::error::Error;
use crate::reply::{Replier, Reply};

/// On whose word a host enters a term.
#[derive(Clone, Copy)]
pub(crate) enum Warrant {
    /// The host's own, which is enough only to ask the signer.
    Bid,
    /// The signer that the hosts share has it as its latest.
    Signer,
    /// The same, but the signer says so unasked. It knows nothing of a host that signs with another copy of the key.
    Report,
    /// The old host has handed over to the memory with this id, or the operator says that no other host signs.
    Memory(u64),
    /// Nobody's, which is enough only for the host that is the validator in that term already.
    Held,
}

pub(crate) struct Tenure {
    pub(crate) host: Arc<HostKeys>,
    writer: Writer,
    memory: Memory,
    was_saved: bool,
    /// The monotonic time at which this process entered its term, or started.
    since: Time,
    /// The slot after the highest in which this process has seen a block of the validator.
    seen_floor: Slot,
    /// The number of the signer's latest term, if that names this host and is news to it. Its bid is for that very term.
    offered: Option<u64>,
}

impl Tenure {
    /// `logged` is what the data folder shows.
    pub(crate) fn open(config: &Config, host: HostKeys, logged: Trace, now: Time) -> Self {
        let record = Record::of(config, host.validator.key);
        let former =
            logged.term.is_none().then(|| Record::former_trace(config, host.validator.key));
        let trace = former.flatten().unwrap_or(logged);
        let recalled = record.recall(trace).map(|it| it.with_notes_of(trace));
        let memory = recalled.unwrap_or_else(|| Memory::new(trace.term, true).with_notes_of(trace));
        // A record that cannot be read now may be readable at the next start, and so is left alone.
        // A failure to write is logged, and the data folder still has the term.
        let was_saved = recalled.is_some_and(|it| it.shows_takeover() && record.write(it).is_ok());
        let mirror = Record::mirror(config, host.validator.key);
        let needs_mirror = recalled.is_some_and(|it| it.shows_takeover()) && mirror.is_kept();
        let mut writer = Writer::new(record, mirror);
        if needs_mirror {
            writer.write(memory, Reply::new().0);
        }
        Self {
            host: host.into(),
            memory,
            writer,
            was_saved,
            since: now,
            seen_floor: Slot(0),
            offered: None,
        }
    }

    /// Whether the term with which this process started was written to the record.
    pub(crate) fn is_saved(&self) -> bool {
        self.was_saved
    }

    pub(crate) fn term(&self) -> Option<Term> {
        self.memory.term
    }

    pub(crate) fn notes(&self) -> TermNotes {
        self.memory.notes()
    }

    fn number(&self) -> u64 {
        self.term().map_or(0, |it| it.number)
    }

    fn is_named(&self) -> bool {
        self.term().map(|it| it.holder) == self.host.spare_key()
    }

    pub(crate) fn knows(&self, term: Term) -> bool {
        self.term().is_some_and(|it| (it.number, it.holder) == (term.number, term.holder))
    }

    pub(crate) fn is_validator(&self) -> bool {
        self.is_named() && !self.memory.is_in_doubt
    }

    /// The keys under which the node is to run.
    pub(crate) fn keys(&self) -> NodeKeys {
        if self.is_validator() { self.host.validator.clone() } else { self.host.standing_by() }
    }

    /// What to tell the operator of a host that stands by although it knows of no successor.
    pub(crate) fn warning(&self) -> Option<String> {
        if let Some(number) = self.offered {
            return Some(format!(
                "this host stands by, although its signer names it for term {number}, since it has no record \
                 of having taken over; unless another host is the validator, run `kestrel take-over`"
            ));
        }
        let spare =
            self.host.spare_key().map_or("restart it with a `spare_key_file`, and ", |_| "");
        (self.is_named() && self.memory.is_in_doubt).then(|| {
            format!(
                "this host was the validator, but stands by, since it has heard of a later term, or its record \
                 of terms is lost or a copy; unless its signer confirms the term, {spare}run `kestrel take-over`, \
                 with --from if another host is the validator, or with --force if none is"
            )
        })
    }

    fn remember(&mut self, memory: Memory) {
        self.memory = memory;
        self.save(Reply::new().0);
    }

    /// Answers once all decisions so far are durable.
    pub(crate) fn save(&mut self, reply: Replier<()>) {
        self.writer.write(self.memory, reply);
    }

    /// Notes that the validator has signed `slot`. A bid tells the signer, whose record is stale if it lacks that.
    pub(crate) fn witness(&mut self, slot: Slot) {
        self.seen_floor = self.seen_floor.max(slot.next());
    }

    pub(crate) fn bid(&self, made_at: Time) -> Result<Claim, TakeoverError> {
        let holder = self.host.spare_key().ok_or(TakeoverError::NoSpareKey)?;
        let (seen, process) = (self.number(), self.host.process);
        let number = seen.saturating_add((!self.is_validator()).into());
        let number = number.max(self.offered.unwrap_or(0));
        let memory = self.memory.id;
        let term = Term { number, holder, floor: self.seen_floor };
        let seen_at = self.memory.learned_at.unwrap_or(Time::NEVER);
        Ok(Claim { term, seen, seen_at, made_at, memory, process, is_handed_over: false })
    }

    /// Begins a term for the spare that has made `bid` at the monotonic time `made_at`, or repeats the answer that
    /// began it. `floor` is the slot from which on the key has signed nothing.
    pub(crate) fn hand_over(
        &mut self,
        bid: Claim,
        made_at: Time,
        wall_time: Time,
        floor: Result<Slot, Error>,
    ) -> Result<Claim, Error> {
        if !self.is_validator() {
            let is_owed = |it: &Term| it.holder == bid.term.holder && bid.seen <= it.number;
            let term = self.term().filter(is_owed).ok_or(TakeoverError::StandsBy)?;
            return Ok(Claim { term, process: 0, is_handed_over: true, ..bid });
        }
        // A host that is forced numbers its term after the last that it knows, so a higher one may be older.
        if bid.seen > self.number() && Some(bid.seen_at) >= self.memory.learned_at {
            return Err(TakeoverError::Outdated(bid.seen).into());
        }
        // Without a signer, nothing tells a spare of the terms of others. So only its age shows that a bid is stale.
        if let Some(known) = self.term().filter(|it| bid.seen < it.number && made_at < self.since) {
            return Err(TakeoverError::Overtaken(known).into());
        }
        let floor = floor?;
        let number = self.number().max(bid.seen).saturating_add(1).max(bid.term.number);
        let term = Term { number, floor, ..bid.term };
        self.remember(Memory { term: Some(term), learned_at: Some(wall_time), ..self.memory });
        Ok(Claim { term, is_handed_over: true, ..bid })
    }

    /// Fails unless this host may go by `term`. Of two terms with one number, the signer's counts.
    pub(crate) fn check(&self, term: Term, warrant: Warrant) -> Result<(), TakeoverError> {
        let wins_tie = self.knows(term) || matches!(warrant, Warrant::Signer | Warrant::Report);
        match (self.term(), warrant) {
            (Some(known), _) if (term.number, wins_tie) <= (known.number, false) => {
                Err(TakeoverError::Overtaken(known))
            }
            // A signer that knew the later term would have reported it.
            (_, Warrant::Bid) if self.memory.has_given_way => Err(TakeoverError::Signer(
                "it has not told of the later term that this node has heard, so it cannot fence that host; \
                 if it is connected, run `kestrel take-over` with --from, or with --force if that host is \
                 off for good"
                    .into(),
            )),
            (_, Warrant::Memory(0)) => Err(TakeoverError::SpareKeepsNoRecord),
            (_, Warrant::Memory(id)) if id != self.memory.id => Err(TakeoverError::Lapsed),
            (_, Warrant::Held) if !(self.knows(term) && self.is_validator()) => {
                Err(TakeoverError::Interrupted)
            }
            _ => Ok(()),
        }
    }

    /// Goes by `term` from `now` on, and returns whether that changes anything.
    pub(crate) fn enter(
        &mut self,
        (now, wall_time): (Time, Time),
        term: Term,
        warrant: Warrant,
    ) -> Result<bool, TakeoverError> {
        self.check(term, warrant)?;
        let before = self.memory;
        let is_unasked = matches!(warrant, Warrant::Report) && self.must_ask_for(term);
        self.offered = (is_unasked && !self.knows(term)).then_some(term.number);
        if is_unasked || (self.knows(term) && !before.is_in_doubt) {
            return Ok(false);
        }
        // A term that is only confirmed has not begun now.
        let learned_at = if self.knows(term) { before.learned_at } else { Some(wall_time) };
        self.remember(Memory {
            term: Some(term),
            is_in_doubt: false,
            has_given_way: false,
            learned_at,
            ..before
        });
        self.since = now;
        Ok(true)
    }

    /// Whether `term` names this host, and another may have been forced since: this one has heard that, or may never have
    /// finished its takeover. Only a takeover then makes it the validator.
    fn must_ask_for(&self, term: Term) -> bool {
        Some(term.holder) == self.host.spare_key()
            && !self.is_validator()
            && (!self.knows(term) || self.memory.has_given_way)
    }

    /// Stands by, also after a restart, since a host of a later term has been heard.
    pub(crate) fn give_way(&mut self) {
        // If this fails it is logged, and the next process goes by the data folder.
        self.remember(self.memory.given_way());
    }
}
