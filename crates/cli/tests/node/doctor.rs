//! The doctor passes only a node that would start, and takes no other node for it.

use std::fs;
use std::net::TcpListener;

use crate::devnet::*;

const CONFIG: &str = "node-0/node.toml";

// Bug 3563.
#[tokio::test]
async fn no_command_takes_another_node_on_the_configs_port_for_its_own() {
    let (net, _clients) = Devnet::init(1, 0).launch().await;
    net.run(&format!("init second --nodes 1 --port {}", net.port)).ok();
    fs::copy(net.path("node-0/api.token"), net.path("second/node-0/api.token")).unwrap();
    let config = "second/node-0/node.toml";
    net.run(&format!("doctor --config {config}")).says(1, "cannot listen on UDP");
    for command in ["status --wait 2", "allow-signing 5"] {
        net.run(&format!("{command} --config {config}")).says(2, "is of another cluster");
    }
    net.write("second/validators.toml", net.text("validators.toml"));
    net.run(&format!("status --config {config}")).says(2, "has another key");
    net.at(0, "status").ok();
}

// Bug 3565.
#[tokio::test]
async fn the_doctor_asks_a_running_node_although_the_port_that_it_would_probe_from_is_free() {
    let (net, _clients) = Devnet::init(2, 0).launch().await;
    net.write(CONFIG, format!("bind = \"127.0.0.1:{}\"\n{}", net.port + 19, net.text(CONFIG)));
    net.at(0, "doctor").says(0, "the node is running");
}

// Bug 3564.
#[test]
fn the_doctor_fails_a_tcp_port_that_another_program_has() {
    let net = Devnet::init(1, 0);
    for port in [net.port, net.port + 1] {
        let _other = TcpListener::bind(("127.0.0.1", port)).unwrap();
        net.at(0, "doctor").says(1, &format!("cannot listen on TCP 127.0.0.1:{port}"));
    }
    net.at(0, "doctor").ok();
}

// Bug 3564.
#[test]
fn the_doctor_fails_a_key_whose_use_the_node_could_not_note() {
    let net = Devnet::init(1, 0);
    let key = net.run("keygen new.key").ok();
    let old = net.run("keygen --show node-0/node.key").ok();
    net.edit("validators.toml", &old, &key);
    net.edit(CONFIG, "\"node.key\"", "\"../new.key\"");
    net.at(0, "doctor").ok();
    // Permissions do not bind root, but nobody can write to a directory as to a file.
    let file: kestrel_node::ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
    fs::create_dir(net.path(&format!("new.key.slots/{key}/{}", file.cluster))).unwrap();
    net.at(0, "doctor").says(1, "cannot note that it signs");
    net.at(0, "node").says(2, "cannot note that it signs");
}

// Bug 3564.
#[test]
fn the_doctor_fails_a_start_whose_epoch_the_node_would_refuse() {
    let net = Devnet::with_options(1, "--nodes 1 --consensus-slots --last-slot 100");
    let (file, block) =
        (net.text("validators.toml"), kestrel_node::BlockRef::made_up(kestrel_node::Slot(1), 1).id);
    let start = format!("\n[start]\nblock = \"{block}\"\nepoch_file = \"../epoch.toml\"\n");
    net.write(CONFIG, net.text(CONFIG) + &start);
    let entries = &file[file.find("[[validator]]").unwrap()..];
    for (first, code, text) in [(100, 1, "would not start"), (101, 0, "ok   folder")] {
        net.write("epoch.toml", format!("first_slot = {first}\nlast_slot = 200\n{entries}"));
        net.at(0, "doctor").says(code, text);
    }
}
