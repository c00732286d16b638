//! Followers as processes: host names, a chain of them, failing over, proofs, and a newcomer.

use std::net::UdpSocket;

use kestrel_api::Client;
use kestrel_api::client::Event;
use kestrel_node::protocol::{Authenticator, Body, RelayMapId, Route, ValidatorIndex};
use kestrel_node::{
    BlockRef, EpochSpec, PublicKey, Slot, Time, Validator, read_key_file, read_validator_file,
};
use rustix::process::Signal;

use crate::devnet::*;
use crate::proofs::two_versions;

pub fn key(net: &Devnet, node: u16) -> PublicKey {
    read_key_file(&net.path(&format!("node-{node}/node.key"))).unwrap().public()
}

pub fn by_name(net: &Devnet, node: u16) -> String {
    format!("localhost:{}", net.port + node)
}

/// Replaces the upstreams that `kestrel init` gave a follower, and adds the lines of `more`.
pub fn follow(net: &Devnet, node: u16, upstreams: &[String], more: &str) {
    let config = format!("node-{node}/node.toml");
    let text = net.text(&config);
    let named = text.lines().find(|line| line.starts_with("upstreams")).unwrap();
    net.edit(&config, named, &format!("upstreams = {upstreams:?}\n{more}"));
}

/// Waits until the follower has a feed from the node with `upstream`, at `depth`.
pub async fn fed(follower: &Client, upstream: PublicKey, depth: u8) {
    eventually(async || {
        let feed = follower.status().await.unwrap().feed;
        (feed.fed_by?.0 == upstream && feed.depth == Some(depth)).then_some(())
    })
    .await
}

/// Extends the chain until the follower has had a block without repair. A busy machine may make it ask.
pub async fn publish_until_pushed(leader: &Client, follower: &Client, chain: &mut Vec<BlockRef>) {
    let mut events = follower.subscribe(None).await.unwrap();
    eventually(async || {
        let bytes = random_bytes(300_000);
        let block = publish(leader, chain.last().copied(), &bytes).await;
        chain.push(block);
        assert_eq!(read(follower, block).await, bytes);
        loop {
            match events.next().await.unwrap().event {
                Event::Complete { info, repaired, .. } if info.block == block => {
                    return (!repaired).then_some(());
                }
                _ => {}
            }
        }
    })
    .await
}

#[tokio::test]
async fn a_chain_of_followers_gets_blocks_and_proofs_and_fails_over() {
    // Node 2 follows the validators, and node 3 follows node 2. Node 4 follows either of those two.
    let net = Devnet::with_followers(2, 0, 3);
    let feeds_two = format!("[feed]\nkeys = [\"{}\", \"{}\"]", key(&net, 3), key(&net, 4));
    follow(&net, 2, &[by_name(&net, 1)], &feeds_two);
    follow(
        &net,
        3,
        &[format!("{}@{}", key(&net, 2), by_name(&net, 2))],
        "[feed]\nanyone_up_to = 1",
    );
    follow(&net, 4, &["nowhere.invalid:1".into(), by_name(&net, 0), by_name(&net, 3)], "");
    net.edit("node-4/node.toml", "bind = ", "# bind = ");
    net.edit("node-0/node.toml", "anyone_up_to = 3", "");
    let (mut net, clients) = net.launch().await;
    let (leader, last, mut chain) = (&clients[0], &clients[4], Vec::new());
    fed(last, key(&net, 3), 3).await;
    publish_until_pushed(leader, last, &mut chain).await;
    net.at(4, "status").says(0, "at depth 3");

    let cluster = read_validator_file(&net.path("validators.toml")).unwrap();
    let secret = read_key_file(&net.path("node-0/node.key")).unwrap();
    let (auth, victim) = (Authenticator::new(&cluster, secret.clone()), ValidatorIndex(1));
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let proof = eventually(async || {
        for shred in two_versions(&cluster, &secret, own_slot(leader).await) {
            let packet = auth.seal(victim, Body::Shred(Route::Tree(RelayMapId::DEFAULT), shred));
            socket.send_to(&packet.to_bytes(), cluster.address(victim, Time(0))).unwrap();
        }
        last.proofs(Slot(0)).await.unwrap().into_iter().next()
    });
    assert_eq!(proof.await.verify(cluster.id(), &secret.public()), Ok(()));

    // Node 0 now allows the last follower, which moves up to it. Then node 0 dies, and it moves back.
    net.signal(0, Signal::TERM);
    net.edit("node-0/node.toml", "[feed]", "[feed]\nanyone_up_to = 1");
    net.start(0);
    net.up(0).await.set_last_root(None).await.unwrap();
    fed(last, key(&net, 0), 1).await;
    publish_until_pushed(&clients[1], last, &mut chain).await;
    net.signal(0, Signal::KILL);
    fed(last, key(&net, 3), 3).await;
    publish_until_pushed(&clients[1], last, &mut chain).await;
}

