//! Keeping one block within its lane's [share](super::shares) of what the network carries (O4).
//!
//! Whether a block is taken is decided before any of it is signed, and never again.
//!
//! ```text
//!            it fits, or its lane has room
//! waiting ────────────────────────────────────────────► signed
//!    │ the next leader could no longer see it in time     ▲
//!    └──────────► passed over ── it fits, or soon will ───┘
//!                    └─────── its size was stated, or 5 slots pass ──► refused
//! ```

use std::time::Duration;

use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::{Time, ms};
use kestrel_shred::Slot;

use super::broadcast::Shared;
use super::links::Links;
use super::outlook::Outlook;
use super::publication::{Feed, Publication};
use super::routing::hops::round_trip_to_heads;
use super::send::first_wave::FirstWave;
use super::shares::{LONGEST_BATCH, NOTICED_WITHIN, Shares};
use crate::leader::errors::PublishError;
use crate::leader::notice::Notice;
use crate::policy::{REVIEW_PERIOD, SEND_BY};
use crate::tree::pace::largest_batch;

/// The grant of a full network wavers by up to this factor. A greater rise shows that the links have mended.
const WAVERING: f64 = 1.5;
/// A block that has been passed over waits for such a rise for at most this many slots.
const SLOTS_TO_WAIT: u32 = 5;
/// The grant moves on between the advice and the block, so a block may be this many times what fits.
const SLACK: f64 = 1.05;
/// A long block goes at this many times its pace for this long. Links that have not mended can just queue that.
const PROBE: (f64, Duration) = (1.5, ms(250));
/// If nothing at all has queued by then, its pace goes on to double in this time.
const PROBE_DOUBLES_IN: Duration = ms(170);

/// In a pressed lane, a block goes at this part of its pace until the one before has left. It is still seen in time.
const BESIDE_ANOTHER: f64 = 0.4;
/// A block that would wait longer than this behind its leader's earlier ones is queued.
const SHORT_WAIT: Duration = ms(110);
/// On measured links, one that would wait longer than this could not arrive in time.
const LONG_WAIT: Duration = ms(400);
/// A first wave that nothing holds up is confirmed within this time and a round trip.
const CONFIRMED_WITHIN: Duration = ms(300);

/// A review looks at every member several times. With this long between two for each, it takes under 1% of a core.
const REVIEW_FOR_A_MEMBER: Duration = Duration::from_micros(20);

#[derive(Clone, Copy)]
enum Stage {
    Unasked,
    WaitingSince(Time),
    /// Since when, and the bytes that fitted a slot then.
    PassedOver(Time, usize),
}

#[derive(Clone, Copy)]
enum Probe {
    Unbegun,
    DueAt(Time),
    Since(Time),
}

pub(super) struct Admission {
    slot: Slot,
    pub(super) outlook: Outlook,
    pub(super) links: Links,
    /// The largest block that its lane carries in every slot.
    fitting: usize,
    /// The part of each member's link at which the block is sent, since the other lanes send at the same time.
    pub(super) part_of_pace: f64,
    /// When those are next brought up to date.
    pub(super) review_at: Time,
    stage: Stage,
    probe: Probe,
}

impl Admission {
    pub(super) fn new(env: &Env, out: &Outputs, slot: Slot, outlook: Outlook) -> Self {
        Self {
            slot,
            outlook,
            links: Links::new(env, out, env.now, slot),
            fitting: usize::MAX,
            part_of_pace: 1.0,
            review_at: env.now,
            stage: Stage::Unasked,
            probe: Probe::Unbegun,
        }
    }

    /// Makes ready for another block of the slot.
    pub(super) fn reset(&mut self, env: &Env) {
        (self.stage, self.review_at) = (Stage::Unasked, env.now);
    }

    /// Takes what is known of the block by now.
    pub(super) fn expect(&mut self, env: &Env, publication: &Publication) {
        let outlook = publication.outlook(self.outlook);
        if outlook.likely_bytes != self.outlook.likely_bytes && !publication.may_have_signed() {
            self.review_at = env.now;
        }
        self.outlook = outlook;
    }

    /// Has the first wave follow the members' latest grants.
    pub(super) fn review(
        &mut self,
        env: &Env,
        out: &Outputs,
        shares: &mut Shares,
        first_wave: &mut FirstWave,
    ) {
        if env.now < self.review_at {
            return;
        }
        let members = env.cluster.epoch(self.slot).members().len() as u32;
        self.review_at = env.now + REVIEW_PERIOD.max(REVIEW_FOR_A_MEMBER * members);
        self.links = Links::new(env, out, env.now, self.slot);
        self.links.divide(env, shares);
        let steady = shares.advice.steadied(self.links.of_a_lane(env));
        let is_pressed = shares.is_pressed(env, self.slot);
        let steady = if is_pressed { steady.min(self.links.of_a_lane(env)) } else { steady };
        self.fitting = Shares::fitting(env, shares.level().min(self.links.led).max(steady));
        self.part_of_pace = shares.part_of_pace(env, self.slot, self.outlook.likely_bytes);
        // Among several lanes, blocks that overlap even out.
        let must_yield = is_pressed && self.links.is_limited() && env.lanes().count() == 1;
        if must_yield && shares.is_in_use(env, self.slot) {
            self.part_of_pace *= BESIDE_ANOTHER;
        }
        let boost = self.probe(env, out, shares, first_wave);
        first_wave.set_pace(
            env,
            &self.links,
            self.outlook.likely_bytes,
            (self.part_of_pace, boost),
        );
    }

