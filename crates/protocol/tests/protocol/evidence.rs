//! Whether evidence is kept, compared and passed on depends on its signer, and not on what its slot is doing (E1 to E4).

use kestrel_protocol::{
    BlockInfo, Body, EpochSpec, Event, FeedPolicy, Message, Route, ScheduleKind, Shown,
    StoreReader, ValidatorFile, Write,
};
use kestrel_shred::{CodedSet, CodingRule, EquivocationProof, Lanes, SignedHeader, Slot, Witness};

use crate::consensus_slots::{launch, open_at, sign};
use crate::followers::{follower, name_upstreams};
use crate::net::*;

const HOSTILE: usize = 0;
const HONEST: [usize; 3] = [1, 2, 3];

/// Four nodes with sets of 2 kB. The hostile one sends only what a test has it send. If leaders are `listed`, it leads
/// the odd slots of one lane, or keeps the first of several.
fn cluster(schedule: ScheduleKind, listed: bool, lanes: u16) -> Net {
    let leaders = if lanes == 1 { vec![1, HOSTILE] } else { vec![0, 1, 2, 3] };
    let leaders = leaders.into_iter().filter(|_| listed).map(|it| key(it).public()).collect();
    let mut file = ValidatorFile { schedule, leaders, ..file([1; 4]) };
    file.slots_per_leader = (lanes == 1 || !listed).into();
    file.lanes = Lanes::new(lanes.into()).unwrap();
    file.protocol.coding = CodingRule::new(2, 2).unwrap();
    let mut net = launch(file);
    (net.nodes[HOSTILE].linked, net.nodes[HOSTILE].paused) = (false, true);
    net
}

/// Two versions with so many `sets`, of which the first `shared` are the same.
fn versions(net: &Net, place: u64, sets: [usize; 2], shared: usize) -> [Vec<CodedSet>; 2] {
    let set_bytes = net.cluster.settings().coding.set_bytes();
    [0, 1].map(|version| {
        let mut block = vec![1 + version as u8; sets[version] * set_bytes - 1];
        block[..shared * set_bytes].fill(0);
        sign(net, HOSTILE, place, None, &block)
    })
}

fn send(net: &mut Net, node: usize, route: Route, set: &CodedSet) {
    for shred in set.shreds().take(set.header().shape.data()) {
        net.inject(HOSTILE, node, Body::Shred(route, shred.into()));
    }
}

fn send_proof(net: &mut Net, node: usize, signer: usize, place: u64) {
    for block in [b"a", b"b"] {
        let sets = sign(net, signer, place, None, block);
        send(net, node, Route::Evidence, &sets[0]);
    }
}

fn proofs(net: &mut Net, place: u64) -> [Option<EquivocationProof>; 3] {
    HONEST.map(|node| net.nodes[node].disk.proof_against(Slot(place), key(HOSTILE).public()))
}

/// Whether every honest node has a true proof, with a header and a shred of each version.
fn is_proved(net: &mut Net, versions: &[Vec<CodedSet>; 2]) -> bool {
    let has_half = |proof: &EquivocationProof, sets: &[CodedSet]| {
        let has = |header: &SignedHeader| sets.iter().any(|set| set.header().id() == header.id());
        proof.halves().iter().any(|it| has(it.header()) && has(it.shred().signed_header()))
    };
    proofs(net, versions[0][0].header().slot.0).into_iter().all(|proof| {
        proof.is_some_and(|proof| {
            proof.verify(net.cluster.id(), &key(HOSTILE).public()).is_ok()
                && versions.iter().all(|sets| has_half(&proof, sets))
        })
    })
}

fn link(net: &mut Net, linked: bool) {
    HONEST.into_iter().for_each(|node| net.nodes[node].linked = linked);
}

/// Every node takes set 0 of one version and set 2 of another, and is shown the rest of the first much later.
fn is_set_beyond_a_gap_proved(sets: usize) -> bool {
    let mut net = cluster(ScheduleKind::Clock, true, 1);
    let versions = versions(&net, 1, [sets, 4], 0);
    net.run_to_slot(1);
    for set in [&versions[0][0], &versions[1][2]] {
        HONEST.into_iter().for_each(|node| send(&mut net, node, Route::LATER_WAVE, set));
    }
    net.run(20_000);
    versions[0][1..].iter().for_each(|set| send(&mut net, 1, Route::Evidence, set));
    net.run(5000);
    is_proved(&mut net, &versions)
}

// Bugs 767 and 768.
#[test]
fn a_set_beyond_a_gap_keeps_a_shred_of_its_own_version() {
    assert_eq!([2, 4].map(is_set_beyond_a_gap_proved), [true; 2]);
}

// Bug 769.
#[test]
fn a_node_that_was_away_takes_the_proof_of_a_stopped_lane() {
    for listed in [true, false] {
        let mut net = cluster(ScheduleKind::Consensus, listed, 4);
        let versions = versions(&net, 100, [1, 1], 0);
        net.nodes[3].linked = false;
        open_at(&mut net, 1, 100, HOSTILE);
        versions.iter().for_each(|sets| send(&mut net, 1, Route::LATER_WAVE, &sets[0]));
        net.run(10_000);
        net.restart(3, net.nodes[3].disk.clone());
        open_at(&mut net, 3, 400, HOSTILE);
        net.run(10_000);
        assert!(is_proved(&mut net, &versions));
    }
}

// Bug 770.
#[test]
fn forks_that_no_root_decides_meet_after_a_partition() {
    let mut net = cluster(ScheduleKind::Clock, true, 4);
    let (versions, later) = (versions(&net, 4, [1, 1], 0), sign(&net, HOSTILE, 8, None, b"tip"));
    net.run_to_slot(8);
    link(&mut net, false);
    for node in HONEST {
        send(&mut net, node, Route::LATER_WAVE, &versions[node % 2][0]);
        send(&mut net, node, Route::LATER_WAVE, &later[0]);
    }
    net.run(10_000);
    link(&mut net, true);
    net.run(60_000);
    assert!(is_proved(&mut net, &versions));
}

