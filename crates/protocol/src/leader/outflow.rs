//! Sending one block's shreds to the heads of their trees.
//!
//! Shreds that start a tree are paced, since everyone downstream must carry them. Second copies
//! stop at the head, so they only need room on the leader's own link; the latest sets go first,
//! since they are the ones that everyone waits for.

use std::sync::Arc;
use std::time::Duration;

use kestrel_shred::{CodedSet, Slot};

use super::shortcut::Shortcut;
use crate::context::Context;
use crate::duty::{self, ONE};
use crate::meter::{Meter, Rate};
use crate::relay::send_down;
use crate::time::ms;
use crate::{Counter, Forest, MAX_DATAGRAM_BYTES, Time, View, ViewNumber};

/// The packets that may leave at once, ahead of the pace: a full set and a short one.
const BURST_PACKETS: usize = 320;

/// How much may be queued on the link before first copies wait, and before second copies do.
const FIRST_BACKLOG: Duration = ms(30);
const SECOND_BACKLOG: Duration = ms(2);

/// By this age a set has been rebuilt by most relays, and a second copy is of no use.
const SECOND_COPY_AGE: Duration = ms(200);

/// By the time that an alarm is raised, sets older than this had got through.
const RESEND_AGE: Duration = ms(650);

/// A slot's trees under one view, and how fast they can carry shreds.
#[derive(Clone)]
pub(super) struct Trees {
    pub(super) view: ViewNumber,
    pub(super) forest: Arc<Forest>,
    pace: Rate,
}

impl Trees {
    pub(super) fn new(cx: &Context, slot: Slot, number: ViewNumber, view: &View) -> Self {
        let forest = cx.compute.forest(&cx.cluster, slot, view);
        let full_blocks = Rate(duty::stream_bits_per_slot(&cx.cluster))
            .times(1.0 / cx.clock().slot_len.as_secs_f64());
        let members = cx.cluster.epoch(slot).members().iter().enumerate();
        let limits = members.filter(|(_, member)| member.link_mbit > 0).map(|(rank, member)| {
            let copies = (forest.duty().load(rank) as f64 / ONE as f64).max(1.0);
            Rate::mbit(member.link_mbit.into()).times(0.9 / copies)
        });
        // As fast as the tightest link allows, but one slow node must not hold up the chain.
        let fastest = full_blocks.times(2.0).max(Rate::mbit(1000));
        let pace = limits.fold(fastest, Rate::min).max(full_blocks.times(1.25));
        Self { view: number, forest, pace }
    }
}

/// Consecutive sets that share their trees: one, unless `sets_per_tree` says otherwise.
pub(super) type Group = Vec<Arc<CodedSet>>;

/// One sending of one group. It goes index by index, so that the shreds of one tree stay together
/// all the way down, and every relay can hand them to the kernel at once.
struct Pass {
    group: Group,
    trees: Trees,
    /// The indices that have been sent.
    sent: usize,
}

impl Pass {
    /// The sets that have a shred at the next index.
    fn unsent(&self) -> impl Iterator<Item = &Arc<CodedSet>> {
        self.group.iter().filter(|coded| self.sent < coded.header().shape.total())
    }

    fn is_done(&self) -> bool {
        self.unsent().next().is_none()
    }

    fn send_next(&mut self, cx: &mut Context) {
        let (index, leader) = (self.sent as u8, self.trees.forest.leader());
        for coded in self.unsent() {
            let tree = self.trees.forest.tree(coded.header().number, index);
            send_down(cx, &tree, leader, self.trees.view, &coded.shred(index));
        }
        self.sent += 1;
    }
}

/// Holds one block's sets at most.
#[derive(Default)]
pub(super) struct Outflow {
    /// The group that is being sent for the first time.
    first: Option<Pass>,
    /// Those that have been, and when, for as long as they might be sent again.
    sent: Vec<(Group, Time)>,
    /// These two are stacks, with the latest set on top.
    resends: Vec<Pass>,
    second_copies: Vec<(Pass, Time)>,
}

impl Outflow {
    /// Whether every set given so far has been sent once.
    pub(super) fn is_drained(&self) -> bool {
        self.first.is_none()
    }

