//! A node with no ledger: the link, the broadcast, and the latest blocks in memory.

mod budget;
mod delivered;
mod event;
mod evidence;
mod memory;
mod witnesses;

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_link::agreement::Agreement;
use kestrel_link::cluster::epoch::{EpochSpec, ValidatorIndex};
use kestrel_link::cluster::opening::OpenError;
use kestrel_link::cluster::{BadCluster, Cluster};
use kestrel_link::io::outcome::DropReason;
use kestrel_link::time::{Time, WallOffset, ms};
use kestrel_link::votes::VoteError;
use kestrel_link::wire::class::Width;
use kestrel_link::wire::greeting::{Greeting, GreetingStep};
use kestrel_link::wire::message::{Message, Request};
use kestrel_link::wire::nonce::Nonce;
use kestrel_link::wire::vote::Topic;
use kestrel_link::{Identity, Link};
use kestrel_shred::{
    BlockInfo, BlockRef, EquivocationProof, PublicKey, Set, Shred, SignRequest, Slot,
    VerifiedHeader,
};

use self::budget::Budget;
pub use self::event::{Event, FetchError};
use self::evidence::RecentEvidence;
pub use self::memory::Excerpt;
use self::memory::Memory;
use crate::booking::file::{KeeperResult, KeeperTask};
use crate::broadcast::Broadcast;
use crate::evidence::{is_long_over, is_recent};
use crate::fetch::{Class, Trust, Want};
use crate::in_order::InOrder;
use crate::ingest::assembly::Regather;
use crate::leader::errors::{PublishError, SignerFault};
use crate::output::Output;
use crate::serve::{Asked, Reply};
use crate::tree::compute::TreeCompute;
use crate::{Delivery, Remote, Reports, Stepping};

/// The most blocks that are fetched at once.
const MAX_FETCHES: usize = 1024;

/// One member that broadcasts, relays and delivers blocks, and knows nothing of chains, roots or disks.
///
/// After each input, drain [`poll`](Self::poll) and the link's packets and votes, and call [`tick`](Self::tick) again by
/// [`next_deadline`](Self::next_deadline).
pub struct Standalone {
    link: Link,
    broadcast: Broadcast,
    memory: Memory,
    in_order: InOrder,
    budget: Budget,
    evidence: RecentEvidence,
    agreement: Agreement,
    fetching: BTreeSet<BlockRef>,
    /// The parents of the latest [`MAX_FETCHES`] blocks that had to be asked for. The trees will not bring those either.
    overdue: VecDeque<BlockRef>,
    /// The blocks that have left memory while their slots were recent. They still count as held, or the trees
    /// could deliver them again.
    evicted: Vec<BlockRef>,
    /// The slots in memory that have been reported as invalid.
    invalid: BTreeSet<Slot>,
    /// The latest place in which another leader's block has come without repair. It shows that the clock was right then.
    confirmed: Slot,
    events: VecDeque<Event>,
}

impl Standalone {
    /// A node that keeps the latest `memory_bytes` of whole blocks. The blocks that are still arriving come on top of that.
    pub fn new(
        cluster: Arc<Cluster>,
        identity: Identity,
        compute: Arc<dyn TreeCompute>,
        now: Time,
        memory_bytes: usize,
    ) -> Self {
        let mut link = Link::new(cluster, identity, compute.clone(), now);
        // Without a disk, a first start cannot be told from a restart.
        link.note_earlier_process();
        Self {
            broadcast: Broadcast::new(&link, compute),
            link,
            memory: Memory::new(memory_bytes),
            in_order: InOrder::default(),
            budget: Budget::default(),
            evidence: RecentEvidence::default(),
            agreement: Agreement::default(),
            fetching: BTreeSet::new(),
            overdue: VecDeque::new(),
            evicted: Vec::new(),
            invalid: BTreeSet::new(),
            confirmed: Slot(0),
            events: VecDeque::new(),
        }
    }

    /// The lowest layer, which has the cluster and the counters.
    pub fn link(&self) -> &Link {
        &self.link
    }