    /// How many times its pace the block leaves at. A long one goes faster, until this node sees datagrams
    /// queue. That shows mended links within a block, and adds no byte to the stream.
    fn probe(&mut self, env: &Env, out: &Outputs, shares: &Shares, first_wave: &FirstWave) -> f64 {
        let (boost, length) = PROBE;
        let takes = self.outlook.likely_bytes as f64 / (self.links.capacity * self.part_of_pace);
        self.probe = match self.probe {
            // It waits for the block before to leave.
            Probe::Unbegun if first_wave.is_sending() => {
                Probe::DueAt(env.now + length * shares.is_in_use(env, self.slot).into())
            }
            Probe::DueAt(at)
                if env.now >= at && out.law.is_clear() && takes > 2.0 * length.as_secs_f64() =>
            {
                Probe::Since(env.now)
            }
            Probe::Since(at)
                if !out.law.is_clear() || (env.now > at + length && !out.law.is_calm()) =>
            {
                Probe::DueAt(env.now + 2 * length)
            }
            other => other,
        };
        match self.probe {
            Probe::Since(at) => {
                let beyond = (env.now - (at + length)).min(2 * length);
                // Only what goes beyond the rate before a cut can show a mend.
                let grants = out.law.grant_without_dip().zip(out.law.grant());
                let dip = grants.map_or(1.0, |(before, now)| before.0 as f64 / now.0 as f64);
                dip * boost * beyond.div_duration_f64(PROBE_DOUBLES_IN).exp2()
            }
            _ => 1.0,
        }
    }

    /// Whether the block is likely to be larger than what its lane carries in a slot.
    pub(super) fn is_over_capacity(&self) -> bool {
        self.outlook.likely_bytes as f64 > self.fitting as f64 * SLACK
    }

    /// Whether measured links would keep the block waiting behind this node's earlier blocks of the lane and their laps.
    fn is_queued(&self, env: &Env, shared: &Shared) -> bool {
        let lane = env.lanes().lane_of(self.slot);
        let laps = shared.first_wave_paces.get(&lane).map(|it| it.backlog(env.now));
        self.links.is_limited()
            && self.earlier_waves(env, shared) + laps.unwrap_or_default() > SHORT_WAIT
    }

    /// How long the rest of this node's earlier first waves in the lane takes.
    fn earlier_waves(&self, env: &Env, shared: &Shared) -> Duration {
        let lane = env.lanes().lane_of(self.slot);
        shared.sending.iter().filter(|it| it.0 == lane).map(|it| it.1).sum()
    }

    /// Whether measured links are so far behind with what this node has signed that no block has room. The queue on the way out
    /// counts twice, since this node's relaying goes on to fill it.
    fn is_backed_up(&self, env: &Env, out: &Outputs, shared: &Shared) -> bool {
        self.links.is_limited()
            && self.earlier_waves(env, shared) + 2 * out.law.backlog(env.now) > LONG_WAIT
    }

    /// Whether a leader that knows no limit should see its earlier blocks arrive first. They are in its own queue, which would
    /// hold up this one as long, or they are overdue where other leaders have found a limit. Those may lie, so it must see a delay.
    fn awaits_earlier(&self, env: &Env, out: &Outputs, shared: &Shared) -> bool {
        let is_queued = out.law.backlog(env.now) > SHORT_WAIT;
        let overdue_for = env.now - (shared.unconfirmed_since + CONFIRMED_WITHIN);
        let is_overdue =
            || !overdue_for.is_zero() && overdue_for > round_trip_to_heads(env, out, self.slot);
        !self.links.is_limited()
            && out.law.is_delayed()
            && (is_queued || (out.law.are_leaders_full() && is_overdue()))
    }

    /// The most sets in a batch. They all arrive only as it ends, and none is signed long before it can leave.
    pub(super) fn most_sets_at_once(&self, env: &Env, shared: &Shared) -> usize {
        if self.is_queued(env, shared) {
            return 1;
        }
        let most = largest_batch(&env.cluster, self.links.common);
        let bytes = self.links.capacity * self.part_of_pace * LONGEST_BATCH.as_secs_f64();
        let sets = env.cluster.settings().coding.sets(bytes as usize);
        if self.links.is_limited() { sets.clamp(1, most) } else { most }
    }

