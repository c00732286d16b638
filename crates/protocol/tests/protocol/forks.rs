use kestrel_protocol::{Body, Counter, Event, RelayMapId, RootError, RootStatus, Route, Write};
use kestrel_shred::{BlockRef, Slot, VerifiedShred};

use crate::net::{Net, bytes, id_of};
use crate::traffic::wave_shred;

/// Two forks from `base`: the even slots, and the odd ones.
fn forked() -> (Net, BlockRef, [BlockRef; 2], [BlockRef; 2]) {
    let mut net = Net::of(3);
    let base = net.publish(0, None, b"base");
    let odd = net.publish(1, Some(base), b"odd");
    let even = net.publish(2, Some(base), b"even");
    let odd = [odd, net.publish(3, Some(odd), b"odd")];
    let even = [even, net.publish(4, Some(even), b"even")];
    net.run(400);
    (net, base, odd, even)
}

fn set_root(net: &mut Net, block: BlockRef) -> Result<RootStatus, RootError> {
    net.with(1, |protocol, now| protocol.set_root(now, block))
}

fn held(net: &Net) -> Vec<BlockRef> {
    net.nodes[1].disk.blocks.keys().copied().collect()
}

#[test]
fn losers_are_dropped_only_once_the_new_root_is_durable() {
    let (mut net, base, odd, even) = forked();
    net.nodes[1].stalled = Some(Vec::new());
    assert_eq!(set_root(&mut net, even[0]), Ok(RootStatus::Writing));
    net.run(1000);
    assert_eq!(net.nodes[1].stalled.as_ref().unwrap().len(), 1);
    assert_eq!(net.nodes[1].protocol.forks().count(), 5);

    net.unstall(1);
    assert_eq!(held(&net), [base, even[0], even[1]]);
    assert!(odd.iter().all(|&block| net.nodes[1].saw(&Event::Pruned(block))));
    assert!(net.nodes[1].saw(&Event::Rooted(base)) && net.nodes[1].saw(&Event::Rooted(even[0])));
}

// Bug 383.
#[test]
fn the_losers_of_a_root_are_pruned_in_one_write_however_slow_the_disk() {
    let (mut net, _, odd, even) = forked();
    net.nodes[1].stalled = Some(Vec::new());
    set_root(&mut net, even[0]).unwrap();
    let root = net.nodes[1].stalled.as_mut().unwrap().remove(0);
    net.with(1, |protocol, now| protocol.handle_write_result(now, root, Ok(())));
    net.run(50);
    let has_both = |it: &Write| matches!(it, Write::Drop(losers) if losers.len() == 2);
    assert!(net.nodes[1].stalled.iter().flatten().any(has_both));
    net.unstall(1);
    net.run(300);
    let pruned = |net: &Net| odd.map(|block| net.nodes[1].saw(&Event::Pruned(block)));
    assert_eq!(pruned(&net), [true, true]);
}

#[test]
fn a_root_that_goes_back_or_leaves_the_chain_is_refused() {
    let (mut net, base, odd, even) = forked();
    net.nodes[1].stalled = Some(Vec::new());
    set_root(&mut net, even[0]).unwrap();
    for durable in [false, true] {
        assert_eq!(set_root(&mut net, odd[1]), Err(RootError::OffChain(odd[1])));
        let earlier = BlockRef::made_up(base.slot, 1);
        assert!(matches!(set_root(&mut net, earlier), Err(RootError::Backwards { .. })));
        let status = if durable { RootStatus::Rooted } else { RootStatus::Writing };
        assert_eq!(set_root(&mut net, base), Ok(status), "an ancestor of the root is final too");
        if !durable {
            net.unstall(1);
        }
    }
    assert_eq!(set_root(&mut net, even[0]), Ok(RootStatus::Rooted));
    let misnamed = BlockRef { slot: Slot(6), ..base };
    assert_eq!(set_root(&mut net, misnamed), Err(RootError::WrongSlot(misnamed)));
    let node = &net.nodes[1].protocol;
    assert_eq!((node.root(), node.readiness(net.now)), (Some(even[0]), Ok(())), "nothing changed");
    let future = BlockRef::made_up(Slot(1000), 1);
    assert_eq!(set_root(&mut net, future), Err(RootError::Future(Slot(1000))));
}

#[test]
fn a_root_that_turns_out_to_be_off_the_chain_is_refused_once_fetched() {
    let mut net = Net::of(3);
    let kept = net.publish(0, None, b"kept");
    net.run(300);
    net.set_root(1, kept);
    net.nodes[1].linked = false;
    let rival = net.publish(1, None, b"rival");
    net.run(6000);
    net.nodes[1].linked = true;
    assert_eq!(set_root(&mut net, rival), Ok(RootStatus::Fetching));
    net.run(1000);
    assert!(net.nodes[1].saw(&Event::RootRefused(rival)));
    assert_eq!(net.nodes[1].protocol.root(), Some(kept));
}