    /// The same, to take its packets and votes.
    pub fn link_mut(&mut self) -> &mut Link {
        &mut self.link
    }

    /// The broadcast, which knows of the signer, the peers and the network's capacity.
    pub fn broadcast(&self) -> &Broadcast {
        &self.broadcast
    }

    /// What the peers have shown of how they are set up.
    pub fn agreement(&self) -> &Agreement {
        &self.agreement
    }

    /// The next event.
    pub fn poll(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Takes datagrams from the network. The more at once, the less each costs.
    pub fn receive_datagrams(&mut self, now: Time, datagrams: &[&[u8]]) {
        self.at(now, |broadcast, link| broadcast.receive_datagrams(link, datagrams));
    }

    /// Takes a datagram that [`Greeting::parse`] has accepted. A transport has no guests, so only a member's move counts.
    pub fn receive_greeting(&mut self, now: Time, greeting: Greeting) {
        self.at(now, |_, link| match greeting.step {
            GreetingStep::Move => link.receive_move(&greeting),
            _ => link.out.count_outcome(Err(DropReason::GuestRefused)),
        });
    }

    /// See [`Broadcast::split`].
    pub fn split(&mut self, width: Width, send_themselves: bool) -> Vec<Remote> {
        self.broadcast.split(&mut self.link, width, send_themselves)
    }

    /// See [`Broadcast::merge`].
    pub fn merge(&mut self, now: Time, shards: Vec<Remote>) {
        self.at(now, |broadcast, link| broadcast.merge(link, shards));
    }

    /// See [`Broadcast::split_in_place`].
    pub fn split_in_place(&mut self, how: Stepping) {
        self.broadcast.split_in_place(&mut self.link, how);
    }

    /// See [`Broadcast::take_deliveries`].
    pub fn take_deliveries(&mut self, deliver: impl FnMut(usize, Vec<Delivery>)) {
        self.broadcast.take_deliveries(&mut self.link, deliver);
        self.take_outputs();
    }

    /// See [`Broadcast::hear`].
    pub fn hear(&mut self, now: Time, reports: Reports) {
        self.at(now, |broadcast, link| broadcast.hear(link, reports));
    }

    /// When [`tick`](Self::tick) is next needed.
    pub fn next_deadline(&self) -> Time {
        self.broadcast.next_deadline(&self.link).min(self.broadcast.holders.next_deadline())
    }

    /// Does whatever has become due. Calling it early is harmless.
    pub fn tick(&mut self, now: Time) {
        let is_sweep = now >= self.broadcast.sweep_at();
        self.at(now, |broadcast, link| {
            broadcast.tick(link);
            broadcast.holders.tick(link);
        });
        for slot in self.budget.enforce(&self.link, &mut self.broadcast, &self.fetching) {
            self.memory.discard(slot, |_| true);
        }
        if is_sweep {
            self.sweep(now);
        }
    }

    /// See [`Broadcast::set_wall_offset`].
    pub fn set_wall_offset(&mut self, now: Time, wall: WallOffset) {
        self.broadcast.set_wall_offset(&mut self.link, now, wall);
        self.take_outputs();
    }

    /// Takes the time of a call that has none of its own, or that only reads.
    pub fn follow_time(&mut self, now: Time) {
        self.at(now, |_, _| ());
    }

    /// Puts a validator set in force, or extends a known one.
    pub fn add_epoch(&mut self, now: Time, spec: EpochSpec) -> Result<(), BadCluster> {
        self.at(now, |broadcast, link| {
            let mut known = Cluster::clone(link.cluster());
            if !known.schedule().is_opened_by_client()
                && known.schedule().running_slot(now) <= Some(spec.last_slot)
            {
                // Only a fast clock can have had this epoch forgotten.
                known = known.recalling_epochs_from(spec.first_slot);
            }
            if spec.first_slot >= known.kept_from() {
                let cluster = known.with_epoch(spec.clone())?;
                if let Some(gained) = link.cluster().gained_by(&spec) {
                    broadcast.enter_epoch(link, cluster, gained.clone());
                    follow_leaders(broadcast, link, gained);
                }
            }
            Ok(())
        })
    }

    /// Starts `slot` at this node, and names its leader. Repeating a call changes nothing.
    pub fn open_slot(&mut self, now: Time, slot: Slot, leader: PublicKey) -> Result<(), OpenError> {
        self.at(now, |broadcast, link| {
            broadcast.open_slot(link, slot, leader)?;
            follow_leaders(broadcast, link, slot..=slot);
            Ok(())
        })
        .inspect(|()| self.evidence.note_opening(slot, leader))
    }

    /// See [`Link::send_vote`].
    pub fn send_vote(
        &mut self,
        now: Time,
        to: Option<PublicKey>,
        topic: Topic,
        bytes: Bytes,
    ) -> Result<(), VoteError> {
        self.at(now, |_, link| link.send_vote(to, topic, bytes))
    }

    /// See [`Broadcast::allow_signing_from`]. With no disk, only this floor and the clock keep a restarted node from signing a slot again.
    pub fn allow_signing_from(&mut self, lowest: Slot) {
        self.broadcast.allow_signing_from(&self.link, lowest);
        self.take_outputs();
    }

    /// See [`Broadcast::expect_slot`].
    pub fn expect_slot(&mut self, now: Time, slot: Slot) -> Result<(), PublishError> {
        self.at(now, |broadcast, link| broadcast.expect_slot(link, slot))
    }

    /// See [`Broadcast::draw_references_from`].
    pub fn draw_references_from(&mut self, source: fn() -> u64) {
        self.broadcast.draw_references_from(source);
    }

    /// See [`Broadcast::give_back`].
    pub fn give_back(&mut self, unused: kestrel_link::wire::keeping::Entries) {
        self.broadcast.give_back(unused);
    }

    /// See [`Broadcast::poll_keeper_task`].
    pub fn poll_keeper_task(&mut self) -> Option<KeeperTask> {
        self.broadcast.poll_keeper_task()
    }

    /// Takes the result of that task.
    pub fn end_keeper_task(&mut self, now: Time, result: KeeperResult) {
        self.at(now, |broadcast, link| broadcast.end_keeper_task(link, result));
    }

    /// See [`Broadcast::begin`].
    pub fn begin_block(
        &mut self,
        now: Time,
        slot: Slot,
        parent: Option<BlockRef>,
    ) -> Result<(), PublishError> {
        self.at(now, |broadcast, link| broadcast.begin(link, slot, parent))
    }

    /// See [`Broadcast::serve_first`].
    pub fn serve_first(
        &mut self,
        now: Time,
        slot: Slot,
        keys: &[PublicKey],
    ) -> Result<(), PublishError> {
        self.at(now, |broadcast, link| broadcast.serve_first(link, slot, keys))
    }

    /// See [`Broadcast::state_size`].
    pub fn state_size(&mut self, now: Time, slot: Slot, len: usize) -> Result<(), PublishError> {
        self.at(now, |broadcast, link| broadcast.state_size(link, slot, len))
    }

    /// See [`Broadcast::append`].
    pub fn append_block(
        &mut self,
        now: Time,
        slot: Slot,
        bytes: Bytes,
    ) -> Result<(), PublishError> {
        self.at(now, |broadcast, link| broadcast.append(link, slot, bytes)).map(|()| self.tick(now))
    }

    /// See [`Broadcast::finish`].
    pub fn finish_block(&mut self, now: Time, slot: Slot) -> Result<(), PublishError> {
        self.at(now, |broadcast, link| broadcast.finish(link, slot)).map(|()| self.tick(now))
    }

    /// See [`Broadcast::abort`].
    pub fn abort_block(&mut self, slot: Slot) {
        self.broadcast.abort(slot);
    }

    /// Finds out whether a peer has all of a block that was [sent](Event::Sent). [`Event::Reached`] or [`Event::Failed`]
    /// follows within about 3 s and twice the time that the network needs for the block, unless peers are still repairing it.
    pub fn seek_holder(&mut self, now: Time, block: BlockRef) {
        let largest = self.link.env.cluster.max_block_bytes(block.slot) as u64;
        let len = self.block(block).map_or(largest, |(info, _)| info.len.into());
        self.at(now, |broadcast, link| {
            let capacity = broadcast.capacity_bytes_per_second(link, now).max(1);
            broadcast.holders.seek(link, block, ms(1000 * len / capacity));
            broadcast.holders.tick(link);
        });
    }

    /// Answers an [`Event::Sign`].
    pub fn handle_signature(
        &mut self,
        now: Time,
        request: &SignRequest,
        answer: Result<VerifiedHeader, SignerFault>,
    ) {
        if self.at(now, |broadcast, link| broadcast.signed(link, request, answer)) {
            self.tick(now);
        }
    }

    /// Answers an [`Event::Asked`].
    pub fn send_reply(&mut self, now: Time, reply: Reply) {
        self.at(now, |broadcast, link| {
            broadcast.server.send_reply(&link.env, &mut link.out, reply)
        });
    }

    /// A whole block and its sets in order, if it is in memory.
    pub fn block(&self, block: BlockRef) -> Option<(BlockInfo, Vec<Set>)> {
        self.memory.block(block)
    }

    /// What the whole blocks in memory take.
    pub fn memory_bytes(&self) -> usize {
        self.memory.bytes()
    }

    /// Asks peers for one block of any slot, until it is complete or [cancelled](Self::cancel). It does nothing for a
    /// block that is [in memory](Self::block).
    pub fn fetch(&mut self, now: Time, block: BlockRef) -> Result<(), FetchError> {
        if !block.is_consistent() {
            return Err(FetchError::WrongSlot(block));
        } else if self.fetching.contains(&block) || self.block(block).is_some() {
            return Ok(());
        } else if self.fetching.len() == MAX_FETCHES {
            return Err(FetchError::TooMany(MAX_FETCHES));
        }
        self.fetching.insert(block);
        self.collect_evicted_sets_again(block.slot);
        let want = Want::new(block, Trust::Asked, Class::Live, now);
        self.broadcast
            .fetcher
            .want(now, Want { is_overdue: self.overdue.contains(&block), ..want });
        Ok(())
    }

    /// Stops fetching `block`.
    pub fn cancel(&mut self, block: BlockRef) {
        self.fetching.remove(&block);
        self.broadcast.fetcher.cancel(block);
    }
}

impl Standalone {
    /// Gives the broadcast one input, and deals with what comes of it.
    fn at<T>(&mut self, now: Time, input: impl FnOnce(&mut Broadcast, &mut Link) -> T) -> T {
        self.broadcast.advance_to(&mut self.link, now);
        let result = input(&mut self.broadcast, &mut self.link);
        self.take_outputs();
        result
    }