// Bug 3152.
#[test]
fn silent_keys_without_stake_hide_no_two_completed_versions() {
    let stakes = (0..200).map(|node| [1, 33, 33, 33].get(node).map_or(0, |&it| it));
    let mut net = Net::new(ValidatorFile { slot_ms: 50, ..file(stakes) });
    for (nth, node) in net.nodes.iter_mut().enumerate() {
        (node.linked, node.paused) = (HONEST.contains(&nth), !HONEST.contains(&nth));
    }
    // A poll would show only the last of them.
    net.run_to_slot(20);
    let slots = Vec::from_iter((1..=20).map(|slot| {
        let versions = versions(&net, slot, [1, 1], 0);
        for node in HONEST {
            send(&mut net, node, Route::Push, &versions[node % 2][0]);
        }
        versions
    }));
    net.run(1000);
    assert_eq!(slots.iter().filter(|it| is_proved(&mut net, it)).count(), slots.len());
}

#[test]
fn a_witness_that_cannot_be_read_while_its_slot_is_rooted_is_compared_later() {
    let mut net = cluster(ScheduleKind::Clock, true, 1);
    let versions = versions(&net, 1, [1, 2], 0);
    net.run_to_slot(1);
    net.nodes[1].linked = false;
    send(&mut net, 1, Route::LATER_WAVE, &versions[1][0]);
    net.run(2000);
    net.restart(1, net.nodes[1].disk.clone());
    (net.nodes[1].linked, net.nodes[1].disk.are_witnesses_unreadable) = (true, true);
    send(&mut net, 2, Route::LATER_WAVE, &versions[0][0]);
    net.set_root(1, id_of(&versions[0]));
    net.run(30_000);
    assert_eq!(net.nodes[1].protocol.root(), Some(id_of(&versions[0])));
    assert!(!is_proved(&mut net, &versions));
    net.nodes[1].disk.are_witnesses_unreadable = false;
    net.run(5000);
    assert!(is_proved(&mut net, &versions));
}

// Bug 3500.
#[test]
fn a_version_that_a_node_has_completed_before_its_start_meets_the_rooted_one() {
    let mut net = cluster(ScheduleKind::Clock, true, 1);
    let versions = versions(&net, 1, [1, 1], 0);
    net.run_to_slot(1);
    net.nodes[3].linked = false;
    net.with(3, |protocol, _| protocol.await_start());
    for (node, version) in [(1, 0), (2, 0), (3, 1)] {
        send(&mut net, node, Route::Push, &versions[version][0]);
    }
    net.run_to_slot(2);
    let start = sign(&net, 1, 2, Some(id_of(&versions[0])), b"start");
    HONEST.into_iter().for_each(|node| send(&mut net, node, Route::Push, &start[0]));
    (1..=2).for_each(|node| net.set_root(node, id_of(&start)));
    net.with(3, |protocol, now| protocol.start_from(now, id_of(&start))).unwrap();
    net.run(30_000);
    assert!(net.nodes[3].disk.holds(id_of(&versions[1])) && !is_proved(&mut net, &versions));
    net.nodes[3].linked = true;
    net.run(5000);
    assert!(is_proved(&mut net, &versions));
}

// Bug 3503.
#[test]
fn a_version_that_only_a_follower_has_meets_one_that_its_upstream_lacks() {
    for tiers in [1, 2] {
        let mut net = cluster(ScheduleKind::Clock, true, 1);
        net.nodes[1].protocol.set_feed_policy(FeedPolicy { keys: <_>::default(), anyone_up_to: 1 });
        let last = (0..tiers).fold(1, |upstream, _| follower(&mut net, &[upstream]));
        let versions = versions(&net, 1, [1, 1], 0);
        net.run(60_000);
        // Each has completed its version long ago.
        for (node, sets) in [(2, &versions[0]), (last, &versions[1])] {
            let end = Witness::Shred(sets[0].shred(0).into());
            let mut disk = net.nodes[node].disk.clone();
            disk.apply(Write::Witness(end)).and_then(|()| disk.apply(Write::Sync)).unwrap();
            net.restart(node, disk);
        }
        name_upstreams(&mut net, last, &[if tiers == 1 { 1 } else { last - 1 }]);
        net.run(30_000);
        assert!(is_proved(&mut net, &versions), "{tiers} tiers");
    }
}

// Bug 3505.
#[test]
fn a_proof_passes_between_two_nodes_without_stake_while_the_others_keep_none() {
    let mut net = Net::new(file([1, 0, 0, 0]));
    let versions = versions(&net, 1, [1, 1], 0);
    net.nodes.iter_mut().for_each(|it| it.linked = false);
    net.run_to_slot(1);
    versions.iter().for_each(|sets| send(&mut net, 1, Route::Push, &sets[0]));
    net.run(60_000);
    link(&mut net, true);
    net.run(30_000);
    assert!(is_proved(&mut net, &versions));
}

// Bug 771.
#[test]
fn versions_that_come_late_or_early_by_any_route_are_proved() {
    for (place, route) in [1, 1001].into_iter().flat_map(|it| ROUTES.map(|route| (it, route))) {
        let mut net = cluster(ScheduleKind::Clock, true, 1);
        let versions = versions(&net, place, [1, 1], 0);
        for sets in &versions {
            net.run(30_000);
            send(&mut net, 1, route, &sets[0]);
        }
        net.run(5000);
        assert!(is_proved(&mut net, &versions), "slot {place} by {route:?}");
    }
}

