//! Forgetting history through the command, and so through gRPC.

use std::os::unix::fs::MetadataExt;

use kestrel_api::Code;
use kestrel_node::{Lane, Slot};
use rustix::process::Signal;

use crate::devnet::{Devnet, eventually, random_bytes, read};

#[tokio::test]
async fn a_node_that_may_forget_gives_its_space_back_and_survives_a_kill_and_a_recovery() {
    let (mut net, clients) = Devnet::with_options(1, "--nodes 1 --consensus-slots").launch().await;
    let (node, bytes, mut chain) = (&clients[0], random_bytes(2_000_000), Vec::new());
    let key = node.status().await.unwrap().key;
    node.allow_signing_from(Slot(0)).await.unwrap();
    let mut slots = (1..).map(Slot);
    while chain.len() < 20 {
        let slot = slots.next().unwrap();
        node.open_slot(slot, key).await.unwrap();
        // A busy machine can spoil a slot.
        chain.extend(node.publish(slot, chain.last().copied(), bytes.clone()).await);
    }
    node.set_root(chain[19]).await.unwrap();
    let forget = format!("forget --before {}", chain[18].slot);
    net.at(0, &forget).says(1, "allow_forgetting");

    net.signal(0, Signal::TERM);
    let config = net.text("node-0/node.toml");
    net.write("node-0/node.toml", format!("allow_forgetting = true\n{config}"));
    net.start(0);
    net.up(0).await;
    net.at(0, &format!("forget --before {}", chain[19].slot.next())).says(1, "not final");
    let segments = net.path("node-0/data/segments");
    let space = || {
        let files = std::fs::read_dir(&segments).unwrap().flatten();
        files.flat_map(|it| it.metadata()).map(|it| it.blocks() * 512).sum::<u64>()
    };
    let before = space();
    net.at(0, "status").says(0, "it keeps every rooted block");
    net.at(0, &forget).ok();
    net.at(0, "status").says(0, "it keeps the rooted blocks from its start on");
    net.signal(0, Signal::KILL);

    for recovers in [false, true] {
        if recovers {
            std::fs::remove_file(net.path("node-0/data/checkpoint")).unwrap();
            net.run("recover --config node-0/node.toml").ok();
        }
        net.start(0);
        let node = net.up(0).await;
        assert_eq!(node.status().await.unwrap().start, Some(chain[18]));
        assert_eq!(node.block(chain[17].slot, None).await.unwrap_err().code(), Code::OutOfRange);
        assert!(read(&node, chain[18]).await == bytes);
        eventually(async || (space() + 30_000_000 < before).then_some(())).await;
        net.signal(0, Signal::TERM);
        net.run("inspect node-0/data --verify").says(0, "has forgotten");
    }
}

// Bug 3309.
#[tokio::test]
async fn a_command_refuses_an_option_that_it_would_not_heed() {
    let (net, clients) = Devnet::with_options(2, "--nodes 2 --lanes 2").launch().await;
    let key = clients[1].status().await.unwrap().key;
    let for_all_lanes = [
        "forget --before 0",
        "fill",
        "allow-signing 0",
        "expect-slot 9",
        "add-epoch validators.toml",
        "set-root --none",
        "set-root none none",
        "peers",
        "take-over",
        "sign absent.key",
        "send-vote validators.toml",
        &format!("send --wait 1 --to {key} validators.toml"),
        &format!("ask --wait 1 --to {key} validators.toml"),
        "votes",
        "listen",
    ];
    for command in for_all_lanes {
        net.at(0, &format!("{command} --lane 1")).says(2, "'--lane");
    }
    net.at(0, "forget --before 0 --api unix:node-1/api.sock").says(2, "cannot be used with");

    let refusal = clients[0].lane(Lane(1)).forget_before(Slot(0)).await.unwrap_err();
    assert!(refusal.code() == Code::InvalidArgument && refusal.message().contains("all lanes"));
}
