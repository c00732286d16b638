"""A `publish` that is dropped before its slot starts is signed all the same, and its slot cannot be begun again.

A program embeds a validator on the clock. It begins a block over 1 s early, gives up on `finish` after 100 ms, which drops
the publisher, and publishes other bytes in that slot. With --control it drops the publisher without having called `finish`.
"""

from rust_kit import run_rust

SOURCE = r"""
use kestrel_node::*;
use tokio::time::{Duration, sleep, timeout};

#[tokio::main(worker_threads = 2)]
async fn main() {
    let [_, folder, mode] = &Vec::from_iter(std::env::args())[..] else { panic!() };
    let (key, genesis) = (generate_key(), std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    let me = Validator::new(key.public(), 1, "127.0.0.1:7500".parse().unwrap());
    let cluster = Cluster::new(ValidatorFile::new(ClusterId([7; 32]), genesis, vec![me])).unwrap();
    let config = Config::new(cluster, key, format!("{folder}/data"));
    Node::format(&config).unwrap();
    let node = Node::start(config).unwrap();
    node.allow_signing_from(Slot(0)).await.unwrap();
    node.set_last_root(None).await.unwrap();
    let status = node.status().await.unwrap();
    let slot = status.next_leader_slots[5];
    sleep(status.clock.start(slot) - status.now - Duration::from_millis(1400)).await;

    let mut publisher = node.begin_block(slot, None).await.unwrap();
    publisher.append("abandoned").await.unwrap();
    if mode == "trigger" {
        timeout(Duration::from_millis(100), publisher.finish()).await.unwrap_err();
    } else {
        sleep(Duration::from_millis(100)).await;
        drop(publisher);
    }
    let early = status.clock.start(slot) - node.status().await.unwrap().now;
    assert!(early > Duration::from_millis(200));
    let second = node.publish(slot, None, "wanted").await.map(drop);
    sleep(Duration::from_secs(3)).await;
    let held = String::from_utf8(node.block(slot, None).await.unwrap().read_to_end().await.unwrap()).unwrap();
    let verdict = if held == "wanted" { "OK" } else { "BUG" };
    println!("{verdict}: dropped {early:.1?} before the slot; the second try gave {second:?}, and the slot has {held:?}");
}
"""

run_rust(SOURCE, ["node"])
