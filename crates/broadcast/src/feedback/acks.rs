//! Acknowledging a block to its leader (A1).
//!
//! The leader pushes later waves to every node that has not acknowledged the whole block. So a node
//! says so at once when it has every set, and repeats that, since nothing confirms an
//! acknowledgement. While the block is still arriving it says at a fixed rate which sets it has, so
//! that a later wave can leave those out.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::Time;
use kestrel_link::wire::feedback::Ack;
use kestrel_link::wire::message::Message;
use kestrel_link::wire::packet::Route;
use kestrel_shred::{BlockRef, Slot};

use crate::ingest::assembly::Assembly;
use crate::policy::{
    ACK_REPEATS, LAST_RESORT_AFTER, PARTIAL_ACKS_PER_SLOT, REVIEW_PERIOD, SEND_BY, WAVES_END_AFTER,
};

/// A node names a lacking ancestor only if its own chain ends within this many slots of it. One that is
/// further behind gains nothing from a single block, and must catch up by repair.
const NEARLY_CONNECTED_SLOTS: u64 = 4;

/// For a block, the slots of the latest connected block and of its latest ancestor that the node lacks, if any.
type Gap<'a> = &'a dyn Fn(BlockRef) -> Option<(Slot, Slot)>;

struct Schedule {
    due: Time,
    is_whole: bool,
    /// With partners, a block is acknowledged only once an ancestor of it is overdue.
    is_needed: bool,
    /// How many acknowledgements have been sent of the whole block.
    whole: usize,
    /// When a set was last seen or rebuilt.
    changed_at: Time,
}

impl Schedule {
    /// Notes that an acknowledgement has been sent. Returns the pause until the next, if there is one.
    fn advance(&mut self, env: &Env) -> Option<Duration> {
        if self.is_whole {
            self.whole += 1;
            return ACK_REPEATS.get(self.whole - 1).copied();
        }
        (env.now < self.changed_at + WAVES_END_AFTER).then(|| partial_ack_period(env))
    }
}

/// Holds an entry for each live slot of which a set has been seen.
#[derive(Default)]
pub struct Acknowledger {
    slots: BTreeMap<Slot, Schedule>,
}

impl Acknowledger {
    /// Notes that a set of `slot` has been seen for the first time, or rebuilt.
    pub fn note_set(&mut self, env: &Env, assembly: &Assembly, slot: Slot) {
        // A leader rebuilds a set of its own if it has lost that set, and has nobody to tell.
        let is_own = env.me == Some(env.cluster.leader(slot));
        let is_late = env.now >= env.schedule().end(slot) + SEND_BY;
        if !env.cluster.settings().acknowledge
            || is_own
            || is_late
            || !env.cluster.knows_leader(slot)
        {
            return;
        }
        let due = env.now + partial_ack_period(env);
        let schedule = self.slots.entry(slot).or_insert(Schedule {
            due,
            is_whole: false,
            is_needed: !env.cluster.settings().partners,
            whole: 0,
            changed_at: env.now,
        });
        if !schedule.is_whole {
            schedule.is_whole = assembly.has_every_set(slot);
            schedule.due = if schedule.is_whole { env.now } else { schedule.due.min(due) };
            schedule.changed_at = env.now;
        }
    }

    pub fn wake_at(&self) -> Time {
        self.slots.values().map(|schedule| schedule.due).min().unwrap_or(Time::NEVER)
    }

    pub fn tick(&mut self, env: &Env, out: &mut Outputs, assembly: &Assembly, gap: Gap) {
        for (&slot, schedule) in self.slots.iter_mut().filter(|(_, it)| it.due <= env.now) {
            let mut ack = Ack::new(assembly.whole_sets(slot));
            ack.shortfall = assembly.shortfall(slot, ack.first_lacking()).unwrap_or(u8::MAX);
            ack.lacking_ancestor = lacking_ancestor(assembly, gap, slot);
            schedule.is_needed |= ack.lacking_ancestor.is_some_and(|age| {
                env.now >= env.schedule().start(Slot(slot.0 - u64::from(age))) + LAST_RESORT_AFTER
            });
            if schedule.is_needed {
                out.send_message(env, env.cluster.leader(slot), &Message::Ack(slot, ack));
                out.count(Counter::AcksSent);
            }
            let pause = schedule.advance(env);
            schedule.due = pause.map_or(Time::NEVER, |pause| env.now + pause);
        }
    }

    /// Forgets the slots that `doomed` picks.
    pub(crate) fn forget(&mut self, doomed: impl Fn(Slot) -> bool) {
        self.slots.retain(|&slot, _| !doomed(slot));
    }
}

/// How many slots before `slot` the latest ancestor of its block is that this node lacks.
fn lacking_ancestor(assembly: &Assembly, gap: Gap, slot: Slot) -> Option<u8> {
    let first_set = assembly.sets(slot).next().filter(|set| set.header.number == 0)?;
    let (tip, ancestor) = gap(first_set.header.parent()?)?;
    let age = slot
        .0
        .checked_sub(ancestor.0)
        .filter(|_| ancestor.0.saturating_sub(tip.0) <= NEARLY_CONNECTED_SLOTS)?;
    u8::try_from(age).ok().filter(|age| (1..=Route::OLDEST_ANCESTOR).contains(age))
}

/// The time between two acknowledgements of a block that is still arriving.
pub(crate) fn partial_ack_period(env: &Env) -> Duration {
    (env.cluster.clock().slot_len / PARTIAL_ACKS_PER_SLOT).max(REVIEW_PERIOD)
}
