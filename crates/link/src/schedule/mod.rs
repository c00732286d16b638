//! The schedule: when each slot starts and ends at this node, and whether it is live.
//!
//! There are two policies. By default the wall clock opens a slot every `slot_ms`
//! ([`SlotClock`]). With `schedule = "consensus"` the client opens each slot and names its leader
//! ([`openings`]). The rest of the protocol asks a [`Schedule`], and gets answers in monotonic time
//! under either policy. What has not happened yet happens at [`Time::NEVER`], and what happened too
//! long ago to matter happened at time zero.
//!
//! A schedule takes and gives [places](Lanes::place), while the clock and the openings count true slots.

pub mod guess;
pub mod openings;
mod slot_map;

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use kestrel_shred::{Lane, Lanes, PerLane, PublicKey, Slot};
use serde::{Deserialize, Serialize};

use self::guess::Bounds;
use self::openings::Openings;
use crate::time::{LIVE_AFTER_END, SlotClock, SlotTime, Time, missing_after};

/// What opens the slots of a cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[non_exhaustive]
pub enum ScheduleKind {
    /// The wall clock opens a slot every `slot_ms`, and the epoch says who leads it.
    #[default]
    Clock,
    /// Each node's client opens the slots and names their leaders, at its engine's own pace.
    ///
    /// Under Simplex four nodes finalized about 100 blocks a second with this, against 2.5 on the
    /// clock, and went on after a halt. It is off because no slot opens until an engine opens it,
    /// and because leaders that are not known ahead cost more: a median wait of 110 ms, against 46,
    /// and 2.72 bytes for each byte, against 1.90. Choose it if the engine's rounds are not tied to
    /// the clock. See `journal/consensus-slots.md`.
    Consensus,
}

impl ScheduleKind {
    /// Whether this is [`Self::Clock`].
    pub fn is_clock(&self) -> bool {
        *self == Self::Clock
    }
}

/// Says when each slot is at this node. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct Schedule {
    /// Under consensus only its `slot_len` matters, as the time that a block may take to send.
    clock: SlotClock,
    bounds: Bounds,
    /// `None` if the wall clock opens the slots.
    openings: Option<Arc<PerLane<Arc<Openings>>>>,
    /// The latest slot that the client has opened, or has named a root in, in any lane.
    latest: Option<Slot>,
    lanes: Lanes,
    /// If this is set, the schedule is that of one lane, and its places are true slots.
    only: Option<Lane>,
}

impl Schedule {
    pub(crate) fn new(kind: ScheduleKind, clock: SlotClock, lanes: Lanes) -> Self {
        let openings = || Arc::new(PerLane::new(lanes, |_| Arc::new(Openings::new(lanes))));
        Self {
            bounds: Bounds { soonest: clock.times.clone(), latest: clock.times.clone() },
            clock,
            openings: (kind == ScheduleKind::Consensus).then(openings),
            latest: None,
            only: None,
            lanes,
        }
    }

    /// How its places are numbered.
    pub fn lanes(&self) -> Lanes {
        self.lanes
    }

    pub(crate) fn of_lane(&self, lane: Lane) -> Self {
        Self { lanes: Lanes::ONE, only: Some(lane), ..self.clone() }
    }

    pub(crate) fn lane_of(&self, place: Slot) -> Lane {
        self.only.unwrap_or(self.lanes.lane_of(place))
    }

    /// The openings of the lane that `place` is in, and its slot.
    fn locate(&self, place: Slot) -> (Option<&Openings>, Slot) {
        (self.openings.as_ref().map(|it| &*it[self.lane_of(place)]), self.lanes.slot_of(place))
    }

    /// What opens the slots.
    pub fn kind(&self) -> ScheduleKind {
        if self.openings.is_some() { ScheduleKind::Consensus } else { ScheduleKind::Clock }
    }

    /// The slot clock, which [guesses](guess) at the slots that no known epoch governs.
    pub fn clock(&self) -> &SlotClock {
        &self.clock
    }

