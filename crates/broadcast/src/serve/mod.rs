//! Answering peers' requests, within budgets (T4). What is not in memory is passed up as [`Asked`].
//!
//! Answers go only to the address that the validator set gives for the authenticated asker, and only
//! a few do until the asker has shown that it is there. Each peer has its own budget, and all peers
//! together get a quarter of the link, so serving never starves relaying. Listed followers share a
//! budget of their own, and all other guests a third. Each is served only while those before it ask for little (F7).

mod asked;
mod rates;

use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::cluster::guests::Precedence;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::io::run::Run;
use kestrel_link::rate_limiter::{Rate, RateLimiter};
use kestrel_link::time::ms;
use kestrel_link::wire::message::{ANY_SET, Message, Request};
use kestrel_link::wire::nonce::Nonce;
use kestrel_link::wire::packet::{Body, MAX_DATAGRAM_BYTES, Route};
use kestrel_shred::{Header, Shred, SignedHeader, Slot};
use rustc_hash::FxHashMap;

pub(crate) use self::asked::HEADERS_PER_ANSWER;
use self::asked::Wanted;
pub use self::asked::{Asked, BlockSource, Reply, Ticket};
use self::rates::{Rates, equal_share};
use crate::held::Held;
use crate::ingest::assembly::Assembly;
use crate::relay::maps::RelayMaps;

/// How far all peers together, and each one, may be ahead of their [`Rates`].
const BURST: Duration = ms(60);
const PEER_BURST: Duration = ms(250);

/// A peer is a *light user* until it has been served this many bytes beyond an equal share of the
/// common rate.
const LIGHT_BYTES: usize = 512 << 10;

/// Reading and coding a set is charged as at least `READ_COST` bytes sent. Every request, even one
/// that is refused, is also charged as `REQUEST_COST` bytes.
const READ_COST: usize = 32 << 10;
const REQUEST_COST: usize = 2 << 10;

/// A request for shreds that is put off because the archive is busy costs only this. Peers that catch up
/// repeat thousands of those a second, which at the full price would leave no budget for real answers.
const PUT_OFF_COST: usize = 4 << 10;

/// The most queries that may wait for the store. Comparisons of late shreds may take only half of
/// these places, and so cannot shut out requests.
const MAX_OPEN_QUERIES: usize = 512;

/// A guest's query is taken only while fewer than this many wait, which bounds how long guests can delay
/// a member's.
const MAX_OPEN_QUERIES_FOR_GUESTS: usize = MAX_OPEN_QUERIES / 8;

/// The store answers in order, so this bounds how long one peer's requests can delay another's,
/// however slow the disk is.
pub(crate) const MAX_OPEN_QUERIES_PER_PEER: usize = 64;

/// An answer to `Request::Headers` reads one file for each slot that it covers. It covers at most
/// this many slots, and each after the first is charged as `HEADER_READ_COST` bytes sent.
pub(crate) const SLOTS_PER_ANSWER: usize = 64;
const HEADER_READ_COST: usize = 4 << 10;

/// The reads that all open queries together may make beyond one each. When these are taken, an
/// answer to `Request::Headers` covers fewer slots, so the asker is slowed down and never shut out.
const MAX_EXTRA_READS: usize = 128;

/// Each peer may have twenty of its late shreds a second compared with the store. The burst allows
/// one for every set of the largest block.
const COMPARISON_COST: Duration = ms(50);
const COMPARISON_BURST: Duration = ms(13_000);

/// How many of the sets that were compared are remembered for each peer.
const REMEMBERED_COMPARISONS: usize = 8;

/// Where and as what such a set is remembered. A header that is shown must not keep its own half from being compared.
fn comparison_mark(header: &SignedHeader, is_shown: bool) -> (usize, u64) {
    let mark = u64::from_le_bytes(header.id().0.as_chunks().0[0]);
    (usize::from(header.number) % REMEMBERED_COMPARISONS, mark ^ u64::from(is_shown))
}

