//! What the other members' wall clocks show, as their challenges tell.
//!
//! A challenge that is delayed or replayed tells a time that is too early, so each member's latest time counts.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::time::Time;

/// The time by the clocks of the other members that have answered lately.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PeersTime {
    /// The wall time that most of their stake has reached, or this node's own if that is later.
    pub time: Time,
    /// Their share of the other members' stake. If those have none, nobody can check this node's clock.
    pub heard_share: Option<f64>,
}

#[derive(Default)]
pub(super) struct Survey {
    until: Time,
    /// For each member, the wall time that it has told, and the monotonic time at which that arrived.
    told: BTreeMap<ValidatorIndex, (Time, Time)>,
}

impl Survey {
    /// Goes on for another `span`, and begins afresh if the last survey is over.
    pub(super) fn extend(&mut self, now: Time, span: Duration) {
        if now > self.until {
            self.told.clear();
        }
        self.until = now + span;
    }

    pub(super) fn note(&mut self, now: Time, member: ValidatorIndex, time: Time) {
        if now <= self.until && Some(time) > self.time_of(now, member) {
            self.told.insert(member, (time, now));
        }
    }

    fn time_of(&self, now: Time, member: ValidatorIndex) -> Option<Time> {
        self.told.get(&member).map(|&(time, arrived)| time + (now - arrived))
    }

    pub(super) fn result(&self, env: &Env) -> PeersTime {
        let members = env.cluster.epoch_at(env.now).members();
        let others = members.iter().filter(|it| it.stake > 0 && Some(it.index) != env.me);
        let all: u128 = others.clone().map(|it| u128::from(it.stake)).sum();
        let mut times = Vec::from_iter(
            others.filter_map(|it| Some((self.time_of(env.now, it.index)?, u128::from(it.stake)))),
        );
        times.sort_unstable();
        let (heard, mut later): (u128, u128) = (times.iter().map(|it| it.1).sum(), 0);
        let median = times.iter().rev().find(|(_, stake)| {
            later += stake;
            2 * later > heard
        });
        let own = env.cluster.clock().wall.to_wall(env.now);
        PeersTime {
            time: median.map_or(own, |it| it.0.max(own)),
            heard_share: (all > 0).then(|| heard as f64 / all as f64),
        }
    }
}