    fn take_outputs(&mut self) {
        while let Some(outcome) = self.broadcast.holders.poll() {
            let failed = |slot| Event::Failed(slot, PublishError::NotSent(slot));
            self.events.push_back(outcome.map_or_else(failed, Event::Reached));
        }
        while let Some(output) = self.broadcast.poll() {
            let events = &mut self.events;
            match output {
                Output::Set(coded) => self.keep_set(coded.set()),
                Output::Whole(info) => self.complete(info),
                Output::Abandoned(slot) => self.memory.discard(slot, |_| true),
                Output::Invalid(slot) => {
                    events.extend(self.invalid.insert(slot).then_some(Event::Invalid(slot)))
                }
                Output::Conflict(proof) => {
                    let is_news = self.evidence.keep(self.link.env.now, &proof);
                    events.extend(is_news.then_some(Event::Equivocation(proof)))
                }
                Output::SetSeen { shred, .. } | Output::ShownOn(shred) => {
                    let proof = self.evidence.witness(&mut self.link, shred);
                    self.report(proof);
                }
                Output::Stray(from, stray) => {
                    let server = &mut self.broadcast.server;
                    let proof = self.evidence.handle_stray(&mut self.link, server, from, stray);
                    self.report(proof);
                }
                Output::MaySign(slot) => self.broadcast.permit(&self.link, slot, true),
                Output::Sign(request) => events.push_back(Event::Sign(request)),
                Output::FirstWave(summary) => events.push_back(Event::FirstWave(summary)),
                Output::Sent(block) => events.push_back(Event::Sent(block)),
                Output::Failed(slot, why) => events.push_back(Event::Failed(slot, why)),
                Output::Asked(asked) => {
                    self.note_repair(&asked);
                    let excerpt = self.excerpt(&asked);
                    self.events.push_back(Event::Asked(asked, excerpt));
                }
                Output::Message(
                    peer,
                    Message::Request(nonce, Request::Status { from, proofs }),
                ) => {
                    self.answer_poll(peer, nonce);
                    let server = &mut self.broadcast.server;
                    self.evidence.offer(&mut self.link, server, peer, from, proofs);
                }
                Output::Message(peer, Message::Tip(nonce, tip, digests))
                    if self.agreement.take_poll(peer, nonce) =>
                {
                    self.agreement.note(&mut self.link, peer, tip, digests)
                }
                Output::Message(..) => self.link.out.count(DropReason::Unsolicited.into()),
                Output::FromGuest(..) => self.link.out.count(DropReason::GuestRefused.into()),
                Output::ShownExpired(_)
                | Output::Signed(_)
                | Output::Retired(_)
                | Output::Received(_)
                | Output::Link(_) => {}
            }
        }
    }

