//! Direct copies of a relayed block, for the next leader and for the members that the client names.
//!
//! Only a block's last sets decide how long a member waits, since the earlier ones have come through the relays by then.
//! So the newest set goes first, and a set is left out once relays have had the time to bring it. A copy takes only
//! what the relayed shreds leave of its recipient's link.

use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::rate_limiter::{Rate, RateLimiter};
use kestrel_link::time::Time;
use kestrel_shred::Slot;

use super::batch::Run;
use super::direct::{BURST, Direct};
use super::first_wave::SentSet;
use crate::leader::admission::Admission;
use crate::leader::routing::hops::direct_shreds;
use crate::leader::routing::rate::MEAN_PACKET_BYTES;
use crate::policy::{PARTNERS_TAKE, TIME_AT_A_HEAD};

/// One member's copy.
struct OwnCopy {
    direct: Direct,
    /// The lane's part of the member's link, and how far the relayed and the direct shreds have filled it.
    rate: Rate,
    link: RateLimiter,
    /// The numbers of the sets that it has yet to be sent, rising.
    owed: Vec<usize>,
}

#[derive(Default)]
pub(in crate::leader) struct ServedFirst {
    /// In the order in which they are served.
    copies: Vec<OwnCopy>,
    /// How much later than a direct set a relayed one may arrive.
    head_start: Duration,
}

impl ServedFirst {
    /// Adds the next leader of the lane of `slot` and the `named` members, as far as they are new.
    pub(in crate::leader) fn name(
        &mut self,
        env: &Env,
        out: &Outputs,
        (slot, Admission { links, part_of_pace, .. }): (Slot, &Admission),
        named: &[ValidatorIndex],
    ) {
        let epoch = env.cluster.epoch(slot);
        let next = env
            .cluster
            .signer(env.lanes().later(slot, 1))
            .filter(|_| env.cluster.settings().direct);
        for to in
            next.and_then(|key| env.cluster.index_of(key)).into_iter().chain(named.iter().copied())
        {
            let is_new =
                Some(to) != env.me && self.copies.iter().all(|it| it.direct.recipients != [to]);
            let Some(rank) = epoch.rank(to).filter(|_| is_new) else { continue };
            let declared = epoch.credible_link(&epoch.members()[rank]);
            let declared = declared.map_or(links.common, |mbit| Rate::mbit(mbit.into()));
            let rate = links.reported[rank].rate().map_or(declared, |it| it.min(declared));
            let mut direct = Direct::default();
            direct.recipients.push(to);
            self.copies.push(OwnCopy {
                direct,
                rate: rate.times(*part_of_pace),
                link: RateLimiter::default(),
                owed: Vec::new(),
            });
            self.head_start = head_start(env, out, slot);
        }
    }

    /// Notes that the last `count` of the block's `sets` have been queued for the relays.
    pub(in crate::leader) fn note_relayed(&mut self, now: Time, sets: &[SentSet], count: usize) {
        let numbers = sets.len() - count..sets.len();
        let shreds: usize = sets[numbers.clone()].iter().map(|set| set.indices_sent).sum();
        for copy in &mut self.copies {
            copy.link.charge(now, copy.rate.time_for(shreds * MEAN_PACKET_BYTES));
            copy.owed.extend(numbers.clone());
        }
    }

    /// Sends what is due of a block whose last byte is expected at `ends_at`. Returns when to go on, if need be.
    pub(in crate::leader) fn send(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        sets: &[SentSet],
        ends_at: Time,
    ) -> Option<Time> {
        let sent_since = env.now.max(ends_at) - self.head_start;
        self.copies.iter_mut().filter_map(|copy| copy.send(env, out, sets, sent_since)).min()
    }
}

impl OwnCopy {
    fn send(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        sets: &[SentSet],
        sent_since: Time,
    ) -> Option<Time> {
        loop {
            if let Some(go_on) = self.direct.send(env, out, (&mut self.link, self.rate)) {
                return Some(go_on);
            }
            let set = sets.get(*self.owed.last()?).filter(|set| set.sent_at >= sent_since)?;
            if self.link.backlog(env.now) > BURST {
                return Some(self.link.drains_to(BURST));
            }
            self.owed.pop();
            let count = direct_shreds(env, out, set.coded.header().shape);
            self.direct.push(Run { set: set.coded.clone(), first: 0, count });
        }
    }
}

/// A shred's detour through the relays seldom takes longer than an average round trip.
pub(in crate::leader) fn head_start(env: &Env, out: &Outputs, slot: Slot) -> Duration {
    let staked = env.cluster.epoch(slot).staked().iter();
    let known = Vec::from_iter(staked.filter_map(|it| out.peers.round_trip(it.index)));
    let sum: Duration = known.iter().map(|&it| it.min(PARTNERS_TAKE)).sum();
    sum.checked_div(known.len() as u32).unwrap_or(PARTNERS_TAKE) + TIME_AT_A_HEAD
}