/// Relay maps are needed at once, so they are sent whatever else is being served, and have a budget
/// of their own. An honest peer asks for at most 50 a second.
const RELAY_MAP_COST: Duration = ms(10);
const RELAY_MAP_BURST: Duration = ms(200);

/// A member asks for the tail of a block whose leader is late or has paused, since it cannot tell that from
/// loss. An answer must not overtake the trees when they go on, so none is given for this long after they have.
pub(crate) const TREES_REACH_ALL: Duration = ms(400);

/// A peer is asked back for its proofs about as often as it can honestly poll.
const ASKING_BACK_COST: Duration = ms(400);

/// The budgets for one peer.
#[derive(Default)]
struct Asker {
    relay_maps: RateLimiter,
    /// Only a guest is held to this. It is apart from `spent`, or refused requests would keep a
    /// guest that catches up from being served.
    short_answers: RateLimiter,
    spent: RateLimiter,
    /// What the peer has been served as a light user, which drains at an equal share of the common
    /// rate.
    favoured: RateLimiter,
    comparisons: RateLimiter,
    asked_back: RateLimiter,
    /// The peer's queries that the store has not answered yet.
    open_queries: usize,
    /// The sets from this peer that were last compared with the store, by the first bytes of their
    /// ids. Further shreds of those sets are not compared again until the next sweep.
    compared: [u64; REMEMBERED_COMPARISONS],
}

impl Asker {
    /// The part of [`LIGHT_BYTES`] that the peer has used.
    fn light_use(&self, env: &Env) -> f64 {
        self.favoured.backlog(env.now).div_duration_f64(equal_share(env).time_for(LIGHT_BYTES))
    }
}

/// The peers that share a budget, in the order in which they are served.
#[derive(Clone, Copy)]
enum Class {
    Members,
    Listed,
    OtherGuests,
}

impl Class {
    fn of(out: &Outputs, peer: ValidatorIndex) -> Self {
        match out.guests().precedence(peer) {
            Precedence::Member => Self::Members,
            Precedence::Greeted | Precedence::Listed => Self::Listed,
            Precedence::Validator | Precedence::Stranger => Self::OtherGuests,
        }
    }

    /// How many places the class may fill. The last quarter of the guests' is kept for listed followers.
    fn limit(self, for_members: usize, for_guests: usize) -> usize {
        [for_members, for_guests, for_guests * 3 / 4][self as usize]
    }
}

/// What the server looks at to answer a request without the store.
pub struct Servable<'a> {
    pub assembly: &'a Assembly,
    /// If the request is for a set that is still short, those of its verified shreds that the asker lacks.
    pub lent: Option<Vec<Shred>>,
    pub held: &'a Held,
    pub relay_maps: &'a RelayMaps,
}

#[derive(Default)]
pub struct Server {
    /// The peers that have asked lately; at most one entry for each validator.
    askers: FxHashMap<ValidatorIndex, Asker>,
    /// By [`Class`].
    spent: [RateLimiter; 3],
    /// The common rate that the law allowed when that was last looked at. What is owed is paid sooner once it rises.
    rate: Rate,
    open_queries: usize,
    /// The reads that the open queries may make beyond one each.
    extra_reads: usize,
}

