//! What one validator can do with its own entry in a validator set.

use kestrel_protocol::{
    Authenticator, BadEntry, Cluster, EpochSpec, Message, Nonce, Probe, Time, Validator,
    ValidatorIndex,
};
use kestrel_shred::{PublicKey, Slot};

use crate::net::misdeeds::namesakes;
use crate::net::*;

/// An epoch of the first `stay` validators, and some more entries.
fn epoch(first: u64, stay: usize, extra: &[Validator]) -> EpochSpec {
    let validators = (0..stay).map(|n| validator(n, 1000)).chain(extra.iter().cloned()).collect();
    EpochSpec::new(Slot(first)..=Slot(first + 9), validators)
}

#[test]
fn one_validators_entry_cannot_veto_an_epoch() {
    // Validator 3 has left long ago, so the new epoch has no two keys with one prefix.
    let cluster = Cluster::new(ending(99, file(vec![1000; 4]))).unwrap();
    let cluster = cluster.with_epoch(epoch(100, 3, &[])).unwrap();
    let (taken, weak) = (validator(0, 0), PublicKey([0; 32]));
    let by_address = Validator { key: key(9).public(), ..taken };
    for (entry, warning) in [
        (namesakes(3, 0).next().unwrap(), None),
        (by_address, Some(BadEntry::RepeatedAddress(taken.address))),
        (Validator { key: weak, ..validator(9, 5) }, Some(BadEntry::UnusableKey(weak))),
        (Validator { key: taken.key, ..validator(9, 5) }, Some(BadEntry::RepeatedKey(taken.key))),
    ] {
        let spec = epoch(1_000_000, 3, &[entry]);
        assert_eq!(spec.bad_entries(), Vec::from_iter(warning));
        assert_eq!(cluster.with_epoch(spec).err(), None);
    }
}

#[test]
fn an_entry_that_repeats_a_key_does_not_take_its_holders_place() {
    let copy = |stake| Validator { key: key(1).public(), ..validator(9, stake) };
    let mut spec = epoch(10, 3, &[copy(1_000_000)]);
    spec.validators.insert(0, copy(0));
    let cluster = Cluster::new(ending(9, file(vec![1; 3]))).unwrap().with_epoch(spec).unwrap();
    let epoch = cluster.epoch(Slot(10));
    let member = epoch.member(ValidatorIndex(1)).unwrap();
    assert_eq!((member.address, member.stake), (validator(1, 0).address, 1000));
    assert_eq!(epoch.members().len(), 3);
}

#[test]
fn nodes_agree_on_an_epoch_with_bad_entries_whichever_earlier_ones_they_hold() {
    let genesis = Cluster::new(ending(9, file(vec![1; 3]))).unwrap();
    let namesake = namesakes(5, 7000).next().unwrap();
    let earlier = genesis.with_epoch(epoch(10, 3, std::slice::from_ref(&namesake))).unwrap();
    let [with, without] = [earlier, genesis].map(|cluster| {
        let extra = [validator(5, 500), namesake.clone(), validator(2, 9000)];
        let cluster = cluster.with_epoch(through(FAR, epoch(20, 3, &extra))).unwrap();
        let members = cluster.epoch(Slot(20)).members().iter();
        let members = Vec::from_iter(members.map(|m| (*cluster.key(m.index), m.stake, m.address)));
        (members, Vec::from_iter((20..120).map(|slot| cluster.signer(Slot(slot)).copied())))
    });
    assert_eq!(with, without);
}

#[test]
fn blocks_flow_beside_entries_that_imitate_their_leader() {
    let mut net = Net::until(1, 4);
    let weak = Validator { key: PublicKey([0; 32]), ..validator(8, 10) };
    let squatter = Validator { key: key(9).public(), ..validator(0, 10) };
    let extra = Vec::from_iter(namesakes(0, 10).take(3).chain([weak, squatter]));
    let spec = EpochSpec { leaders: vec![key(0).public()], ..epoch(2, 4, &extra) };
    for node in 0..4 {
        net.with(node, |protocol, now| protocol.add_epoch(now, spec.clone())).unwrap();
    }
    let chain = net.chain(0..6, 50_000);
    net.run(500);
    for node in &net.nodes {
        assert!(chain.iter().all(|&block| node.completed(block) == Some(false)));
    }
}

#[test]
fn a_newcomer_is_heard_as_itself_however_many_keys_start_like_its_own() {
    let extra = Vec::from_iter(namesakes(5, 1).take(200).chain([validator(5, 1)]));
    let cluster =
        Cluster::new(ending(0, file(vec![1; 3]))).unwrap().with_epoch(epoch(1, 3, &extra)).unwrap();
    let [sender, receiver, forger] = [5, 0, 1].map(|n| Authenticator::new(&cluster, key(n)));
    let probe = |from: &Authenticator, nonce| {
        let mut packet = from.seal(
            ValidatorIndex(0),
            Message::Probe(Nonce::at(Time(nonce)), Probe::default()).encode(),
        );
        packet.head.sender = (&key(5).public()).into();
        receiver.open(&cluster, Time(0), &packet)
    };
    let newcomer = cluster.index_of(&key(5).public());
    assert_eq!((0..200).find_map(|nonce| probe(&sender, nonce)), newcomer);
    assert!((200..400).all(|nonce| probe(&sender, nonce) == newcomer), "and always from then on");
    assert!((0..200).all(|nonce| probe(&forger, nonce).is_none()));
}

// Bug 3453.
#[test]
fn a_validators_own_figure_for_its_link_counts_unless_its_entry_has_one() {
    for (listed, expected) in [(0, 20), (50, 50)] {
        let mut file = file([1; 2]);
        file.validators[1].link_mbit = listed;
        let mut net = Net::new(file);
        net.nodes[1].protocol.declare_link(20);
        assert_eq!(net.nodes[1].protocol.expected_link_mbit(net.now), expected);
    }
}
