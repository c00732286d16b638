//! Sending shreds on, as a head and as a carrier: each at most once, within budgets, and in fair turns.
//!
//! No leader says who gets a shred, so a budget for a stripe is a budget for each of its recipients. A leaf has one
//! feeder for each stripe, which keeps to that stripe's part of the stream. A carrier may hear from any head, so each
//! head keeps to its own share of what the carrier has spare.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::{IP_UDP_BYTES, Priority};
use kestrel_link::io::port::Port;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::packet::{Body, Route};
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_link::wire::shred_bitmap::ShredBitmap;
use kestrel_link::wire::stripes::{Errand, STRIPES};
use kestrel_shred::{Slot, VerifiedShred};
use rustc_hash::FxHashSet;

use super::budget::{Claim, FairBudget};
use super::gate::{Gate, Passage};
use super::layout::{Layout, Recipients};
use super::spares::SpareSeats;
use crate::relay::forward::for_a_leaf;
use crate::relay::run::{Group, MAX_WAITING, Pause, Sending, Waiting, longest_run};
use crate::router::Shared;
use crate::tree::{Child, pace};

/// How far a carrier may run ahead of the stream, which lets a whole block pass at the speed of an ordinary link.
pub const FEED_BURST: Duration = ms(280);
/// How far a head may run ahead of its share.
pub const HEAD_BURST: Duration = ms(150);

/// A head scales its budgets by its grant, with this much slack, since the budgets of a fast link are a small part of it.
const BUDGET_FOR_A_GRANT: f64 = 2.0;

/// A first wave is urgent from this long before its slot until this long after it, which covers a wrong clock and the
/// way across the world.
const URGENT_AROUND: Duration = ms(400);

/// The shreds that have waited for an opening are handled within this time of it.
const RELEASE_TAKES: Duration = ms(100);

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

/// In what form, and how often, each recipient is sent a shred.
#[derive(Clone, Copy, PartialEq)]
enum Hop {
    ToCarriers { copies: usize },
    ToLeaves,
    Lap,
}

impl Hop {
    fn copies(self) -> usize {
        if let Self::ToCarriers { copies } = self { copies } else { 1 }
    }

    /// What `shred` takes of a recipient's link.
    fn bytes(self, env: &Env, shred: &VerifiedShred) -> usize {
        let body = match self {
            Self::ToLeaves => for_a_leaf(env.cluster.settings(), RelayMapId::FIRST_WAVE, shred),
            _ => Body::Shred(Route::FIRST_WAVE, shred.clone().into()),
        };
        self.copies() * (body.wire_len() + IP_UDP_BYTES)
    }
}

/// What the shreds of a run have in common. They may be of any sets, lanes and leaders. The second list has the
/// members with spare seats, who need whole shreds even as leaves.
struct Key(Hop, Recipients, Recipients);

impl PartialEq for Key {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0 && Arc::ptr_eq(&self.1, &other.1)
    }
}

/// The urgent shreds, or the others.
#[derive(Default)]
struct Turns {
    /// One for each leader, the next in turn first.
    queues: VecDeque<(ValidatorIndex, Waiting<Key>)>,
    sending: Option<Sending>,
}

impl Turns {
    /// The oldest shreds of the leader whose turn it is, joined by those of others that go the same way.
    fn next_group(&mut self, env: &Env, out: &mut dyn Port) -> Option<Group<Key>> {
        self.queues.retain_mut(|(_, waiting)| {
            waiting.drop_stale(env.now, out);
            waiting.shreds() > 0
        });
        let mut group = self.queues.front_mut()?.1.take(|_| true)?;
        self.queues.rotate_left(1);
        let most = longest_run(out.link_rate(env));
        for (_, waiting) in &mut self.queues {
            let room @ 1.. = most.saturating_sub(group.shreds.len()) else { break };
            let other = waiting.take(|it| it.key == group.key && it.shreds.len() <= room);
            group.shreds.extend(other.into_iter().flat_map(|it| it.shreds));
        }
        Some(group)
    }
}

#[derive(Default)]
pub(super) struct Forwarder {
    /// For each set of a live slot, whichever its version, and for each [`Duty`].
    sent: BTreeMap<(Slot, u16), [ShredBitmap; 3]>,
    /// By stripe.
    as_carrier: Shared<BTreeMap<usize, FairBudget>>,
    /// By stripe, or just one where all stripes go to the same members.
    as_head: Shared<Vec<FairBudget>>,
    /// Each with its recipients in case there is room for the spare seats.
    gate: Gate<(Key, Recipients, VerifiedShred)>,
    /// The urgent ones first.
    turns: [Turns; 2],
    pause: Pause,
    /// The members that have asked for whole shreds only.
    pub(super) only_whole: Arc<FxHashSet<ValidatorIndex>>,
    go_on: Option<Time>,
}

