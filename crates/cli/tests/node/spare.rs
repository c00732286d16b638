//! `kestrel take-over`, between the hosts of one validator.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::process::Stdio;
use std::time::Duration;

use kestrel_api::{Client, Status};
use kestrel_node::{BlockRef, Lane, PublicKey, Slot, ValidatorFile};
use rustix::process::Signal;

use crate::devnet::*;
use crate::floors::copy;
use crate::signer::Signer;

/// Validator 0's first host, and its two spares. Nodes 1 and 2 are other validators.
const HOSTS: [u16; 3] = [OLD, SPARE, OTHER];
const OLD: u16 = 0;
const SPARE: u16 = 3;
const OTHER: u16 = 4;
const PEER: u16 = 1;

const NOT_BOOKED: &str = "not booked";

struct Hosts {
    net: RefCell<Devnet>,
    file: ValidatorFile,
    signers: RefCell<BTreeMap<u16, Signer>>,
    has_signers: bool,
}

impl Hosts {
    async fn launch(lanes: u8, has_signers: bool) -> Self {
        let signers = if has_signers { " --remote-signers" } else { "" };
        let options = "--nodes 3 --followers 2 --consensus-slots --slot-ms 20000 --book-slots";
        let net = Devnet::with_options(5, &format!("{options} --lanes {lanes}{signers}"));
        let file: ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
        let signer = format!("remote_signer = \"{}\"\n", file.validators[0].key);
        let signer = if has_signers { &signer } else { "" };
        let keys = format!("{signer}key_file = \"../node-0/node.key\"\nspare_key_file =");
        for spare in [SPARE, OTHER] {
            net.edit(&format!("node-{spare}/node.toml"), "key_file =", &keys);
            net.edit(&format!("node-{spare}/node.toml"), "bind =", "public_address =");
        }
        let hosts = Self { net: net.into(), file, signers: RefCell::default(), has_signers };
        for node in 0..5 {
            hosts.start(node).await;
        }
        for host in HOSTS {
            hosts.start_signer(host).await;
        }
        hosts
    }

    fn key(&self) -> PublicKey {
        self.file.validators[0].key
    }

    async fn connect(&self, node: u16) -> Result<Client, Status> {
        let target = self.net.borrow().target(node);
        Client::connect(&target).await
    }

    async fn client(&self, node: u16) -> Client {
        eventually(async || self.connect(node).await.ok()).await
    }

    /// Starts a node, whose engine knows nothing of what has been signed.
    async fn start(&self, node: u16) {
        self.net.borrow_mut().start(node);
        let client = self.client(node).await;
        client.set_last_root(None).await.unwrap();
        client.allow_signing_from(Slot(0)).await.unwrap();
    }

    fn kill(&self, node: u16) {
        self.signers.borrow_mut().remove(&node);
        self.net.borrow_mut().signal(node, Signal::KILL);
    }

    async fn wipe(&self, host: u16) {
        self.kill(host);
        std::fs::remove_dir_all(self.net.borrow().path(&format!("node-{host}/data"))).unwrap();
        self.at(host, "format").ok();
        self.start(host).await;
    }

    /// Starts a host on a copy of all its files.
    async fn restore(&self, host: u16, backup: &str) {
        let folder = format!("node-{host}");
        std::fs::remove_dir_all(self.net.borrow().path(&folder)).unwrap();
        copy(&self.net.borrow(), backup, &folder);
        self.start(host).await;
    }

    /// Copies the signing key and its records to `folder`, and says there that the key has never signed.
    fn copy_key(&self, folder: &str) {
        let net = self.net.borrow();
        std::fs::create_dir(net.path(folder)).unwrap();
        for name in ["signing.key", "signing.key.slots"] {
            copy(&net, &format!("node-0/{name}"), &format!("{folder}/{name}"));
        }
        net.write(
            &format!("{folder}/signing.key.slots/{}/{}", self.key(), self.file.cluster),
            "none\n",
        );
    }

    async fn start_signer(&self, host: u16) {
        self.start_signer_in("node-0", host).await
    }

    async fn start_signer_in(&self, folder: &str, host: u16) {
        if self.has_signers {
            self.stop_signer(host).await;
            self.spawn_signer(folder, host, &format!("{folder}/record-{host}"));
            self.until(host, |status| !status.signer_down).await;
        }
    }

    fn spawn_signer(&self, folder: &str, host: u16, record: &str) {
        let (cluster, lanes) = (self.file.cluster, self.file.lanes);
        let mut command = self.net.borrow().command(&format!(
            "sign {folder}/signing.key --cluster {cluster} --lanes {lanes} --record {record} \
             --config node-{host}/node.toml"
        ));
        let signer = Signer(command.stderr(Stdio::null()).spawn().unwrap());
        self.signers.borrow_mut().insert(host, signer);
    }

    async fn stop_signer(&self, host: u16) {
        self.signers.borrow_mut().remove(&host);
        self.until(host, |status| status.signer_down).await;
    }

    async fn until(&self, node: u16, holds: fn(&kestrel_api::client::NodeStatus) -> bool) {
        let client = self.client(node).await;
        eventually(async || client.status().await.ok().filter(holds)).await;
    }

