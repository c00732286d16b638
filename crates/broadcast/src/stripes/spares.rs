//! Taking [spare seats](kestrel_plane::stripes::spares), and telling the heads.
//!
//! A region with few members carries only some of the stripes, and would get the others by a detour. So its members share
//! those out, with no agreement: each stripe has its own order of them, in which they wait their turns. A holder keeps its
//! own feeder, so a head that has not heard of the seat, or has no room for it, only brings the detour back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::peers::Peers;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::message::Message;
use kestrel_link::wire::stripes::{STRIPES, StripeSet};
use kestrel_plane::stripes::spares::SpareSeats;

use super::layout::Layout;
use super::watch::is_down;
use super::{Part, Stripes};
use crate::tree::split_mix;

/// Members within this round trip are neighbours. Half of it would take twice the seats, and save 1 ms.
pub(super) const NEARBY: Duration = ms(40);

const REVIEW_PERIOD: Duration = ms(200);
/// The first in a stripe's order takes the seat once so many reviews have found it lacking, which leaves time to find a
/// feeder. Each of the others waits so many more.
const FIRST_TURN: usize = 4;
const REVIEWS_IN_A_TURN: usize = 2;

/// Nothing confirms that a head has been told. So a new seat is told to every member in so many passes, each of this length.
const QUICK_PASSES: usize = 2;
const QUICK_PASS: Duration = ms(800);
/// Later passes take this long, and a seat lapses when three of them have been missed.
const SLOW_PASS: Duration = ms(30_000);
const SEAT_LIFETIME: Duration = ms(100_000);

pub(super) struct Spares {
    /// This node's own are among them.
    pub(super) seats: Arc<SpareSeats>,
    /// When those of each other member lapse.
    lapse_at: BTreeMap<ValidatorIndex, Time>,
    /// By stripe: how many reviews in a row have found no feeder nearby.
    lacked: [usize; STRIPES],
    review_at: Time,
    /// The rank that was told last, how many more are to be told quickly, and when the next is due.
    told: usize,
    hurried: usize,
    tell_at: Time,
}

impl Spares {
    pub(super) fn new(layout: &Layout, rank: usize) -> Self {
        Self {
            seats: Arc::new(SpareSeats::new(layout)),
            lapse_at: BTreeMap::new(),
            lacked: [0; STRIPES],
            review_at: Time(0),
            told: rank,
            hurried: 0,
            tell_at: Time::NEVER,
        }
    }
}

pub(super) fn is_neighbour(peers: &Peers, member: ValidatorIndex) -> bool {
    peers.distance(member).is_some_and(|it| it <= NEARBY) && !is_down(peers.reach(member))
}

/// Where `member` comes in the order of `stripe`.
fn turn_of(stripe: usize, member: ValidatorIndex) -> u64 {
    split_mix(split_mix(stripe as u64, 0), member.0.into())
}

impl Part {
    fn me(&self) -> ValidatorIndex {
        self.layout.everyone()[self.rank]
    }

    /// Notes the spare seats of `member`, and chooses afresh the feeders of the stripes that have changed.
    fn set_spares(
        &mut self,
        now: Time,
        (peers, shunned): (&Peers, &[ValidatorIndex]),
        member: ValidatorIndex,
        stripes: StripeSet,
    ) {
        let changed = StripeSet(self.spares.seats.of(member).0 ^ stripes.0);
        if changed != StripeSet::NONE {
            Arc::make_mut(&mut self.spares.seats).set(&self.layout, member, stripes);
            self.choose_feeders(now, peers, shunned, changed);
        }
    }

    /// The spare seats that this node should have now.
    fn review_spares(&mut self, peers: &Peers, shunned: &[ValidatorIndex]) -> StripeSet {
        let (me, layout, Spares { seats, lacked, .. }) =
            (self.me(), &self.layout, &mut self.spares);
        let is_usable =
            |it| it != me && is_neighbour(peers, it) && shunned.binary_search(&it).is_err();
        let lacking = self.feeders.far_stripes();
        (0..STRIPES)
            .for_each(|it| lacked[it] = if lacking.contains(it) { lacked[it] + 1 } else { 0 });
        let has_better_holder = |stripe| {
            let mut holders = seats.holders(stripe).iter();
            holders.any(|&it| turn_of(stripe, it) < turn_of(stripe, me) && is_usable(it))
        };
        let kept: StripeSet =
            (seats.of(me) & lacking).iter().filter(|&it| !has_better_holder(it)).collect();

        let is_open = |&stripe: &usize| {
            lacked[stripe] >= FIRST_TURN && seats.holders(stripe).len() < layout.most_spares()
        };
        let open = Vec::from_iter(lacking.without(seats.of(me)).iter().filter(is_open));
        let room = layout.spare_room(self.rank) - kept.count();
        if open.is_empty() || room == 0 {
            return kept;
        }
        let neighbours =
            Vec::from_iter(layout.everyone().iter().copied().zip(0..).filter(|it| is_usable(it.0)));
        let is_due = |&stripe: &usize| {
            let earlier = neighbours.iter().filter(|&&(it, rank)| {
                seats.of(it).count() < layout.spare_room(rank)
                    && turn_of(stripe, it) < turn_of(stripe, me)
            });
            lacked[stripe] >= FIRST_TURN + REVIEWS_IN_A_TURN * earlier.count()
        };
        let mut due = Vec::from_iter(open.into_iter().filter(is_due));
        due.sort_by_key(|&it| turn_of(it, me));
        // A member that is alone gains nothing by a few stripes.
        kept | due.into_iter().take(if neighbours.is_empty() { 0 } else { room }).collect()
    }

