//! Who may call a node, and where.

use std::os::unix::fs::PermissionsExt;

use kestrel_api::{Client, Code, Target};
use kestrel_node::{BlockRef, EpochSpec, Slot, ValidatorFile};
use rustix::process::Signal;

use crate::devnet::*;

const CONFIG: &str = "node-0/node.toml";
const TOKEN: &str = r#"token_file = "api.token""#;

/// The status code of each call that changes a node.
async fn try_changes(target: &Target) -> [Code; 4] {
    let client = Client::connect(target).await.unwrap();
    let block = BlockRef::made_up(Slot(1), 1);
    let epoch = EpochSpec::new(Slot(1000)..=Slot(1000), vec![]);
    let outcomes = [
        client.publish(Slot(1), None, "block").await.err(),
        client.set_root(block).await.err(),
        client.fetch(block).await.err(),
        client.add_epoch(epoch).await.err(),
    ];
    outcomes.map(|refusal| refusal.map_or(Code::Ok, |why| why.code()))
}

#[tokio::test]
async fn on_loopback_anyone_may_read_and_only_the_token_changes_the_node() {
    let (net, _) = Devnet::init(1, 0).launch().await;
    let address = net.target(0).address;
    for token in [None, "not-the-token-of-this-node".parse().ok()] {
        let target = Target { token, ..Target::new(&address) };
        assert_eq!(try_changes(&target).await, [Code::Unauthenticated; 4]);
    }
    net.run(&format!("status --api {address}")).says(0, "ready");
    let publish = format!("publish validators.toml --api {address}");
    net.run(&publish).says(1, "token");
    net.run(&format!("{publish} --token-file node-0/api.token")).ok();
}

#[tokio::test]
async fn with_no_token_only_the_unix_socket_changes_the_node() {
    let mut net = Devnet::init(1, 0);
    net.edit(CONFIG, TOKEN, "");
    net.edit(CONFIG, "listen = [", r#"listen = ["unix:api.sock", "#);
    net.start(0);
    net.run("set-root --none --wait 90 --api unix:node-0/api.sock").ok();
    net.ready(0).await;
    assert_eq!(try_changes(&net.target(0)).await, [Code::PermissionDenied; 4]);
    let socket = net.path("node-0/api.sock");
    assert_eq!(socket.metadata().unwrap().permissions().mode() & 0o777, 0o660);

    // A crash leaves the socket's file behind.
    net.signal(0, Signal::KILL);
    net.start(0);
    net.up(0).await;
    net.run("set-root --none --api unix:node-0/api.sock").ok();
    net.ready(0).await;
    net.run("allow-signing 0 --api unix:node-0/api.sock").ok();
    net.run("publish validators.toml --api unix:node-0/api.sock").ok();
    net.signal(0, Signal::TERM);
    assert!(!socket.exists());
}

#[tokio::test]
async fn beyond_loopback_a_node_needs_tls_and_a_token_and_then_every_call_needs_both() {
    let mut net = Devnet::init(1, 0);
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    net.write("node-0/tls.crt", identity.cert.pem());
    net.write("node-0/tls.key", identity.signing_key.serialize_pem());
    let tls = "tls_certificate_file = \"tls.crt\"\ntls_key_file = \"tls.key\"";
    net.edit(CONFIG, "[\"127.0.0.1", "[\"0.0.0.0");
    net.at(0, "node").says(2, "beyond loopback, without TLS and a token");
    net.edit(CONFIG, TOKEN, tls);
    net.at(0, "node").says(2, "beyond loopback, without TLS and a token");

    net.edit(CONFIG, tls, &format!("{TOKEN}\n{tls}"));
    net.start(0);
    net.at(0, "set-root --none --wait 90").ok();
    net.at(0, "status --wait 90").ok();
    net.at(0, "publish validators.toml").ok();
    let status = format!("status --api {}", net.target(0).address);
    net.run(&format!("{status} --ca-file node-0/tls.crt")).says(1, "Unauthenticated");
    net.run(&format!("{status} --token-file node-0/api.token")).says(2, "error");
}

#[test]
fn a_token_is_not_sent_beyond_loopback_without_tls() {
    let net = Devnet::init(1, 0);
    // TCP cannot connect to a broadcast address, so no packet leaves even if this fails.
    let status = "status --api 255.255.255.255:7500 --token-file node-0/api.token";
    net.run(status).says(2, "the token needs TLS");
    // The transport understands this spelling, and the resolver does not.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = format!("[127.0.0.1]:{}", listener.local_addr().unwrap().port());
    net.run(&format!("status --wait 0 --api {address} --token-file node-0/api.token"));
    listener.set_nonblocking(true).unwrap();
    assert!(listener.accept().is_err(), "it connected to an address that it could not check");
}

#[tokio::test]
async fn a_call_without_the_token_that_sends_too_much_is_told_so() {
    let (net, _) = Devnet::init(1, 0).launch().await;
    let client = Client::connect(&Target::new(&net.target(0).address)).await.unwrap();
    let file: ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
    let epoch = EpochSpec::new(Slot(1000)..=Slot(1000), vec![file.validators[0].clone(); 2000]);
    assert_eq!(client.add_epoch(epoch).await.unwrap_err().code(), Code::ResourceExhausted);
}
