//! The whole protocol as one state machine. [`Protocol`] owns the parts, hands each input to them,
//! and passes on what one part must tell another.
//!
//! This file has the calls for publishing and for reading the node's state. [`on_packet`] follows a
//! packet, [`on_write`] the result of a write, [`on_root`] the calls that name blocks, [`on_leaders`]
//! those that say who leads a slot, [`on_evidence`] two versions on their way to a proof, [`on_proof`] its adoption,
//! [`on_follow`] those for followers, [`on_trust`] the roots and epochs of a trusted upstream,
//! [`on_peers`] the reuse of a peer's
//! index, and [`on_clock`] a step of the wall clock. [`on_readiness`] says whether the node is fit to
//! vote and answer. [`timers`] lists what happens as time passes, and
//! [`view`] gathers what an operator is told of the peers.

mod on_clock;
mod on_cut;
mod on_evidence;
mod on_floor;
mod on_follow;
mod on_leaders;
mod on_load;
mod on_message;
mod on_packet;
mod on_paths;
mod on_peers;
mod on_proof;
mod on_readiness;
mod on_root;
mod on_trust;
mod on_vote;
mod on_write;
mod timers;
mod view;

use std::mem::take;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_broadcast::feedback::Feedback;
use kestrel_broadcast::ingest::Ingest;
use kestrel_broadcast::leader::Leader;
use kestrel_broadcast::leader::errors::{PublishError, SignerFault};
use kestrel_broadcast::partners::Partners;
use kestrel_broadcast::relay::Relay;
use kestrel_broadcast::relay::maps::RelayMaps;
use kestrel_broadcast::tree::compute::TreeCompute;
use kestrel_broadcast::tree::pace;
use kestrel_broadcast::tree::summary::FirstWaveSummary;
use kestrel_link::cluster::Cluster;
use kestrel_link::cluster::auth::{Authenticator, NodeKeys};
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counters;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Transmit;
use kestrel_link::paths::Paths;
use kestrel_link::peers::Peers;
use kestrel_link::signature_budget::SignatureBudget;
use kestrel_link::time::{SlotClock, Time};
use kestrel_link::votes::Votes;
use kestrel_link::wire::freshness::Freshness;
use kestrel_shred::{
    BlockId, BlockInfo, BlockRef, Lane, PublicKey, Secret, SecretKey, SignRequest, Slot,
    VerifiedHeader,
};

use kestrel_broadcast::fetch::Fetcher;
use kestrel_broadcast::serve::Server;
use kestrel_follow::{Following, Secrets};
use kestrel_ledger::chain::deadlines::Deadlines;
use kestrel_ledger::chain::finality::Finality;
use kestrel_ledger::chain::forks::{Forks, Trace};
use kestrel_ledger::chain::records::Records;
use kestrel_ledger::chain::write_queue::WriteQueue;
use kestrel_ledger::equivocation::Equivocations;
use kestrel_ledger::equivocation::halves::Halves;
use kestrel_ledger::equivocation::versions::Versions;
use kestrel_ledger::equivocation::witnesses::WitnessLog;
use kestrel_ledger::io::action::Action;
use kestrel_ledger::io::actions::Outputs;
use kestrel_ledger::io::errors::StartError;
use kestrel_ledger::io::storage::{Dropped, Recovered, Write};
use kestrel_ledger::led_slots::LedSlots;
use kestrel_ledger::readiness::Readiness;
use kestrel_ledger::sync::mending::Mending;
use kestrel_ledger::sync::status::StatusPoller;
use kestrel_ledger::sync::wants::{Reason, Wants};

/// A node's keys, and the seed of its random choices.
#[derive(Clone, Debug)]
pub struct Identity {
    /// If no epoch lists the node's key yet, the node waits for an epoch that does.
    pub keys: NodeKeys,
    /// Seeds the node's choices of peers, which other nodes should not be able to predict.
    pub seed: u64,
}

