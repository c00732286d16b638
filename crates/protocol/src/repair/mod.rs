//! Asking peers for what the trees did not bring (T2, T3), and answering their requests (T4).
//!
//! [`wants`] lists the blocks that are wanted by id. In each round, [`walk`] works out which shreds
//! and headers those blocks and the overdue slots lack, [`requests`] paces and retries the requests
//! for them, and [`peers`] chooses whom to ask. If those do not send them, [`search`] looks
//! further (T5). [`server`] is the other end.
//! [`status`] polls peers for their tips, which is how a node
//! learns of blocks that it missed altogether.

pub(crate) mod server;
pub(crate) mod walk;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_broadcast::ingest::assembly::Assembly;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::nonce::Nonce;
use kestrel_shred::{BlockRef, Header, SetId, SignedHeader, Slot};

use crate::repair::walk::{Cover, Holdings, Round, steps_per_round};
use kestrel_broadcast::fetch::requests::{Need, RequestKey, Requests};
use kestrel_broadcast::fetch::search::Search;
use kestrel_ledger::chain::forks::{Forks, Trace};
use kestrel_ledger::chain::trail::Trail;
use kestrel_ledger::io::actions::Outputs;
use kestrel_ledger::sync::wants::{Reason, Wants};

/// Answers come in bursts, so after one packet the next round waits this long for the rest.
const ROUND_DELAY: Duration = ms(3);

/// How long after a round that could fetch nothing the next is tried.
const SKIPPED_ROUND_DELAY: Duration = ms(100);

#[derive(Default)]
pub(crate) struct Repair {
    wake_at: Time,
    latest_round: Time,
    wants: Wants,
    requests: Requests,
    /// Headers that peers have sent. They are keyed by their hashes, so the sender need not be
    /// trusted. There are at most as many as one round can visit.
    catalogue: BTreeMap<SetId, Header>,
    /// The keys of `catalogue`, oldest first.
    catalogue_order: VecDeque<SetId>,
    /// The keys of `covered` that the last round added, or gave a stronger cover.
    newly_covered: BTreeSet<SetId>,
    /// The unseen sets whose ids the last round traced from an id that the client gave, or from the
    /// rooted chain. The steps of a round bound it.
    covered: BTreeMap<SetId, Cover>,
}

impl Repair {
    pub(crate) fn wake_at(&self) -> Time {
        self.wake_at
    }

    pub(crate) fn wants(&self) -> &Wants {
        &self.wants
    }

    pub(crate) fn search(&self) -> &Search {
        &self.requests.search
    }

