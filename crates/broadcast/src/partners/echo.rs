//! The echo, by which a leader learns whether a set has failed for everyone.
//!
//! Two panels send the leader their statuses. The *near* one is made of the first wave's heads, and answers within
//! milliseconds. Attackers can make themselves heads by standing near a leader, so the promise rests on the *world*
//! panel, which is drawn by stake and by keys. A set is short if half of either panel lacks it. A member that has fallen
//! silent is taken to lack all that it has not confirmed, so with every status lost the leader sends everything.

use std::time::Duration;

use kestrel_link::cluster::Cluster;
use kestrel_link::cluster::epoch::{Epoch, ValidatorIndex};
use kestrel_link::peers::Observation;
use kestrel_link::time::Time;
use kestrel_link::wire::packet::KeyPrefix;
use kestrel_link::wire::status::{Need, Status};
use kestrel_shred::{Header, PublicKey, Slot};

use crate::policy::{HANDLING_TIME, PARTNERS, QUIET_PERIOD, STATUS_PERIOD, UNKNOWN_ROUND_TRIP};
use crate::tree::duty::ONE;
use crate::tree::{WaveTrees, scale, split_mix};

/// The seats of each panel. Attackers with a tenth of the stake and of the keys hold half of one world panel in 16,000.
const SEATS: u64 = 16;
/// A member is silent once this many of its statuses in a row have failed to come.
const MISSED_ECHOES: u32 = 3;

/// The time between two echoes. Where many lead at once it is longer, so that a node sends about as many of those as
/// of statuses to its partners, even if every member has a lane.
pub fn period(cluster: &Cluster, slot: Slot) -> Duration {
    let members = cluster.epoch(slot).staked().len();
    let seats = members.min(2 * SEATS as usize) * cluster.lanes().count();
    (STATUS_PERIOD * seats.div_ceil(PARTNERS * members) as u32).min(QUIET_PERIOD)
}

/// A leader keeps its panels from block to block, so that its echo does not grow with its blocks a second.
fn panel_seed(cluster: &Cluster, slot: Slot) -> u64 {
    cluster.epoch(slot).short_digest()
        ^ cluster.signer(slot).map_or(0, |key| KeyPrefix::from(key).0)
}

/// Whether `member` is on the near panel of a first wave, which a head is with a chance in proportion to its duty.
pub fn is_on_near_panel(cluster: &Cluster, trees: &WaveTrees, member: ValidatorIndex) -> bool {
    cluster.epoch(trees.slot()).rank(member).is_some_and(|rank| {
        let draw = split_mix(!panel_seed(cluster, trees.slot()), rank as u64) % ONE;
        trees.duty().head_chance.get(rank).is_some_and(|chance| draw < SEATS * chance)
    })
}

/// The seats of the world panel of `slot`. A member may have several.
pub fn world_panel(cluster: &Cluster, slot: Slot) -> impl Iterator<Item = ValidatorIndex> {
    cluster
        .signer(slot)
        .into_iter()
        .flat_map(move |leader| world_panel_of(cluster.epoch(slot), leader))
}

/// The same for any slot that `leader` leads in `epoch`.
pub(crate) fn world_panel_of(
    epoch: &Epoch,
    leader: &PublicKey,
) -> impl Iterator<Item = ValidatorIndex> {
    let seed = epoch.short_digest() ^ KeyPrefix::from(leader).0;
    (0..SEATS / 2).flat_map(move |pair| {
        let [high, low, key] = [0, 1, 2].map(|nth| split_mix(seed, 3 * pair + nth));
        let by_keys = epoch.staked()[scale(key, epoch.staked().len())].index;
        [epoch.by_stake(u128::from(high) << 64 | u128::from(low)), by_keys]
    })
}

/// The way by which shreds were sent.
#[derive(Clone, Copy)]
pub(crate) enum Way {
    FirstWave,
    Lap,
}

struct Seat {
    member: ValidatorIndex,
    /// Its latest status, and when that came.
    heard: Option<(Time, Status)>,
    /// How long that status had waited in queues.
    age: Duration,
    /// `None` while the probes show the member to be down.
    round_trip: Option<Duration>,
}

/// What the panels have said of one block.
pub(crate) struct Echo {
    slot: Slot,
    /// A member that has not been heard for this long is silent.
    patience: Duration,
    /// The near panel and the world panel, which stand for the heads of each [`Way`].
    panels: [Vec<Seat>; 2],
    /// For each way, the round trip to its farther heads.
    detours: [Duration; 2],
    /// What queues and handling add to the way of a set and of its echo.
    allowance: Duration,
    /// The detour of a first wave that goes by stripes, which the near panel does not show.
    by_stripes: Option<Duration>,
    /// When the panels were last observed, and when the block's first set left.
    now: Time,
    began: Time,
}

impl Echo {
    pub(crate) fn new(
        cluster: &Cluster,
        slot: Slot,
        near: Vec<ValidatorIndex>,
        by_stripes: Option<Duration>,
    ) -> Self {
        let seat = |member| {
            (member != cluster.leader(slot)).then_some(Seat {
                member,
                heard: None,
                age: Duration::ZERO,
                round_trip: None,
            })
        };
        let near = near.into_iter().filter_map(seat).collect();
        let world = world_panel(cluster, slot).filter_map(seat).collect();
        Self {
            slot,
            patience: period(cluster, slot) * MISSED_ECHOES,
            panels: [near, world],
            detours: Default::default(),
            allowance: HANDLING_TIME,
            by_stripes,
            now: Time(0),
            began: Time::NEVER,
        }
    }

