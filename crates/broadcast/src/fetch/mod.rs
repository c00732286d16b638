//! Asking peers for a block that the trees did not bring, by its id or its place (T2, T3).
//!
//! The live places are repaired unasked. Any other block is fetched while it is [wanted](Want). The fetcher never
//! goes on to a block's parent: whoever keeps a chain reads the [`Outline`], and wants the parent too.
//!
//! | module | what it decides |
//! | --- | --- |
//! | `timing` | when to stop waiting for the trees |
//! | `round` | which shreds and headers are lacking, by the headers in the `catalogue` |
//! | `stretches` | which headers of a long chain are asked for before their ids are known |
//! | `breadth` | how much is fetched at once |
//! | `requests` | when a request is sent, and sent again |
//! | `pace` | how fast requests may go |
//! | `peers` | whom to ask |
//! | `search` | whom else to ask, if those do not send it (T5) |

mod breadth;
mod catalogue;
mod pace;
mod peers;
mod requests;
mod round;
mod search;
mod stretches;
mod timing;
mod want;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_link::beat;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::nonce::Nonce;
use kestrel_plane::{Order, Received, SetKey};
use kestrel_shred::{BlockRef, Header, SetId, SignedHeader, Slot};

use self::catalogue::{Catalogue, Step};
pub use self::catalogue::{steps_per_round, steps_per_walk};
use self::requests::{RequestKey, Requests};
pub use self::round::WINDOW;
use self::round::{REFUSALS_FOR_SKIPPED, Round, Summary};
pub use self::search::{Search, Sought};
use self::timing::Timing;
pub use self::want::{Class, Fed, MAX_VERSIONS, Outline, Plan, Trust, Want};
use crate::ingest::assembly::{Assembly, Stage};

/// Answers come in bursts, so after one packet the next round waits this long for the rest.
const ROUND_DELAY: Duration = ms(3);

/// A round is followed by a rest of this long for each block, place and set that it has visited, which is about twenty times what a
/// visit takes. A node that is short of processor time lacks many sets, and must not spend that time on looking for them.
const REST_PER_VISIT: Duration = Duration::from_micros(5);

/// A node with many blocks always has some that are out of order, and places that will stay empty. While the client waits for no
/// block, its rounds are this many long beats apart.
const BEATS_TO_A_ROUND: usize = 5;

/// Otherwise they are a beat apart for each so many open places, which only a node that is failing to keep up has.
const PLACES_TO_A_BEAT: usize = 200;

#[derive(Default)]
pub struct Fetcher {
    /// No round is needed before this, unless the client comes to wait.
    unhurried_until: Time,
    wake_at: Time,
    latest_round: Time,
    rests_until: Time,
    plan: Plan,
    feed: BTreeMap<Slot, Fed>,
    requests: Requests,
    catalogue: Catalogue,
    /// The unseen sets that the last round reached from an id of the client's. The steps of a round bound it.
    named: BTreeMap<SetId, Trust>,
    /// Those of them that the last round added, or gave more trust.
    newly_named: BTreeSet<SetId>,
}

/// The calls of the layers above.
impl Fetcher {
    /// Fetches a block after those that are wanted already, until it is [cancelled](Self::cancel). The caller
    /// bounds their number.
    pub fn want(&mut self, now: Time, want: Want) {
        match self.plan.wants.iter_mut().find(|it| it.block == want.block) {
            Some(known) => *known = Want { named_at: known.named_at.min(want.named_at), ..want },
            None => self.plan.wants.push(want),
        }
        self.hasten_round(now);
    }

    pub fn cancel(&mut self, block: BlockRef) {
        self.plan.wants.retain(|want| want.block != block);
    }

    /// Cancels all that was wanted, and wants what `plan` says from the next round on. Requests that are still
    /// needed go on undisturbed.
    pub fn replace(&mut self, plan: Plan) {
        self.plan = plan;
    }

    /// The places that the next round may ask for.
    pub fn places(&self, env: &Env) -> impl Iterator<Item = Slot> {
        let wanted = self.plan.wants.iter().map(|want| want.block.slot);
        wanted.chain(self.plan.places(env).into_iter().map(|(slot, _)| slot))
    }

    /// Says how far a follower's feed has got with those.
    pub fn set_feed(&mut self, feed: BTreeMap<Slot, Fed>) {
        self.feed = feed;
    }

    /// Says which guests a stalled request may go to.
    pub fn set_guests(&mut self, guests: impl Iterator<Item = ValidatorIndex>) {
        self.requests.search.guests = guests.collect();
    }