#[test]
fn a_key_has_few_witnesses_kept_in_slots_that_it_has_not_led_and_spends_no_other_keys_ration() {
    let mut net = cluster(ScheduleKind::Consensus, false, 1);
    for slot in 100..1100 {
        let sets = sign(&net, 2, slot, None, b"made up");
        send(&mut net, 1, Route::LATER_WAVE, &sets[0]);
        net.run(100);
    }
    assert_eq!(net.nodes[1].disk.recovered().witnessed.len(), 256);
    let versions = versions(&net, 5000, [1, 1], 0);
    versions.iter().for_each(|sets| send(&mut net, 1, Route::LATER_WAVE, &sets[0]));
    net.run(5000);
    assert!(is_proved(&mut net, &versions));
}

#[test]
fn shreds_that_outrun_their_openings_do_not_use_up_their_leaders_ration() {
    let mut net = cluster(ScheduleKind::Consensus, false, 1);
    for slot in 1..1500 {
        let sets = sign(&net, HOSTILE, slot, None, b"early");
        send(&mut net, 1, Route::LATER_WAVE, &sets[0]);
        assert_eq!(net.nodes[1].disk.witnesses(Slot(slot)).len(), 1, "slot {slot}");
        open_at(&mut net, 1, slot, HOSTILE);
    }
}

#[test]
fn late_copies_of_a_rooted_block_leave_no_witness() {
    let mut net = cluster(ScheduleKind::Clock, true, 1);
    let block = net.publish(2, None, &[1; 5000]);
    net.run(1000);
    net.set_root(2, block);
    net.run(30_000);
    net.shred(2, None, &[1; 5000]).iter().for_each(|it| send(&mut net, 2, Route::LATER_WAVE, it));
    assert_eq!(net.nodes[2].disk.witnesses(Slot(2)), []);
}

// Bug 733.
#[test]
fn a_key_cannot_have_endless_proofs_kept_or_hide_another_proof_behind_them() {
    let mut net = cluster(ScheduleKind::Consensus, false, 1);
    link(&mut net, false);
    for nth in 1..1300 {
        HONEST.into_iter().for_each(|it| send_proof(&mut net, it, 2, (nth << 20) + it as u64));
        net.run(110);
    }
    net.run(10_000);
    send_proof(&mut net, 1, HOSTILE, 5);
    link(&mut net, true);
    net.run(120_000);
    assert!(proofs(&mut net, 5).iter().all(Option::is_some));
    assert_eq!(HONEST.map(|node| net.nodes[node].disk.recovered().proofs.len()), [1025; 3]);

    // A slot that the key has led is no part of the bound.
    open_at(&mut net, 1, 7, 2);
    net.restart(1, net.nodes[1].disk.clone());
    send_proof(&mut net, 1, 2, 7);
    assert!(net.nodes[1].when(|it| matches!(it, Event::Equivocation(_))).is_some());
}

#[test]
fn two_versions_that_outrun_the_opening_under_another_leader_leave_no_proof() {
    let mut net = cluster(ScheduleKind::Consensus, false, 1);
    for sets in versions(&net, 3, [1, 1], 0) {
        send(&mut net, 1, Route::LATER_WAVE, &sets[0]);
    }
    net.run(3000);
    open_at(&mut net, 1, 3, 2);
    net.run(10_000);
    assert_eq!(proofs(&mut net, 3), [None, None, None]);
}

/// A node whose engine has stalled is sent large blocks up to slot `end`, and among them two versions of slot 20.
fn stall_until(end: u64) -> (Net, [Vec<CodedSet>; 2]) {
    stall(10, end)
}

/// The same, if the blocks before those versions end at slot `gap`. Each has 62 sets.
fn stall(gap: u64, end: u64) -> (Net, [Vec<CodedSet>; 2]) {
    let (schedule, leaders) = (ScheduleKind::Consensus, Vec::new());
    let mut file = ValidatorFile { schedule, leaders, max_block_bytes: 200_000, ..file([1; 4]) };
    file.protocol.coding = CodingRule::new(2, 2).unwrap();
    let mut net = launch(file);
    let send_blocks = |net: &mut Net, slots: std::ops::Range<u64>| {
        for slot in slots {
            let [sets, _] = versions(net, slot, [62, 1], 0);
            sets.iter().for_each(|set| send(net, 1, Route::LATER_WAVE, set));
        }
    };
    send_blocks(&mut net, 1..gap);
    let versions = versions(&net, 20, [3, 3], 2);
    versions.iter().flatten().for_each(|set| send(&mut net, 1, Route::LATER_WAVE, set));
    send_blocks(&mut net, 21..end);
    (net, versions)
}

// Bug 931.
#[test]
fn large_blocks_that_outrun_their_openings_keep_out_no_version_of_a_later_slot() {
    for end in [60, 300] {
        let (mut net, versions) = stall_until(end);
        open_at(&mut net, 1, 20, HOSTILE);
        net.run(5000);
        assert!(is_proved(&mut net, &versions), "after {end} slots");
    }
}

// Bug 931.
#[test]
fn a_restart_during_a_long_stall_keeps_two_versions_that_have_come_beyond_the_ration() {
    for blocks_before in [4, 5, 15] {
        let (mut net, versions) = stall(1 + blocks_before, 60);
        net.run(2000);
        net.restart(1, net.nodes[1].disk.clone());
        open_at(&mut net, 1, 20, HOSTILE);
        net.run(5000);
        assert!(is_proved(&mut net, &versions), "after {blocks_before} blocks");
    }
}

