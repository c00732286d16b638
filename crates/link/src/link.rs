//! One node's end of the network: who it is, whom it hears, and the packets that it sends.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_shred::{PublicKey, Secret, SecretKey, Slot};
use rustc_hash::FxHashMap;

use crate::cluster::Cluster;
use crate::cluster::auth::{Authenticator, NodeKeys};
use crate::cluster::epoch::ValidatorIndex;
use crate::cluster::features::{FeatureReport, Features};
use crate::envelope::Train;
use crate::io::compute::Compute;
use crate::io::counters::{Counter, Counters};
use crate::io::env::Env;
use crate::io::outcome::DropReason;
use crate::io::outputs::{Outputs, Transmit};
use crate::io::run::Parcel;
use crate::moves::{Moved, Moves, PeersTime, Twin};
use crate::parts::Joiner;
use crate::paths::report::{PathReport, SizeReport};
use crate::paths::{self, Paths};
use crate::peers::Peers;
use crate::rate_limiter::RateLimiter;
use crate::signature_budget::SignatureBudget;
use crate::time::{Time, ms};
use crate::votes::{ReceivedVote, VoteError, Votes};
use crate::wire::age::Ages;
use crate::wire::freshness::Freshness;
use crate::wire::greeting::Greeting;
use crate::wire::message::Message;
use crate::wire::nonce::Nonce;
use crate::wire::stripes::Grant;
use crate::wire::vote::Topic;

/// A released index rests for the length of a slot and this long. That outlasts any broadcast whose
/// trees have its holder, and any packet that waits in the driver.
const REST_BEFORE_REUSE: Duration = ms(3000);

/// How often each layer drops its old state. So the timers of a node that is not paused run at least this often.
pub const SWEEP_PERIOD: Duration = ms(500);

/// A leader probes a validator at most 25 times a second.
const PROBE_COST: Duration = ms(10);
const PROBE_BURST: Duration = ms(1000);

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

    /// A secret of this process, for one `purpose`.
    pub fn secret<const N: usize>(&self, purpose: &str) -> Secret<N> {
        Secret::derive(
            purpose,
            &[self.keys.transport_key.seed().as_slice(), &self.seed.to_le_bytes()],
        )
    }
}

/// What the link tells the layers above it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// Whatever is kept by this index must be wiped. Nothing that was learned of one holder of an index, or
    /// begun for it, may reach the next.
    PeerForgotten(ValidatorIndex),
    /// Another epoch has begun to run.
    EpochBegan,
}

/// What all layers share: the time, the members, one authenticator, one table of peers and one pacer.
pub struct Link {
    /// What every layer may read.
    pub env: Env,
    /// Where every layer sends and counts.
    pub out: Outputs,
    /// Checks leaders' signatures.
    pub signatures: SignatureBudget,
    keys: NodeKeys,
    freshness: Freshness,
    /// The peers that have probed this node lately.
    probers: FxHashMap<ValidatorIndex, RateLimiter>,
    paths: Paths,
    moves: Moves,
    votes: Votes,
    joiner: Joiner,
    /// The first slot of the epoch whose addresses and transport keys are in force.
    addressed_by: Slot,
    /// The indices that have been released and are not free yet, each with the end of its rest.
    released: Vec<(ValidatorIndex, Time)>,
    changes: VecDeque<Change>,
}

/// The driver's and the client's calls.
impl Link {
    /// Agrees a key with every member of `cluster`.
    pub fn new(
        cluster: Arc<Cluster>,
        identity: Identity,
        compute: Arc<dyn Compute>,
        now: Time,
    ) -> Self {
        let cluster = cluster.as_at(now).map_or(cluster, Arc::new);
        let peers =
            Peers::new(identity.secret("kestrel turbine v3 probe challenges"), &cluster, now);
        let Identity { keys, seed } = identity;
        let pair_keys = compute.pair_keys(&cluster, &keys, &Vec::from_iter(cluster.indices()));
        let auth = Authenticator::with_keys(&keys.transport_key.public(), pair_keys);
        let env = Env::new(now, cluster, keys.key, compute);
        Self {
            freshness: Freshness::new(&env, peers.process_clock(now)),
            votes: Votes::new(peers.process_clock(now).process),
            out: Outputs::new(now, auth, peers, seed),
            signatures: SignatureBudget::default(),
            probers: FxHashMap::default(),
            paths: Paths::default(),
            moves: Moves::default(),
            joiner: Joiner::default(),
            addressed_by: env.cluster.epoch_at(now).spec().first_slot,
            released: Vec::new(),
            changes: VecDeque::new(),
            keys,
            env,
        }
    }

