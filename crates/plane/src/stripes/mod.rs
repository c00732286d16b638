//! Sending shreds on by stripes, as a head and as a carrier. The core chooses this node's feeders and grants its leaves.
//!
//! | module | its part |
//! | --- | --- |
//! | `layout` | the carriers of each stripe, and each member's share of the duty |
//! | `spares` | the spare seats that remote members have taken |
//! | `forward` | sending shreds on, within a `budget` for the rate and a `gate` for a head's bursts |

mod budget;
mod forward;
mod gate;
pub mod layout;
pub mod spares;

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::port::Port;
use kestrel_link::time::Time;
use kestrel_link::wire::class::Width;
use kestrel_link::wire::packet::Route;
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_link::wire::stripes::{Errand, StripeSet};
use kestrel_shred::{CodedSet, Slot, VerifiedShred};
use rustc_hash::FxHashSet;

use self::forward::{Duty, Forwarder};
pub use self::forward::{FEED_BURST, HEAD_BURST};
use self::layout::{Layout, Recipients};
use self::spares::SpareSeats;
use crate::router::{Notice, Position, Router, UnknownMap};
use crate::view::View;

/// This node's part in the stripes of one epoch.
pub struct Seat {
    /// The epoch's short digest.
    pub digest: u64,
    pub layout: Arc<Layout>,
    pub rank: usize,
    pub spares: Arc<SpareSeats>,
    /// For each stripe that this node carries, or has a spare seat of.
    pub leaves: BTreeMap<usize, Recipients>,
    /// The stripes that this node wants of each carrier, or is still granted by it.
    pub feeders: BTreeMap<ValidatorIndex, StripeSet>,
}

/// The stripes in a [`View`].
#[derive(Clone, Default)]
pub struct Seats {
    /// For the running epoch, the next if it is near, and those of other live slots.
    pub epochs: Arc<[Seat]>,
    /// The members that have asked for whole shreds only.
    pub only_whole: Arc<FxHashSet<ValidatorIndex>>,
}

fn seat_in<'a>(seats: &'a [Seat], env: &Env, slot: Slot) -> Option<&'a Seat> {
    let digest = env.cluster.epoch(slot).short_digest();
    seats.iter().find(|it| it.digest == digest)
}

#[derive(Default)]
pub(crate) struct StripeRouter {
    seats: Arc<[Seat]>,
    forwarder: Forwarder,
    /// The live slots whose leaders have asked this node for an echo.
    echoed: BTreeSet<Slot>,
}

impl StripeRouter {
    pub(crate) fn new(view: &View) -> Self {
        let mut router = Self::default();
        router.follow(view);
        router
    }
}

impl Router for StripeRouter {
    fn sibling(&self, view: &View, _: Width) -> Box<dyn Router> {
        let mut router = Self { forwarder: self.forwarder.sibling(), ..Self::default() };
        router.follow(view);
        Box::new(router)
    }

    fn learn_from(&mut self, sibling: &dyn Any) {
        let sibling: &Self = sibling.downcast_ref().expect("siblings are of one kind");
        self.forwarder.learn_from(&sibling.forwarder);
    }

    fn follow(&mut self, view: &View) {
        self.seats = view.seats.epochs.clone();
        self.forwarder.only_whole = view.seats.only_whole.clone();
    }

    fn may_owe(&mut self, env: &Env, route: Route, position: Position) -> bool {
        let is_carried = |seat: &Seat| seat.leaves.contains_key(&seat.layout.stripe(position));
        match route {
            Route::Head(errand) => !self.forwarder.has_sent(errand.into(), position),
            Route::FIRST_WAVE => {
                seat_in(&self.seats, env, position.0).is_none_or(is_carried)
                    && !self.forwarder.has_sent(Duty::Carrier, position)
            }
            _ => false,
        }
    }

    /// Only the leader can make a node a head.
    fn relay(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        (from, route): (ValidatorIndex, Route),
        shred: &VerifiedShred,
    ) -> Result<Option<Notice>, UnknownMap> {
        let (slot, number) = (shred.signed_header().slot, shred.signed_header().number);
        let errand = match route {
            _ if !env.schedule().live(slot).contains(&env.now) => return Ok(None),
            Route::Head(errand) if from == env.cluster.leader(slot) => Some(errand),
            Route::FIRST_WAVE => None,
            _ => return Ok(None),
        };
        let Some(Seat { layout, rank, spares, leaves, .. }) = seat_in(&self.seats, env, slot)
        else {
            return Ok(None);
        };
        let (stripe, share) = (layout.stripe((slot, number, shred.index())), layout.share(*rank));
        let mut notice = None;
        if let Some(errand) = errand.filter(|_| share > 0.0) {
            if matches!(errand, Errand::Spread { echo: true, .. }) && self.echoed.insert(slot) {
                notice = Some(Notice::EchoWanted(slot));
            }
            // A leader is no head of its own block, so the others divide its share.
            let leaders = layout.rank(from).map_or(0.0, |it| layout.share(it));
            let share = share / (1.0 - leaders).max(share);
            self.forwarder.head(env, out, (layout, spares, share), (stripe, errand), shred);
        }
        if let Some(leaves) = leaves.get(&stripe).filter(|_| errand != Some(Errand::Lap)) {
            self.forwarder.carry(env, out, (layout, spares), (stripe, leaves), shred);
        }
        Ok(notice)
    }

    /// Nothing says how many shreds a leader has sent by stripes, so none is known to be owed.
    fn relay_rebuilt(
        &mut self,
        _: &Env,
        _: &mut dyn Port,
        _: &CodedSet,
        _: bool,
    ) -> Option<Notice> {
        None
    }

    fn expects(
        &mut self,
        env: &Env,
        (from, _): (ValidatorIndex, RelayMapId),
        position @ (slot, ..): Position,
    ) -> Result<bool, UnknownMap> {
        let Some(Seat { layout, rank, feeders, .. }) = seat_in(&self.seats, env, slot) else {
            return Ok(false);
        };
        if layout.is_direct() {
            return Ok(env.cluster.epoch(slot).rank(from).is_some_and(|it| layout.share(it) > 0.0));
        }
        let stripe = layout.stripe(position);
        Ok(layout.default_feeder(*rank, stripe) == Some(from)
            || feeders.get(&from).is_some_and(|it| it.contains(stripe)))
    }

    fn wake_at(&self) -> Time {
        self.forwarder.wake_at()
    }

    fn send(&mut self, env: &Env, out: &mut dyn Port) {
        self.forwarder.tick(env, out);
    }

    fn forget(&mut self, doomed: &dyn Fn(Slot) -> bool) {
        self.forwarder.forget(doomed);
        self.echoed.retain(|&slot| !doomed(slot));
    }

    fn forget_peer(&mut self, _: ValidatorIndex) {}
}
