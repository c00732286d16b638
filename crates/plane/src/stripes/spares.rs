//! The spare seats that members have told this node of.
//!
//! A member with no carrier of a stripe nearby may take a *spare seat* of it, and feed its neighbours. Heads then serve it
//! as they serve the carriers. Nobody can check that a member is remote, so each may take only as many seats as its link
//! has [room](Layout::spare_room) for, and a head serves only the [first few](Layout::most_spares) of each stripe. A later
//! claim pushes no earlier one out.

use std::sync::Arc;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::wire::stripes::{STRIPES, StripeSet};
use rustc_hash::FxHashMap;

use super::layout::{Layout, Recipients};

/// The spare seats of one epoch. Each member has at most one entry.
#[derive(Clone)]
pub struct SpareSeats {
    by_member: FxHashMap<ValidatorIndex, StripeSet>,
    /// By stripe, the earliest first.
    holders: Vec<Recipients>,
    /// By stripe: the carriers, and the holders that a head serves.
    served: Vec<Recipients>,
}

impl SpareSeats {
    pub fn new(layout: &Layout) -> Self {
        Self {
            by_member: FxHashMap::default(),
            holders: vec![Recipients::default(); STRIPES],
            served: (0..STRIPES).map(|it| layout.carriers(it).clone()).collect(),
        }
    }

    /// The stripes of which `member` has spare seats.
    pub fn of(&self, member: ValidatorIndex) -> StripeSet {
        self.by_member.get(&member).copied().unwrap_or_default()
    }

    /// The members that have a spare seat of `stripe`, the earliest first.
    pub fn holders(&self, stripe: usize) -> &Recipients {
        &self.holders[stripe]
    }

    pub(super) fn served(&self, stripe: usize) -> &Recipients {
        &self.served[stripe]
    }

    /// Gives `member` spare seats of these `stripes`, and of no others.
    pub fn set(&mut self, layout: &Layout, member: ValidatorIndex, stripes: StripeSet) {
        let before = match stripes {
            StripeSet::NONE => self.by_member.remove(&member),
            _ => self.by_member.insert(member, stripes),
        };
        for stripe in StripeSet(before.unwrap_or_default().0 ^ stripes.0).iter() {
            let holders = Arc::make_mut(&mut self.holders[stripe]);
            holders.retain(|&it| it != member);
            holders.extend(stripes.contains(stripe).then_some(member));
            let served =
                layout.carriers(stripe).iter().chain(holders.iter().take(layout.most_spares()));
            self.served[stripe] = Arc::new(served.copied().collect());
        }
    }
}
