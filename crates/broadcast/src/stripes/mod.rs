//! The first wave without relay maps. Nothing is signed, sent or laid out for a block, so any number of leaders can
//! send at once.
//!
//! ```text
//! leader ──► any near head ──► every carrier of the shred's stripe ──► the leaves that asked that carrier
//!        its own choice     fixed by the epoch                     their own choice
//! ```
//!
//! | module | its part |
//! | --- | --- |
//! | `heads` | a leader's choice of heads |
//! | `returns` | how it finds those that fail |
//! | `feeders` | a leaf's choice of carriers |
//! | `leaves` | a carrier's list of those who chose it |
//! | `spares` | how a remote region comes to carry the stripes that it lacks |
//! | `wishes` | the messages by which a choice is told, which are also the probes |
//! | `watch` | whom to probe next |
//!
//! The plane has the layout, and sends the shreds on.

mod feeders;
pub mod heads;
mod leaves;
mod returns;
mod spares;
mod watch;
mod wishes;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kestrel_link::cluster::epoch::{Epoch, ValidatorIndex};
use kestrel_link::io::env::Env;
use kestrel_link::peers::Peers;
use kestrel_link::policy::{UNKNOWN_ROUND_TRIP, USABLE_SHARE};
use kestrel_link::time::Time;
use kestrel_link::wire::shred_bitmap::ShredBitmap;
use kestrel_link::wire::stripes::{STRIPES, StripeSet};
pub use kestrel_plane::stripes::layout;
use kestrel_plane::stripes::{Seat, Seats};
use kestrel_shred::{Header, Slot};

use self::feeders::Feeders;
use self::layout::Layout;
use self::leaves::Leaves;
use self::returns::Returns;
use self::spares::Spares;
use self::watch::Watch;
use crate::tree::compute::TreeCompute;
use crate::tree::summary::FirstWaveSummary;

/// This node's part in an epoch that lists it.
struct Part {
    digest: u64,
    layout: Arc<Layout>,
    rank: usize,
    feeders: Feeders,
    leaves: Leaves,
    spares: Spares,
    /// By rank: the latest `head_percent` of each member.
    head_percents: Vec<u8>,
    used_at: Time,
}

impl Part {
    /// Chooses the feeders of `stripes` afresh.
    fn choose_feeders(
        &mut self,
        now: Time,
        peers: &Peers,
        shunned: &[ValidatorIndex],
        stripes: StripeSet,
    ) {
        stripes
            .iter()
            .for_each(|it| self.feeders.choose(now, (peers, shunned), &self.spares.seats, it));
    }

    /// The stripes that the member of `rank` carries, or has spare seats of.
    fn seats_of(&self, rank: usize) -> StripeSet {
        self.layout.seats(rank) | self.spares.seats.of(self.layout.everyone()[rank])
    }
}

/// A node's part in the stripes: as a leaf, a carrier and a head.
pub struct Stripes {
    compute: Arc<dyn TreeCompute>,
    /// For the running epoch, the next if it is near, and those of other live slots.
    parts: Vec<Part>,
    /// What the plane was last told of them, and whether they have changed since.
    seats: Seats,
    has_changed: bool,
    watch: Watch,
    returns: Returns,
    probe_at: Time,
    /// Whether this node asks for whole shreds only.
    only_whole: bool,
    /// The members that have lately failed to deliver, in order.
    shunned: Vec<ValidatorIndex>,
    /// The live slots whose leaders have asked this node for an echo.
    echoed: BTreeSet<Slot>,
}

impl Stripes {
    pub fn new(compute: Arc<dyn TreeCompute>) -> Self {
        let (parts, seats, watch, returns, probe_at, shunned, echoed) = Default::default();
        Self {
            compute,
            only_whole: false,
            parts,
            seats,
            has_changed: false,
            watch,
            returns,
            probe_at,
            shunned,
            echoed,
        }
    }

    fn find(&self, epoch: &Epoch) -> Option<&Part> {
        self.parts.iter().find(|it| it.digest == epoch.short_digest())
    }

    /// Where in `parts` that of `epoch` is, which is made if need be.
    fn enter(&mut self, env: &Env, epoch: &Epoch) -> Option<usize> {
        let (digest, rank) = (epoch.short_digest(), epoch.rank(env.me?)?);
        let place = self.parts.iter().position(|it| it.digest == digest).unwrap_or_else(|| {
            let layout = self.compute.stripes(&env.cluster, epoch);
            let feeders = Feeders::new(layout.clone(), rank);
            let leaves = Leaves::new(layout.clone(), rank, env.link_rate.times(USABLE_SHARE));
            self.parts.push(Part {
                digest,
                head_percents: vec![100; epoch.members().len()],
                spares: Spares::new(&layout, rank),
                layout,
                rank,
                feeders,
                leaves,
                used_at: env.now,
            });
            self.has_changed = true;
            self.parts.len() - 1
        });
        self.parts[place].used_at = env.now;
        Some(place)
    }

