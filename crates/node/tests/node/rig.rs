//! A small cluster in one process. Validator 0 leads every slot.
//!
//! Nothing here depends on how fast the machine is: a publish that misses its slot tries the next.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant, UNIX_EPOCH};

use kestrel_node::protocol::{PublishError, Width, Write};
use kestrel_node::shred::{CodedSet, Shredder};
use kestrel_node::store::Store;
use kestrel_node::{
    BlockInfo, BlockRef, Cluster, ClusterId, Config, EpochSpec, Error, Event, Node, NotReady,
    Publisher, SecretKey, Slot, Subscription, Validator, ValidatorFile, generate_key,
};
use tempfile::TempDir;

/// An address that no other test gets. Its port lies below those that the kernel hands out, so no
/// socket is given it by chance before its node starts, or while that restarts. Other test processes
/// are kept off it by the TCP port of the same number, which this process holds until it ends.
pub fn free_address(ip: IpAddr) -> SocketAddr {
    const FIRST_PORT: u32 = 24_000;
    const PORTS: u32 = 8000;
    static TAKEN: AtomicU32 = AtomicU32::new(0);
    // Test processes that run side by side start at different places.
    let own = std::process::id() % PORTS * 211;
    let ports = (0..PORTS).map(|_| FIRST_PORT + (own + TAKEN.fetch_add(1, Relaxed)) % PORTS);
    let mut addresses = ports.map(|port| SocketAddr::new(ip, port as u16));
    let reserve = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).map(std::mem::forget);
    let is_ours = |it: &SocketAddr| reserve(it.port()).is_ok() && UdpSocket::bind(it).is_ok();
    addresses.find(is_ours).expect("a port is free")
}

pub struct Rig {
    pub file: ValidatorFile,
    pub keys: Vec<SecretKey>,
    pub folder: TempDir,
}

impl Rig {
    pub fn new(count: usize) -> Self {
        Self::on(Ipv4Addr::LOCALHOST.into(), count)
    }

    /// The same, with a first epoch that ends with slot `last`.
    pub fn until(last: u64, count: usize) -> Self {
        let mut rig = Self::new(count);
        rig.file.last_slot = Some(Slot(last));
        rig
    }

    /// The file's validators from slot `first` on, all of whose slots `leader` leads.
    pub fn epoch(&self, first: u64, leader: usize) -> EpochSpec {
        let spec =
            EpochSpec::new(Slot(first)..=Slot(first + (1 << 20)), self.file.validators.clone());
        EpochSpec { leaders: vec![self.keys[leader].public()], ..spec }
    }

    pub fn on(ip: IpAddr, count: usize) -> Self {
        let keys = Vec::from_iter((0..count).map(|_| generate_key()));
        let validators = keys.iter().map(|key| Validator::new(key.public(), 1, free_address(ip)));
        let genesis_unix_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let mut file =
            ValidatorFile::new(ClusterId([3; 32]), genesis_unix_ms, validators.collect());
        file.leaders = vec![keys[0].public()];
        Self { file, keys, folder: tempfile::tempdir().unwrap() }
    }

    /// A node's config. Its folder is formatted if it has none.
    pub fn config(&self, index: usize) -> Config {
        let cluster = Cluster::new(self.file.clone()).unwrap();
        let folder = self.folder.path().join(index.to_string());
        let is_new = !folder.exists();
        let mut config = Config::new(cluster, self.keys[index].clone(), folder);
        config.shards =
            std::env::var("NODE_SHARDS").ok().and_then(|it| Width::new(it.parse().ok()?));
        if is_new {
            Node::format(&config).unwrap();
        }
        config
    }

    /// Starts a node. At its first start, it is told that no block is final.
    pub fn start(&self, index: usize) -> Node {
        let is_first = !self.folder.path().join(index.to_string()).exists();
        let node = Node::start(self.config(index)).unwrap();
        if is_first {
            kestrel_node::block_on(tokio::task::unconstrained(node.set_last_root(None))).unwrap();
        }
        node
    }

    pub fn start_all(&self) -> Vec<Node> {
        (0..self.keys.len()).map(|index| self.start(index)).collect()
    }
}

