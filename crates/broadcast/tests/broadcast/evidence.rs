//! Nodes without a ledger report every leader that signs a slot twice (E1 to E4).

use kestrel_broadcast::standalone::Event;
use kestrel_link::cluster::ValidatorFile;
use kestrel_link::schedule::ScheduleKind;
use kestrel_link::wire::message::Message;
use kestrel_link::wire::packet::Route;
use kestrel_link::wire::shown::Shown;
use kestrel_shred::{CodedSet, CodingRule, EquivocationProof, Lanes, Shredder, Slot};

use crate::net::transports::*;

const HONEST: [usize; 3] = [1, 2, 3];

/// Four nodes at genesis, with sets of 2 kB. Node 0 leads the first lane, and sends only what a test has it send.
fn cluster(schedule: ScheduleKind, listed: bool, lanes: u16) -> Net {
    let leaders = (0..lanes).filter(|_| listed).map(|it| key(it.into()).public()).collect();
    let mut file = ValidatorFile { schedule, leaders, ..file([1; 4]) };
    file.slots_per_leader = (lanes == 1 || !listed).into();
    file.lanes = Lanes::new(lanes.into()).unwrap();
    file.protocol.coding = CodingRule::new(2, 2).unwrap();
    let mut net = Net::new(file, AMPLE);
    net.nodes[0].linked = false;
    net.run(2000);
    net
}

fn versions(net: &Net, place: u64, sets: [usize; 2]) -> [Vec<CodedSet>; 2] {
    let (id, rule) = (net.cluster.id(), net.cluster.settings().coding);
    [0, 1].map(|version| {
        let block = vec![version as u8; sets[version] * rule.set_bytes() - 1];
        Shredder::new(id, key(0), rule, Slot(place), None).sets(&block).collect()
    })
}

fn open(net: &mut Net, node: usize, place: u64) {
    net.nodes[node].core.open_slot(net.now, Slot(place), key(0).public()).unwrap();
}

/// How many proofs each honest node has reported. Each must be true, and have a shred of each version.
fn reports(net: &Net, versions: &[Vec<CodedSet>; 2]) -> [usize; 3] {
    let is_proof = |event: &&Event| {
        let Event::Equivocation(proof) = event else { return false };
        let ids = proof.shreds().each_ref().map(|it| it.signed_header().id());
        assert!(versions.iter().all(|sets| sets.iter().any(|it| ids.contains(&it.header().id()))));
        proof.verify(net.cluster.id(), &key(0).public()).unwrap();
        true
    };
    HONEST.map(|node| net.nodes[node].events.iter().filter(is_proof).count())
}

// Bug 772.
#[test]
fn versions_that_come_before_their_slot_is_opened_are_reported() {
    for (listed, place) in [(true, 1), (true, 100), (false, 1)] {
        let mut net = cluster(ScheduleKind::Consensus, listed, 1);
        let versions = versions(&net, place, [1, 1]);
        for node in HONEST {
            versions.iter().for_each(|sets| net.send(node, Route::Push, &sets[0]));
        }
        net.run(100);
        HONEST.into_iter().for_each(|node| open(&mut net, node, place));
        net.run(3000);
        assert_eq!(reports(&net, &versions), [1; 3]);
    }
}

// Bug 773.
#[test]
fn a_node_that_was_cut_off_or_down_gets_the_proof_of_that_moment() {
    let mut net = cluster(ScheduleKind::Clock, true, 1);
    let versions = versions(&net, 0, [1, 1]);
    net.nodes[3].linked = false;
    versions.iter().for_each(|sets| net.send(1, Route::Push, &sets[0]));
    net.run(250);
    net.nodes[2] = net.boot(2);
    net.nodes[3].linked = true;
    net.run(60_000);
    assert_eq!(reports(&net, &versions), [1; 3]);
}

#[test]
fn a_forged_version_accuses_nobody_however_late_or_early_it_comes() {
    for (place, route) in [(0, Route::Push), (0, Route::Evidence), (99, Route::Evidence)] {
        let mut net = cluster(ScheduleKind::Clock, true, 1);
        let versions = versions(&net, place, [1, 1]);
        let (foreign, rule) = (kestrel_shred::ClusterId([8; 32]), net.cluster.settings().coding);
        let forged = Shredder::new(foreign, key(0), rule, Slot(place), None).next_set(b"forged");
        net.run(10_000);
        [&forged, &versions[0][0], &forged].into_iter().for_each(|set| net.send(1, route, set));
        net.run(60_000);
        assert_eq!(reports(&net, &versions), [0; 3]);
    }
}

