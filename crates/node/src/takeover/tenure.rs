//! Whether this host is the validator, by the latest term that it knows.

use std::sync::Arc;

use kestrel_protocol::{Instructions, NodeKeys, Term, Time};
use kestrel_shred::Slot;

use super::{HostKeys, TakeoverError, old_records};
use crate::config::Config;

/// A bid that is used within this many milliseconds is confirmed without a wait, which would only slow a failover.
const FRESH_FOR_MS: u64 = 250;

pub(crate) struct Tenure {
    pub(crate) host: Arc<HostKeys>,
    term: Option<Term>,
    /// Whether the host is the validator while it knows no term.
    is_first: bool,
}

impl Tenure {
    /// Goes by what the data folder has `stored`, unless that is about another validator.
    pub(crate) fn open(config: &Config, host: HostKeys, stored: &Instructions) -> Self {
        let validator = host.validator.key;
        let stored = Some(stored).filter(|it| it.term_of.is_none_or(|of| of == validator));
        let is_first = host.spare_key().is_none()
            && !stored.is_some_and(|it| it.has_seen_takeover)
            && !old_records::show_takeover(config, validator);
        Self { host: host.into(), term: stored.and_then(|it| it.term), is_first }
    }

    pub(crate) fn term(&self) -> Option<Term> {
        self.term
    }

    pub(crate) fn is_validator(&self) -> bool {
        self.term.map_or(self.is_first, |it| it.holder == self.host.name())
    }

    /// The keys under which the node is to run.
    pub(crate) fn keys(&self) -> NodeKeys {
        if self.is_validator() { self.host.validator.clone() } else { self.host.standing_by() }
    }

    /// The term that this host would begin at `wall_time`. Its number is that time, so that it also follows the terms
    /// which the host has missed or forgotten.
    pub(crate) fn bid(&self, wall_time: Time, floor: Slot) -> Term {
        let next = self.term.map_or(1, |it| it.number.saturating_add(1));
        Term { number: next.max(wall_time.0 / 1_000_000), holder: self.host.name(), floor }
    }

    /// Whether the `bid` was made so long ago that another host may well have taken over since.
    pub(crate) fn is_held_up(bid: Term, wall_time: Time) -> bool {
        (wall_time.0 / 1_000_000).saturating_sub(bid.number) > FRESH_FOR_MS
    }

    /// Goes by `term`, unless a later one is known.
    pub(crate) fn enter(&mut self, term: Term) -> Result<(), TakeoverError> {
        let is_later = |it: &Term| (it.number, it.holder != term.holder) > (term.number, false);
        if let Some(later) = self.term.filter(is_later) {
            return Err(TakeoverError::Overtaken(later));
        }
        self.term = Some(term);
        Ok(())
    }
}
