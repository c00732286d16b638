//! The way of a shred by stripes: from its leader to a head, to the carriers of its stripe, and to their leaves.

use kestrel_protocol::{
    Body, Cluster, Errand, Layout, RelayMapId, Route, STRIPES, ValidatorIndex, for_a_leaf,
};
use kestrel_shred::{Slot, VerifiedShred};

use super::Writer;
use crate::bench::accounts::{Children, children};
use crate::bench::cast::Cast;
use crate::bench::rehearsal::{Copies, Departure};

/// The node's part in one stripe.
enum Role {
    /// It gets the stripe from the heads, and sends it to these leaves. Played validators make no wishes, so those are
    /// its default leaves. They are none where heads serve everyone.
    Carrier(Children),
    /// Its shreds take as long as through the `nearest` carrier, which a real node would ask. They are sent in the name of
    /// the `default` feeder, which the node expects whatever it has wished since the script was written.
    Leaf { nearest: ValidatorIndex, default: ValidatorIndex },
}

/// The stripes as the node is in them.
pub(in crate::bench) struct Stripes {
    layout: Layout,
    /// By stripe.
    roles: Vec<Role>,
}

impl Stripes {
    pub fn new(cast: &Cast, cluster: &Cluster, node: ValidatorIndex) -> Self {
        let layout = Layout::new(cluster, cluster.epoch(Slot(0)));
        let feeder = |member, stripe| layout.default_feeder(layout.rank(member)?, stripe);
        let role = |stripe| match feeder(node, stripe) {
            Some(default) => {
                let up = layout.carriers(stripe).iter().copied().filter(|&it| cast.is_up(it, node));
                let nearest = up.min_by_key(|&it| cast.round_trip(it, node)).unwrap_or(default);
                Role::Leaf { nearest, default }
            }
            None => {
                let everyone = layout.everyone().iter().copied();
                Role::Carrier(children(everyone.filter(|&it| feeder(it, stripe) == Some(node))))
            }
        };
        Self { roles: (0..STRIPES).map(role).collect(), layout }
    }
}

impl Writer<'_> {
    pub(super) fn by_stripes(
        &mut self,
        stripes: &Stripes,
        shred: &VerifiedShred,
        left: &Departure,
    ) {
        let (cluster, node, Stripes { layout, roles }) =
            (&self.stage.cluster, self.stage.node, stripes);
        let (head, index) = (left.head, shred.index());
        let at_head = self.hop(&self.times_of(left), cluster.leader(self.slot), head);
        let Some(&first) = at_head.first().filter(|_| self.stage.cast.is_up(head, node)) else {
            return;
        };

        let stripe = layout.stripe((self.slot, shred.signed_header().number, index));
        let whole = |route| Body::Shred(route, shred.clone().into());
        let for_leaves = for_a_leaf(cluster.settings(), RelayMapId::FIRST_WAVE, shred);
        let is_twice = matches!(left.route, Route::Head(Errand::Spread { twice: true, .. }));
        let (for_carriers, sent) = match layout.is_direct() {
            true => (for_leaves.clone(), Copies::from_iter([first])),
            false => (
                whole(Route::FIRST_WAVE),
                std::iter::repeat_n(first, 1 + usize::from(is_twice)).collect(),
            ),
        };
        let mut cause = None;
        if head == node {
            cause = self.deliver(index, cluster.leader(self.slot), &whole(left.route), &at_head);
            let carriers = sent.iter().flat_map(|_| layout.carriers(stripe).iter().copied());
            self.owe(cause, &for_carriers, &children(carriers.filter(|&it| it != node)));
        }
        match roles[stripe] {
            Role::Carrier(ref leaves) => {
                if head != node {
                    let arrivals = self.hop(&sent, head, node);
                    cause = self.deliver(index, head, &for_carriers, &arrivals);
                }
                if cause.is_some() {
                    self.owe(cause, &for_leaves, leaves);
                }
            }
            Role::Leaf { nearest, default } => {
                let mut at_feeder =
                    if nearest == head { sent } else { self.hop(&sent, head, nearest) };
                at_feeder.truncate(1);
                let arrivals = self.hop(&at_feeder, nearest, node);
                self.deliver(index, default, &for_leaves, &arrivals);
            }
        }
    }
}
