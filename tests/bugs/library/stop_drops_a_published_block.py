"""A transport that is shut down once `publish` has returned drops shreds that it has called sent, so nobody gets the block.

Fifteen transports are `kestrel node` processes, and a program embeds the sixteenth. Again and again it starts that one,
publishes a block, and shuts it down. With --control it waits 200 ms before the shutdown.
"""

from rust_kit import *

SOURCE = r"""
use kestrel_api::client::{Client, Target};
use kestrel_node::*;
use tokio::time::{Duration, Instant, sleep, timeout_at};

#[tokio::main(worker_threads = 2)]
async fn main() {
    let [_, folder, mode] = &Vec::from_iter(std::env::args())[..] else { panic!() };
    let cluster = read_validator_file(format!("{folder}/net/validators.toml").as_ref()).unwrap();
    let key = read_key_file(format!("{folder}/net/node-0/node.key").as_ref()).unwrap();
    let mut peers = Vec::new();
    for n in 1..16 {
        peers.push(Client::connect(&Target::new(format!("unix:{folder}/net/node-{n}/api.sock"))).await.unwrap());
    }
    let (mut slot, mut lost) = (Slot(0), 0);
    while slot.0 < 60 && lost < 2 {
        slot = slot.next();
        let leader = Transport::start(Config::without_ledger(cluster.clone(), key.clone())).unwrap();
        sleep(Duration::from_millis(700)).await;
        leader.allow_signing_from(slot).await.unwrap();
        leader.open_slot(slot, leader.key()).await.unwrap();
        for peer in &peers {
            peer.open_slot(slot, leader.key()).await.unwrap();
        }
        let block = leader.publish(slot, None, vec![7; 1_000_000]).await.unwrap();
        if mode == "control" {
            sleep(Duration::from_millis(200)).await;
        }
        leader.shutdown().await;
        let (end, mut holders) = (Instant::now() + Duration::from_secs(6), 0);
        let fetch = |peer: Client| tokio::spawn(async move { timeout_at(end, peer.fetch_block(block.id)).await.map(Result::unwrap) });
        for fetch in Vec::from_iter(peers.iter().cloned().map(fetch)) {
            holders += usize::from(fetch.await.unwrap().is_ok());
        }
        println!("slot {slot}: {holders} of 15 peers can get the block");
        lost += usize::from(holders == 0);
    }
    let verdict = if lost == 0 { "OK" } else { "BUG" };
    println!("{verdict}: no peer could get {lost} of {slot} blocks for which `publish` had returned");
}
"""

run_rust(SOURCE, ["node", "api"], lambda: [node.start() for node in cluster(16, "--no-ledger")[1:]])