    /// Says that this node may have run before. Call it first of all. Nothing which an earlier process has
    /// answered is then answered again (T4).
    pub fn note_earlier_process(&mut self) {
        self.freshness.note_earlier_process();
    }

    /// The validator file, with the epochs that are kept.
    pub fn cluster(&self) -> &Arc<Cluster> {
        &self.env.cluster
    }

    /// This node's index, once an epoch lists it.
    pub fn me(&self) -> Option<ValidatorIndex> {
        self.env.me
    }

    /// This node's keys.
    pub fn keys(&self) -> &NodeKeys {
        &self.keys
    }

    /// The keys that this node shares with its peers.
    pub fn authenticator(&self) -> &Authenticator {
        self.out.authenticator()
    }

    /// Tells recorded datagrams from those that were sent at about `now`.
    pub fn ages(&self, now: Time) -> Ages {
        Ages {
            now,
            cluster: self.env.cluster.clone(),
            own_clock: self.freshness.clock,
            told_clocks: self.out.clocks.clocks.clone(),
            asked: self.out.asked.clone(),
        }
    }

    /// What all layers have counted.
    pub fn counters(&self) -> &Counters {
        self.out.counters()
    }

    /// The next packet to send, which has yet to be [packed](Outputs::pack_one).
    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.out.next_transmit()
    }

    /// The next packets to send to one peer. It takes from the same queue as [`Self::poll_transmit`].
    pub fn poll_parcel(&mut self) -> Option<Parcel> {
        self.out.next_parcel()
    }

    /// Packs all that is waiting, and returns the datagrams to send. A driver calls this once in a turn.
    pub fn trains(&mut self) -> Vec<Train> {
        while let Some(parcel) = self.poll_parcel() {
            self.out.pack(parcel);
        }
        self.packed()
    }

    /// The same for only what the driver has packed itself.
    pub fn packed(&mut self) -> Vec<Train> {
        let mut trains = Vec::new();
        self.out.flush(&self.env, |train| trains.push(train));
        trains
    }

    /// Sends a vote to the validator `to`, or else to every other member of the running epoch (V1).
    pub fn send_vote(
        &mut self,
        to: Option<PublicKey>,
        topic: Topic,
        bytes: Bytes,
    ) -> Result<(), VoteError> {
        self.votes.send(&self.env, &mut self.out, to, topic, bytes)
    }

    /// The next vote that has arrived. Drain these after each batch of inputs.
    pub fn poll_vote(&mut self) -> Option<ReceivedVote> {
        self.votes.poll()
    }

    /// Has the node check, from now on, how long a datagram the path to each peer carries. A driver with a
    /// real network should call this. The node echoes its peers' probes either way.
    pub fn watch_paths(&mut self) {
        self.paths.start(&self.env, &mut self.out);
    }

    /// Says how long a datagram this node's interface carries and its operator allows. Until then it is the usual size.
    pub fn limit_datagrams(&mut self, size: usize) {
        self.paths.set_limit(&self.env, &mut self.out, size);
    }

    /// The features that `peer` has said that it has (W13); `None` if it has not answered a probe.
    pub fn features_of(&self, peer: ValidatorIndex) -> Option<Features> {
        if Some(peer) == self.env.me { Some(Features::OWN) } else { self.out.features_of(peer) }
    }

    /// Which features the members of the running epoch have.
    pub fn features(&self) -> FeatureReport {
        FeatureReport::new(self.env.cluster.epoch_at(self.env.now), |peer| self.features_of(peer))
    }

    /// The sizes of this node's paths.
    pub fn path_sizes(&self) -> SizeReport {
        self.paths.sizes(&self.env, &self.out)
    }

    /// Where this node's upstreams are, or else the other members.
    pub fn peer_addresses(&self) -> Vec<SocketAddr> {
        let peers = paths::peers(&self.env, &self.out).into_iter();
        peers.filter_map(|peer| paths::address(&self.env, &self.out, peer)).collect()
    }

    /// What the latest round of those checks has found.
    pub fn paths(&self) -> &PathReport {
        self.paths.report()
    }

    /// Tells the members from now on that this node is at `address`, wherever it is listed (M1). `None` ends that.
    pub fn announce_address(&mut self, address: Option<SocketAddr>) {
        self.moves.announce(&self.env, address);
    }

    /// The members that this node has found away from their listed addresses.
    pub fn moves(&self) -> Vec<Moved> {
        self.moves.found(&self.env)
    }

    /// Tells a follower, whose request had this `nonce`, of one member that has moved, if any has (M8).
    pub fn tell_a_move(&mut self, follower: ValidatorIndex, nonce: Nonce) {
        if let Some((key, address)) = self.moves.one_to_tell(&self.env, &self.out, nonce.0) {
            self.out.send_message(&self.env, follower, &Message::Moved(nonce, key, address));
        }
    }

    /// Takes an upstream's word that the member with this `key` is at `address` (M8).
    pub fn note_told_move(
        &mut self,
        key: &PublicKey,
        address: SocketAddr,
    ) -> Result<(), DropReason> {
        self.moves.note_told(&self.env, key, address)
    }

    /// Takes one of the [`moves`](Self::moves) of an earlier process (M5). Returns false, and does nothing, while
    /// the member is not listed as it was then.
    pub fn recall_move(&mut self, moved: Moved) -> bool {
        self.moves.recall(&mut self.env, &mut self.out, moved)
    }

    /// Gives its `address` to the [unresolved](Cluster::unresolved) entry that has this `placeholder`.
    pub fn resolve(&mut self, placeholder: SocketAddr, address: SocketAddr) {
        Arc::make_mut(&mut self.env.cluster).resolve(placeholder, address);
        self.out.peers.follow_addresses(&self.env.cluster, self.env.now);
    }

    /// Asks the other members for the time during the next seconds, and returns what they have told so far.
    pub fn compare_clocks(&mut self) -> PeersTime {
        self.moves.compare_clocks(&self.env, &self.out)
    }

    /// Where the members should reach this node: at the address that it announces, or else at its listed one.
    pub fn own_address(&self) -> Option<SocketAddr> {
        Some(self.moves.own_address(&self.env, self.env.me?))
    }

    /// Another process with this node's keys, for as long as it answers at another address (M4).
    pub fn twin(&self) -> Option<Twin> {
        self.moves.twin(&self.env, &self.out)
    }

    /// The term of the host that is sent `peer`'s packets, for as long as that answers challenges (M4), and otherwise 0.
    pub fn term_of(&self, peer: ValidatorIndex) -> u64 {
        self.moves.term_of(&self.env, &self.out, peer)
    }

    /// Says, after each reading of the socket, since when packets may be waiting in it. [`Time::NEVER`] says that none
    /// will. Peers then do not take those for lost, and repair gives way to them.
    pub fn note_unread(&mut self, since: Time) {
        self.env.unread_since = since;
        self.out.law.note_backlog(self.env.now - since);
    }

    /// Says that the socket has dropped arriving packets since the last call, for want of room.
    pub fn note_overflow(&mut self) {
        self.out.law.note_overflow(self.env.now);
    }

    /// Says the same of the queue for sending.
    pub fn note_send_overflow(&mut self) {
        self.out.law.note_overflow(self.env.now);
    }

    /// Declares the capacity of this node's link for the times when no running epoch does.
    pub fn declare_link(&mut self, mbit: u32) {
        self.env.configured_link_mbit = mbit;
        self.env.update_link_rate();
    }
}

