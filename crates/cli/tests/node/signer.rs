//! A node that does not hold its signing key, and `kestrel sign`.

use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use kestrel_api::client::made_no_block;
use kestrel_api::{Client, Code, Target};
use kestrel_node::{BlockRef, PublicKey, Slot, ValidatorFile, read_key_file};
use rustix::process::{Pid, Signal, kill_process};

use crate::devnet::*;
use crate::operating::http_get;

/// A `kestrel sign` process, which is killed when this is dropped.
pub struct Signer(pub Child);

impl Drop for Signer {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Two validators whose slots follow consensus, and are so long that no test outlasts one.
struct Pair {
    net: Devnet,
    clients: Vec<Client>,
    file: ValidatorFile,
}

impl Pair {
    async fn launch() -> Self {
        let net = Devnet::with_options(
            2,
            "--nodes 2 --remote-signers --consensus-slots --slot-ms 120000",
        );
        let (net, clients) = net.launch().await;
        for client in &clients {
            client.allow_signing_from(Slot(0)).await.unwrap();
        }
        Self { file: toml::from_str(&net.text("validators.toml")).unwrap(), net, clients }
    }

    fn key(&self, node: usize) -> PublicKey {
        self.file.validators[node].key
    }

    fn sign_command(&self, node: usize) -> String {
        let (folder, cluster) = (format!("node-{node}"), self.file.cluster);
        format!("sign {folder}/signing.key --cluster {cluster} --config {folder}/node.toml")
    }

    async fn start_signer(&self, node: usize) -> Signer {
        let mut command = self.net.command(&self.sign_command(node));
        let signer = Signer(command.stderr(Stdio::null()).spawn().unwrap());
        self.await_signer(node, true).await;
        signer
    }

    async fn await_signer(&self, node: usize, is_connected: bool) {
        let is_down = async || self.clients[node].status().await.ok().map(|it| it.signer_down);
        eventually(async || (is_down().await? != is_connected).then_some(())).await;
    }

