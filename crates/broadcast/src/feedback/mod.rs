//! What a node measures, and what it tells the leaders so that they send it no more than it needs.
//!
//! | module | what it works out | who is told |
//! | --- | --- | --- |
//! | [`probing`] | whom to probe and when, and where this node is | the table of peers |
//! | [`shortfall`] | whether sets fall short | the law |
//! | [`outcome`] | the one verdict on each slot's first wave | the two modules below |
//! | [`service`] | how much of the latest first waves has arrived | each coming leader |
//! | [`suspects`] | which relays fail to deliver | each coming leader |

pub(crate) mod outcome;
pub(crate) mod probing;
mod service;
pub(crate) mod shortfall;
mod suspects;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::wire::feedback::Report;
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_shred::Slot;

use self::outcome::{Judge, SlotOutcome};
use self::probing::Probing;
use self::service::Service;
use self::suspects::Suspects;
use crate::ingest::assembly::Assembly;
use crate::leader::busy_slots;
use crate::relay::maps::RelayMaps;

#[derive(Default)]
pub struct Feedback {
    pub probing: Probing,
    pub judge: Judge,
    pub service: Service,
    pub suspects: Suspects,
}

impl Feedback {
    /// Judges the slots that are due, and learns from the verdicts. Slots whose waves arrived together
    /// are due together.
    pub fn judge_due(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        assembly: &Assembly,
        maps: &mut RelayMaps,
    ) {
        while self.judge.wake_at() <= env.now {
            if let Some(outcome) = self.judge.judge_next(env, assembly, maps) {
                self.service.note(env, &outcome);
                self.suspects.note(env, out, &outcome);
                record(env, out, maps, &outcome);
            }
        }
    }

    /// What this node has observed, for a leader of the epoch that governs `slot`.
    pub fn report(&self, env: &Env, out: &Outputs, slot: Slot) -> Report {
        let epoch = env.cluster.epoch(slot);
        Report {
            position: probing::position(env, &out.peers, epoch),
            suspects: self.suspects.ranks(env.now, epoch),
            ..self.brief_report(env, out)
        }
    }

    /// The same without the position and the suspects, which only relay maps need.
    pub fn brief_report(&self, env: &Env, out: &Outputs) -> Report {
        Report {
            // What a full node misses is no reason to send more.
            delivery_percent: self
                .service
                .delivery_percent(env.now)
                .filter(|_| !out.law.is_congested(env.now)),
            ..Report::default()
        }
    }

    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.suspects.forget_peer(peer);
    }

    /// Forgets the slots that `doomed` picks.
    pub fn forget(&mut self, doomed: impl Fn(Slot) -> bool) {
        self.judge.forget(&doomed);
    }
}

/// Adds a slot to the operator's record: who delivered what they owed, and what duty this node was given.
fn record(env: &Env, out: &mut Outputs, maps: &mut RelayMaps, outcome: &SlotOutcome) {
    let (slot, tally) = (outcome.slot, maps.record.tally(env.now));
    for shred in &outcome.owed {
        for debtor in [shred.head, shred.relay].into_iter().flatten() {
            let (owed, delivered) = tally.shreds.entry(debtor).or_default();
            *owed += 1;
            *delivered += u32::from(shred.has_arrived);
        }
    }

    let is_own = |slot| env.signer(slot) == Ok(env.public_key);
    let trees = maps.trees(env, slot, RelayMapId::FIRST_WAVE).filter(|_| !is_own(slot));
    let me = env.me.and_then(|me| env.cluster.epoch(slot).member(me)).filter(|me| me.stake > 0);
    let Some((trees, me)) = trees.zip(me) else { return };
    let has_duty = trees.gives_duty(&env.cluster, me.index);
    // A leader gives no duty to the leaders of the slots near its own, whatever it thinks of them.
    let is_busy = busy_slots(env, slot).any(is_own);
    let is_passed_over = !has_duty && !is_busy && trees.has_relays_near(me.index);
    let tally = maps.record.tally(env.now);
    tally.waves += 1;
    tally.with_duty += u32::from(has_duty);
    tally.passed_over += u32::from(is_passed_over);
    out.count_many(Counter::WavesWithDuty, has_duty.into());
    out.count_many(Counter::WavesPassedOver, is_passed_over.into());
}
