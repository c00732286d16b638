//! Coping with more blocks than this node, or the whole network, can take (O1 to O3).
//!
//! A full link or socket drops a share of every set, so a node that can take half of the stream would
//! complete no block at all, and asking for the rest would only add to the queue. So a node whose
//! first waves keep failing times its own queue ([`queue_gauge`]), and answers a long one in two steps:
//!
//! 1. It limits repair to a *window* of shreds, which shrinks while the queue is long, and spends the
//!    window on the oldest blocks first.
//! 2. If the queue stays long with the smallest window, the waves alone are too much. The node then
//!    *declines* them in its reports to leaders, and fetches whole blocks by repair at its own pace.
//!
//! Loss, dead relays and lying leaders can make waves fail, but they build no queue, so they cannot
//! make a node decline. [`capacity`] estimates what the network carries, for this node's client.

pub(crate) mod capacity;
pub(crate) mod queue_gauge;

use std::collections::VecDeque;
use std::time::Duration;

use self::capacity::CapacityEstimate;
use self::queue_gauge::QueueGauge;
use crate::cluster::epoch::ValidatorIndex;
use crate::ingest::assembly::Assembly;
use crate::io::counters::{Counter, Counters};
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::rate_limiter::Rate;
use crate::repair::Repair;
use crate::repair::wants::Reason;
use crate::time::{Time, ms};
use crate::wire::packet::MAX_DATAGRAM_BYTES;

/// How often the waves are looked at while they succeed, and how often the queue is timed otherwise.
const CALM_PERIOD: Duration = ms(250);
const STRAINED_PERIOD: Duration = ms(20);

/// A slot has *stalled* if a set that its first wave began is still not whole after this long. The
/// waves are failing if this many recent slots have stalled, which no one leader can bring about.
const STALLED_AFTER: Duration = ms(700);
const STALL_REMEMBERED_FOR: Duration = ms(2800);
const FEWEST_STALLED_SLOTS: usize = 2;

/// The window shrinks while the queue is longer than this, and grows while it is shorter. The target
/// keeps the link busy, and is too short to make the waves late.
const TARGET_QUEUE: Duration = ms(50);

/// The limits on the window, in shreds. The largest is no less than repair ever asks for.
const SMALLEST_WINDOW: f64 = 128.0;
const LARGEST_WINDOW: f64 = 32_768.0;

/// The limits on how long one round of requests is taken to last, in seconds.
const SHORTEST_ROUND_S: f64 = 0.06;
const LONGEST_ROUND_S: f64 = 0.5;

/// The factor by which the window grows in one round while there is next to no queue.
const FASTEST_GROWTH: f64 = 1.8;

/// The factor by which it shrinks in each period while the waves fail and the queue is long. A
/// queue that is many times its target cuts the window in proportion, since it took long to measure.
const DROWNING_CUT: f64 = 0.7;

/// The waves are declined once the queue has been at least this long, for this long, although the
/// window is at its smallest.
const OVERLOADED_QUEUE: Duration = ms(60);
const OVERLOADED_FOR: Duration = ms(200);

/// No link or processor is filled by fewer shreds a second than this. A long round trip at so low an
/// intake is a longer route, not a queue.
const LEAST_OVERLOADING_INTAKE: f64 = 200.0;

/// The *intake* is the rate at which shreds were received over this time.
const INTAKE_INTERVAL: Duration = ms(120);

/// A node takes the waves again as soon as its intake is this many times what it was under overload.
/// The lower figure needs a short queue too. The higher does not, because a node can empty its socket
/// before any ping has shown that.
const RECOVERED_INTAKE: f64 = 1.5;
const SURELY_RECOVERED_INTAKE: f64 = 3.0;

/// A node may take in more once it has no relay duty. So a higher intake with a long queue raises the
/// yardstick, by at most this factor in each period, which a real recovery outruns.
const PEAK_CREEP: f64 = 1.02;

/// A node that takes the waves again is sent later waves for the slots that are under way. Repair keeps
/// to its smallest window for this long, to leave them room.
const ROOM_FOR_LATER_WAVES: Duration = ms(1200);

