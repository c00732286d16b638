//! Kestrel's library with its default settings, and the allocator settings of `kestrel node`.
//! It runs as a transport, or with `PEERS_LEDGER=true` as a full node.

use std::collections::VecDeque;
use std::fs;

use kestrel_node::{BlockId, BlockRef, Cluster, ClusterId, Config, Delivery, Event, Node};
use kestrel_node::{SecretKey, Slot, Transport, Validator, ValidatorFile};

/// How many blocks a full node's root trails its latest one.
const ROOT_LAG: usize = 3;

fn main() {
    for (setting, value) in [
        (libc::M_ARENA_MAX, 1),
        (libc::M_MMAP_THRESHOLD, 2 << 20),
        (libc::M_TRIM_THRESHOLD, 16 << 20),
    ] {
        // SAFETY: no other thread exists yet.
        unsafe { libc::mallopt(setting, value) };
    }
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(run())
}

async fn run() {
    let me = common::me();
    if common::setting("LEDGER").unwrap_or(false) {
        let config = Config::new(cluster(), key(me), common::folder().join(me.to_string()));
        Node::format(&config).unwrap();
        let node = Node::start(config).unwrap();
        node.set_last_root(None).await.unwrap();
        node.ready().await.unwrap();
        tokio::join!(read_stored(&node), lead(&node));
    } else {
        let transport = Transport::start(Config::without_ledger(cluster(), key(me))).unwrap();
        tokio::join!(read_delivered(&transport), lead(&transport));
    }
}

fn key(node: usize) -> SecretKey {
    SecretKey::from_seed([node as u8 + 1; 32])
}

/// Validators of equal stake that declare their links, and lead in turn.
fn cluster() -> Cluster {
    let validators = (0..common::nodes()).map(|node| {
        let mut validator = Validator::new(key(node).public(), 1000, common::address(node));
        validator.link_mbit = common::setting("MBIT").unwrap();
        validator
    });
    let genesis = common::setting("GENESIS_MS").unwrap();
    let mut file = ValidatorFile::new(ClusterId([7; 32]), genesis, validators.collect());
    file.slot_ms = common::setting("SLOT_MS").unwrap();
    file.leaders = (0..common::nodes()).map(|node| key(node).public()).collect();
    Cluster::new(file).unwrap()
}

async fn lead(transport: &Transport) {
    transport.allow_signing_from(Slot(0)).await.unwrap();
    // A shared file stands in for consensus, so that a late block makes no fork.
    let tip = common::folder().join("tip");
    let mut blocks = common::blocks();
    common::ready();
    while let Some(block) = blocks.recv().await {
        let parent = fs::read_to_string(&tip).ok().and_then(|name| name.parse::<BlockId>().ok());
        let slot = Slot(common::slot_of(&block));
        match transport.broadcast(slot, parent.map(BlockRef::from), block).await {
            Ok(block) => fs::write(&tip, block.id.to_string()).unwrap(),
            Err(error) => eprintln!("broadcast: {error}"),
        }
    }
}

/// A transport's block counts once it is verified and copied into one buffer, as the peers give it.
async fn read_delivered(transport: &Transport) {
    let check = common::checker();
    let mut deliveries = transport.deliveries().await.unwrap();
    loop {
        if let Delivery::Block(block) = deliveries.next().await.unwrap() {
            check(block.to_vec());
        }
    }
}

/// A full node's block counts once it is stored and has been read back.
async fn read_stored(node: &Node) {
    let check = common::checker();
    let mut events = node.subscribe(None).await.unwrap();
    let mut unrooted = VecDeque::new();
    loop {
        match events.next().await.unwrap().event {
            Event::Complete { info, .. } => {
                // A block whose fork has lost meanwhile is gone, and counts as undelivered.
                match node.block(info.block.slot, Some(info.block.id)).await {
                    Ok(reader) => check(reader.read_to_end().await.unwrap()),
                    Err(error) => eprintln!("read: {error}"),
                }
            }
            Event::Connected(block) => {
                unrooted.push_back(block);
                if unrooted.len() > ROOT_LAG
                    && let Err(error) = node.set_root(unrooted.pop_front().unwrap()).await
                {
                    eprintln!("root: {error}");
                }
            }
            _ => {}
        }
    }
}
