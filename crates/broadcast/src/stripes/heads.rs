//! The heads to which a leader hands the shreds of one block. Nobody else needs to know who they are.
//!
//! Distant heads make shreds cross an ocean twice. Few heads make them queue, and leave much to make up for if one
//! fails. So a leader takes its nearest members, as many as make the sum of those three delays least.

use std::sync::Arc;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::peers::{Peers, Reach};
use kestrel_link::policy::UNKNOWN_ROUND_TRIP;
use kestrel_link::time::ms;
use kestrel_link::wire::packet::{Body, MAX_DATAGRAM_BYTES, Route};
use kestrel_link::wire::stripes::{Errand, STRIPES};
use kestrel_plane::stripes::HEAD_BURST;
use kestrel_shred::{Header, VerifiedShred};

use super::layout::Layout;
use super::watch::TRIES;
use crate::policy::{FEWEST_HEADS, FULLEST_LINK, STREAM_QUEUES_ONE_IN, WAVES_END_AFTER};
use crate::tree::{STEPS, split_mix};

/// How many of the nearest heads are asked for an echo.
const NEAR_PANEL: usize = 16;

/// A choice of heads is charged this delay, divided by their number if their shares are equal.
const COST_OF_FEW_HEADS: Duration = ms(150);

/// A head sends to the carriers about this many times as fast as its budget refills.
const LINK_OVER_BUDGET: f64 = 3.0;

/// Laps make up for heads that are down as long as those have no more than this share of the duty.
const BEARABLE_SHARE_DOWN: f64 = 1.0 / 3.0;

/// What the heads of a block must carry.
#[derive(Clone, Copy)]
pub struct Load {
    /// The shreds of its first wave.
    pub shreds: usize,
    /// Whether they all leave at once, and not over the length of the slot.
    pub comes_whole: bool,
    /// Whether heads send each twice to the carriers.
    pub twice: bool,
}

/// The members that a leader takes to be up, the nearest first.
pub struct Heads {
    layout: Arc<Layout>,
    /// Each with its share of the duty, added to the shares of those before it.
    members: Vec<(ValidatorIndex, f64)>,
    /// How many of them are heads of the first wave. All are heads of laps.
    near: usize,
    /// The round trip to the farthest of those, with the wait that is expected there.
    round_trip: Duration,
    twice: bool,
    panel: Vec<ValidatorIndex>,
    /// The heads whose part of a lap the leader sends to everyone itself.
    replaced: Vec<ValidatorIndex>,
}

impl Heads {
    /// Heads from the whole world, for a leader that knows nothing of its peers.
    pub fn anywhere(layout: Arc<Layout>, leader: ValidatorIndex) -> Self {
        let shares = layout.everyone().iter().zip(0..).map(|(&it, rank)| (it, layout.share(rank)));
        let members = running_sums(shares.filter(|&(it, share)| it != leader && share > 0.0));

        Self {
            layout,
            near: members.len(),
            members,
            twice: true,
            round_trip: UNKNOWN_ROUND_TRIP,
            panel: Vec::new(),
            replaced: Vec::new(),
        }
    }

    /// Chooses the heads afresh. `carried` says, by rank, what part of its share each member can take.
    pub fn choose(&mut self, env: &Env, peers: &Peers, carried: impl Fn(usize) -> f64, load: Load) {
        let usable = self.layout.everyone().iter().zip(0..).filter_map(|(&member, rank)| {
            let (reach, share) = (peers.reach(member), self.layout.share(rank) * carried(rank));
            (is_up(reach) && share > 0.0 && Some(member) != env.me)
                .then(|| (reach.round_trip.unwrap_or(UNKNOWN_ROUND_TRIP), member, share))
        });
        self.choose_among(env, usable.collect(), load);
    }

