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
    eventually(async || match client.broadcast(Slot(slot), None, random_bytes(100)).await {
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

// Bug 3480.
#[tokio::test]
async fn a_keeper_whose_file_is_damaged_says_so_and_learns_its_bookings_again() {
    let options = "--nodes 2 --book-slots --consensus-slots --no-ledger";
    let (mut net, clients) = Devnet::with_options(2, options).launch().await;
    clients[0].allow_signing_from(Slot(0)).await.unwrap();
    lead(&clients[0], 5).await.unwrap();
    let file = |node: usize| {
        let paths = fs::read_dir(net.path(&format!("node-{node}/terms"))).unwrap();
        paths
            .map(|it| it.unwrap().path())
            .find(|it| it.extension() == Some("bookings".as_ref()))
            .unwrap()
    };
    let (leaders, keepers) = (file(0), file(1));
    eventually(async || fs::read_to_string(&leaders).unwrap().contains(" first 5 ").then_some(()))
        .await;
    (0..2).for_each(|node| _ = net.signal(node, Signal::KILL));
    fs::write(&keepers, fs::read_to_string(&keepers).unwrap().replace(" first 5 ", " first 4 "))
        .unwrap();

    let (net, clients) = net.launch().await;
    net.logs(1, "`*.bookings` in `terms_dir`, is damaged").await;
    clients[0].allow_signing_from(Slot(0)).await.unwrap();
    let refusal = lead(&clients[0], 5).await.unwrap_err();
    assert!(refusal.message().contains("booked it for another process"), "{refusal}");
    lead(&clients[0], 6).await.unwrap();
    eventually(async || (!net.at(1, "status").mentions("books no slots")).then_some(())).await;
}

// Bug 3362.
#[tokio::test]
async fn a_slot_that_was_booked_and_not_signed_outlasts_a_clean_stop_of_every_node() {
    let options = "--nodes 2 --book-slots --consensus-slots --slot-ms 60000";
    let (mut net, clients) = Devnet::with_options(2, options).launch().await;
    clients[0].allow_signing_from(Slot(0)).await.unwrap();
    net.at(0, "expect-slot 5").ok();
    eventually(async || (clients[0].status().await.unwrap().booked_slots == 1).then_some(())).await;
    drop(clients);
    [1, 0].into_iter().for_each(|node| _ = net.signal(node, Signal::TERM));
    let (_net, clients) = net.launch().await;
    clients[0].allow_signing_from(Slot(0)).await.unwrap();
    lead(&clients[0], 5).await.unwrap();
}

// Bug 3305.
#[test]
fn the_doctor_fails_a_keeper_that_cannot_write_its_terms_dir() {
    let net = Devnet::with_options(2, "--nodes 2 --book-slots --consensus-slots --no-ledger");
    assert!(net.at(1, "doctor").mentions("bookings can be kept in"));
    net.edit("node-1/node.toml", "terms_dir = \"terms\"", "terms_dir = \"node.key/terms\"");
    net.at(1, "doctor").says(1, "FAIL terms   cannot keep bookings in");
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
