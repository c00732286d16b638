//! Validators that book their slots, as real processes.

use std::fs;

use kestrel_api::{Client, Code, proto};
use kestrel_node::{EpochSpec, Slot, ValidatorFile};
use rustix::process::Signal;

use crate::devnet::*;

/// Has node 0 open `slot` and publish in it. Its peers do not open the slot, so they never hold the block.
async fn lead(client: &Client, slot: u64) -> Result<(), kestrel_api::Status> {
    client.open_slot(Slot(slot), client.status().await?.key).await?;
    // A busy machine may take the keepers longer than a block waits.
    eventually(async || match client.publish(Slot(slot), None, random_bytes(100)).await {
        Err(why) if why.message().contains("booked it in time") => None,
        outcome => Some(outcome.map(drop)),
    })
    .await
}

// Bugs 1562 and 1644.
#[tokio::test]
async fn a_wiped_validator_with_a_false_floor_signs_no_slot_again_although_all_its_keepers_were_killed()
 {
    for ledger in ["", " --no-ledger"] {
        let options = format!("--nodes 3 --book-slots --consensus-slots --slot-ms 60000{ledger}");
        let (mut net, clients) = Devnet::with_options(3, &options).launch().await;
        clients[0].allow_signing_from(Slot(0)).await.unwrap();
        net.at(0, "expect-slot 5").ok();
        eventually(async || (clients[0].status().await.unwrap().booked_slots == 1).then_some(()))
            .await;
        net.at(0, "status").says(0, "booked slots from 0 on; 1 coming ones are booked");
        lead(&clients[0], 5).await.unwrap();

        (0..3).for_each(|node| _ = net.signal(node, Signal::KILL));
        if fs::remove_dir_all(net.path("node-0/data")).is_ok() {
            net.at(0, "format").ok();
        }
        let (net, clients) = net.launch().await;
        clients[0].allow_signing_from(Slot(0)).await.unwrap();
        let refusal = lead(&clients[0], 5).await.unwrap_err();
        assert_eq!(refusal.code(), Code::Unavailable);
        assert!(refusal.message().contains("booked it for another process"), "{refusal}");
        assert!(net.at(0, "status").mentions("its latest slot was not booked"));
        assert_eq!(clients[0].status().await.unwrap().counters["signature_requests"], 0);
        lead(&clients[0], 6).await.unwrap();
    }
}

#[tokio::test]
async fn a_transport_that_has_nowhere_to_keep_bookings_says_so_and_books_none() {
    let net = Devnet::with_options(2, "--nodes 2 --book-slots --consensus-slots --no-ledger");
    net.edit("node-1/node.toml", "terms_dir = \"terms\"", "");
    let (net, clients) = net.launch().await;
    net.logs(1, "it has no `terms_dir`").await;
    assert!(net.at(1, "status").mentions("books no slots for other validators"));
    clients[0].allow_signing_from(Slot(0)).await.unwrap();
    clients[0].open_slot(Slot(1), clients[0].status().await.unwrap().key).await.unwrap();
    let refusal = clients[0].publish(Slot(1), None, "x").await.unwrap_err();
    assert!(refusal.message().contains("only 0% of the other validators' stake"), "{refusal}");
    assert!(kestrel_api::client::made_no_block(&refusal));
}

#[tokio::test]
async fn an_epoch_that_begins_bookings_outlasts_a_restart_and_has_no_key_for_a_release_without_them()
 {
    let (mut net, clients) =
        Devnet::with_options(2, "--nodes 2 --consensus-slots --last-slot 9").launch().await;
    let file: ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
    let mut epoch = EpochSpec::new(Slot(10)..=Slot(19), file.validators);
    epoch.validators[0].books_slots = true;
    let mut sent = proto::Epoch::from(epoch.clone());
    assert!(sent.validators[0].key.is_empty());
    sent.validators[0].key = sent.validators[0].booking_key.clone();
    assert!(EpochSpec::try_from(sent).unwrap_err().message().contains("both"));

    net.write("epoch.toml", toml::to_string(&epoch).unwrap());
    net.at(0, "add-epoch epoch.toml").ok();
    drop(clients);
    net.signal(0, Signal::KILL);
    net.start(0);
    let client = net.ready(0).await;
    client.open_slot(Slot(10), epoch.validators[0].key).await.unwrap();
    assert!(client.status().await.unwrap().books_slots);
    epoch.validators[0].books_slots = false;
    assert!(client.add_epoch(epoch).await.unwrap_err().message().contains("another epoch starts"));
}