impl Server {
    /// Answers a request from memory, or passes it up. A [`Request::Status`] is only charged, since it is about the chain.
    pub(crate) fn handle_request(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        Servable { assembly, lent, held: blocks, relay_maps }: Servable,
        peer: ValidatorIndex,
        nonce: Nonce,
        request: Request,
    ) -> Result<Option<Asked>, DropReason> {
        let asker = self.askers.entry(peer).or_default();
        // Even refusals cost something to send, so a peer that is far over its budget gets no
        // answer. On a slow link a guest's short answers must also leave room for the feeds.
        let admit = |budget: &mut RateLimiter, rate: Rate| {
            budget.admit(env.now, rate.time_for(REQUEST_COST), 2 * PEER_BURST)
        };
        let rates = match request {
            Request::Shreds { slot, .. } | Request::Headers { slot, .. }
                if blocks.is_forgotten(slot) =>
            {
                Rates::history(env)
            }
            _ => Rates::recent(env),
        };
        if (peer.is_guest() && !admit(&mut asker.short_answers, rates.common))
            || !admit(&mut asker.spent, rates.peer)
        {
            return Err(DropReason::OverBudget);
        }
        let has_outlasted_trees = |slot| {
            let is_on_its_way = env.now < assembly.fed_by_tree(slot) + TREES_REACH_ALL;
            blocks.may_have(slot) && (peer.is_guest() || !is_on_its_way)
        };
        let (slot, wanted, bytes, extra_reads) = match request {
            Request::Shreds { slot, set, held, count } => {
                // A set that this node is fetching again may be whole in its client's store.
                if let Some(lacking) = lent.filter(|it| !it.is_empty() || !blocks.may_have(slot)) {
                    return self.share(env, out, peer, nonce, lacking).map(|()| None);
                }
                let bytes = usize::from(count) * MAX_DATAGRAM_BYTES;
                (slot, Wanted::Shreds { set, held, count }, bytes, 0)
            }
            Request::Headers { slot, set: ANY_SET, oldest }
                if oldest == slot
                    && !blocks.is_forgotten(slot)
                    && env.cluster.signer(slot).and_then(|it| env.cluster.index_of(it))
                        == Some(peer) =>
            {
                return self.answer_leader(env, out, blocks, peer, (nonce, slot));
            }
            Request::Headers { slot, set, oldest } => {
                let most = Class::of(out, peer).limit(MAX_EXTRA_READS, MAX_EXTRA_READS / 2);
                let allowed = most.saturating_sub(self.extra_reads).min(SLOTS_PER_ANSWER - 1);
                let earlier = slot.0.saturating_sub(oldest.0) / u64::from(env.lanes());
                let extra = earlier.min(allowed as u64) as usize;
                let bytes = HEADERS_PER_ANSWER * Header::BYTES + extra * HEADER_READ_COST;
                let wanted = match set {
                    ANY_SET => Wanted::Stretch { lanes: env.lanes(), oldest },
                    _ => Wanted::Headers { set, oldest },
                };
                (slot, wanted, bytes, extra)
            }
            Request::Tail(slot) if blocks.is_forgotten(slot) || has_outlasted_trees(slot) => {
                (slot, Wanted::Tail, MAX_DATAGRAM_BYTES, 0)
            }
            Request::AnyTail(first, offsets)
                if let Some(slot) = (0..=u8::MAX)
                    .filter(|&offset| offsets.contains(offset))
                    .filter_map(|offset| first.0.checked_add(offset.into()).map(Slot))
                    .find(|&it| !blocks.in_slot(it).is_empty() && has_outlasted_trees(it)) =>
            {
                (slot, Wanted::Tail, MAX_DATAGRAM_BYTES, 0)
            }
            Request::Tail(_) | Request::AnyTail(..) => {
                out.send_message(env, peer, &Message::Nothing(nonce));
                return Ok(None);
            }
            Request::RelayMap(slot, number) => {
                if !asker.relay_maps.admit(env.now, RELAY_MAP_COST, RELAY_MAP_BURST) {
                    return Err(DropReason::OverBudget);
                }
                let parts = relay_maps.parts(slot, number).cloned().map(Message::RelayMap);
                let answers = Vec::from_iter(parts);
                let nothing = answers.is_empty().then_some(Message::Nothing(nonce));
                answers.iter().chain(&nothing).for_each(|it| out.send_message(env, peer, it));
                return Ok(None);
            }
            Request::Status { .. } => return Ok(None),
        };
        let ticket = (self.admit_read_at(env, out, peer, rates, bytes, extra_reads))
            .inspect_err(|_| out.send_message(env, peer, &Message::Nothing(nonce)))?;
        Ok(Some(Asked { ticket, slot, nonce, wanted, rates }))
    }

