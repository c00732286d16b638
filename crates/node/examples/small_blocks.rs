//! Times small blocks among transports on loopback, and counts what each costs their threads (on Linux):
//! `cargo run --release --example small_blocks -- NODES BYTES BLOCKS`.

use std::collections::BTreeMap;
use std::error::Error;
use std::net::UdpSocket;
use std::time::{Duration, Instant};

use kestrel_node::{Cluster, ClusterId, Config, Slot, Transport};
use kestrel_node::{Validator, ValidatorFile, generate_key};

const WARM_UP_BLOCKS: usize = 8;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let argument = |nth, default| std::env::args().nth(nth).map_or(Ok(default), |it| it.parse());
    let (count, bytes, blocks) = (argument(1, 4)?, argument(2, 2000)?, argument(3, 25)?);
    if count < 2 || blocks < 1 {
        return Err("it takes at least two nodes and one block".into());
    }
    let (nodes, mut readers) = (start(count)?, Vec::new());
    for node in &nodes {
        node.allow_signing_from(Slot(0)).await?;
        readers.push(node.deliveries().await?);
    }
    let (mut parent, mut waits, mut before) = (None, Vec::new(), BTreeMap::new());
    for nth in 0..WARM_UP_BLOCKS + blocks {
        if nth == WARM_UP_BLOCKS {
            (waits, before) = (Vec::new(), usage());
        }
        let (slot, leader) = (Slot(nth as u64 + 1), nth % count);
        for node in &nodes {
            node.open_slot(slot, nodes[leader].key()).await?;
        }
        let began = Instant::now();
        parent = Some(nodes[leader].broadcast(slot, parent, vec![nth as u8; bytes]).await?);
        for (number, reader) in readers.iter_mut().enumerate() {
            reader.next().await?;
            waits.extend((number != leader).then(|| began.elapsed()));
        }
        tokio::time::sleep(Duration::from_millis(400)).await;
    }
    waits.sort();
    println!("wait: p50 {:.2?}, longest {:.2?}", waits[waits.len() / 2], waits[waits.len() - 1]);
    for (name, after) in usage() {
        let before = before.remove(&name).unwrap_or_default();
        let [nanos, runs] = [0, 1].map(|it| (after[it] - before[it]) / (count * blocks) as f64);
        println!(
            "{name}: {:.2} CPU ms and {runs:.1} wake-ups for each node and block",
            nanos / 1e6
        );
    }
    Ok(())
}

fn start(count: usize) -> Result<Vec<Transport>, Box<dyn Error>> {
    let keys = Vec::from_iter((0..count).map(|_| generate_key()));
    let (mut validators, mut ports) = (Vec::new(), Vec::new());
    for key in &keys {
        let port = UdpSocket::bind("127.0.0.1:0")?;
        validators.push(Validator::new(key.public(), 1, port.local_addr()?));
        ports.push(port);
    }
    drop(ports);
    let cluster = Cluster::new(ValidatorFile::following_consensus(ClusterId([7; 32]), validators))?;
    let start = |key| Ok(Transport::start(Config::without_ledger(cluster.clone(), key))?);
    keys.into_iter().map(start).collect()
}

/// For how many nanoseconds, and how many times, the threads of each name have run.
fn usage() -> BTreeMap<String, [f64; 2]> {
    let mut usage = BTreeMap::<_, [f64; 2]>::new();
    for task in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let read = |file| std::fs::read_to_string(task.path().join(file)).unwrap_or_default();
        let numbers =
            Vec::from_iter(read("schedstat").split_whitespace().flat_map(str::parse::<f64>));
        if let [nanos, _, runs] = numbers[..] {
            let sum = usage.entry(read("comm").trim().to_owned()).or_default();
            *sum = [sum[0] + nanos, sum[1] + runs];
        }
    }
    usage
}
