//! Sending shreds on, as a head and as a carrier: each at most once, within budgets, and in fair turns.
//!
//! No leader says who gets a shred, so a budget for a stripe is a budget for each of its recipients. A leaf has one
//! feeder for each stripe, which keeps to that stripe's part of the stream. A carrier may hear from any head, so each
//! head keeps to its own share of what the carrier has spare.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::cluster::settings::Settings;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::{IP_UDP_BYTES, Outputs, Priority};
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::packet::{Body, Route};
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_link::wire::shred_bitmap::ShredBitmap;
use kestrel_link::wire::stripes::{Errand, STRIPES};
use kestrel_shred::{BareShred, Slot, VerifiedShred};
use rustc_hash::FxHashSet;

use super::budget::{Claim, FairBudget};
use super::layout::{Layout, Recipients};
use crate::relay::forward::whole_shred_spacing;

/// How far a carrier may run ahead of the stream, which lets a whole block pass at the speed of an ordinary link.
pub(crate) const FEED_BURST: Duration = ms(280);
/// How far a head may run ahead of its share.
pub(super) const HEAD_BURST: Duration = ms(150);

/// A first wave is urgent from this long before its slot until this long after it, which covers a wrong clock and the
/// way across the world.
const URGENT_AROUND: Duration = ms(400);

/// How long a shred may wait for the link. An older one would come too late to be of use.
const LONGEST_WAIT: Duration = ms(300);
/// The most shreds that wait, which is about 28 MB.
const MAX_WAITING: usize = 16_384;

/// The duties in which a node sends each shred at most once.
#[derive(Clone, Copy)]
pub(super) enum Duty {
    Carrier,
    Head,
    Lap,
}

impl From<Errand> for Duty {
    fn from(errand: Errand) -> Self {
        if errand == Errand::Lap { Self::Lap } else { Self::Head }
    }
}

/// One shred on its way to its recipients.
struct Job {
    body: Body,
    /// The same shred, for those who want no bare ones.
    whole: VerifiedShred,
    to: Recipients,
    /// The packets that have yet to leave. Second copies follow all the first.
    packets: std::ops::Range<usize>,
    since: Time,
}

#[derive(Default)]
pub(super) struct Forwarder {
    /// For each set of a live slot, whichever its version, and for each [`Duty`].
    sent: BTreeMap<(Slot, u16), [ShredBitmap; 3]>,
    /// By stripe.
    as_carrier: BTreeMap<usize, FairBudget>,
    /// By stripe, or just one where all stripes go to the same members.
    as_head: Vec<FairBudget>,
    /// The urgent queues and the others, one for each leader. Those of a kind take turns, and none is empty.
    queues: [VecDeque<(Claim, VecDeque<Job>)>; 2],
    waiting: usize,
    /// The members that have asked for whole shreds only.
    only_whole: FxHashSet<ValidatorIndex>,
    go_on: Option<Time>,
}

impl Forwarder {
    pub(super) fn wake_at(&self) -> Time {
        self.go_on.unwrap_or(Time::NEVER)
    }

    pub(super) fn send_only_whole(&mut self, to: ValidatorIndex, only_whole: bool) {
        match only_whole {
            true => self.only_whole.insert(to),
            false => self.only_whole.remove(&to),
        };
    }

    pub(super) fn has_sent(&self, duty: Duty, (slot, number, index): (Slot, u16, u8)) -> bool {
        self.sent.get(&(slot, number)).is_some_and(|it| it[duty as usize].contains(index))
    }

    /// Notes that `shred` is being sent, and returns on whose account, unless it has been sent before.
    fn claim(&mut self, env: &Env, duty: Duty, shred: &VerifiedShred) -> Option<Claim> {
        let (header, schedule) = (shred.signed_header(), env.schedule());
        let sent = &mut self.sent.entry((header.slot, header.number)).or_default()[duty as usize];
        let is_urgent = !matches!(duty, Duty::Lap)
            && env.now + URGENT_AROUND >= schedule.start(header.slot)
            && env.now < schedule.end(header.slot) + URGENT_AROUND;
        sent.insert(shred.index())
            .then(|| Claim { leader: env.cluster.leader(header.slot), is_urgent })
    }

    /// Sends `shred` to the `leaves` of its `stripe`.
    pub(super) fn carry(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        layout: &Layout,
        (stripe, leaves): (usize, &Recipients),
        shred: &VerifiedShred,
    ) {
        let Some(claim) = self.claim(env, Duty::Carrier, shred) else { return };
        let body = for_a_leaf(env.cluster.settings(), shred);
        let cost = layout.feed_rate().time_for(body.wire_len() + IP_UDP_BYTES);
        let budget = self.as_carrier.entry(stripe).or_default();
        if !budget.has_room(env.now, claim, cost, FEED_BURST) {
            return out.count(Counter::UnrelayedShreds);
        }
        budget.charge(env.now, claim, cost);
        self.queue(env, out, claim, (shred, body), leaves, 1);
    }

