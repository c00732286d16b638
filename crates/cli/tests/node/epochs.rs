//! Changing the validator set while blocks flow.

use std::time::Duration;

use kestrel_api::{Client, Code};
use kestrel_node::{BlockRef, EpochSpec, PublicKey, Slot, Validator, ValidatorFile};
use rustix::process::Signal;

use crate::devnet::*;

const LEAVER: usize = 2;
const JOINER: usize = 4;

/// Publishes in each slot from `slot` on, each block on the last, until the joiner has led twice.
async fn grow(chain: &mut Vec<BlockRef>, clients: &[Client], mut slot: Slot) {
    let mut keys = Vec::new();
    for client in clients {
        keys.push(client.status().await.unwrap().key);
    }
    let mut led_by_joiner = 0;
    while led_by_joiner < 2 {
        let leader = clients[0].leaders(slot, 1).await.unwrap()[0];
        let node = keys.iter().position(|key| *key == leader).unwrap();
        let status = clients[node].status().await.unwrap();
        tokio::time::sleep(status.clock.start(slot) - Duration::from_millis(500) - status.now)
            .await;
        match clients[node].publish(slot, chain.last().copied(), contents(slot)).await {
            Ok(block) => {
                chain.push(block);
                led_by_joiner += usize::from(node == JOINER);
            }
            Err(why) => assert!(overslept(&why), "node {node} in slot {slot}: {why:?}"),
        }
        slot = slot.next();
    }
}

fn contents(slot: Slot) -> Vec<u8> {
    slot.0.to_le_bytes().repeat(25_000)
}

// Bug 3016.
#[tokio::test]
async fn the_doctor_judges_the_disk_by_the_slot_time_of_the_stored_epochs() {
    let mut net = Devnet::init(1, 0);
    let mut file: ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
    (file.last_slot, file.genesis_unix_ms) = (Some(Slot(0)), file.genesis_unix_ms - 600_000);
    net.write("validators.toml", toml::to_string(&file).unwrap());
    let hours = |net: &Devnet| {
        let said = net.at(0, "doctor").stdout;
        let (before, _) = said.split_once(" hours of full blocks").expect(&said);
        before.rsplit(' ').next().unwrap().parse::<f64>().unwrap()
    };
    let before = hours(&net);
    net.start(0);
    let mut epoch = EpochSpec::new(Slot(1)..=Slot(1 << 20), file.validators);
    (epoch.slot_ms, epoch.start_unix_ms) = (Some(4_000_000), Some(file.genesis_unix_ms + 400));
    net.up(0).await.add_epoch(epoch).await.unwrap();
    net.signal(0, Signal::TERM);
    assert!(hours(&net) > 100.0 * before.max(0.1));
}

#[tokio::test]
async fn no_block_is_lost_when_one_validator_joins_and_another_leaves() {
    // Three validators, a member without stake, and a node that the validator file does not list.
    let mut net = Devnet::init(3, 2).until(50);
    let mut file: ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
    let mut validators = file.validators.clone();
    let joiner = file.validators.remove(JOINER);
    net.write("validators.toml", toml::to_string(&file).unwrap());
    net.at(4, "node").says(2, "not in the validator file");
    net.edit("node-4/node.toml", "[api]", &format!("bind = \"{}\"\n[api]", joiner.address));
    (0..5).for_each(|node| net.start(node));
    let founding = |last| EpochSpec::new(Slot(0)..=Slot(last), file.validators.clone());
    let mut clients = Vec::new();
    for node in 0..5 {
        clients.push(if node < 4 { net.ready(node).await } else { net.up(node).await });
    }
    let first = in_own_slot(&clients[LEAVER], async |slot| {
        clients[LEAVER].publish(slot, None, contents(slot)).await
    });
    let mut chain = vec![first.await.unwrap()];

    validators[JOINER].stake = validators[LEAVER].stake;
    validators.remove(LEAVER);
    let first_slot = Slot(clients[0].status().await.unwrap().slot.unwrap().0.max(26) + 25);
    for client in &clients {
        client.add_epoch(founding(first_slot.0 - 1)).await.unwrap();
    }
    let leaders = vec![joiner.key, validators[0].key, validators[1].key];
    let epoch = EpochSpec {
        first_slot,
        last_slot: Slot(999_999),
        validators,
        leaders,
        max_block_bytes: Some(300_000),
        features: Default::default(),
        slot_ms: None,
        start_unix_ms: None,
    };
    net.write("epoch.toml", toml::to_string(&epoch).unwrap());
    (0..5).for_each(|node| net.at(node, "add-epoch epoch.toml").says(0, "stored"));
    net.ready(4).await;
    patiently(grow(&mut chain, &clients, Slot(first_slot.0 - 5))).await;

    assert_eq!(clients[0].status().await.unwrap().max_block_bytes, 300_000);

    let tip = *chain.last().unwrap();
    for (node, client) in clients.iter().enumerate() {
        if node != LEAVER {
            client.set_root(tip).await.unwrap();
        }
        for &block in chain.iter().filter(|block| node != LEAVER || block.slot < first_slot) {
            assert!(read(client, block).await == contents(block.slot));
        }
    }
    assert_eq!(clients[LEAVER].status().await.unwrap().stake, 0);

    net.signal(0, Signal::KILL);
    net.start(0);
    let client = net.up(0).await;
    assert_eq!(client.status().await.unwrap().epochs, [Slot(0), first_slot]);
    client.add_epoch(epoch.clone()).await.unwrap();
    let rewritten = client.add_epoch(EpochSpec { leaders: vec![], ..epoch.clone() }).await;
    assert_eq!(rewritten.unwrap_err().code(), Code::FailedPrecondition);
    let empty = EpochSpec::new(Slot(1_000_000)..=Slot(1_000_000), vec![]);
    assert_eq!(client.add_epoch(empty).await.unwrap_err().code(), Code::InvalidArgument);
}