/// Messages and timers.
impl Link {
    /// Reads an authentic message, and refuses a replay. Returns the message unless it was for the link itself.
    pub fn open_message(
        &mut self,
        from: ValidatorIndex,
        bytes: &[u8],
    ) -> Result<Option<Message>, DropReason> {
        let (env, out) = (&self.env, &mut self.out);
        let mut message = Message::parse(bytes).map_err(|_| match Message::is_unknown(bytes) {
            true => DropReason::UnknownFrame,
            false => DropReason::Malformed,
        })?;
        self.freshness.admit(env, out, from, &message)?;
        out.clocks.come_back(env, from, &mut message);
        if matches!(
            message,
            Message::Probe(..)
                | Message::AskLag(_)
                | Message::Wish(..)
                | Message::PathProbe(..)
                | Message::Follow(..)
        ) && !self.admit_probe(from)
        {
            return Err(DropReason::OverBudget);
        }
        let (env, out) = (&self.env, &mut self.out);
        if let Message::Alive(nonce, challenge, ..) | Message::Grant(nonce, Grant { challenge, .. }) =
            message
            && challenge == out.peers.challenge(from, nonce)
        {
            out.lags.note_answer(from, nonce);
        }
        if let Message::Alive(nonce, challenge, _, introduction) = message
            && out.take_introduction(env, from, (nonce, challenge), introduction)
        {
            return Ok(None);
        }
        match message {
            Message::Clock(refused, reading, process) => {
                let is_asked = out.ask_again(env, from, refused, (reading, process));
                is_asked.then_some(()).ok_or(DropReason::Unsolicited)?;
            }
            Message::AskLag(nonce) => out.answer_ask_lag(env, from, nonce),
            Message::Lag(nonce, lag) => {
                let is_asked = out.lags.note_told(from, nonce, ms(lag.into()));
                is_asked.then_some(()).ok_or(DropReason::Unsolicited)?;
            }
            Message::PathProbe(nonce, probe) => self.paths.answer(env, out, from, nonce, probe),
            Message::PathEcho(nonce, echo) => self.paths.note_echo(env, out, from, nonce, echo),
            Message::Vote(.., vote) => self.votes.receive(env, out, from, vote)?,
            for_above => return Ok(Some(for_above)),
        }
        Ok(None)
    }

