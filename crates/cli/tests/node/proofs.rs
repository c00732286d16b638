//! Proofs of equivocation, from a node that saw one to a check with no node.

use std::net::UdpSocket;

use kestrel_node::protocol::{Authenticator, Body, RelayMapId, Route, ValidatorIndex};
use kestrel_node::shred::{Shred, Shredder};
use kestrel_node::{
    Cluster, EpochSpec, EquivocationProof, SecretKey, Slot, Time, Validator, generate_key,
    read_key_file, read_validator_file,
};

use crate::devnet::*;

/// One shred from each of two blocks that `leader` signs for `slot`.
pub fn two_versions(cluster: &Cluster, leader: &SecretKey, slot: Slot) -> [Shred; 2] {
    [b"one", b"two"].map(|block| {
        let mut shredder =
            Shredder::new(cluster.id(), leader.clone(), cluster.settings().coding, slot, None);
        Shred::parse(shredder.next_set(block).shred(0).as_bytes()).unwrap()
    })
}

#[tokio::test]
async fn a_leader_that_signs_twice_is_reported_with_a_proof_that_checks_offline() {
    let (net, clients) = Devnet::init(3, 0).launch().await;
    let cluster = read_validator_file(&net.path("validators.toml")).unwrap();
    let leader = read_key_file(&net.path("node-0/node.key")).unwrap();
    let (auth, victim) = (Authenticator::new(&cluster, leader.clone()), ValidatorIndex(1));
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let proof = eventually(async || {
        for shred in two_versions(&cluster, &leader, own_slot(&clients[0]).await) {
            let packet = auth.seal(victim, Body::Shred(Route::Tree(RelayMapId::DEFAULT), shred));
            socket.send_to(&packet.to_bytes(), cluster.address(victim, Time(0))).unwrap();
        }
        clients[2].proofs(Slot(0)).await.unwrap().into_iter().next()
    });
    let slot = proof.await.slot();

    net.at(2, "proofs --out proofs").says(0, &format!("slot {slot}: two different sets"));
    let verify = format!("verify-proof proofs/{slot}.proof --validators validators.toml");
    net.run(&verify).says(0, &format!("{} signed two versions of slot {slot}", leader.public()));
    assert_eq!(clients[2].proofs(Slot(u64::MAX)).await.unwrap(), []);
}

#[test]
fn a_proof_is_valid_only_against_the_epoch_in_which_its_signer_led() {
    let (net, key) = (Devnet::init(1, 0).until(99), generate_key());
    let cluster = read_validator_file(&net.path("validators.toml")).unwrap();
    let address = "127.0.0.1:1".parse().unwrap();
    let validators = vec![Validator::new(key.public(), 1, address)];
    let epoch = EpochSpec::new(Slot(100)..=Slot(100), validators);
    net.write("epoch.toml", toml::to_string(&epoch).unwrap());
    let [one, two] = two_versions(&cluster, &key, Slot(100));
    let mut proof = EquivocationProof::new(one, two).unwrap().to_bytes();
    net.write("proof", hex::encode(&proof) + "\n");

    let verify = "verify-proof proof --validators validators.toml";
    net.run(verify).says(1, "no epoch that was given governs slot 100");
    let verify = format!("{verify} --epoch epoch.toml");
    net.run(&verify).says(0, "valid: ");
    *proof.last_mut().unwrap() ^= 1;
    net.write("proof", &proof);
    net.run(&verify).says(1, "not valid");
}