    /// Tells the leader of `slot` which of its blocks is whole here. One without a ledger asks that several times for
    /// each block, so it pays only for what is read.
    fn answer_leader(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        blocks: &Held,
        peer: ValidatorIndex,
        (nonce, slot): (Nonce, Slot),
    ) -> Result<Option<Asked>, DropReason> {
        let Some(len) = blocks.in_slot(slot).iter().map(|it| it.len as usize).max() else {
            out.send_message(env, peer, &Message::Nothing(nonce));
            return Ok(None);
        };
        let bytes = HEADER_READ_COST + env.cluster.settings().coding.sets(len) * Header::BYTES;
        let (rates, wanted) =
            (Rates::recent(env), Wanted::Stretch { lanes: env.lanes(), oldest: slot });
        self.has_room_for_query(out, peer).then_some(()).ok_or(DropReason::OverBudget)?;
        self.charge(env, out, peer, rates, bytes)?;
        Ok(Some(Asked { ticket: self.issue(out, peer, 0), slot, nonce, wanted, rates }))
    }

    /// Answers with shreds of a set that this node has not rebuilt either. When the trees leave
    /// every node a little short, the nodes have enough shreds between them, although only the
    /// leader has the whole set.
    fn share(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        peer: ValidatorIndex,
        nonce: Nonce,
        shreds: Vec<Shred>,
    ) -> Result<(), DropReason> {
        let charged =
            self.charge(env, out, peer, Rates::recent(env), shreds.len() * MAX_DATAGRAM_BYTES);
        if charged.is_err() || shreds.is_empty() {
            out.send_message(env, peer, &Message::Nothing(nonce));
        } else {
            for shred in shreds {
                out.send(env, peer, Body::Shred(Route::Repair, shred));
            }
        }
        charged
    }

    /// Whether the budgets allow `peer` another read.
    pub fn may_read(&mut self, env: &Env, out: &Outputs, peer: ValidatorIndex) -> bool {
        self.has_room_for_query(out, peer) && self.has_budget(env, out, peer)
    }

    /// Allows a read whose answer is at most `bytes` long, if the budgets do.
    pub fn admit_read(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        peer: ValidatorIndex,
        bytes: usize,
        extra_reads: usize,
    ) -> Result<Ticket, DropReason> {
        self.admit_read_at(env, out, peer, Rates::recent(env), bytes, extra_reads)
    }

    fn admit_read_at(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        peer: ValidatorIndex,
        rates: Rates,
        bytes: usize,
        extra_reads: usize,
    ) -> Result<Ticket, DropReason> {
        self.has_room_for_query(out, peer).then_some(()).ok_or(DropReason::OverBudget)?;
        self.charge(env, out, peer, rates, bytes.max(READ_COST))?;
        Ok(self.issue(out, peer, extra_reads))
    }

    fn has_room_for_query(&self, out: &Outputs, peer: ValidatorIndex) -> bool {
        let peers_queries = self.askers.get(&peer).map_or(0, |asker| asker.open_queries);
        let most = Class::of(out, peer).limit(MAX_OPEN_QUERIES, MAX_OPEN_QUERIES_FOR_GUESTS);
        self.open_queries < most && peers_queries < MAX_OPEN_QUERIES_PER_PEER
    }

    /// Whether neither the peer's budget nor the common budget is spent.
    fn has_budget(&mut self, env: &Env, out: &Outputs, peer: ValidatorIndex) -> bool {
        let rise = self.rate.change_to(out.law.for_repair(Rates::recent(env).common));
        self.spent.iter_mut().for_each(|it| it.speed_up(env.now, rise));
        let asker = self.askers.entry(peer).or_default();
        // The second half of the common burst is kept for light users, so that heavy users cannot
        // shut them out. The less a peer has used, the further into that half it may go. A heavy
        // user becomes barely light whenever its share has drained a little, and a few such users
        // would otherwise fill the reserved half.
        let burst = BURST.mul_f64(1.0 - asker.light_use(env).min(1.0) / 2.0);
        let class = Class::of(out, peer) as usize;
        let must_yield = self.spent[..class].iter().any(|it| it.backlog(env.now) > BURST / 4);
        let common = &self.spent[class];
        !must_yield
            && asker.spent.backlog(env.now) <= PEER_BURST
            && common.backlog(env.now) <= burst
    }