    fn at(&self, node: u16, line: &str) -> Ran {
        self.net.borrow().at(node, line)
    }

    /// Has `host` sign a block of its own making. Each host picks another lane.
    async fn sign(&self, host: u16, slot: u64) -> Result<BlockRef, Status> {
        let lane = Lane((usize::from(host) % self.file.lanes.count()) as u8);
        let client = self.connect(host).await?.lane(lane);
        client.open_slot(Slot(slot), self.key()).await?;
        patiently(client.broadcast(Slot(slot), None, random_bytes(300_000))).await
    }

    /// The same, and waits until a peer has the block.
    async fn publish(&self, host: u16, slot: u64) -> BlockRef {
        // The keepers may not have found a new host yet.
        let block = eventually(async || match self.sign(host, slot).await {
            Err(why) if why.message().contains(NOT_BOOKED) => None,
            signed => Some(signed.unwrap()),
        })
        .await;
        let peer = self.client(PEER).await.lane(self.file.lanes.lane_of(block.id.slot()));
        peer.open_slot(Slot(slot), self.key()).await.unwrap();
        patiently(peer.await_block(block.id)).await.unwrap();
        block
    }

    async fn assert_refuses(&self, host: u16, slot: u64, why: &str) {
        let refusal = self.sign(host, slot).await.unwrap_err();
        assert!(refusal.message().contains(why), "{refusal}");
    }
}

// Bug 335.
#[tokio::test]
async fn a_running_host_stands_by_once_another_has_taken_over_and_can_take_over_again() {
    for lanes in [1, 2] {
        let hosts = Hosts::launch(lanes, true).await;
        hosts.publish(OLD, 1).await;
        hosts.at(SPARE, "status").says(0, "stands by until `kestrel take-over`");
        for (slot, new, old) in [(2, OTHER, OLD), (3, SPARE, OTHER), (4, OTHER, SPARE)] {
            for _ in 0..2 {
                hosts.at(new, "take-over").says(0, "the node is the validator");
            }
            hosts.until(old, |status| status.stands_by).await;
            hosts.assert_refuses(old, slot, "stands by").await;
            hosts.publish(new, slot).await;
        }
        hosts.until(SPARE, |status| status.feed.fed_by.is_some()).await;
    }
}

#[tokio::test]
async fn an_old_host_that_is_named_stands_by_at_once() {
    let hosts = Hosts::launch(1, false).await;
    hosts.at(OLD, "take-over").says(1, "spare_key_file");
    hosts.at(SPARE, "take-over --from node-1/node.toml").says(1, "of the same validator");
    let from = format!("take-over --from-api {}", hosts.net.borrow().target(OLD).address);
    hosts.at(SPARE, &from).says(1, "token");
    hosts.at(SPARE, &format!("{from} --from-token-file node-0/api.token")).ok();
    hosts.assert_refuses(OLD, 6, "stands by").await;
    hosts.publish(SPARE, 6).await;
    // Bug 790.
    assert!(!hosts.net.borrow().text("node-0/log").contains("in use twice"));
}

// Bug 947.
#[tokio::test]
async fn a_forced_takeover_gives_its_floor_also_when_it_is_repeated() {
    let hosts = Hosts::launch(1, false).await;
    hosts.kill(OLD);
    hosts.at(SPARE, "take-over --force").says(2, "--floor");
    hosts.at(SPARE, "take-over --force --floor 6").says(0, "slots from 6 on");
    hosts.publish(SPARE, 6).await;
    hosts.at(SPARE, "take-over --force --floor 50").says(0, "slots from 50 on");
}

// Bugs 700, 702, 766, 894, 1280, 1346, 1520, 1521, 1560, 1562, 1680 and 1760. No file of any host or signer knows of the slot.
#[tokio::test]
async fn a_slot_is_not_signed_again_by_a_host_that_is_wiped_or_restored_with_its_signer() {
    let hosts = Hosts::launch(1, true).await;
    hosts.at(SPARE, "take-over").ok();
    hosts.kill(SPARE);
    copy(&hosts.net.borrow(), "node-3", "backup");
    hosts.at(OTHER, "take-over").ok();
    hosts.publish(OTHER, 5).await;
    hosts.kill(OTHER);

    hosts.wipe(OLD).await;
    hosts.restore(SPARE, "backup").await;
    for (host, folder) in [(OLD, "first-copy"), (SPARE, "second-copy")] {
        hosts.copy_key(folder);
        hosts.start_signer_in(folder, host).await;
        assert!(hosts.sign(host, 5).await.is_err());
    }
    hosts.at(SPARE, "take-over --force --floor 0").ok();
    assert!(hosts.sign(SPARE, 5).await.is_err());
    hosts.publish(SPARE, 6).await;
}

#[tokio::test]
async fn a_spare_of_a_validator_that_does_not_book_is_refused_with_the_remedy() {
    let mut net = Devnet::with_followers(2, 0, 1);
    net.edit("node-2/node.toml", "key_file =", "key_file = '../node-0/node.key'\nspare_key_file =");
    net.start(2);
    net.up(2).await;
    for line in ["take-over", "take-over --force --floor 0"] {
        net.at(2, line).says(1, "`books_slots = true`");
    }
    net.at(2, "status").says(0, "`books_slots = true`");
}

