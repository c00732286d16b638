//! The calls that spare a consensus engine its own checks and bookkeeping.

use kestrel_node::protocol::PublishError;
use kestrel_node::shred::Shredder;
use kestrel_node::{BlockRef, Error, Node, Slot, ValidatorFile};

use crate::rig::{Rig, block_writes, pause, run, store};

/// One validator whose slots follow consensus, and are so long that no test outlasts one.
fn start(signing_floor: u64) -> (Rig, Node) {
    let mut rig = Rig::new(1);
    let file = ValidatorFile::following_consensus(rig.file.cluster, rig.file.validators);
    rig.file = ValidatorFile { slot_ms: 120_000, ..file };
    let node = rig.start(0);
    run(node.allow_signing_from(Slot(signing_floor)));
    (rig, node)
}

async fn lead(node: &Node, slot: u64, parent: Option<BlockRef>) -> Result<BlockRef, Error> {
    node.open_slot(Slot(slot), node.key()).await?;
    node.publish(Slot(slot), parent, "block").await
}

#[test]
fn a_signing_floor_bars_the_slots_before_it() {
    let (_rig, node) = start(5);
    run(async {
        let refusal = PublishError::BelowSigningFloor { slot: Slot(4), lowest: Slot(5) };
        assert_eq!(lead(&node, 4, None).await, Err(refusal.into()));
        lead(&node, 5, None).await.map(drop)
    });
}

#[test]
fn a_proposal_counts_only_in_its_own_slot_and_on_its_own_parent() {
    let (_rig, node) = start(0);
    run(async {
        let first = lead(&node, 1, None).await?;
        let second = lead(&node, 2, Some(first)).await?;
        for (slot, parent, counts) in
            [(2, Some(first), true), (2, None, false), (3, Some(first), false)]
        {
            let block = node.await_proposal(Slot(slot), node.key(), parent, second.id).await?;
            assert_eq!(block.is_some(), counts);
        }
        Ok(())
    });
}

#[test]
fn a_proposal_does_not_count_if_it_is_larger_than_its_epoch_allows() {
    let mut rig = Rig::new(2);
    let file = ValidatorFile::following_consensus(rig.file.cluster, rig.file.validators);
    rig.file = ValidatorFile { max_block_bytes: 100, ..file };
    let (cluster, rule, leader) = (rig.file.cluster, rig.file.protocol.coding, &rig.keys[1]);
    let sets = [(1, 100), (2, 101)].map(|(slot, len)| {
        Shredder::new(cluster, leader.clone(), rule, Slot(slot), None).next_set(&vec![7; len])
    });
    store(&rig, 1, &Vec::from_iter(sets.iter().flat_map(block_writes)));
    let voter = rig.start(0);
    // If the leader's node knew the epoch, it would void the long block.
    rig.file.last_slot = Some(Slot(0));
    let _leader = rig.start(1);
    run(async {
        for (set, counts) in sets.iter().zip([true, false]) {
            let BlockRef { slot, id } = set.header().block().unwrap();
            let block = voter.await_proposal(slot, leader.public(), None, id).await?;
            assert_eq!(block.is_some(), counts);
        }
        Ok(())
    });
}

#[test]
fn a_proposal_does_not_count_if_another_key_has_signed_it() {
    let mut rig = Rig::new(2);
    rig.file = ValidatorFile::following_consensus(rig.file.cluster, rig.file.validators);
    let (cluster, rule) = (rig.file.cluster, rig.file.protocol.coding);
    let set = Shredder::new(cluster, rig.keys[1].clone(), rule, Slot(1), None).next_set(b"usurped");
    store(&rig, 1, &block_writes(&set));
    let [voter, _usurper] = [0, 1].map(|index| rig.start(index));
    run(async {
        let BlockRef { slot, id } = set.header().block().unwrap();
        assert!(voter.await_proposal(slot, voter.key(), None, id).await?.is_none());
        Ok(())
    });
}

#[test]
fn the_rooted_chain_gives_each_block_once_however_far_its_reader_falls_behind() {
    let (_rig, node) = start(0);
    run(async {
        let mut blocks = vec![lead(&node, 1, None).await?];
        blocks.push(lead(&node, 2, Some(blocks[0])).await?);
        node.set_root(blocks[1]).await?;
        let mut chain = node.rooted_chain(Slot(2));
        assert_eq!(chain.next().await?, blocks[1]);

        // The root passes these slots, and so each is an event that the reader leaves unread. Their uneven gaps make
        // every two of them take a place in its queue.
        for slot in (3..13_500).filter(|it| it % 3 != 0) {
            node.open_slot(Slot(slot), node.key()).await?;
        }
        for slot in [13_500, 13_501] {
            blocks.push(lead(&node, slot, blocks.last().copied()).await?);
            node.set_root(blocks[blocks.len() - 1]).await?;
        }
        while node.stats().await?.subscribers_cut_off == 0 {
            pause().await;
        }
        assert_eq!([chain.next().await?, chain.next().await?], blocks[2..]);
        Ok(())
    });
}
