//! Epochs on real sockets and disks.

use std::net::UdpSocket;
use std::sync::Arc;

use kestrel_node::protocol::{BadCluster, Recovered, Write};
use kestrel_node::store::{self, Reader, Store};
use kestrel_node::{EpochSpec, Error, Event, Node, Slot, Start, StartError};
use kestrel_testkit::{FrailDisk, Image};

use crate::rig::{Rig, block_writes, free_address, pause, publish, run, signed, told, until};

/// The rig's validators from `first_slot` on, all led by validator 1.
fn epoch(rig: &Rig, first_slot: Slot) -> EpochSpec {
    let (validators, leaders) = (rig.file.validators.clone(), vec![rig.keys[1].public()]);
    EpochSpec { first_slot, last_slot: None, validators, leaders, max_block_bytes: None }
}

#[test]
fn a_block_that_a_late_epoch_voids_stays_gone_after_a_restart() {
    let rig = Rig::new(2);
    let nodes = rig.start_all();
    run(async {
        let kept = publish(&nodes[0], None, b"before the epoch").await?;
        let stale = publish(&nodes[0], Some(kept), b"by the former leader").await?;
        told(&nodes[1], Event::Connected(stale)).await?;
        nodes[1].add_epoch(epoch(&rig, stale.slot)).await?;
        told(&nodes[1], Event::Voided(stale)).await?;
        let read = nodes[1].block(stale.slot, None).await.err();
        assert!(matches!(read, Some(Error::NotFound(_) | Error::NotYetKnown(_))));
        nodes[1].shutdown().await;
        assert_eq!(rig.start(1).status().await?.tip, Some(kept));
        Ok(())
    });
}

#[test]
fn an_open_epoch_voids_a_later_block_only_once_the_client_says_that_it_is_the_latest() {
    let rig = Rig::new(2);
    let nodes = rig.start_all();
    run(async {
        while nodes[0].status().await?.slot < Some(Slot(2)) {
            pause().await;
        }
        let block = publish(&nodes[0], None, b"by the leader of a later epoch, perhaps").await?;
        told(&nodes[1], Event::Connected(block)).await?;
        let refusal = BadCluster::EpochMayEnd(block.slot);
        assert_eq!(nodes[1].add_epoch(epoch(&rig, Slot(1))).await, Err(refusal.into()));
        assert_eq!(nodes[1].cluster().await?.epochs().len(), 1);
        assert_eq!(nodes[1].status().await?.tip, Some(block));
        nodes[1].add_latest_epoch(epoch(&rig, Slot(1))).await?;
        told(&nodes[1], Event::Voided(block)).await
    });
}

#[test]
fn a_deleted_epoch_is_noticed_at_start_and_taken_again() {
    let rig = Rig::new(2);
    let nodes = rig.start_all();
    run(async {
        let spec = epoch(&rig, Slot(1));
        for node in &nodes {
            node.add_epoch(spec.clone()).await?;
        }
        let root = publish(&nodes[1], None, b"rooted").await?;
        let fork = publish(&nodes[1], Some(root), b"complete").await?;
        told(&nodes[0], Event::Connected(fork)).await?;
        nodes[0].set_root(root).await?;
        nodes[0].shutdown().await;
        let folder = rig.config(0).data_dir;
        std::fs::remove_dir_all(folder.join("epochs")).unwrap();
        let read = Reader::open(&folder).unwrap().epochs();
        assert!(matches!(read, Err(store::Error::LostEpoch(Slot(1)))));

        let node = rig.start(0);
        assert!(node.cluster().await?.lost_epochs().eq([Slot(1)]));
        assert_eq!(node.status().await?.next_leader_slots, [], "the old schedule is not believed");
        let other = node.add_epoch(EpochSpec { leaders: vec![], ..spec.clone() }).await;
        assert_eq!(other, Err(BadCluster::EpochTaken(Slot(1)).into()));
        node.add_epoch(spec).await?;
        assert_eq!(node.status().await?.tip, Some(fork));
        // If the restart was slow, its one peer has not stayed ready, and cannot vouch for it.
        node.set_root(root).await?;
        told(&node, Event::Connected(publish(&nodes[1], Some(fork), b"new").await?)).await?;
        node.shutdown().await;
        assert_eq!(Reader::open(&folder).unwrap().epochs().unwrap().len(), 1);
        Ok(())
    });
}