    /// The same schedule, under another reading of the wall clock.
    pub fn with_clock(&self, clock: SlotClock) -> Self {
        Self { clock, ..self.clone() }
    }

    pub(crate) fn set_times(&mut self, likely: Arc<[SlotTime]>, bounds: Bounds) {
        (self.clock.times, self.bounds) = (likely, bounds);
    }

    /// Changes the openings of `lane`; `None` if the wall clock opens the slots.
    pub(crate) fn change_openings<T>(
        &mut self,
        lane: Lane,
        edit: impl FnOnce(&mut Openings) -> T,
    ) -> Option<T> {
        let all = Arc::make_mut(self.openings.as_mut()?);
        let before = all[lane].latest();
        let result = edit(Arc::make_mut(&mut all[lane]));
        self.latest = match all[lane].latest() {
            // A named root has been given up.
            after if after < before => all.values().filter_map(|it| it.latest()).max(),
            after => after.max(self.latest),
        };
        Some(result)
    }

    /// The leader that the client has named for `slot`.
    pub fn named_leader(&self, slot: Slot) -> Option<&PublicKey> {
        let (openings, slot) = self.locate(slot);
        openings?.leader(slot)
    }

    /// The time before which the cluster cannot have any block.
    pub fn genesis(&self) -> Time {
        if self.openings.is_some() { Time(0) } else { self.clock.start(Slot(0)) }
    }

    /// When `slot` starts.
    pub fn start(&self, slot: Slot) -> Time {
        match self.locate(slot) {
            (None, slot) => self.clock.start(slot),
            (Some(openings), slot) => openings.times(slot).start,
        }
    }

    /// When `slot` ends. Its first wave should have left the leader by then.
    pub fn end(&self, slot: Slot) -> Time {
        match self.locate(slot) {
            (None, slot) => self.clock.end(slot),
            (Some(openings), slot) => openings.times(slot).end(),
        }
    }

    /// When a node takes and relays the shreds of `slot` without having asked for them, provided
    /// that it knows the slot's leader.
    pub fn live(&self, slot: Slot) -> Range<Time> {
        match self.locate(slot) {
            (None, slot) => self.clock.live(slot),
            (Some(openings), slot) => openings.live(slot),
        }
    }

    /// When the client opened `slot`, or passed it over; `None` if the wall clock opens the slots.
    pub fn opened_at(&self, slot: Slot) -> Option<Time> {
        let (openings, slot) = self.locate(slot);
        Some(openings?.times(slot).opened)
    }

    /// When a node that has not completed `slot` reports it missing (T1).
    pub fn missing_at(&self, slot: Slot) -> Time {
        // A shred may be late by any amount, so the report does not count from the first one.
        match self.locate(slot) {
            (None, slot) => self.latest().missing_at(slot),
            (Some(openings), slot) => {
                let times = openings.times(slot);
                times.opened + missing_after(times.len)
            }
        }
    }

    /// The last place of the slot that is running `now`; `None` before the first has started.
    pub fn running(&self, now: Time) -> Option<Slot> {
        Some(self.lanes.last_place(self.running_slot(now)?))
    }

    /// That slot itself.
    pub fn running_slot(&self, now: Time) -> Option<Slot> {
        match &self.openings {
            None => self.clock.slot_at(now),
            Some(_) => self.latest,
        }
    }

    /// The latest true slot of `lane` that the client has opened, or has named a root in.
    pub fn latest_in(&self, lane: Lane) -> Option<Slot> {
        self.openings.as_ref()?[self.only.unwrap_or(lane)].latest()
    }

    /// How far each lane has got, in true slots: to its durable root or, at a node without roots, to its latest opening.
    pub(crate) fn progress(&self) -> impl Iterator<Item = (Lane, Option<Slot>)> {
        let lanes = || self.openings.iter().flat_map(|all| all.values());
        let has_roots = lanes().any(|it| it.root().is_some());
        self.lanes
            .iter()
            .zip(lanes().map(move |it| if has_roots { it.root() } else { it.latest() }))
    }

