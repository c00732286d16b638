//! Choosing the trees for this node's own slots.
//!
//! From a second before such a slot, the validators are probed, and shortly before it a view is
//! announced. If much relay duty then dies, another view follows, and the block's recent sets are
//! sent again under it. Smaller losses are left to the code.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kestrel_shred::Slot;

use super::outflow::Trees;
use super::probes::{DOWN_AFTER, Probes, SUSPECT_AFTER};
use crate::context::Context;
use crate::duty::ONE;
use crate::time::ms;
use crate::{
    Body, Counter, Epoch, Message, Nonce, SignedView, SlotClock, Time, ValidatorIndex, View,
    ViewNumber,
};

const PERIOD: Duration = ms(20);

/// How long the validators are probed before the first view is made.
const CENSUS: Duration = ms(550);

/// The share of the duty whose loss calls for a new view.
const ALARM: f64 = 0.12;

/// The share of the stake, nearest first, that is preferred as heads.
const NEAR_STAKE: f64 = 0.25;

/// A view goes to everyone three times, unacknowledged, and is used after the second.
const ROUNDS: usize = 3;
const ROUNDS_BEFORE_USE: usize = 2;

/// When a slot is scouted: from long enough before it until a resend would come too late.
fn watch(clock: &SlotClock, slot: Slot) -> Range<Time> {
    clock.start(slot) - ms(1000)..clock.end(slot) + ms(700)
}

/// A view on its way to the validators.
struct Announcement {
    message: Body,
    /// Its trees, until they are in use.
    trees: Option<Trees>,
    alarming: bool,
    round: usize,
    /// The heaviest are told first.
    next_rank: usize,
}

/// One of this node's slots.
struct Outlook {
    epoch: Arc<Epoch>,
    trees: Trees,
    /// The latest view, which may not be in use yet.
    number: ViewNumber,
    view: View,
    census_ends: Time,
    announcement: Option<Announcement>,
}

impl Outlook {
    fn new(cx: &Context, slot: Slot) -> Self {
        let (number, view) = Default::default();
        Self {
            epoch: cx.cluster.epoch(slot).clone(),
            trees: Trees::new(cx, slot, number, &view),
            number,
            view,
            census_ends: cx.now + CENSUS,
            announcement: None,
        }
    }

    /// The share of the duty that lies with nodes which are down, and which the view thinks up.
    fn lost_share(&self, now: Time, probes: &Probes) -> f64 {
        let duty = self.trees.forest.duty();
        let lost = self.epoch.staked().iter().enumerate().filter(|&(rank, member)| {
            probes.silence(now, member.index) > DOWN_AFTER && !self.view.is_down(rank)
        });
        let lost: u64 = lost.map(|(rank, _)| duty.load(rank)).sum();
        lost as f64 / ((duty.relays + duty.leaves).max(1) * ONE) as f64
    }

    fn observe(&self, cx: &Context, slot: Slot, probes: &Probes) -> View {
        let staked = self.epoch.staked();
        // The next leader will need its link while this block's last sets are being relayed.
        let next_leader = cx.cluster.leader(slot.next());
        let (down, mut up): (Vec<usize>, Vec<usize>) = (0..staked.len()).partition(|&rank| {
            let peer = staked[rank].index;
            peer == next_leader || probes.silence(cx.now, peer) > SUSPECT_AFTER
        });
        up.retain(|&rank| cx.cluster.settings().near_heads && Some(staked[rank].index) != cx.me);
        up.sort_by_key(|&rank| probes.round_trip(staked[rank].index).unwrap_or(Duration::MAX));
        let mut room = NEAR_STAKE * up.iter().map(|&rank| staked[rank].stake as f64).sum::<f64>();
        let near = up.into_iter().take_while(|&rank| {
            let fits = room > 0.0;
            room -= staked[rank].stake as f64;
            fits
        });
        View::new(down, near)
    }

