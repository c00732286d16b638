//! Epochs on real sockets and disks.

use std::net::UdpSocket;
use std::sync::Arc;

use kestrel_node::protocol::{BadCluster, NotReady, Recovered, ScheduleKind, Write};
use kestrel_node::store::Reader;
use kestrel_node::{BlockRef, EpochSpec, Error, Event, Node, Slot, Start, StartError};
use kestrel_testkit::{FrailDisk, Image};

use crate::rig::{Rig, block_writes, free_address, pause, publish, run, signed, told, until};

/// Two nodes that lack the epoch from slot 1 on. Node 0 has signed a block of slot 0 and its child in slot 1,
/// and node 1 has fetched both by the child's id.
async fn with_a_former_leaders_block() -> Result<(Rig, Vec<Node>, [BlockRef; 2]), Error> {
    let mut rig = Rig::until(0, 2);
    rig.file.genesis_unix_ms -= 800;
    let first = signed(&rig, Slot(0), None, b"before the epoch");
    let sets = [signed(&rig, Slot(1), first.header().block(), b"by the former leader"), first];
    sets.iter().for_each(|set| crate::rig::store(&rig, 0, &block_writes(set)));
    let ([stale, kept], nodes) = (sets.map(|it| it.header().block().unwrap()), rig.start_all());
    nodes[1].fetch(stale).await?;
    told(&nodes[1], Event::Connected(stale)).await?;
    Ok((rig, nodes, [kept, stale]))
}

#[test]
fn a_block_that_a_late_epoch_voids_stays_gone_after_a_restart() {
    run(async {
        let (rig, nodes, [kept, stale]) = with_a_former_leaders_block().await?;
        nodes[1].add_epoch(rig.epoch(1, 1)).await?;
        told(&nodes[1], Event::Voided(stale)).await?;
        let read = nodes[1].block(stale.slot, None).await.err();
        assert!(matches!(read, Some(Error::NotFound(_) | Error::NotYetKnown(_))));
        nodes[1].shutdown().await;
        assert_eq!(rig.start(1).status().await?.tip, Some(kept));
        Ok(())
    });
}

#[test]
fn an_extension_is_on_disk_when_it_is_confirmed_and_lets_the_chain_go_on() {
    let rig = Rig::until(0, 1);
    let node = rig.start(0);
    run(async {
        while node.status().await?.readiness != Err(NotReady::NoEpoch) {
            pause().await;
        }
        let until = |last| EpochSpec { last_slot: Slot(last), ..rig.epoch(0, 0) };
        tokio::try_join!(
            node.add_epoch(until(1)),
            node.add_epoch(until(9000)),
            node.add_epoch(until(2))
        )?;
        assert_eq!(Reader::open(&rig.config(0).data_dir).unwrap().epochs(), [until(9000)]);
        node.set_last_root(None).await?;
        publish(&node, None, b"the same leader goes on").await?;
        node.shutdown().await;
        assert_eq!(*rig.start(0).cluster().await?.epoch(Slot(5)).spec(), until(9000));
        Ok(())
    });
}