// Bug 931.
#[test]
fn a_restart_during_a_long_stall_keeps_a_lone_version_within_the_ration_of_256_sets() {
    for (blocks_before, is_within) in [(4, true), (5, false)] {
        let (mut net, _) = stall(1 + blocks_before, 21);
        let versions = versions(&net, 30, [1, 1], 0);
        send(&mut net, 1, Route::LATER_WAVE, &versions[0][0]);
        net.run(2000);
        net.restart(1, net.nodes[1].disk.clone());
        // What has been forgotten was never used, and is like a lost packet.
        assert!(net.nodes[1].when(|it| matches!(it, Event::Complete { .. })).is_none());
        open_at(&mut net, 1, 30, HOSTILE);
        send(&mut net, 1, Route::LATER_WAVE, &versions[1][0]);
        net.run(5000);
        assert_eq!(is_proved(&mut net, &versions), is_within, "after {blocks_before} blocks");
        send(&mut net, 1, Route::LATER_WAVE, &versions[0][0]);
        net.run(5000);
        assert!(is_proved(&mut net, &versions));
    }
}

#[test]
fn a_key_has_few_conflicting_sets_kept_beyond_its_ration() {
    let mut net = Net::until(0, 4);
    for slot in 100..1100 {
        let versions = versions(&net, slot, [1, 1], 0);
        versions.iter().for_each(|sets| send(&mut net, 1, Route::LATER_WAVE, &sets[0]));
    }
    assert_eq!(net.nodes[1].disk.recovered().witnessed.len(), 128 + 256);
}

// Bug 931.
#[test]
fn a_version_that_has_waited_is_compared_if_its_slot_is_rooted_without_an_opening() {
    let (mut net, versions) = stall_until(120);
    open_at(&mut net, 2, 20, HOSTILE);
    net.nodes[1].linked = false;
    versions[0].iter().for_each(|set| send(&mut net, 2, Route::LATER_WAVE, set));
    net.run(20_000);
    net.nodes[1].linked = true;
    net.set_root(1, versions[0][2].header().block().unwrap());
    net.run(20_000);
    assert!(net.nodes[1].disk.recovered().root().is_some());
    assert!(is_proved(&mut net, &versions));
}

// Bug 932.
#[test]
fn proofs_of_future_slots_keep_no_recent_one_from_being_offered() {
    let mut net = cluster(ScheduleKind::Clock, true, 1);
    net.nodes[3].linked = false;
    for nth in 1..500 {
        send_proof(&mut net, 1, HOSTILE, (nth << 20) + 1);
        net.run(110);
    }
    send_proof(&mut net, 1, HOSTILE, 131);
    net.run(2000);
    net.nodes[3].linked = true;
    net.run(5000);
    assert!(proofs(&mut net, 131).iter().all(Option::is_some));
}

// Bug 936.
#[test]
fn a_proof_that_the_ration_has_put_off_is_made_again() {
    let mut net = cluster(ScheduleKind::Clock, true, 1);
    let (slots, mut tip) = ((1..400).step_by(2), None);
    for slot in slots.clone() {
        net.run_to_slot(slot);
        let sets = sign(&net, HOSTILE, slot, tip, b"rooted");
        send(&mut net, 1, Route::LATER_WAVE, &sets[0]);
        net.set_root(1, *tip.insert(id_of(&sets)));
    }
    net.run(30_000);
    for slot in slots {
        let sets = sign(&net, HOSTILE, slot, None, b"second");
        // The store's reader may overtake its writer.
        net.nodes[1].stalled = Some(Vec::new());
        send(&mut net, 1, Route::LATER_WAVE, &sets[0]);
        net.run(20);
        net.unstall(1);
    }
    net.run(30_000);
    assert_eq!(net.nodes[1].disk.recovered().proofs.len(), 200);
}

// Bug 881.
#[test]
fn a_proof_that_its_signer_has_given_two_shreds_of_one_version_is_replaced_by_a_better_one() {
    let mut net = cluster(ScheduleKind::Clock, true, 1);
    let versions = versions(&net, 1, [4, 4], 0);
    net.run_to_slot(1);
    let half = Shown::Half(Box::new(*versions[1][3].header()), versions[0][0].header().id());
    net.inject(HOSTILE, 1, Message::Shown(half).encode());
    for set in [&versions[0][0], &versions[0][3], &versions[1][3]] {
        send(&mut net, 1, Route::Evidence, set);
    }
    net.run(10_000);
    assert!(proofs(&mut net, 1).iter().all(Option::is_some));
    assert!(is_proved(&mut net, &versions), "both shreds are of one version");
}

// Bug 881.
#[test]
fn a_planted_proof_gives_way_after_a_restart_and_at_a_node_that_was_away_and_is_told_once() {
    let mut net = cluster(ScheduleKind::Clock, true, 1);
    let versions = versions(&net, 1, [4, 4], 0);
    net.run_to_slot(1);
    let half = Shown::Half(Box::new(*versions[1][3].header()), versions[0][0].header().id());
    net.inject(HOSTILE, 1, Message::Shown(half).encode());
    [0, 3].into_iter().for_each(|set| send(&mut net, 1, Route::Evidence, &versions[0][set]));
    net.run(30_000);
    assert!(proofs(&mut net, 1).iter().all(|it| it.as_ref().unwrap().is_weak()));
    HONEST.into_iter().for_each(|node| net.restart(node, net.nodes[node].disk.clone()));
    net.nodes[3].linked = false;
    net.run(10);
    send(&mut net, 2, Route::Evidence, &versions[1][3]);
    net.run(5000);
    net.nodes[3].linked = true;
    net.run(30_000);
    assert!(is_proved(&mut net, &versions));
    assert!(
        net.nodes.iter().all(|it| it.when(|it| matches!(it, Event::Equivocation(_))).is_none())
    );
}

