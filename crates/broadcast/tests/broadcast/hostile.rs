use kestrel_protocol::{
    Authenticator, Body, Cluster, Counter, Event, Message, Nonce, Probe, RelayMapId, Request,
    Route, ShredBitmap, ValidatorIndex, WaveTrees, default_map,
};
use kestrel_shred::{BlockRef, ClusterId, CodedSet, CodingRule, SecretKey, Shredder, Slot};

use crate::net::{Net, bytes, file, key, ms};
use crate::traffic::announcement;

fn by_tree(set: &CodedSet, index: u8) -> Body {
    Body::Shred(Route::Tree(RelayMapId::DEFAULT), set.shred(index).into())
}

fn signed_by(signer: SecretKey, cluster: ClusterId, rule: CodingRule, data: &[u8]) -> CodedSet {
    Shredder::new(cluster, signer, rule, Slot(0), None).next_set(data)
}

fn started(count: usize) -> Net {
    let mut net = Net::of(count);
    net.run_to_slot(0);
    net
}

/// The same, but the leader has announced no map.
fn unannounced(count: usize) -> Net {
    let mut net = Net::of(count);
    net.nodes[0].linked = false;
    net.run_to_slot(0);
    net
}

/// The trees of slot 0, if the leader announces the default map under `id`.
fn trees(net: &Net, id: RelayMapId) -> WaveTrees {
    WaveTrees::new(&net.cluster, Slot(0), id, &default_map(&net.cluster, Slot(0)))
}

fn ask_for(block: BlockRef) -> Request {
    Request::Shreds {
        slot: block.slot,
        set: block.id.into(),
        held: ShredBitmap::default(),
        count: 100,
    }
}

#[test]
fn strangers_reflections_and_alterations_fail_before_any_signature_check() {
    let mut net = started(3);
    let set = net.shred(0, None, b"block").remove(0);
    let larger = Cluster::new(file([1; 4])).unwrap();
    let stranger = Authenticator::new(&larger, key(3));
    let honest = net.authenticator(0).seal(ValidatorIndex(1), by_tree(&set, 0));
    let (mut reflected, mut rerouted) = (honest.clone(), honest.clone());
    reflected.head.sender = (&key(1).public()).into();
    rerouted.frames[0].body = Body::Shred(Route::Evidence, set.shred(0).into());
    let checks =
        |net: &Net| net.nodes.iter().map(|n| n.count(Counter::SignatureChecks)).sum::<u64>();
    let before = checks(&net);
    let from_stranger = stranger.seal(ValidatorIndex(1), by_tree(&set, 0));
    for (to, packet) in [(1, from_stranger), (0, reflected), (1, rerouted), (2, honest)] {
        let refused = net.nodes[to].count(Counter::PacketUnauthenticated);
        net.with(to, |protocol, now| protocol.receive_datagrams(now, &[&packet.to_bytes()]));
        assert_eq!(net.nodes[to].count(Counter::PacketUnauthenticated), refused + 1);
    }
    assert_eq!(checks(&net), before);
}

#[test]
fn each_kind_of_bad_shred_is_dropped_and_counted() {
    let mut net = started(3);
    let (cluster, rule) = (net.cluster.id(), CodingRule::default());
    for (set, outcome) in [
        (signed_by(key(2), cluster, rule, b"x"), Counter::PacketNotLeader),
        (signed_by(key(0), ClusterId([0; 32]), rule, b"x"), Counter::PacketBadSignature),
        (
            signed_by(key(0), cluster, "1:255".parse().unwrap(), b"x"),
            Counter::PacketShredOutsideRule,
        ),
        (net.shred(100, None, b"x").remove(0), Counter::PacketEarly),
    ] {
        let before = net.nodes[1].count(outcome);
        net.inject(2, 1, by_tree(&set, 0));
        assert_eq!(net.nodes[1].count(outcome), before + 1, "{outcome:?}");
    }
    assert!(net.nodes[1].disk.sets.is_empty());
}

#[test]
fn a_forger_spends_only_its_own_budget_and_frames_nobody() {
    let mut net = started(4);
    let block = net.publish(0, None, &bytes(200_000, 1));
    for wait in [0, 300, 10_000] {
        net.run(wait);
        let checks = net.nodes[1].count(Counter::SignatureChecks);
        for seed in 0..200 {
            let forged =
                signed_by(key(2), net.cluster.id(), CodingRule::default(), &bytes(9, seed));
            net.inject(2, 1, by_tree(&forged, 0));
            net.inject(2, 1, Body::Shred(Route::Evidence, forged.shred(0).into()));
        }
        assert!(net.nodes[1].count(Counter::SignatureChecks) - checks < 30);
    }
    assert_eq!(net.nodes[1].completed(block), Some(false));
    assert_eq!(net.nodes[1].when(|event| matches!(event, Event::Equivocation(_))), None);
}

