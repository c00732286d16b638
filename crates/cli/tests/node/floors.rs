//! No wiped disk, restored backup or wrong clock makes a validator sign a slot twice.

use std::fs;
use std::process::Command;
use std::time::Duration;

use kestrel_api::{Client, Code};
use kestrel_node::{
    Config, EpochSpec, NotReady, Slot, Transport, ValidatorFile, read_key_file, read_validator_file,
};
use rustix::process::Signal;

use crate::devnet::{Devnet, Ran, eventually, publish};

pub fn copy(net: &Devnet, from: &str, to: &str) {
    _ = fs::remove_dir_all(net.path(to));
    Ran::of(Command::new("cp").arg("-a").args([net.path(from), net.path(to)])).ok();
}

/// Has the node's clock show 3 s before `slot`. To a node that is alone, a later genesis is a clock set back.
fn set_clock_back(net: &Devnet, slot: Slot) {
    let file = net.text("validators.toml");
    let line = file.lines().find(|line| line.starts_with("genesis_unix_ms")).unwrap();
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    net.edit("validators.toml", line, &format!("genesis_unix_ms = {}", now + 3000 - 400 * slot.0));
}

async fn start(net: &mut Devnet) -> Client {
    net.start(0);
    net.up(0).await.set_last_root(None).await.unwrap();
    net.ready(0).await
}

/// Asserts that a process which knows nothing of `slot` refuses it, both before and after a true floor.
async fn assert_refused(net: &Devnet, client: &Client, slot: Slot) {
    let refusal = client.publish(slot, None, b"again".to_vec()).await.unwrap_err();
    assert!(refusal.message().contains("kestrel allow-signing"), "{refusal}");
    net.at(0, &format!("allow-signing {}", slot.next())).ok();
    let refusal = client.publish(slot, None, b"again".to_vec()).await.unwrap_err();
    assert_eq!(refusal.code(), Code::AlreadyExists, "{refusal}");
}

/// Signs a slot, changes the disk, sets the clock back, and asks for the slot again.
async fn relive_a_slot(mut net: Devnet, change_disk: impl Fn(&Devnet)) {
    let client = start(&mut net).await;
    client.allow_signing_from(Slot(0)).await.unwrap();
    let slot = publish(&client, None, b"first").await.slot;
    net.signal(0, Signal::KILL);
    change_disk(&net);
    set_clock_back(&net, slot);
    let client = start(&mut net).await;
    let status = client.status().await.unwrap();
    tokio::time::sleep(status.clock.start(slot) - (status.now + Duration::from_secs(1))).await;
    assert_refused(&net, &client, slot).await;
    eventually(async || (client.status().await.unwrap().slot >= Some(slot)).then_some(())).await;
    assert!(publish(&client, None, b"later").await.slot > slot);
}

// Bug 325.
#[tokio::test]
async fn a_wiped_disk_and_a_clock_that_is_set_back_sign_no_slot_twice() {
    relive_a_slot(Devnet::init(1, 0), |net| {
        fs::remove_dir_all(net.path("node-0/data")).unwrap();
        net.at(0, "node").says(2, "kestrel format");
        net.at(0, "doctor").says(1, "kestrel format");
        assert!(!net.path("node-0/data").exists());
        net.at(0, "format").ok();
        net.at(0, "format").says(2, "none is ever overwritten");
    })
    .await;
}

#[tokio::test]
async fn a_restored_backup_and_a_clock_that_is_set_back_sign_no_slot_twice() {
    let mut net = Devnet::init(1, 0);
    start(&mut net).await.allow_signing_from(Slot(1)).await.unwrap();
    net.signal(0, Signal::TERM);
    copy(&net, "node-0", "backup");
    relive_a_slot(net, |net| copy(net, "backup", "node-0")).await;
}

#[tokio::test]
async fn a_backup_from_before_the_first_start_does_not_launch_again() {
    let net = Devnet::init(1, 0);
    copy(&net, "node-0", "backup");
    relive_a_slot(net, |net| copy(net, "backup", "node-0")).await;
}

// Bug 701.
#[tokio::test]
async fn a_launch_note_that_a_snapshot_has_brought_into_another_boot_gives_no_floor() {
    let mut net = Devnet::init(1, 0);
    net.write("node-0/node.key.launch/boot", "an earlier one");
    assert_eq!(start(&mut net).await.status().await.unwrap().signing_floor, None);
}

// Bug 701.
#[tokio::test]
async fn the_floor_of_now_goes_by_the_peers_if_the_nodes_clock_is_behind_and_needs_them() {
    let mut net = Devnet::init(2, 0);
    net.start(0);
    let client = net.up(0).await;
    net.at(0, "allow-signing --now").says(1, "or give the slot");

    let cluster = read_validator_file(&net.path("validators.toml")).unwrap();
    let key = read_key_file(&net.path("node-1/node.key")).unwrap();
    let mut config = Config::without_ledger(cluster, key);
    config.clock_offset = Some(Box::new(|| 1_000_000));
    let peer = Transport::start(config).unwrap();
    let true_slot = peer.status().await.unwrap().slot;
    net.at(0, "allow-signing --now").ok();
    assert!(client.status().await.unwrap().signing_floor > true_slot);
}