/// A node that declines sends at this share of its intake, since most of that was bare shreds, and no
/// slower than this.
const SENDING_SHARE: f64 = 0.7;
const SLOWEST_LINK: Rate = Rate::mbit(20);

/// A node also tries the waves again after a while. The wait doubles, up to the longest, each time that the
/// node has to decline again before that wait would have passed once more.
const SHORTEST_DECLINE: Duration = ms(30_000);
const LONGEST_DECLINE: Duration = ms(120_000);

/// Leaders that heed a decline have mostly stopped sending by this time.
const DECLINE_HEARD_WITHIN: Duration = ms(2500);

/// If every slot's wave comes for this long after that, the whole network is overloaded.
const IGNORED_FOR: Duration = ms(2000);

/// A node is keeping up by repair, and so can take the waves, if repair has had no work this long.
const KEEPING_UP_AFTER: Duration = ms(300);

/// Repair counts as having nothing left to fetch when it has brought no shred for this long.
const REPAIR_IDLE_AFTER: Duration = ms(1500);

/// How many of the slots whose first waves have lately reached this node have stalled.
#[derive(Clone, Copy, Default)]
struct Stalls {
    stalled: usize,
    all: usize,
}

impl Stalls {
    fn are_many(self) -> bool {
        self.stalled >= FEWEST_STALLED_SLOTS
    }

    /// Whether waves are coming, and all of them succeed.
    fn are_none(self) -> bool {
        self.stalled == 0 && self.all >= FEWEST_STALLED_SLOTS
    }
}

/// The state of a node whose waves are failing, or which is still catching up after that.
struct Strain {
    /// The most shreds that repair may await.
    window: f64,
    /// When the queue was last short, or the window was not yet at its smallest.
    coped_at: Time,
    /// When repair last awaited a shred, or wanted a block for the chain.
    busy_at: Time,
    /// When the queue was last as long as its target, while the waves were declined.
    queued_at: Time,
    /// When repair last brought a shred, and how many it had brought by then.
    last_repair: (Time, u64),
    /// How many shreds had been received at each period of the last [`INTAKE_INTERVAL`].
    received: VecDeque<(Time, u64)>,
    /// The highest intake since `coped_at`, in shreds a second.
    peak_intake: f64,
    /// While the waves are declined: when they are to be tried again in any case.
    declined_until: Option<Time>,
    has_declined: bool,
    /// Whether the whole network has proved to be overloaded, in which case declining is no use.
    is_shared: bool,
}

#[derive(Default)]
pub(crate) struct Overload {
    pub(crate) gauge: QueueGauge,
    pub(crate) capacity: CapacityEstimate,
    strain: Option<Strain>,
    /// When the waves were last taken again, and how long they were to be declined before that.
    resumed_at: Time,
    decline_time: Duration,
    wake_at: Time,
    /// When the waves are next looked at, and what the last look showed.
    review_at: Time,
    stalls: Stalls,
}

impl Overload {
    pub(crate) fn wake_at(&self) -> Time {
        self.wake_at
    }

    /// Notes a round trip to `peer`. One that may include this node's own queue is no yardstick for it.
    pub(crate) fn timed(&mut self, peer: ValidatorIndex, round_trip: Duration) {
        if self.strain.is_none() {
            self.gauge.timed(peer, round_trip);
        }
    }

    /// Whether leaders should leave this node out of their waves.
    pub(crate) fn declines_waves(&self) -> bool {
        self.strain.as_ref().is_some_and(|strain| strain.declined_until.is_some())
    }

    /// Whether the node is overloaded, or is still fetching what it missed through overload.
    pub(crate) fn is_behind(&self) -> bool {
        self.strain.as_ref().is_some_and(|strain| strain.has_declined)
    }

    /// Whether the whole network is overloaded. As leader, this node then heeds no declines.
    pub(crate) fn is_shared(&self) -> bool {
        self.strain.as_ref().is_some_and(|strain| strain.is_shared)
    }