/// Node 1 has rooted blocks of two sets in 400 hostile slots. Returns the first sets of other versions of those.
fn rivals_of_rooted_blocks() -> (Net, Vec<CodedSet>) {
    let (mut net, mut tip, mut rivals) = (cluster(ScheduleKind::Clock, true, 1), None, Vec::new());
    net.nodes[1].linked = false;
    for slot in (1..800).step_by(2) {
        net.run_to_slot(slot);
        let [sets, mut rival] = [1, 2].map(|it| sign(&net, HOSTILE, slot, tip, &[it; 3000]));
        sets.iter().for_each(|set| send(&mut net, 1, Route::LATER_WAVE, set));
        net.set_root(1, *tip.insert(id_of(&sets)));
        rivals.push(rival.remove(0));
    }
    net.run(30_000);
    (net, rivals)
}

// Bug 1071.
#[test]
fn a_shred_whose_comparison_hangs_is_kept_as_a_witness() {
    let (mut net, rivals) = rivals_of_rooted_blocks();
    net.nodes[1].unanswered = Some(Default::default());
    send(&mut net, 1, Route::LATER_WAVE, &rivals[0]);
    net.nodes[1].unanswered = None;
    net.run(3000);
    assert!(proofs(&mut net, 1)[0].is_some());
}

// Bug 1074.
#[test]
fn shreds_beyond_their_senders_budget_of_comparisons_are_compared_later() {
    let (mut net, rivals) = rivals_of_rooted_blocks();
    rivals.iter().for_each(|set| send(&mut net, 1, Route::LATER_WAVE, set));
    net.run(90_000);
    assert_eq!(net.nodes[1].disk.recovered().proofs.len(), rivals.len());
}

// Bug 1232.
#[test]
fn a_crash_just_after_a_burst_of_second_versions_loses_none() {
    let (mut net, rivals) = rivals_of_rooted_blocks();
    rivals.iter().for_each(|set| send(&mut net, 1, Route::LATER_WAVE, set));
    net.run(1500);
    net.restart(1, net.nodes[1].disk.clone());
    net.run(90_000);
    assert_eq!(net.nodes[1].disk.recovered().proofs.len(), rivals.len());
}

/// Node 1 is sent these sets, and for the next 3 s its store cannot reach their slots' blocks.
fn send_while_comparisons_hang(net: &mut Net, sets: &[CodedSet]) {
    net.nodes[1].unanswered = Some(Default::default());
    sets.iter().for_each(|set| send(net, 1, Route::LATER_WAVE, set));
    for _ in 0..6 {
        net.run(500);
        for query in net.nodes[1].unanswered.replace(Default::default()).unwrap() {
            if query.block_slot().is_none() {
                let answer = query.answer(&mut net.nodes[1].disk, &kestrel_protocol::Uncached);
                net.with(1, |protocol, now| protocol.handle_answer(now, answer));
            }
        }
    }
}

/// Node 1 ends just after such a burst of 400 second versions. Returns how many of them are on its disk.
fn end_while_comparisons_hang(is_clean: bool) -> usize {
    let (mut net, rivals) = rivals_of_rooted_blocks();
    send_while_comparisons_hang(&mut net, &rivals);
    let is_kept = |disk: &mut Disk, header: &SignedHeader| {
        disk.witnesses(header.slot).iter().any(|it| it.header().id() == header.id())
    };
    match is_clean {
        true => net.with(1, |protocol, _| protocol.save_evidence()),
        false => net.nodes[1].disk.lose_unsaved(),
    }
    rivals.iter().filter(|set| is_kept(&mut net.nodes[1].disk, set.header())).count()
}

// Bug 1232.
#[test]
fn a_stop_keeps_a_burst_of_second_versions_whose_comparisons_hang() {
    assert_eq!(end_while_comparisons_hang(true), 400);
}

// Bug 1393. The next test shows why the others wait in memory.
#[test]
fn a_crash_keeps_256_of_a_burst_of_second_versions_whose_comparisons_hang() {
    let kept = end_while_comparisons_hang(false);
    assert!(kept >= 256, "{kept} are kept");
}

// Bug 1393.
#[test]
fn replayed_history_leaves_a_bounded_number_of_witnesses_while_comparisons_hang() {
    let (mut net, _) = rivals_of_rooted_blocks();
    let mut tip = None;
    let replayed = Vec::from_iter((1..800).step_by(2).map(|slot| {
        let mut sets = sign(&net, HOSTILE, slot, tip, &[1; 3000]);
        tip = Some(id_of(&sets));
        sets.remove(0)
    }));
    assert_eq!(net.nodes[1].protocol.root(), tip);
    send_while_comparisons_hang(&mut net, &replayed);
    let kept = net.nodes[1].disk.recovered().witnessed.len();
    assert!(kept <= 260, "{kept} witnesses");
}

// Bug 1110.
#[test]
fn a_stop_saves_the_witnesses_and_proofs_that_wait_for_a_slow_disk() {
    let mut net = cluster(ScheduleKind::Clock, true, 1);
    net.run_to_slot(300);
    (net.nodes[1].linked, net.nodes[1].stalled) = (false, Some(Vec::new()));
    for slot in (1..100).step_by(2) {
        let sets = sign(&net, HOSTILE, slot, None, b"late");
        send(&mut net, 1, Route::LATER_WAVE, &sets[0]);
    }
    (101..120).step_by(2).for_each(|slot| send_proof(&mut net, 1, HOSTILE, slot));
    net.with(1, |protocol, _| protocol.save_evidence());
    let Node { stalled, disk, .. } = &mut net.nodes[1];
    stalled.take().unwrap().into_iter().for_each(|write| disk.apply(write).unwrap());
    assert!((1..100).step_by(2).all(|slot| disk.witnesses(Slot(slot)).len() == 1));
    assert_eq!(disk.recovered().proofs.len(), 10);
}