#[tokio::test]
async fn the_slot_time_is_halved_while_blocks_flow_and_stays_so_after_a_restart() {
    let mut net = Devnet::init(3, 0).until(10);
    (0..3).for_each(|node| net.start(node));
    let file: ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
    let mut clients = Vec::new();
    for node in 0..3 {
        clients.push(net.up(node).await);
    }
    let status = clients[0].status().await.unwrap();
    let first_slot = Slot(status.slot.unwrap_or_default().0.max(10) + 15);
    let start = status.clock.start(first_slot);
    let epoch = EpochSpec {
        slot_ms: Some(file.slot_ms / 2),
        leaders: vec![status.key],
        ..EpochSpec::new(first_slot..=Slot(999_999), file.validators.clone())
    };
    net.write("epoch.toml", toml::to_string(&epoch).unwrap());
    let line = format!("start_unix_ms = {}", start.0 / 1_000_000);
    net.at(0, "add-epoch epoch.toml").says(1, &line);
    net.write("epoch.toml", format!("{line}\n{}", net.text("epoch.toml")));
    for (node, client) in (0..).zip(&clients) {
        let founding = EpochSpec::new(Slot(0)..=Slot(first_slot.0 - 1), file.validators.clone());
        client.add_epoch(founding).await.unwrap();
        net.at(node, "add-epoch epoch.toml").says(0, "stored");
        net.ready(node).await;
    }
    let mut chain = Vec::<BlockRef>::new();
    while chain.iter().filter(|block| block.slot >= first_slot).count() < 3 {
        let publish =
            async |slot| clients[0].publish(slot, chain.last().copied(), contents(slot)).await;
        let block = in_own_slot(&clients[0], publish).await.unwrap();
        chain.push(block);
    }
    net.signal(1, Signal::KILL);
    net.start(1);
    let client = net.up(1).await;
    client.set_root(*chain.last().unwrap()).await.unwrap();
    for &block in &chain {
        assert!(read(&client, block).await == contents(block.slot));
    }
    let status = client.status().await.unwrap();
    assert_eq!(status.clock.slot_len * 2, Duration::from_millis(file.slot_ms.into()));
    assert_eq!(status.clock.start(Slot(first_slot.0 + 10)), start + 10 * status.clock.slot_len);
    assert_eq!(status.slot, status.clock.slot_at(status.now));
}

#[tokio::test]
async fn an_epoch_with_a_last_slot_and_a_bad_entry_is_stored_and_missed_when_deleted() {
    let mut net = Devnet::init(1, 0).until(9999);
    net.start(0);
    net.up(0).await;
    let file: ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
    let mut validators = file.validators.clone();
    validators.push(Validator { key: PublicKey([0; 32]), ..validators[0] });
    let (first_slot, last_slot) = (Slot(10_000), Slot(10_002));
    let epoch = EpochSpec {
        first_slot,
        last_slot,
        validators,
        leaders: vec![],
        max_block_bytes: None,
        features: Default::default(),
        slot_ms: None,
        start_unix_ms: None,
    };
    net.write("epoch.toml", toml::to_string(&epoch).unwrap());
    net.at(0, "add-epoch epoch.toml").says(0, "stored");
    assert_eq!(net.up(0).await.leaders(Slot(9_999), 10).await.unwrap().len(), 4);

    net.signal(0, Signal::KILL);
    std::fs::remove_file(net.path("node-0/data/segments/0000000000")).unwrap();
    net.run("node --config node-0/node.toml").says(2, "kestrel recover");
    net.run("recover --config node-0/node.toml").says(0, "0000000000 was missing or incomplete");
    net.start(0);
    let client = net.up(0).await;
    assert_eq!(client.leaders(Slot(9_999), 10).await.unwrap().len(), 1);
    net.at(0, "add-epoch epoch.toml").says(0, "stored");
    assert_eq!(client.leaders(Slot(9_999), 10).await.unwrap().len(), 4);
}

