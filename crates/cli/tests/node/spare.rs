//! `kestrel take-over`, between the hosts of one validator.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::process::Stdio;
use std::time::Duration;

use kestrel_api::{Client, Code, Status};
use kestrel_node::{BlockRef, Lane, PublicKey, Slot, ValidatorFile};
use rustix::process::{Pid, Signal, kill_process};

use crate::devnet::*;
use crate::floors::copy;
use crate::signer::Signer;

/// Validator 0's first host, and its two spares. Nodes 1 and 2 are other validators.
const HOSTS: [u16; 3] = [OLD, SPARE, OTHER];
const OLD: u16 = 0;
const SPARE: u16 = 3;
const OTHER: u16 = 4;
const PEER: u16 = 1;

struct Hosts {
    net: RefCell<Devnet>,
    file: ValidatorFile,
    signers: RefCell<BTreeMap<u16, Signer>>,
    has_signers: bool,
}

impl Hosts {
    async fn launch(lanes: u8, has_signers: bool) -> Self {
        let signers = if has_signers { " --remote-signers" } else { "" };
        let options = "--nodes 3 --followers 2 --consensus-slots --slot-ms 20000";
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

    /// Copies the signing key and its records to `folder`, and says there that slot 5 is the highest.
    fn copy_key(&self, folder: &str, keeps_term: bool) {
        let net = self.net.borrow();
        std::fs::create_dir(net.path(folder)).unwrap();
        for name in ["signing.key", "signing.key.slots"] {
            copy(&net, &format!("node-0/{name}"), &format!("{folder}/{name}"));
        }
        let shared = format!("{folder}/signing.key.slots/{}/{}", self.key(), self.file.cluster);
        let text = net.text(&shared);
        let rest = if keeps_term { text.split_once('\n').unwrap().1 } else { "" };
        net.write(&shared, format!("5\n{rest}"));
    }

    async fn start_signer(&self, host: u16) {
        self.start_signer_in("node-0", host).await
    }

    async fn start_signer_in(&self, folder: &str, host: u16) {
        if self.has_signers {
            self.stop_signer(host).await;
            self.spawn_signer(folder, host, &format!("record-{host}"));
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

    /// Stops a signer as an operator would, where [`Self::stop_signer`] kills it.
    async fn end_signer(&self, host: u16, signal: Signal) {
        let signer = self.take_signer(host);
        kill_process(Pid::from_child(&signer.0), signal).unwrap();
        until_exit(signer).await;
    }

    /// Leaves a signer running, whatever others are started for its host.
    fn take_signer(&self, host: u16) -> Signer {
        self.signers.borrow_mut().remove(&host).unwrap()
    }

    /// Starts a signer beside the host's present one, which then exits.
    async fn replace_signer(&self, folder: &str, host: u16, record: &str) {
        let first = self.take_signer(host);
        self.spawn_signer(folder, host, record);
        until_exit(first).await;
    }

    async fn until_record_fences_nobody(&self) {
        let shared = format!("node-0/signing.key.slots/{}/{}", self.key(), self.file.cluster);
        eventually(async || (!self.net.borrow().text(&shared).contains("served")).then_some(()))
            .await;
    }

    /// Has the first host hand over to a spare whose signer is down, and loses the answer.
    async fn interrupt_handover(&self) {
        self.stop_signer(SPARE).await;
        let bid = self.client(SPARE).await.bid().await.unwrap();
        self.client(OLD).await.hand_over(bid).await.unwrap();
        self.until_record_fences_nobody().await;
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
        let block = self.sign(host, slot).await.unwrap();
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

async fn until_exit(mut signer: Signer) {
    eventually(async || signer.0.try_wait().unwrap()).await;
}

// Bug 335.
#[tokio::test]
async fn the_signer_fences_an_old_host_that_was_cut_off_whatever_restarts() {
    for lanes in [1, 2] {
        let hosts = Hosts::launch(lanes, true).await;
        hosts.publish(OLD, 5).await;
        hosts.at(SPARE, "status").says(0, "stands by until `kestrel take-over`");
        hosts.stop_signer(OLD).await;
        hosts.at(SPARE, "take-over").says(0, "in term 1, and signs from slot 6 on");
        hosts.publish(SPARE, 6).await;

        hosts.start_signer(SPARE).await;
        hosts.start_signer(OLD).await;
        hosts.assert_refuses(OLD, 7, "stands by").await;
        hosts.wipe(OLD).await;
        hosts.start_signer(OLD).await;
        hosts.assert_refuses(OLD, 7, "stands by").await;
        hosts.publish(SPARE, 7).await;
    }
}

#[tokio::test]
async fn a_running_host_stands_by_once_another_has_taken_over_and_can_take_over_again() {
    let hosts = Hosts::launch(1, true).await;
    let spare = hosts.client(SPARE).await;
    let held_up = spare.bid().await.unwrap();
    hosts.at(OTHER, "take-over").says(0, "in term 1");
    assert!(spare.take_over(held_up).await.unwrap_err().message().contains("has taken over since"));
    hosts.until(OLD, |status| status.stands_by).await;
    hosts.until(SPARE, |status| status.term.is_some()).await;
    for (term, new, old) in [(2, SPARE, OTHER), (3, OTHER, SPARE)] {
        for _ in 0..2 {
            hosts.at(new, "take-over").says(0, &format!("in term {term}"));
        }
        hosts.until(old, |status| status.stands_by && status.feed.fed_by.is_some()).await;
        hosts.publish(new, term).await;
    }
}

#[tokio::test]
async fn without_a_signer_that_keeps_terms_the_old_host_must_hand_over() {
    let hosts = Hosts::launch(1, false).await;
    hosts.publish(OLD, 5).await;
    hosts.at(OLD, "take-over").says(1, "spare_key_file");
    hosts.at(SPARE, "take-over").says(1, "kestrel take-over --from");
    hosts.at(SPARE, "take-over --from node-1/node.toml").says(1, "of the same validator");
    let from = format!("take-over --from-api {}", hosts.net.borrow().target(OLD).address);
    hosts.at(SPARE, &from).says(1, "token");
    hosts.at(SPARE, &format!("{from} --from-token-file node-0/api.token")).says(0, "slot 6 on");
    hosts.kill(OLD);
    hosts.start(OLD).await;
    hosts.assert_refuses(OLD, 6, "stands by").await;
    hosts.publish(SPARE, 6).await;
}

#[tokio::test]
async fn a_signer_that_is_down_or_keeps_no_terms_begins_none() {
    let hosts = Hosts::launch(1, true).await;
    hosts.stop_signer(SPARE).await;
    hosts.at(SPARE, "take-over").says(1, "start `kestrel sign`");
    let spare = hosts.client(SPARE).await;
    let _signer = spare.sign_for(hosts.key()).await.unwrap();
    let refusal = spare.take_over(spare.bid().await.unwrap()).await.unwrap_err();
    assert_eq!(refusal.code(), Code::FailedPrecondition);
    hosts.publish(OLD, 1).await;
}

// Bug 700.
#[tokio::test]
async fn a_host_that_has_handed_over_stands_by_on_a_new_data_folder_though_it_hears_no_other() {
    let hosts = Hosts::launch(1, false).await;
    hosts.at(SPARE, "take-over --from node-0/node.toml").ok();
    hosts.kill(SPARE);
    hosts.wipe(OLD).await;
    hosts.assert_refuses(OLD, 1, "stands by").await;
}

// Bug 1078.
#[tokio::test]
async fn a_host_that_has_handed_over_stands_by_also_with_another_key_file() {
    let hosts = Hosts::launch(1, false).await;
    hosts.at(SPARE, "take-over --from node-0/node.toml").ok();
    hosts.kill(SPARE);
    copy(&hosts.net.borrow(), "node-0/node.key", "node-0/new.key");
    hosts.net.borrow().edit("node-0/node.toml", "\"node.key\"", "\"new.key\"");
    hosts.wipe(OLD).await;
    hosts.assert_refuses(OLD, 1, "stands by").await;
}

// Bug 766.
#[tokio::test]
async fn an_old_handover_is_not_repeated_to_a_spare_that_has_lost_its_disk() {
    let hosts = Hosts::launch(1, false).await;
    hosts.at(SPARE, "take-over --from node-0/node.toml").ok();
    hosts.at(OTHER, "take-over --from node-3/node.toml").ok();
    for _ in ["its data folder", "its record of terms too"] {
        hosts.wipe(SPARE).await;
        hosts.at(SPARE, "take-over --from node-0/node.toml").says(1, "--force");
        hosts.assert_refuses(SPARE, 1, "stands by").await;
        std::fs::remove_dir_all(hosts.net.borrow().path("node-3/node.key.terms")).unwrap();
    }
    hosts.at(SPARE, "take-over --from node-4/node.toml").says(0, "in term 3");
    hosts.publish(SPARE, 1).await;
}

#[tokio::test]
async fn a_spare_is_forced_to_take_over_from_a_host_that_is_lost() {
    let hosts = Hosts::launch(1, false).await;
    hosts.kill(OLD);
    hosts.at(SPARE, "take-over").says(1, "--force");
    hosts.at(SPARE, "take-over --force").says(2, "--floor");
    for _ in 0..2 {
        hosts.at(SPARE, "take-over --force --floor 6").says(0, "in term 1, and signs from slot 6");
    }
    hosts.publish(SPARE, 6).await;
    // Bug 947.
    hosts.at(SPARE, "take-over --force --floor 50").says(0, "in term 1, and signs from slot 50");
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

// Bug 702.
#[tokio::test]
async fn a_signer_on_another_copy_of_the_key_does_not_claim_to_fence_the_validator() {
    let hosts = Hosts::launch(1, true).await;
    hosts.copy_key("copy", true);
    hosts.start_signer_in("copy", SPARE).await;
    hosts.at(SPARE, "take-over").says(1, "--force if that host is off for good");
    hosts.publish(OLD, 6).await;
    hosts.at(SPARE, "take-over --from node-0/node.toml").says(0, "from slot 7 on");
    hosts.publish(SPARE, 7).await;
}

// Bugs 894 and 1013.
#[tokio::test]
async fn a_copy_of_the_key_that_has_missed_one_of_the_validators_blocks_does_not_claim_to_fence_it()
{
    let hosts = Hosts::launch(1, true).await;
    hosts.copy_key("moved", true);
    hosts.start_signer_in("moved", OLD).await;
    let (block, spare) = (hosts.publish(OLD, 6).await, hosts.client(SPARE).await);
    for slot in [6, 7] {
        spare.open_slot(Slot(slot), hosts.key()).await.unwrap();
    }
    patiently(spare.await_block(block.id)).await.unwrap();
    hosts.at(SPARE, "take-over").says(1, "another copy of the key");
    for is_rooted in [false, true] {
        if is_rooted {
            hosts.client(SPARE).await.set_root(block).await.unwrap();
        }
        hosts.net.borrow_mut().signal(SPARE, Signal::TERM);
        hosts.net.borrow_mut().start(SPARE);
        hosts.start_signer(SPARE).await;
        hosts.at(SPARE, "take-over").says(1, "another copy of the key");
    }
}

// Bug 894. While no signer ran, the key may have moved.
#[tokio::test]
async fn a_record_whose_signers_have_all_stopped_fences_only_once_the_validator_is_back_on_it() {
    let hosts = Hosts::launch(1, true).await;
    for host in HOSTS {
        hosts.stop_signer(host).await;
    }
    hosts.copy_key("moved", true);
    hosts.start_signer_in("moved", OLD).await;
    for spare in [SPARE, OTHER] {
        hosts.start_signer(spare).await;
        hosts.at(spare, "take-over").says(1, "--force if that host is off for good");
    }
    hosts.start_signer(OLD).await;
    hosts.kill(OLD);
    hosts.start_signer(SPARE).await;
    hosts.at(SPARE, "take-over").says(0, "in term 1");
}

// Bug 1280. The spares' signers are left running on the old copy.
#[tokio::test]
async fn a_record_does_not_fence_a_validator_whose_signer_was_stopped_or_replaced_for_a_move() {
    for signal in [Some(Signal::TERM), Some(Signal::INT), Some(Signal::HUP), None] {
        let hosts = Hosts::launch(1, true).await;
        let validator = if signal == Some(Signal::INT) { OTHER } else { OLD };
        if validator == OTHER {
            // The first host's signer never hears that this has been replaced.
            hosts.net.borrow_mut().signal(OLD, Signal::KILL);
            hosts.at(OTHER, "take-over").ok();
            hosts.until(SPARE, |status| status.term.is_some()).await;
        }
        hosts.copy_key("moved", true);
        match signal {
            Some(signal) => hosts.end_signer(validator, signal).await,
            None => hosts.replace_signer("moved", validator, "moved/record").await,
        }
        hosts.at(SPARE, "take-over").says(1, "cannot fence the validator");
        hosts.at(SPARE, &format!("take-over --from node-{validator}/node.toml")).ok();
        hosts.publish(SPARE, 6).await;
    }
}

#[tokio::test]
async fn a_record_still_fences_after_a_signer_has_left_that_the_validator_did_not_need() {
    let hosts = Hosts::launch(1, true).await;
    hosts.replace_signer("node-0", OLD, "second-record").await;
    hosts.end_signer(OTHER, Signal::TERM).await;
    hosts.net.borrow_mut().signal(OLD, Signal::KILL);
    hosts.at(SPARE, "take-over").says(0, "in term 1");
    hosts.end_signer(OLD, Signal::TERM).await;
    hosts.start_signer(OTHER).await;
    hosts.until(OTHER, |status| status.term.is_some()).await;
    hosts.at(OTHER, "take-over").says(0, "in term 2");
}

// The rest of bug 1280. At the old copy this looks the same as the failover in the test of bug 335.
#[tokio::test]
#[should_panic(expected = "the old copy has granted a term")]
async fn a_record_does_not_fence_a_validator_whose_signer_was_killed_for_a_move() {
    let hosts = Hosts::launch(1, true).await;
    hosts.stop_signer(OLD).await;
    hosts.copy_key("moved", true);
    hosts.start_signer_in("moved", OLD).await;
    let ran = hosts.at(SPARE, "take-over");
    assert!(!ran.mentions("the node is the validator"), "the old copy has granted a term");
}

// Bug 1430. Such a host has handed over under a release or a unit that made no copy.
#[tokio::test]
async fn a_host_that_has_handed_over_copies_its_record_beside_its_data_folder_when_it_starts() {
    let hosts = Hosts::launch(1, false).await;
    hosts.at(SPARE, "take-over --from node-0/node.toml").ok();
    hosts.kill(SPARE);
    hosts.kill(OLD);
    let path = |name: &str| hosts.net.borrow().path(&format!("node-0/{name}"));
    _ = std::fs::remove_dir_all(path("data.terms"));
    hosts.start(OLD).await;
    let copy = path(&format!("data.terms/{}-{}", hosts.file.cluster, hosts.key()));
    eventually(async || copy.exists().then_some(())).await;
    hosts.kill(OLD);
    std::fs::remove_dir_all(path("node.key.terms")).unwrap();
    std::fs::remove_dir_all(path("data")).unwrap();
    hosts.at(OLD, "format").ok();
    hosts.start(OLD).await;
    hosts.assert_refuses(OLD, 1, "stands by").await;
}

// Bug 1346.
#[tokio::test]
async fn a_record_does_not_fence_a_host_with_another_signer_to_which_its_own_has_handed_over() {
    let hosts = Hosts::launch(1, true).await;
    hosts.copy_key("far", true);
    hosts.start_signer_in("far", OTHER).await;
    hosts.at(OTHER, "take-over --from node-0/node.toml").ok();
    hosts.until(SPARE, |status| status.term.is_some()).await;
    hosts.at(SPARE, "take-over").says(1, "cannot fence the validator");
    hosts.at(SPARE, "take-over --from node-4/node.toml").says(0, "in term 2");
    hosts.publish(SPARE, 6).await;
}

// Bug 1520.
#[tokio::test]
async fn a_signer_does_not_finish_an_interrupted_handover_unasked() {
    let hosts = Hosts::launch(1, true).await;
    hosts.interrupt_handover().await;
    hosts.start_signer(SPARE).await;
    let again = "take-over --from node-0/node.toml";
    hosts.at(SPARE, again).says(1, "the handover was interrupted");
    for host in [OLD, SPARE] {
        hosts.start_signer(host).await;
    }
    hosts.assert_refuses(SPARE, 1, "stands by").await;
    hosts.at(SPARE, &format!("{again} --force --floor 2")).says(0, "in term 1");
    hosts.publish(SPARE, 2).await;
}

// Bug 1432.
#[tokio::test]
async fn a_record_that_has_only_heard_of_a_handover_does_not_finish_it_beside_a_forced_host() {
    let hosts = Hosts::launch(1, true).await;
    hosts.copy_key("far", true);
    hosts.start_signer_in("far", OTHER).await;
    hosts.interrupt_handover().await;
    hosts.start_signer(OLD).await;
    hosts.at(OTHER, "take-over --force --floor 6").ok();
    hosts.start_signer(SPARE).await;
    let ran = hosts.at(SPARE, "take-over --from node-0/node.toml");
    assert!(!ran.mentions("the node is the validator"), "two hosts are the validator");
}

// Bug 1432.
#[tokio::test]
async fn a_spare_that_has_missed_terms_finishes_an_interrupted_handover_only_by_force() {
    let hosts = Hosts::launch(1, true).await;
    hosts.stop_signer(SPARE).await;
    hosts.at(OTHER, "take-over").says(0, "in term 1");
    let bid = hosts.client(SPARE).await.bid().await.unwrap();
    hosts.client(OTHER).await.hand_over(bid).await.unwrap();
    for host in [OTHER, SPARE] {
        hosts.start_signer(host).await;
    }
    hosts.assert_refuses(SPARE, 1, "stands by").await;
    hosts.kill(OTHER);
    hosts.at(SPARE, "take-over").says(1, "cannot fence the validator");
    hosts.at(SPARE, "take-over --force --floor 2").says(0, "in term 2");
    hosts.sign(SPARE, 2).await.unwrap();
}

// Bug 1680.
#[tokio::test]
async fn a_signer_confirms_a_restored_spares_term_only_if_it_can_vouch_for_that() {
    let hosts = Hosts::launch(1, true).await;
    hosts.copy_key("far", true);
    hosts.copy_key("new", false);
    hosts.start_signer_in("far", OTHER).await;
    hosts.at(SPARE, "take-over").says(0, "in term 1");
    hosts.kill(SPARE);
    copy(&hosts.net.borrow(), "node-3", "backup");
    hosts.restore(SPARE, "backup").await;
    hosts.start_signer(SPARE).await;
    hosts.sign(SPARE, 1).await.unwrap();

    hosts.at(OTHER, "take-over --from node-3/node.toml").says(0, "in term 2");
    hosts.until_record_fences_nobody().await;
    hosts.kill(OTHER);
    for folder in ["node-0", "new"] {
        hosts.kill(SPARE);
        hosts.restore(SPARE, "backup").await;
        hosts.start_signer_in(folder, SPARE).await;
        hosts.assert_refuses(SPARE, 6, "stands by").await;
    }
}

#[tokio::test]
async fn a_validator_that_has_lost_its_folder_and_its_record_takes_over_again_in_the_same_term() {
    let hosts = Hosts::launch(1, true).await;
    hosts.at(OTHER, "take-over").says(0, "in term 1");
    hosts.at(SPARE, "take-over --from node-4/node.toml").says(0, "in term 2");
    std::fs::remove_dir_all(hosts.net.borrow().path("node-3/node.key.terms")).unwrap();
    hosts.wipe(SPARE).await;
    hosts.start_signer(SPARE).await;
    hosts.at(SPARE, "take-over").says(0, "in term 2");
    hosts.sign(SPARE, 1).await.unwrap();
}

// Bugs 1521, 1527 and 1681.
#[tokio::test]
async fn a_signer_that_knows_only_the_earlier_term_does_not_undo_giving_way() {
    let hosts = Hosts::launch(1, true).await;
    // Its signer runs on, so the record keeps its power to fence.
    hosts.net.borrow_mut().signal(OLD, Signal::KILL);
    hosts.at(SPARE, "take-over").says(0, "in term 1");
    hosts.until(OTHER, |status| status.term.is_some()).await;
    hosts.copy_key("far", true);
    hosts.start_signer_in("far", OTHER).await;
    hosts.at(OTHER, "take-over --force --floor 0").says(0, "in term 2");
    hosts.until(SPARE, |status| status.stands_by).await;
    hosts.kill(OTHER);
    let record = format!("node-3/node.key.terms/{}-{}", hosts.file.cluster, hosts.key());
    eventually(async || hosts.net.borrow().text(&record).contains("in-doubt true").then_some(()))
        .await;
    // This returns once the data folder has all earlier instructions too.
    hosts.client(SPARE).await.allow_signing_from(Slot(1)).await.unwrap();
    for loses_record in [false, true] {
        hosts.kill(SPARE);
        if loses_record {
            std::fs::remove_file(hosts.net.borrow().path(&record)).unwrap();
        }
        hosts.start(SPARE).await;
        hosts.start_signer(SPARE).await;
        hosts.assert_refuses(SPARE, 6, "stands by").await;
        hosts.at(SPARE, "take-over").says(1, "cannot fence");
    }
    hosts.at(SPARE, "take-over --force --floor 7").ok();
    hosts.sign(SPARE, 7).await.unwrap();
}

// Bug 1340.
#[tokio::test]
async fn a_first_host_that_has_heard_its_successor_stands_by_while_any_of_its_three_folders_is_left()
 {
    let hosts = Hosts::launch(1, false).await;
    hosts.at(SPARE, "take-over --force --floor 0").ok();
    hosts.until(OLD, |status| status.stands_by).await;
    hosts.kill(SPARE);
    let path = |name: &str| hosts.net.borrow().path(&format!("node-0/{name}"));
    let record = format!("{}-{}", hosts.file.cluster, hosts.key());
    let mut folders = ["data", "data.terms", "node.key.terms"];
    for (floor, kept) in (1..).zip(folders) {
        // This returns once the data folder has all earlier instructions too.
        hosts.client(OLD).await.allow_signing_from(Slot(floor)).await.unwrap();
        let is_saved = || folders[1..].iter().all(|it| path(it).join(&record).exists());
        eventually(async || is_saved().then_some(())).await;
        hosts.kill(OLD);
        for lost in folders.into_iter().filter(|&it| it != kept) {
            std::fs::remove_dir_all(path(lost)).unwrap();
        }
        if kept != "data" {
            hosts.at(OLD, "format").ok();
        }
        if kept == "node.key.terms" {
            copy(&hosts.net.borrow(), "node-0/node.key", "node-0/new.key");
            hosts.net.borrow().edit("node-0/node.toml", "\"node.key\"", "\"new.key\"");
            folders[2] = "new.key.terms";
        }
        hosts.start(OLD).await;
        hosts.assert_refuses(OLD, 9, "stands by").await;
    }
}

// Bugs 815 and 816. A record that has lost the term learns it from the host that holds it.
#[tokio::test]
async fn the_term_goes_on_after_the_signers_have_moved() {
    for keeps_term in [true, false] {
        let hosts = Hosts::launch(1, true).await;
        hosts.kill(OLD);
        hosts.stop_signer(OTHER).await;
        hosts.at(SPARE, "take-over").says(0, "in term 1");
        hosts.stop_signer(SPARE).await;
        hosts.copy_key("moved", keeps_term);
        let third_file =
            format!("moved/signing.key.slots/{}/{}.term", hosts.key(), hosts.file.cluster);
        _ = std::fs::remove_file(hosts.net.borrow().path(&third_file));
        if !keeps_term {
            hosts.start_signer_in("moved", SPARE).await;
        }
        hosts.kill(SPARE);
        hosts.start(OLD).await;
        hosts.start_signer_in("moved", OLD).await;
        hosts.assert_refuses(OLD, 6, "stands by").await;
        hosts.start_signer_in("moved", OTHER).await;
        hosts.at(OTHER, "take-over").says(1, "--force");
        hosts.at(OTHER, "take-over --force --floor 6").says(0, "in term 2");
        hosts.publish(OTHER, 6).await;
    }
}

// Bug 788.
#[tokio::test]
async fn repeating_a_takeover_leaves_the_block_that_is_being_published_alone() {
    let hosts = Hosts::launch(1, true).await;
    hosts.at(SPARE, "take-over").ok();
    let spare = hosts.client(SPARE).await;
    spare.open_slot(Slot(3), hosts.key()).await.unwrap();
    let mut publisher = spare.begin_block(Slot(3), None);
    publisher.append(random_bytes(400_000)).await.unwrap();
    eventually(async || hosts.net.borrow().text("record-3").starts_with("3 ").then_some(())).await;
    hosts.at(SPARE, "take-over").says(0, "in term 1");
    patiently(publisher.finish()).await.unwrap();
}

// Bug 790.
#[tokio::test]
async fn a_fenced_host_that_sees_its_successors_block_does_not_call_the_key_used_twice() {
    let hosts = Hosts::launch(1, true).await;
    hosts.kill(OLD);
    hosts.at(SPARE, "take-over").ok();
    let block = hosts.publish(SPARE, 3).await;
    hosts.kill(SPARE);
    hosts.start(OLD).await;
    let old = hosts.client(OLD).await;
    old.open_slot(Slot(3), hosts.key()).await.unwrap();
    old.open_slot(Slot(4), hosts.key()).await.unwrap();
    patiently(old.await_block(block.id)).await.unwrap();
    let log = async || Some(hosts.net.borrow().text("node-0/log"));
    let log = eventually(async || log().await.filter(|it| it.contains("has signed slot 3"))).await;
    assert!(!log.contains("in use twice"), "{log}");
}

// Bug 891.
#[tokio::test]
async fn a_spare_whose_key_is_where_it_cannot_write_keeps_its_terms_elsewhere() {
    let hosts = Hosts::launch(1, false).await;
    hosts.net.borrow().write("node-3/node.key.terms", "");
    hosts.at(SPARE, "take-over --from node-0/node.toml").says(1, "terms_dir");
    hosts.kill(SPARE);
    hosts.net.borrow().edit("node-3/node.toml", "data_dir =", "terms_dir = 'terms'\ndata_dir =");
    hosts.start(SPARE).await;
    hosts.at(SPARE, "take-over --from node-0/node.toml").ok();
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
            let line = line + if has_signers { "" } else { &from };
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
            let mut ran = hosts.net.borrow().run(&line);
            if !has_signers && ran.mentions("the handover was interrupted") {
                // The old host's answer raises this floor.
                ran = hosts.net.borrow().run(&format!("{line} --force --floor 0"));
            }
            ran.says(0, &format!("in term {}", round + 1));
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
async fn no_slot_is_signed_twice_whatever_is_killed_during_a_takeover_through_the_signer() {
    take_over_amid_kills(1, true).await;
    take_over_amid_kills(2, true).await;
}

#[tokio::test]
async fn no_slot_is_signed_twice_whatever_is_killed_during_a_handover() {
    take_over_amid_kills(1, false).await;
    take_over_amid_kills(2, false).await;
}
