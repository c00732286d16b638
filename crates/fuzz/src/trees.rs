//! What must hold for the trees of any relay map, however its leader made it.

use kestrel_protocol::{Cluster, RelayMap, RelayMapId, WaveTrees};
use kestrel_shred::Slot;

/// Asserts that some trees of `map` reach each recipient exactly once, that nobody else but the head
/// is sent anything, and that parents and children agree with each other (R1).
pub fn check(cluster: &Cluster, slot: Slot, map: &RelayMap) {
    let trees = WaveTrees::new(cluster, slot, RelayMapId::FIRST_WAVE, map);
    let members = cluster.epoch(slot).members();
    for tree in (0..4).map(|index| trees.tree(0, index)) {
        let mut reached = vec![trees.leader()];
        for parent in members.iter().map(|member| member.index) {
            for child in tree.children(parent) {
                assert_eq!(tree.parent(child.validator), Some(parent));
                assert_eq!(tree.has_duty(child.validator), child.has_duty);
                assert!(child.has_duty || tree.children(child.validator).next().is_none());
                assert!(!reached.contains(&child.validator));
                reached.push(child.validator);
            }
        }
        for (member, assignment) in members.iter().zip(&map.members) {
            let is_on_top = [trees.leader(), tree.head()].contains(&member.index);
            assert_eq!(reached.contains(&member.index), is_on_top || assignment.zone().is_some());
        }
    }
}