    async fn publish(&self, slot: u64, leader: usize) -> Result<BlockRef, kestrel_api::Status> {
        for client in &self.clients {
            client.open_slot(Slot(slot), self.key(leader)).await?;
        }
        let bytes = random_bytes(400_000);
        let block =
            patiently(self.clients[leader].publish(Slot(slot), None, bytes.clone())).await?;
        assert!(read(&self.clients[1 - leader], block).await == bytes);
        Ok(block)
    }
}

/// Only the node knows how far a block has got once it has taken `finish`.
#[tokio::test]
async fn the_command_publishes_again_only_after_a_failure_that_has_made_no_block() {
    for is_killed in [false, true] {
        let mut pair = Pair::launch().await;
        let client = pair.clients[0].clone();
        let unopened = client.publish(Slot(1), None, "early").await.unwrap_err();
        assert!(made_no_block(&unopened), "{unopened}");

        let mut requests = client.sign_for(pair.key(0)).await.unwrap();
        client.open_slot(Slot(1), pair.key(0)).await.unwrap();
        pair.net.write("block", "once");
        let mut command = pair.net.command("publish block --config node-0/node.toml");
        let ran = tokio::task::spawn_blocking(move || command.output().unwrap());
        assert!(patiently(requests.next()).await.unwrap().header.last);
        if is_killed {
            pair.net.signal(0, Signal::KILL);
        } else {
            client.open_slot(Slot(2), pair.key(0)).await.unwrap();
            client.allow_signing_from(Slot(2)).await.unwrap();
        }
        let said = tokio::select! {
            ran = patiently(ran) => String::from_utf8(ran.unwrap().stderr).unwrap(),
            Ok(again) = requests.next() => panic!("it publishes again: {:?}", again.header),
        };
        assert!(said.contains("look for a block in slot 1"), "{said}");
    }
}

#[tokio::test]
async fn a_node_receives_while_its_signer_is_dead_and_leads_again_once_that_has_restarted() {
    let pair = Pair::launch().await;
    let (signer, _other) = (pair.start_signer(0).await, pair.start_signer(1).await);
    pair.publish(1, 0).await.unwrap();

    drop(signer);
    pair.await_signer(0, false).await;
    let refusal = pair.publish(2, 0).await.unwrap_err();
    assert_eq!(refusal.code(), Code::Unavailable);
    assert!(refusal.message().ends_with("the signer failed: it is not connected"), "{refusal}");
    pair.publish(3, 1).await.unwrap();
    pair.net.at(0, "status").says(0, "ready, but the signer is down");
    let metrics = http_get(pair.net.port + 2, "/metrics");
    assert!(metrics.contains("\nkestrel_signer_fault 1\n"));
    assert!(metrics.contains("\nkestrel_signer_failures_total 1\n"));

    let _signer = pair.start_signer(0).await;
    assert_eq!(pair.publish(2, 0).await.unwrap_err().code(), Code::AlreadyExists);
    pair.publish(4, 0).await.unwrap();
    assert_eq!(pair.clients[0].status().await.unwrap().signer_fault, None);
}

#[tokio::test]
async fn a_signer_signs_although_its_log_is_full_or_blocked() {
    let pair = Pair::launch().await;
    let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
    let (_unread, mut blocked) = UnixStream::pair().unwrap();
    blocked.set_nonblocking(true).unwrap();
    while blocked.write(&[0]).is_ok() {}
    blocked.set_nonblocking(false).unwrap();
    for (node, log) in [OwnedFd::from(full), blocked.into()].into_iter().enumerate() {
        let mut command = pair.net.command(&pair.sign_command(node));
        let _signer = Signer(command.stderr(log).spawn().unwrap());
        pair.await_signer(node, true).await;
        pair.publish(node as u64 + 1, node).await.unwrap();
    }
}

#[tokio::test]
async fn the_command_prints_the_block_that_it_has_published_although_its_log_is_full() {
    let pair = Pair::launch().await;
    let _signer = pair.start_signer(0).await;
    pair.clients[0].open_slot(Slot(1), pair.key(0)).await.unwrap();
    pair.net.write("block", "once");
    let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
    let mut command = pair.net.command("publish block --config node-0/node.toml");
    assert!(Ran::of(command.stderr(full)).ok().starts_with("1/"));
}

#[tokio::test]
async fn a_signer_finds_its_restarted_node_and_keeps_it_from_signing_a_slot_twice() {
    let mut pair = Pair::launch().await;
    let _signer = pair.start_signer(0).await;
    pair.publish(5, 0).await.unwrap();

    // The node loses its disk, is given a false floor, and has no peer to show it the first version.
    pair.net.signal(1, Signal::KILL);
    pair.net.signal(0, Signal::KILL);
    std::fs::remove_dir_all(pair.net.path("node-0/data")).unwrap();
    pair.net.at(0, "format").ok();
    pair.net.start(0);
    pair.clients = vec![pair.net.ready(0).await];
    pair.await_signer(0, true).await;
    pair.clients[0].allow_signing_from(Slot(0)).await.unwrap();
    let refusal = pair.publish(5, 0).await.unwrap_err();
    assert!(refusal.message().contains("what has been signed of slot 5"), "{refusal}");
}

#[tokio::test]
async fn a_signer_outlasts_a_mistake_in_the_config_of_its_stopped_node() {
    let mut pair = Pair::launch().await;
    let mut command = pair.net.command(&pair.sign_command(0));
    let mut signer = Signer(command.stderr(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(signer.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    said.find(|line| line.starts_with("signing as")).unwrap();

    let config = pair.net.text("node-0/node.toml");
    pair.net.write("node-0/node.toml", "a typo");
    pair.net.signal(0, Signal::TERM);
    let complaint = said.find(|line| line.contains("node.toml")).unwrap();
    assert!(complaint.starts_with("waiting for the node"), "{complaint}");
    pair.net.write("node-0/node.toml", config);
    pair.net.start(0);
    said.find(|line| line.starts_with("signing as")).unwrap();
}

/// Asserts that the signer says `why` first, and exits.
async fn assert_refuses(pair: &Pair, command: &str, why: &str) {
    let mut signer = Signer(pair.net.command(command).stderr(Stdio::piped()).spawn().unwrap());
    let said = BufReader::new(signer.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(said.contains(why), "{said}");
    assert_eq!(eventually(async || signer.0.try_wait().unwrap()).await.code(), Some(2));
}

#[tokio::test]
async fn a_signer_refuses_a_record_that_is_empty_or_cut_short_until_it_is_written_again() {
    let pair = Pair::launch().await;
    let signer = pair.start_signer(0).await;
    pair.publish(125, 0).await.unwrap();
    drop(signer);
    pair.await_signer(0, false).await;
    for damaged in ["", "12", "\n", "\0\0\0\0"] {
        pair.net.write("node-0/signing.key.signed", damaged);
        assert_refuses(&pair, &pair.sign_command(0), "cut short or garbled: write one line").await;
    }
    pair.net.write("node-0/signing.key.signed", "125\n");
    let _signer = pair.start_signer(0).await;
    pair.publish(126, 0).await.unwrap();
}

// Bug 703. The backups are of a new key, of the operator's line, and twice of a running signer's.
#[tokio::test]
async fn a_signer_refuses_restored_records_until_it_is_told_the_highest_slot() {
    let pair = Pair::launch().await;
    let shell = |line| {
        Ran::of(Command::new("sh").args(["-c", line]).current_dir(pair.net.path("node-0"))).ok()
    };
    let shared = format!("node-0/signing.key.slots/{}/{}", pair.key(0), pair.file.cluster);
    let afresh = "rm -r signing.key* && cp -a backup/* .";
    let back_up = "rm -rf backup && mkdir backup && cp -a signing.key* backup";
    let without_times = "rm -r signing.key* && cp -r backup/* .";
    for (slot, restore) in [(1, afresh), (2, afresh), (3, without_times), (4, "cp -r backup/* .")] {
        shell(back_up);
        let signer = pair.start_signer(0).await;
        if slot > 2 {
            shell(back_up);
        }
        pair.publish(slot, 0).await.unwrap();
        drop(signer);
        pair.await_signer(0, false).await;
        shell(restore);
        assert_refuses(&pair, &pair.sign_command(0), "records are a copy").await;
        pair.net.write(&shared, format!("{slot}\n"));
    }
}

#[tokio::test]
async fn a_signer_refuses_a_key_that_has_been_parted_from_its_record() {
    let pair = Pair::launch().await;
    let key = pair.net.path("node-0/signing.key");
    std::fs::hard_link(&key, pair.net.path("node-0/linked.key")).unwrap();
    std::fs::copy(&key, pair.net.path("node-0/copied.key")).unwrap();
    std::fs::rename(&key, pair.net.path("node-0/moved.key")).unwrap();
    for name in ["linked.key", "copied.key", "moved.key"] {
        let command = pair.sign_command(0).replace("signing.key", name);
        assert_refuses(&pair, &command, "what the key has signed is not known").await;
    }
}

#[tokio::test]
async fn a_signer_refuses_a_key_that_has_been_put_in_the_place_of_a_new_one() {
    let pair = Pair::launch().await;
    let _signer = pair.start_signer(0).await;
    pair.publish(5, 0).await.unwrap();
    pair.net.run("keygen other.key").ok();
    pair.net.write("other.key", pair.net.text("node-0/signing.key"));
    let command = pair.sign_command(0).replace("node-0/signing.key", "other.key");
    assert_refuses(&pair, &command, "was made for another key").await;
}

#[tokio::test]
async fn a_signer_that_leaves_with_a_request_fails_the_block_at_once() {
    let pair = Pair::launch().await;
    let mut requests = pair.clients[0].sign_for(pair.key(0)).await.unwrap();
    let leave = async move { patiently(requests.next()).await.unwrap() };
    let (outcome, request) = tokio::join!(pair.publish(1, 0), leave);
    assert_eq!((request.cluster, request.header.slot), (pair.file.cluster, Slot(1)));
    assert!(outcome.unwrap_err().message().contains("the signer failed"));
}

#[tokio::test]
async fn only_the_tokens_holder_with_the_validators_key_takes_the_signers_place() {
    let pair = Pair::launch().await;
    let mut signer = pair.start_signer(0).await;
    let anonymous = Client::connect(&Target::new(pair.net.target(0).address)).await.unwrap();
    assert_eq!(anonymous.sign_for(pair.key(0)).await.unwrap_err().code(), Code::Unauthenticated);
    let wrong_key = pair.sign_command(0).replacen("node-0", "node-1", 1);
    pair.net.run(&wrong_key).says(1, "this node is the validator");
    pair.net.run(&pair.sign_command(0)).says(2, "another signer is using this record");
    pair.publish(1, 0).await.unwrap();

    let _newer = pair.clients[0].sign_for(pair.key(0)).await.unwrap();
    assert_eq!(eventually(async || signer.0.try_wait().unwrap()).await.code(), Some(1));
}

// Bug 873.
#[tokio::test]
async fn a_signer_waits_for_its_copy_of_a_new_token() {
    let pair = Pair::launch().await;
    let (net, new) = (&pair.net, "a-token-that-is-new-and-long");
    net.write("copy", net.text("node-0/api.token"));
    let mut command = net.command(&(pair.sign_command(0) + " --token-file copy"));
    command.arg("--api").arg(net.target(0).address);
    let mut signer = Signer(command.stderr(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(signer.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.starts_with("signing as")));
    net.write("node-0/api.token", new);
    net.hang_up(0);
    net.logs(0, "reloaded the config").await;
    assert!(said.any(|line| line.contains("token")));
    net.write("copy", new);
    assert!(said.any(|line| line.starts_with("signing as")), "the signer has ended");
}

#[tokio::test]
async fn a_signer_that_was_replaced_unawares_does_not_throw_out_its_replacement() {
    let mut pair = Pair::launch().await;
    let signer = pair.start_signer(0).await;
    // It must have heard that it is the signer.
    pair.publish(1, 0).await.unwrap();
    kill_process(Pid::from_child(&signer.0), Signal::STOP).unwrap();
    pair.net.signal(0, Signal::KILL);
    assert_gives_way(pair, signer).await;
}

#[tokio::test]
async fn a_signer_that_has_never_reached_its_node_does_not_throw_out_its_replacement() {
    let mut pair = Pair::launch().await;
    pair.net.signal(0, Signal::KILL);
    let mut command = pair.net.command(&pair.sign_command(0));
    let mut signer = Signer(command.stderr(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(signer.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    said.find(|line| line.starts_with("waiting for the node")).unwrap();
    kill_process(Pid::from_child(&signer.0), Signal::STOP).unwrap();
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert_gives_way(pair, signer).await;
}

#[tokio::test]
async fn a_signer_that_was_started_behind_a_stalled_tunnel_does_not_throw_out_its_replacement() {
    let pair = Pair::launch().await;
    let tunnel = tokio::net::UnixListener::bind(pair.net.path("tunnel")).unwrap();
    let target = "--api unix:tunnel --token-file node-0/api.token";
    let line = pair.sign_command(0).replace("--config node-0/node.toml", target);
    let mut signer = Signer(pair.net.command(&line).stderr(Stdio::null()).spawn().unwrap());
    let (mut near, _) = patiently(tunnel.accept()).await.unwrap();
    tokio::time::sleep(Duration::from_millis(500)).await;

    let mut newer = pair.clients[0].sign_for(pair.key(0)).await.unwrap();
    let mut far = tokio::net::TcpStream::connect(pair.net.target(0).address).await.unwrap();
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
    tokio::select! {
        ended = newer.next() => panic!("the replacement's call ended: {:?}", ended.err()),
        exit = eventually(async || signer.0.try_wait().unwrap()) => assert_eq!(exit.code(), Some(1)),
    }
}

/// Starts the node and gives it another signer, and then lets the paused `signer` go on.
async fn assert_gives_way(mut pair: Pair, mut signer: Signer) {
    let pid = Pid::from_child(&signer.0);
    pair.net.start(0);
    let client = pair.net.ready(0).await;
    let mut newer = client.sign_for(pair.key(0)).await.unwrap();
    kill_process(pid, Signal::CONT).unwrap();
    tokio::select! {
        ended = newer.next() => panic!("the replacement's call ended: {:?}", ended.err()),
        exit = eventually(async || signer.0.try_wait().unwrap()) => assert_eq!(exit.code(), Some(1)),
    }
}

#[tokio::test]
async fn a_node_may_hold_both_its_keys_and_then_takes_no_signer() {
    let net = Devnet::with_options(1, "--nodes 1 --remote-signers");
    let key = read_key_file(&net.path("node-0/signing.key")).unwrap().public();
    let remote = format!("remote_signer = \"{key}\"");
    net.edit("node-0/node.toml", &remote, "signing_key_file = \"signing.key\"");
    let (_net, clients) = net.launch().await;
    let block = publish(&clients[0], None, b"block").await;
    assert_eq!(clients[0].await_block(block.id).await.unwrap().signer, key);
    assert_eq!(clients[0].sign_for(key).await.unwrap_err().code(), Code::FailedPrecondition);
}

#[tokio::test]
async fn a_signer_does_not_take_a_key_that_has_signed_inside_a_node_for_a_new_one() {
    let mut pair = Pair::launch().await;
    let remote = format!("remote_signer = \"{}\"", pair.key(0));
    let local = "signing_key_file = \"signing.key\"";
    let restart_with = async |pair: &mut Pair, old: &str, new: &str| {
        pair.net.signal(0, Signal::TERM);
        pair.net.edit("node-0/node.toml", old, new);
        pair.net.start(0);
        pair.clients[0] = pair.net.ready(0).await;
        pair.clients[0].allow_signing_from(Slot(0)).await.unwrap();
    };
    restart_with(&mut pair, &remote, local).await;
    pair.publish(3, 0).await.unwrap();
    restart_with(&mut pair, local, &remote).await;

    let mut command = pair.net.command(&pair.sign_command(0));
    let mut signer = Signer(command.stderr(Stdio::piped()).spawn().unwrap());
    let said = BufReader::new(signer.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(said.contains("has been used in a node"), "{said}");
    assert_eq!(signer.0.wait().unwrap().code(), Some(2));
    let copy = format!("node-0/signing.key.slots/{}/{}", pair.key(0), pair.file.cluster);
    pair.net.write(&copy, "3\n");
    let _signer = pair.start_signer(0).await;
    pair.publish(4, 0).await.unwrap();
}

#[tokio::test]
async fn a_signer_does_not_go_by_its_own_record_after_the_key_has_been_in_a_node() {
    let mut pair = Pair::launch().await;
    drop(pair.start_signer(0).await);
    std::fs::remove_dir_all(pair.net.path("node-0/signing.key.slots")).unwrap();
    pair.net.signal(0, Signal::TERM);
    let remote = format!("remote_signer = \"{}\"", pair.key(0));
    pair.net.edit("node-0/node.toml", &remote, "signing_key_file = \"signing.key\"");
    pair.net.start(0);
    pair.net.ready(0).await;
    pair.net.run(&pair.sign_command(0)).says(2, "has been used in a node");
}

#[tokio::test]
async fn a_signer_for_another_cluster_is_refused_and_leaves_the_right_one_connected() {
    let pair = Pair::launch().await;
    let _right = pair.start_signer(0).await;
    let wrong = pair.sign_command(0).replace(&pair.file.cluster.to_string(), &"ab".repeat(32));
    let mut command = pair.net.command(&format!("{wrong} --record other-record"));
    let mut wrong = Signer(command.stderr(Stdio::piped()).spawn().unwrap());
    let said = BufReader::new(wrong.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(said.contains(&format!("the node is of cluster {}", pair.file.cluster)), "{said}");
    assert_eq!(wrong.0.wait().unwrap().code(), Some(2));
    pair.publish(1, 0).await.unwrap();
}

#[tokio::test]
async fn a_migrated_signer_refuses_what_its_old_record_or_its_operator_calls_signed() {
    for (elsewhere, highest) in [("none", 5), ("3", 5), ("8", 8)] {
        let pair = Pair::launch().await;
        std::fs::remove_dir_all(pair.net.path("node-0/signing.key.slots")).unwrap();
        let migrate =
            format!("migrate --signer node-0/signing.key --cluster {}", pair.file.cluster);
        let told = format!("{migrate} --signed-elsewhere {elsewhere}");
        pair.net.run(&told).says(2, "--record");
        pair.net.write("node-0/signing.key.signed", format!("{:<20}\n", 5));
        pair.net.run(&pair.sign_command(0)).says(2, "kestrel migrate --signer");
        pair.net.run(&migrate).says(2, "--signed-elsewhere");
        for _ in 0..2 {
            pair.net.run(&told).says(0, &format!("after {highest}."));
        }
        let _signer = pair.start_signer(0).await;
        pair.publish(highest, 0).await.unwrap_err();
        pair.publish(highest + 1, 0).await.unwrap();
    }
}

// Bugs 895 and 945.
#[tokio::test]
async fn records_from_before_stamps_are_refused_and_left_as_they_are_until_they_are_migrated() {
    let pair = Pair::launch().await;
    let dir = format!("node-0/signing.key.slots/{}", pair.key(0));
    std::fs::remove_file(pair.net.path(&format!("{dir}/other-clusters"))).unwrap();
    let assert_refused = || {
        let mut command = pair.net.command(&pair.sign_command(0));
        let mut signer = Signer(command.stderr(Stdio::piped()).spawn().unwrap());
        let said = BufReader::new(signer.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
        assert!(said.contains("kestrel migrate --signer"), "{said}");
        assert_eq!(signer.0.wait().unwrap().code(), Some(2));
    };
    assert_refused();
    let (shared, line) = (format!("{dir}/{}", pair.file.cluster), format!("{:<20}\n", 5));
    for record in ["node-0/signing.key.signed", &shared] {
        pair.net.write(record, &line);
        assert_refused();
        assert_eq!(pair.net.text(record), line);
    }
    std::fs::remove_file(pair.net.path("node-0/signing.key.signed")).unwrap();
    let migrate = format!("migrate --signer node-0/signing.key --cluster {}", pair.file.cluster);
    for (elsewhere, highest) in [("none", 5), ("7", 7), ("none", 7)] {
        let ran = pair.net.run(&format!("{migrate} --signed-elsewhere {elsewhere}"));
        ran.says(0, &format!("after {highest}."));
    }
    let _signer = pair.start_signer(0).await;
    pair.publish(7, 0).await.unwrap_err();
    pair.publish(8, 0).await.unwrap();
}

// Bug 823.
#[test]
fn a_secret_that_is_named_in_place_of_another_file_is_not_quoted() {
    let net = Devnet::init(1, 0);
    let secret = net.text("node-0/node.key");
    net.edit("node-0/node.toml", "../validators.toml", "node.key");
    for line in [
        "node --config node-0/node.toml",
        "node --config node-0/node.key",
        "add-epoch --config node-0/node.toml node-0/node.key",
        "sim --scenario node-0/node.key",
    ] {
        let ran = net.run(line);
        assert!(ran.mentions("node.key") && !ran.mentions(&secret[..16]), "{line}");
    }
}