impl Identity {
    /// A validator whose signing key is also its transport key.
    pub fn with_one_key(key: SecretKey, seed: u64) -> Self {
        Self { keys: key.into(), seed }
    }
}

/// One validator, without sockets, threads, disk or clock.
///
/// Give it packets, ticks, and the results of its writes, queries and signature requests, each with a monotonic
/// time, and tell it of each step of the wall clock by [`set_wall_offset`](Self::set_wall_offset).
/// After each batch, drain [`poll_transmit`](Self::poll_transmit) and
/// [`poll_action`](Self::poll_action), and call [`tick`](Self::tick) again by
/// [`next_deadline`](Self::next_deadline).
pub struct Protocol {
    keys: NodeKeys,
    env: Env,
    out: Outputs,
    signatures: SignatureBudget,
    leader: Leader,
    /// The slots that this process has signed, and those that an earlier one may have.
    led: LedSlots,
    /// Whether the client has given this process a floor. The stored one may be an old copy (S3).
    has_floor: bool,
    /// The blocks that this node has sent and is still writing, each with when its slot was forgotten. They are
    /// those of a few seconds.
    unstored: Vec<(BlockRef, Time)>,
    /// The slot clock as it stood when this process started.
    clock_at_start: SlotClock,
    relay_maps: RelayMaps,
    relay: Relay,
    ingest: Ingest,
    feedback: Feedback,
    partners: Partners,
    following: Following,
    write_queue: WriteQueue,
    deadlines: Deadlines,
    forks: Forks,
    finality: Finality,
    records: Records,
    /// Whether the store is extending the chain backwards by a block that it holds.
    is_extending: bool,
    equivocations: Equivocations,
    versions: Versions,
    witnesses: WitnessLog,
    halves: Halves,
    wants: Wants,
    mending: Mending,
    fetcher: Fetcher,
    server: Server,
    freshness: Freshness,
    status_poller: StatusPoller,
    /// The lane whose tip went into the latest answer to a poll.
    told_lane: Lane,
    paths: Paths,
    votes: Votes,
    readiness: Readiness,
    sweep_at: Time,
    /// The first slot of the epoch whose addresses and transport keys are in force.
    addressed_by: Slot,
    /// The indices that have been released and are not free yet, each with the end of its rest.
    released: Vec<(ValidatorIndex, Time)>,
}