    /// Chooses among the members that are `usable`, each of which has its round trip and its share.
    pub(crate) fn choose_among(
        &mut self,
        env: &Env,
        mut usable: Vec<(Duration, ValidatorIndex, f64)>,
        load: Load,
    ) {
        self.twice = load.twice;
        // If hardly anyone answers, it is this node that was cut off.
        if 4 * usable.len() >= self.members.len().max(1) {
            usable.sort_by_key(|it| it.0);
            self.members = running_sums(usable.iter().map(|&(_, member, share)| (member, share)));
            let mut squares = 0.0;
            let delays =
                usable.iter().zip(&self.members).map(|(&(detour, _, share), &(_, sum))| {
                    squares += share * share;
                    detour.as_secs_f64()
                        + self.queueing(env, load, sum)
                        + COST_OF_FEW_HEADS.as_secs_f64() * squares / (sum * sum)
                });
            self.near = delays.zip(1..).min_by(|a, b| a.0.total_cmp(&b.0)).map_or(1, |it| it.1);
            self.round_trip = usable[self.near - 1].0
                + Duration::from_secs_f64(
                    self.queueing(env, load, self.members[self.near - 1].1).min(1.0),
                );
        }
    }

    /// Has the leader stand in for the heads that are down, if the others' budgets cannot make up for them, and its
    /// link carries that. `copies` is how many whole laps the link carries at once.
    pub fn replace_the_dead(
        &mut self,
        peers: &Peers,
        has_failed: impl Fn(ValidatorIndex) -> bool,
        copies: f64,
    ) {
        let heads = self.layout.everyone().iter().zip(self.chances(1));
        let is_down = |head| has_failed(head) || !is_up(peers.reach(head));
        let (members, down) = (heads.len(), Vec::from_iter(heads.filter(|it| is_down(*it.0))));
        let share: f64 = down.iter().map(|(_, chance)| chance).sum();
        let stands_in = share > BEARABLE_SHARE_DOWN && share * members as f64 <= copies;
        self.replaced = down.iter().filter(|_| stands_in).map(|(head, _)| **head).collect();
    }

    /// Chooses the panel among the heads of the `count` shreds of a block's first set, since only a shred can ask for
    /// an echo. A tiny block has none, because one or two lost shreds would outvote the rest.
    pub fn seat_panel(&mut self, header: &Header, count: usize) {
        let used = Vec::from_iter(
            header.shape.indices().take(count).filter_map(|it| self.head_of(header, it, 0)),
        );
        let nearest =
            self.members[..self.near].iter().map(|it| it.0).filter(|it| used.contains(it));
        self.panel = nearest.take(NEAR_PANEL).collect();
        if 2 * self.panel.len() < NEAR_PANEL.min(self.near) {
            self.panel.clear();
        }
    }

