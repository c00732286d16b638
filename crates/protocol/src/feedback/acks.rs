//! Acknowledging a block to its leader (A1).
//!
//! The leader pushes later waves to every node that has not acknowledged the whole block. So a node
//! says so at once when it has every set, and repeats that, since nothing confirms an
//! acknowledgement. While the block is still arriving it says now and then which sets it has, so
//! that a later wave can leave those out.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_shred::Slot;

use crate::chain::forks::{Forks, Trace};
use crate::ingest::assembly::Assembly;
use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::time::{Time, ms};
use crate::wire::feedback::Ack;
use crate::wire::message::Message;
use crate::wire::packet::Route;

/// An unfinished block is acknowledged this many times in the length of a slot, and at most this
/// many times in all.
const PARTIAL_ACKS_PER_SLOT: u32 = 3;
const MOST_PARTIAL_ACKS: usize = 6;

/// A whole block is acknowledged at once, and again after each of these pauses.
const REPEAT_PAUSES: [Duration; 3] = [ms(10), ms(20), ms(70)];

/// No leader is still listening this long after its slot.
const LONGEST_DELAY: Duration = ms(2500);

struct Schedule {
    due: Time,
    is_whole: bool,
    /// The acknowledgements sent since `is_whole` last changed.
    sent: usize,
}

/// Holds an entry for each live slot of which a set has been rebuilt.
#[derive(Default)]
pub(crate) struct Acknowledger {
    slots: BTreeMap<Slot, Schedule>,
}

impl Acknowledger {
    /// Notes that a set of `slot` has been rebuilt.
    pub(crate) fn set_rebuilt(&mut self, env: &Env, assembly: &Assembly, slot: Slot) {
        // A leader rebuilds a set of its own if it has lost that set, and has nobody to tell.
        let is_own = env.me == Some(env.cluster.leader(slot));
        let is_late = env.now >= env.schedule().end(slot) + LONGEST_DELAY;
        if !env.cluster.settings().acknowledge
            || is_own
            || is_late
            || !env.cluster.knows_leader(slot)
        {
            return;
        }
        let due = env.now + partial_ack_period(env);
        let schedule = self.slots.entry(slot).or_insert(Schedule { due, is_whole: false, sent: 0 });
        if !schedule.is_whole && assembly.has_every_set(slot) {
            *schedule = Schedule { due: env.now, is_whole: true, sent: 0 };
        }
    }

    pub(crate) fn wake_at(&self) -> Time {
        self.slots.values().map(|schedule| schedule.due).min().unwrap_or(Time::NEVER)
    }

    pub(crate) fn tick(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        assembly: &Assembly,
        forks: &Forks,
        is_behind: bool,
    ) {
        for (&slot, schedule) in self.slots.iter_mut().filter(|(_, it)| it.due <= env.now) {
            let mut ack = Ack::new(assembly.whole_sets(slot));
            // A node that is behind through overload lacks ancestors that others have, and a wave of
            // them would crowd out the new blocks.
            ack.lacking_ancestor = lacking_ancestor(assembly, forks, slot).filter(|_| !is_behind);
            out.send_message(env, env.cluster.leader(slot), &Message::Ack(slot, ack));
            out.count(Counter::AcksSent);
            schedule.sent += 1;
            let pause = match schedule.is_whole {
                true => REPEAT_PAUSES.get(schedule.sent - 1).copied(),
                false => (schedule.sent < MOST_PARTIAL_ACKS).then(|| partial_ack_period(env)),
            };
            schedule.due = pause.map_or(Time::NEVER, |pause| env.now + pause);
        }
    }

    /// Forgets the slots that `doomed` picks.
    pub(crate) fn forget(&mut self, doomed: impl Fn(Slot) -> bool) {
        self.slots.retain(|&slot, _| !doomed(slot));
    }
}

/// How many slots before `slot` the latest ancestor of its block is that this node lacks.
fn lacking_ancestor(assembly: &Assembly, forks: &Forks, slot: Slot) -> Option<u8> {
    let first_set = assembly.sets(slot).next().filter(|set| set.header.number == 0)?;
    let Trace::Lacks(ancestor) = forks.trace(first_set.header.parent()?) else { return None };
    let age = slot.0.checked_sub(ancestor.slot.0)?;
    u8::try_from(age).ok().filter(|age| (1..=Route::OLDEST_ANCESTOR).contains(age))
}

/// The time between two acknowledgements of a block that is still arriving.
pub(crate) fn partial_ack_period(env: &Env) -> Duration {
    env.cluster.clock().slot_len / PARTIAL_ACKS_PER_SLOT
}