    /// The layout of the epoch of `slot`.
    pub(crate) fn layout(&self, env: &Env, slot: Slot) -> Arc<Layout> {
        let epoch = env.cluster.epoch(slot);
        self.find(epoch)
            .map_or_else(|| self.compute.stripes(&env.cluster, epoch), |it| it.layout.clone())
    }

    /// Describes a first wave of this node that has this many shreds of each full set. Stripes count as one zone.
    pub fn summary(&self, env: &Env, slot: Slot, shreds_per_set: usize) -> FirstWaveSummary {
        let epoch = env.cluster.epoch(slot);

        FirstWaveSummary {
            slot,
            shreds_per_set,
            data_shreds_per_set: env.cluster.settings().coding.full().data(),
            zone_sizes: vec![epoch.members().len() - 1],
            own_zone: None,
            has_duty: false,
        }
    }

    /// The round trip within which the feeders of nearly all stripes lie. A shred that starts here takes about that
    /// long to reach this node's neighbours.
    pub(crate) fn feeders_round_trip(&self, env: &Env, slot: Slot) -> Duration {
        self.find(env.cluster.epoch(slot)).map_or(UNKNOWN_ROUND_TRIP, |part| {
            let mut all: [_; STRIPES] = std::array::from_fn(|it| part.feeders.round_trip(it));
            all.sort_unstable();
            all[STRIPES * 7 / 8].min(UNKNOWN_ROUND_TRIP)
        })
    }

    /// The part of its share as a head that the member of `rank` should be given: what it has room for, or none if it has
    /// lately failed to deliver.
    pub(crate) fn fitness(&self, epoch: &Epoch, rank: usize) -> f64 {
        let Some((part, member)) = self.find(epoch).zip(epoch.members().get(rank)) else {
            return 1.0;
        };
        match self.returns.has_failed(member.index)
            || self.shunned.binary_search(&member.index).is_ok()
        {
            true => 0.0,
            false => f64::from(part.head_percents[rank]) / 100.0,
        }
    }

    /// Notes the `heads` of the shreds of one of this node's own sets, which should be back `by` then.
    pub(crate) fn expect_back(&mut self, by: Time, header: Header, heads: Vec<ValidatorIndex>) {
        self.returns.expect(by, header, heads);
    }

    /// Notes which shreds had `arrived` by the stripes when a set was rebuilt.
    pub fn note_rebuilt(&mut self, env: &Env, header: &Header, arrived: &ShredBitmap) {
        let digest = env.cluster.epoch(header.slot).short_digest();
        let Some(part) = self.parts.iter_mut().find(|it| it.digest == digest) else { return };
        let stripe = |index| part.layout.stripe((header.slot, header.number, index));
        let owed = header.shape.indices().take(header.shape.data()).map(stripe).collect();
        let heard = header.shape.indices().filter(|&it| arrived.contains(it)).map(stripe).collect();
        part.feeders.note_set(owed, heard);
    }

    /// Whether the leader of `slot` has asked this node for an echo.
    pub(crate) fn is_on_near_panel(&self, slot: Slot) -> bool {
        self.echoed.contains(&slot)
    }

    /// The carrier that owed this node the shred at `place`, if it had been chosen when the slot began.
    pub(crate) fn debtor(&self, env: &Env, place: (Slot, u16, u8)) -> Option<ValidatorIndex> {
        let part = self.find(env.cluster.epoch(place.0))?;
        let (feeder, since) = part.feeders.of(part.layout.stripe(place))?;
        (since <= env.schedule().start(place.0)).then_some(feeder)
    }

    pub(crate) fn join_near_panel(&mut self, slot: Slot) {
        self.echoed.insert(slot);
    }

    /// Gives this node its part in the epoch of a `slot` whose shreds are coming, however far that is from the running one.
    pub(crate) fn note_wave(&mut self, env: &Env, slot: Slot) {
        if env.cluster.uses_stripes() && env.schedule().live(slot).contains(&env.now) {
            self.enter(env, env.cluster.epoch(slot));
        }
    }

    /// Whether the latest [seats](Self::seats) are out of date.
    pub(crate) fn has_changed(&self) -> bool {
        self.has_changed
    }

    /// What the plane is to route by.
    pub(crate) fn seats(&mut self) -> Seats {
        if std::mem::take(&mut self.has_changed) {
            let seat = |part: &Part| Seat {
                digest: part.digest,
                layout: part.layout.clone(),
                rank: part.rank,
                spares: part.spares.seats.clone(),
                leaves: part.leaves.by_stripe().clone(),
                feeders: part.feeders.expected().collect(),
            };
            self.seats.epochs = self.parts.iter().map(seat).collect();
        }
        self.seats.clone()
    }

    /// Whether the shreds that this node has lately handed to `head` have not come back.
    pub fn has_failed(&self, head: ValidatorIndex) -> bool {
        self.returns.has_failed(head)
    }

    /// Forgets the slots that `doomed` picks.
    pub fn forget(&mut self, doomed: impl Fn(Slot) -> bool) {
        self.echoed.retain(|&slot| !doomed(slot));
    }
}
