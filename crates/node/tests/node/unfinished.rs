//! The witnesses of an unfinished version reach the disk, and no stop waits long for that.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use kestrel_node::protocol::{ScheduleKind, StoreReader};
use kestrel_node::store::{OsDisk, Reader};
use kestrel_node::{Error, Node, Publisher, Slot};
use kestrel_testkit::{FillingDisk, FrailDisk};

use crate::rig::{Rig, contents, pause, run};

const SLOT: Slot = Slot(1);

/// Two validators whose slots follow consensus. The first leads, and the second is watched.
fn two_validators() -> Rig {
    let mut rig = Rig::new(2);
    rig.file.schedule = ScheduleKind::Consensus;
    rig
}

/// Starts the watched node on a disk that asks `is_full` before each write.
fn start_on(rig: &Rig, is_full: impl Fn() -> bool + Send + Sync + 'static) -> Node {
    let mut config = rig.config(1);
    config.disk = Some(Arc::new(FillingDisk::new(OsDisk, is_full)));
    Node::start(config).unwrap()
}

/// Has `leader` begin a block that it never finishes, and waits until `node` has stored two sets.
async fn send_two_sets(leader: &Node, node: &Node) -> Result<Publisher, Error> {
    leader.ready().await?;
    leader.allow_signing_from(Slot(0)).await?;
    let mut pieces = node.follow_bytes().await?;
    leader.open_slot(SLOT, leader.key()).await?;
    let mut publisher = leader.begin_block(SLOT, None).await?;
    publisher.append(contents(300_000, 1)).await?;
    while pieces.next().await?.number < 1 {}
    Ok(publisher)
}

/// Whether the watched node's folder has a witness of the second set.
fn is_witnessed(rig: &Rig) -> bool {
    let on_disk = Reader::open(&rig.config(1).data_dir).map(|mut it| it.witnesses(SLOT));
    on_disk.iter().flatten().any(|it| it.header().number == 1)
}

async fn witnessed(rig: &Rig) {
    while !is_witnessed(rig) {
        pause().await;
    }
}

// Bug 229.
#[test]
fn a_witness_that_met_a_full_disk_is_written_although_nothing_else_is() {
    let rig = two_validators();
    let (is_full, refusals) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
    let (full, refused) = (is_full.clone(), refusals.clone());
    let refuses = move || {
        let is_full = full.load(SeqCst);
        refused.fetch_add(is_full.into(), SeqCst);
        is_full
    };
    let (leader, node) = (rig.start(0), start_on(&rig, refuses));
    run(async {
        node.open_slot(SLOT, leader.key()).await?;
        let _publisher = send_two_sets(&leader, &node).await?;
        is_full.store(true, SeqCst);
        // On a slow machine the witness may have been written already.
        while refusals.load(SeqCst) == 0 && !is_witnessed(&rig) {
            pause().await;
        }
        is_full.store(false, SeqCst);
        witnessed(&rig).await;
        Ok(())
    });
}

// Bug 189.
#[test]
fn a_stop_leaves_a_witness_of_an_unfinished_version_whether_or_not_its_slot_is_open() {
    for is_open in [true, false] {
        let rig = two_validators();
        let (leader, node) = (rig.start(0), rig.start(1));
        run(async {
            if is_open {
                node.open_slot(SLOT, leader.key()).await?;
            }
            let _publisher = send_two_sets(&leader, &node).await?;
            node.shutdown().await;
            witnessed(&rig).await;
            Ok(())
        });
    }
}

// Bug 187.
#[test]
fn a_stop_leaves_the_earlier_headers_of_an_unfinished_version() {
    let rig = two_validators();
    let (leader, node) = (rig.start(0), rig.start(1));
    run(async {
        let mut pieces = node.follow_bytes().await?;
        let mut publisher = send_two_sets(&leader, &node).await?;
        publisher.append(contents(300_000, 2)).await?;
        while pieces.next().await?.number < 2 {}
        node.shutdown().await;
        witnessed(&rig).await;
        Ok(())
    });
}

/// Starts the watched node on a disk whose writes hang while the flag is set.
fn start_on_a_disk_that_may_hang(rig: &Rig) -> (Node, Arc<AtomicBool>) {
    let is_hung = Arc::new(AtomicBool::new(false));
    let hung = is_hung.clone();
    let hang = move || {
        while hung.load(SeqCst) {
            std::thread::sleep(Duration::from_millis(5));
        }
        false
    };
    (start_on(rig, hang), is_hung)
}

// Bug 230.
#[test]
fn a_stop_with_an_unfinished_version_ends_although_the_disk_hangs() {
    let rig = two_validators();
    let (leader, (node, is_hung)) = (rig.start(0), start_on_a_disk_that_may_hang(&rig));
    run(async {
        let _publisher = send_two_sets(&leader, &node).await?;
        is_hung.store(true, SeqCst);
        node.shutdown().await;

        // A start waits for the write that was left behind, and does not find the folder in use.
        let config = rig.config(1);
        let start = std::thread::spawn(|| Node::start(config));
        tokio::time::sleep(Duration::from_millis(300)).await;
        assert!(!start.is_finished(), "the start has not waited");
        is_hung.store(false, SeqCst);
        let _node = start.join().unwrap().unwrap();
        witnessed(&rig).await;
        Ok(())
    });
}

#[test]
fn a_leader_whose_disk_hangs_still_gives_its_blocks_id_and_delivers_the_block() {
    let mut rig = two_validators();
    rig.file.leaders = vec![rig.keys[1].public()];
    let (peer, (leader, is_hung)) = (rig.start(0), start_on_a_disk_that_may_hang(&rig));
    run(async {
        leader.set_last_root(None).await?;
        let mut deliveries = leader.deliveries().await?;
        let publisher = send_two_sets(&leader, &peer).await?;
        is_hung.store(true, SeqCst);
        let block = peer.fetch_block(publisher.sign().await?.id).await?;
        assert_eq!(block.to_vec(), contents(300_000, 1));
        assert_eq!(deliveries.next().await?, kestrel_node::Delivery::Block(block));
        assert_eq!(leader.forks().await?.blocks, [], "a block is complete only on disk");
        is_hung.store(false, SeqCst);
        Ok(())
    });
}

// Bug 801.
#[test]
fn a_stop_ends_although_a_read_of_the_disk_hangs() {
    static IS_READING: AtomicBool = AtomicBool::new(false);
    let (rig, disk) = (two_validators(), FrailDisk::default());
    let mut config = rig.config(1);
    config.disk = Some(Arc::new(disk.clone()));
    Node::format(&config).unwrap();
    disk.machine().before_call = Some(|_| {
        if std::thread::current().name() == Some("kestrel-read") && !IS_READING.swap(true, SeqCst) {
            std::thread::sleep(Duration::from_secs(60));
        }
    });
    let node = Node::start(config).unwrap();
    run(async {
        // The scrub reads by itself.
        while !IS_READING.load(SeqCst) {
            pause().await;
        }
        let stop = tokio::time::timeout(Duration::from_secs(30), node.shutdown());
        stop.await.expect("the stop waits for the read");
        Ok(())
    });
}
