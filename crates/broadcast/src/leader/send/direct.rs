//! Sending sets from the leader straight to their recipients, who send nothing on.
//!
//! The recipients take turns. A turn is one whole shred and the bare ones up to the next, which is at most a sixth of
//! a set. So a run of losses on the leader's link takes little from any one member.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::{IP_UDP_BYTES, Outputs, Priority};
use kestrel_link::io::run;
use kestrel_link::rate_limiter::{Rate, RateLimiter};
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::packet::{Body, Route};
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_shred::BareShred;

use super::batch::Run;
use crate::relay::forward::whole_shred_spacing;

/// How far shreds may run ahead of their recipients' links. It passes a policer.
pub(super) const BURST: Duration = ms(1);

/// Some members, and the shreds that each of them is still to be sent.
#[derive(Default)]
pub(super) struct Direct {
    pub(super) recipients: Vec<ValidatorIndex>,
    runs: VecDeque<Run>,
    /// The packets of the present turn, and how many recipients have had it.
    turn: Option<run::Run>,
    served: usize,
}

impl Direct {
    /// Queues shreds, unless there is nobody to send them to.
    pub(super) fn push(&mut self, run: Run) {
        self.runs.extend((!self.recipients.is_empty()).then_some(run));
    }

    /// Sends what this node's link allows, and no recipient more than `rate`, for which `pace` keeps count. Returns
    /// when to go on, unless it has all been sent.
    pub(super) fn send(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        (pace, rate): (&mut RateLimiter, Rate),
    ) -> Option<Time> {
        while !self.is_empty() {
            if let Some(go_on) = out.link_busy_until(env, Priority::OwnBlock) {
                return Some(go_on);
            } else if self.turn.is_none() {
                if pace.backlog(env.now) > BURST + env.lateness {
                    return Some(pace.drains_to(BURST / 2));
                }
                self.begin_turn(
                    env,
                    BURST.div_duration_f64(rate.time_for(BareShred::BYTES)) as usize,
                );
                let bytes =
                    self.turn.iter().map(|it| it.wire_len() + it.len() * IP_UDP_BYTES).sum();
                pace.charge(env.now, rate.time_for(bytes));
            }
            self.serve_next(env, out);
        }
        None
    }

    /// Sends all that is left, whatever the links allow.
    pub(super) fn flush(&mut self, env: &Env, out: &mut Outputs) {
        while !self.is_empty() {
            if self.turn.is_none() {
                self.begin_turn(env, usize::MAX);
            }
            self.serve_next(env, out);
        }
    }

    fn is_empty(&self) -> bool {
        self.turn.is_none() && self.runs.is_empty()
    }

    /// Makes the packets of the next turn: at least one, and otherwise at most `most`.
    fn begin_turn(&mut self, env: &Env, most: usize) {
        let Some(Run { set, first, count }) = self.runs.front_mut() else { return };
        let spacing = whole_shred_spacing(set.header().shape);
        let taken = (spacing - *first % spacing).min(most.max(1)).min(*count);
        let turn = run::Run::new((*first..*first + taken).map(|index| {
            let shred = set.shared_shred(index as u8);
            match env.cluster.settings().bare_shreds && index % spacing != 0 {
                true => Body::Bare(RelayMapId::DIRECT, BareShred::from(&shred)),
                false => Body::Shred(Route::DIRECT, shred.into()),
            }
        }));
        self.turn = Some(turn.of_sets_with(set.header().shape.data()));
        (*first, *count) = (*first + taken, *count - taken);
        self.runs.pop_front_if(|run| run.count == 0);
    }

    fn serve_next(&mut self, env: &Env, out: &mut Outputs) {
        if let Some((&to, turn)) = self.recipients.get(self.served).zip(self.turn.as_ref()) {
            out.send_run(env, to, turn, false);
            out.count_many(Counter::DirectShreds, turn.len());
        }
        self.served += 1;
        if self.served >= self.recipients.len() {
            self.served = 0;
            self.turn = None;
        }
    }
}