    fn note_repair(&mut self, asked: &Asked) {
        let (assembly, slot) = (&self.broadcast.ingest.assembly, asked.slot);
        let is_known =
            |set| self.memory.set(set).is_some() || assembly.find(slot, None, set).is_some();
        if let Some((set, held)) = asked.progress().filter(|&(set, _)| is_known(set)) {
            self.broadcast.holders.note_repair(asked.ticket.peer, slot, set, held);
        }
    }

    /// A leader asks for its block until that is whole here. Memory answers that without troubling the client's store,
    /// also if the block has not come yet or has had to leave at once.
    fn excerpt(&self, asked: &Asked) -> Option<Excerpt> {
        let (env, slot) = (&self.link.env, asked.slot);
        let excerpt = self.memory.excerpt(asked, |it| !env.rules_out(it));
        let is_from_leader =
            env.cluster.signer(slot).is_none_or(|it| it == env.cluster.key(asked.ticket.peer));
        if excerpt.is_some() || !(asked.is_guess_of_one_slot() && is_from_leader) {
            return excerpt;
        }
        let block = self.evicted.iter().rfind(|it| it.slot == slot);
        let last =
            block.and_then(|it| self.broadcast.ingest.assembly.find(slot, None, it.id.into()));
        (!is_long_over(env, slot)).then(|| Excerpt::of_end(last.map(|it| *it.header)))
    }

