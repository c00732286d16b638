//! A node says what is wrong with its set-up, where it would otherwise only hear too few peers.

use std::net::UdpSocket;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use kestrel_node::protocol::WIRE_VERSION;

use crate::devnet::*;
use crate::followers::key;

async fn warns(net: &Devnet, node: u16, text: &str) {
    eventually(async || net.at(node, "status").mentions(text).then_some(())).await;
    net.logs(node, text).await;
}

#[tokio::test]
async fn the_doctor_the_status_and_the_log_name_a_member_with_another_wire_format() {
    let mut net = Devnet::init(2, 0);
    let formats = format!("wire format {WIRE_VERSION}, disk format {}", kestrel_store::FORMAT);
    net.run("--version").says(0, &formats);

    let (member, port) = (UdpSocket::bind(("127.0.0.1", net.port + 1)).unwrap(), net.port);
    let (_running, ended) = channel::<()>();
    std::thread::spawn(move || {
        while ended.recv_timeout(Duration::from_millis(20)) == Err(RecvTimeoutError::Timeout) {
            member.send_to(&[4; 40], ("127.0.0.1", port)).unwrap();
        }
    });
    let text = format!("the member at 127.0.0.1:{} speaks wire format 4", port + 1);
    eventually(async || net.at(0, "doctor").mentions(&text).then_some(())).await;
    net.start(0);
    warns(&net, 0, &text).await;
    net.at(0, "doctor").says(0, "stop that member, give it the release that this node runs");
}

#[tokio::test]
async fn both_ends_name_the_key_of_a_follower_that_is_not_allowed() {
    let mut net = Devnet::with_followers(1, 0, 1);
    net.edit("node-0/node.toml", "anyone_up_to", "# anyone_up_to");
    (0..2).for_each(|node| net.start(node));
    warns(&net, 0, &format!("[feed] does not allow the follower {}", key(&net, 1))).await;
    warns(&net, 1, &format!("that its [feed] allows the key {}", key(&net, 1))).await;
}

// Bug 2035.
#[tokio::test]
async fn a_refused_publish_names_what_the_node_lacks() {
    let mut net = Devnet::init(1, 0);
    let other = net.run("keygen other.key").ok();
    let entry = format!("transport_key = \"{}\"\nstake =", other.trim());
    net.edit("validators.toml", "stake =", &entry);
    net.start(0);
    let client = net.up(0).await;
    let refusal = client.publish(own_slot(&client).await, None, "a block").await.unwrap_err();
    assert_eq!(refusal.code(), kestrel_api::Code::Unavailable);
    let text = refusal.message();
    assert!(text.contains("lists another transport key") && !text.contains("set-root"), "{text}");
}