// Bug 882.
#[test]
fn a_leader_that_a_late_epoch_adds_is_convicted_by_what_came_before_a_restart() {
    const NEWCOMER: usize = 9;
    let mut net = Net::until(0, 4);
    for block in [b"a", b"b"] {
        let sets = sign(&net, NEWCOMER, 1, None, block);
        send(&mut net, 1, Route::LATER_WAVE, &sets[0]);
        net.run(10_000);
        net.restart(1, net.nodes[1].disk.clone());
    }
    net.run(10_000);
    assert!(net.nodes.iter().all(|it| it.disk.recovered().proofs.is_empty()));
    let mut next = EpochSpec::new(onward(1), net.cluster.epochs()[0].spec().validators.clone());
    next.validators.push(validator(NEWCOMER, 1));
    next.leaders = vec![key(NEWCOMER).public()];
    (0..4).for_each(|node| net.with(node, |it, now| it.add_epoch(now, next.clone())).unwrap());
    net.run(10_000);
    assert!(net.nodes.iter().all(|it| it.disk.recovered().proofs.len() == 1));
}

// Bug 882.
#[test]
fn made_up_keys_share_their_senders_ration_of_witnesses_without_an_epoch() {
    let mut net = Net::until(0, 4);
    for nth in 10..400 {
        let sets = sign(&net, nth, nth as u64, None, b"made up");
        send(&mut net, 1, Route::LATER_WAVE, &sets[0]);
        net.run(20);
    }
    assert_eq!(net.nodes[1].disk.recovered().witnessed.len(), 256);
}

// Bug 882.
#[test]
fn a_version_that_comes_before_its_epoch_survives_a_restart() {
    let mut net = Net::until(0, 4);
    let versions = versions(&net, 1, [1, 1], 0);
    send(&mut net, 1, Route::LATER_WAVE, &versions[0][0]);
    net.run(2500);
    net.restart(1, net.nodes[1].disk.clone());
    let longer = through(99, net.cluster.epochs()[0].spec().clone());
    (0..4).for_each(|node| net.with(node, |it, now| it.add_epoch(now, longer.clone())).unwrap());
    send(&mut net, 1, Route::LATER_WAVE, &versions[1][0]);
    net.run(10_000);
    assert!(is_proved(&mut net, &versions), "the first version left no witness");
}

// Bug 1497.
#[test]
fn a_lone_version_beyond_the_ration_waits_for_its_epoch_until_8192_more_sets_have_come() {
    for (is_lone, more, is_within) in [(true, 8190, true), (true, 8200, false), (false, 8200, true)]
    {
        let mut net = Net::until(0, 4);
        let flood = |net: &mut Net, slots: std::ops::Range<u64>| {
            for slot in slots {
                let sets = sign(net, HOSTILE, slot, None, b"early");
                send(net, 1, Route::LATER_WAVE, &sets[0]);
            }
        };
        flood(&mut net, 100..400);
        let versions = versions(&net, 1, [1, 1], 0);
        for sets in &versions[..if is_lone { 1 } else { 2 }] {
            send(&mut net, 1, Route::LATER_WAVE, &sets[0]);
        }
        flood(&mut net, 400..400 + more);
        net.run_to_slot(2);
        let longer = through(99, net.cluster.epochs()[0].spec().clone());
        (0..4)
            .for_each(|node| net.with(node, |it, now| it.add_epoch(now, longer.clone())).unwrap());
        if is_lone {
            send(&mut net, 1, Route::LATER_WAVE, &versions[1][0]);
        }
        net.run(10_000);
        assert_eq!(is_proved(&mut net, &versions), is_within, "after {more} more sets");
    }
}

// Bugs 80 and 1498. A third of the stake may be hostile, and may have made the key up.
#[test]
fn a_node_without_a_slots_epoch_takes_its_proof_from_over_a_third_of_the_stake_and_from_no_less() {
    assert_eq!([2, 3].map(aware_of_a_leavers_proof), [2, 6]);
}

/// How many of six nodes get a proof against a key that only so many `holders` know of.
fn aware_of_a_leavers_proof(holders: usize) -> usize {
    const LEAVER: usize = 9;
    let mut net = Net::until(0, 6);
    let members = net.cluster.epochs()[0].spec().validators.clone();
    let mut missed = EpochSpec::new(Slot(1)..=Slot(1), members.clone());
    missed.validators.push(validator(LEAVER, 1));
    missed.leaders = vec![key(LEAVER).public()];
    net.run_to_slot(2);
    for node in 0..6 {
        let present = EpochSpec::new(onward(2), members.clone());
        net.with(node, |it, now| it.add_epoch(now, present)).unwrap();
    }
    for node in 0..holders {
        net.with(node + 1, |it, now| it.add_epoch(now, missed.clone())).unwrap();
        send_proof(&mut net, node + 1, LEAVER, 1);
    }
    net.run(60_000);
    let aware = net.nodes.iter().filter(|it| !it.disk.recovered().proofs.is_empty());
    aware.count()
}

// Bug 80.
#[test]
fn a_follower_without_a_slots_epoch_takes_its_proof() {
    const LEAVER: usize = 9;
    let mut net = Net::until(0, 4);
    let members = net.cluster.epochs()[0].spec().validators.clone();
    for member in HONEST {
        net.nodes[member]
            .protocol
            .set_feed_policy(FeedPolicy { keys: Vec::new(), anyone_up_to: 1 });
    }
    let node = follower(&mut net, &HONEST);
    for node in 0..=node {
        let present = EpochSpec::new(onward(2), members.clone());
        net.with(node, |it, now| it.add_epoch(now, present)).unwrap();
    }
    net.run_to_slot(2);
    for member in HONEST {
        let missed = EpochSpec::new(Slot(1)..=Slot(1), vec![validator(LEAVER, 1)]);
        net.with(member, |it, now| it.add_epoch(now, missed)).unwrap();
        send_proof(&mut net, member, LEAVER, 1);
    }
    net.run(60_000);
    assert_eq!(net.nodes[0].disk.recovered().proofs.len(), 1);
    assert!(!net.nodes[node].disk.recovered().proofs.is_empty(), "no member vouches to a follower");
}

