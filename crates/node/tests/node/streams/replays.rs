//! Subscribers that resume after a long time, and lanes that have stopped.

use std::collections::BTreeSet;

use kestrel_node::{
    BlockRef, Error, Event, Lane, Node, ScheduleKind, Slot, Subscription, TimedEvent,
};

use crate::rig::*;

/// More events than a node replays from memory.
const MANY: u64 = 2200;

fn under_consensus(lanes: u64) -> (Rig, Node) {
    let mut rig = Rig::new(1);
    (rig.file.schedule, rig.file.slot_ms) = (ScheduleKind::Consensus, 4000);
    (rig.file.lanes, rig.file.leaders) = (lanes.try_into().unwrap(), Vec::new());
    let node = Node::start(rig.config(0)).unwrap();
    (rig, node)
}

/// Publishes a block, and makes it its lane's root.
async fn decide(node: &Node, lane: u8, slot: u64) -> Result<BlockRef, Error> {
    let mut cut = Vec::from_iter(node.status().await?.lanes.iter().map(|it| it.root));
    let own = node.lane(Lane(lane))?;
    node.allow_signing_from(Slot(0)).await?;
    own.open_slot(Slot(slot), node.key()).await?;
    let block = own.publish(Slot(slot), cut[usize::from(lane)], vec![1]).await?;
    cut[usize::from(lane)] = Some(block);
    node.set_cut(&Vec::from_iter(cut.iter().map(|it| it.map(|it| it.id)))).await?;
    Ok(block)
}

async fn open(node: &Node, slots: impl IntoIterator<Item = u64>) -> Result<(), Error> {
    for slot in slots {
        node.open_slot(Slot(slot), node.key()).await?;
    }
    Ok(())
}

async fn missing_until(events: &mut Subscription, root: BlockRef) -> Result<BTreeSet<u64>, Error> {
    let seen = until(events, &Event::Rooted(root)).await?.into_iter();
    Ok(seen
        .filter_map(|it| if let Event::Missing(slot) = it { Some(slot.0) } else { None })
        .collect())
}

// Bug 775.
#[test]
fn a_replay_has_every_missing_slot_that_was_opened_however_long_ago() {
    let (_rig, node) = under_consensus(16);
    run(async {
        let (lane, opened) =
            (node.lane(Lane(3))?, BTreeSet::from_iter((1..4000).filter(|it| it % 7 < 5)));
        open(&lane, opened.iter().copied()).await?;
        decide(&node, 3, 4000).await?;
        // The node keeps an opening for as long as its slot is live.
        tokio::time::sleep(std::time::Duration::from_millis(4100)).await;
        let root = decide(&node, 3, 4001).await?;
        for from in [0, 10] {
            let replayed =
                missing_until(&mut lane.subscribe(Some(Slot(from))).await?, root).await?;
            assert!(replayed.iter().eq(opened.range(from..)), "{} slots", replayed.len());
        }
        Ok(())
    });
}

// Bug 710.
#[test]
fn a_replay_has_a_missing_slot_that_was_opened_behind_the_subscribers_root() {
    let (_rig, node) = under_consensus(1);
    run(async {
        let seen = decide(&node, 0, 10).await?;
        open(&node, [9].into_iter().chain(11..MANY)).await?;
        let root = decide(&node, 0, MANY).await?;
        assert!(
            missing_until(&mut node.subscribe(Some(seen.slot)).await?, root).await?.contains(&9)
        );
        Ok(())
    });
}

// Bug 1112.
#[test]
fn a_subscriber_is_told_if_the_nodes_start_leaves_a_gap_after_its_root() {
    let (_rig, node) = under_consensus(1);
    run(async {
        let [early, parent] = [0, 5].map(|slot| BlockRef::made_up(Slot(slot), 0));
        node.allow_signing_from(Slot(0)).await?;
        open(&node, [9]).await?;
        let start = node.publish(Slot(9), Some(parent), vec![1]).await?;
        node.start_from(start).await?;
        let gap = |slot| Some(Error::BeforeStart { slot: Slot(slot), start });
        assert_eq!(node.subscribe(Some(Slot(4))).await?.next().await.err(), gap(4));
        assert_eq!(node.subscribe_from_cut(&[Some(early.id)]).await?.next().await.err(), gap(0));
        for from in [0, 5] {
            until(&mut node.subscribe(Some(Slot(from))).await?, &Event::Rooted(start)).await?;
        }
        assert_eq!(node.rooted_chain(Slot(4)).next().await?, start);
        Ok(())
    });
}

// Bug 1234.
#[test]
fn a_subscriber_is_told_of_that_gap_also_if_the_start_comes_after_it_has_subscribed() {
    for is_held in [false, true] {
        let (_rig, node) = under_consensus(1);
        run(async {
            let [early, parent] = [0, 5].map(|slot| BlockRef::made_up(Slot(slot), 0));
            node.allow_signing_from(Slot(0)).await?;
            open(&node, [9]).await?;
            let publish = async || node.publish(Slot(9), Some(parent), vec![1]).await;
            let held = if is_held { Some(publish().await?) } else { None };
            let from = async |slot| node.subscribe(Some(Slot(slot))).await;
            let behind =
                [(4, from(4).await?), (0, node.subscribe_from_cut(&[Some(early.id)]).await?)];
            let whole = [from(0).await?, from(5).await?, from(9).await?];
            let start = if let Some(held) = held { held } else { publish().await? };
            node.start_from(start).await?;
            for (slot, mut events) in behind {
                let gap = Error::BeforeStart { slot: Slot(slot), start };
                assert_eq!(until(&mut events, &Event::Rooted(start)).await.err(), Some(gap));
                assert_eq!(events.next().await?.event, Event::Rooted(start));
            }
            for mut events in whole {
                until(&mut events, &Event::Rooted(start)).await?;
            }
            Ok(())
        });
    }
}