    /// The holder of each seat.
    pub(crate) fn members(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.panels.iter().flatten().map(|seat| seat.member)
    }

    pub(crate) fn has_seat(&self, member: ValidatorIndex) -> bool {
        self.members().any(|it| it == member)
    }

    /// Takes a status with its [age](super::age), and returns whether its sender has a seat.
    pub(crate) fn note_status(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        (status, age): (&Status, Duration),
    ) -> bool {
        let seats = self.panels.iter_mut().flatten().filter(|seat| seat.member == from);
        seats.fold(false, |_, seat| {
            (seat.heard, seat.age) = (Some((now, status.about(self.slot))), age);
            true
        })
    }

    /// Takes what the probes show of the members of `epoch`, by rank, and the times by which to judge.
    pub(crate) fn observe<'a>(
        &mut self,
        now: Time,
        (began, is_last_resort): (Time, bool),
        epoch: &Epoch,
        observe: impl Fn(usize) -> Observation<'a>,
    ) {
        (self.now, self.began) = (now, began);
        let mut queues = Vec::new();
        let observed = |seat: &Seat| epoch.rank(seat.member).map(&observe);
        // If nobody answers, all may still be able to receive.
        let is_any_up = self.panels.iter().flatten().filter_map(observed).any(|it| it.is_up);
        for (panel, detour) in self.panels.iter_mut().zip(&mut self.detours) {
            for seat in panel.iter_mut() {
                let seen = observed(seat).filter(|it| it.is_up || !is_any_up);
                seat.round_trip = seen.map(|it| it.round_trip.unwrap_or(UNKNOWN_ROUND_TRIP));
                queues.extend(
                    seen.and_then(|it| if is_last_resort { it.spread } else { it.queueing }),
                );
            }
            *detour = quantile(panel.iter().filter_map(|seat| seat.round_trip).collect(), 3, 4);
        }
        if let Some(detour) = self.by_stripes {
            self.detours[Way::FirstWave as usize] = detour;
        }
        // A set makes three hops and its echo one, and each may wait in a queue. The last resort waits only for
        // delays that waver, since a steady one may be a longer path.
        self.allowance = HANDLING_TIME + 4 * quantile(queues, 1, 2);
    }

    /// Whether the first wave's trees are a much shorter way than a lap.
    pub(crate) fn are_heads_near(&self) -> bool {
        self.by_stripes.is_some()
            || self.detours[Way::FirstWave as usize]
                <= self.allowance.max(self.detours[Way::Lap as usize] / 2)
    }

    /// Whether any status has come.
    pub(crate) fn is_heard(&self) -> bool {
        self.panels.iter().flatten().any(|seat| seat.heard.is_some())
    }

    /// Whether most of both panels have the set of `header`, so that partners can serve the rest.
    pub(crate) fn is_confirmed(&self, header: &Header) -> bool {
        self.panels.iter().all(|panel| {
            let up = panel.iter().filter(|seat| seat.round_trip.is_some());
            let lacks = up.map(|seat| {
                seat.heard
                    .as_ref()
                    .and_then(|(_, it)| it.need(header.slot, header.number))
                    .is_none_or(|it| it.shreds > 0)
            });
            !quantile(lacks.collect(), 1, 2)
        })
    }

    /// How many shreds half of a panel lacks of the set of `header`, although those that left by `way` until `sent_at`
    /// have had time to be counted.
    pub(crate) fn shortfall(&self, header: &Header, way: Way, sent_at: Time) -> usize {
        let Self { now, began, .. } = *self;
        let detour = self.detours[way as usize];
        let of_seat = |seat: &Seat| {
            // The way through a head and back takes between the longer of the two round trips and their sum.
            let direct = seat.round_trip?;
            let delay = direct.max(detour) + direct.min(detour) / 2 + self.allowance;
            let (heard_at, need) = match &seat.heard {
                Some((at, status)) => (*at, status.need(header.slot, header.number)),
                None => (Time(0), None),
            };
            let is_silent = now >= heard_at.max(began + delay) + self.patience;
            let need = if is_silent { need.or(Some(Need::EVERYTHING)) } else { need };
            let speaks_for = if is_silent { now } else { heard_at - seat.age };
            Some(need.filter(|_| speaks_for >= sent_at + delay).map_or(0, |it| it.of(header.shape)))
        };
        let of_panel =
            |panel: &Vec<Seat>| quantile(panel.iter().filter_map(of_seat).collect(), 1, 2);
        self.panels.iter().map(of_panel).fold(0, usize::max)
    }
}

/// The value that has `below` parts in `parts` of the values before it, or the default if there are none.
fn quantile<T: Ord + Copy + Default>(mut values: Vec<T>, below: usize, parts: usize) -> T {
    values.sort_unstable();
    values.get(values.len() * below / parts).copied().unwrap_or_default()
}