impl Protocol {
    /// Starts a validator from what its store holds.
    pub fn new(
        mut cluster: Arc<Cluster>,
        identity: Identity,
        mut recovered: Recovered,
        compute: Arc<dyn TreeCompute>,
        now: Time,
    ) -> Result<Self, StartError> {
        let holds_blocks = recovered.root().is_some() || !recovered.blocks.is_empty();
        let last_file = recovered.instructions.file_digest.filter(|_| holds_blocks);
        if last_file.is_some_and(|digest| digest != cluster.file_digest) {
            return Err(StartError::OtherLeaders);
        }
        // The simulator's nodes share one cluster for as long as none changes it.
        if !(recovered.epochs.is_empty() && recovered.lost_epochs.is_empty()) {
            let stored = cluster.with_stored_epochs(&recovered.epochs)?;
            cluster = Arc::new(stored.with_lost_epochs(&recovered.lost_epochs)?);
        }
        if recovered.epochs_kept_from > cluster.kept_from() {
            cluster = Arc::new(cluster.keeping_epochs_from(recovered.epochs_kept_from));
        }
        let cluster = cluster.with_transport_keys_at(now).map_or(cluster, Arc::new);
        let Identity { keys, seed } = identity;
        let pair_keys = compute.pair_keys(&cluster, &keys, &Vec::from_iter(cluster.indices()));
        let auth = Authenticator::with_keys(&keys.transport_key.public(), pair_keys);
        let material = [keys.transport_key.seed().as_slice(), &seed.to_le_bytes()];
        let secret = Secret::derive("kestrel turbine v3 probe challenges", &material);
        let peers = Peers::new(secret, &cluster, now);
        let mut out = Outputs::new(kestrel_link::io::outputs::Outputs::new(now, auth, peers, seed));
        let env = Env::new(now, cluster, keys.key, compute.clone());
        let mut this = Self {
            server: Server::default(),
            freshness: Freshness::new(&env, out.peers.process_clock(now), holds_blocks),
            following: Following::new(Secrets {
                key: keys.transport_key.clone(),
                mac_key: Secret::derive("kestrel turbine v4 greetings", &material),
            }),
            leader: Leader::new(keys.transport_key.clone()),
            led: recovered.led.clone(),
            has_floor: false,
            unstored: Vec::new(),
            clock_at_start: *env.cluster.clock(),
            relay_maps: RelayMaps::new(compute.clone()),
            relay: Relay::new(compute),
            ingest: Ingest::default(),
            feedback: Feedback::default(),
            partners: Partners::default(),
            write_queue: WriteQueue::default(),
            deadlines: Deadlines::new(&env, &recovered),
            forks: Forks::new(&recovered, env.lanes()),
            finality: Finality::new(env.lanes()),
            records: Records::new(&recovered),
            is_extending: false,
            equivocations: Equivocations::default(),
            versions: Versions::new(take(&mut recovered.witnessed)),
            witnesses: WitnessLog::default(),
            halves: Halves::default(),
            wants: Wants::default(),
            mending: Mending::default(),
            fetcher: Fetcher::default(),
            told_lane: Lane(0),
            status_poller: StatusPoller::new(&env, &mut out),
            paths: Paths::default(),
            votes: Votes::default(),
            readiness: Readiness::new(&env),
            sweep_at: now,
            addressed_by: env.cluster.epoch_at(now).spec().first_slot,
            signatures: SignatureBudget::default(),
            released: Vec::new(),
            keys,
            env,
            out,
        };
        this.resume();
        this.recall_proofs(recovered.proofs);
        Ok(this)
    }

    /// Says that this node has run before, as a store that was not new shows. Call it first of all. Nothing which an
    /// earlier process has answered is then answered again (T4).
    pub fn note_earlier_process(&mut self) {
        self.freshness.note_earlier_process();
    }

    /// Finishes whatever a crash may have interrupted.
    fn resume(&mut self) {
        self.resume_roots();
        // If the store has lost its note of what was forgotten, the first epoch would seem to govern those slots.
        self.forget_old_epochs();
        self.note_first_known_slot();
        self.records.instructions.file_digest = Some(self.env.cluster.file_digest);
        self.void_usurpers(Slot(0)..=Slot(u64::MAX));
        self.want_lacking_parents();
        self.resume_starts();
        self.follow_roots();
    }

    fn want_lacking_parents(&mut self) {
        for parent in self.forks.iter().filter_map(|(info, _)| info.parent) {
            if self.forks.lacks(parent) {
                self.wants.add(parent, Reason::Ancestor);
            }
        }
    }

