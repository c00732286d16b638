//! Joining late through the command, and so through gRPC.

use kestrel_api::Code;
use rustix::process::Signal;

use crate::devnet::{Devnet, eventually, publish, read};

#[tokio::test]
async fn a_running_node_is_given_its_start_and_then_fills_in_what_came_before() {
    let mut net = Devnet::init(1, 1);
    net.start(0);
    let leader = net.ready(0).await;
    let first = publish(&leader, None, b"first").await;
    let second = publish(&leader, Some(first), b"second").await;
    // The leader is down, so that the joiner cannot fetch the chain before it is given its start.
    net.signal(0, Signal::TERM);
    net.start(1);
    let joiner = net.up(1).await;
    net.at(1, &format!("set-root --start --no-wait {}", second.id)).says(0, "asking its peers");
    net.start(0);
    net.up(0).await.set_root(second).await.unwrap();
    net.ready(1).await;
    assert_eq!(joiner.status().await.unwrap().start, Some(second));
    assert_eq!(joiner.block(first.slot, None).await.unwrap_err().code(), Code::OutOfRange);

    net.at(1, "fill").ok();
    eventually(async || joiner.status().await.unwrap().start.is_none().then_some(())).await;
    assert_eq!(read(&joiner, first).await, b"first");
}