    /// Does the `errand` on which its leader has sent `shred`, as a head that has this `share` of all duty.
    pub(super) fn head(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        (layout, share): (&Layout, f64),
        (stripe, errand): (usize, Errand),
        shred: &VerifiedShred,
    ) {
        let Some(claim) = self.claim(env, errand.into(), shred) else { return };
        let whole = |route| Body::Shred(route, shred.clone().into());
        let (body, to, copies) = match errand {
            Errand::Lap => (whole(Route::LATER_WAVE), layout.everyone(), 1),
            _ if layout.is_direct() => {
                (for_a_leaf(env.cluster.settings(), shred), layout.everyone(), 1)
            }
            Errand::Spread { twice, .. } => {
                (whole(Route::FIRST_WAVE), layout.carriers(stripe), 1 + usize::from(twice))
            }
        };
        let budgets = if layout.is_direct() { 1 } else { STRIPES };
        self.as_head.resize(self.as_head.len().max(budgets), FairBudget::default());
        let own = stripe % budgets;

        // A lap reaches the carriers of every stripe, and each of them once for all its seats.
        let (charged, seats) = match errand {
            Errand::Lap => (0..budgets, layout.most_seats()),
            Errand::Spread { .. } => (own..own + 1, (STRIPES / budgets) as f64),
        };
        let cost = layout
            .seat_rate()
            .times(share * seats)
            .time_for(copies * (body.wire_len() + IP_UDP_BYTES));
        let charged = &mut self.as_head[charged];
        if !charged.iter_mut().all(|it| it.has_room(env.now, claim, cost, HEAD_BURST)) {
            return out.count(Counter::ErrandsRefused);
        }
        charged.iter_mut().for_each(|it| it.charge(env.now, claim, cost));
        self.queue(env, out, claim, (shred, body), to, copies);
    }

    fn queue(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        claim: Claim,
        (shred, body): (&VerifiedShred, Body),
        to: &Recipients,
        copies: usize,
    ) {
        out.count(Counter::RelayedShreds);
        // Starting anywhere spreads the wait for the link, and any run of losses, over the recipients.
        let first = out.rng.usize(..=to.len());
        let packets = first..first + copies * to.len();
        let job = Job { body, whole: shred.clone(), to: to.clone(), packets, since: env.now };
        let queues = &mut self.queues[usize::from(!claim.is_urgent)];
        match queues.iter_mut().find(|it| it.0 == claim) {
            Some((_, jobs)) => jobs.push_back(job),
            None => queues.push_back((claim, [job].into())),
        }
        self.waiting += 1;
        if self.waiting > MAX_WAITING {
            // The longest queue gives way, so that a leader crowds out only its own shreds.
            let all = self.queues.iter_mut().flatten().map(|(_, jobs)| jobs);
            if let Some(jobs) = all.filter(|it| it.len() > 1).max_by_key(|it| it.len()) {
                jobs.pop_back();
                self.waiting -= 1;
                out.count(Counter::UnrelayedShreds);
            }
        }
        self.tick(env, out);
    }

    /// Sends as much as the link allows.
    pub(super) fn tick(&mut self, env: &Env, out: &mut Outputs) {
        self.go_on = self.send(env, out, true).or_else(|| self.send(env, out, false));
    }

    /// Sends one shred of each leader in turn. Returns when to go on, unless none is left.
    fn send(&mut self, env: &Env, out: &mut Outputs, is_urgent: bool) -> Option<Time> {
        let queues = &mut self.queues[usize::from(!is_urgent)];
        let priority = if is_urgent { Priority::RunningSlot } else { Priority::Spare };
        while let Some((_, jobs)) = queues.front_mut() {
            let job = jobs.front_mut().expect("no queue is empty");
            while !job.packets.is_empty() && env.now <= job.since + LONGEST_WAIT {
                if let Some(go_on) = out.link_busy_until(env, priority) {
                    return Some(go_on);
                }
                let to = job.to[job.packets.start % job.to.len()];
                job.packets.start += 1;
                let body = match &job.body {
                    Body::Bare(..) if self.only_whole.contains(&to) => {
                        Body::Shred(Route::FIRST_WAVE, job.whole.clone().into())
                    }
                    body => body.clone(),
                };
                match is_urgent {
                    _ if Some(to) == env.me => {}
                    true => out.send(env, to, body),
                    false => out.send_bulk(env, to, body),
                }
            }
            out.count_many(Counter::UnrelayedShreds, usize::from(!job.packets.is_empty()));
            jobs.pop_front();
            self.waiting -= 1;
            match jobs.is_empty() {
                true => drop(queues.pop_front()),
                false => queues.rotate_left(1),
            }
        }
        None
    }

    /// Forgets the slots that `doomed` picks.
    pub(super) fn forget(&mut self, doomed: impl Fn(Slot) -> bool) {
        self.sent.retain(|&(slot, _), _| !doomed(slot));
    }
}

/// A leaf needs only a few whole shreds of a set, for its header.
pub fn for_a_leaf(settings: &Settings, shred: &VerifiedShred) -> Body {
    let spacing = whole_shred_spacing(shred.signed_header().shape);
    match settings.bare_shreds && usize::from(shred.index()) % spacing != 0 {
        true => Body::Bare(RelayMapId::FIRST_WAVE, BareShred::from(shred)),
        false => Body::Shred(Route::FIRST_WAVE, shred.clone().into()),
    }
}
