//! A leader that makes honest relays look lazy, so that later leaders take their duty away.
//!
//! A leaf blames its relay for every shred that does not come. So the leader announces trees with a
//! single relay each, and sends only the shreds whose relay is not one of its targets. That is too
//! few for the targets to rebuild the sets, and enough for the leaves to take the slot as evidence.

use kestrel_protocol::{
    Assignment, Body, Cluster, RelayMap, RelayMapId, Route, WaveShape, WaveTrees,
};
use kestrel_shred::{SecretKey, Shred, Slot};

use crate::outbox::Outbox;

/// With more targets than this, each would owe a leaf too few shreds for a verdict.
const MOST_TARGETS: usize = 100;

/// Leaves score no more sets of a slot than this.
const SETS_SCORED: u16 = 24;

/// Frames the validators with most stake, using the first wave of `slot`, whose block has `shreds`.
pub(crate) fn frame_richest(
    cluster: &Cluster,
    key: &SecretKey,
    slot: Slot,
    shreds: &[Shred],
    out: &mut Outbox,
) {
    let (epoch, id, leader) = (cluster.epoch(slot), RelayMapId::FIRST_WAVE, cluster.leader(slot));
    // The targets and somewhat fewer others are the relays. Everyone else is a head.
    let targets = MOST_TARGETS.min(epoch.members().len() / 3);
    let relays = targets + targets * 3 / 4;
    let assign = |rank| Assignment::new(Some(0), rank < relays, rank >= relays);
    let shreds_per_set = cluster.settings().coding.full().total() as u16;
    let map = RelayMap {
        shape: WaveShape {
            relays: 1,
            shreds_per_set,
            twice_to_relays: true,
            ignores_stake: true,
            has_bands: false,
        },
        members: (0..epoch.members().len()).map(assign).collect(),
    };
    let parts = map.sign(cluster.id(), key, slot, id);
    for member in epoch.members().iter().filter(|member| member.index != leader) {
        out.announce(member.index.get(), &parts);
    }

    let trees = WaveTrees::new(cluster, slot, id, &map);
    for shred in shreds.iter().take_while(|shred| shred.signed_header().number < SETS_SCORED) {
        let tree = trees.tree(shred.signed_header().number, shred.index());
        let relay = tree.children(tree.head()).next().and_then(|it| epoch.rank(it.validator));
        if tree.head() != leader && relay.is_some_and(|rank| rank >= targets) {
            let body = Body::Shred(Route::Tree(id), shred.clone());
            out.seal(tree.head().get(), body.clone());
            out.seal(tree.head().get(), body);
        }
    }
}