/// Runs a test to its end. The limit is only there so that a hang fails.
pub fn run(test: impl Future<Output = Result<(), Error>>) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let limited = async { tokio::time::timeout(Duration::from_secs(120), test).await };
    runtime.block_on(limited).expect("the test hangs").unwrap();
}

pub async fn pause() {
    tokio::time::sleep(Duration::from_millis(20)).await;
}

pub fn contents(len: usize, seed: u8) -> Vec<u8> {
    (0..len).map(|i| (i % 251) as u8 ^ (i >> 10) as u8 ^ seed).collect()
}

/// Waits until the node is ready. If it awaits its client's word, it is told that its own root is the latest.
pub async fn ready(node: &Node) -> Result<(), Error> {
    let status = node.status().await?;
    if matches!(status.readiness, Err(why) if why != NotReady::Behind) {
        node.set_last_root(status.root).await?;
    }
    node.ready().await
}

/// Bounds the tries of a block that is not booked. Keepers that have just started book nothing for some seconds.
#[derive(Default)]
pub struct BookingPatience(Option<Instant>);

impl BookingPatience {
    pub fn is_left(&mut self) -> bool {
        self.0.get_or_insert_with(Instant::now).elapsed() < Duration::from_secs(20)
    }
}

/// Begins a block in the next slot that will have it.
pub async fn begin(leader: &Node, parent: Option<BlockRef>) -> Result<(Slot, Publisher), Error> {
    leader.allow_signing_from(Slot(0)).await?;
    ready(leader).await?;
    let mut patience = BookingPatience::default();
    loop {
        let slot = leader.status().await?.next_leader_slots[0];
        match leader.begin_block(slot, parent).await {
            Err(Error::Publish(PublishError::TooLate(_))) => {}
            Err(Error::Publish(PublishError::NotBooked(..))) if patience.is_left() => pause().await,
            begun => return Ok((slot, begun?)),
        }
    }
}

pub async fn publish(
    leader: &Node,
    parent: Option<BlockRef>,
    bytes: &[u8],
) -> Result<BlockRef, Error> {
    let mut patience = BookingPatience::default();
    loop {
        let (_, mut publisher) = begin(leader, parent).await?;
        let sent = async {
            publisher.append(bytes.to_vec()).await?;
            publisher.finish().await
        };
        match sent.await {
            Err(Error::Publish(PublishError::TooLate(_))) => {}
            // On the clock, a keeper books nothing for its first 3 s.
            Err(Error::Publish(PublishError::NotBooked(..))) if patience.is_left() => pause().await,
            result => return result,
        }
    }
}

/// The events up to and including the first that is `last`.
pub async fn until(events: &mut Subscription, last: &Event) -> Result<Vec<Event>, Error> {
    let mut seen = Vec::new();
    while seen.last() != Some(last) {
        seen.push(events.next().await?.event);
    }
    Ok(seen)
}

/// Waits until `node` has told of `event`, whether or not it has already.
pub async fn told(node: &Node, event: Event) -> Result<(), Error> {
    until(&mut node.subscribe(Some(Slot(0))).await?, &event).await.map(drop)
}

pub async fn read(node: &Node, block: BlockRef) -> Result<Vec<u8>, Error> {
    node.block(block.slot, Some(block.id)).await?.read_to_end().await
}

/// Applies `writes` to the store of a node that is not running.
pub fn store(rig: &Rig, node: usize, writes: &[Write]) {
    let config = rig.config(node);
    let (mut store, _) = Store::open(&config.data_dir, config.cluster.id()).unwrap();
    assert!(store.apply(writes).iter().all(Result::is_ok));
}

/// The only set of a small block that validator 0 signs.
pub fn signed(rig: &Rig, slot: Slot, parent: Option<BlockRef>, bytes: &[u8]) -> CodedSet {
    let (cluster, rule) = (rig.file.cluster, rig.file.protocol.coding);
    Shredder::new(cluster, rig.keys[0].clone(), rule, slot, parent).next_set(bytes)
}

/// The writes that store a block of one set.
pub fn block_writes(set: &CodedSet) -> [Write; 2] {
    let header = set.header();
    let (block, parent) = (header.block().unwrap(), header.parent());
    let info = BlockInfo { block, parent, len: header.len, signer: header.signer };
    [Write::Set(set.set()), Write::Block(info, vec![header.id()], None)]
}
