//! What a new user tries first, mistakes included.

use std::process::Command;

use kestrel_node::{BlockRef, ValidatorFile};

use crate::devnet::{Devnet, KESTREL, publish, read};

#[tokio::test]
async fn set_root_fails_for_an_id_that_no_peer_has_and_waits_for_a_block_that_one_has() {
    let mut net = Devnet::init(1, 1);
    net.start(0);
    let leader = net.ready(0).await;
    let block = publish(&leader, None, b"real").await;
    let invented = BlockRef::made_up(block.slot, 1);
    net.at(0, &format!("set-root --wait 1 {}", invented.id)).says(1, "is not rooted after 1 s");

    net.start(1);
    let joiner = net.up(1).await;
    net.at(1, &format!("set-root --wait 90 {}", block.id)).says(0, &format!("rooted {block}"));
    assert_eq!(joiner.status().await.unwrap().root, Some(block));
}

#[tokio::test]
async fn latest_names_the_tip() {
    let (net, clients) = Devnet::init(1, 0).launch().await;
    net.at(0, "get latest").says(1, "no block yet");
    let first = publish(&clients[0], None, b"first").await;
    let second = publish(&clients[0], Some(first), b"second").await;
    read(&clients[0], second).await;
    assert_eq!(net.at(0, "get latest").ok(), "second");
    net.at(0, "set-root latest").says(0, &format!("rooted {second}"));
    assert_eq!(net.at(0, "get latest").ok(), "second");
}

#[tokio::test]
async fn publish_tries_the_next_slot_if_another_client_took_its_first() {
    let (net, clients) = Devnet::with_options(1, "--nodes 1 --slot-ms 1000").launch().await;
    std::thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| net.at(0, "publish validators.toml").ok());
        }
    });
    assert_eq!(clients[0].forks().await.unwrap().blocks.len(), 2);
}

#[test]
fn init_takes_a_size_as_plan_does() {
    for (option, bytes) in [("--max-block-bytes 2MB", 2_000_000), ("--block-size 1024", 1024)] {
        let net = Devnet::with_options(1, &format!("--nodes 1 {option}"));
        let file: ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
        assert_eq!(file.max_block_bytes, bytes);
    }
}

#[test]
fn a_bad_address_exits_with_2_and_a_node_that_does_not_start_in_time_with_1() {
    let net = Devnet::init(1, 0);
    for address in ["nonsense", ":7500", "host:port", "http://127.0.0.1:7500", "unix:"] {
        net.run(&format!("status --api {address} --wait 3600")).says(2, "neither HOST:PORT");
    }
    for address in ["unix:absent.sock", "[::1]:1"] {
        net.run(&format!("status --api {address}")).says(2, "cannot reach a node");
    }
    net.run("status --api unix:absent.sock --wait 0").says(1, "cannot reach a node");
}

#[test]
fn bash_completes_a_subcommand_and_its_options() {
    let script = r#"
        eval "$("$0" completions bash)"
        offer() { COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _kestrel kestrel "${@: -1}"; echo "${COMPREPLY[@]}"; }
        offer kestrel set-r
        offer kestrel set-root --st"#;
    let output = Command::new("bash").args(["-c", script, KESTREL]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "set-root\n--start\n", "{output:?}");
}

#[test]
fn a_simulation_gives_its_verdict_although_nobody_reads_its_output() {
    let mut command = Command::new(KESTREL);
    command.args("sim --nodes 4 --slots 2 --block-size 1kB".split(' '));
    let closed = std::io::pipe().unwrap().1;
    assert_eq!(command.stdout(closed).status().unwrap().code(), Some(0));
}
