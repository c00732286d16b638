//! What every part of the protocol shares: who this node is, the time, and the way out.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kestrel_shred::{BadSignature, PublicKey, SecretKey, SignedHeader, Slot, VerifiedHeader};
use rustc_hash::FxHashMap;

use crate::cluster::Cluster;
use crate::cluster::auth::Authenticator;
use crate::cluster::epoch::ValidatorIndex;
use crate::io::action::{Action, Event, Transmit};
use crate::io::compute::Compute;
use crate::io::counters::{Counter, Counters};
use crate::io::storage::Write;
use crate::io::succession::Succession;
use crate::rate_limiter::{Rate, RateLimiter};
use crate::time::{SlotClock, Time, WallOffset, ms};
use crate::wire::freshness;
use crate::wire::message::{Message, Nonce};
use crate::wire::packet::Body;
use crate::wire::relay_map::{RelayMapId, SignedRelayMap};

/// What IPv4 and UDP add to each datagram.
pub(crate) const IP_UDP_BYTES: usize = 28;

/// The speed assumed of a link that is declared unlimited.
const FAST_LINK: Rate = Rate::mbit(10_000);

/// An honest peer never passes on a bad signature, so a peer may waste only ten checks a second.
const FORGERY_COST: Duration = ms(100);
const FORGERY_BURST: Duration = ms(1000);

/// How long blocks are expected for: after the start, and after each one.
const FIRST_BLOCK_WITHIN: Duration = ms(5000);
const NEXT_BLOCK_WITHIN: Duration = ms(30_000);

pub(crate) struct Context {
    pub(crate) now: Time,
    /// When this process started.
    pub(crate) started: Time,
    pub(crate) cluster: Arc<Cluster>,
    /// The epochs that will be added to `cluster` once they are stored.
    pub(crate) succession: Succession,
    pub(crate) key: SecretKey,
    /// `None` until an epoch lists this node.
    pub(crate) me: Option<ValidatorIndex>,
    pub(crate) compute: Arc<dyn Compute>,
    pub(crate) auth: Authenticator,
    pub(crate) rng: fastrand::Rng,
    pub(crate) counters: Counters,
    /// The relay maps of the live slots, this node's own too.
    pub(crate) relay_maps: BTreeMap<(Slot, RelayMapId), SignedRelayMap>,
    /// The driver drains these two after each batch of inputs, which bounds them.
    pub(crate) transmits: VecDeque<Transmit>,
    pub(crate) actions: VecDeque<Action>,
    /// This node's link, as everything sent so far has filled it.
    pub(crate) link: RateLimiter,
    pub(crate) link_rate: Rate,
    idle_at: Time,
    forgeries: FxHashMap<ValidatorIndex, RateLimiter>,
    last_nonce: Nonce,
}

impl Context {
    pub(crate) fn new(
        now: Time,
        cluster: Arc<Cluster>,
        key: SecretKey,
        seed: u64,
        compute: Arc<dyn Compute>,
    ) -> Self {
        let mut cx = Self {
            now,
            started: now,
            idle_at: now.max(cluster.clock().start(Slot(0))) + FIRST_BLOCK_WITHIN,
            me: cluster.index_of(&key.public()),
            auth: Authenticator::with_keys(
                &key.public(),
                compute.pair_keys(cluster.id(), &key, cluster.keys()),
            ),
            cluster,
            succession: Succession::default(),
            key,
            compute,
            rng: fastrand::Rng::with_seed(seed),
            counters: Counters::default(),
            relay_maps: BTreeMap::new(),
            transmits: VecDeque::new(),
            actions: VecDeque::new(),
            link: RateLimiter::default(),
            link_rate: FAST_LINK,
            forgeries: FxHashMap::default(),
            last_nonce: now,
        };
        cx.follow_epoch();
        cx
    }

    /// Switches to the same cluster with more epochs.
    pub(crate) fn set_cluster(&mut self, cluster: Arc<Cluster>) {
        self.me = cluster.index_of(&self.key.public());
        let joiners = &cluster.keys()[self.cluster.keys().len()..];
        self.auth.extend(&self.compute.pair_keys(cluster.id(), &self.key, joiners));
        // The wall clock may have stepped since `cluster` was made.
        let wall = self.clock().wall;
        self.cluster = cluster;
        self.set_wall_offset(wall);
    }

    /// Places the slots by a wall clock that stands at `wall`.
    pub(crate) fn set_wall_offset(&mut self, wall: WallOffset) {
        if wall != self.clock().wall {
            self.cluster = Arc::new(Cluster::clone(&self.cluster).with_wall_offset(wall));
        }
    }

