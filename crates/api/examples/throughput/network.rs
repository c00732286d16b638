//! The nodes of a trial, and the bytes of its blocks.

use std::net::UdpSocket;
use std::time::{Duration, UNIX_EPOCH};

use kestrel_node::protocol::Width;
use kestrel_node::{
    BlockReader, Bytes, Cluster, ClusterId, Config, Lanes, Node, ScheduleKind, SecretKey, Slot,
    Validator, ValidatorFile,
};
use tempfile::TempDir;

use crate::{Options, Result};

/// A block is a slice of random bytes that begins at one of this many offsets. The number is prime.
const OFFSETS: u64 = 1_000_003;

pub fn key(index: u8) -> SecretKey {
    SecretKey::from_seed([index; 32])
}

pub struct Network {
    pub options: Options,
    pub cluster: Cluster,
    pub folder: TempDir,
    noise: Bytes,
}

impl Network {
    /// The peers have all the stake, and `others` more validators have none. On the clock, `past_slots` are over.
    pub fn new(options: &Options, others: u8, past_slots: u64) -> Result<Self> {
        let (mut validators, mut sockets) = (Vec::new(), Vec::new());
        for index in 0..options.peers + others {
            let (socket, stake) = (UdpSocket::bind("127.0.0.1:0")?, (index < options.peers).into());
            let validator = Validator::new(key(index).public(), stake, socket.local_addr()?);
            validators.push(Validator { link_mbit: options.link_mbit, ..validator });
            sockets.push(socket);
        }
        let past_ms = past_slots * u64::from(options.slot_ms);
        let genesis = UNIX_EPOCH.elapsed()?.as_millis() as u64 - past_ms;
        let mut file = ValidatorFile::new(ClusterId([5; 32]), genesis, validators);
        (file.slot_ms, file.lanes) = (options.slot_ms, Lanes::new(options.lanes)?);
        if options.consensus {
            file.schedule = ScheduleKind::Consensus;
        }
        let longest = options.block_bytes.max(options.live_bytes.unwrap_or(0));
        file.max_block_bytes = file.max_block_bytes.max(longest);
        let mut noise = vec![0; longest + OFFSETS as usize];
        fastrand::Rng::with_seed(genesis).fill(&mut noise);
        let (cluster, folder) = (Cluster::new(file)?, tempfile::tempdir()?);
        Ok(Self { options: options.clone(), cluster, folder, noise: noise.into() })
    }

    pub fn config(&self, index: u8) -> Config {
        let folder = self.folder.path().join(index.to_string());
        let mut config = Config::new(self.cluster.clone(), key(index), folder);
        config.max_datagram_bytes = self.options.datagram_bytes;
        config.shards = self.options.shards.and_then(Width::new);
        config
    }

    /// The peer that leads `place`.
    pub fn leader(&self, place: Slot) -> u8 {
        match self.options.consensus {
            true => (place.0 % u64::from(self.options.peers)) as u8,
            false => self.cluster.leader(place).get() as u8,
        }
    }

    pub fn contents(&self, place: Slot, len: usize) -> Bytes {
        let offset = (place.0 * 7919 % OFFSETS) as usize;
        self.noise.slice(offset..offset + len)
    }

    /// Reads a block, and checks that it has the `len` bytes of its place.
    pub async fn check(&self, mut reader: BlockReader, len: usize) -> Result<()> {
        let mut expected = self.contents(reader.info().block.id.slot(), len);
        while let Some(part) = reader.next().await? {
            assert!(part == expected.split_to(part.len()), "a block has the wrong bytes");
        }
        assert!(expected.is_empty(), "a block is too short");
        Ok(())
    }

    pub fn print_rate(&self, what: &str, blocks: u64, took: Duration) {
        let rate = blocks as f64 / took.as_secs_f64();
        let megabytes = rate * self.options.block_bytes as f64 / 1e6;
        println!("{what}: {megabytes:.0} MB/s, {rate:.0} blocks/s, in {took:.2?}");
    }

    pub async fn stop(&self, nodes: &[Node]) -> Result<()> {
        for node in nodes {
            if self.options.counters {
                let stats = node.stats().await?;
                let counts = stats.protocol.iter().filter(|it| it.1 > 0);
                println!("{:?} {:?}\n", Vec::from_iter(counts), stats.network);
            }
            node.shutdown().await;
        }
        Ok(())
    }
}
