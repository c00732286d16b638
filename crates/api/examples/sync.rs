//! Measures how fast an engine that has fallen behind can replay decided heights, one at a time.
//!
//! Three validators make a chain on loopback. A fourth then starts on an empty folder, and for each
//! height is given only the block's id, as a commit would give it. It roots the block and reads it
//! before it goes on: once through the library, and once through gRPC. `TMPDIR` chooses the disk.
//!
//! ```console
//! $ cargo run --release -p kestrel-api --example sync
//! ```

use std::error::Error;
use std::net::UdpSocket;
use std::path::Path;
use std::time::{Duration, Instant};

use kestrel_api::server::{Options, Server};
use kestrel_api::{Address, Client, Target};
use kestrel_node::{
    BlockId, Cluster, ClusterId, Config, Node, ScheduleKind, SecretKey, Slot, Validator,
    ValidatorFile,
};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const HEIGHTS: u64 = 300;
const BLOCK_BYTES: usize = 100_000;
const LAGGARD: u8 = 3;

fn key(index: u8) -> SecretKey {
    SecretKey::from_seed([index; 32])
}

fn cluster() -> Result<Cluster> {
    let mut validators = Vec::new();
    for index in 0..=LAGGARD {
        let address = UdpSocket::bind("127.0.0.1:0")?.local_addr()?;
        validators.push(Validator::new(key(index).public(), 1, address));
    }
    let mut file = ValidatorFile::new(ClusterId([5; 32]), 0, validators);
    file.schedule = ScheduleKind::Consensus;
    Ok(Cluster::new(file)?)
}

fn start(cluster: &Cluster, index: u8, folder: &Path) -> Result<Node> {
    let config = Config::new(cluster.clone(), key(index), folder);
    Node::format(&config)?;
    Ok(Node::start(config)?)
}

fn contents(height: u64) -> Vec<u8> {
    height.to_le_bytes().repeat(BLOCK_BYTES / 8)
}

/// Has the validators decide every height in its round 0, and returns the ids.
async fn make_chain(nodes: &[Node]) -> Result<Vec<BlockId>> {
    let mut chain = Vec::<BlockId>::new();
    for node in nodes {
        node.allow_signing_from(Slot(0)).await?;
    }
    for (height, leader) in (1..=HEIGHTS).zip(nodes.iter().cycle()) {
        let (slot, parent) = (Slot(height << 16), chain.last().map(|&id| id.into()));
        for node in nodes {
            node.open_slot(slot, leader.key()).await?;
        }
        let block = leader.publish(slot, parent, contents(height)).await?;
        for node in nodes {
            node.await_block(block.id).await?;
            node.set_root(block).await?;
        }
        chain.push(block.id);
    }
    Ok(chain)
}

/// Replays `chain` with `apply`, which roots one block and returns its bytes, and prints the rate.
async fn replay(
    way: &str,
    chain: &[BlockId],
    apply: impl AsyncFn(BlockId) -> Result<Vec<u8>>,
) -> Result<()> {
    let (began, mut first) = (Instant::now(), None);
    for (height, &id) in (1..).zip(chain) {
        assert!(apply(id).await? == contents(height), "height {height} has the wrong bytes");
        first.get_or_insert_with(|| began.elapsed());
    }
    let (rate, first) = (chain.len() as f64 / began.elapsed().as_secs_f64(), first.ok_or("none")?);
    println!("{way}: {rate:.0} blocks of {BLOCK_BYTES} bytes a second; the first took {first:.1?}");
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (cluster, folder) = (cluster()?, tempfile::tempdir()?);
    let peers = (0..LAGGARD).map(|it| start(&cluster, it, &folder.path().join(it.to_string())));
    let peers = peers.collect::<Result<Vec<_>>>()?;
    let chain = make_chain(&peers).await?;
    // The later waves must be over, or they would bring the last blocks unasked.
    tokio::time::sleep(Duration::from_secs(5)).await;

    let node = start(&cluster, LAGGARD, &folder.path().join("library"))?;
    let through_the_library = async |id| {
        node.set_root_by_id(id).await?;
        Ok(node.await_block(id).await?.read_to_end().await?)
    };
    replay("library", &chain, through_the_library).await?;
    node.shutdown().await;

    let node = start(&cluster, LAGGARD, &folder.path().join("grpc"))?;
    let address = Address::Unix(folder.path().join("api.sock"));
    let options = Options { listen: vec![address.clone()], ..Options::default() };
    tokio::spawn(Server::bind(&options).await?.serve(node.clone()));
    let client = Client::connect(&Target::new(address)).await?;
    let through_grpc = async |id: BlockId| {
        client.set_root(id.into()).await?;
        client.await_block(id).await?;
        Ok(client.block_by_id(id).await?.read_to_end().await?)
    };
    replay("gRPC", &chain, through_grpc).await?;
    for node in peers.iter().chain([&node]) {
        node.shutdown().await;
    }
    Ok(())
}