impl Forwarder {
    /// Another that shares this one's budgets, and knows what it has sent.
    pub(super) fn sibling(&self) -> Self {
        let (as_carrier, as_head) = (self.as_carrier.clone(), self.as_head.clone());
        Self {
            sent: self.sent.clone(),
            as_carrier,
            as_head,
            gate: self.gate.sibling(),
            ..Self::default()
        }
    }

    /// Notes what a `sibling` has sent, as if this one had.
    pub(super) fn learn_from(&mut self, sibling: &Self) {
        for (&set, theirs) in &sibling.sent {
            let own = self.sent.entry(set).or_default();
            own.iter_mut().zip(theirs).for_each(|(own, theirs)| own.add_all(theirs));
        }
    }

    pub(super) fn wake_at(&self) -> Time {
        self.go_on.into_iter().chain(self.gate.wake_at()).fold(Time::NEVER, Time::min)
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
        out: &mut dyn Port,
        (layout, spares): (&Layout, &SpareSeats),
        (stripe, leaves): (usize, &Recipients),
        shred: &VerifiedShred,
    ) {
        let Some(claim) = self.claim(env, Duty::Carrier, shred) else { return };
        let cost = layout.feed_rate().time_for(Hop::ToLeaves.bytes(env, shred));
        let mut budgets = self.as_carrier.lock();
        let budget = budgets.entry(stripe).or_default();
        if !budget.has_room(env.now, claim, cost, FEED_BURST) {
            return out.count(Counter::UnrelayedShreds);
        }
        budget.charge(env.now, claim, cost);
        drop(budgets);
        let key = Key(Hop::ToLeaves, leaves.clone(), spares.holders(stripe).clone());
        self.queue(env, out, claim, key, shred);
    }

    /// Does the `errand` on which its leader has sent `shred`, as a head that has this `share` of all duty.
    pub(super) fn head(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        (layout, spares, share): (&Layout, &SpareSeats, f64),
        (stripe, errand): (usize, Errand),
        shred: &VerifiedShred,
    ) {
        let Some(claim) = self.claim(env, errand.into(), shred) else { return };
        let (hop, to) = match errand {
            Errand::Lap => (Hop::Lap, layout.everyone()),
            _ if layout.is_direct() => (Hop::ToLeaves, layout.everyone()),
            Errand::Spread { twice, .. } => {
                (Hop::ToCarriers { copies: 1 + usize::from(twice) }, layout.carriers(stripe))
            }
        };
        let budgets = if layout.is_direct() { 1 } else { STRIPES };
        let own = stripe % budgets;

        // A lap reaches the carriers of every stripe, and each of them once for all its seats.
        let (charged, seats) = match errand {
            Errand::Lap => (0..budgets, layout.most_seats()),
            Errand::Spread { .. } => (own..own + 1, (STRIPES / budgets) as f64),
        };
        // A head that has been full holds the leaders to its grant, so that one which ignores it harms only its own lane.
        let common = pace::common_link(&env.cluster, shred.signed_header().slot);
        let granted = match out.link_rate(env) {
            rate if rate < env.link_rate => {
                (BUDGET_FOR_A_GRANT * rate.0 as f64 / common.0 as f64).min(1.0)
            }
            _ => 1.0,
        };
        let cost =
            layout.seat_rate().times(share * seats * granted).time_for(hop.bytes(env, shred));
        let mut as_head = self.as_head.lock();
        if as_head.len() < budgets {
            as_head.resize(budgets, FairBudget::default());
        }
        let charged = &mut as_head[charged];
        let has_waited = claim.is_urgent && is_just_opened(env, shred.signed_header().slot);
        let has_room = |it: &mut FairBudget| {
            it.has_room(env.now, claim, cost, HEAD_BURST)
                || (has_waited && it.has_room_after_a_wait(claim, HEAD_BURST))
        };
        if !charged.iter_mut().all(has_room) {
            return out.count(Counter::ErrandsRefused);
        }
        charged.iter_mut().for_each(|it| it.charge(env.now, claim, cost));
        drop(as_head);
        let key = Key(hop, to.clone(), spares.holders(stripe).clone());
        if layout.is_direct() {
            return self.queue(env, out, claim, key, shred);
        }
        let passage = Passage {
            claim,
            stripe: (errand != Errand::Lap).then_some(stripe),
            bytes: hop.bytes(env, shred) / hop.copies(),
            copies: hop.copies(),
            seats: layout.most_seats().ceil() as usize,
            share: layout.head_burst_bytes(share),
        };
        self.gate.hold(env.now, passage, (key, spares.served(stripe).clone(), shred.clone()));
        self.release(env, out);
    }