    /// How many seconds the end of the block would wait at heads that have this `share` of all duty.
    fn queueing(&self, env: &Env, load: Load, share: f64) -> f64 {
        let copies = if load.twice && !self.layout.is_direct() { 2 } else { 1 };
        let bytes = load.shreds * copies * MAX_DATAGRAM_BYTES / STRIPES;
        let time = self.layout.seat_rate().time_for(bytes).as_secs_f64() / share;
        let (parts, allowed) = match load.comes_whole {
            true => (1, HEAD_BURST),
            false => (STREAM_QUEUES_ONE_IN, env.cluster.clock().slot_len),
        };
        // Heads refuse what is beyond their budgets, which is worse than any detour. The lane's next block needs them too.
        let allowed = allowed.mul_f64(FULLEST_LINK).min(env.cluster.clock().slot_len);
        let excess = (time / allowed.as_secs_f64() - 1.0).max(0.0);
        let speed = if self.layout.is_direct() { 1.0 } else { LINK_OVER_BUDGET };
        time / speed / parts as f64 + excess
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The heads that are asked for an echo.
    pub fn panel(&self) -> &[ValidatorIndex] {
        &self.panel
    }

    /// Gives `send` the packets that start `shred` on its way in `lap`, where 0 is the first wave. A leader that has
    /// all the stake has no heads, and serves everyone itself.
    pub fn start(
        &self,
        env: &Env,
        (shred, lap): (&VerifiedShred, usize),
        mut send: impl FnMut(ValidatorIndex, Body),
    ) {
        let is_replaced = |head| lap > 0 && self.replaced.contains(&head);
        if let Some((head, body)) = self.hand_over(shred, lap).filter(|it| !is_replaced(it.0)) {
            return send(head, body);
        }
        let route = if lap == 0 { Route::FIRST_WAVE } else { Route::LATER_WAVE };
        for &member in self.layout.everyone().iter().filter(|&&it| Some(it) != env.me) {
            send(member, Body::Shred(route, shred.clone().into()));
        }
    }

    /// The packet that hands `shred` to its head in `lap`; `None` if nobody can be its head.
    pub fn hand_over(&self, shred: &VerifiedShred, lap: usize) -> Option<(ValidatorIndex, Body)> {
        let (head, route) = self.errand(shred, lap)?;
        Some((head, Body::Shred(route, shred.clone().into())))
    }

    /// The head of `shred` in `lap`, and what it is asked to do.
    pub(crate) fn errand(
        &self,
        shred: &VerifiedShred,
        lap: usize,
    ) -> Option<(ValidatorIndex, Route)> {
        let head = self.head_of(shred.signed_header(), shred.index(), lap)?;
        let errand = match lap {
            0 => Errand::Spread { twice: self.twice, echo: self.panel.contains(&head) },
            _ => Errand::Lap,
        };
        Some((head, Route::Head(errand)))
    }

    fn of_lap(&self, lap: usize) -> &[(ValidatorIndex, f64)] {
        if lap == 0 { &self.members[..self.near] } else { &self.members }
    }

    /// By rank: the chance of being a shred's head in `lap`.
    pub(crate) fn chances(&self, lap: usize) -> Vec<f64> {
        let (heads, mut before) = (self.of_lap(lap), 0.0);
        let mut chances = vec![0.0; self.layout.everyone().len()];
        for &(head, sum) in heads {
            let rank = self.layout.rank(head).expect("a head is a member");
            (chances[rank], before) = ((sum - before) / heads[heads.len() - 1].1, sum);
        }
        chances
    }

    /// A head has a budget for each stripe. So the draws are spread evenly along each stripe, as well as across them.
    pub fn head_of(&self, header: &Header, index: u8, lap: usize) -> Option<ValidatorIndex> {
        let stripe = self.layout.stripe((header.slot, header.number, index));
        let row = u64::from(index) / STRIPES as u64;
        let draw = split_mix(header.slot.0, lap as u64)
            .wrapping_add(STEPS[2].wrapping_mul(stripe as u64))
            .wrapping_add(
                STEPS[0].wrapping_mul((header.number / self.layout.sets_per_head()).into()),
            )
            .wrapping_add(STEPS[1].wrapping_mul(row));
        let heads = self.of_lap(lap);
        let point = heads.last()?.1 * (draw as f64 / u64::MAX as f64);
        Some(heads[heads.partition_point(|it| it.1 < point)].0)
    }
}

/// Whether a first wave, its echo and a top-up fit the promise, if each hop is as long as that to the nearest heads.
/// Partners need only one hop less.
pub(crate) fn has_time_for_recovery(layout: &Layout, peers: &Peers) -> bool {
    let mut round_trips =
        Vec::from_iter(layout.everyone().iter().filter_map(|&it| peers.round_trip(it)));
    round_trips.sort_unstable();
    let hops = if layout.is_direct() { 2 + 1 + 2 } else { 3 + 1 + 3 };
    round_trips.iter().take(FEWEST_HEADS).all(|&it| it * hops / 2 <= WAVES_END_AFTER)
}

/// Doing without a head costs little, so it is doubted sooner than a feeder is.
fn is_up(reach: Reach) -> bool {
    reach.unanswered <= TRIES / 2
}

fn running_sums(shares: impl Iterator<Item = (ValidatorIndex, f64)>) -> Vec<(ValidatorIndex, f64)> {
    let add = |sum: &mut f64, (member, share)| {
        *sum += share;
        Some((member, *sum))
    };
    shares.scan(0.0, add).collect()
}