    /// Charges `bytes` to the peer's budget and to the common budget, unless either is spent.
    fn charge(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        peer: ValidatorIndex,
        rates: Rates,
        bytes: usize,
    ) -> Result<(), DropReason> {
        self.has_budget(env, out, peer).then_some(()).ok_or(DropReason::OverBudget)?;
        let asker = self.askers.entry(peer).or_default();
        if asker.light_use(env) < 1.0 {
            asker.favoured.charge(env.now, equal_share(env).time_for(bytes));
        }
        asker.spent.charge(env.now, rates.peer.time_for(bytes));
        let common = &mut self.spent[Class::of(out, peer) as usize];
        common.charge(env.now, out.law.for_repair(rates.common).time_for(bytes));
        out.count(Counter::RepairsServed);
        Ok(())
    }

    /// Allows a search of the store for a version that conflicts with a `header` from `peer`. It `is_shown` if it came
    /// without a shred.
    pub fn admit_comparison(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        peer: ValidatorIndex,
        header: &SignedHeader,
        is_shown: bool,
    ) -> Option<Ticket> {
        let asker = self.askers.entry(peer).or_default();
        let (place, mark) = comparison_mark(header, is_shown);
        let last = &mut asker.compared[place];
        let most = Class::of(out, peer).limit(MAX_OPEN_QUERIES / 2, MAX_OPEN_QUERIES_FOR_GUESTS);
        if *last != mark
            && self.open_queries < most
            && asker.comparisons.admit(env.now, COMPARISON_COST, COMPARISON_BURST)
        {
            *last = mark;
            return Some(self.issue(out, peer, 0));
        }
        None
    }

    /// Gives `peer` back the price of a comparison.
    pub fn refund_comparison(&mut self, peer: ValidatorIndex) {
        if let Some(asker) = self.askers.get_mut(&peer) {
            asker.comparisons.refund(COMPARISON_COST);
        }
    }

    /// Whether a comparison of this set's half has just been admitted for `peer`.
    pub fn has_compared(&self, peer: ValidatorIndex, header: &SignedHeader) -> bool {
        let (place, mark) = comparison_mark(header, false);
        self.askers.get(&peer).is_some_and(|asker| asker.compared[place] == mark)
    }

    /// Sends `peer` a shred from memory in answer to what it has shown, at the price of a comparison.
    pub fn send_evidence(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        peer: ValidatorIndex,
        shred: Shred,
    ) {
        if self.askers.entry(peer).or_default().comparisons.admit(
            env.now,
            COMPARISON_COST,
            COMPARISON_BURST,
        ) {
            out.send(env, peer, Body::Shred(Route::Evidence, shred));
        }
    }

    /// Allows a look in the store for who led the slot of a proof that `peer` has sent.
    pub fn admit_proof(
        &mut self,
        env: &Env,
        out: &Outputs,
        peer: ValidatorIndex,
    ) -> Option<Ticket> {
        let comparisons = &mut self.askers.entry(peer).or_default().comparisons;
        let is_admitted = self.open_queries < MAX_OPEN_QUERIES / 2
            && comparisons.admit(env.now, COMPARISON_COST, COMPARISON_BURST);
        is_admitted.then(|| self.issue(out, peer, 0))
    }

    /// Allows a read for something that this node sends `peer` unasked. The caller bounds their rate.
    pub fn admit_unasked(&mut self, out: &Outputs, peer: ValidatorIndex) -> Option<Ticket> {
        (self.open_queries < MAX_OPEN_QUERIES).then(|| self.issue(out, peer, 0))
    }