/// Draws a cluster, and who gets which sets of two versions and when. Returns whether any two conflict.
fn search(seed: u64) -> bool {
    let mut rng = fastrand::Rng::with_seed(seed);
    let schedule = [ScheduleKind::Clock, ScheduleKind::Consensus][rng.usize(..2)];
    let (listed, lanes) = (schedule.is_clock() || rng.bool(), [1, 4][rng.usize(..2)]);
    let mut net = cluster(schedule, listed, lanes);
    net.loss = [0.0, 0.15][rng.usize(..2)];
    let place = u64::from(lanes) * [1, 41][rng.usize(..2)];
    let versions = versions(&net, place, [rng.usize(1..5), rng.usize(1..5)]);

    let mut given = Vec::new();
    for _ in 0..rng.usize(2..6) {
        let node = HONEST[rng.usize(..3)];
        match rng.u8(..6) {
            0 => net.nodes[node].linked = false,
            1 => {
                // A node has no disk, so its evidence goes with it.
                net.nodes[node] = net.boot(node);
                given.retain(|&(holder, _)| holder != node);
            }
            2 | 3 if !schedule.is_clock() => open(&mut net, node, place),
            _ => {}
        }
        let (sets, node) = (&versions[rng.usize(..2)], HONEST[rng.usize(..3)]);
        let route = [Route::LATER_WAVE, Route::Push, Route::Evidence][rng.usize(..3)];
        let one = rng.usize(..sets.len());
        for set in if rng.u8(..4) == 0 { &sets[..] } else { &sets[one..=one] } {
            net.send(node, route, set);
            given.push((node, *set.header()));
        }
        net.run([0, 100, 1500][rng.usize(..3)]);
    }
    for node in HONEST {
        net.nodes[node].linked = true;
        if !listed {
            open(&mut net, node, place);
        }
    }
    net.run(40_000);

    let conflicts = given.iter().any(|one| given.iter().any(|it| one.1.conflict(&it.1).is_some()));
    let reports = reports(&net, &versions);
    assert!(
        reports.iter().all(|&it| it == 1 || (it == 0 && !conflicts)),
        "seed {seed}: {reports:?}"
    );
    conflicts
}

/// `EVIDENCE_RUNS` makes the search longer.
#[test]
fn conflicting_sets_of_a_recent_slot_are_reported_once_whoever_gets_them_and_when() {
    let runs = std::env::var("EVIDENCE_RUNS").map_or(400, |it| it.parse().unwrap());
    let conflicts = (0..runs).filter(|&run| search(run)).count() as u64;
    assert!((runs / 4..runs).contains(&conflicts), "{conflicts} of {runs} runs had a conflict");
}

/// Has node 1 make a proof whose two shreds are of the first version.
fn plant_proof() -> (Net, [Vec<CodedSet>; 2]) {
    let mut net = cluster(ScheduleKind::Consensus, true, 1);
    let versions = versions(&net, 1, [4, 4]);
    open(&mut net, 1, 1);
    let half = Shown::Half(Box::new(*versions[1][3].header()), versions[0][0].header().id());
    let to = net.nodes[1].core.link().me().unwrap();
    let half = net.nodes[0].core.link().authenticator().seal(to, Message::Shown(half).encode());
    net.nodes[1].core.receive_datagrams(net.now, &[&half.to_bytes()]);
    for set in [&versions[0][0], &versions[0][3]] {
        net.send(1, Route::Evidence, set);
    }
    (net, versions)
}

fn proofs(net: &Net, node: usize) -> impl Iterator<Item = &EquivocationProof> {
    net.nodes[node].events.iter().filter_map(|event| match event {
        Event::Equivocation(proof) => Some(proof),
        _ => None,
    })
}

fn are_weak(net: &Net, node: usize) -> Vec<bool> {
    proofs(net, node).map(EquivocationProof::is_weak).collect()
}

// Bug 881.
#[test]
fn a_planted_proof_does_not_keep_a_better_one_from_the_client() {
    let (mut net, versions) = plant_proof();
    net.send(1, Route::Evidence, &versions[1][3]);
    net.run(3000);
    assert_eq!(are_weak(&net, 1), [true, false]);
}

// Bug 881.
#[test]
fn a_node_that_was_cut_off_with_a_planted_proof_gets_the_better_one_once() {
    let (mut net, versions) = plant_proof();
    net.run(3000);
    net.nodes[3].linked = false;
    net.send(1, Route::Evidence, &versions[1][3]);
    net.run(3000);
    net.nodes[3].linked = true;
    net.run(60_000);
    assert_eq!(HONEST.map(|node| are_weak(&net, node)), [[true, false]; 3]);
}

