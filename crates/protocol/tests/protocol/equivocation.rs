use kestrel_protocol::{
    BlockInfo, Body, Cluster, EpochSpec, Event, RelayMapId, Route, StoreReader, ValidatorFile,
    Write,
};
use kestrel_shred::{BlockRef, CodedSet, EquivocationProof, Shred, Shredder, Slot, Witness};

use crate::consensus_slots::{launch, open_at, publish, sign};
use crate::net::{Disk, Net, Node, bytes, ending, file, id_of, key};
use crate::traffic::wave_shred;

fn reported(node: &Node, slot: u64) -> bool {
    let mut proofs = node.events.iter().filter_map(|(_, event)| match event {
        Event::Equivocation(proof) if proof.slot() == Slot(slot) => Some(proof),
        _ => None,
    });
    let valid = proofs.next().map(|p| p.verify(node.protocol.cluster().id(), &key(0).public()));
    valid == Some(Ok(())) && proofs.next().is_none()
}

fn whisper(net: &mut Net, to: usize, set: &CodedSet) {
    net.inject(0, to, Body::Shred(Route::Tree(RelayMapId::DEFAULT), set.shred(0).into()));
}

#[test]
fn one_shred_to_one_node_convicts_the_leader_everywhere_however_late_it_comes() {
    for (wait, restart) in [(300, false), (300, true), (20_000, false)] {
        let mut net = Net::of(40);
        net.loss = 0.15;
        let data = bytes(200_000, 1);
        let block = net.publish(0, None, &data);
        net.run(wait);
        net.set_root(1, block);
        if restart {
            net.restart(1, net.nodes[1].disk.clone());
        }
        let other = net.shred(0, None, &[&data[..150_000], b"another end"].concat());
        other.iter().for_each(|set| whisper(&mut net, 1, set));
        net.run(1000);
        assert!(net.nodes.iter().all(|node| reported(node, 0)));
        assert!(net.nodes.iter().all(|node| node.disk.read(block).unwrap() == data));
    }
}

#[test]
fn proofs_reach_a_node_that_was_away_however_many_there_are() {
    let mut net = Net::of(4);
    for slot in 0..140 {
        net.run_to_slot(slot);
        for version in [b"a", b"b"] {
            let sets = net.shred(slot, None, version);
            whisper(&mut net, 1, &sets[0]);
        }
    }
    net.restart(3, Disk::default());
    net.run(60_000);
    assert!((0..140).all(|slot| reported(&net.nodes[3], slot)));
}

#[test]
fn versions_are_never_combined_and_the_rooted_one_is_fetched() {
    let mut net = Net::of(12);
    let (first, second) = (bytes(300_000, 1), bytes(300_000, 2));
    let other = net.shred(0, None, &second);
    net.meddler = Box::new(move |from, to, body| match body {
        Body::Shred(route @ Route::Tree(_), shred) if from == 0 && to % 2 == 0 => {
            let set = &other[usize::from(shred.signed_header().number)];
            Some(Body::Shred(route, set.shred(shred.index()).into()))
        }
        body => Some(body),
    });
    let block = net.publish(0, None, &first);
    net.run(1000);
    (0..12).for_each(|node| net.set_root(node, block));
    net.run(3000);
    for node in &net.nodes {
        assert!(reported(node, 0) && node.saw(&Event::Rooted(block)));
        assert_eq!(node.disk.read(block).unwrap(), first);
    }
}

#[test]
fn a_node_that_completed_one_version_fetches_the_other_when_it_is_rooted() {
    let mut net = Net::of(4);
    net.nodes[1].linked = false;
    let data = bytes(200_000, 1);
    let rooted = net.publish(0, None, &data);
    let other = net.shred(0, None, &bytes(200_000, 2));
    for shred in other.iter().flat_map(|set| set.shreds()) {
        net.inject(0, 1, Body::Shred(Route::Tree(RelayMapId::DEFAULT), shred.into()));
    }
    net.run(10_000);
    assert!(net.nodes[1].completed(id_of(&other)).is_some());
    net.nodes[1].linked = true;
    net.set_root(1, rooted);
    net.run(2000);
    assert_eq!(net.nodes[1].disk.read(rooted).unwrap(), data);
    assert!(net.nodes[1].saw(&Event::Pruned(id_of(&other))));
    assert!(net.nodes.iter().all(|node| reported(node, 0)));
}