    fn report(&mut self, proof: Option<EquivocationProof>) {
        if let Some(proof) = proof {
            if !proof.is_weak() {
                self.broadcast.have_proof(proof.slot());
            }
            self.events.push_back(Event::Equivocation(proof));
        }
    }

    /// A full node whose polls went unanswered would take itself to be cut off.
    fn answer_poll(&mut self, peer: ValidatorIndex, nonce: Nonce) {
        let env = &self.link.env;
        // A block that came while the clocks were ahead would tell the peer that its own clock is slow.
        let last = env.schedule().latest_possible(env.now);
        let tip = last.and_then(|last| self.memory.highest_block_up_to(last));
        self.link.out.send_message(env, peer, &Message::Tip(nonce, tip, env.cluster.digests(tip)));
    }

    fn keep_set(&mut self, set: Set) {
        let header = *set.header();
        self.memory.add_set(set);
        for (_, id) in self.in_order.take(&self.broadcast.ingest.assembly, &header) {
            self.events.extend(self.memory.set(id).cloned().map(Event::SetAvailable));
        }
    }

    fn complete(&mut self, info @ BlockInfo { block, .. }: BlockInfo) {
        // An evicted version may have taken with it the sets that this one shares.
        if self
            .broadcast
            .fetcher
            .sets_of(&self.broadcast.ingest.assembly, block)
            .iter()
            .any(|&id| self.memory.set(id).is_none())
        {
            return self.collect_evicted_sets_again(block.slot);
        }
        let Some(ids) = self.broadcast.claim(block) else { return };
        if self.block(block).is_some() {
            return;
        }
        self.memory.add_block(info, ids);
        self.budget.note_completed(info.len as usize);
        if self.fetching.contains(&block) || !self.evicted.contains(&block) {
            let (assembly, (_, sets)) =
                (&self.broadcast.ingest.assembly, self.block(block).expect("it was just added"));
            let (repaired, later_wave) =
                (assembly.was_repaired(block), assembly.needed_later_wave(block));
            if !repaired && info.signer != self.link.env.public_key {
                self.confirmed = self.confirmed.max(block.slot);
            }
            self.events.push_back(Event::Complete { info, sets, repaired, later_wave });
            if let Some(parent) = info.parent.filter(|_| repaired) {
                self.overdue.truncate(MAX_FETCHES - 1);
                self.overdue.push_front(parent);
            }
            self.compare_delivered(block);
        }
        self.evicted.retain(|&it| it != block);
        self.cancel(block);
        self.broadcast.have(&self.link, info);
        self.broadcast.show(&mut self.link, block);
        self.evicted.extend(std::iter::from_fn(|| self.memory.evict()));
    }