#[test]
fn a_crash_between_rooting_and_pruning_is_made_good_at_the_next_start() {
    let (mut net, base, odd, even) = forked();
    let before = net.nodes[1].disk.blocks.clone();
    set_root(&mut net, odd[0]).unwrap();
    let mut disk = net.nodes[1].disk.clone();
    disk.blocks = before;
    net.restart(1, disk);
    net.run(10);
    assert_eq!(held(&net), [base, odd[0], odd[1]]);
    assert!(net.nodes[1].saw(&Event::Pruned(even[1])));
}

#[test]
fn a_block_that_the_root_passes_before_it_arrives_is_reported_missing_and_not_kept() {
    let mut net = Net::of(3);
    let base = net.publish(0, None, b"base");
    let slow = net.shred(1, Some(base), &bytes(300_000, 1));
    let root = net.publish(2, Some(base), b"root");
    net.run(300);
    let mut shreds = slow.iter().flat_map(|set| set.shreds());
    let arrive = |net: &mut Net, shred: VerifiedShred| {
        net.inject(0, 1, Body::Shred(Route::Tree(RelayMapId::DEFAULT), shred.into()));
    };
    shreds.by_ref().take(300).for_each(|shred| arrive(&mut net, shred));
    net.set_root(1, root);
    shreds.for_each(|shred| arrive(&mut net, shred));
    net.run(3000);
    assert_eq!(held(&net), [base, root]);
    assert!(net.nodes[1].saw(&Event::Missing(Slot(1))));
    assert_eq!(net.nodes[1].completed(id_of(&slow)), None);
}

#[test]
fn a_block_is_connected_only_after_its_ancestors() {
    let mut net = Net::of(4);
    net.nodes[1].linked = false;
    net.meddler = Box::new(|_, to, body| match wave_shred(&body) {
        Some(place) if to == 1 && place.slot == Slot(0) => None,
        _ => Some(body),
    });
    let parent = net.publish(0, None, &bytes(50_000, 0));
    net.run(300);
    net.nodes[1].linked = true;
    let child = net.publish(1, Some(parent), &bytes(50_000, 1));
    net.run(300);
    assert!(net.nodes[1].completed(child).is_some() && !net.nodes[1].saw(&Event::Connected(child)));
    net.run(2000);
    let connected = net.nodes[1].events.iter().filter(|(_, e)| matches!(e, Event::Connected(_)));
    assert!(connected.map(|(_, event)| event).eq(&[parent, child].map(Event::Connected)));
}

#[test]
fn a_restart_just_after_rooting_still_accounts_for_the_skipped_slots() {
    let mut net = Net::of(3);
    let first = net.publish(0, None, b"first");
    let root = net.publish(2, Some(first), b"second");
    net.run(300);
    net.set_root(1, root);
    net.restart(1, net.nodes[1].disk.clone());
    net.run(3000);
    let missing = [0, 1, 2].map(|slot| net.nodes[1].saw(&Event::Missing(Slot(slot))));
    assert_eq!(missing, [false, true, false]);
}

#[test]
fn a_restart_that_could_read_only_the_end_of_the_chain_calls_no_rooted_slot_missing() {
    let mut net = Net::of(3);
    let chain = net.chain(0..4, 100);
    net.run(300);
    net.set_root(1, chain[3]);
    let disk = net.nodes[1].disk.clone();
    let mut recovered = disk.recovered();
    recovered.recently_rooted.drain(..3);
    net.nodes[1] = net.boot_from(1, recovered, disk);
    net.run(4000);
    let missing = [0, 1, 2, 3, 4].map(|slot| net.nodes[1].saw(&Event::Missing(Slot(slot))));
    assert_eq!(missing, [false, false, false, false, true]);
}

#[test]
fn damage_that_is_reported_just_after_its_block_was_pruned_is_ignored() {
    let (mut net, _, odd, even) = forked();
    (0..3).for_each(|node| net.set_root(node, even[1]));
    net.run(30_000);
    let asked = net.nodes[1].count(Counter::RepairRequests);
    net.with(1, |protocol, now| protocol.handle_damage(now, odd[0]));
    net.run(1000);
    assert_eq!(net.nodes[1].count(Counter::RepairRequests), asked);
}