    /// Says which leader has built on the wanted block of each of these slots, and so should have all of it.
    pub fn set_builders(&mut self, builders: BTreeMap<Slot, ValidatorIndex>) {
        self.requests.builders = builders;
    }

    /// How many times [`WINDOW`] may be fetched at once. The layer above scales its own bounds on catching up by this.
    pub fn breadth(&self, now: Time) -> usize {
        self.requests.breadth.get(now)
    }

    /// Notes that the store has taken a set which is part of catching up.
    pub fn note_stored(&mut self, now: Time) {
        self.requests.breadth.note_stored(now);
    }

    pub fn search(&self) -> &Search {
        &self.requests.search
    }

    /// What the headers of `block` show, if all of them are known, and count with this `trust`.
    pub fn outline(
        &self,
        env: &Env,
        assembly: &Assembly,
        block: BlockRef,
        trust: Trust,
    ) -> Option<Outline> {
        self.catalogue.steps(assembly, block).try_fold(Outline::default(), |sum, (step, header)| {
            let (Step { slot, number, set }, header) = (step, header?);
            let known = assembly.find(slot, number, set);
            step.accepts(env, trust, &header).then(|| Outline {
                parent: if header.number == 0 { header.parent() } else { None },
                bytes: sum.bytes + u64::from(header.len),
                sets: sum.sets + 1,
                is_hopeless: sum.is_hopeless
                    || known.is_some_and(|it| matches!(it.stage, Stage::Invalid))
                    || self.requests.is_hopeless(RequestKey::Shreds(slot, set)),
            })
        })
    }

    /// The sets of `block`, last first, as far as the known headers lead.
    pub fn sets_of(&self, assembly: &Assembly, block: BlockRef) -> Vec<SetId> {
        self.catalogue.steps(assembly, block).map(|(step, _)| step.set).collect()
    }

    /// Whether the last header of `block` has come, and shows that the block is larger than its epoch allows,
    /// is otherwise against the coding rule, or has a signer who does not lead its slot.
    pub fn is_outside_rule(&self, env: &Env, block: BlockRef) -> bool {
        let last = self.catalogue.get(block.id.into());
        last.is_some_and(|it| {
            !Trust::Asked.is_within_rule(env, it) || !Trust::Asked.admits(env, it)
        })
    }

    /// Whether several peers have said that they do not have `block`.
    pub fn is_refused(&self, BlockRef { slot, id }: BlockRef) -> bool {
        let keys = [RequestKey::Headers(slot, id.into()), RequestKey::Shreds(slot, id.into())];
        keys.into_iter().any(|key| self.requests.refusals(key) >= REFUSALS_FOR_SKIPPED)
    }
}

/// Rounds, and the answers to their requests.
impl Fetcher {
    pub fn wake_at(&self) -> Time {
        self.wake_at.max(self.rests_until).max(self.unhurried_until)
    }

    /// Runs one round: finds what is lacking, most important first, and sends the requests that are due. Returns the orders
    /// by which the shards expect the answers.
    pub fn tick(&mut self, env: &Env, out: &mut Outputs, assembly: &Assembly) -> Vec<Order> {
        self.wake_at = self.plan.renew_at.take().unwrap_or(Time::NEVER);
        if !env.cluster.settings().repair {
            return Vec::new();
        }
        self.requests.begin_round(env, &out.law);
        let timing = Timing { env, assembly, feed: &self.feed, is_following: out.is_following() };
        let round = Round::new(timing, out, &self.plan, &self.catalogue, &mut self.requests);
        let Summary { wake_at, named, visited, orders } = round.run();
        self.requests.pace.end_round();
        self.wake_at = self.wake_at.min(wake_at).max(env.now + ROUND_DELAY);
        self.latest_round = env.now;
        let is_awaited = |it: &Want| it.trust >= Trust::Backed || it.class == Class::Bulk;
        let beats = match self.plan.wants.iter().any(is_awaited) {
            _ if !beat::is_long(env.beat) => 0,
            true => self.plan.places.as_ref().map_or(0, Vec::len) / PLACES_TO_A_BEAT,
            false => BEATS_TO_A_ROUND,
        };
        self.unhurried_until = env.now + env.beat * beats.min(BEATS_TO_A_ROUND) as u32;
        // A longer rest leaves some of the pace unused, which is right only while repair has to give way.
        let rest = (REST_PER_VISIT * visited as u32).min(pace::BURST);
        self.rests_until = env.now + rest.div_f64(out.law.slow_start(env.now).sqrt());
        let before = std::mem::replace(&mut self.named, named);
        let newly_named = self.named.iter().filter(|&(set, it)| before.get(set) < Some(it));
        self.newly_named = newly_named.map(|(&set, _)| set).collect();
        orders
    }

