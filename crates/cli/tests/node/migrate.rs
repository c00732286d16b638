//! `kestrel migrate`, on folders that the old releases wrote.

use std::process::Command;

use crate::devnet::Devnet;

#[tokio::test]
async fn a_start_names_the_migration_after_which_the_node_serves_its_archived_blocks() {
    for format in 4..=6 {
        let mut net = Devnet::init(1, 0);
        let packed = format!("../migrate/tests/folders/format-{format}.tar.gz");
        std::fs::remove_dir_all(net.path("node-0/data")).unwrap();
        let mut unpack = Command::new("tar");
        unpack.args(["xzf", &packed, "--exclude", "node.toml", "-C"]).arg(net.path(""));
        assert!(unpack.status().unwrap().success());
        // The folders come without keys, so the node runs under one that no epoch lists.
        let port = net.port;
        let more = format!(
            "bind = '127.0.0.1:{port}'\n[history]\narchive = '../archive'\nlocal_limit_bytes = 1000000\n[api]"
        );
        net.edit("node-0/node.toml", "[api]", &more);
        net.edit("validators.toml", "genesis_unix_ms", "last_slot = 999999\ngenesis_unix_ms");

        net.at(0, "node").says(2, "`kestrel migrate`");
        net.at(0, "migrate").says(0, "copied 87 of 87 rooted blocks");
        net.at(0, "migrate").says(0, "already");
        net.run("inspect node-0/data --verify --archive archive")
            .says(0, "proofs of equivocation: 1");
        net.start(0);
        let client = net.up(0).await;
        let heights = std::fs::read_to_string(net.path("heights")).unwrap();
        let first: kestrel_node::BlockId =
            heights.lines().next().unwrap().split_once('/').unwrap().1.parse().unwrap();
        assert!(crate::devnet::read(&client, first.into()).await.starts_with(b"block 1\n"));
    }
}