#[test]
fn a_version_that_loses_its_shared_sets_to_a_prune_is_no_disk_fault() {
    let (mut net, _, odd, even) = forked();
    let data = bytes(200_000, 1);
    net.publish(5, Some(odd[1]), &data);
    net.run(300);
    let twin = net.shred(5, Some(odd[1]), &data[..150_000]);
    net.set_root(1, even[0]);
    net.run(100);
    net.with(1, |protocol, now| protocol.fetch(now, id_of(&twin)));
    net.nodes[0].disk.sets.insert(twin[1].header().id(), twin[1].set());
    net.run(3000);
    assert!(!net.nodes[1].saw(&Event::DiskFault));
    assert!(net.nodes[1].completed(id_of(&twin)).is_some());
}

/// Damage to a second version makes the node forget the slot, and so fetch the first one twice.
#[test]
fn a_rooted_block_that_is_fetched_again_twice_is_not_pruned() {
    let mut net = Net::of(4);
    let data = bytes(50_000, 1);
    let rooted = net.publish(0, None, &data);
    net.run(500);
    let other = net.shred(0, None, b"other");
    net.with(1, |protocol, now| protocol.fetch(now, id_of(&other)));
    for node in [0, 2, 3] {
        net.nodes[node].disk.sets.insert(other[0].header().id(), other[0].set());
    }
    net.run(3000);
    assert_eq!(net.nodes[1].protocol.forks().count(), 2);

    net.nodes[1].stalled = Some(Vec::new());
    net.with(1, |protocol, now| protocol.handle_damage(now, rooted));
    net.run(300);
    net.set_root(1, rooted);
    net.with(1, |protocol, now| protocol.handle_damage(now, id_of(&other)));
    net.run(300);
    net.unstall(1);
    net.run(1000);
    assert_eq!(net.nodes[1].protocol.root(), Some(rooted));
    assert!(!net.nodes[1].saw(&Event::Pruned(rooted)), "the protocol pruned its own root");
    assert_eq!(held(&net), [rooted]);
    assert_eq!(net.nodes[1].disk.read(rooted).unwrap(), data);
}

#[test]
fn a_slot_that_the_root_skips_is_reported_missing_once_and_before_the_root() {
    let mut net = Net::of(3);
    let first = net.publish(0, None, b"first");
    let root = net.publish(2, Some(first), b"skips slot 1");
    net.run(300);
    net.set_root(1, root);
    net.run(5000);
    let wanted = [Event::Missing(Slot(1)), Event::Rooted(root)];
    let events = net.nodes[1].events.iter().map(|(_, event)| event);
    assert!(events.filter(|event| wanted.contains(event)).eq(&wanted));
}

#[test]
fn a_root_that_was_signed_early_does_not_make_a_running_slot_missing() {
    let mut net = Net::of(3);
    net.run_to_slot(1);
    let sets = net.shred(3, None, b"two slots early");
    for index in 0..8 {
        net.inject(
            0,
            1,
            Body::Shred(Route::Tree(RelayMapId::DEFAULT), sets[0].shred(index).into()),
        );
    }
    net.set_root(1, id_of(&sets));
    assert!(net.nodes[1].saw(&Event::Rooted(id_of(&sets))));
    assert!(net.nodes[1].saw(&Event::Missing(Slot(0))));
    assert!(!net.nodes[1].saw(&Event::Missing(Slot(1))));
    net.run(4000);
    assert!((1..3).all(|slot| net.nodes[1].saw(&Event::Missing(Slot(slot)))));
}

#[test]
fn an_ancestor_of_the_loser_of_two_pending_roots_is_rooted_or_refused() {
    let mut net = Net::of(3);
    let base = net.publish(0, None, b"base");
    net.run(400);
    // The winner is not held until the others have been named, and `base` is being written till then.
    net.nodes[1].stalled = Some(Vec::new());
    let winner = net.publish(1, Some(base), b"winner");
    net.run(300);
    set_root(&mut net, base).unwrap();
    let held_up = net.nodes[1].stalled.take();
    let ancestor = net.publish(3, Some(base), b"ancestor");
    let loser = net.publish(4, Some(ancestor), b"loser");
    net.run(300);
    assert_eq!(set_root(&mut net, winner), Ok(RootStatus::Fetching));
    assert_eq!(set_root(&mut net, loser), Ok(RootStatus::Writing));
    assert_eq!(set_root(&mut net, ancestor), Ok(RootStatus::Writing));
    net.nodes[1].stalled = held_up;
    net.unstall(1);
    net.run(1000);
    assert_eq!(net.nodes[1].protocol.root(), Some(winner));
    assert!([loser, ancestor].iter().all(|&it| net.nodes[1].saw(&Event::RootRefused(it))));
}