/// Node 3 misses a chain whose first blocks are in these `hostile` slots, and is given four other versions of each.
fn is_connected_despite_four_more_versions(hostile: &[u64]) -> bool {
    let mut net = cluster(ScheduleKind::Clock, true, 1);
    let (mut disk, mut tip) = (net.nodes[3].disk.clone(), None);
    net.nodes[3].linked = false;
    for &slot in hostile {
        for version in 0..4 {
            let sets = sign(&net, HOSTILE, slot, None, &[version]);
            let (block, signer) = (id_of(&sets), key(HOSTILE).public());
            let info = BlockInfo { block, parent: None, len: 1, signer };
            disk.apply(Write::Set(sets[0].set())).unwrap();
            disk.apply(Write::Block(info, vec![block.id.into()], None)).unwrap();
        }
        net.run_to_slot(slot);
        let right = sign(&net, HOSTILE, slot, tip, b"right");
        [1, 2].into_iter().for_each(|node| send(&mut net, node, Route::LATER_WAVE, &right[0]));
        tip = Some(id_of(&right));
    }
    let tip = net.publish(10, tip, b"honest");
    net.run(10_000);
    net.restart(3, disk);
    net.run(20_000);
    assert!(net.nodes[3].disk.holds(tip));
    net.nodes[3].saw(&Event::Connected(tip))
}

// Bug 728.
#[test]
fn four_more_versions_do_not_keep_out_the_parent_of_an_honest_block() {
    assert!(is_connected_despite_four_more_versions(&[1]));
}

// Bug 728.
#[test]
fn nor_do_those_of_two_blocks_in_a_row_keep_out_its_grandparent() {
    assert!(is_connected_despite_four_more_versions(&[1, 3]), "the earlier slot has no room");
    assert!(is_connected_despite_four_more_versions(&[1, 3, 5, 7]));
}

// Bug 86.
#[test]
fn a_version_that_came_on_a_full_disk_is_unconfirmed_and_reported_and_is_proved_if_room_comes() {
    for has_room_before_the_crash in [true, false] {
        let mut net = cluster(ScheduleKind::Clock, true, 1);
        let versions = versions(&net, 1, [1, 1], 0);
        net.run_to_slot(1);
        (net.nodes[1].linked, net.nodes[1].disk.full) = (false, true);
        send(&mut net, 1, Route::LATER_WAVE, &versions[0][0]);
        net.run(30_000);
        assert!(net.nodes[1].saw(&Event::EvidenceUnsaved(Slot(1))));
        assert_eq!(net.nodes[1].completed(id_of(&versions[0])), None);
        net.nodes[1].disk.full = false;
        net.run(if has_room_before_the_crash { 2000 } else { 0 });
        net.restart(1, net.nodes[1].disk.clone());
        send(&mut net, 1, Route::LATER_WAVE, &versions[1][0]);
        net.run(10_000);
        assert_eq!(is_proved(&mut net, &versions), has_room_before_the_crash);
    }
}

// Bug 2003.
#[test]
fn an_overloaded_node_whose_disk_is_sound_keeps_every_set_that_it_reads_late() {
    let (mut file, leaders) = (file([1; 16]), 16);
    (file.lanes, file.slots_per_leader) = (Lanes::new(leaders).unwrap(), 0);
    file.leaders = (0..leaders as usize).map(|it| key(it).public()).collect();
    let mut net = launch(file);
    net.nodes.iter_mut().for_each(|node| (node.linked, node.paused) = (false, true));
    net.run_to_slot(520 * leaders);
    net.nodes[1].paused = false;
    let places = Vec::from_iter((0..500 * leaders).filter(|place| place % leaders != 1));
    // The store answers every write at once, but the node hears of that only in its next long turn.
    net.nodes[1].stalled = Some(Vec::new());
    for turn in places.chunks(400) {
        for &place in turn {
            let sets = sign(&net, (place % leaders) as usize, place, None, b"late");
            net.inject(HOSTILE, 1, Body::Shred(Route::LATER_WAVE, sets[0].shred(0).into()));
        }
        net.run(250);
        (0..net.nodes[1].stalled.as_ref().unwrap().len()).for_each(|_| net.apply_one_write(1));
    }
    net.unstall(1);
    assert_eq!(net.nodes[1].when(|it| matches!(it, Event::EvidenceUnsaved(_))), None);
    let lost = places.iter().filter(|&&it| net.nodes[1].disk.witnesses(Slot(it)).is_empty());
    assert_eq!(Vec::from_iter(lost), [&0; 0]);
}

const ROUTES: [Route; 4] = [Route::LATER_WAVE, Route::Push, Route::Repair, Route::Evidence];

/// Lets time pass, and then has something happen to one node. `place` is the one that is signed twice.
fn upset(net: &mut Net, rng: &mut fastrand::Rng, place: u64) {
    net.run([0, 0, 100, 1500, 6000, 25_000][rng.usize(..6)]);
    let (node, lanes) = (HONEST[rng.usize(..3)], u64::from(net.cluster.lanes()));
    let is_opened = !net.cluster.schedule().kind().is_clock();
    match rng.u8(..8) {
        0 => net.nodes[node].linked = false,
        1 => {
            net.nodes[node].paused = true;
            net.run(6000);
            net.nodes[node].paused = false;
        }
        2 => {
            // A crash may lose the last second of a version that is not completed (E1).
            net.run(1100);
            net.restart(node, net.nodes[node].disk.clone());
        }
        3 | 4 if is_opened => open_at(net, node, place, HOSTILE),
        5 if is_opened => open_at(net, node, place + lanes * [2, 100][rng.usize(..2)], HOSTILE),
        _ => {}
    }
}