    /// Makes a new view if it is time for the first, or if the one in use has gone bad.
    fn review(&mut self, cx: &mut Context, slot: Slot, probes: &mut Probes) {
        let in_use = self.number == self.trees.view;
        let Some(number) = self.number.next().filter(|_| in_use && cx.now >= self.census_ends)
        else {
            return;
        };
        let alarming = self.lost_share(cx.now, probes) >= ALARM;
        if !alarming && self.number != ViewNumber::default() {
            return;
        }
        (self.number, self.view) = (number, self.observe(cx, slot, probes));
        let trees = Trees::new(cx, slot, number, &self.view);
        probes.watch(cx, &self.epoch, trees.forest.duty());
        let down = (0..self.epoch.staked().len()).filter(|&rank| self.view.is_down(rank)).count();
        cx.count(Counter::Views);
        cx.counters.add(Counter::ViewedDown, down);
        let signed = SignedView::new(cx.cluster.id(), &cx.key, slot, number, self.view.clone());
        cx.views.insert((slot, number), signed.clone());
        let message = Message::View(signed).encode();
        self.announcement =
            Some(Announcement { message, trees: Some(trees), alarming, round: 0, next_rank: 0 });
    }

    /// Sends some of the announcement. Returns whether an alarm's view has just come into use.
    fn announce(&mut self, cx: &mut Context) -> bool {
        let Some(news) = &mut self.announcement else { return false };
        let staked = self.epoch.staked();
        while let Some(member) = staked.get(news.next_rank) {
            if cx.link.backlog(cx.now) > PERIOD / 2 {
                return false;
            }
            if Some(member.index) != cx.me {
                cx.send(member.index, news.message.clone());
            }
            news.next_rank += 1;
        }
        (news.round, news.next_rank) = (news.round + 1, 0);
        if let Some(trees) = news.trees.take_if(|_| news.round == ROUNDS_BEFORE_USE) {
            self.trees = trees;
            return news.alarming;
        }
        self.announcement.take_if(|news| news.round == ROUNDS);
        false
    }
}

pub(super) struct Scout {
    pub(super) wake_at: Time,
    /// The first slot whose leader has not been looked up.
    next: Slot,
    /// This node's slots that are being watched.
    outlooks: BTreeMap<Slot, Outlook>,
    probes: Probes,
}

impl Scout {
    pub(super) fn new(cx: &Context) -> Self {
        Self {
            wake_at: if cx.cluster.settings().views { cx.now } else { Time::NEVER },
            next: Slot(0),
            outlooks: BTreeMap::new(),
            probes: Probes::default(),
        }
    }

    /// The trees to use now for `slot`, if it is being watched.
    pub(super) fn trees(&self, slot: Slot) -> Option<&Trees> {
        Some(&self.outlooks.get(&slot)?.trees)
    }

    pub(super) fn answered(&mut self, now: Time, from: ValidatorIndex, asked: Nonce) {
        self.probes.answered(now, from, asked);
    }

    /// Looks at the slots from `first` on again, since a new epoch governs them.
    pub(super) fn reschedule(&mut self, first: Slot) {
        self.next = self.next.min(first);
        self.outlooks.retain(|&slot, _| slot < first);
    }

    /// Returns the slots whose recent sets must be sent again.
    pub(super) fn tick(&mut self, cx: &mut Context) -> Vec<Slot> {
        let (now, clock) = (cx.now, cx.clock());
        let watching = !self.outlooks.is_empty();
        self.outlooks.retain(|&slot, _| now < watch(&clock, slot).end);
        // After a pause, what was learnt before it says nothing.
        if watching && (self.outlooks.is_empty() || now > self.wake_at + SUSPECT_AFTER) {
            self.probes.stop();
            for outlook in self.outlooks.values() {
                self.probes.watch(cx, &outlook.epoch, outlook.trees.forest.duty());
            }
        }
        self.next = self.next.max(clock.slot_at(now).unwrap_or_default());
        while now >= watch(&clock, self.next).start {
            if Some(cx.cluster.leader(self.next)) == cx.me {
                let outlook = Outlook::new(cx, self.next);
                self.probes.watch(cx, &outlook.epoch, outlook.trees.forest.duty());
                self.outlooks.insert(self.next, outlook);
            }
            self.next = self.next.next();
        }
        if self.outlooks.is_empty() {
            self.wake_at = watch(&clock, self.next).start;
            return Vec::new();
        }
        self.wake_at = now + PERIOD;
        self.probes.send_due(cx);
        let alarmed = self.outlooks.iter_mut().filter_map(|(&slot, outlook)| {
            outlook.review(cx, slot, &mut self.probes);
            outlook.announce(cx).then_some(slot)
        });
        alarmed.collect()
    }
}