#[test]
fn a_proof_in_the_leaders_name_counts_only_if_both_its_signatures_are_sound() {
    only_the_sound_proof_counts_after(0);
}

// The ledger checks an old slot's proof, and the broadcast only a fresh one's.
#[test]
fn a_proof_of_an_old_slot_counts_only_if_both_its_signatures_are_sound() {
    only_the_sound_proof_counts_after(40_000);
}

fn only_the_sound_proof_counts_after(ms: u64) {
    let (own, other) = (started(4).cluster.id(), ClusterId([0; 32]));
    for clusters in [[own, own], [own, other], [other, own], [other, other]] {
        let mut net = started(4);
        net.run(ms);
        for (cluster, data) in clusters.into_iter().zip([b"a", b"b"]) {
            let half = signed_by(key(0), cluster, CodingRule::default(), data).shred(0);
            net.inject(2, 1, Body::Shred(Route::Evidence, half.into()));
        }
        net.run(300);
        let told = net.nodes[1].when(|event| matches!(event, Event::Equivocation(_)));
        assert_eq!(told.is_some(), clusters == [own, own]);
    }
}

#[test]
fn endless_versions_of_a_slot_cost_nothing_after_the_proof() {
    let mut net = started(3);
    let checks = net.nodes[1].count(Counter::SignatureChecks);
    for seed in 0..200 {
        let sets = net.shred(0, None, &bytes(9, seed));
        net.inject(0, 1, by_tree(&sets[0], 0));
    }
    assert_eq!(net.nodes[1].disk.blocks.len(), 1);
    assert!(net.nodes[1].count(Counter::SignatureChecks) - checks <= 3);
}

#[test]
fn only_its_parent_can_make_a_node_relay_a_shred() {
    let mut net = started(5);
    let set = net.shred(0, None, &bytes(100_000, 1)).remove(0);
    let head = trees(&net, RelayMapId::DEFAULT).tree(0, 0).head().get();
    for (from, relayed) in [(head % 4 + 1, 0), (0, 1), (0, 1)] {
        net.inject(from, head, by_tree(&set, 0));
        assert_eq!(net.nodes[head].count(Counter::RelayedShreds), relayed);
    }
}

#[test]
fn a_relay_map_counts_only_if_its_slots_leader_signed_it() {
    let mut net = unannounced(3);
    let id = RelayMapId::FIRST_WAVE;
    let forged = announcement(&net, 2, 0, id, &default_map(&net.cluster, Slot(0)));
    net.inject(2, 1, forged.clone());
    net.inject(0, 1, forged);
    let shred = net.shred(0, None, b"x")[0].shred(0);
    net.inject(0, 1, Body::Shred(Route::Tree(id), shred.into()));
    assert_eq!(net.nodes[1].count(Counter::UnknownMapShreds), 1);
}

#[test]
fn a_replayed_request_is_never_served_again() {
    let mut net = started(3);
    let block = net.publish(0, None, &bytes(100_000, 1));
    net.run(300);
    let request = Message::Request(Nonce::at(net.now), ask_for(block)).encode();
    for wait in [0, 1000, 28_000, 2000, 60_000] {
        net.run(wait);
        net.inject(2, 1, request.clone());
        assert_eq!(net.nodes[1].count(Counter::RepairsServed), 1);
    }
}

#[test]
fn a_restart_does_not_make_an_answered_request_new() {
    let mut net = started(3);
    let block = net.publish(0, None, &bytes(100_000, 1));
    net.run(300);
    let request = Message::Request(Nonce::at(net.now), ask_for(block)).encode();
    net.run(1);
    net.restart(1, net.nodes[1].disk.clone());
    net.inject(2, 1, request);
    assert_eq!(net.nodes[1].count(Counter::RepairsServed), 0);
}

