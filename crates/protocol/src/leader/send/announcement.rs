//! Telling the validators a wave's relay map, ahead of the shreds that need it.
//!
//! Nothing confirms an announcement, so it is repeated. A node that misses every copy asks for the
//! map when the first shred comes, which costs it a round trip.

use std::time::Duration;

use kestrel_shred::Slot;

use crate::cluster::epoch::ValidatorIndex;
use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::time::{Time, ms};
use crate::wire::message::Message;
use crate::wire::packet::Body;
use crate::wire::relay_map::RelayMapPart;

/// The copies that each validator is sent, as far as they fit this many bytes in all.
pub const MOST_ROUNDS: usize = 3;
const BYTES_FOR_REPEATS: usize = 8_000_000;

/// How long a queue an announcement may build on the link.
const BACKLOG: Duration = ms(20);

/// A first wave's map is made this long before its announcement must have left.
const SLACK: Duration = ms(50);
const LONGEST_LEAD: Duration = ms(600);

pub(in crate::leader) struct Announcement {
    parts: Vec<Body>,
    /// The heaviest first.
    audience: Vec<ValidatorIndex>,
    /// How many validators have been sent the map, counting each round anew, and how many are to be.
    told: usize,
    to_tell: usize,
}

impl Announcement {
    pub(in crate::leader) fn new(
        out: &mut Outputs,
        parts: Vec<RelayMapPart>,
        audience: Vec<ValidatorIndex>,
    ) -> Self {
        out.count(Counter::RelayMaps);
        let parts = Vec::from_iter(parts.into_iter().map(|part| Message::RelayMap(part).encode()));
        let round_bytes = audience.len() * parts.iter().map(Body::wire_len).sum::<usize>();
        Self { to_tell: rounds(round_bytes) * audience.len(), told: 0, parts, audience }
    }

    /// How long before `slot` its first wave's map is made. The later that is, the fresher the map.
    pub(in crate::leader) fn lead_time(env: &Env, slot: Slot) -> Duration {
        (SLACK + env.link_rate.time_for(Self::expected_bytes(env, slot))).min(LONGEST_LEAD)
    }

    /// About how many bytes it takes to announce the first wave's map of `slot`.
    pub(in crate::leader) fn expected_bytes(env: &Env, slot: Slot) -> usize {
        // A map compresses to about half a byte for each member.
        let members = env.cluster.epoch(slot).members().len();
        let round_bytes = members * (members / 2 + 150);
        rounds(round_bytes) * round_bytes
    }

    /// Sends as much as the link allows. Returns when to go on, unless it has all been sent.
    pub(in crate::leader) fn send(&mut self, env: &Env, out: &mut Outputs) -> Option<Time> {
        while self.told < self.to_tell {
            if out.link().backlog(env.now) > BACKLOG {
                return Some(out.link().drains_to(BACKLOG / 2));
            }
            let validator = self.audience[self.told % self.audience.len()];
            self.parts.iter().for_each(|part| out.send(env, validator, part.clone()));
            self.told += 1;
        }
        None
    }
}

fn rounds(round_bytes: usize) -> usize {
    (BYTES_FOR_REPEATS / round_bytes.max(1)).clamp(1, MOST_ROUNDS)
}