// Bug 1496.
#[test]
fn versions_that_come_long_after_their_slot_are_reported() {
    for delay in [1000, 60_000] {
        let mut net = cluster(ScheduleKind::Clock, true, 1);
        let versions = versions(&net, 0, [1, 1]);
        net.run(delay);
        versions.iter().for_each(|sets| net.send(1, Route::Push, &sets[0]));
        net.run(10_000);
        assert_eq!(reports(&net, &versions), [1; 3], "after {delay} ms");
    }
}

// Bug 1496.
#[test]
fn a_node_that_was_cut_off_or_down_for_long_gets_the_proof() {
    for schedule in [ScheduleKind::Clock, ScheduleKind::Consensus] {
        let mut net = cluster(schedule, schedule.is_clock(), 1);
        let versions = versions(&net, 1, [1, 1]);
        let open_all = |net: &mut Net, node| {
            (1..100).filter(|_| !schedule.is_clock()).for_each(|slot| open(net, node, slot))
        };
        HONEST.into_iter().for_each(|node| open_all(&mut net, node));
        net.nodes[3].linked = false;
        versions.iter().for_each(|sets| net.send(1, Route::Push, &sets[0]));
        net.run(120_000);
        net.nodes[2] = net.boot(2);
        open_all(&mut net, 2);
        net.nodes[3].linked = true;
        net.run(120_000);
        assert_eq!(reports(&net, &versions), [1; 3]);
    }
}

// Bug 1496.
#[test]
fn old_proofs_are_rationed_and_none_is_reported_twice_although_only_1024_are_kept() {
    let mut net = cluster(ScheduleKind::Clock, true, 1);
    let sign_twice = |net: &mut Net, slot| {
        versions(net, slot, [1, 1]).iter().for_each(|sets| net.send(1, Route::Push, &sets[0]))
    };
    net.run_to_slot(1300);
    (0..100).for_each(|slot| sign_twice(&mut net, slot));
    net.run(5000);
    assert_eq!(proofs(&net, 1).count(), 41);
    for slot in 100..1200 {
        sign_twice(&mut net, slot);
        net.run(125);
    }
    net.run(60_000);
    (0..41).for_each(|slot| sign_twice(&mut net, slot));
    net.nodes[3] = net.boot(3);
    net.run(3_600_000);
    assert_eq!(HONEST.map(|node| proofs(&net, node).count()), [1141, 1141, 1024]);
}

// Bug 1496.
#[test]
fn versions_of_an_old_slot_are_reported_if_they_come_within_15_s_of_each_other() {
    for (apart, reported) in [(14_900, 1), (60_000, 0)] {
        let mut net = cluster(ScheduleKind::Clock, true, 1);
        let versions = versions(&net, 0, [1, 1]);
        net.run(60_000);
        for sets in &versions {
            net.send(1, Route::Push, &sets[0]);
            net.run(apart);
        }
        assert_eq!(reports(&net, &versions), [reported; 3], "{apart} ms apart");
    }
}

/// Has node 1 deliver a version that only node 2's client has.
fn fetch(net: &mut Net, sets: &[CodedSet]) {
    let block = sets.last().unwrap().header().block().unwrap();
    net.nodes[2].store.0 = sets.iter().map(CodedSet::set).collect();
    net.nodes[1].core.fetch(net.now, block).unwrap();
    net.run(10_000);
    assert_eq!(net.nodes[1].deliveries(block).len(), 1);
}

// Bug 1496.
#[test]
fn two_versions_that_a_node_has_delivered_are_reported_however_far_apart() {
    for schedule in [ScheduleKind::Clock, ScheduleKind::Consensus] {
        let mut net = cluster(schedule, true, 1);
        let versions = versions(&net, 0, [2, 1]);
        if schedule == ScheduleKind::Consensus {
            HONEST.into_iter().for_each(|node| open(&mut net, node, 0));
        }
        for sets in &versions {
            net.run(600_000);
            fetch(&mut net, sets);
        }
        assert_eq!(reports(&net, &versions), [1; 3], "{schedule:?}");
    }
}

// Bug 1496.
#[test]
fn two_delivered_versions_of_a_slot_whose_leader_is_unknown_are_reported_and_later_confirmed() {
    let mut net = cluster(ScheduleKind::Consensus, false, 1);
    let versions = versions(&net, 7, [1, 1]);
    for sets in &versions {
        fetch(&mut net, sets);
        net.run(60_000);
    }
    let unconfirmed =
        net.nodes[1].events.iter().filter(|it| matches!(it, Event::UnconfirmedProof(_)));
    assert_eq!((unconfirmed.count(), reports(&net, &versions)), (1, [0; 3]));
    HONEST.into_iter().for_each(|node| open(&mut net, node, 7));
    net.run(1000);
    assert_eq!(reports(&net, &versions), [1; 3]);
}