    /// Queues what the gate has room for.
    fn release(&mut self, env: &Env, out: &mut dyn Port) {
        out.count_many(Counter::ErrandsRefused, self.gate.drop_stale(env.now));
        while let Some((passage, (mut key, with_spares, shred))) = self.gate.release(env.now) {
            if let Hop::ToCarriers { copies } = &mut key.0 {
                *copies = passage.copies;
                if self.gate.is_within_one_seat(&passage) {
                    key.1 = with_spares;
                }
            }
            self.queue(env, out, passage.claim, key, &shred);
        }
    }

    fn queue(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        claim: Claim,
        key: Key,
        shred: &VerifiedShred,
    ) {
        out.count(Counter::RelayedShreds);
        let queues = &mut self.turns[usize::from(!claim.is_urgent)].queues;
        let own = queues.iter().position(|it| it.0 == claim.leader).unwrap_or_else(|| {
            queues.push_back((claim.leader, Waiting::default()));
            queues.len() - 1
        });
        queues[own].1.push(env.now, key, shred.clone(), longest_run(out.link_rate(env)));
        let all = self.turns.iter().flat_map(|it| &it.queues);
        if all.map(|it| it.1.shreds()).sum::<usize>() > MAX_WAITING {
            // The longest queue gives way, so that a leader crowds out only its own shreds.
            let all = self.turns.iter_mut().flat_map(|it| &mut it.queues);
            all.max_by_key(|it| it.1.shreds()).expect("shreds are waiting").1.drop_newest(out);
        }
        self.go_on = Some(self.wake_at().min(self.pause.end(env.now)));
    }

    /// Sends as much as the link allows.
    pub(super) fn tick(&mut self, env: &Env, out: &mut dyn Port) {
        self.release(env, out);
        self.go_on = self.send(env, out, true).or_else(|| self.send(env, out, false));
    }

    /// Sends one run of each leader in turn. Returns when to go on, unless none is left.
    fn send(&mut self, env: &Env, out: &mut dyn Port, is_urgent: bool) -> Option<Time> {
        let turns = &mut self.turns[usize::from(!is_urgent)];
        let priority = if is_urgent { Priority::RunningSlot } else { Priority::Spare };
        loop {
            while let Some(sending) = turns.sending.as_mut().filter(|it| it.next(env.now).is_some())
            {
                if let Some(go_on) = out.link_busy_until(env, priority) {
                    return Some(go_on);
                }
                sending.send_next(env, out, &mut self.pause);
            }
            if let Some(sending) = turns.sending.take() {
                sending.finish(out);
            }
            let group = turns.next_group(env, out)?;
            let Key(hop, to, holders) = &group.key;
            // Starting anywhere spreads the wait for the link, and any run of losses, over the recipients.
            let (last, first) = to.split_at(out.rng().usize(..=to.len()));
            let copies = first.iter().chain(last).cycle().take(hop.copies() * to.len());
            let children = copies.filter(|&&it| Some(it) != env.me).map(|&validator| Child {
                validator,
                has_duty: *hop != Hop::ToLeaves
                    || self.only_whole.contains(&validator)
                    || holders.contains(&validator),
            });
            let label =
                if *hop == Hop::Lap { RelayMapId::later_wave(0) } else { RelayMapId::FIRST_WAVE };
            turns.sending = Some(Sending::new(env, &group, (label, !is_urgent), children));
        }
    }

    /// Forgets the slots that `doomed` picks.
    pub(super) fn forget(&mut self, doomed: impl Fn(Slot) -> bool) {
        self.sent.retain(|&(slot, _), _| !doomed(slot));
    }
}

fn is_just_opened(env: &Env, slot: Slot) -> bool {
    env.schedule().opened_at(slot).is_some_and(|at| env.now < at + RELEASE_TAKES)
}