#[test]
fn a_greedy_asker_is_limited_and_does_not_shut_out_others() {
    let mut net = started(30);
    let block = net.publish(0, None, &bytes(100_000, 1));
    net.run(300);
    let sent = net.nodes[1].count(Counter::SentBytes);
    for _ in 0..1000 {
        net.run(1);
        (2..5).for_each(|greedy| {
            net.inject(greedy, 1, Message::Request(Nonce::at(net.now), ask_for(block)).encode())
        });
    }
    assert!(net.nodes[1].count(Counter::SentBytes) - sent < 3 * 11_000_000);
    let served = net.nodes[1].count(Counter::RepairsServed);
    net.inject(9, 1, Message::Request(Nonce::at(net.now + ms(1)), ask_for(block)).encode());
    assert_eq!(net.nodes[1].count(Counter::RepairsServed), served + 1);
}

#[test]
fn greedy_askers_of_history_get_a_quarter_of_the_link_and_do_not_shut_out_others() {
    let mut net = started(30);
    let block = net.publish(0, None, &bytes(100_000, 1));
    net.run(300);
    net.set_root(1, block);
    let sent = net.nodes[1].count(Counter::SentBytes);
    for _ in 0..400 {
        net.run(1);
        (10..20).for_each(|greedy| {
            net.inject(greedy, 1, Message::Request(Nonce::at(net.now), ask_for(block)).encode())
        });
    }
    // This is 2.5 Gbit/s for that time and one burst.
    assert!(net.nodes[1].count(Counter::SentBytes) - sent < 460 * 312_500);
    let served = net.nodes[1].count(Counter::RepairsServed);
    net.inject(9, 1, Message::Request(Nonce::at(net.now + ms(1)), ask_for(block)).encode());
    assert_eq!(net.nodes[1].count(Counter::RepairsServed), served + 1);
}

#[test]
fn replayed_probes_do_not_get_a_node_taken_for_dead() {
    for age in [5000, 60_000] {
        let mut net = Net::of(3);
        net.nodes[2].linked = false;
        let probe = |net: &mut Net| Message::Probe(Nonce::at(net.now), Probe::default()).encode();
        let recorded = Vec::from_iter((0..200).map(|_| {
            net.run(40);
            let probe = probe(&mut net);
            net.inject(2, 1, probe.clone());
            probe
        }));
        net.nodes[0].linked = false;
        net.run(age);
        let sent = net.nodes[1].count(Counter::SentPackets);
        for body in recorded.into_iter().chain([probe(&mut net)]) {
            net.inject(2, 1, body);
        }
        assert_eq!(net.nodes[1].count(Counter::SentPackets), sent + 1);
    }
}

#[test]
fn shreds_under_a_made_up_relay_map_do_not_cancel_a_relays_debts() {
    let mut net = Net::of(5);
    // The leader's own map might give node 1 no duty, so the test announces one in its place.
    net.nodes[1].linked = false;
    net.run_to_slot(0);
    let id = RelayMapId::FIRST_WAVE;
    net.inject(0, 1, announcement(&net, 0, 0, id, &default_map(&net.cluster, Slot(0))));
    let (set, trees) = (net.shred(0, None, &bytes(100_000, 1)).remove(0), trees(&net, id));
    let made_up = Route::Tree(RelayMapId::new(3).unwrap());
    for index in 0..98 {
        match trees.tree(0, index).parent(ValidatorIndex(1)).unwrap() {
            parent if index < 30 => {
                net.inject(parent.get(), 1, Body::Shred(Route::Tree(id), set.shred(index).into()))
            }
            _ => net.inject(2, 1, Body::Shred(made_up, set.shred(index).into())),
        }
    }
    assert!(net.nodes[1].count(Counter::RelayedRebuiltShreds) > 0);
}

#[test]
fn shreds_under_a_made_up_relay_map_do_not_push_out_those_that_wait_for_a_true_one() {
    let mut net = unannounced(5);
    let [sets, made_up @ ..] = [0, 1, 2].map(|slot| net.shred(slot, None, &bytes(4_400_000, 1)));
    let id = RelayMapId::FIRST_WAVE;
    let head = trees(&net, id).tree(0, 0).head().get();
    net.inject(0, head, Body::Shred(Route::Tree(id), sets[0].shred(0).into()));
    for shred in made_up.iter().flatten().flat_map(CodedSet::shreds) {
        net.inject(head % 4 + 1, head, Body::Shred(Route::Tree(id), shred.into()));
    }
    net.inject(0, head, announcement(&net, 0, 0, id, &default_map(&net.cluster, Slot(0))));
    assert_eq!(net.nodes[head].count(Counter::RelayedShreds), 1);
}