    pub(super) fn start(&mut self, group: Group, trees: &Trees) {
        self.first = Some(Pass { group, trees: trees.clone(), sent: 0 });
    }

    /// Queues the recent sets to be sent again, since the trees that they took have died.
    pub(super) fn resend(&mut self, cx: &mut Context, trees: &Trees) {
        self.resends = self.passes_since(cx.now - RESEND_AGE, trees).collect();
        self.second_copies.clear();
        cx.counters.add(Counter::ResentSets, count_sets(&self.resends));
    }

    /// Queues the block's last sets to be sent again, by a shortcut.
    pub(super) fn take_shortcut(&mut self, cx: &mut Context, shortcut: &Shortcut) {
        let passes = Vec::from_iter(self.passes_since(cx.now - shortcut.gain, &shortcut.trees));
        cx.counters.add(Counter::ShortcutSets, count_sets(&passes));
        // A resend is needed, and a shortcut is only nice to have.
        self.resends.splice(..0, passes);
    }

    fn passes_since(&self, since: Time, trees: &Trees) -> impl Iterator<Item = Pass> {
        let recent = self.sent.iter().filter(move |(_, at)| *at >= since).map(|(group, _)| group);
        let groups = recent.chain(self.first.as_ref().map(|pass| &pass.group));
        groups.map(move |group| Pass { group: group.clone(), trees: trees.clone(), sent: 0 })
    }

    /// Sends the current group as far as the pace allows. Returns when to go on, if it is not done.
    pub(super) fn send_first(&mut self, cx: &mut Context, pace: &mut Meter) -> Option<Time> {
        let blocked = send_paced(cx, pace, self.first.as_mut()?);
        if let Some(pass) = self.first.take_if(|pass| pass.is_done()) {
            self.sent.push((pass.group.clone(), cx.now));
            self.repeat(cx, pass);
        }
        blocked
    }

    /// Sends resends, then second copies. Returns when to go on, if any are left.
    pub(super) fn send_rest(&mut self, cx: &mut Context, pace: &mut Meter) -> Option<Time> {
        // A leader of slot after slot would otherwise hold seven blocks with their parity.
        self.sent.retain(|(_, at)| cx.now <= *at + RESEND_AGE);
        let mut wake_at = None;
        while let Some(mut pass) = self.resends.pop() {
            wake_at = send_paced(cx, pace, &mut pass);
            if wake_at.is_some() {
                self.resends.push(pass);
                break;
            }
            self.repeat(cx, pass);
        }
        self.sent.retain(|(_, at)| cx.now < *at + RESEND_AGE);
        self.second_copies.retain(|(_, stale_at)| cx.now < *stale_at);
        while let Some((pass, _)) = self.second_copies.last_mut() {
            if cx.link.backlog(cx.now) > SECOND_BACKLOG {
                let room_at = cx.link.drains_to(SECOND_BACKLOG / 2);
                return Some(wake_at.map_or(room_at, |at: Time| at.min(room_at)));
            }
            pass.send_next(cx);
            self.second_copies.pop_if(|(pass, _)| pass.is_done());
        }
        wake_at
    }

    fn repeat(&mut self, cx: &Context, pass: Pass) {
        if cx.cluster.settings().second_copy && !pass.trees.forest.is_shortcut() {
            self.second_copies.push((Pass { sent: 0, ..pass }, cx.now + SECOND_COPY_AGE));
        }
    }
}

fn count_sets(passes: &[Pass]) -> usize {
    passes.iter().map(|pass| pass.group.len()).sum()
}

/// Returns when to go on, if the pass is not done.
fn send_paced(cx: &mut Context, pace: &mut Meter, pass: &mut Pass) -> Option<Time> {
    let cost = pass.trees.pace.time_for(MAX_DATAGRAM_BYTES);
    let burst = cost * BURST_PACKETS as u32;
    while !pass.is_done() {
        if cx.link.backlog(cx.now) > FIRST_BACKLOG {
            return Some(cx.link.drains_to(FIRST_BACKLOG - ms(2)));
        }
        if !pace.admit(cx.now, cost * pass.unsent().count() as u32, burst) {
            return Some(pace.drains_to(burst * 3 / 4));
        }
        pass.send_next(cx);
    }
    None
}
