//! What a follower makes of its feed: how much of it arrives, which sets it has passed over, and whether
//! its upstream withholds (F5, F6).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_broadcast::fetch::Fed;
use kestrel_broadcast::policy::WAVES_END_AFTER;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::shred_bitmap::ShredBitmap;
use kestrel_shred::Slot;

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

/// A slot that is not live has no times, as at a node that opens no slots. Its block counts as new for this long
/// after an upstream's tip was still before it. An older one is being synced, and no feeder owes it.
const NEW_FOR: Duration = ms(10_000);

/// A new feed that has brought nothing for a slot and this long is not waited for by a node that is repairing.
const FIRST_SHRED_WITHIN: Duration = ms(100);

/// A feed has this long after a slot's end to begin a block that an upstream is known to have whole.
const KNOWN_BLOCK_BEGINS_WITHIN: Duration = ms(200);

/// A path seems to lose the feed once this many blocks have come mostly by the feeder's repair, which ordinary loss does
/// not cause. The blocks that the feed has brought do not count against them, or a stranger could keep below any share.
const MOST_DOUBT: u32 = 3;

/// Who sent a shred that was needed.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    Feed,
    RepairByFeeder(ValidatorIndex),
    Other(ValidatorIndex),
}

impl Source {
    pub(crate) fn other(self) -> Option<ValidatorIndex> {
        if let Self::Other(peer) = self { Some(peer) } else { None }
    }
}

/// The shreds of one set that the feeder has brought.
struct Arrivals {
    since: Time,
    indices: ShredBitmap,
}

/// Where a slot's useful shreds came from.
struct Sources {
    since: Time,
    feeder: u32,
    /// How many of the feeder's had to be asked for, although its feed owed them.
    repaired: u32,
    others: u32,
}

/// Its maps have entries only for slots that are live or new, and for sets whose signatures have been checked.
pub(crate) struct Reception {
    /// The round trip to the feeder, if there is one.
    pub(crate) overtaking_time: Option<Duration>,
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
    /// Whether the feed has brought nothing since then, and has not been judged for that.
    is_on_trial: bool,
    sources: BTreeMap<Slot, Sources>,
    /// How many blocks of the present feed count toward [`MOST_DOUBT`].
    doubt: u32,
    /// The tips with which upstreams have answered the polls of the last [`NEW_FOR`], and when each was polled.
    tips: VecDeque<(Time, ValidatorIndex, Option<Slot>)>,
}

impl Default for Reception {
    fn default() -> Self {
        let (counting, leading, reached, sources, tips) = Default::default();
        Self {
            overtaking_time: None,
            counting,
            arrived: FIRST_DELIVERY * FIRST_SAMPLES,
            sent: FIRST_SAMPLES,
            leading,
            reached,
            moved_at: None,
            is_on_trial: false,
            sources,
            doubt: 0,
            tips,
        }
    }
}

impl Reception {
    pub(crate) fn delivery_percent(&self) -> u8 {
        (100.0 * self.arrived / self.sent).round() as u8
    }

    /// Whether enough shreds have been counted that the first guess hardly shows in the delivery.
    pub(crate) fn is_measured(&self) -> bool {
        self.sent >= DELIVERY_SAMPLES
    }

    pub(crate) fn note_move(&mut self, now: Time) {
        (self.moved_at, self.is_on_trial, self.doubt) = (Some(now), true, 0);
        self.counting.clear();
        self.sources.clear();
    }

    /// Notes verified shreds of a set that the feeder has pushed, whether or not they were needed.
    pub(crate) fn note_fed(
        &mut self,
        env: &Env,
        (slot, number): (Slot, u16),
        indices: ShredBitmap,
    ) {
        let now = env.now;
        self.is_on_trial = false;
        if !env.schedule().live(slot).contains(&now) {
            return;
        }
        let arrivals = self.counting.entry((slot, number)).or_insert_with(|| {
            self.leading.push_back((now, slot, number));
            Arrivals { since: now, indices: ShredBitmap::default() }
        });
        arrivals.indices.add_all(&indices);
    }

    /// Notes the tip with which an upstream has answered a poll that was sent `at` that time.
    pub(crate) fn note_tip(&mut self, at: Time, from: ValidatorIndex, tip: Option<Slot>) {
        self.tips.retain(|&(polled, ..)| at < polled + NEW_FOR);
        self.tips.push_back((at, from, tip));
    }

    /// Whether `upstream` has only lately got the block of `slot`, and since the present feed began.
    fn is_new_at(&self, env: &Env, upstream: ValidatorIndex, slot: Slot) -> bool {
        let mut tips = self.tips.iter().filter(|&&(at, from, _)| {
            from == upstream && env.now < at + NEW_FOR && self.moved_at.is_some_and(|it| it <= at)
        });
        // An answer without a tip does not say which lane it is about.
        let is_before = |tip| env.lanes().allows_parent(slot, Some(tip));
        tips.any(|&(.., tip)| tip.map_or(env.lanes().is_one(), is_before))
    }

