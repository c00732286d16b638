//! The two ways in which a shred can leave its leader.

use std::iter::once;
use std::sync::Arc;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::wire::packet::{Body, Route};
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_shred::VerifiedShred;

use super::row::Row;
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

    /// The other index that goes the same way as `index`, if any does.
    pub(super) fn mate(&self, index: u8) -> Option<u8> {
        match self {
            Self::Trees(trees) => trees.mate(index),
            Self::Stripes(_) => None,
        }
    }

    /// Starts `shreds` on their ways, where the trees are those of map `id`. Neighbours that share a head go as one [`Row`].
    pub(super) fn send(
        &self,
        env: &Env,
        out: &mut Outputs,
        id: RelayMapId,
        shreds: impl Iterator<Item = VerifiedShred>,
    ) {
        let mut shreds = shreds.peekable();
        while let Some(first) = shreds.next() {
            let Some((head, route)) = self.head_of(id, &first) else {
                self.serve_all(env, id, &first, |to, body| out.send(env, to, body));
                continue;
            };
            let others =
                std::iter::from_fn(|| shreds.next_if(|it| self.shares_head(head, &first, it)));
            let shreds = once(first.clone()).chain(others).collect();
            Row { head, route, shreds }.send(env, out);
        }
    }

    /// Whether `next` is sure to have the `head` of the `first` shred.
    fn shares_head(
        &self,
        head: ValidatorIndex,
        first: &VerifiedShred,
        next: &VerifiedShred,
    ) -> bool {
        let header = next.signed_header();
        match self {
            Self::Trees(trees) => {
                trees.tree_key(header.number, next.index())
                    == trees.tree_key(first.signed_header().number, first.index())
            }
            Self::Stripes(plan) => plan.heads.head_of(header, next.index(), 0) == Some(head),
        }
    }

    /// The head of `shred`, unless nobody can be that.
    fn head_of(&self, id: RelayMapId, shred: &VerifiedShred) -> Option<(ValidatorIndex, Route)> {
        match self {
            Self::Trees(trees) => {
                let head = trees.tree(shred.signed_header().number, shred.index()).head();
                (head != trees.leader()).then_some((head, Route::Tree(id)))
            }
            Self::Stripes(plan) => plan.heads.errand(shred, 0),
        }
    }

    /// Gives `send` the packets by which the leader does a head's work itself.
    fn serve_all(
        &self,
        env: &Env,
        id: RelayMapId,
        shred: &VerifiedShred,
        mut send: impl FnMut(ValidatorIndex, Body),
    ) {
        match self {
            Self::Trees(trees) => {
                packets_owed(env.cluster.settings(), trees, id, trees.leader(), shred)
                    .for_each(|(to, body)| send(to, body))
            }
            Self::Stripes(plan) => plan.heads.start(env, (shred, 0), send),
        }
    }
}