    /// Since when the true slots before `slot` are over: some lane has reached it, and none has opened an earlier one.
    /// To a process whose openings began well after `slot`, they are long past.
    pub(crate) fn moved_on_to(&self, slot: Slot) -> Time {
        let Some(lanes) = &self.openings else { return self.clock.start(slot) };
        let reached = lanes.values().map(|it| it.reached_at(slot)).fold(Time::NEVER, Time::min);
        let well_after = openings::nearby(slot).end().next();
        if reached < Time::NEVER && !lanes.values().any(|it| it.began_before(well_after)) {
            return Time(0);
        }
        lanes.values().filter_map(|it| it.lagged_at(slot)).fold(reached, Time::max)
    }

    /// The latest slot of which an honest node can have a block by `now`. Only a clock limits that.
    pub fn latest_possible(&self, now: Time) -> Option<Slot> {
        self.latest_live_by(&self.soonest(), now)
    }

    /// The same, of the slots that are sure to have become live.
    pub fn latest_certain(&self, now: Time) -> Option<Slot> {
        self.latest_live_by(&self.latest(), now)
    }

    fn latest_live_by(&self, clock: &SlotClock, now: Time) -> Option<Slot> {
        match &self.openings {
            None => Some(self.lanes.last_place(clock.latest_live(now)?)),
            Some(_) => Some(Slot(u64::MAX)),
        }
    }

    /// The slots that have started and are live at `now`, the latest first.
    pub fn live_slots(&self, now: Time) -> Vec<Slot> {
        self.open_slots(now, self.lanes.count(), |_| false)
    }

    /// Those of them that are not final. On the clock only the first `lanes` count, and each is walked no further back than
    /// to a final slot, so the cost follows what is undecided and not how long slots are live.
    pub(crate) fn open_slots(
        &self,
        now: Time,
        lanes: usize,
        is_final: impl Fn(Slot) -> bool,
    ) -> Vec<Slot> {
        let is_open = |&slot: &Slot| !is_final(slot) && now < self.live(slot).end;
        let mut live = Vec::new();
        for lane in self.lanes.iter() {
            let place = |slot| self.lanes.place(slot, lane);
            if let Some(openings) = &self.openings {
                live.extend(
                    openings[self.only.unwrap_or(lane)].recent().map(place).filter(is_open),
                );
            } else if usize::from(lane.0) < lanes {
                let started = (0..self.clock.next_after(now).0).rev();
                live.extend(started.map(|it| place(Slot(it))).take_while(is_open));
            }
        }
        live.sort_unstable_by(|a, b| b.cmp(a));
        live
    }

    /// About how far apart the slots are. Consensus may open them faster than the clock would.
    pub fn pace(&self) -> Duration {
        let lanes = self.openings.iter().flat_map(|all| all.values());
        let recent = lanes.map(|openings| openings.recent_count()).max().unwrap_or(0);
        let measured = LIVE_AFTER_END.checked_div(recent as u32);
        measured.map_or(self.clock.slot_len, |measured| measured.min(self.clock.slot_len))
    }

    /// The running slot, and those that may start within `notice`.
    pub fn upcoming(&self, now: Time, notice: Duration) -> Range<Slot> {
        let lanes = self.openings.iter().flat_map(|all| all.values());
        let opened = lanes.map(|openings| openings.upcoming()).max_by_key(|slots| slots.start);
        let slots = opened.unwrap_or_else(|| {
            self.clock.slot_at(now).unwrap_or_default()..self.clock.next_after(now + notice)
        });
        self.lanes.first_place(slots.start)..self.lanes.first_place(slots.end)
    }

    /// The places, in all lanes, of the slots that are live once `slot` has been opened or rooted.
    pub fn nearby(&self, slot: Slot) -> RangeInclusive<Slot> {
        self.lanes.places(openings::nearby(self.lanes.slot_of(slot)))
    }

