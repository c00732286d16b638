//! Who is owed a shred, and who owes this node one. Nothing else in the plane knows whether that goes by relay maps or by stripes.

use std::any::Any;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use kestrel_link::cluster::Cluster;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::port::Port;
use kestrel_link::time::Time;
use kestrel_link::wire::class::Width;
use kestrel_link::wire::packet::Route;
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_shred::{CodedSet, Slot, VerifiedShred};

use crate::relay::TreeRouter;
use crate::stripes::StripeRouter;
use crate::view::View;

/// A shred's slot, the number of its set, and its index. Every version of a set is routed alike.
pub(crate) type Position = (Slot, u16, u8);

/// A shred names this relay map, which the view lacks.
pub(crate) struct UnknownMap(pub RelayMapId);

/// What a router has to tell the core of a slot.
pub enum Notice {
    /// A parent has sent this node a shred under the default map. It comes once.
    DefaultMapUsed(Slot),
    /// So much has been relayed under the first wave's map that it is time to compare that with peers again (R4).
    ShowMap(Slot),
    /// The leader asks this node for an echo. It comes once.
    EchoWanted(Slot),
}

/// Budgets of the whole node. All sets of a batch go to one shard, so a rate cannot be divided among the shards.
#[derive(Default)]
pub(crate) struct Shared<T>(Arc<Mutex<T>>);

impl<T> Clone for Shared<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Shared<T> {
    pub(crate) fn has_other_holder(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Sends shreds on, each at most once and within budgets.
pub(crate) trait Router: Any + Send {
    /// A router for one of `width` shards, which shares this one's budgets and knows what it has relayed.
    fn sibling(&self, view: &View, width: Width) -> Box<dyn Router>;

    /// Notes what a `sibling` has relayed, as if this one had.
    fn learn_from(&mut self, sibling: &dyn Any);

    /// Goes by `view` from now on.
    fn follow(&mut self, view: &View);

    /// Whether a whole shred that has come by `route` may have to be sent on. It is asked before the shred is checked.
    fn may_owe(&mut self, env: &Env, route: Route, position: Position) -> bool;

    /// Queues a shred of its slot's leader for those to whom this node owes it, if there are any.
    fn relay(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        from: (ValidatorIndex, Route),
        shred: &VerifiedShred,
    ) -> Result<Option<Notice>, UnknownMap>;

    /// Queues the shreds of a rebuilt set that this node owed and never got.
    fn relay_rebuilt(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        coded: &CodedSet,
        first_wave_sufficed: bool,
    ) -> Option<Notice>;

    /// Whether `from` has reason to send this node a bare shred under this map.
    fn expects(
        &mut self,
        env: &Env,
        from: (ValidatorIndex, RelayMapId),
        position: Position,
    ) -> Result<bool, UnknownMap>;

    /// When [`send`](Self::send) is next needed.
    fn wake_at(&self) -> Time;

    /// Sends as much of what is queued as the link and the budgets allow.
    fn send(&mut self, env: &Env, out: &mut dyn Port);

    /// Forgets the slots that `doomed` picks.
    fn forget(&mut self, doomed: &dyn Fn(Slot) -> bool);

    fn forget_peer(&mut self, peer: ValidatorIndex);
}

/// The router that `cluster` uses.
pub(crate) fn for_cluster(cluster: &Cluster, view: &View) -> Box<dyn Router> {
    match cluster.uses_stripes() {
        true => Box::new(StripeRouter::new(view)),
        false => Box::new(TreeRouter::new(view)),
    }
}