#[test]
fn a_badly_coded_block_is_invalid_on_every_node() {
    let mut net = Net::of(10);
    net.loss = 0.1;
    let honest = net.shred(0, None, &bytes(100_000, 1)).remove(0);
    let mut payloads = honest.payloads().to_vec();
    *payloads.last_mut().unwrap() ^= 1;
    let bad = CodedSet::sign(**honest.header(), payloads, net.cluster.id(), &key(0));
    net.meddler = Box::new(move |from, to, body| match body {
        _ if to == 0 => None,
        Body::Shred(route, shred) if from == 0 => {
            Some(Body::Shred(route, bad.shred(shred.index()).into()))
        }
        body => Some(body),
    });
    net.publish(0, None, &bytes(100_000, 1));
    net.run(1000);
    for node in &net.nodes[1..] {
        assert!(node.saw(&Event::Invalid(Slot(0))) && node.disk.blocks.is_empty());
    }
}

#[test]
fn in_a_small_lossy_cluster_no_proof_has_to_wait_for_a_status_request() {
    let mut net = Net::of(3);
    net.loss = 0.15;
    for slot in 0..100 {
        net.run_to_slot(slot);
        for version in [b"a", b"b"] {
            let sets = net.shred(slot, None, version);
            whisper(&mut net, 1, &sets[0]);
        }
        net.run(60);
        assert!(net.nodes.iter().all(|node| reported(node, slot)), "slot {slot}");
    }
}

#[test]
fn versions_that_the_leader_keeps_apart_are_still_proved() {
    for minority in [1, 10] {
        let mut net = Net::of(21);
        net.run_to_slot(0);
        net.meddler = Box::new(|_, _, body| wave_shred(&body).is_none().then_some(body));
        for node in 1..21 {
            let sets = net.shred(0, None, if node <= minority { b"a" } else { b"b" });
            whisper(&mut net, node, &sets[0]);
        }
        net.run(300);
        assert!(net.nodes.iter().all(|node| reported(node, 0)));
    }
}

#[test]
fn a_crowd_of_silent_small_validators_cannot_keep_a_proof_from_the_stake() {
    let mut net = Net::new(file((0..100).map(|node| if node < 4 { 1000 } else { 1 })));
    (4..100).for_each(|node| net.nodes[node].linked = false);
    for slot in 0..5 {
        net.run_to_slot(slot);
        for version in [b"a", b"b"] {
            let sets = net.shred(slot, None, version);
            whisper(&mut net, 1, &sets[0]);
        }
        net.run(100);
        assert!(net.linked().all(|node| reported(node, slot)), "slot {slot}");
    }
}

fn proof_count(node: &Node) -> usize {
    node.events.iter().filter(|(_, event)| matches!(event, Event::Equivocation(_))).count()
}

/// Has member `from` deliver both halves of a proof against the leader of `slot`.
fn deliver_proof(net: &mut Net, from: usize, to: usize, slot: u64) {
    for version in [b"a", b"b"] {
        let half = net.shred(slot, None, version)[0].shred(0).into();
        net.inject(from, to, Body::Shred(Route::Evidence, half));
    }
}

/// A cluster that starts when a million slots are already in the past.
fn with_long_history(file: ValidatorFile) -> Net {
    let mut net = Net::new(file);
    net.now = net.cluster.clock().start(Slot(1_000_000));
    (0..net.nodes.len()).for_each(|node| net.restart(node, Disk::default()));
    net.run(500);
    net
}

/// Gives half of the nodes one version of `slot` and the rest another. Each gets the first of its
/// two shreds at once, and the second after `wait` ms. Returns the two blocks.
fn split_between_nodes(
    net: &mut Net,
    parent: Option<BlockRef>,
    slot: u64,
    wait: u64,
) -> [BlockRef; 2] {
    net.run_to_slot(slot);
    net.nodes[0].linked = false;
    let versions = [1, 2].map(|seed| net.shred(slot, parent, &bytes(2000, seed)));
    // The relay map does not exist, so nobody relays the shreds.
    let route = Route::Tree(RelayMapId::new(3).unwrap());
    for (index, wait) in [(0, wait), (1, 0)] {
        for node in 1..net.nodes.len() {
            net.inject(0, node, Body::Shred(route, versions[node % 2][0].shred(index).into()));
        }
        net.run(wait);
    }
    versions.map(|sets| id_of(&sets))
}

#[test]
fn two_versions_that_complete_after_their_slot_is_live_are_proved() {
    let mut net = Net::of(21);
    let versions = split_between_nodes(&mut net, None, 0, 4500);
    net.run(3000);
    for node in 1..21 {
        assert!(net.nodes[node].saw(&Event::Connected(versions[node % 2])));
        assert!(reported(&net.nodes[node], 0));
    }
}