#[tokio::test]
async fn a_newcomer_with_only_the_genesis_file_follows_after_all_its_validators_have_left() {
    // Node 1 begins as a follower and succeeds node 0, the only validator. Node 2 comes afterwards.
    let mut net = Devnet::with_followers(1, 0, 2).until(39);
    follow(&net, 1, &[by_name(&net, 0)], "link_mbit = 100\n[feed]\nanyone_up_to = 1");
    follow(&net, 2, &[by_name(&net, 1)], "");
    (0..2).for_each(|node| net.start(node));
    let (founder, successor) = (net.ready(0).await, net.ready(1).await);
    let mut chain = Vec::new();
    publish_until_pushed(&founder, &successor, &mut chain).await;
    assert!(net.text("node-1/log").contains("cannot fit this node's link"));

    let address = ([127, 0, 0, 1], net.port + 1).into();
    let validators = vec![Validator::new(key(&net, 1), 1, address)];
    let first_slot = Slot(40);
    let epoch = EpochSpec {
        first_slot,
        last_slot: Slot(1_000_000),
        max_block_bytes: None,
        features: Default::default(),
        slot_ms: None,
        start_unix_ms: None,
        validators,
        leaders: Vec::new(),
    };
    successor.add_epoch(epoch.clone()).await.unwrap();
    net.signal(0, Signal::TERM);
    eventually(async || successor.status().await.unwrap().slot.filter(|slot| slot.0 >= 38)).await;
    let decided = publish(&successor, chain.last().copied(), b"by the successor").await;
    chain.push(decided);

    net.start(2);
    let newcomer = net.up(2).await;
    newcomer.set_root(decided).await.unwrap();
    eventually(async || newcomer.status().await.unwrap().root.filter(|&root| root == decided))
        .await;
    assert_eq!(read(&newcomer, chain[0]).await, read(&successor, chain[0]).await);
    newcomer.add_epoch(epoch).await.unwrap();
    net.ready(2).await;
    publish_until_pushed(&successor, &newcomer, &mut chain).await;
}

/// Two followers in a line have no client. The first has a trusted validator, and the second trusts the first.
async fn followers_take_roots_and_epochs_from_trusted_upstreams(by_consensus: bool) {
    let schedule = if by_consensus { " --consensus-slots" } else { "" };
    let mut net =
        Devnet::with_options(3, &format!("--nodes 1 --followers 2 --last-slot 9999{schedule}"));
    let trust =
        |node| format!("trusted_upstreams = [\"{}@{}\"]", key(&net, node), by_name(&net, node));
    follow(&net, 1, &[by_name(&net, 0)], &format!("{}\n[feed]\nanyone_up_to = 1", trust(0)));
    follow(&net, 2, &[], &trust(1));
    for node in 1..3 {
        std::fs::remove_dir_all(net.path(&format!("node-{node}/node.key.launch"))).unwrap();
        net.start(node);
    }
    net.up(2).await;
    net.at(2, "status").says(0, "no trusted upstream has given the node the root");
    net.start(0);
    let (leader, leader_key) = (net.ready(0).await, key(&net, 0));
    leader.allow_signing_from(Slot(0)).await.unwrap();
    let entry = Validator::new(leader_key, 5, ([127, 0, 0, 1], net.port).into());
    leader.add_epoch(EpochSpec::new(Slot(10_000)..=Slot(19_999), vec![entry])).await.unwrap();

    let becomes_current = async |net: &Devnet| {
        let last = net.up(2).await;
        let missed = leader.status().await.unwrap().root;
        eventually(async || {
            let tip = leader.status().await.unwrap().tip;
            let block = if by_consensus {
                let slot = tip.map_or(Slot(1), |tip| tip.slot.next());
                leader.open_slot(slot, leader_key).await.unwrap();
                leader.publish(slot, tip, b"a block".to_vec()).await.unwrap()
            } else {
                publish(&leader, tip, b"a block").await
            };
            match by_consensus {
                true => leader.set_last_root(Some(block)).await.unwrap(),
                false => leader.set_root(block).await.unwrap(),
            };
            let status = last.status().await.unwrap();
            assert!(!status.ready || status.tip >= missed, "it is ready without {missed:?}");
            (status.current && status.epochs.contains(&Slot(10_000))).then_some(())
        })
        .await;
        let root = leader.status().await.unwrap().root;
        eventually(async || (last.status().await.unwrap().root == root).then_some(())).await;
        last
    };
    becomes_current(&net).await;

    (1..3).for_each(|node| _ = net.signal(node, Signal::KILL));
    std::fs::remove_dir_all(net.path("node-2/data")).unwrap();
    net.at(2, "format").ok();
    (1..3).for_each(|node| net.start(node));
    let last = becomes_current(&net).await;

    // The validator's engine names no more roots.
    eventually(async || (!last.status().await.unwrap().current).then_some(())).await;
    net.at(2, "status --wait 0").says(0, "ready, but not current");
}

#[tokio::test]
async fn followers_without_clients_are_current_through_trusted_upstreams_on_the_clock() {
    followers_take_roots_and_epochs_from_trusted_upstreams(false).await;
}

#[tokio::test]
async fn followers_without_clients_are_current_through_trusted_upstreams_under_consensus() {
    followers_take_roots_and_epochs_from_trusted_upstreams(true).await;
}

#[test]
fn an_upstream_cannot_be_trusted_without_its_key() {
    let net = Devnet::with_options(2, "--nodes 1 --followers 1");
    follow(&net, 1, &[], &format!("trusted_upstreams = [{:?}]", by_name(&net, 0)));
    net.at(1, "node").says(2, "is not KEY@HOST:PORT");
}