    /// Returns whether the block may not begin yet. It is refused once it no longer can.
    pub(super) fn holds_back(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        shared: &mut Shared,
        (publication, first_wave): (&mut Publication, &FirstWave),
    ) -> bool {
        if publication.may_have_signed() || !publication.is_ready_to_sign(env) {
            return false;
        }
        let (slot_len, bytes) = (env.cluster.clock().slot_len, self.outlook.likely_bytes);
        let time_left = env.schedule().end(self.slot) + SEND_BY - env.now;
        let len = publication.stated_len.unwrap_or(publication.len);
        // A block that would take under a slot is late, and not too large.
        let is_too_long = first_wave.time_for(env, len) > time_left.max(slot_len);
        // This node's own link must be free too, however many lanes it leads.
        let at_once = (self.links.led / (self.links.capacity * self.part_of_pace)).floor().max(1.0);
        let lane = env.lanes().lane_of(self.slot);
        // A long block that waited behind another could not be seen by the lane's next leader, which would begin too.
        let next = Slot(self.slot.0 + env.lanes().count() as u64);
        let is_long = slot_len > 2 * NOTICED_WITHIN && bytes / 3 > self.fitting;
        let may_wait = usize::from(!is_long || env.signer(next) == Ok(env.public_key));
        // Where duty is uneven, the pace is below the share, and blocks that fit would pile up.
        let slots = first_wave.time_for(env, bytes).div_duration_f64(slot_len);
        let piles_up =
            slots > 1.0 && shared.shares.is_pressed(env, self.slot) && self.is_queued(env, shared);
        if piles_up {
            self.fitting = self.fitting.min((bytes as f64 / slots) as usize);
        }
        let is_busy = piles_up
            || shared.sending.iter().filter(|it| it.0 != lane).count() as f64 >= at_once
            || shared.sending.iter().filter(|it| it.0 == lane).count() > may_wait;
        let has_room = || !is_busy && shared.shares.has_room(env, self.slot, bytes);
        // A block that has nearly waited in vain will soon be reported missing. If the links have mended, it goes at once and
        // is their probe, unless slots are so short that many would be.
        if let Stage::PassedOver(since, _) = self.stage
            && env.now >= since + slot_len * (SLOTS_TO_WAIT - 1)
            && slot_len > 2 * NOTICED_WITHIN
            && out.law.has_mended()
            && self.will_soon_fit()
            && !is_too_long
        {
            (self.probe, self.review_at) = (Probe::Since(env.now), env.now);
            return false;
        }
        let may_begin = match self.stage {
            Stage::PassedOver(_, fitted) if bytes > fitted && !self.has_mended(out, fitted) => {
                bytes <= self.fitting && (has_room() || out.law.has_mended())
            }
            _ => !self.is_over_capacity() || has_room(),
        };
        if may_begin && !is_too_long && !self.is_backed_up(env, out, shared) {
            return self.awaits_earlier(env, out, shared);
        }
        if let Stage::Unasked = self.stage {
            self.stage = Stage::WaitingSince(env.now);
        }
        // Two long blocks that meet are both late, so the next leader is left more time to see one.
        let notice = if is_long { NOTICED_WITHIN * 3 / 2 } else { NOTICED_WITHIN };
        if let Stage::WaitingSince(since) = self.stage
            && (is_too_long
                || shared.has_later_block
                || env.now >= since + slot_len.saturating_sub(notice))
        {
            self.stage = Stage::PassedOver(env.now, self.fitting);
        }
        if let Stage::PassedOver(since, _) = self.stage {
            let is_unknown = publication.feed == Feed::Open && len <= self.fitting;
            // A smaller block would not be taken sooner than one that only waits for its leader's earlier ones.
            let only_waits = may_begin && !is_too_long && !self.is_over_capacity();
            let is_in_vain =
                (publication.stated_len.is_some() && !only_waits) || !self.links.is_limited();
            let is_over =
                env.now >= since + slot_len * SLOTS_TO_WAIT || time_left <= slot_len * 3 / 2;
            if is_over || (is_in_vain && !is_unknown) {
                self.refuse(out, publication, shared.notices);
            }
        }
        true
    }

    /// Whether the grant has risen far beyond what `fitted`, and the block will soon fit. The median alone may jump.
    fn has_mended(&self, out: &Outputs, fitted: usize) -> bool {
        (out.law.has_mended() || out.law.grant().is_none())
            && self.fitting as f64 >= WAVERING * fitted as f64
            && self.will_soon_fit()
    }

    fn will_soon_fit(&self) -> bool {
        WAVERING * self.fitting as f64 >= self.outlook.likely_bytes as f64
    }

    /// Whether the block is sent only if the grant rises in time.
    pub(super) fn is_passed_over(&self, publication: &Publication) -> bool {
        matches!(self.stage, Stage::PassedOver(..)) && !publication.may_have_signed()
    }

    /// Whether it was so, and has been begun.
    pub(super) fn has_waited(&self, publication: &Publication) -> bool {
        matches!(self.stage, Stage::PassedOver(..)) && publication.may_have_signed()
    }

    pub(super) fn refuse(
        &self,
        out: &mut Outputs,
        publication: &mut Publication,
        notices: &mut Vec<Notice>,
    ) {
        publication.is_size_refused = publication.stated_len.is_some();
        publication.give_up();
        out.count(Counter::BlocksOverCapacity);
        notices.push(Notice::Failed(self.slot, PublishError::OverCapacity(self.fitting)));
    }
}