    /// Takes an authentic [part](Message::is_part). Returns the encoded message of which it was the last to be needed.
    pub fn join(
        &mut self,
        from: ValidatorIndex,
        bytes: &[u8],
    ) -> Result<Option<Bytes>, DropReason> {
        let Ok(Message::Part(part)) = Message::parse(bytes) else {
            return Err(DropReason::Malformed);
        };
        self.joiner.take(&self.env, from, part)
    }

    /// Takes a greeting that carries a [`Move`](crate::wire::moves::Move). Its source address does not matter.
    pub fn receive_move(&mut self, greeting: &Greeting) {
        let outcome = self.moves.receive(&mut self.env, &mut self.out, greeting);
        self.out.count(outcome.map_or_else(Counter::from, |()| Counter::PacketMessage));
    }

    /// Whether `peer` may have another answer to a probe, or to a question that costs as little.
    pub fn admit_probe(&mut self, peer: ValidatorIndex) -> bool {
        self.probers.entry(peer).or_default().admit(self.env.now, PROBE_COST, PROBE_BURST)
    }

    /// Notes that the timers are about to run, which shows whether the node has been paused.
    pub fn note_awake(&mut self) {
        let env = &mut self.env;
        if env.now - std::mem::replace(&mut env.ticked_at, env.now) > SWEEP_PERIOD * 3 / 2 {
            env.awake_since = env.now;
        }
    }

    /// When [`send_urgent`](Self::send_urgent) or [`send_spare`](Self::send_spare) is next needed.
    pub fn wake_at(&self) -> Time {
        self.votes
            .wake_at()
            .min(self.out.guests_wake_at(&self.env))
            // What has just fallen due must not look overdue, which the layers above take for a starved processor.
            .min(self.paths.wake_at(&self.out).max(self.env.now))
            .min(self.moves.wake_at())
    }

    /// Sends what is due and goes ahead of shreds.
    pub fn send_urgent(&mut self) {
        if self.env.now >= self.votes.wake_at() {
            self.votes.tick(&self.env, &mut self.out);
        }
    }

    /// Sends what is due and goes after them.
    pub fn send_spare(&mut self) {
        self.out.send_to_guests(&self.env);
        if self.env.now >= self.paths.wake_at(&self.out) {
            self.paths.tick(&self.env, &mut self.out);
        }
        if self.env.now >= self.moves.wake_at() {
            self.moves.tick(&self.env, &mut self.out);
        }
    }

    /// Drops the state that has expired, and frees the released indices that have rested and are not `in_use`.
    pub fn sweep(&mut self, in_use: impl Fn(ValidatorIndex) -> bool) {
        let now = self.env.now;
        self.env.update_link_rate();
        self.out.clocks.sweep(now);
        self.out.asked.sweep(now);
        self.freshness.sweep(now);
        self.joiner.sweep(now);
        self.paths.sweep(&self.env, &mut self.out);
        if self.paths.is_watching() {
            self.out.ask_for_introductions(&self.env);
        }
        self.moves.sweep(&mut self.env, &mut self.out);
        if self.moves.search(&mut self.env, &mut self.out, &self.keys) {
            self.adopt_cluster(self.env.cluster.clone());
        }
        self.moves.use_found_addresses(&mut self.env, &mut self.out);
        self.probers.retain(|_, spent| !spent.backlog(now).is_zero());
        let is_done = |&mut (peer, rests_until): &mut _| now >= rests_until && !in_use(peer);
        for (peer, _) in Vec::from_iter(self.released.extract_if(.., is_done)) {
            self.forget_peer(peer);
            self.out.peers.forget_address(peer);
            Arc::make_mut(&mut self.env.cluster).free(peer);
        }
    }
}

