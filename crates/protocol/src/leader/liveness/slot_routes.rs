//! Choosing the trees for one of this node's slots, and telling the validators.
//!
//! Shortly before the slot, a relay map is announced. If much relay duty then dies, another
//! follows, and the block's recent sets are sent again under it. Smaller losses are left to the
//! code.
//!
//! The first relay map under each number stands, so a leader must not reuse one after a restart.
//! Only a process that started before the slot may sign it, and before the slot only the first
//! relay map and the shortcut are announced, within its last [`INITIAL_PROBE_PERIOD`]. A process
//! that started in that time skips both.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use kestrel_shred::{SecretKey, Slot};

use crate::cluster::epoch::Epoch;
use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::leader::liveness::probes::{DOWN_AFTER, PeerLatency, Probes, SUSPECT_AFTER};
use crate::leader::liveness::shortcut;
use crate::leader::send::batch::{Shortcut, Trees};
use crate::relay::maps::RelayMaps;
use crate::time::{Time, ms};
use crate::tree::duty::{ALARM, ONE};
use crate::wire::message::Message;
use crate::wire::packet::Body;
use crate::wire::relay_map::{RelayMap, RelayMapId, SignedRelayMap};

/// How long the validators are probed before the first relay map is made.
const INITIAL_PROBE_PERIOD: Duration = ms(550);

/// A relay map goes to everyone three times, unacknowledged, and is used after the second.
const ROUNDS: usize = 3;
const ROUNDS_BEFORE_USE: usize = 2;

/// How much of the link's queue a relay map may fill at a time.
const BACKLOG: Duration = ms(10);

/// A relay map on its way to the validators that its trees reach.
struct Announcement {
    message: Body,
    trees: Trees,
    round: usize,
    /// The heaviest are told first.
    next_rank: usize,
}

impl Announcement {
    fn new(
        env: &Env,
        out: &mut Outputs,
        key: &SecretKey,
        maps: &mut RelayMaps,
        slot: Slot,
        trees: Trees,
        map: RelayMap,
    ) -> Self {
        let signed = SignedRelayMap::new(env.cluster.id(), key, slot, trees.map_id, map);
        maps.insert(signed.clone());
        out.count(Counter::RelayMaps);
        Self { message: Message::RelayMap(signed).encode(), trees, round: 0, next_rank: 0 }
    }

    /// Sends up to one round, as the link allows. Returns whether the relay map has just become
    /// usable.
    fn send(&mut self, env: &Env, out: &mut Outputs, epoch: &Epoch) -> bool {
        while let Some(member) = epoch.members().get(self.next_rank) {
            if out.link().backlog(env.now) > BACKLOG {
                return false;
            }
            if self.trees.slot_trees.reaches(member.index) {
                out.send(env, member.index, self.message.clone());
            }
            self.next_rank += 1;
        }
        (self.round, self.next_rank) = (self.round + 1, 0);
        self.round == ROUNDS_BEFORE_USE
    }
}

pub(crate) struct SlotRoutes {
    slot: Slot,
    epoch: Arc<Epoch>,
    /// The trees in use.
    pub(crate) trees: Trees,
    pub(crate) shortcut: Option<Shortcut>,
    /// The latest relay map, which may not be in use yet, and whether an alarm called for it.
    number: RelayMapId,
    map: RelayMap,
    alarmed: bool,
    initial_probes_end: Time,
    /// The most urgent first; at most one for each relay map.
    announcements: Vec<Announcement>,
}

impl SlotRoutes {
    pub(crate) fn new(env: &Env, slot: Slot) -> Self {
        let (number, map) = Default::default();
        Self {
            slot,
            epoch: env.cluster.epoch(slot).clone(),
            trees: Trees::new(env, slot, number, &map),
            shortcut: None,
            number,
            map,
            alarmed: false,
            initial_probes_end: (env.now + INITIAL_PROBE_PERIOD)
                .max(env.clock().start(slot) - INITIAL_PROBE_PERIOD),
            announcements: Vec::new(),
        }
    }

    /// Has the validators probed at rates that suit the trees in use.
    pub(crate) fn watch(&self, env: &Env, out: &mut Outputs, probes: &mut Probes) {
        probes.watch(env, out, &self.epoch, self.trees.slot_trees.duty());
    }