    /// How an id from the client vouches for this unseen set. It is [`Trust::Hearsay`] if none does.
    pub fn trust(&self, set: SetId) -> Trust {
        self.named.get(&set).copied().unwrap_or_default()
    }

    /// Takes the sets whose [trust](Self::trust) the last round has raised.
    pub fn take_newly_named(&mut self) -> BTreeSet<SetId> {
        std::mem::take(&mut self.newly_named)
    }

    /// The wall clock has stepped. A slot that was overdue by the old clock may be only just beginning, so the
    /// requests for whatever blocks such slots have are dropped, and made again if they are still due.
    pub fn follow_clock(&mut self, now: Time) {
        self.requests.forget_tails();
        self.schedule_round(now);
    }

    /// Schedules a round for the near future, because something has changed.
    pub fn schedule_round(&mut self, now: Time) {
        self.wake_at = self.wake_at.min(now + ROUND_DELAY);
    }

    /// Schedules a round for as soon as the last one allows, because the client waits.
    pub fn hasten_round(&mut self, now: Time) {
        self.unhurried_until = now;
        self.wake_at = self.wake_at.min(now.max(self.latest_round + ROUND_DELAY));
    }

    /// Whether there is an open request for the shreds of this set.
    pub fn is_fetching(&self, header: &SignedHeader) -> bool {
        self.requests.is_open(RequestKey::Shreds(header.slot, header.id()))
    }

    /// Whether this set is being fetched although the node has so many `versions` of it.
    pub fn needs(&self, header: &SignedHeader, versions: usize) -> bool {
        let trust = self.requests.trust(RequestKey::Shreds(header.slot, header.id()));
        trust > Trust::Hearsay && versions < trust.most_versions()
    }

    /// Whether a shred with this header could be the answer to an open request.
    pub fn expects(&self, header: &SignedHeader) -> bool {
        self.is_fetching(header) || (header.last && self.asks_for_tail(header.slot))
    }

    pub fn asks_for_tail(&self, slot: Slot) -> bool {
        self.requests.asks_for_tail(slot)
    }

    /// Notes that `from` has given the tail of `slot`, which this node had. Returns whether that shows the
    /// block to have been sent.
    pub fn got_known_tail(&mut self, env: &Env, from: ValidatorIndex, slot: Slot) -> bool {
        self.requests.got_known_tail(env, from, slot)
    }

    /// Notes useful shreds that a peer sent in answer to a request.
    pub fn got_shreds(&mut self, env: &Env, out: &Outputs, received: &Received) {
        let &Received { from, set: SetKey { slot, id, .. }, useful, .. } = received;
        if !out.is_usual(env, from) {
            self.requests.search.note_source(env.now, from);
        }
        match self.requests.got(env, from, RequestKey::Shreds(slot, id), useful) {
            Some(due) => self.wake_at = self.wake_at.min(due),
            None => {
                self.requests.got(env, from, RequestKey::Tail(slot), useful);
                self.schedule_round(env.now);
            }
        }
    }

    /// Notes that a set needs no more shreds.
    pub fn got_set(&mut self, env: &Env, header: &SignedHeader) {
        if self.is_fetching(header) {
            self.requests.met(env.now, RequestKey::Shreds(header.slot, header.id()));
            self.schedule_round(env.now);
        }
    }

    /// Adds the headers that `from` sent to the catalogue, if they were asked for.
    pub fn got_headers(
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
            Some(key) => _ = self.requests.got(env, from, key, 1),
            None if self.is_lacking(headers.first()) => {}
            None => return Err(DropReason::Unsolicited),
        }
        self.catalogue.add(env, headers);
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
                && self.catalogue.get(id).is_none()
        })
    }

    /// Notes that `from` has refused the request with this nonce.
    pub fn got_nothing(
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

    /// Notes that `from` has forgotten the slot that it was asked about.
    pub fn got_forgotten(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        nonce: Nonce,
    ) -> Result<(), DropReason> {
        let key = self.requests.asked(from, nonce).ok_or(DropReason::Unsolicited)?;
        self.requests.search.note_forgotten(now, key.slot());
        Ok(())
    }

    /// Notes a round trip to `peer` that a status request measured, for choosing whom to ask.
    pub fn timed(&mut self, peer: ValidatorIndex, round_trip: Duration) {
        self.requests.peers.answered(peer, round_trip);
    }

    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.requests.forget_peer(peer);
    }
}