    /// What the wall clock shows.
    pub(crate) fn wall_time(&self) -> Time {
        self.clock().wall.to_wall(self.now)
    }

    /// Takes this node's link capacity from the epoch that is running.
    pub(crate) fn follow_epoch(&mut self) {
        let member = self.me.and_then(|me| self.cluster.epoch_at(self.now).member(me));
        let declared = member.map(|member| member.link_mbit).filter(|&mbit| mbit > 0);
        self.link_rate = declared.map_or(FAST_LINK, |mbit| Rate::mbit(mbit.into()));
    }

    pub(crate) fn clock(&self) -> SlotClock {
        *self.cluster.clock()
    }

    /// Whether nobody seems to be publishing. Then it is not worth probing ahead of a slot, or
    /// asking after each empty one.
    pub(crate) fn is_idle(&self) -> bool {
        self.now >= self.idle_at
    }

    pub(crate) fn expect_blocks(&mut self) {
        self.idle_at = self.now + NEXT_BLOCK_WITHIN;
    }

    pub(crate) fn count(&mut self, counter: Counter) {
        self.counters.add(counter, 1);
    }

    pub(crate) fn send(&mut self, to: ValidatorIndex, body: Body) {
        let packet = self.auth.seal(to, freshness::to_wire(body, self.cluster.clock().wall));
        self.link.charge(self.now, self.link_rate.time_for(packet.wire_len() + IP_UDP_BYTES));
        self.count(Counter::SentPackets);
        self.counters.add(Counter::SentBytes, packet.wire_len());
        self.transmits.push_back(Transmit { to, packet, is_bulk: false });
    }

    pub(crate) fn tell(&mut self, to: ValidatorIndex, message: &Message) {
        self.send(to, message.encode());
    }

    pub(crate) fn emit(&mut self, event: Event) {
        self.actions.push_back(Action::Event(event));
    }

    pub(crate) fn write(&mut self, write: Write) {
        self.actions.push_back(Action::Write(write));
    }

    /// A nonce that this process has not used. It is a monotonic time, and so also times the reply.
    pub(crate) fn nonce(&mut self) -> Nonce {
        self.last_nonce = self.now.max(Time(self.last_nonce.0 + 1));
        self.last_nonce
    }

    /// Another member of the running epoch that has stake, each as likely as the next.
    pub(crate) fn any_peer(&mut self) -> Option<ValidatorIndex> {
        let staked = self.cluster.epoch_at(self.now).staked();
        let draw = self.rng.usize(..staked.len());
        let mut candidates =
            [draw, (draw + 1) % staked.len()].map(|at| staked[at].index).into_iter();
        candidates.find(|&peer| Some(peer) != self.me)
    }

    /// Another member of the running epoch, drawn by stake, which cheap identities cannot sway.
    pub(crate) fn peer_by_stake(&mut self) -> Option<ValidatorIndex> {
        let peer = self.cluster.epoch_at(self.now).by_stake(self.rng.u128(..));
        if Some(peer) == self.me { self.any_peer() } else { Some(peer) }
    }

    /// The key that must have signed anything of `slot`. Nothing is accepted for a slot that no
    /// known epoch governs, or that is about to change hands.
    pub(crate) fn signer(&self, slot: Slot) -> Result<PublicKey, Counter> {
        let key = self.cluster.signer(slot).filter(|_| !self.succession.is_changing_hands(slot));
        key.copied().ok_or(Counter::PacketNoEpoch)
    }

    /// Checks the leader's signature on a header that `from` sent, at the risk of its budget.
    pub(crate) fn verify(
        &mut self,
        from: ValidatorIndex,
        header: &SignedHeader,
    ) -> Result<VerifiedHeader, Counter> {
        let leader = self.signer(header.slot)?;
        self.check_signature(from, |cx| cx.compute.verify(header, cx.cluster.id(), &leader))
    }

    /// Runs `check` if `from` has not sent too many forgeries, and charges it for a failure.
    pub(crate) fn check_signature<T>(
        &mut self,
        from: ValidatorIndex,
        check: impl FnOnce(&Self) -> Result<T, BadSignature>,
    ) -> Result<T, Counter> {
        if self.forgeries.get(&from).is_some_and(|spent| spent.backlog(self.now) > FORGERY_BURST) {
            return Err(Counter::PacketOverBudget);
        }
        self.count(Counter::SignatureChecks);
        check(self).map_err(|BadSignature| {
            self.forgeries.entry(from).or_default().charge(self.now, FORGERY_COST);
            Counter::PacketBadSignature
        })
    }
}