#[test]
fn a_validator_follows_its_port_both_while_running_and_from_an_empty_disk() {
    let rig = Rig::new(2);
    let (mover, leader) = (rig.start(0), rig.start(1));
    // At first the new port is taken.
    let moved = free_address(mover.address().ip());
    let squatter = UdpSocket::bind(moved).unwrap();
    run(async {
        let mut spec = epoch(&rig, Slot(1));
        spec.validators[0].address = moved;
        for node in [&mover, &leader] {
            node.add_epoch(spec.clone()).await?;
        }
        pause().await;
        drop(squatter);
        let block = publish(&leader, None, b"to the new port").await?;
        told(&mover, Event::Connected(block)).await?;
        assert_eq!((mover.address(), mover.status().await?.address), (moved, moved));

        mover.shutdown().await;
        std::fs::remove_dir_all(rig.config(0).data_dir).unwrap();
        let mover = rig.start(0);
        mover.add_epoch(spec).await?;
        told(&mover, Event::Connected(block)).await
    });
}

#[test]
fn two_validators_of_one_machine_exchange_their_ports() {
    exchange_ports(&Rig::new(2));
}

/// Whoever has the new port may be waiting for the old one, at whichever address of this machine it is listed.
#[test]
fn a_validator_that_waits_for_its_new_port_lets_go_of_its_old_one() {
    let rig = Rig::new(2);
    let mover = rig.start(0);
    let (old, new) = (mover.address(), free_address(mover.address().ip()));
    let _squatter = UdpSocket::bind(new).unwrap();
    run(async {
        let mut spec = epoch(&rig, Slot(1));
        spec.validators[0].address = new;
        mover.add_epoch(spec).await?;
        while UdpSocket::bind(old).is_err() {
            pause().await;
        }
        Ok(())
    });
}

// Bug 298.
#[test]
#[should_panic(expected = "it cannot be given its epoch")]
fn a_validator_starts_on_an_empty_disk_although_another_now_has_its_first_port() {
    let rig = Rig::new(2);
    let nodes = exchange_ports(&rig);
    run(async {
        nodes[0].shutdown().await;
        Ok(())
    });
    std::fs::remove_dir_all(rig.config(0).data_dir).unwrap();
    assert!(Node::start(rig.config(0)).is_ok(), "it cannot be given its epoch");
}

/// Starts both validators, and waits until an epoch has given each the other's port.
fn exchange_ports(rig: &Rig) -> Vec<Node> {
    let nodes = rig.start_all();
    let ports = || [0, 1].map(|it| nodes[it].address().port());
    let exchanged = [ports()[1], ports()[0]];
    let mut spec = epoch(rig, Slot(1));
    spec.validators.iter_mut().zip(exchanged).for_each(|(it, port)| it.address.set_port(port));
    run(async {
        for node in &nodes {
            node.add_epoch(spec.clone()).await?;
        }
        while ports() != exchanged {
            pause().await;
        }
        Ok(())
    });
    nodes
}