/// Giving validator indices to new keys, and taking them back from the keys that have gone.
impl Link {
    /// The next change that the layers above must follow.
    pub fn poll_change(&mut self) -> Option<Change> {
        self.changes.pop_front()
    }

    /// Switches to a cluster that may have enrolled more keys, and puts the running epoch's addresses and
    /// transport keys in force.
    ///
    /// A transport key may have been replaced because it was stolen, so nothing that was done under the
    /// old one is held against its validator, or believed of it.
    pub fn adopt_cluster(&mut self, cluster: Arc<Cluster>) {
        let new = cluster.as_at(self.env.now).map_or(cluster, Arc::new);
        let old = self.env.cluster.clone();
        let is_held = |peer: ValidatorIndex| old.keys().get(peer.get()) == Some(new.key(peer));
        let is_known = |peer| is_held(peer) && old.transport_key(peer) == new.transport_key(peer);
        let changed = Vec::from_iter(new.indices().filter(|&peer| !is_known(peer)));
        changed.iter().filter(|&&peer| is_held(peer)).for_each(|&peer| self.forget_peer(peer));
        if !changed.is_empty() {
            let pair_keys = self.env.compute.pair_keys(&new, &self.keys, &changed);
            self.out.set_pair_keys(&changed, &pair_keys);
        }
        self.env.set_cluster(new);
        self.out.peers.follow_addresses(&self.env.cluster, self.env.now);
    }

    /// Goes on under other keys of its own, as when a spare becomes the validator.
    pub fn change_keys(&mut self, keys: NodeKeys) {
        let cluster = self.env.cluster.clone();
        let everyone = Vec::from_iter(cluster.indices());
        let pair_keys = self.env.compute.pair_keys(&cluster, &keys, &everyone);
        self.out.authenticator_mut().change_own_key(&keys.transport_key.public(), pair_keys);
        (self.env.public_key, self.keys) = (keys.key, keys);
        self.env.set_cluster(cluster);
        self.env.update_link_rate();
        self.note_earlier_process();
        self.moves.note_new_keys();
        self.env.me.into_iter().for_each(|me| self.forget_peer(me));
    }

    /// Takes the time of an input, and puts the addresses and transport keys of the running epoch in force if
    /// another has begun to run.
    ///
    /// The driver sends to that epoch's addresses at once. So this must follow every change of the time or of
    /// the openings, or a challenge for one address would go to another (T4).
    pub fn advance_to(&mut self, now: Time) {
        self.env.now = now;
        let running = self.env.cluster.epoch_at(now).spec().first_slot;
        if std::mem::replace(&mut self.addressed_by, running) != running {
            self.adopt_cluster(self.env.cluster.clone());
            self.changes.push_back(Change::EpochBegan);
        }
    }

    /// Stops hearing the keys that no kept epoch lists. Their indices are reused a few seconds later.
    pub fn release_departed(&mut self) {
        let rests_until = self.env.now + self.env.cluster.clock().slot_len + REST_BEFORE_REUSE;
        let departed = self.env.cluster.departed(self.env.now);
        for peer in Vec::from_iter(departed.filter(|&peer| Some(peer) != self.env.me)) {
            self.released.push((peer, rests_until));
            Arc::make_mut(&mut self.env.cluster).release(peer);
        }
    }

    /// Wipes what the link keeps by the index `peer`, but for its address's allowance. The pair key is replaced when the
    /// index gets another holder, or its holder another transport key.
    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.out.forget_peer(peer);
        self.signatures.forget_peer(peer);
        self.freshness.forget_peer(self.env.now, peer);
        self.probers.remove(&peer);
        self.paths.forget_peer(peer);
        self.moves.forget_peer(&mut self.env, &mut self.out, peer);
        self.votes.forget_peer(peer);
        self.joiner.forget_peer(peer);
        self.changes.push_back(Change::PeerForgotten(peer));
    }
}