    fn compare_delivered(&mut self, block: BlockRef) {
        let ends_block = |it: &&Shred| it.signed_header().block() == Some(block);
        let end = self.broadcast.witnesses(block.slot).find(ends_block).cloned();
        match end.and_then(|it| self.evidence.note_delivery(&mut self.link, it)) {
            Some(Event::Equivocation(proof)) => self.report(Some(proof)),
            other => self.events.extend(other),
        }
    }

    /// Has the broadcast start afresh on the sets of `slot` that it has given out, and that are no longer here.
    fn collect_evicted_sets_again(&mut self, slot: Slot) {
        let assembly = &self.broadcast.ingest.assembly;
        let whole = assembly.sets(slot).filter(|set| set.is_whole()).map(|set| set.header);
        for header in Vec::from_iter(whole.filter(|it| self.memory.set(it.id()).is_none())) {
            self.broadcast.hand_back((slot, header.number, header.id()), Regather::AtOnce);
        }
        self.broadcast.fetcher.schedule_round(self.link.env.now);
    }

    fn sweep(&mut self, now: Time) {
        while let proof @ Some(_) = self.evidence.next_confirmed(&mut self.link) {
            self.report(proof);
        }
        self.evidence.sweep(&mut self.link);
        self.evidence.poll(&mut self.link, &mut self.agreement);
        self.agreement.sweep(now);
        self.budget.sweep();
        self.in_order.sweep(&self.broadcast.ingest.assembly);
        for block in self.evicted.extract_if(.., |it| !is_recent(&self.link.env, it.slot)) {
            self.broadcast.lose(block);
        }
        self.invalid.retain(|&slot| self.broadcast.ingest.assembly.sets(slot).next().is_some());
        let (cluster, schedule) = (self.link.cluster(), self.link.env.schedule());
        if let Some(running) = schedule.running(now) {
            // The clock may be fast, so it has epochs forgotten only if there is no room to wait for a block.
            let reached = match schedule.is_opened_by_client() {
                true => running,
                false => self.confirmed.max(cluster.affordable_from(running)).min(running),
            };
            self.at(now, |broadcast, link| broadcast.forget_old_epochs(link, reached));
        }
    }
}

/// Has the broadcast collect the blocks of `slots` from their leaders, who have just become known. A block of another
/// key that the client has fetched stays in memory, but only under its id.
fn follow_leaders(broadcast: &mut Broadcast, link: &mut Link, slots: RangeInclusive<Slot>) {
    let usurped = broadcast.ingest.usurped_slots(&link.env, &slots);
    broadcast.forget_slots(|slot| usurped.contains(&slot));
    broadcast.release_waiting(link, slots);
}