    /// Makes a new relay map if it is time for the first, or if the one in use has gone bad.
    pub(crate) fn review(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        key: &SecretKey,
        maps: &mut RelayMaps,
        probes: &mut Probes,
    ) {
        let (is_first, start) =
            (self.number == RelayMapId::default(), env.clock().start(self.slot));
        let due = if is_first { self.initial_probes_end } else { start };
        let settled = self.number == self.trees.map_id && env.now >= due;
        let restarted = env.started >= start - INITIAL_PROBE_PERIOD;
        let next = self.number.next();
        let next = if is_first && restarted { next.and_then(RelayMapId::next) } else { next };
        let Some(number) = next.filter(|_| settled) else { return };
        self.alarmed = self.lost_share(env.now, probes) >= ALARM;
        if !is_first && !self.alarmed {
            return;
        }
        let up = probes.answering(env.now, &self.epoch);
        (self.number, self.map) =
            (number, RelayMap::new(self.down(env, out, probes), self.far(env, &up)));
        let trees = Trees::new(env, self.slot, number, &self.map);
        probes.watch(env, out, &self.epoch, trees.slot_trees.duty());
        self.announcements
            .insert(0, Announcement::new(env, out, key, maps, self.slot, trees, self.map.clone()));
        if is_first && !restarted && env.cluster.settings().shortcut {
            self.open_shortcut(env, out, key, maps, &up);
        }
    }

    /// The share of the duty that lies with nodes which are down, and which the relay map thinks
    /// up.
    fn lost_share(&self, now: Time, probes: &Probes) -> f64 {
        let duty = self.trees.slot_trees.duty();
        let lost = self.epoch.staked().iter().enumerate().filter(|&(rank, member)| {
            probes.silence(now, member.index) > DOWN_AFTER && !self.map.is_down(rank)
        });
        let lost: u64 = lost.map(|(rank, _)| duty.load(rank)).sum();
        lost as f64 / ((duty.relays + duty.leaves).max(1) * ONE) as f64
    }

    /// Marking a live node down costs little, so a short silence is enough.
    fn down(&self, env: &Env, out: &mut Outputs, probes: &Probes) -> Vec<usize> {
        let staked = self.epoch.staked();
        let silent = |&rank: &usize| probes.silence(env.now, staked[rank].index) > SUSPECT_AFTER;
        let mut down = Vec::from_iter((0..staked.len()).filter(silent));
        out.count_many(Counter::ValidatorsMarkedDown, down.len());
        // The next leader will need its link while this block's last sets are being relayed.
        down.extend(self.epoch.rank(env.cluster.leader(self.slot.next())));
        down
    }

    /// The longest detours: those who are far from most validators, or from this leader.
    fn far(&self, env: &Env, up: &[PeerLatency]) -> Vec<usize> {
        let stake = |peer: &PeerLatency| self.epoch.members()[peer.rank].stake as f64;
        let share = f64::from(env.cluster.settings().far_percent) / 100.0;
        let mut room = share * up.iter().map(stake).sum::<f64>();
        let mut by_detour = up.to_vec();
        by_detour.sort_by_key(|peer| Reverse(peer.round_trip + peer.remoteness));
        let fits = |peer: &&PeerLatency| {
            room -= stake(peer);
            room >= 0.0
        };
        by_detour.iter().take_while(fits).map(|peer| peer.rank).collect()
    }

    fn open_shortcut(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        key: &SecretKey,
        maps: &mut RelayMaps,
        up: &[PeerLatency],
    ) {
        let Some((map, gain)) = shortcut::choose(up) else { return };
        let trees = Trees::new(env, self.slot, RelayMapId::SHORTCUT, &map);
        // With no relays, its recipients's links could not carry it.
        if trees.slot_trees.duty().relays > 0 {
            self.announcements.push(Announcement::new(
                env,
                out,
                key,
                maps,
                self.slot,
                trees.clone(),
                map,
            ));
            self.shortcut = Some(Shortcut { trees, gain });
        }
    }

    /// Sends some of the announcements. Returns whether an alarm's relay map has just come into
    /// use.
    pub(crate) fn announce(&mut self, env: &Env, out: &mut Outputs) -> bool {
        let mut switched = false;
        for news in &mut self.announcements {
            if news.send(env, out, &self.epoch) && news.trees.map_id == self.number {
                (self.trees, switched) = (news.trees.clone(), true);
            }
        }
        self.announcements.retain(|news| news.round < ROUNDS);
        switched && self.alarmed
    }
}