    /// What this node can really take, while it declines the waves. It sends no faster than that.
    pub(crate) fn measured_link(&self) -> Option<Rate> {
        let strain = self.strain.as_ref().filter(|strain| strain.declined_until.is_some())?;
        Some(
            Rate(8 * MAX_DATAGRAM_BYTES as u64)
                .times(strain.peak_intake * SENDING_SHARE)
                .max(SLOWEST_LINK),
        )
    }

    /// The most shreds that repair may await at once, if that has to be limited.
    pub(crate) fn repair_window(&self, now: Time) -> Option<usize> {
        let has_just_resumed = now < self.resumed_at + ROOM_FOR_LATER_WAVES;
        let window = self.strain.as_ref()?.window;
        let window = if has_just_resumed { SMALLEST_WINDOW } else { window };
        (window < LARGEST_WINDOW).then_some(window as usize)
    }

    pub(crate) fn tick(&mut self, env: &Env, out: &mut Outputs, held: &Assembly, repair: &Repair) {
        let awaited = repair.awaited_shreds(env.now);
        let now = env.now;
        if now >= self.review_at {
            self.review_at = now + CALM_PERIOD;
            let began = self.resumed_at.max(now - STALL_REMEMBERED_FOR)..now - STALLED_AFTER;
            let (stalled, all) = held.stalled_slots(began);
            self.stalls = Stalls { stalled, all };
            self.capacity.update(env, out.counters(), self.stalls);
        }
        if self.stalls.are_many() && self.strain.is_none() && env.cluster.settings().repair {
            self.strain = Some(Strain::new(now));
        }
        self.wake_at = self.review_at;
        let Some(strain) = &mut self.strain else { return self.gauge.calibrate(env, out) };
        self.wake_at = now + STRAINED_PERIOD;
        // The conclusion may be wrong, so it is put to the test again after a while.
        strain.is_shared &= !self.stalls.are_none() && now < self.resumed_at + SHORTEST_DECLINE;
        self.gauge.ping(env, out);
        let queue = self.gauge.queue(now);
        let intake = strain.measure_intake(now, out.counters());
        if let Some(queue) = queue {
            strain.resize_window(queue, intake, awaited, self.stalls.are_many());
        }
        if awaited > 0 || repair.wants().iter().any(|(_, reason)| reason >= Reason::Ancestor) {
            strain.busy_at = now;
        }
        let is_repair_idle = now >= strain.last_repair.0 + REPAIR_IDLE_AFTER;

        if let Some(until) = strain.declined_until {
            if queue >= Some(TARGET_QUEUE) {
                strain.queued_at = now;
                strain.peak_intake =
                    intake.clamp(strain.peak_intake, strain.peak_intake * PEAK_CREEP);
            }
            let is_short = queue.is_some_and(|it| it < TARGET_QUEUE);
            let enough = if is_short { RECOVERED_INTAKE } else { SURELY_RECOVERED_INTAKE };
            let has_recovered = intake >= enough * strain.peak_intake;
            let keeps_up = is_repair_idle || now >= strain.busy_at + KEEPING_UP_AFTER;
            // Waves still come if most nodes have declined them, since leaders then ignore that.
            let heard_at = until - self.decline_time + DECLINE_HEARD_WITHIN;
            let waves_since = |since: Time| held.stalled_slots(since..Time::NEVER).1;
            let slots = IGNORED_FOR.div_duration_f64(env.cluster.clock().slot_len) as usize;
            strain.is_shared = now >= heard_at + IGNORED_FOR
                && waves_since(now - IGNORED_FOR) >= slots.max(FEWEST_STALLED_SLOTS);
            // Those leaders send slowly, so the intake need not rise when their overload ends.
            let has_room = now >= heard_at
                && waves_since(now - STALLED_AFTER) >= FEWEST_STALLED_SLOTS
                && queue.is_some_and(|it| it < TARGET_QUEUE / 4)
                && strain.queued_at + OVERLOADED_FOR <= now;
            strain.is_shared |= has_room;
            if has_recovered
                || keeps_up
                || strain.is_shared
                || self.stalls.are_none()
                || now >= until
            {
                (strain.declined_until, strain.coped_at) = (None, now);
                strain.last_repair.0 = now;
                (self.resumed_at, self.stalls) = (now, Stalls::default());
            }
        } else if !self.stalls.are_many() && is_repair_idle {
            self.strain = None;
        } else if !self.stalls.are_many()
            || strain.is_shared
            || strain.window > SMALLEST_WINDOW
            || queue < Some(OVERLOADED_QUEUE)
            || self.gauge.has_prompt_answer(now)
            || intake < LEAST_OVERLOADING_INTAKE
        {
            (strain.coped_at, strain.peak_intake) = (now, intake);
        } else {
            strain.peak_intake = strain.peak_intake.max(intake);
            if now >= strain.coped_at + OVERLOADED_FOR {
                let is_relapse = now < self.resumed_at + self.decline_time;
                let doubled = (2 * self.decline_time).min(LONGEST_DECLINE);
                self.decline_time = if is_relapse { doubled } else { SHORTEST_DECLINE };
                strain.declined_until = Some(now + self.decline_time);
                strain.last_repair.0 = now;
                (strain.has_declined, strain.busy_at) = (true, now);
                out.count(Counter::WavesDeclined);
            }
        }
    }
}

