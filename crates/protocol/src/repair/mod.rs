//! Asking peers for what the trees did not bring.
//!
//! Every set names the one before it, and a block's id names its last set. So repair is a *walk*
//! backwards from a known id, which asks for the shreds of each set that is not whole, and for
//! headers where it cannot see further. Walks start from wanted blocks, and from whatever is known
//! of a recent slot that is overdue. Everything that comes back is checked against an id that was
//! known beforehand, so a lying peer costs only time.
//!
//! A leader can name ancestors that do not exist, or begin a block and never finish it. So what
//! lies behind a set that nobody will give gets only the capacity that other walks leave over.

mod peers;
mod requests;
pub(crate) mod server;
pub(crate) mod status;
pub(crate) mod walk;
pub(crate) mod wants;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_shred::{BlockRef, Header, SetId, SignedHeader};

use crate::chain::forks::{Forks, Trace};
use crate::cluster::epoch::ValidatorIndex;
use crate::ingest::assembly::Assembly;
use crate::io::env::Env;
use crate::io::outcome::DropReason;
use crate::io::outputs::Outputs;
use crate::repair::requests::{RequestKey, Requests};
use crate::repair::walk::{Holdings, MAX_VERSIONS, Round};
use crate::repair::wants::{Reason, Wants};
use crate::time::{Time, ms};
use crate::wire::nonce::Nonce;

/// Headers that peers have sent, ahead of their shreds.
const CATALOGUE_SIZE: usize = 4096;

/// Answers come in bursts, so the round that follows one waits this long for the rest.
const ROUND_DELAY: Duration = ms(3);

/// How long after a skipped round the next is tried.
const SKIPPED_ROUND_DELAY: Duration = ms(100);

#[derive(Default)]
pub(crate) struct Repair {
    wake_at: Time,
    wants: Wants,
    requests: Requests,
    /// Keyed by their hashes, so whoever sent them need not be trusted.
    catalogue: BTreeMap<SetId, Header>,
    catalogue_order: VecDeque<SetId>,
    /// The unseen sets that the last round wanted for consensus or the store, which are exempt from
    /// `MAX_VERSIONS`. `STEPS_PER_ROUND` bounds it.
    exempt: BTreeSet<SetId>,
}

impl Repair {
    pub(crate) fn wake_at(&self) -> Time {
        self.wake_at
    }

    pub(crate) fn wants(&self) -> &Wants {
        &self.wants
    }

    /// Wants `block` itself. Returns whether it was not already wanted for so strong a reason.
    pub(crate) fn want(&mut self, block: BlockRef, reason: Reason) -> bool {
        self.wants.add(block, reason)
    }

    /// Wants the first block that is lacking on the way from `block` back to the root.
    pub(crate) fn want_chain(&mut self, forks: &Forks, block: BlockRef, reason: Reason) -> Trace {
        self.wants.chain(forks, block, reason)
    }

    /// Stops wanting `block`, and returns why it was wanted.
    pub(crate) fn cancel_want(&mut self, block: BlockRef) -> Option<Reason> {
        self.wants.remove(block)
    }

    /// Has a round start shortly, since something has changed.
    pub(crate) fn schedule_round(&mut self, now: Time) {
        self.wake_at = self.wake_at.min(now + ROUND_DELAY);
    }

    /// Whether this very set is being asked for.
    pub(crate) fn is_fetching(&self, header: &SignedHeader) -> bool {
        self.requests.is_open(RequestKey::Shreds(header.slot, header.id()))
    }

    /// Whether a set that is being fetched may be begun. Requests for several versions can be under
    /// way at once, so the limit on versions is applied again when the first shred arrives.
    pub(crate) fn has_room_for(&self, header: &SignedHeader, assembly: &Assembly) -> bool {
        assembly.versions(header.slot, header.number) < MAX_VERSIONS
            || self.exempt.contains(&header.id())
    }