// Bug 816. The host was down when an earlier release's signer fenced it, so its own files know nothing.
#[tokio::test]
async fn a_signer_whose_record_has_an_old_takeover_signs_no_unbooked_slot_until_the_host_is_forced()
{
    let mut net = Devnet::with_options(1, "--nodes 1 --remote-signers --consensus-slots");
    let file: ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
    let (key, cluster) = (file.validators[0].key, file.cluster);
    let record = format!("7\nterm 1 {}\nserved\n", PublicKey([1; 32]));
    net.write(&format!("node-0/signing.key.slots/{key}/{cluster}"), record);
    net.start(0);
    let client = net.ready(0).await;
    let mut command = net
        .command(&format!("sign node-0/signing.key --cluster {cluster} --config node-0/node.toml"));
    let _signer =
        Signer(command.stderr(std::fs::File::create(net.path("said")).unwrap()).spawn().unwrap());
    eventually(async || net.text("said").contains("take-over --force").then_some(())).await;
    assert!(client.status().await.unwrap().signer_down);

    net.at(0, "take-over --force --floor 0").ok();
    net.at(0, "status --wait 90").ok();
    for slot in [7, 8].map(Slot) {
        client.open_slot(slot, key).await.unwrap();
        assert_eq!(client.publish(slot, None, vec![1]).await.is_ok(), slot == Slot(8));
    }
}

// Bug 892.
#[tokio::test]
async fn a_spare_that_stands_by_takes_the_floor_of_now_although_no_peer_tells_it_the_time() {
    let mut net = Devnet::with_followers(2, 0, 1);
    net.edit("node-2/node.toml", "key_file =", "key_file = '../node-0/node.key'\nspare_key_file =");
    net.start(2);
    net.up(2).await;
    net.at(2, "allow-signing --now").ok();
}

// Bug 788.
#[tokio::test]
async fn repeating_a_takeover_leaves_the_block_that_is_being_published_alone() {
    let hosts = Hosts::launch(1, true).await;
    hosts.at(SPARE, "take-over").ok();
    hosts.publish(SPARE, 2).await;
    let spare = hosts.client(SPARE).await;
    spare.open_slot(Slot(3), hosts.key()).await.unwrap();
    let mut publisher = spare.begin_block(Slot(3), None);
    publisher.append(random_bytes(400_000)).await.unwrap();
    eventually(async || hosts.net.borrow().text("node-0/record-3").starts_with("3 ").then_some(()))
        .await;
    hosts.at(SPARE, "take-over").ok();
    patiently(publisher.finish()).await.unwrap();
}

/// Every host is asked to sign every slot, while takeovers are interrupted by kills.
async fn take_over_amid_kills(lanes: u8, has_signers: bool) {
    let hosts = Hosts::launch(lanes, has_signers).await;
    let latest_signer = Cell::new(None);
    let load = async {
        for slot in 1.. {
            let [a, b, c] = HOSTS.map(async |host| hosts.sign(host, slot).await.ok().map(|_| host));
            let signers = <[_; 3]>::from(tokio::join!(a, b, c));
            match Vec::from_iter(signers.into_iter().flatten())[..] {
                [] => {}
                [host] => latest_signer.set(Some(host)),
                ref several => panic!("slot {slot} was signed by the nodes {several:?}"),
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let takeovers = async {
        let mut old = OLD;
        for round in 0..12 {
            let new = [SPARE, OTHER][round % 2];
            let from = format!(" --from node-{old}/node.toml");
            let line = format!("take-over --config node-{new}/node.toml");
            let line = line + if round % 4 < 2 { "" } else { &from };
            let mut command = hosts.net.borrow().command(&line);
            let command = command.stdout(Stdio::null()).stderr(Stdio::null());
            let interrupted = Signer(command.spawn().unwrap());
            tokio::time::sleep(Duration::from_millis(fastrand::u64(..40))).await;
            let victim = [old, new, old][round % 3];
            if round % 3 < 2 {
                hosts.kill(victim);
                hosts.start(victim).await;
            }
            drop(interrupted);
            hosts.start_signer(victim).await;
            hosts.start_signer(new).await;
            hosts.net.borrow().run(&line).ok();
            latest_signer.set(None);
            eventually(async || latest_signer.get().filter(|&it| it == new)).await;
            hosts.until(old, |status| status.stands_by).await;
            old = new;
        }
    };
    tokio::select! {
        () = load => {}
        () = takeovers => {}
    }
}

#[tokio::test]
async fn no_slot_is_signed_twice_whatever_is_killed_during_a_takeover_with_remote_signers() {
    take_over_amid_kills(1, true).await;
    take_over_amid_kills(2, true).await;
}

#[tokio::test]
async fn no_slot_is_signed_twice_whatever_is_killed_during_a_takeover() {
    take_over_amid_kills(1, false).await;
    take_over_amid_kills(2, false).await;
}
