//! What a follower makes of its feed: how much of it arrives, which sets it has passed over, and whether
//! its upstream withholds (F5, F6).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_shred::{Header, Slot};

use crate::io::env::Env;
use crate::policy::WAVES_END_AFTER;
use crate::time::{Time, ms};
use crate::wire::shred_bitmap::ShredBitmap;

/// A set's shreds are counted for this long after the first, since they may be reordered or held up.
const COUNTING_TIME: Duration = ms(300);

/// The delivery is an average over about this many shreds. Before any has come, it is taken to be
/// `FIRST_DELIVERY`, with the weight of `FIRST_SAMPLES` shreds.
const DELIVERY_SAMPLES: f64 = 4000.0;
const FIRST_DELIVERY: f64 = 0.85;
const FIRST_SAMPLES: f64 = 100.0;

/// A validator's sets come by paths of different lengths, and so are rebuilt, and fed, out of order. However
/// near the feeder is, a set is therefore given this long to follow a later one.
const LEAST_OVERTAKING_TIME: Duration = ms(150);

/// Sets are looked at in batches this far apart, so that repair does not run a round for each.
const BATCH_PERIOD: Duration = ms(20);

/// The shreds of one set that the feeder has brought.
struct Arrivals {
    since: Time,
    indices: ShredBitmap,
    highest: u8,
}

/// Where a slot's useful shreds came from.
#[derive(Default)]
struct Sources {
    feeder: u32,
    others: u32,
}

/// Its maps have entries only for live slots, and for sets whose signatures have been checked.
pub(crate) struct Reception {
    /// The round trip to the feeder, if there is one.
    pub(super) overtaking_time: Option<Duration>,
    counting: BTreeMap<(Slot, u16), Arrivals>,
    arrived: f64,
    sent: f64,
    /// The sets that the feed has begun, and that have not overtaken the earlier ones yet; oldest first.
    leading: VecDeque<(Time, Slot, u16)>,
    /// For each slot, since when it has overtaken the earlier slots, and its latest set that has overtaken
    /// the earlier sets.
    reached: BTreeMap<Slot, (Time, u16)>,
    /// When the feed last began, or moved to another upstream.
    moved_at: Option<Time>,
    sources: BTreeMap<Slot, Sources>,
}

impl Default for Reception {
    fn default() -> Self {
        let (counting, leading, reached, sources) = Default::default();
        Self {
            overtaking_time: None,
            counting,
            arrived: FIRST_DELIVERY * FIRST_SAMPLES,
            sent: FIRST_SAMPLES,
            leading,
            reached,
            moved_at: None,
            sources,
        }
    }
}

impl Reception {
    pub(super) fn delivery_percent(&self) -> u8 {
        (100.0 * self.arrived / self.sent).round() as u8
    }

    /// Whether enough shreds have been counted that the first guess hardly shows in the delivery.
    pub(super) fn is_measured(&self) -> bool {
        self.sent >= DELIVERY_SAMPLES
    }

    pub(super) fn note_move(&mut self, now: Time) {
        self.moved_at = Some(now);
        self.counting.clear();
    }

    /// Notes a verified shred that the feeder has pushed, whether or not it was needed.
    pub(crate) fn note_fed(&mut self, env: &Env, header: &Header, index: u8) {
        let (now, slot) = (env.now, header.slot);
        if !env.schedule().live(slot).contains(&now) {
            return;
        }
        let arrivals = self.counting.entry((slot, header.number)).or_insert_with(|| {
            self.leading.push_back((now, slot, header.number));
            Arrivals { since: now, indices: ShredBitmap::default(), highest: 0 }
        });
        arrivals.indices.insert(index);
        arrivals.highest = arrivals.highest.max(index);
    }

    /// Notes that a shred of `slot` was needed, and whether the feeder sent it. Returns whether that shows the
    /// feeder to withhold: another has just supplied the first of a block that is overdue.
    pub(super) fn note_useful(&mut self, env: &Env, slot: Slot, is_from_feeder: bool) -> bool {
        if !env.schedule().live(slot).contains(&env.now) {
            return false;
        }
        let is_overdue = env.now >= env.schedule().end(slot) + WAVES_END_AFTER;
        let is_feeders = self.is_feeders(env, slot);
        let sources = self.sources.entry(slot).or_default();
        *if is_from_feeder { &mut sources.feeder } else { &mut sources.others } += 1;
        is_feeders && is_overdue && (sources.feeder, sources.others) == (0, 1)
    }

    /// Whether the present feeder has had all of `slot` to send.
    fn is_feeders(&self, env: &Env, slot: Slot) -> bool {
        self.moved_at.is_some_and(|at| at <= env.schedule().start(slot))
    }

    /// Judges a block that has just been completed. The feeder withholds if others sent most of it. Less is
    /// ordinary: sets reach a validator out of order, so a follower sometimes asks for one that is about to come.
    pub(super) fn shows_withholding(&mut self, env: &Env, slot: Slot) -> bool {
        let is_feeders = self.is_feeders(env, slot);
        self.sources.remove(&slot).is_some_and(|it| is_feeders && it.others > it.feeder)
    }

    /// From when the feed is not expected to bring any more of `slot`: a later slot has overtaken it, or
    /// the feed has moved since the slot began.
    pub(crate) fn passed_at(&self, env: &Env, slot: Slot) -> Time {
        let overtaken = self.reached.range(slot.next()..).map(|(_, &(since, _))| since);
        let moved = self.moved_at.filter(|&at| env.schedule().start(slot) < at);
        let moved = moved.map(|at| at.max(env.schedule().end(slot)));
        overtaken.chain(moved).min().unwrap_or(Time::NEVER)
    }

    /// The feed is not expected to bring any more of the sets of `slot` that have a lower number than this.
    pub(crate) fn reached_set(&self, slot: Slot) -> Option<u16> {
        self.reached.get(&slot).map(|&(_, number)| number)
    }

    fn overtaking_time(&self) -> Duration {
        self.overtaking_time.unwrap_or_default().max(LEAST_OVERTAKING_TIME)
    }

    pub(crate) fn wake_at(&self) -> Time {
        let delay = self.overtaking_time() + BATCH_PERIOD;
        self.leading.front().map_or(Time::NEVER, |&(at, ..)| at + delay)
    }

    /// Notes the sets that have by now overtaken the earlier ones, and counts those that have all come.
    pub(crate) fn tick(&mut self, now: Time) {
        let begun_by = now - self.overtaking_time();
        while let Some((_, slot, number)) = self.leading.pop_front_if(|(at, ..)| *at <= begun_by) {
            let (_, reached) = self.reached.entry(slot).or_insert((now, number));
            *reached = number.max(*reached);
        }
        // Shreds are sent in order of index, so all those below the highest were sent.
        for (_, set) in self.counting.extract_if(.., |_, set| now >= set.since + COUNTING_TIME) {
            let kept = (DELIVERY_SAMPLES / self.sent).min(1.0);
            self.arrived = kept * self.arrived + (set.indices.count() - 1) as f64;
            self.sent = kept * self.sent + f64::from(set.highest);
        }
    }

    /// Forgets the slots that `doomed` picks.
    pub(crate) fn forget(&mut self, doomed: impl Fn(Slot) -> bool) {
        self.reached.retain(|&slot, _| !doomed(slot));
        self.sources.retain(|&slot, _| !doomed(slot));
    }
}