    /// Takes or gives up spare seats, and forgets those that have lapsed.
    fn tend_spares(&mut self, env: &Env, out: &mut Outputs, shunned: &[ValidatorIndex]) {
        let lapsed = self.spares.lapse_at.extract_if(.., |_, at| env.now >= *at);
        for (member, _) in Vec::from_iter(lapsed) {
            self.set_spares(env.now, (&out.peers, shunned), member, StripeSet::NONE);
        }
        let (me, own) = (self.me(), self.review_spares(&out.peers, shunned));
        let before = self.spares.seats.of(me);
        if own.without(before) != StripeSet::NONE {
            (self.spares.hurried, self.spares.tell_at) =
                (QUICK_PASSES * self.layout.everyone().len(), env.now);
        }
        if own != before {
            self.leaves.set_spares(own);
            self.set_spares(env.now, (&out.peers, shunned), me, own);
            // These must hear first: they may be about to take the same seats, and the feeders must send whole shreds.
            let everyone = self.layout.everyone().iter().copied();
            let neighbours = everyone.filter(|&it| it != me && is_neighbour(&out.peers, it));
            let feeders = own.iter().filter_map(|it| Some(self.feeders.of(it)?.0));
            for member in Vec::from_iter(neighbours.chain(feeders)) {
                out.send_message(env, member, &Message::Seats(self.digest, own));
            }
        }
    }

    /// Tells the next few members of this node's spare seats.
    fn tell_of_spares(&mut self, env: &Env, out: &mut Outputs) {
        let (everyone, own) = (self.layout.everyone(), self.spares.seats.of(self.me()));
        let Spares { told, hurried, tell_at, .. } = &mut self.spares;
        while env.now >= *tell_at && (*hurried > 0 || own != StripeSet::NONE) {
            let pass = if *hurried > 0 { QUICK_PASS } else { SLOW_PASS };
            *tell_at = (env.now - REVIEW_PERIOD).max(*tell_at) + pass / everyone.len() as u32;
            (*told, *hurried) = ((*told + 1) % everyone.len(), hurried.saturating_sub(1));
            if *told != self.rank && self.layout.share(*told) > 0.0 {
                out.send_message(env, everyone[*told], &Message::Seats(self.digest, own));
            }
        }
    }
}

impl Stripes {
    /// Does what is due about the spare seats of the parts at these `places`.
    pub(super) fn tick_spares(&mut self, env: &Env, out: &mut Outputs, places: &[usize]) {
        for &place in places {
            let part = &mut self.parts[place];
            if env.now >= part.spares.review_at && !part.layout.is_direct() {
                (part.spares.review_at, self.has_changed) = (env.now + REVIEW_PERIOD, true);
                part.tend_spares(env, out, &self.shunned);
            }
            part.tell_of_spares(env, out);
        }
    }

    /// Takes the spare seats that a member has in the epoch with this `digest`.
    pub(crate) fn handle_seats(
        &mut self,
        env: &Env,
        peers: &Peers,
        from: ValidatorIndex,
        (digest, stripes): (u64, StripeSet),
    ) -> Result<(), DropReason> {
        let part = self.parts.iter_mut().find(|it| it.digest == digest);
        let part = part.ok_or(DropReason::Unsolicited)?;
        let rank = part.layout.rank(from).ok_or(DropReason::Unsolicited)?;
        if stripes.count() > part.layout.spare_room(rank)
            || stripes & part.layout.seats(rank) != StripeSet::NONE
        {
            return Err(DropReason::OverBudget);
        }
        part.spares.lapse_at.insert(from, env.now + SEAT_LIFETIME);
        part.set_spares(env.now, (peers, &self.shunned), from, stripes);
        if stripes & part.feeders.far_stripes() != StripeSet::NONE
            && peers.reach(from).probed_at == Time(0)
        {
            self.watch.look_at(from);
        }
        Ok(())
    }
}
