//! A toy ledger on four validators in one process: `cargo run -p kestrel-node --example toy_ledger`.
//!
//! Each leader publishes one payment. A block is final once two more are built on it, and then
//! every validator applies it. A real ledger would vote; all else is as a real one would do it.

use std::collections::{BTreeMap, HashMap};
use std::error::Error;
use std::net::UdpSocket;
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use kestrel_node::{
    BlockRef, Cluster, ClusterId, Config, Event, Node, Slot, Validator, ValidatorFile, block_on,
    generate_key,
};

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;
type Balances = BTreeMap<String, i64>;

const NAMES: [&str; 4] = ["ada", "ben", "cyd", "dee"];
const FINAL_BLOCKS: usize = 8;

fn main() -> Result<()> {
    let keys = NAMES.map(|_| generate_key());
    let mut validators = Vec::new();
    for key in &keys {
        let address = UdpSocket::bind("127.0.0.1:0")?.local_addr()?;
        validators.push(Validator::new(key.public(), 1, address));
    }
    let genesis_unix_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64 + 500;
    let file = ValidatorFile::new(ClusterId([1; 32]), genesis_unix_ms, validators);
    let (cluster, folder) = (Cluster::new(file)?, tempfile::tempdir()?);

    let (mut nodes, mut ledgers) = (Vec::new(), Vec::new());
    for (name, key) in NAMES.into_iter().zip(keys) {
        let config = Config::new(cluster.clone(), key, folder.path().join(name));
        Node::format(&config)?;
        let node = Node::start(config)?;
        block_on(node.set_last_root(None))?; // No block is final yet.
        let (leader, follower) = (node.clone(), node.clone());
        thread::spawn(move || block_on(lead(&leader, name)));
        ledgers.push(thread::spawn(move || block_on(follow(&follower, name))));
        nodes.push(node);
    }
    for (name, ledger) in NAMES.into_iter().zip(ledgers) {
        println!("{name} has the balances {:?}", ledger.join().expect("no ledger panics")?);
    }
    nodes.iter().for_each(|node| block_on(node.shutdown()));
    println!("\nNext, read the API:  cargo doc -p kestrel-node --open");
    Ok(())
}

/// Publishes a payment in each of this validator's slots, until the node stops.
async fn lead(node: &Node, name: &str) -> Result<()> {
    // The key is new. A ledger that restarts gives the slot after the last that it proposed in.
    node.allow_signing_from(Slot(0)).await?;
    node.ready().await?;
    loop {
        let status = node.status().await?;
        let slot = status.next_leader_slots[0];
        thread::sleep(status.clock.start(slot) - status.now + Duration::from_millis(1));
        let payee = NAMES[slot.0 as usize % NAMES.len()];
        let parent = node.status().await?.tip;
        match node.publish(slot, parent, format!("{name} {payee} {}", slot.0 + 1)).await {
            Ok(block) => println!("{name} pays {payee} {} in block {block}", slot.0 + 1),
            Err(error) => println!("{name} skips slot {slot}: {error}"),
        }
    }
}

/// Roots each block's grandparent, and applies the rooted blocks in order.
async fn follow(node: &Node, name: &str) -> Result<Balances> {
    let mut events = node.subscribe(Some(Slot(0))).await?;
    let mut parents: HashMap<BlockRef, Option<BlockRef>> = HashMap::new();
    let (mut balances, mut applied) = (Balances::new(), 0);
    while applied < FINAL_BLOCKS {
        match events.next().await?.event {
            Event::Complete { info, .. } => drop(parents.insert(info.block, info.parent)),
            Event::Connected(block) => {
                let parent_of = |block| parents.get(&block).copied().flatten();
                if let Some(grandparent) = parent_of(block).and_then(parent_of)
                    && let Err(error) = node.set_root(grandparent).await
                {
                    println!("{name} keeps its root: {error}");
                }
            }
            Event::Rooted(block) => {
                let bytes = node.block(block.slot, Some(block.id)).await?.read_to_end().await?;
                apply(&mut balances, str::from_utf8(&bytes)?)?;
                parents.remove(&block);
                applied += 1;
            }
            Event::Pruned(block) => drop(parents.remove(&block)),
            _ => {}
        }
    }
    Ok(balances)
}

fn apply(balances: &mut Balances, payment: &str) -> Result<()> {
    let [payer, payee, amount] = Vec::from_iter(payment.split(' '))[..] else {
        return Err(format!("not a payment: {payment}").into());
    };
    *balances.entry(payer.into()).or_default() -= amount.parse::<i64>()?;
    *balances.entry(payee.into()).or_default() += amount.parse::<i64>()?;
    Ok(())
}