    /// Says which guests a stalled request may go to.
    pub(crate) fn set_guests(&mut self, guests: impl Iterator<Item = ValidatorIndex>) {
        self.requests.search.guests = guests.collect();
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

    /// How an id that the client gave vouches for this unseen set, if one does.
    pub(crate) fn cover(&self, set: SetId) -> Option<Cover> {
        self.covered.get(&set).copied()
    }

    /// Whether the last header of `block` has come, and shows that the block is larger than its epoch allows,
    /// is otherwise against the coding rule, or has a signer who does not lead its slot.
    pub(crate) fn is_outside_rule(&self, env: &Env, block: BlockRef) -> bool {
        let last = self.catalogue.get(&block.id.into());
        let cover = Some(Cover::Asked);
        last.is_some_and(|it| {
            !Cover::is_within_rule(cover, env, it) || !Cover::admits(cover, env, it)
        })
    }

    /// The sets of `block`, last first, as far as the known headers lead.
    pub(crate) fn sets_of(&self, assembly: &Assembly, block: BlockRef) -> Vec<SetId> {
        let earlier = |&(number, set): &(Option<u16>, SetId)| {
            let known = assembly.find(block.slot, number, set).map(|known| **known.header);
            let header = known.or(self.catalogue.get(&set).copied())?;
            Some((Some(header.number.checked_sub(1)?), header.previous))
        };
        let sets = std::iter::successors(Some((None, block.id.into())), earlier);
        sets.take(u16::MAX.into()).map(|(_, set)| set).collect()
    }

    /// Takes the sets that the last round covered, and that the one before did not cover as well.
    pub(crate) fn take_newly_covered(&mut self) -> BTreeSet<SetId> {
        std::mem::take(&mut self.newly_covered)
    }

    /// Notes that the client has awaited `block`, whether or not it is held.
    pub(crate) fn note_proposal(&mut self, block: BlockRef) {
        self.wants.note_proposal(block);
    }

    /// Notes that the client is still waiting for `block`.
    pub(crate) fn wait_for(&mut self, now: Time, block: BlockRef) {
        if self.wants.wait_for(now, block) {
            self.hasten_round(now);
        }
    }

    /// The wall clock has stepped. A slot that was overdue by the old clock may be only just beginning, so the
    /// requests for whatever blocks such slots have are dropped, and made again if they are still due.
    pub(crate) fn follow_clock(&mut self, now: Time) {
        self.requests.forget_tails();
        self.schedule_round(now);
    }

    /// Schedules a round for the near future, because something has changed.
    pub(crate) fn schedule_round(&mut self, now: Time) {
        self.wake_at = self.wake_at.min(now + ROUND_DELAY);
    }

    /// Schedules a round for as soon as the last one allows, because the client waits.
    pub(crate) fn hasten_round(&mut self, now: Time) {
        self.wake_at = self.wake_at.min(now.max(self.latest_round + ROUND_DELAY));
    }

    /// Whether there is an open request for the shreds of this set.
    pub(crate) fn is_fetching(&self, header: &SignedHeader) -> bool {
        self.requests.is_open(RequestKey::Shreds(header.slot, header.id()))
    }

    /// Whether this set is being fetched although the node has so many `versions` of it.
    pub(crate) fn needs(&self, header: &SignedHeader, versions: usize) -> bool {
        let need = self.requests.need(RequestKey::Shreds(header.slot, header.id()));
        need > Need::Possible && versions < need.most_versions()
    }

    /// Whether a shred with this header could be the answer to an open request.
    pub(crate) fn expects(&self, header: &SignedHeader) -> bool {
        self.is_fetching(header) || (header.last && self.asks_for_tail(header.slot))
    }

    pub(crate) fn asks_for_tail(&self, slot: Slot) -> bool {
        self.requests.is_open(RequestKey::Tail(slot))
    }

    /// Notes that `from` has given the tail of `slot`, which this node had. Returns whether that shows the
    /// block to have been sent.
    pub(crate) fn got_known_tail(&mut self, env: &Env, from: ValidatorIndex, slot: Slot) -> bool {
        self.requests.got_known_tail(env, from, slot)
    }

    /// Notes a useful shred that `from` sent in answer to a request.
    pub(crate) fn got_shred(
        &mut self,
        env: &Env,
        out: &Outputs,
        from: ValidatorIndex,
        header: &SignedHeader,
    ) {
        if !out.is_usual(env, from) {
            self.requests.search.note_source(env.now, from);
        }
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

    /// Adds the headers that `from` sent to the catalogue, if they were asked for.
    pub(crate) fn got_headers(
        &mut self,
        env: &Env,
        out: &Outputs,
        from: ValidatorIndex,
        nonce: Nonce,
        headers: Vec<Header>,
    ) -> Result<(), DropReason> {
        if !out.is_usual(env, from) && self.is_lacking(headers.first()) {
            self.requests.search.note_source(env.now, from);
        }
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
        let excess = self.catalogue_order.len().saturating_sub(steps_per_round(env));
        for id in self.catalogue_order.drain(..excess) {
            self.catalogue.remove(&id);
        }
        assert_eq!(self.catalogue.len(), self.catalogue_order.len());
        self.schedule_round(env.now);
        Ok(())
    }

    /// Whether an answer that starts with the header `first` is still of use, although its request
    /// has timed out. Without this, peers whose round trip is longer than the timeout could never
    /// help.
    fn is_lacking(&self, first: Option<&Header>) -> bool {
        first.is_some_and(|header| {
            let id = header.id();
            self.requests.is_open(RequestKey::Headers(header.slot, id))
                && !self.catalogue.contains_key(&id)
        })
    }

    /// Notes that `from` has refused the request with this nonce.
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

    /// Notes a round trip to `peer` that a status request measured, for choosing whom to ask.
    pub(crate) fn timed(&mut self, peer: ValidatorIndex, round_trip: Duration) {
        self.requests.peers.answered(peer, round_trip);
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.requests.forget_peer(peer);
    }

    /// Skips a round, because repair is switched off.
    pub(crate) fn skip_round(&mut self, env: &Env, forks: &Forks) {
        self.wants.sweep(env, forks);
        self.wake_at = env.now + SKIPPED_ROUND_DELAY;
    }

    /// Runs one round: finds what is lacking, most important first, and sends the requests that are
    /// due.
    pub(crate) fn tick(&mut self, env: &Env, out: &mut Outputs, held: Holdings, trail: &mut Trail) {
        self.wants.sweep(env, held.forks);
        self.requests.sweep(env.now);
        let round =
            Round::new(env, out, held, &mut self.wants, &self.catalogue, &mut self.requests);
        let (wake_at, covered) = round.run(trail);
        (self.wake_at, self.latest_round) = (wake_at.max(env.now + ROUND_DELAY), env.now);
        if !held.may_fetch {
            self.wake_at = self.wake_at.min(env.now + SKIPPED_ROUND_DELAY);
        }
        if !held.may_fetch && !held.may_use_reserve {
            return self.newly_covered.clear();
        }
        let before = std::mem::replace(&mut self.covered, covered);
        let newly_covered = self.covered.iter().filter(|&(set, it)| before.get(set) < Some(it));
        self.newly_covered = newly_covered.map(|(&set, _)| set).collect();
    }
}
