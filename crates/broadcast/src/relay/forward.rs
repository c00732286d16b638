//! Sending one shred to a node's children in its tree, in the form that each of them needs.

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::cluster::settings::Settings;
use kestrel_link::wire::packet::{Body, Route};
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_shred::{BareShred, Shape, VerifiedShred};

use crate::tree::WaveTrees;

/// A leaf is sent about this many whole shreds for each set's worth of data shreds. It needs just
/// one of them, for the set's signed header.
const WHOLE_SHREDS_PER_SET: usize = 6;

/// One index in this many of a set reaches a leaf whole.
pub(crate) fn whole_shred_spacing(shape: Shape) -> usize {
    shape.data().div_ceil(WHOLE_SHREDS_PER_SET)
}

/// The packets that `sender` owes for `shred`, in the order in which they should leave (R1).
///
/// Those who send the shred on get it whole, so that they can verify it first. Leaves mostly get it
/// bare. Laps send only whole shreds, which no garbling relay can make useless.
pub fn packets_owed<'a>(
    settings: &Settings,
    trees: &'a WaveTrees,
    id: RelayMapId,
    sender: ValidatorIndex,
    shred: &'a VerifiedShred,
) -> impl Iterator<Item = (ValidatorIndex, Body)> + use<'a> {
    let (header, index) = (shred.signed_header(), shred.index());
    let carries_header = usize::from(index) % whole_shred_spacing(header.shape) == 0;
    let may_be_bare = settings.bare_shreds && !id.is_later_wave() && !carries_header;
    let mut bare = None;

    let tree = trees.tree(header.number, index);
    let repeats = trees.shape().twice_to_relays && tree.head() == sender;
    let second_copies = repeats.then(|| tree.children(sender).filter(|child| child.has_duty));
    tree.children(sender).chain(second_copies.into_iter().flatten()).map(move |child| {
        let body = match may_be_bare && !child.has_duty {
            true => Body::Bare(id, bare.get_or_insert_with(|| BareShred::from(shred)).clone()),
            false => Body::Shred(Route::Tree(id), shred.clone().into()),
        };
        (child.validator, body)
    })
}
