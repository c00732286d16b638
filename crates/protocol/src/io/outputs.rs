//! Everything that the parts of the protocol produce: packets, events, writes, queries and counts.
//!
//! The queues are private, so every packet is sealed, counted and charged to the link in one place.
//! The random source and the nonces are here too, since drawing from them changes them.

use std::collections::VecDeque;

use crate::cluster::auth::{Authenticator, PairKey};
use crate::cluster::epoch::ValidatorIndex;
use crate::io::action::{Action, Event, Transmit};
use crate::io::counters::{Counter, Counters};
use crate::io::env::Env;
use crate::io::query::Query;
use crate::io::storage::Write;
use crate::rate_limiter::RateLimiter;
use crate::time::Time;
use crate::tree::WaveTrees;
use crate::tree::summary::FirstWaveSummary;
use crate::wire::freshness;
use crate::wire::message::Message;
use crate::wire::nonce::Nonce;
use crate::wire::packet::{Body, MAX_DATAGRAM_BYTES};

/// What IPv4 and UDP add to each datagram.
pub(crate) const IP_UDP_BYTES: usize = 28;

pub(crate) struct Outputs {
    /// The protocol's only source of randomness. One seed gives one trace.
    pub(crate) rng: fastrand::Rng,
    auth: Authenticator,
    counters: Counters,
    latest_first_wave: Option<FirstWaveSummary>,
    /// The driver drains this queue and `actions` after each batch of inputs, which bounds both.
    transmits: VecDeque<Transmit>,
    actions: VecDeque<Action>,
    /// How far everything sent so far has filled this node's link.
    link: RateLimiter,
    last_nonce: Time,
}

impl Outputs {
    pub(crate) fn new(now: Time, auth: Authenticator, seed: u64) -> Self {
        Self {
            rng: fastrand::Rng::with_seed(seed),
            auth,
            counters: Counters::default(),
            latest_first_wave: None,
            transmits: VecDeque::new(),
            actions: VecDeque::new(),
            link: RateLimiter::default(),
            last_nonce: now,
        }
    }

    /// Sends a packet.
    pub(crate) fn send(&mut self, env: &Env, to: ValidatorIndex, body: Body) {
        self.transmit(env, to, body, false);
    }

    /// Sends one of many packets that fell due at once. The driver lets other packets pass them.
    pub(crate) fn send_bulk(&mut self, env: &Env, to: ValidatorIndex, body: Body) {
        self.transmit(env, to, body, true);
    }

    /// Encodes and sends a message.
    pub(crate) fn send_message(&mut self, env: &Env, to: ValidatorIndex, message: &Message) {
        self.send(env, to, message.encode());
    }

    fn transmit(&mut self, env: &Env, to: ValidatorIndex, body: Body, is_bulk: bool) {
        let packet = self.auth.seal(to, freshness::to_wire(body, env.cluster.clock().wall));
        debug_assert!(packet.wire_len() <= MAX_DATAGRAM_BYTES, "the datagram would be fragmented");
        self.link.charge(env.now, env.link_rate.time_for(packet.wire_len() + IP_UDP_BYTES));
        self.count(Counter::SentPackets);
        self.count_many(Counter::SentBytes, packet.wire_len());
        self.transmits.push_back(Transmit { to, packet, is_bulk });
    }

    /// Tells the client of an event.
    pub(crate) fn emit(&mut self, event: Event) {
        self.actions.push_back(Action::Event(event));
    }

    /// Has the store apply a write, after all earlier writes.
    pub(crate) fn write(&mut self, write: Write) {
        self.actions.push_back(Action::Write(write));
    }

    /// Has the store answer a query.
    pub(crate) fn query(&mut self, query: Query) {
        self.actions.push_back(Action::Query(query));
    }

    pub(crate) fn count(&mut self, counter: Counter) {
        self.count_many(counter, 1);
    }

    pub(crate) fn count_many(&mut self, counter: Counter, amount: usize) {
        self.counters.add(counter, amount);
    }

    /// How far everything sent so far has filled this node's link.
    pub(crate) fn link(&self) -> &RateLimiter {
        &self.link
    }

    /// A nonce that this process has not used. It is a monotonic time, and so also times the reply.
    pub(crate) fn nonce(&mut self, env: &Env) -> Nonce {
        self.last_nonce = env.now.max(Time(self.last_nonce.0 + 1));
        Nonce::at(self.last_nonce)
    }

    /// Draws another member of the running epoch that has stake, each as likely as the next.
    pub(crate) fn any_peer(&mut self, env: &Env) -> Option<ValidatorIndex> {
        let staked = env.cluster.epoch_at(env.now).staked();
        let draw = self.rng.usize(..staked.len());
        let mut candidates =
            [draw, (draw + 1) % staked.len()].map(|at| staked[at].index).into_iter();
        candidates.find(|&peer| Some(peer) != env.me)
    }

    /// Draws another member of the running epoch by stake, so that cheap keys cannot sway the draw.
    pub(crate) fn peer_by_stake(&mut self, env: &Env) -> Option<ValidatorIndex> {
        let peer = env.cluster.epoch_at(env.now).by_stake(self.rng.u128(..));
        if Some(peer) == env.me { self.any_peer(env) } else { Some(peer) }
    }

    pub(crate) fn authenticator(&self) -> &Authenticator {
        &self.auth
    }

    /// Adds the pair keys of the validators that a new epoch has enrolled.
    pub(crate) fn add_pair_keys(&mut self, keys: &[PairKey]) {
        self.auth.extend(keys);
    }

    pub(crate) fn counters(&self) -> &Counters {
        &self.counters
    }

    /// Notes a first wave that this node has sent, or has had shreds of.
    pub(crate) fn note_first_wave(&mut self, env: &Env, trees: &WaveTrees) {
        // A slot that is not live may be from the future of a wrong clock.
        let stays = |latest: &FirstWaveSummary| {
            latest.slot >= trees.slot() && env.schedule().live(latest.slot).contains(&env.now)
        };
        if !self.latest_first_wave.as_ref().is_some_and(stays) {
            self.latest_first_wave = Some(FirstWaveSummary::new(&env.cluster, trees, env.me));
        }
    }

    pub(crate) fn latest_first_wave(&self) -> Option<&FirstWaveSummary> {
        self.latest_first_wave.as_ref()
    }

    pub(crate) fn next_transmit(&mut self) -> Option<Transmit> {
        self.transmits.pop_front()
    }

    pub(crate) fn next_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }
}
