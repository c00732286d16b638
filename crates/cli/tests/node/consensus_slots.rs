//! A cluster whose slots follow consensus, driven through gRPC.

use kestrel_api::Code;
use kestrel_node::{BlockRef, NotReady, Slot};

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
