//! A cluster whose slots follow consensus, driven through gRPC.

use kestrel_api::Code;
use kestrel_api::client::Event;
use kestrel_node::{BlockRef, NotReady, Slot};
use std::collections::{BTreeMap, BTreeSet};

use crate::devnet::*;

#[tokio::test]
async fn a_client_opens_slots_and_awaits_reads_and_roots_blocks_by_their_ids() {
    let mut net = Devnet::init(3, 0);
    net.write(
        "validators.toml",
        format!("schedule = \"consensus\"\n{}", net.text("validators.toml")),
    );
    (0..3).for_each(|node| net.start(node));
    let (leader, voter, laggard) = (net.ready(0).await, net.ready(1).await, net.ready(2).await);
    let (slot, key, contents) = (Slot(41), leader.status().await.unwrap().key, vec![7; 300_000]);
    let publish = || leader.publish(slot, None, contents.clone());

    assert_eq!(publish().await.unwrap_err().code(), Code::FailedPrecondition, "it is not open");
    leader.open_slot(slot, key).await.unwrap();
    assert!(publish().await.unwrap_err().message().contains("lowest slot"));
    leader.allow_signing_from(Slot(0)).await.unwrap();
    let block = publish().await.unwrap();

    assert_eq!(voter.block_by_id(block.id).await.err().unwrap().code(), Code::Unavailable);
    voter.open_slot(slot, key).await.unwrap();
    assert_eq!(voter.await_block(block.id).await.unwrap().block, block);
    let status = voter.status().await.unwrap();
    assert!(status.slots_follow_consensus && status.slot == Some(slot));

    let misnamed = BlockRef { slot: Slot(40), ..block };
    let refusals = [
        laggard.set_root(misnamed).await.err(),
        laggard.start_from(misnamed).await.err(),
        laggard.fetch(misnamed).await.err(),
        laggard.block(misnamed.slot, Some(block.id)).await.err(),
        laggard.publish(Slot(42), Some(misnamed), "").await.err(),
    ];
    for refusal in refusals.map(Option::unwrap) {
        assert_eq!(refusal.code(), Code::InvalidArgument);
        assert_eq!(refusal.message(), "slot 40 was given with the id of a block of slot 41");
    }

    // This node is never told who led the slot.
    laggard.set_root(block.id.into()).await.unwrap();
    laggard.await_block(block.id).await.unwrap();
    let read = laggard.block_by_id(block.id).await.unwrap().read_to_end().await.unwrap();
    assert_eq!(read, contents);
}

#[tokio::test]
async fn a_node_with_another_validator_file_says_what_to_compare() {
    let mut net = Devnet::init(3, 0);
    let file = format!("schedule = \"consensus\"\n{}", net.text("validators.toml"));
    net.write("validators.toml", &file);
    net.write("other.toml", file.replace("max_block_bytes = 8", "max_block_bytes = 4"));
    net.edit("node-2/node.toml", "validators.toml", "other.toml");
    (0..3).for_each(|node| net.start(node));
    let odd = net.up(2).await;
    let differs = |why: &NotReady| *why == NotReady::OtherSettings;
    eventually(async || odd.status().await.unwrap().not_ready.filter(differs)).await;
    net.at(2, "status").says(0, "max_block_bytes, coding");
}

#[tokio::test]
async fn a_replay_connects_no_pruned_block_whose_parent_it_has_forgotten() {
    let options = "--nodes 1 --consensus-slots --slot-ms 120000";
    let (_net, clients) = Devnet::with_options(1, options).launch().await;
    let (client, key) = (&clients[0], clients[0].status().await.unwrap().key);
    client.allow_signing_from(Slot(0)).await.unwrap();
    let mut slot = Slot(0);
    let mut build_on = async |parent| {
        slot = slot.next();
        client.open_slot(slot, key).await.unwrap();
        client.publish(slot, parent, "a block").await.unwrap()
    };
    let (forgotten, mut tip) = (build_on(None).await, build_on(None).await);
    for _ in 0..600 {
        tip = build_on(Some(tip)).await;
    }
    let child = build_on(Some(forgotten)).await;
    build_on(Some(child)).await;
    let rival = build_on(Some(tip)).await;
    tip = build_on(Some(tip)).await;
    client.set_root(tip).await.unwrap();

    let mut events = client.subscribe(Some(Slot(0))).await.unwrap();
    let (mut parents, mut connected) = (BTreeMap::new(), BTreeSet::from([None]));
    loop {
        match patiently(events.next()).await.unwrap().event {
            Event::Complete { info, .. } => _ = parents.insert(info.block, info.parent),
            Event::Connected(block) => {
                assert!(connected.contains(&parents[&block]), "{block} comes before its parent");
                connected.insert(Some(block));
            }
            Event::Rooted(root) if root == tip => break,
            _ => {}
        }
    }
    assert!(!connected.contains(&Some(forgotten)) && connected.contains(&Some(rival)));
}

/// Once there is a file `slept`, this leaves 2 s out of the clock that Linux stops in a suspend.
const SUSPEND: &str = r#"
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int slept = clock == CLOCK_MONOTONIC && access("slept", F_OK) == 0;
    int result = syscall(SYS_clock_gettime, clock, time);
    time->tv_sec -= 2 * slept;
    return result;
}"#;

// Bug 778.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_root_grows_old_while_the_machine_is_suspended() {
    let mut net = Devnet::with_options(1, "--nodes 1 --consensus-slots --slot-ms 120000");
    net.write("suspend.c", SUSPEND);
    let mut compiler = std::process::Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o", "suspend.so", "suspend.c"]);
    Ran::of(compiler.current_dir(net.path(""))).ok();
    let mut node = net.command("node --config node-0/node.toml");
    net.start_as(0, node.env("LD_PRELOAD", net.path("suspend.so")));
    let client = net.ready(0).await;
    client.allow_signing_from(Slot(0)).await.unwrap();
    client.open_slot(Slot(1), client.status().await.unwrap().key).await.unwrap();
    let block = client.publish(Slot(1), None, "a block").await.unwrap();
    client.set_last_root(Some(block)).await.unwrap();

    let slept = std::time::Duration::from_secs(2);
    net.pause(0).await;
    tokio::time::sleep(slept).await;
    net.write("slept", "");
    net.resume(0);
    let age = client.status().await.unwrap().root_age;
    assert!(age >= Some(slept), "{age:?}");
}
