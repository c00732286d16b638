//! A small cluster whose slots follow consensus, so that a test decides when an epoch begins.

use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::ops::Deref;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use kestrel_messages::{Error, Listener, Messenger};
use kestrel_node::{
    Bytes, Cluster, ClusterId, Config, Node, PublicKey, ScheduleKind, SecretKey, Slot, Topic,
    Transport, Validator, ValidatorFile, generate_key,
};
use tempfile::TempDir;

use crate::relay::{Path, Relay};

pub const TOPIC: Topic = Topic(7);

/// An address below the ports that the kernel hands out. The TCP port of the same number keeps other tests off it.
pub fn free_address() -> SocketAddr {
    static TAKEN: AtomicU32 = AtomicU32::new(0);
    let next = || 24_000 + (std::process::id() % 8000 * 211 + TAKEN.fetch_add(1, Relaxed)) % 8000;
    let addresses = std::iter::repeat_with(next).map(|port| ([127, 0, 0, 1], port as u16).into());
    let reserve = |address| TcpListener::bind(address).map(std::mem::forget);
    addresses
        .take(8000)
        .find(|&it: &SocketAddr| reserve(it).is_ok() && UdpSocket::bind(it).is_ok())
        .unwrap()
}

pub struct Rig {
    pub file: ValidatorFile,
    pub keys: Vec<SecretKey>,
    folder: TempDir,
}

/// A node and its messenger.
pub struct Host {
    pub node: Transport,
    messenger: Messenger,
}

impl Deref for Host {
    type Target = Messenger;

    fn deref(&self) -> &Messenger {
        &self.messenger
    }
}

impl Host {
    pub fn start(config: Config) -> Self {
        let node = match config.folder() {
            Ok(_) => Node::format(&config).and_then(|()| Node::start(config)).map(Transport::from),
            Err(_) => Transport::start(config),
        };
        let node = node.unwrap();
        Self { messenger: Messenger::of(&node).unwrap(), node }
    }

    pub fn key(&self) -> PublicKey {
        self.node.key()
    }

    /// Answers each question of `topic` with its own bytes.
    pub fn echo(&self, topic: Topic) {
        let mut listener = self.listen(topic).unwrap();
        tokio::spawn(async move {
            while let Ok(message) = listener.next().await {
                message.question.map(|it| it.answer(message.bytes));
            }
        });
    }
}

impl Rig {
    /// Its first epoch ends with slot 99.
    pub fn new(count: usize) -> Self {
        let keys = Vec::from_iter((0..count).map(|_| generate_key()));
        let validators = keys.iter().map(|key| Validator::new(key.public(), 1, free_address()));
        let now = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let mut file = ValidatorFile::new(ClusterId([3; 32]), now, validators.collect());
        (file.schedule, file.last_slot) = (ScheduleKind::Consensus, Some(Slot(99)));
        Self { file, keys, folder: tempfile::tempdir().unwrap() }
    }

    pub fn config(&self, key: &SecretKey) -> Config {
        Config::without_ledger(Cluster::new(self.file.clone()).unwrap(), key.clone())
    }

    pub fn with_ledger(&self, key: &SecretKey) -> Config {
        let mut config = self.config(key);
        config.data_dir = self.folder.path().join(fastrand::u64(..).to_string());
        config
    }

    pub fn start(&self, index: usize) -> Host {
        Host::start(self.config(&self.keys[index]))
    }

    /// Starts the first two nodes with a relay between them.
    pub fn start_apart(&mut self, path: Path) -> (Relay, [Host; 2]) {
        self.start_watched(path, |_| {})
    }

    /// The same, and shows `watch` every datagram.
    pub fn start_watched(
        &mut self,
        path: Path,
        watch: impl Fn(&[u8]) + Clone + Send + 'static,
    ) -> (Relay, [Host; 2]) {
        let bound = [0, 1].map(|index| self.file.validators[index].address);
        let relay = Relay::start(bound, path, watch);
        (0..2).for_each(|index| self.file.validators[index].address = relay.addresses[index]);
        let hosts = [0, 1].map(|index| {
            let mut config = self.config(&self.keys[index]);
            config.bind = Some(bound[index]);
            Host::start(config)
        });
        (relay, hosts)
    }

    pub fn start_all<const N: usize>(&self) -> [Host; N] {
        std::array::from_fn(|index| self.start(index))
    }
}

/// Runs a test to its end. The limit is only there so that a hang fails.
pub fn run(test: impl Future<Output = Result<(), Error>>) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let limited = async { tokio::time::timeout(Duration::from_secs(120), test).await };
    runtime.block_on(limited).expect("the test hangs").unwrap();
}

pub async fn until(mut holds: impl AsyncFnMut() -> bool) {
    while !holds().await {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub fn random(len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    fastrand::Rng::new().fill(&mut bytes);
    bytes.into()
}

/// Who has sent the next message, whether that is a validator, and what.
pub async fn heard(listener: &mut Listener) -> Result<(PublicKey, bool, Bytes), Error> {
    listener.next().await.map(|it| (it.from, it.is_validator, it.bytes))
}