#[tokio::test]
async fn several_epochs_are_given_newest_first() {
    let mut net = Devnet::init(1, 0).until(999);
    net.start(0);
    net.up(0).await;
    let file: ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
    for first in [1000, 2000, 3000] {
        let (first_slot, validators) = (Slot(first), file.validators.clone());
        let epoch = EpochSpec::new(first_slot..=first_slot, validators);
        net.write(&format!("{first}.toml"), toml::to_string(&epoch).unwrap());
    }
    let stored = |slot| format!("stored the epoch of 1 members for slots {slot} to {slot}\n");
    let said = [3000, 2000, 1000].map(stored).concat();
    net.at(0, "add-epoch 2000.toml 3000.toml 1000.toml").says(0, &said);
}

#[tokio::test]
async fn each_refusal_of_an_epoch_says_how_to_end_it() {
    let (mut net, _) = Devnet::init(1, 0).launch().await;
    let file = net.text("validators.toml");
    let members = &file[file.find("[[validator]]").unwrap()..];
    net.write("endless.toml", format!("first_slot = 1000\n{members}"));
    net.write("early.toml", format!("first_slot = 999\nlast_slot = 2000\n{members}"));
    net.write("epoch.toml", format!("first_slot = 1000\nlast_slot = 2000\n{members}"));
    net.at(0, "add-epoch epoch.toml").says(1, "put `last_slot = N` at the top");

    net.signal(0, Signal::TERM);
    let mut net = net.until(999);
    net.start(0);
    net.up(0).await;
    net.at(0, "add-epoch endless.toml").says(1, "set `last_slot`");
    net.at(0, "add-epoch early.toml").says(1, "overlaps that of slots 0 to 999");
    net.at(0, "add-epoch --latest epoch.toml").says(2, "`--latest` has been removed");
    net.at(0, "add-epoch epoch.toml").says(0, "for slots 1000 to 2000");
}

#[tokio::test]
async fn the_command_gives_every_epoch_although_its_output_is_full_or_closed() {
    let (net, clients) = Devnet::init(1, 0).until(9999).launch().await;
    let file: ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
    let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
    let closed = std::io::pipe().unwrap().1;
    for (first, output) in [(10_000, std::process::Stdio::from(full)), (20_000, closed.into())] {
        for (name, slot) in [("a", first), ("b", first + 1000)] {
            let spec = EpochSpec::new(Slot(slot)..=Slot(slot), file.validators.clone());
            net.write(name, toml::to_string(&spec).unwrap());
        }
        Ran::of(net.command("add-epoch a b --config node-0/node.toml").stdout(output)).ok();
    }
    assert_eq!(clients[0].status().await.unwrap().epochs.len(), 5);
}

#[tokio::test]
async fn the_status_warns_that_the_epochs_are_running_out_until_they_are_extended() {
    let mut net = Devnet::with_options(1, "--nodes 1 --last-slot 99");
    let file = net.text("validators.toml");
    net.write("validators.toml", format!("schedule = \"consensus\"\n{file}"));
    net.start(0);
    let client = net.up(0).await;
    let key = client.status().await.unwrap().key;
    client.open_slot(Slot(95), key).await.unwrap();
    assert!(net.at(0, "status").mentions("its epochs end with slot 99"));
    let refusal = client.open_slot(Slot(100), key).await.unwrap_err();
    assert!(refusal.message().contains("kestrel add-epoch"), "{refusal}");

    let members = &file[file.find("[[validator]]").unwrap()..];
    net.write("longer.toml", format!("first_slot = 0\nlast_slot = 999\n{members}"));
    net.at(0, "add-epoch longer.toml").ok();
    client.open_slot(Slot(100), key).await.unwrap();
    let status = client.status().await.unwrap();
    assert_eq!((status.epochs_last_slot, status.epochs_ending), (Some(Slot(999)), false));
}