    /// Whether a shred with this header could be the answer to an open request.
    pub(crate) fn expects(&self, header: &SignedHeader) -> bool {
        self.is_fetching(header)
            || (header.last && self.requests.is_open(RequestKey::Tail(header.slot)))
    }

    /// Notes a useful shred that `from` sent in answer.
    pub(crate) fn got_shred(&mut self, env: &Env, from: ValidatorIndex, header: &SignedHeader) {
        match self.requests.got(env, from, RequestKey::Shreds(header.slot, header.id())) {
            Some(due) => self.wake_at = self.wake_at.min(due),
            None => {
                self.requests.got(env, from, RequestKey::Tail(header.slot));
                self.schedule_round(env.now);
            }
        }
    }

    /// Notes that a set needs no more shreds.
    pub(crate) fn got_set(&mut self, env: &Env, header: &SignedHeader) {
        if self.is_fetching(header) {
            self.requests.met(RequestKey::Shreds(header.slot, header.id()));
            self.schedule_round(env.now);
        }
    }

    pub(crate) fn got_headers(
        &mut self,
        env: &Env,
        from: ValidatorIndex,
        nonce: Nonce,
        headers: Vec<Header>,
    ) -> Result<(), DropReason> {
        let key =
            self.requests.asked(from, nonce).filter(|key| matches!(key, RequestKey::Headers(..)));
        match key {
            Some(key) => _ = self.requests.got(env, from, key),
            None if self.is_lacking(headers.first()) => {}
            None => return Err(DropReason::Unsolicited),
        }
        for header in headers {
            let id = header.id();
            if self.catalogue.insert(id, header).is_none() {
                self.catalogue_order.push_back(id);
            }
        }
        let excess = self.catalogue_order.len().saturating_sub(CATALOGUE_SIZE);
        for id in self.catalogue_order.drain(..excess) {
            self.catalogue.remove(&id);
        }
        assert_eq!(self.catalogue.len(), self.catalogue_order.len());
        self.schedule_round(env.now);
        Ok(())
    }

    /// Whether an answer that starts with `first` is still of use, though its request has timed
    /// out. Without this, peers that are further away than the timeout could never help.
    fn is_lacking(&self, first: Option<&Header>) -> bool {
        first.is_some_and(|header| {
            let id = header.id();
            self.requests.is_open(RequestKey::Headers(header.slot, id))
                && !self.catalogue.contains_key(&id)
        })
    }

    pub(crate) fn got_nothing(
        &mut self,
        env: &Env,
        from: ValidatorIndex,
        nonce: Nonce,
    ) -> Result<(), DropReason> {
        let key = self.requests.asked(from, nonce);
        let due = key.and_then(|key| self.requests.refused(env, from, key));
        self.wake_at =
            self.wake_at.min(due.ok_or(DropReason::Unsolicited)?.max(env.now + ROUND_DELAY));
        Ok(())
    }

    /// Notes a round trip that was measured for another purpose.
    pub(crate) fn timed(&mut self, peer: ValidatorIndex, round_trip: Duration) {
        self.requests.peers.answered(peer, round_trip);
    }

    /// Skips a round, since repair is off or the disk could not take what it would bring.
    pub(crate) fn skip_round(&mut self, now: Time, forks: &Forks) {
        self.wants.sweep(now, forks);
        self.wake_at = now + SKIPPED_ROUND_DELAY;
    }

    /// One round: finds what is lacking, most important first, and asks for what is due.
    pub(crate) fn tick(&mut self, env: &Env, out: &mut Outputs, held: Holdings) {
        self.wants.sweep(env.now, held.forks);
        self.requests.sweep(env.now);
        let round = Round::new(env, out, held, &self.wants, &self.catalogue, &mut self.requests);
        let (wake_at, exempt) = round.run();
        (self.wake_at, self.exempt) = (wake_at.max(env.now + ROUND_DELAY), exempt);
    }
}
