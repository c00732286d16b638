//! The two ways in which a shred can leave its leader.

use std::sync::Arc;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::wire::packet::Body;
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_shred::VerifiedShred;

use crate::leader::routing::striped::StripedPlan;
use crate::relay::forward::packets_owed;
use crate::tree::WaveTrees;

pub(in crate::leader) enum Routes {
    /// Down the trees of a relay map.
    Trees(Arc<WaveTrees>),
    /// Through heads of the leader's choice, to the carriers of its stripe.
    Stripes(Box<StripedPlan>),
}

impl Routes {
    /// How many shreds of each full set a first wave sends.
    pub(super) fn shreds_per_set(&self) -> usize {
        match self {
            Self::Trees(trees) => trees.shape().shreds_per_set.into(),
            Self::Stripes(plan) => plan.shreds_per_set,
        }
    }

    /// Gives `send` the packets that start `shred` on its way, where the trees are those of map `id`.
    pub(super) fn start(
        &self,
        env: &Env,
        id: RelayMapId,
        shred: &VerifiedShred,
        mut send: impl FnMut(ValidatorIndex, Body),
    ) {
        match self {
            Self::Trees(trees) => {
                packets_owed(env.cluster.settings(), trees, id, trees.leader(), shred)
                    .for_each(|(head, body)| send(head, body))
            }
            Self::Stripes(plan) => plan.heads.start(env, (shred, 0), send),
        }
    }
}
