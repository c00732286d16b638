"""A transport's `publish` returns before its shreds have left, so nobody gets the block if the process then ends.

Three transports are `kestrel node` processes, and a program embeds the fourth. Eight times it is started, publishes 100 kB,
and returns from `main`. With --control it waits 200 ms before that.
"""

from rust_kit import *

SOURCE = r"""
use kestrel_api::client::{Client, Target};
use kestrel_node::*;
use std::{process::Command, thread::sleep, time::Duration};

fn main() {
    match &Vec::from_iter(std::env::args())[..] {
        [_, folder, mode, slot] => block_on(lead(folder, mode, Slot(slot.parse().unwrap()))),
        [program, folder, mode] => check(program, folder, mode),
        _ => panic!(),
    }
}

async fn lead(folder: &str, mode: &str, slot: Slot) {
    let cluster = read_validator_file(format!("{folder}/net/validators.toml").as_ref()).unwrap();
    let key = read_key_file(format!("{folder}/net/node-0/node.key").as_ref()).unwrap();
    let leader = Transport::start(Config::without_ledger(cluster, key)).unwrap();
    sleep(Duration::from_millis(400));
    leader.allow_signing_from(slot).await.unwrap();
    leader.open_slot(slot, leader.key()).await.unwrap();
    println!("{}", leader.publish(slot, None, vec![7; 100_000]).await.unwrap().id);
    if mode == "control" {
        sleep(Duration::from_millis(200));
    }
}

#[tokio::main(worker_threads = 2)]
async fn check(program: &str, folder: &str, mode: &str) {
    let key = read_key_file(format!("{folder}/net/node-0/node.key").as_ref()).unwrap().public();
    let (mut peers, mut lost) = (Vec::new(), 0);
    for n in 1..4 {
        peers.push(Client::connect(&Target::new(format!("unix:{folder}/net/node-{n}/api.sock"))).await.unwrap());
    }
    for slot in 1..=8 {
        for peer in &peers {
            peer.open_slot(Slot(slot), key).await.unwrap();
        }
        let output = Command::new(program).args([folder, mode, &slot.to_string()]).output().unwrap().stdout;
        let id = String::from_utf8(output).unwrap().trim().parse().unwrap();
        lost += usize::from(tokio::time::timeout(Duration::from_secs(4), peers[0].fetch_block(id)).await.map(Result::unwrap).is_err());
    }
    let verdict = if lost == 0 { "OK" } else { "BUG" };
    println!("{verdict}: a peer could not fetch {lost} of 8 blocks for which `publish` had returned");
}
"""

run_rust(SOURCE, ["node", "api"], lambda: [node.start() for node in cluster(4, "--no-ledger")[1:]])