#[test]
fn an_epoch_that_begins_before_the_remembered_roots_is_checked_against_the_store() {
    let mut rig = Rig::new(2);
    let len = Recovered::RECENTLY_ROOTED as u64 + 100;
    rig.file.genesis_unix_ms -= len * 400;
    let (mut writes, mut chain) = (Vec::new(), Vec::new());
    for slot in (0..len).map(Slot) {
        let set = signed(&rig, slot, chain.last().copied(), b"x");
        writes.extend(block_writes(&set));
        chain.extend(set.header().block());
    }
    writes.push(Write::Root(chain.clone()));
    let disk = Arc::new(FrailDisk::new(Image::default()));
    let (mut store, _) =
        Store::open_on(disk.clone(), &rig.config(0).data_dir, rig.file.cluster).unwrap();
    assert!(store.apply(&writes).iter().all(Result::is_ok));
    drop(store);

    let start = |epoch| {
        let mut config = rig.config(0);
        config.disk = Some(disk.clone());
        config.start = Some(Start { block: chain[0], epoch, fill_from: None });
        Node::start(config)
    };
    let (wrong, refusal) = (epoch(&rig, Slot(1)), Error::from(BadCluster::EpochTooLate(Slot(1))));
    assert!(matches!(start(Some(wrong.clone())), Err(StartError::Start(why)) if why == refusal));
    let node = start(None).unwrap();
    run(async {
        assert_eq!(node.add_epoch(wrong.clone()).await, Err(refusal));
        node.add_epoch(EpochSpec { leaders: rig.file.leaders.clone(), ..wrong }).await
    });
}

#[test]
fn an_opening_before_the_remembered_roots_is_checked_against_the_store() {
    let mut rig = Rig::new(2);
    let (mut writes, mut chain) = (Vec::new(), Vec::new());
    for slot in (0..Recovered::RECENTLY_ROOTED as u64 + 100).map(|it| Slot(2 * it)) {
        let set = signed(&rig, slot, chain.last().copied(), b"x");
        writes.extend(block_writes(&set));
        chain.extend(set.header().block());
    }
    writes.push(Write::Root(chain));
    let signer = signed(&rig, Slot(2), None, b"x").header().signer;
    let other = rig.file.validators.iter().map(|it| it.key).find(|&key| key != signer).unwrap();
    rig.file =
        kestrel_node::ValidatorFile::following_consensus(rig.file.cluster, rig.file.validators);
    let (disk, mut config) = (Arc::new(FrailDisk::new(Image::default())), rig.config(0));
    let (mut store, _) = Store::open_on(disk.clone(), &config.data_dir, rig.file.cluster).unwrap();
    assert!(store.apply(&writes).iter().all(Result::is_ok));
    drop(store);
    config.disk = Some(disk);
    let node = Node::start(config).unwrap();
    run(async {
        let mut events = node.subscribe(None).await?;
        let refusal = kestrel_protocol::OpenError::OtherSigner { slot: Slot(2), signer };
        assert_eq!(node.open_slot(Slot(2), other).await, Err(refusal.into()));
        node.open_slot(Slot(2), signer).await?;
        node.open_slot(Slot(3), other).await?;
        let told = until(&mut events, &Event::Missing(Slot(3))).await?;
        assert!(!told.contains(&Event::Missing(Slot(2))));
        Ok(())
    });
}

#[test]
fn a_replay_tells_of_a_voiding_both_before_and_after_a_restart() {
    let rig = Rig::new(2);
    let nodes = rig.start_all();
    run(async {
        let root = publish(&nodes[0], None, b"before the epoch").await?;
        let stale = publish(&nodes[0], Some(root), b"by the former leader").await?;
        told(&nodes[1], Event::Connected(stale)).await?;
        nodes[1].set_root(root).await?;
        nodes[1].add_epoch(epoch(&rig, stale.slot)).await?;
        let mut node = nodes[1].clone();
        for _ in 0..2 {
            let mut resumed = node.subscribe(Some(root.slot)).await?;
            // This event is live, so the whole replay comes before it.
            let later = epoch(&rig, Slot(1 << 30));
            node.add_epoch(later.clone()).await?;
            let mut seen = until(&mut resumed, &Event::EpochAdded(later.first_slot)).await?;
            seen.retain(|it| [Event::Connected(stale), Event::Voided(stale)].contains(it));
            assert_eq!(seen.last(), Some(&Event::Voided(stale)));
            node.shutdown().await;
            node = rig.start(1);
        }
        Ok(())
    });
}
