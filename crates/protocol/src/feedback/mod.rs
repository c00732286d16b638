//! What a node measures, and what it tells the leaders so that they send it no more than it needs.
//!
//! | module | what it works out | who is told |
//! | --- | --- | --- |
//! | [`probing`] | whom to probe and when, and where this node is | the table of peers |
//! | [`acks`] | which sets of a block have been rebuilt | the block's leader, a few times a slot |
//! | [`outcome`] | the one verdict on each slot's first wave | the two modules below |
//! | [`service`] | how well the waves have lately served this node | each coming leader, and the client |
//! | [`suspects`] | which relays fail to deliver | each coming leader |

pub(crate) mod acks;
pub(crate) mod outcome;
mod probing;
mod service;
mod suspects;

use kestrel_shred::Slot;

use self::acks::Acknowledger;
use self::outcome::Judge;
use self::probing::Probing;
use self::service::Service;
use self::suspects::Suspects;
use crate::cluster::epoch::ValidatorIndex;
use crate::ingest::assembly::Assembly;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::peers::Peers;
use crate::relay::maps::RelayMaps;
use crate::wire::feedback::Report;

#[derive(Default)]
pub(crate) struct Feedback {
    pub(crate) probing: Probing,
    pub(crate) acks: Acknowledger,
    pub(crate) judge: Judge,
    pub(crate) service: Service,
    suspects: Suspects,
}

impl Feedback {
    /// Judges the slots that are due, and learns from the verdicts. Slots whose waves arrived together
    /// are due together.
    pub(crate) fn judge_due(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        assembly: &Assembly,
        maps: &mut RelayMaps,
    ) {
        while self.judge.wake_at(env) <= env.now {
            if let Some(outcome) = self.judge.judge_next(env, assembly, maps) {
                self.service.note(env, &outcome);
                self.suspects.note(env, out, &outcome);
            }
        }
    }

    /// What this node has observed, for a leader of the epoch that governs `slot`.
    pub(crate) fn report(&self, env: &Env, peers: &Peers, slot: Slot) -> Report {
        let epoch = env.cluster.epoch(slot);
        Report {
            position: probing::position(env, peers, epoch),
            delivery_percent: self.service.delivery_percent(env.now),
            suspects: self.suspects.ranks(env.now, epoch),
        }
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.suspects.forget_peer(peer);
    }

    /// Forgets the slots that `doomed` picks.
    pub(crate) fn forget(&mut self, doomed: impl Fn(Slot) -> bool) {
        self.acks.forget(&doomed);
        self.judge.forget(&doomed);
    }
}