impl Strain {
    fn new(now: Time) -> Self {
        Self {
            window: LARGEST_WINDOW,
            coped_at: now,
            busy_at: now,
            queued_at: now,
            last_repair: (now, 0),
            received: VecDeque::new(),
            peak_intake: 0.0,
            declined_until: None,
            has_declined: false,
            is_shared: false,
        }
    }

    /// Returns the intake in shreds a second, and notes whether repair is still bringing any.
    fn measure_intake(&mut self, now: Time, counters: &Counters) -> f64 {
        use Counter::{PacketShredNew, PacketShredParked, PacketShredRepaired, PacketShredSpare};
        if counters[PacketShredRepaired] > self.last_repair.1 {
            self.last_repair = (now, counters[PacketShredRepaired]);
        }
        let outcomes = [PacketShredNew, PacketShredParked, PacketShredRepaired, PacketShredSpare];
        let total = outcomes.into_iter().map(|outcome| counters[outcome]).sum();
        self.received.push_back((now, total));
        while self.received.get(1).is_some_and(|&(at, _)| at + INTAKE_INTERVAL <= now) {
            self.received.pop_front();
        }
        let (since, before) = self.received[0];
        (total - before) as f64 / (now - since).max(INTAKE_INTERVAL).as_secs_f64()
    }

    /// Moves the window towards the size at which the queue is [`TARGET_QUEUE`] long.
    fn resize_window(&mut self, queue: Duration, intake: f64, awaited: usize, waves_fail: bool) {
        // A change takes one round of requests to show, so it is spread over that time.
        let round = (awaited as f64 / intake.max(1.0)).clamp(SHORTEST_ROUND_S, LONGEST_ROUND_S);
        let room = TARGET_QUEUE.as_secs_f64() - queue.as_secs_f64();
        let per_round = if queue < TARGET_QUEUE / 4 { FASTEST_GROWTH } else { 1.0 + room / round };
        let is_drowning = waves_fail && self.declined_until.is_none() && queue >= OVERLOADED_QUEUE;
        let factor = match is_drowning {
            true => DROWNING_CUT.min(TARGET_QUEUE.div_duration_f64(queue)),
            false => {
                per_round.clamp(0.5, FASTEST_GROWTH).powf(STRAINED_PERIOD.as_secs_f64() / round)
            }
        };
        // A window that repair does not fill has no effect on the queue, so it must not grow.
        let in_use = if is_drowning { awaited } else { 2 * awaited } as f64;
        if factor < 1.0 {
            self.window = self.window.min(in_use) * factor;
        } else if self.window <= in_use {
            self.window *= factor;
        }
        // Without waves, a window that the node can take in within the target cannot be the cause
        // of a longer queue. A slow processor's turns are, and a smaller window would not help.
        let harmless = self.declined_until.map(|_| self.peak_intake * TARGET_QUEUE.as_secs_f64());
        self.window =
            self.window.max(harmless.unwrap_or(0.0)).clamp(SMALLEST_WINDOW, LARGEST_WINDOW);
    }
}