#[test]
fn two_orphans_that_a_stalled_disk_confirms_long_after_their_slot_are_proved() {
    let mut net = Net::of(21);
    net.nodes.iter_mut().for_each(|node| node.stalled = Some(Vec::new()));
    let imaginary = BlockRef::made_up(Slot(0), 1);
    let versions = split_between_nodes(&mut net, Some(imaginary), 1, 0);
    net.run(20_000);
    (1..21).for_each(|node| net.unstall(node));
    net.run(3000);
    for node in 1..21 {
        assert_eq!(net.nodes[node].completed(versions[node % 2]), Some(false));
        assert!(reported(&net.nodes[node], 1));
    }
}

#[test]
fn two_versions_that_complete_during_a_partition_are_proved_when_it_heals() {
    for is_rooted in [false, true] {
        let mut net = Net::of(21);
        net.meddler = Box::new(|from, to, body| (from % 2 == to % 2).then_some(body));
        let versions = split_between_nodes(&mut net, None, 0, 0);
        if is_rooted {
            (1..21).for_each(|node| net.set_root(node, versions[node % 2]));
        }
        net.run(20_000);
        net.meddler = Box::new(|_, _, body| Some(body));
        net.run(3000);
        assert!(net.linked().all(|node| reported(node, 0)));
    }
}

#[test]
fn one_member_cannot_make_every_node_sync_hundreds_of_old_proofs_a_second() {
    const NODES: usize = 200;
    // Node 0 led the past slots. Honest nodes push on what it delivers, which multiplies it.
    let mut net = with_long_history(file(vec![1; NODES]));
    let proofs = |net: &Net| net.nodes[1..].iter().map(proof_count).sum::<usize>();
    let (mut slots, mut before) = (0.., 0);
    for tenth in 0..20 {
        if tenth == 10 {
            before = proofs(&net);
        }
        (1..NODES).for_each(|node| deliver_proof(&mut net, 0, node, slots.next().unwrap()));
        net.run(100);
    }
    let each = (proofs(&net) - before) / (NODES - 1);
    assert!((5..=40).contains(&each), "each node wrote {each} proofs in the second second");
}

#[test]
fn old_proofs_do_not_hold_up_a_new_block_on_a_slow_disk() {
    const PUSHERS: usize = 200;
    let mut net = with_long_history(file((0..2 + PUSHERS).map(|node| u64::from(node < 2))));
    net.nodes.iter_mut().for_each(|node| node.linked = false);
    net.nodes[1].stalled = Some(Vec::new());
    let (mut slots, mut block) = (0.., None);
    // The disk takes 200 ms for each write. The block comes after 5 s, and has 1 s to complete.
    for tenth in 0..60 {
        (2..2 + PUSHERS).for_each(|from| deliver_proof(&mut net, from, 1, slots.next().unwrap()));
        if tenth == 50 {
            let sets = net.shred(net.cluster.clock().next_after(net.now).0, None, b"honest");
            whisper(&mut net, 1, &sets[0]);
            block = Some(id_of(&sets));
        }
        net.run(100);
        if tenth % 2 == 0 {
            net.apply_one_write(1);
        }
    }
    assert_eq!(net.nodes[1].completed(block.unwrap()), Some(false));
    assert!(proof_count(&net.nodes[1]) >= 25);
}

#[test]
fn a_flood_of_old_proofs_against_one_leader_does_not_hide_another_leader() {
    let leaders = vec![key(2).public(), key(0).public()];
    let mut net = with_long_history(ValidatorFile { leaders, ..file([1; 4]) });
    (0..200).for_each(|nth| deliver_proof(&mut net, 2, 1, 2 * nth));
    deliver_proof(&mut net, 2, 1, 1);
    assert!(reported(&net.nodes[1], 1));
}

#[test]
fn forged_old_proofs_do_not_use_up_the_budget_for_true_ones() {
    let mut net = with_long_history(file([1; 20]));
    let (cluster, rule) = (net.cluster.id(), net.cluster.settings().coding);
    for slot in 1..200 {
        for version in [b"a", b"b"] {
            let set = Shredder::new(cluster, key(2), rule, Slot(slot), None).next_set(version);
            net.inject(
                3 + slot as usize % 17,
                1,
                Body::Shred(Route::Evidence, set.shred(0).into()),
            );
        }
    }
    deliver_proof(&mut net, 2, 1, 0);
    assert!(reported(&net.nodes[1], 0) && proof_count(&net.nodes[1]) == 1);
}