/// Draws a cluster, who gets which sets of two versions and when, and what is final. Returns whether any two conflict.
fn search(seed: u64) -> bool {
    let mut rng = fastrand::Rng::with_seed(seed);
    let schedule = [ScheduleKind::Clock, ScheduleKind::Consensus][rng.usize(..2)];
    let lanes = [1, 4][rng.usize(..2)];
    let mut net = cluster(schedule, schedule.is_clock() || rng.bool(), lanes);
    net.loss = [0.0, 0.15][rng.usize(..2)];
    let (lanes, sets) = (u64::from(lanes), [rng.usize(1..7), rng.usize(1..7)]);
    let place = lanes * [1, 41][rng.usize(..2)];
    let versions = versions(&net, place, sets, rng.usize(..sets[0].min(sets[1])));
    // This slot is signed once. If its block is rooted, both versions lose, and otherwise their lane stands still.
    let later = sign(&net, HOSTILE, place + 2 * lanes, None, b"signed once");

    let mut given = Vec::new();
    for _ in 0..rng.usize(2..7) {
        upset(&mut net, &mut rng, place);
        let (sets, node) = (&versions[rng.usize(..2)], HONEST[rng.usize(..3)]);
        let (one, route) = (rng.usize(..sets.len()), ROUTES[rng.usize(..6) % 4]);
        for set in if rng.u8(..4) == 0 { &sets[..] } else { &sets[one..=one] } {
            send(&mut net, node, route, set);
            given.push(*set.header());
        }
        if rng.u8(..4) == 0 {
            send(&mut net, node, route, &later[0]);
        }
        let held = [&later, sets]
            .map(|it| id_of(it))
            .into_iter()
            .find(|&it| net.nodes[node].disk.holds(it));
        let is_undecided = HONEST.iter().all(|&it| net.nodes[it].protocol.root().is_none());
        if let Some(block) = held.filter(|_| is_undecided && rng.bool()) {
            net.run(2000);
            let cut = Vec::from_iter((0..lanes).map(|lane| (lane == 0).then_some(block)));
            for node in HONEST {
                net.with(node, |protocol, now| protocol.set_cut(now, &cut)).unwrap();
            }
        }
    }
    link(&mut net, true);
    net.run(90_000);

    let conflicts = given.iter().any(|one| given.iter().any(|it| one.conflict(it).is_some()));
    assert!(!conflicts || is_proved(&mut net, &versions), "seed {seed}: a node lacks the proof");
    for node in HONEST {
        let accused = net.nodes[node].disk.recovered().proofs;
        assert!(
            accused.iter().all(|&it| it == (Slot(place), key(HOSTILE).public())),
            "seed {seed}"
        );
    }
    conflicts
}

/// `EVIDENCE_RUNS` makes the search longer.
#[test]
fn conflicting_sets_are_proved_everywhere_whoever_gets_them_and_when() {
    let runs = std::env::var("EVIDENCE_RUNS").map_or(400, |it| it.parse().unwrap());
    let conflicts = (0..runs).filter(|run| search((seed() << 32) + run)).count() as u64;
    assert!((runs / 4..runs).contains(&conflicts), "{conflicts} of {runs} runs had a conflict");
}

// Bug 1495.
#[test]
fn a_late_joiner_gets_the_proof_of_a_slot_before_its_start() {
    let mut net = cluster(ScheduleKind::Clock, true, 1);
    net.nodes[3].linked = false;
    let parent = net.publish(2, None, b"the parent");
    send_proof(&mut net, 1, HOSTILE, 1);
    let start = net.publish(4, Some(parent), b"the start");
    net.run(30_000);
    [1, 2].into_iter().for_each(|node| net.set_root(node, start));
    net.restart(3, Disk::default());
    net.with(3, |protocol, now| protocol.start_from(now, start)).unwrap();
    net.run(60_000);
    let [_, member, joiner] = proofs(&mut net, 1);
    assert!(member.is_some() && net.nodes[3].protocol.root() == Some(start));
    assert!(joiner.is_some(), "the joiner lacks it");
}

// Bug 1498.
#[test]
fn nodes_take_a_proof_from_its_single_holder_once_they_are_given_the_slots_epoch() {
    const LEAVER: usize = 9;
    let mut net = Net::until(0, 6);
    let members = net.cluster.epochs()[0].spec().validators.clone();
    net.run_to_slot(2);
    for node in 0..6 {
        let present = EpochSpec::new(onward(2), members.clone());
        net.with(node, |it, now| it.add_epoch(now, present)).unwrap();
    }
    let missed = EpochSpec::new(Slot(1)..=Slot(1), vec![validator(LEAVER, 1)]);
    net.with(1, |it, now| it.add_epoch(now, missed.clone())).unwrap();
    send_proof(&mut net, 1, LEAVER, 1);
    net.run(60_000);
    let is_aware = |node: &Node| !node.disk.recovered().proofs.is_empty();
    assert!(is_aware(&net.nodes[1]));
    assert_eq!(net.nodes.iter().filter(|it| is_aware(it)).count(), 1, "the key may be made up");
    (0..6).for_each(|node| net.with(node, |it, now| it.add_epoch(now, missed.clone())).unwrap());
    net.run(60_000);
    assert!(net.nodes.iter().all(is_aware), "the others refuse it");
}