    /// The slots from `first` on in its lane that get a verdict, in order: on the clock every slot, and otherwise
    /// those that the client has opened.
    pub fn judged_from(&self, first: Slot) -> Box<dyn Iterator<Item = Slot> + '_> {
        let place = move |slot| self.lanes.place(slot, self.lanes.lane_of(first));
        match self.locate(first) {
            (None, _) => Box::new((first.0..u64::MAX).step_by(self.lanes.count()).map(Slot)),
            (Some(openings), first) => Box::new(openings.opened_from(first).map(place)),
        }
    }

    /// Whether the packets of `slot` cannot be used at `now`, but may be once the client opens it.
    pub(crate) fn awaits_opening(
        &self,
        slot: Slot,
        now: Time,
        knows_leader: impl FnOnce() -> bool,
    ) -> bool {
        let (openings, slot) = self.locate(slot);
        openings.is_some_and(|it| {
            // A slot that is open has no known leader if an epoch has since removed the one named.
            let has_come =
                || it.leader(slot).is_some() || it.is_rooted(slot) || it.live(slot).contains(&now);
            it.may_yet_open(slot) && !(knows_leader() && has_come())
        })
    }

    /// Whether `slot` may be a mere gap in the numbering, since it has not been opened. The clock leaves
    /// no gaps.
    pub fn may_be_gap(&self, slot: Slot) -> bool {
        let (openings, slot) = self.locate(slot);
        openings.is_some_and(|it| it.leader(slot).is_none())
    }

    /// Whether the client has opened a later slot than `slot`, and none near it.
    pub fn is_jumped(&self, slot: Slot) -> bool {
        let (openings, slot) = self.locate(slot);
        openings.is_some_and(|it| it.is_jumped(slot))
    }

    /// The earliest slot of its lane that may still be running when a block of `slot` is rooted.
    pub fn earliest_overlapping(&self, slot: Slot) -> Slot {
        let earliest = || self.clock.slot_at(self.live(slot).start).unwrap_or_default();
        match &self.openings {
            None => self.lanes.place(earliest(), self.lanes.lane_of(slot)).min(slot),
            Some(_) => slot,
        }
    }

    /// Whether no honest node can have a block of `slot` yet, whatever the unknown epochs say. Only a clock can rule that out.
    pub fn is_premature(&self, slot: Slot, now: Time) -> bool {
        self.openings.is_none() && now < self.soonest().live(self.lanes.slot_of(slot)).start
    }

    /// Whether the clock shows that `slot` had started by `time`. When the client opened a slot
    /// here says nothing of when it opened the slot for an earlier process.
    pub fn had_started_by(&self, slot: Slot, time: Time) -> bool {
        self.openings.is_none() && self.start(slot) <= time
    }

    /// Whether `slot` may be of any age although its times are recent or to come, since this process has opened no earlier one
    /// in its lane, and has only just begun to open any.
    pub fn may_precede_process(&self, slot: Slot, now: Time) -> bool {
        let (openings, slot) = self.locate(slot);
        let mut lanes = self.openings.iter().flat_map(|all| all.values());
        openings.is_some_and(|it| !it.began_before(slot))
            && lanes.all(|it| now < it.reached_at(Slot(0)) + LIVE_AFTER_END)
    }

    /// Whether the client opens the slots, and names the leaders that their epoch does not list.
    pub fn is_opened_by_client(&self) -> bool {
        self.openings.is_some()
    }

    /// Whether a leader knows ahead when its slot will start.
    pub fn gives_notice(&self) -> bool {
        self.openings.is_none()
    }

    /// Whether slots come at a fixed rate, so that a budget for each slot also bounds the traffic
    /// of a second.
    pub fn has_fixed_rate(&self) -> bool {
        self.openings.is_none()
    }

    /// Whether a peer's wall clock can be expected to agree with this node's.
    pub fn clocks_agree(&self) -> bool {
        self.openings.is_none()
    }
}
