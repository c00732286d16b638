//! What a full node gives before its sync, and reading a range of blocks.

use kestrel_node::protocol::Write;
use kestrel_node::{BlockRange, BlockRef, Delivery, Error, Event, Slot};

use crate::rig::{Rig, block_writes, contents, publish, ready, run, signed, store, until};

#[test]
fn a_block_is_verified_and_delivered_before_it_is_complete_and_can_be_fetched_with_its_headers() {
    let rig = Rig::new(2);
    let nodes = rig.start_all();
    run(async {
        let (mut events, mut deliveries) =
            (nodes[1].subscribe(None).await?, nodes[1].deliveries().await?);
        let bytes = contents(300_000, 1);
        let name = publish(&nodes[0], None, &bytes).await?;
        let Delivery::Block(block) = deliveries.next().await? else { panic!("it was missed") };
        assert_eq!((block.info().block, block.to_vec()), (name, bytes));

        let seen = until(&mut events, &Event::Connected(name)).await?;
        let verified = seen.iter().position(|it| *it == Event::Verified(block.info())).unwrap();
        assert!(Some(verified) < seen.iter().position(|it| matches!(it, Event::Complete { .. })));
        assert_eq!(nodes[1].fetch_block(name.id).await?, block);
        Ok(())
    });
}

/// The slots of the blocks in `range`, each of which must hold its slot as text, and how the range ended.
async fn read(mut range: BlockRange) -> (Vec<u64>, Option<Error>) {
    let mut slots = Vec::new();
    loop {
        match range.next().await {
            Ok(Some(block)) => {
                let slot = block.info().block.slot.0;
                assert_eq!(block.read_to_end().await.unwrap(), slot.to_string().as_bytes());
                slots.push(slot);
            }
            end => return (slots, end.err()),
        }
    }
}

/// Stores a block in each even slot up to 600 at node 0, and roots all but the last.
fn store_chain(rig: &Rig, first: u64, mut parent: Option<BlockRef>) {
    let (mut writes, mut chain, joins_late) = (Vec::new(), Vec::new(), parent.is_some());
    for slot in (first..=600).step_by(2) {
        let set = signed(rig, Slot(slot), parent, slot.to_string().as_bytes());
        writes.extend(block_writes(&set));
        parent = set.header().block();
        chain.extend(parent);
    }
    chain.pop();
    writes.push(if joins_late { Write::Start(chain) } else { Write::Root(chain) });
    store(rig, 0, &writes);
}

#[test]
fn a_range_gives_the_rooted_blocks_in_order_and_never_ends_short_in_silence() {
    let rig = Rig::new(1);
    store_chain(&rig, 0, None);
    let node = rig.start(0);
    let range = |first, last: Option<u64>| read(node.blocks(Slot(first), last.map(Slot)).unwrap());
    run(async {
        ready(&node).await?;
        assert_eq!(range(0, None).await, (Vec::from_iter((0..600).step_by(2)), None));
        assert_eq!(range(3, Some(9)).await, (vec![4, 6, 8], None));
        assert_eq!(range(5, Some(5)).await, (vec![], None));
        assert_eq!(range(596, Some(598)).await, (vec![596, 598], None));
        let beyond_the_root = Some(Error::NotYetKnown(Slot(599)));
        assert_eq!(range(596, Some(600)).await, (vec![596, 598], beyond_the_root));
        Ok(())
    });
}

#[test]
fn a_range_that_begins_before_a_late_start_is_refused() {
    let rig = Rig::new(1);
    store_chain(&rig, 590, Some(BlockRef::made_up(Slot(580), 1)));
    let node = rig.start(0);
    run(async {
        let refused = read(node.blocks(Slot(580), None)?).await;
        assert!(matches!(refused, (slots, Some(Error::BeforeStart { .. })) if slots.is_empty()));
        assert_eq!(read(node.blocks(Slot(581), Some(Slot(592)))?).await, (vec![590, 592], None));
        Ok(())
    });
}

// Bug 446.
#[test]
fn a_range_up_to_the_root_ends_with_an_error_while_the_disk_may_be_old() {
    let rig = Rig::new(1);
    store_chain(&rig, 596, None);
    let node = rig.start(0);
    run(async {
        let unsure = Some(Error::NotYetKnown(Slot(599)));
        assert_eq!(read(node.blocks(Slot(0), None)?).await, (vec![596, 598], unsure));
        assert_eq!(read(node.blocks(Slot(0), Some(Slot(598)))?).await, (vec![596, 598], None));
        ready(&node).await?;
        assert_eq!(read(node.blocks(Slot(0), None)?).await, (vec![596, 598], None));
        Ok(())
    });
}
