//! Sending one shred to a node's children in its tree, in the form that each of them needs.

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::cluster::settings::Settings;
use kestrel_link::wire::packet::{Body, Route};
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_shred::{BareShred, Shape, VerifiedShred};

use crate::tree::{Child, WaveTrees};

/// A leaf is sent about this many whole shreds for each set's worth of data shreds. It needs just
/// one of them, for the set's signed header.
const WHOLE_SHREDS_PER_SET: usize = 6;

/// One index in this many of a set reaches a leaf whole.
pub fn whole_shred_spacing(shape: Shape) -> usize {
    shape.data().div_ceil(WHOLE_SHREDS_PER_SET)
}

/// What a child without duty is sent under the map `id`. Laps send only whole shreds, which no garbling relay can make
/// useless.
pub fn for_a_leaf(settings: &Settings, id: RelayMapId, shred: &VerifiedShred) -> Body {
    let spacing = whole_shred_spacing(shred.signed_header().shape);
    match settings.bare_shreds && !id.is_later_wave() && usize::from(shred.index()) % spacing != 0 {
        true => Body::Bare(id, BareShred::from(shred)),
        false => Body::Shred(Route::Tree(id), shred.clone().into()),
    }
}

/// Those to whom `sender` owes `shred`, once for each copy, in the order in which the copies should leave (R1).
pub(super) fn children_owed<'a>(
    trees: &'a WaveTrees,
    sender: ValidatorIndex,
    shred: &VerifiedShred,
) -> impl Iterator<Item = Child> + use<'a> {
    let tree = trees.tree(shred.signed_header().number, shred.index());
    let repeats = trees.shape().twice_to_relays && tree.head() == sender;
    let second_copies = repeats.then(|| tree.children(sender).filter(|child| child.has_duty));
    tree.children(sender).chain(second_copies.into_iter().flatten())
}

/// The packets that `sender` owes for `shred`. Those who send the shred on get it whole, so that they can verify it first.
pub fn packets_owed<'a>(
    settings: &Settings,
    trees: &'a WaveTrees,
    id: RelayMapId,
    sender: ValidatorIndex,
    shred: &'a VerifiedShred,
) -> impl Iterator<Item = (ValidatorIndex, Body)> + use<'a> {
    let for_leaves = for_a_leaf(settings, id, shred);
    children_owed(trees, sender, shred).map(move |child| match child.has_duty {
        true => (child.validator, Body::Shred(Route::Tree(id), shred.clone().into())),
        false => (child.validator, for_leaves.clone()),
    })
}