    /// Notes that so many `shreds` of `slot` were needed, and who sent them. Returns whether that
    /// shows the feeder to withhold: another has just supplied the first of a block that is overdue, or any of a
    /// live one although the feed has had time to begin. A node that is behind comes to the first kind late.
    pub(crate) fn note_useful(
        &mut self,
        env: &Env,
        slot: Slot,
        (source, shreds): (Source, u32),
    ) -> bool {
        let (now, schedule, other) = (env.now, env.schedule(), source.other());
        let is_live = schedule.live(slot).contains(&now);
        let begins_by =
            self.moved_at.map(|at| at + env.cluster.clock().slot_len + FIRST_SHRED_WITHIN);
        if is_live && other.is_some() && self.is_on_trial && begins_by.is_some_and(|at| now >= at) {
            self.is_on_trial = false;
            return true;
        }
        // Only a slot that the present feeder has had all of to send counts against it.
        let is_owed = |other| match is_live {
            true => self.moved_at.is_some_and(|at| at <= schedule.start(slot)),
            false => self.is_new_at(env, other, slot),
        };
        if !other.is_none_or(is_owed) {
            return false;
        }
        let is_missed = matches!(source, Source::RepairByFeeder(feeder) if is_owed(feeder));
        let due = self.missed_at(env, slot).unwrap_or(Time::NEVER);
        let is_overdue = is_live && now >= due.min(schedule.end(slot) + WAVES_END_AFTER);
        let sources = self.sources.entry(slot);
        let sources = sources.or_insert(Sources { since: now, feeder: 0, repaired: 0, others: 0 });
        sources.repaired += shreds * u32::from(is_missed);
        *if other.is_none() { &mut sources.feeder } else { &mut sources.others } += shreds;
        is_overdue && (sources.feeder, sources.others) == (0, shreds)
    }

    /// Judges a block that has just been completed, if it was the feeder's to send. The feeder withholds if others sent most of it. Less is
    /// ordinary: sets reach a validator out of order, so a follower sometimes asks for one that is about to come.
    pub(crate) fn shows_withholding(&mut self, slot: Slot) -> Option<bool> {
        let Sources { feeder, repaired, others, .. } = self.sources.remove(&slot)?;
        self.doubt = self.doubt.saturating_add((2 * repaired > feeder + others).into());
        Some(others > feeder)
    }

    /// Whether the feeder's answers to repair arrive, and its feed does not.
    pub(crate) fn loses_feed(&self) -> bool {
        self.doubt >= MOST_DOUBT
    }

    /// From when the feed is not expected to bring any more of `slot`: a later slot has overtaken it,
    /// the feed has moved since the slot began, or it has missed the slot.
    fn passed_at(&self, env: &Env, slot: Slot) -> Time {
        let overtaken = self.reached_from(env, env.lanes().later(slot, 1));
        let moved = self.moved_at.filter(|&at| env.schedule().start(slot) < at);
        let moved = moved.map(|at| at.max(env.schedule().end(slot)));
        overtaken.chain(moved).chain(self.missed_at(env, slot)).min().unwrap_or(Time::NEVER)
    }

    /// Since when the feed has reached each slot from `first` on in its lane.
    fn reached_from(&self, env: &Env, first: Slot) -> impl Iterator<Item = Time> {
        let lanes = env.lanes();
        let later = self.reached.range(first..);
        later
            .filter(move |(slot, _)| lanes.lane_of(**slot) == lanes.lane_of(first))
            .map(|(_, &(since, _))| since)
    }

    /// When the first poll was sent whose answer had a tip in `slot`, or later in its lane.
    fn named_at(&self, env: &Env, slot: Slot) -> Option<Time> {
        let has_reached = |tip| tip == slot || env.lanes().allows_parent(tip, Some(slot));
        self.tips.iter().find(|&&(.., tip)| tip.is_some_and(has_reached)).map(|&(at, ..)| at)
    }

    /// Whether an upstream's tip has reached `slot`, and the feed has not.
    fn is_behind(&self, env: &Env, slot: Slot) -> bool {
        self.reached_from(env, slot).next().is_none() && self.named_at(env, slot).is_some()
    }

    /// When the feed should have begun `slot`, if it has not, and an upstream's tip has reached that slot.
    fn missed_at(&self, env: &Env, slot: Slot) -> Option<Time> {
        let named_at = self.named_at(env, slot)?;
        let has_begun =
            self.reached.contains_key(&slot) || self.leading.iter().any(|&(_, it, _)| it == slot);
        let earliest = env.schedule().end(slot) + KNOWN_BLOCK_BEGINS_WITHIN;
        (!has_begun).then(|| earliest.max(named_at + self.overtaking_time()))
    }

    /// How far the feed has got with those of `slots` that it has anything to say of. A feed never repeats
    /// itself, so it has also passed a slot once this node has `dropped` some of that.
    pub(crate) fn progress(
        &self,
        env: &Env,
        slots: impl Iterator<Item = Slot>,
        dropped: impl Fn(Slot) -> Option<Time>,
    ) -> BTreeMap<Slot, Fed> {
        let fed = |slot| Fed {
            passed_at: self.passed_at(env, slot).min(dropped(slot).unwrap_or(Time::NEVER)),
            reached_set: self.reached.get(&slot).map(|&(_, number)| number),
            is_behind: self.is_behind(env, slot),
        };
        slots.map(|slot| (slot, fed(slot))).filter(|(_, fed)| *fed != Fed::default()).collect()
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
            let highest = (0..=u8::MAX).rfind(|&it| set.indices.contains(it)).unwrap_or(0);
            self.sent = kept * self.sent + f64::from(highest);
        }
    }

    /// Forgets the slots that `doomed` picks.
    pub(crate) fn forget(&mut self, now: Time, doomed: impl Fn(Slot) -> bool) {
        self.reached.retain(|&slot, _| !doomed(slot));
        self.sources.retain(|&slot, it| !doomed(slot) || now < it.since + NEW_FOR);
    }
}