#[test]
fn a_validator_follows_its_port_both_while_running_and_from_an_empty_disk() {
    let rig = Rig::until(0, 2);
    let (mover, leader) = (rig.start(0), rig.start(1));
    // At first the new port is taken.
    let moved = free_address(mover.address().ip());
    let squatter = UdpSocket::bind(moved).unwrap();
    run(async {
        let mut spec = rig.epoch(1, 1);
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

// Bug 3359.
#[test]
fn a_validator_returns_at_once_to_a_port_that_it_has_just_left() {
    let mut rig = Rig::until(0, 2);
    rig.file.schedule = ScheduleKind::Consensus;
    let mover = Node::start(rig.config(0)).unwrap();
    let (old, new) = (mover.address(), free_address(mover.address().ip()));
    run(async {
        for (slot, address) in [(1, new), (2, old)] {
            let (before, mut spec) = (mover.address(), rig.epoch(slot, 1));
            (spec.last_slot, spec.validators[0].address) = (Slot(slot), address);
            mover.add_epoch(spec).await?;
            mover.open_slot(Slot(slot), rig.keys[1].public()).await?;
            while mover.address() == before {
                pause().await;
            }
            assert_eq!(mover.address(), address);
        }
        Ok(())
    });
}

#[test]
fn two_validators_of_one_machine_exchange_their_ports() {
    exchange_ports(&Rig::until(0, 2));
}

/// Whoever has the new port may be waiting for the old one, at whichever address of this machine it is listed.
#[test]
fn a_validator_that_waits_for_its_new_port_lets_go_of_its_old_one() {
    let rig = Rig::until(0, 2);
    let mover = rig.start(0);
    let (old, new) = (mover.address(), free_address(mover.address().ip()));
    let _squatter = UdpSocket::bind(new).unwrap();
    run(async {
        let mut spec = rig.epoch(1, 1);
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
fn a_validator_starts_on_an_empty_disk_although_another_now_has_its_first_port() {
    let rig = Rig::until(0, 2);
    let nodes = exchange_ports(&rig);
    run(async {
        nodes[0].shutdown().await;
        Ok(())
    });
    std::fs::remove_dir_all(rig.config(0).data_dir).unwrap();
    assert!(Node::start(rig.config(0)).is_ok(), "it cannot be given its epoch");
}

// Bug 298.
#[test]
fn under_consensus_a_validator_starts_although_another_may_have_its_first_port() {
    let mut rig = Rig::until(0, 2);
    rig.file.schedule = ScheduleKind::Consensus;
    let _taken = UdpSocket::bind(rig.file.validators[0].address).unwrap();
    assert!(Node::start(rig.config(0)).is_ok(), "it cannot be given its epoch");
}

// Bug 1101.
#[test]
fn a_second_copy_that_starts_on_another_port_signs_only_once_it_has_the_listed_one() {
    let mut rig = Rig::until(0, 1);
    rig.keys.push(rig.keys[0].clone());
    rig.file.genesis_unix_ms -= 1_000_000;
    let [first, copy] = [0, 1].map(|it| Node::start(rig.config(it)).unwrap());
    run(async {
        copy.add_epoch(rig.epoch(1, 1)).await?;
        copy.set_last_root(None).await?;
        copy.allow_signing_from(Slot(0)).await?;
        let publish =
            async || copy.publish(copy.status().await?.next_leader_slots[1], None, "").await;
        let refusal = publish().await.expect_err("both copies sign");
        assert!(refusal.to_string().contains("port is taken"), "{refusal}");
        first.shutdown().await;
        while publish().await.is_err() {
            pause().await;
        }
        Ok(())
    });
}

/// Starts both validators, and waits until an epoch has given each the other's port.
fn exchange_ports(rig: &Rig) -> Vec<Node> {
    let nodes = rig.start_all();
    let ports = || [0, 1].map(|it| nodes[it].address().port());
    let exchanged = [ports()[1], ports()[0]];
    let mut spec = rig.epoch(1, 1);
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
    let mut rig = Rig::until(0, 2);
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
    let mut store =
        kestrel_testkit::open_store(disk.clone(), &rig.config(0).data_dir, rig.file.cluster);
    assert!(store.apply(&writes).iter().all(Result::is_ok));
    drop(store);

    let start = |epoch| {
        let mut config = rig.config(0);
        config.disk = Some(disk.clone());
        config.start = Some(Start { block: chain[0], epoch, fill_from: None });
        Node::start(config)
    };
    let (wrong, refusal) = (rig.epoch(1, 1), Error::from(BadCluster::EpochTooLate(Slot(1))));
    assert!(matches!(start(Some(wrong.clone())), Err(StartError::Start(why)) if why == refusal));
    let node = start(None).unwrap();
    run(async {
        assert_eq!(node.add_epoch(wrong.clone()).await, Err(refusal));
        node.add_epoch(EpochSpec { leaders: rig.file.leaders.clone(), ..wrong }).await
    });
}

// Bug 2007.
#[test]
fn an_epoch_is_refused_whichever_rooted_block_it_rules_out() {
    let (len, long) = (Recovered::RECENTLY_ROOTED as u64 + 3000, 2500);
    for (lanes, start) in [(1, 0), (1, 10), (2, 0)] {
        let mut rig = Rig::until(0, 2);
        rig.file.lanes = kestrel_node::Lanes::new(lanes).unwrap();
        rig.file.genesis_unix_ms -= len * 400;
        let (mut writes, mut chain) = (Vec::new(), Vec::new());
        for slot in 0..len {
            let bytes = vec![7; if slot == long { 2000 } else { 1 }];
            let set = signed(&rig, Slot((slot + 1) * lanes - 1), chain.last().copied(), &bytes);
            writes.extend(block_writes(&set).into_iter().filter(|_| slot >= start));
            chain.extend(set.header().block());
        }
        writes.push(Write::Start(chain[start as usize..].into()));
        let (disk, mut config) = (Arc::new(FrailDisk::new(Image::default())), rig.config(0));
        let (folder, cluster) = (&config.data_dir, rig.file.cluster);
        kestrel_node::store::Store::format_with_lanes(
            disk.clone(),
            folder,
            cluster,
            rig.file.lanes,
        )
        .unwrap();
        let mut store = kestrel_testkit::open_store(disk.clone(), folder, cluster);
        assert!(store.apply(&writes).iter().all(Result::is_ok));
        drop(store);

        config.disk = Some(disk);
        let node = Node::start(config).unwrap();
        let leaders = Vec::from_iter(rig.keys[..lanes as usize].iter().rev().map(|it| it.public()));
        let epoch = |max| EpochSpec {
            max_block_bytes: Some(max),
            leaders: leaders.clone(),
            ..rig.epoch(1, 0)
        };
        run(async {
            let refusal = BadCluster::EpochTooLate(Slot(long));
            assert_eq!(node.add_epoch(epoch(1999)).await, Err(refusal.into()));
            node.add_epoch(epoch(2000)).await
        });
    }
}

#[test]
fn an_opening_before_the_remembered_roots_is_checked_against_the_store() {
    let mut rig = Rig::until(0, 2);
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
    let mut store = kestrel_testkit::open_store(disk.clone(), &config.data_dir, rig.file.cluster);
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
    run(async {
        let (rig, nodes, [root, stale]) = with_a_former_leaders_block().await?;
        nodes[1].set_root(root).await?;
        nodes[1].add_epoch(rig.epoch(1, 1)).await?;
        let mut node = nodes[1].clone();
        for _ in 0..2 {
            let mut resumed = node.subscribe(Some(root.slot)).await?;
            // This event is live, so the whole replay comes before it.
            let later = rig.epoch(1 << 30, 1);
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

/// An earlier release stored epochs without an end, and epochs that a later one cut short.
#[test]
fn a_folder_whose_epochs_ran_on_keeps_them_and_its_blocks_and_waits_for_their_ends() {
    let mut rig = Rig::new(1);
    rig.file.genesis_unix_ms -= 40 * 400;
    let epoch = |rig: &Rig, first, last| EpochSpec { last_slot: Slot(last), ..rig.epoch(first, 0) };
    // A migration has ended the epochs that ran on at their first slots, and has left out the file's own.
    let old = [(5, 9), (10, 10), (20, 20), (30, 30)];
    crate::rig::store(&rig, 0, &old.map(|(first, last)| Write::Epoch(epoch(&rig, first, last))));
    let root = signed(&rig, Slot(25), None, b"rooted");
    let fork = signed(&rig, Slot(35), root.header().block(), b"complete");
    crate::rig::store(&rig, 0, &[block_writes(&root), block_writes(&fork)].concat());
    let [root, fork] = [root, fork].map(|it| it.header().block().unwrap());
    crate::rig::store(&rig, 0, &[Write::Root(vec![root])]);

    let refusal = Node::start(rig.config(0)).err().unwrap();
    assert!(refusal.to_string().contains("put `last_slot = N`"), "{refusal}");
    rig.file.last_slot = Some(Slot(4));
    let node = rig.start(0);
    run(async {
        let cluster = node.cluster().await?;
        let slots =
            cluster.epochs().iter().map(|it| (it.spec().first_slot.0, it.spec().last_slot.0));
        assert_eq!(Vec::from_iter(slots), [(0, 4), (5, 9), (10, 10), (20, 20), (30, 30)]);
        node.set_root(root).await?;
        let status = node.status().await?;
        assert_eq!((status.root, status.tip), (Some(root), Some(fork)));
        assert_eq!(status.readiness, Err(NotReady::NoEpoch));

        node.add_epoch(epoch(&rig, 30, 9000)).await?;
        node.set_root(root).await?;
        told(&node, Event::Connected(publish(&node, Some(fork), b"new").await?)).await
    });
}
