//! Telling the members the first wave's relay map, ahead of the shreds that need it.
//!
//! Nothing confirms an announcement, so it is repeated for as long as that does not hold up the block. A
//! node that misses every copy is usually shown the map by a peer, and otherwise asks for it.
//!
//! Among hundreds of members, or on a slow machine, the copies would fill the leader's queue just ahead of its block.
//! So there the map is repeated once, and only to those for whom asking would hold up the block's end.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::{Outputs, Priority};
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::message::Message;
use kestrel_link::wire::packet::Body;
use kestrel_link::wire::relay_map::RelayMapPart;
use kestrel_shred::Slot;

use crate::leader::routing::FirstWavePlan;
use crate::policy::{FEW_MEMBERS, LOSS_WORTH_A_SECOND_COPY};

/// The copies that each member is usually sent in each round. The kernel sends two at once for the price of one, and the rounds
/// keep a run of losses from taking all.
const ROUNDS: [usize; 2] = [1, 2];
const MOST_COPIES: usize = ROUNDS[0] + ROUNDS[1];
/// One run of losses can take most of a round to this many members, and then too few have the map to show it to the rest.
const MOST_TOLD_THRICE: usize = 256;
/// A first wave's map is made this long before its announcement must have left.
const SLACK: Duration = ms(50);
const LONGEST_LEAD: Duration = ms(600);

pub(in crate::leader) struct Announcement {
    parts: Vec<Body>,
    /// The members that have yet to be sent the map, the heaviest first, and those that are then to be sent it again.
    rounds: [VecDeque<ValidatorIndex>; 2],
    /// How many copies each is sent in each round.
    copies: [usize; 2],
    /// No copy after the first is sent later than this.
    repeat_until: Time,
}

impl Announcement {
    /// The announcement of `plan`, whose map has these `parts`, for a block that `comes_whole` or as a stream.
    pub(in crate::leader) fn new(
        env: &Env,
        out: &Outputs,
        slot: Slot,
        (plan, parts): (&FirstWavePlan, Vec<RelayMapPart>),
        comes_whole: bool,
    ) -> Self {
        let parts = Vec::from_iter(parts.into_iter().map(|part| Message::RelayMap(part).encode()));
        let members = env.cluster.epoch(slot).members();
        let others = members.iter().zip(&plan.map.members).filter(|it| Some(it.0.index) != env.me);
        let most = if out.lags.has_stood_out(env.now) { FEW_MEMBERS } else { MOST_TOLD_THRICE };
        let are_few = members.len() <= most;
        let is_for_all = are_few || (comes_whole && plan.loss >= LOSS_WORTH_A_SECOND_COPY);
        let again = others.clone().filter(|(_, assigned)| is_for_all || assigned.may_be_head());
        Self {
            parts,
            rounds: [others.map(|it| it.0.index).collect(), again.map(|it| it.0.index).collect()],
            copies: if are_few { ROUNDS } else { [1, 1] },
            repeat_until: env.schedule().start(slot).max(env.now),
        }
    }

    /// How long before `slot` its first wave's map is made. The later that is, the fresher the map.
    pub(in crate::leader) fn lead_time(env: &Env, slot: Slot) -> Duration {
        (SLACK + env.link_rate.time_for(MOST_COPIES * Self::expected_bytes(env, slot)))
            .min(LONGEST_LEAD)
    }

    /// About how many bytes it takes to announce the first wave's map of `slot` once.
    pub(in crate::leader) fn expected_bytes(env: &Env, slot: Slot) -> usize {
        // A map compresses to about half a byte for each member.
        let members = env.cluster.epoch(slot).members().len();
        members * (members / 2 + 150)
    }

    /// Sends as much as the link allows. Returns when to go on, unless it has all been sent.
    pub(in crate::leader) fn send(&mut self, env: &Env, out: &mut Outputs) -> Option<Time> {
        let rounds = if env.now <= self.repeat_until { ROUNDS.len() } else { 1 };
        for (round, copies) in self.rounds.iter_mut().zip(self.copies).take(rounds) {
            while let Some(&member) = round.front() {
                if let Some(go_on) = out.link_busy_until(env, Priority::OwnBlock) {
                    return Some(go_on);
                }
                let parts = self.parts.iter().flat_map(|part| std::iter::repeat_n(part, copies));
                parts.for_each(|part| out.send(env, member, part.clone()));
                round.pop_front();
            }
        }
        None
    }
}