#[test]
fn a_listed_leader_that_signs_the_gaps_twice_gets_only_true_proofs_against_itself() {
    let schedule = kestrel_protocol::ScheduleKind::Consensus;
    let mut net = launch(ValidatorFile { schedule, ..file([1; 4]) });
    (0..4).for_each(|node| open_at(&mut net, node, 1 << 16, 0));
    let block = publish(&mut net, 0, 1 << 16, None, 1000);
    (0..4).for_each(|node| net.set_root(node, block));
    // Slot 0 is live at a node until its first root is in place.
    net.run(100);
    for never_opened in 0..600 {
        deliver_proof(&mut net, 0, 1, never_opened);
        net.run(100);
    }
    for proofs in net.nodes.iter().map(|node| node.disk.recovered().proofs) {
        assert!(proofs.len() == 600 && proofs.iter().all(|it| it.1 == key(0).public()));
    }
}

#[test]
fn a_proof_is_taken_for_a_slot_that_is_live_was_opened_or_has_a_block() {
    let schedule = kestrel_protocol::ScheduleKind::Consensus;
    let mut net = launch(ValidatorFile { schedule, ..file([1; 4]) });
    let [rooted, opened, latest] = [1 << 16, 2 << 16, 3 << 16];
    (0..4).for_each(|node| open_at(&mut net, node, rooted, 0));
    let block = publish(&mut net, 0, rooted, None, 1000);
    net.set_root(1, block);
    net.run(1000);
    // A restart forgets which slots were opened.
    net.restart(1, net.nodes[1].disk.clone());
    [opened, latest].into_iter().for_each(|slot| open_at(&mut net, 1, slot, 0));
    net.run(20_000);
    for slot in [rooted, opened, latest + 1] {
        deliver_proof(&mut net, 0, 1, slot);
        net.run(100);
        assert!(reported(&net.nodes[1], slot), "{slot}");
    }
}

/// A fixed set is given an end. The disk of node 1 has a proof of slot 1, and a witness of each later one up to `last`.
fn an_ended_set(last: u64) -> Net {
    let mut net = Net::new(file([1; 4]));
    for slot in 1..=last {
        let leader = net.cluster.signer(Slot(slot)).copied();
        let leader = (0..4).find(|&it| Some(key(it).public()) == leader).unwrap();
        let [one, other] =
            [b"a", b"b"].map(|it| Shred::from(sign(&net, leader, slot, None, it)[0].shred(0)));
        let write = match slot {
            1 => Write::Proof(EquivocationProof::new(one, other).unwrap()),
            _ => Write::Witness(Witness::Shred(one)),
        };
        net.nodes[1].disk.apply(write).unwrap();
    }
    net.nodes[1].disk.apply(Write::Sync).unwrap();
    net.cluster = Cluster::new(ending(9999, file([1; 4]))).unwrap().into();
    net
}

/// Whether that node then notes who led each of those slots.
fn notes_leaders_of_an_ended_set(last: u64) -> bool {
    notes_leaders_after_a_restart(&mut an_ended_set(last), last)
}

fn notes_leaders_after_a_restart(net: &mut Net, last: u64) -> bool {
    net.restart(1, net.nodes[1].disk.clone());
    net.run(5000);
    (1..=last)
        .map(Slot)
        .all(|it| net.nodes[1].disk.noted_leader(it).as_ref() == net.cluster.signer(it))
}

// Bug 1302.
#[test]
fn the_leaders_of_proofs_and_witnesses_are_noted_once_a_fixed_set_has_an_end() {
    assert!(notes_leaders_of_an_ended_set(100));
}

// Bug 1394.
#[test]
fn the_leaders_of_older_witnesses_are_noted_as_soon() {
    assert!(notes_leaders_of_an_ended_set(1200));
}

// Bug 1394.
#[test]
fn an_ended_set_is_forgotten_only_once_the_leaders_of_its_witnesses_are_noted() {
    let mut net = an_ended_set(3000);
    let members = &net.cluster.epochs()[0].spec().validators[..1];
    let epochs = (10_000..=10_100).map(|it| EpochSpec::new(Slot(it)..=Slot(it), members.into()));
    let sets = sign(&net, 0, 10_100, None, b"a");
    let block = id_of(&sets);
    let info = BlockInfo { block, parent: None, len: 1, signer: key(0).public() };
    let rooting = [
        Write::Set(sets[0].set()),
        Write::Block(info, vec![block.id.into()], None),
        Write::Root(vec![block]),
    ];
    for write in epochs.map(Write::Epoch).chain(rooting) {
        net.nodes[1].disk.apply(write).unwrap();
    }
    net.nodes.iter_mut().for_each(|it| it.paused = true);
    net.run_to_slot(10_101);
    assert!(notes_leaders_after_a_restart(&mut net, 3000));
    assert!(net.nodes[1].protocol.cluster().has_forgotten(Slot(0)));
}