    /// The next packet to send.
    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.out.next_transmit()
    }

    /// The next event, write, query or request for a signature.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.out.next_action()
    }

    /// Opens this node's block for `slot`, up to 1.5 s early. Nothing is signed until the slot
    /// starts (L1). Unless the block is aborted, it ends in [`Event::Sent`](crate::Event::Sent) or
    /// [`Event::PublishFailed`](crate::Event::PublishFailed).
    pub fn begin_block(
        &mut self,
        now: Time,
        slot: Slot,
        parent: Option<BlockRef>,
    ) -> Result<(), PublishError> {
        self.advance_to(now);
        let schedule = self.env.schedule();
        let is_unopened = schedule.is_opened_by_client() && schedule.named_leader(slot).is_none();
        if is_unopened || !self.env.cluster.knows_leader(slot) {
            return Err(PublishError::Unopened(slot));
        }
        let leader = self.env.signer(slot).or(Err(PublishError::NoEpoch(slot)))?;
        let [parent_slot, root_slot] =
            [parent, self.forks[slot].root()].map(|block| block.map(|b| b.slot));
        if leader != self.env.public_key {
            Err(PublishError::NotLeader { slot, leader })
        } else if !self.readiness.may_lead() {
            Err(PublishError::NotReady)
        } else if !(root_slot..Some(slot)).contains(&parent_slot)
            || parent.is_some_and(|it| !it.is_consistent())
            || !self.env.lanes().allows_parent(slot, parent_slot)
        {
            Err(PublishError::BadParent)
        } else if self.led.contains(slot) {
            Err(PublishError::AlreadySigned(slot))
        } else if self.ingest.assembly.sets(slot).any(|set| set.header.signer == leader)
            || self.forks.in_slots(slot..=slot).any(|info| info.signer == leader)
        {
            // Another process with this key, such as a hot spare, may have signed the slot.
            Err(PublishError::AlreadySigned(slot))
        } else if self.may_precede_start(slot) {
            Err(PublishError::BeforeStart(slot))
        } else if !self
            .write_queue
            .has_room_to_lead(&self.env, self.leader.unrecorded_bytes(&self.env))
        {
            Err(PublishError::Backlog)
        } else {
            self.check_signing_floor(slot)?;
            self.note_block_begun(slot, true);
            let begun = self.leader.begin(&self.env, &mut self.out, slot, parent);
            self.pass_on_notices();
            begun?;
            self.out.write(Write::Lead(slot));
            self.write_queue.note_lead(self.env.now);
            self.env.expect_blocks();
            self.feedback.probing.note_slot(&self.env, slot);
            Ok(())
        }
    }

    /// Adds bytes to an open block. Going over the limit on its size aborts it.
    pub fn append_block(
        &mut self,
        now: Time,
        slot: Slot,
        bytes: Bytes,
    ) -> Result<(), PublishError> {
        self.advance_to(now);
        self.leader.append(&self.env, slot, &bytes).map(|()| self.tick(now))
    }

    /// Ends an open block.
    pub fn finish_block(&mut self, now: Time, slot: Slot) -> Result<(), PublishError> {
        self.advance_to(now);
        self.leader.finish(&self.env, slot).map(|()| self.tick(now))
    }

    /// Handles the answer to an [`Action::Sign`]. A failure ends the block in
    /// [`Event::PublishFailed`](crate::Event::PublishFailed). The slot cannot be begun again, since a
    /// signer that seems to have failed may have signed.
    pub fn handle_signature(
        &mut self,
        now: Time,
        request: &SignRequest,
        answer: Result<VerifiedHeader, SignerFault>,
    ) {
        self.advance_to(now);
        let is_signed =
            self.leader.handle_signature(&self.env, &mut self.out, &request.header, answer);
        self.pass_on_notices();
        if is_signed {
            self.tick(now);
        }
    }

    /// Whether the block of `slot` is waiting for a signature. Once it is not, a request for that slot
    /// that has yet to reach the signer should be dropped.
    pub fn awaits_signer(&self, slot: Slot) -> bool {
        self.leader.awaits_signer(slot)
    }

    /// Why the signer last failed, unless it has signed in time since.
    pub fn signer_fault(&self) -> Option<&SignerFault> {
        self.leader.signer_fault()
    }

    /// Gives up an open block. If no signature has been asked for yet, the slot may be begun again.
    pub fn abort_block(&mut self, slot: Slot) {
        self.leader.abort(slot);
    }

    /// Whether everything is on disk that [`allow_signing_from`](Self::allow_signing_from),
    /// [`start_from`](Self::start_from) and [`fill_from`](Self::fill_from) have been told.
    pub fn has_saved_instructions(&self) -> bool {
        self.records.has_saved_instructions()
    }

    /// The validator file, with the epochs that are kept.
    pub fn cluster(&self) -> &Arc<Cluster> {
        &self.env.cluster
    }

    /// This node's index, once an epoch lists it.
    pub fn me(&self) -> Option<ValidatorIndex> {
        self.env.me
    }

    /// The keys that this node shares with its peers.
    pub fn authenticator(&self) -> &Authenticator {
        self.out.authenticator()
    }

    /// Whether a block that the store does not hold may be reported as not existing (D6). Without
    /// an `id`, the question is about any block of `slot`. If this is false, the node must say that
    /// it does not know yet.
    ///
    /// Only the root settles the question. The node holds the whole rooted chain, so it knows about
    /// the slots up to the root, and about the later blocks that lost to the root. Call this before
    /// looking in the store, since the root may move in between. It does not cover the slots before
    /// the node's [`start`](Self::start), which the caller must tell apart.
    pub fn can_deny(&self, now: Time, slot: Slot, id: Option<BlockId>) -> bool {
        let has_lost = |id| self.forks.trace(BlockRef { slot, id }) == Trace::Lost;
        self.readiness(now).is_ok() && (self.forks.is_final(slot) || id.is_some_and(has_lost))
    }

    /// The slots that have begun or are about to, and that the client is still to be told are complete,
    /// invalid or missing. The root itself is the verdict on the slots up to it.
    pub fn undecided_slots(&self, now: Time) -> impl Iterator<Item = Slot> {
        let last = self.reporting_schedule().clock().latest_live(now).unwrap_or_default();
        self.deadlines.pending(now, last).filter(|&slot| !self.forks.is_final(slot))
    }

    /// The key that must have signed a stored block of `slot`, or the one with this `id`, for it to count
    /// without being rooted. Only blocks that may yet be rooted are voided, so the store may still have a
    /// loser, or a block before the start, that another key signed. One that is still held as a fork is
    /// covered by a named root, and counts (I8).
    pub fn required_signer(&self, slot: Slot, id: Option<BlockId>) -> Option<PublicKey> {
        let leader = self.env.signer(slot).ok()?;
        let mut held =
            self.forks.in_slots(slot..=slot).filter(|it| id.is_none_or(|id| id == it.block.id));
        held.all(|it| it.signer == leader).then_some(leader)
    }

    /// The blocks of `slot` that have been voided, and do not count although the store still has them.
    pub fn voided_blocks(&self, slot: Slot) -> Vec<BlockRef> {
        self.voided().iter().filter_map(Dropped::block).filter(|it| it.slot == slot).collect()
    }

    /// What has been voided and no longer counts, although the store has not confirmed that yet.
    pub fn voided(&self) -> &[Dropped] {
        self.records.voided()
    }

    /// Whether the waves have failed to bring most of the recent blocks, as they do when the node's
    /// link or processor cannot keep up with them (O1).
    pub fn is_overloaded(&self, now: Time) -> bool {
        self.feedback.service.is_overloaded(now)
    }

    /// The rate in Mbit/s that waves may reach on this node's link: that of an ordinary validator's
    /// link, or what this node declares if that is less.
    pub fn expected_link_mbit(&self, now: Time) -> u32 {
        let slot = self.env.schedule().running(now).unwrap_or_default();
        (pace::common_link(&self.env.cluster, slot).min(self.env.link_rate).0 / 1_000_000) as u32
    }

    /// Whether writes are failing.
    pub fn has_disk_fault(&self) -> bool {
        self.write_queue.has_fault()
    }

    /// The durable root. With several lanes, it is the latest tip of [the cut](Self::cut).
    pub fn root(&self) -> Option<BlockRef> {
        self.forks.latest_root()
    }

    /// The latest connected block of any lane.
    pub fn tip(&self) -> Option<BlockRef> {
        self.forks.latest_tip()
    }

    /// The completed blocks above the root, by lane and then by slot, and whether each is connected.
    pub fn forks(&self) -> impl Iterator<Item = (BlockInfo, bool)> {
        self.forks.iter()
    }

    /// The first wave of the latest slot that this node has led, or has rebuilt a set of.
    pub fn latest_first_wave(&self) -> Option<&FirstWaveSummary> {
        self.relay_maps.record.latest_first_wave()
    }

    /// The protocol's counters.
    pub fn counters(&self) -> &Counters {
        self.out.counters()
    }
}