    /// Whether a poll from `peer` may be met with one of this node's.
    pub fn admit_asking_back(&mut self, env: &Env, peer: ValidatorIndex) -> bool {
        let asked_back = &mut self.askers.entry(peer).or_default().asked_back;
        asked_back.admit(env.now, ASKING_BACK_COST, Duration::ZERO)
    }

    fn issue(&mut self, out: &Outputs, peer: ValidatorIndex, extra_reads: usize) -> Ticket {
        self.open_queries += 1;
        self.extra_reads += extra_reads;
        assert!(self.open_queries <= MAX_OPEN_QUERIES && self.extra_reads <= MAX_EXTRA_READS);
        self.askers.entry(peer).or_default().open_queries += 1;
        Ticket { peer, precedence: out.guests().precedence(peer), extra_reads }
    }

    /// Notes that a read has ended, and returns the peer that it was for.
    pub fn take_back(&mut self, Ticket { peer, extra_reads, .. }: Ticket) -> ValidatorIndex {
        self.open_queries = self.open_queries.saturating_sub(1);
        self.extra_reads = self.extra_reads.saturating_sub(extra_reads);
        self.askers
            .entry(peer)
            .and_modify(|it| it.open_queries = it.open_queries.saturating_sub(1));
        peer
    }

    pub fn send_reply(&mut self, env: &Env, out: &mut Outputs, reply: Reply) {
        let peer = self.take_back(reply.ticket);
        if let Some((count, asker)) = reply.put_off.zip(self.askers.get_mut(&peer)) {
            let bytes = (usize::from(count) * MAX_DATAGRAM_BYTES).max(READ_COST) - PUT_OFF_COST;
            asker.spent.refund(reply.rates.peer.time_for(bytes));
            let common = &mut self.spent[Class::of(out, peer) as usize];
            common.refund(out.law.for_repair(reply.rates.common).time_for(bytes));
        }
        match reply.bodies[..] {
            // Live packets pass a run of history. A guest's packets each wait for the link to be spare.
            [Body::Shred(..), ..] if reply.rates.is_history && !peer.is_guest() => {
                out.send_run(env, peer, &Run::new(reply.bodies), true)
            }
            _ => reply.bodies.into_iter().for_each(|body| out.send(env, peer, body)),
        }
    }

    /// Whether the store is still to answer a query of `peer`.
    pub fn has_open_queries(&self, peer: ValidatorIndex) -> bool {
        self.askers.get(&peer).is_some_and(|asker| asker.open_queries > 0)
    }

    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        if let Some(asker) = self.askers.get_mut(&peer) {
            // The store will still answer the open queries. The sweep removes the entry after that.
            *asker = Asker { open_queries: asker.open_queries, ..Asker::default() };
        }
    }

    /// Forgets the peers that owe nothing to any budget.
    pub fn sweep(&mut self, env: &Env) {
        debug_assert_eq!(
            self.open_queries,
            self.askers.values().map(|it| it.open_queries).sum::<usize>()
        );
        self.askers.retain(|_, asker| {
            asker.compared = Default::default();
            let Asker { spent, favoured, comparisons, relay_maps, short_answers, .. } = *asker;
            let budgets =
                [spent, favoured, comparisons, relay_maps, short_answers, asker.asked_back];
            asker.open_queries > 0
                || budgets.iter().any(|budget| !budget.backlog(env.now).is_zero())
        });
    }
}

/// The most headers that an answer can have, if it goes back from `slot` as far as `oldest`.
pub(crate) fn most_headers(env: &Env, oldest: Slot, slot: Slot) -> usize {
    let earlier = slot.0.saturating_sub(oldest.0) / u64::from(env.lanes());
    let blocks = 1 + earlier.min(HEADERS_PER_ANSWER as u64) as usize;
    let sets = env.cluster.settings().coding.sets(env.cluster.length_limit(slot));
    (blocks * sets).min(HEADERS_PER_ANSWER)
}