// Bugs 3208 and 3015.
#[tokio::test]
async fn the_floor_of_now_is_not_read_off_a_slot_that_no_known_epoch_governs() {
    let mut net = Devnet::init(2, 0);
    let mut file: ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
    (file.last_slot, file.genesis_unix_ms) = (Some(Slot(9)), file.genesis_unix_ms - 600_000);
    net.write("validators.toml", toml::to_string(&file).unwrap());
    (0..2).for_each(|node| net.start(node));
    let client = net.up(0).await;
    net.at(0, "allow-signing --now").says(1, "kestrel add-epoch");
    net.at(0, "allow-signing 99999999").says(2, "kestrel add-epoch");
    assert!(client.status().await.unwrap().signing_floor <= Some(Slot(0)));

    let mut epoch = EpochSpec::new(Slot(10)..=Slot(1 << 30), file.validators);
    (epoch.slot_ms, epoch.start_unix_ms) = (Some(200), Some(file.genesis_unix_ms + 4000));
    client.add_epoch(epoch).await.unwrap();
    let true_slot = client.status().await.unwrap().slot;
    net.at(0, "allow-signing --now").ok();
    assert!(client.status().await.unwrap().signing_floor > true_slot);
}

/// Kills a signer when the test ends.
struct Signer(std::process::Child);

impl Drop for Signer {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

// Bug 324. A signer's records are in the node's directory here, so they are restored with it.
#[tokio::test]
async fn a_restored_backup_signs_no_view_twice_with_or_without_a_remote_signer() {
    for signers in ["", " --remote-signers"] {
        let options = format!("--nodes 1 --consensus-slots --slot-ms 60000{signers}");
        let mut net = Devnet::with_options(1, &options);
        let open = async |net: &mut Devnet, slot| {
            let client = start(net).await;
            let status = client.status().await.unwrap();
            let line = format!(
                "sign node-0/signing.key --config node-0/node.toml --cluster {}",
                status.cluster
            );
            let signer = status.signer_down.then(|| Signer(net.command(&line).spawn().unwrap()));
            eventually(async || (!client.status().await.unwrap().signer_down).then_some(())).await;
            client.open_slot(slot, status.key).await.unwrap();
            (client, signer)
        };
        for slot in [Slot(1), Slot(2)] {
            copy(&net, "node-0", "backup");
            let (client, _signer) = open(&mut net, slot).await;
            client.allow_signing_from(slot).await.unwrap();
            client.publish(slot, None, b"first".to_vec()).await.unwrap();
            net.signal(0, Signal::TERM);
        }
        copy(&net, "backup", "node-0");
        if !signers.is_empty() {
            // The signer starts only on the operator's word, which here is false.
            let file: ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
            let key = file.validators[0].key;
            net.write(&format!("node-0/signing.key.slots/{key}/{}", file.cluster), "1\n");
        }
        let (client, _signer) = open(&mut net, Slot(2)).await;
        net.at(0, "allow-signing --now").says(2, "give the slot");
        assert_refused(&net, &client, Slot(2)).await;
    }
}

#[tokio::test]
async fn an_operator_is_told_that_a_restarted_node_needs_a_floor_and_can_give_one() {
    let (mut net, _) = Devnet::init(1, 0).launch().await;
    net.at(0, "status").says(0, "from slot 0 on");
    net.signal(0, Signal::KILL);
    let client = start(&mut net).await;
    net.at(0, "status").says(0, "kestrel allow-signing");
    let refused = net.at(0, "publish validators.toml");
    assert!(!refused.mentions("s for slot"), "it has waited for a slot that it cannot sign");
    refused.says(1, "kestrel allow-signing");
    net.at(0, "allow-signing").says(2, "<SLOT>");
    net.at(0, "allow-signing 99999999").says(2, "--far-ahead");
    // Bug 949.
    net.at(0, "allow-signing --now").says(1, "if that is right, run `kestrel allow-signing ");
    let status = client.status().await.unwrap();
    assert_eq!(status.signing_floor, None);
    let next = status.clock.next_after(status.now);
    net.at(0, &format!("allow-signing {next}")).says(0, "may sign from slot");
    net.at(0, "publish validators.toml").ok();
    net.at(0, "allow-signing 99999999 --far-ahead").ok();
    net.at(0, "allow-signing 0").says(0, "from slot 99999999 on");
}

#[test]
fn a_config_with_a_mount_file_is_told_how_to_upgrade() {
    let net = Devnet::init(1, 0);
    net.edit("node-0/node.toml", "data_dir", "mount_file = \"mount\"\ndata_dir");
    net.at(0, "node").says(2, "mount_file has been removed: delete this line");
}

// Bugs 360, 711, 1104 and 1281. No file can show that no block has become final elsewhere, and an earlier release left one that says so.
#[tokio::test]
async fn a_first_start_is_not_ready_until_it_is_told_the_root() {
    let mut net = Devnet::init(1, 1);
    let file: ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
    net.write("validators.toml.launch", file.cluster.to_string());
    net.start(1);
    let status = net.up(1).await.status().await.unwrap();
    assert_eq!(status.not_ready, Some(NotReady::Unconfirmed));
    net.at(1, "status --wait 0").says(1, "`kestrel set-root --none`");

    net.start(0);
    for node in 0..2 {
        net.at(node, "set-root --none --wait 90").ok();
        net.at(node, "status --wait 90").ok();
    }
}