// Bugs 1303 and 1325.
#[test]
fn a_subscriber_that_resumes_from_a_cut_is_told_of_a_gap_in_a_lane_where_it_has_seen_no_root() {
    for has_gap in [false, true] {
        let (_rig, node) = under_consensus(2);
        run(async {
            node.allow_signing_from(Slot(0)).await?;
            let publish = async |lane, slot, parent| {
                let own = node.lane(Lane(lane))?;
                open(&own, [slot]).await?;
                own.publish(Slot(slot), parent, vec![1]).await
            };
            // A parent that the node held would soon be filled in (D7), and so close the gap.
            let id = BlockRef::made_up(node.lanes().place(Slot(0), Lane(1)), 0).id;
            let unseen = has_gap.then_some(BlockRef { slot: Slot(0), id });
            let (seen, start) = (publish(0, 1, None).await?, publish(1, 2, unseen).await?);
            let resume = async || node.subscribe_from_cut(&[Some(seen.id), None]).await;
            let early = resume().await?;
            node.start_from_cut(&[Some(seen.id), Some(start.id)]).await?;
            let gap = has_gap.then_some(Error::BeforeStart { slot: Slot(0), start });
            for mut events in [early, resume().await?] {
                assert_eq!(until(&mut events, &Event::Rooted(start)).await.err(), gap);
            }
            until(&mut node.subscribe_from_cut(&[None, None]).await?, &Event::Rooted(start))
                .await?;
            Ok(())
        });
    }
}

// Bug 721.
#[test]
fn the_lanes_of_a_replay_take_turns() {
    let (_rig, node) = under_consensus(3);
    run(async {
        for slot in 1..=30 {
            decide(&node, ((slot - 1) % 3) as u8, slot).await?;
        }
        let mut chain = node.rooted_chain(Slot(0));
        for slot in 1..=30 {
            assert_eq!(chain.next().await?.slot, Slot(slot));
        }
        Ok(())
    });
}

// Bug 813.
#[test]
fn the_missing_slots_of_a_dead_lane_hold_back_only_that_lanes_next_root() {
    let (_rig, node) = under_consensus(2);
    run(async {
        let (dead, mut told) = (node.lane(Lane(0))?, node.subscribe(None).await?);
        open(&dead, 1..=3000).await?;
        until(&mut told, &Event::Missing(Slot(3000))).await?;
        let mut events = node.subscribe(Some(Slot(0))).await?;
        let live = decide(&node, 1, 3001).await?;
        // A call is answered just before its event is queued, and the next call after that.
        node.status().await?;
        let mut missing = missing_until(&mut events, live).await?;
        assert!(missing.len() < 10, "a live root waits for {} missing slots", missing.len());

        decide(&node, 0, 3002).await?;
        loop {
            match events.next().await? {
                TimedEvent { event: Event::Missing(slot), .. } => _ = missing.insert(slot.0),
                TimedEvent { lane: Some(Lane(0)), event: Event::Rooted(_), .. } => break,
                _ => {}
            }
        }
        assert!(missing.into_iter().eq(1..=3000));
        Ok(())
    });
}

// Bug 1021.
#[test]
fn unrooted_blocks_in_a_dead_lane_hold_back_no_other_lanes_root() {
    let (_rig, node) = under_consensus(2);
    run(async {
        let (dead, mut told) = (node.lane(Lane(0))?, node.subscribe(None).await?);
        open(&dead, 1..=3000).await?;
        until(&mut told, &Event::Missing(Slot(3000))).await?;
        node.allow_signing_from(Slot(0)).await?;
        open(&dead, [3001]).await?;
        let replayed = dead.publish(Slot(3001), None, vec![1]).await?;
        let mut events = node.subscribe(Some(Slot(0))).await?;
        open(&dead, [3002]).await?;
        let live = dead.publish(Slot(3002), None, vec![1]).await?;
        let root = decide(&node, 1, 3003).await?;
        node.status().await?;
        let seen = until(&mut events, &Event::Rooted(root)).await?;
        assert!(seen.len() < 100, "a live root waits for {} events", seen.len());
        assert!([replayed, live].iter().all(|&it| seen.contains(&Event::Connected(it))));

        let mut missing = missing_until(&mut events, decide(&node, 0, 3004).await?).await?;
        missing.extend((1..=3000).filter(|&it| seen.contains(&Event::Missing(Slot(it)))));
        assert!(missing.into_iter().eq(1..=3000));
        Ok(())
    });
}

// Bug 720.
#[test]
fn a_wait_in_a_stopped_lane_ends_only_if_another_lane_has_reached_its_slot() {
    let (_rig, node) = under_consensus(2);
    run(async {
        decide(&node, 0, 10).await?;
        let absent = |slot| BlockRef::made_up(node.lanes().place(Slot(slot), Lane(1)), 1).id;
        let limit = std::time::Duration::from_secs(30);
        tokio::select! {
            biased;
            _ = node.await_block(absent(11)) => panic!("no root has reached that slot"),
            ended = tokio::time::timeout(limit, node.await_block(absent(10))) => {
                assert_eq!(ended.expect("the wait ends").err(), Some(Error::NotYetKnown(Slot(10))));
            }
        }
        Ok(())
    });
}
