//! Which shard has a set, a packet or an order (W1).

use kestrel_link::cluster::Cluster;
use kestrel_link::wire::class::{Class, Width};
use kestrel_link::wire::packet::{Body, Route};

use crate::seam::{Order, SetKey};

/// The sets that one shard has.
#[derive(Clone, Copy)]
pub(crate) enum Portion {
    All,
    /// It only opens what comes for the core.
    None,
    Nth(usize, Width),
}

impl Portion {
    /// Whether `body` is a shred that another shard is to use.
    pub(crate) fn is_stray(self, cluster: &Cluster, body: &Body) -> bool {
        match self {
            Self::All => false,
            Self::None => class_of(cluster, body).is_some(),
            Self::Nth(nth, width) => {
                class_of(cluster, body).is_some_and(|it| it.shard(width) != nth)
            }
        }
    }
}

/// The class of the set that has a use for `body`; `None` if only the core has.
pub fn class_of(cluster: &Cluster, body: &Body) -> Option<Class> {
    let (slot, number) = match body {
        Body::Message(_) | Body::Shred(Route::Evidence, _) => return None,
        Body::Shred(_, shred) => (shred.signed_header().slot, shred.signed_header().number),
        Body::Bare(_, shred) => (shred.place().slot, shred.place().number),
    };
    Some(Class::of_set(cluster, slot, number))
}

/// Who is to obey an order, where the core's own shard has no sets.
pub enum Addressee {
    Own,
    One(Class),
    All,
}

impl Addressee {
    pub fn of(cluster: &Cluster, order: &Order) -> Self {
        let set = match order {
            Order::Adopt(header) => SetKey::of(header),
            Order::Reopen { set, .. } | Order::Expect(set, _) | Order::Refuse(set) => *set,
            Order::Take(_, _, shred) => SetKey::of(shred.signed_header()),
            Order::Lend(loan) => loan.set,
            Order::Handle(came) => {
                return class_of(cluster, &came.packet.body).map_or(Self::Own, Self::One);
            }
            Order::View(_)
            | Order::MapKnown(..)
            | Order::Purge(_)
            | Order::ForgetPeer(_)
            | Order::ForgetWaves(_)
            | Order::Empty(_)
            | Order::Forget(_) => return Self::All,
        };
        Self::One(Class::of_set(cluster, set.slot, set.number))
    }
}
