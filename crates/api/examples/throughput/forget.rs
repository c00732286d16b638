//! `ForgetBefore` at a node with no peers: whether its disk and memory stay level, and what a call costs.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use kestrel_api::{Address, Client, Target, Token};
use kestrel_node::{BlockRef, Error, Node, Slot, generate_key};

use crate::calls::serve;
use crate::history::write_chain;
use crate::network::Network;
use crate::{Options, Result};

/// The level is printed this often, with the most that it has been since the line before.
const LINES: u64 = 10;

/// So many live blocks are timed before the call, and after it.
const LIVE_BLOCKS: usize = 1000;

struct Lone {
    network: Network,
    node: Node,
    tip: Option<BlockRef>,
}

impl Lone {
    /// A node whose folder has so many rooted blocks.
    async fn start(options: &Options, blocks: u64) -> Result<Self> {
        let options = Options { peers: 1, lanes: 1, consensus: true, ..options.clone() };
        let network = Network::new(&options, 0, 0)?;
        let mut config = network.config(0);
        config.allow_forgetting = true;
        Node::format(&config)?;
        let tip = write_chain(&network, blocks)?[0].map(BlockRef::from);
        let node = Node::start(config)?;
        node.allow_signing_from(Slot(blocks)).await?;
        Ok(Self { network, node, tip })
    }

    /// Publishes and roots a block, and returns how long that took.
    async fn grow(&mut self) -> Result<Duration> {
        let (node, slot) = (&self.node, self.tip.map_or(Slot(0), |it| it.slot.next()));
        let bytes = self.network.contents(slot, self.network.options.block_bytes);
        let began = Instant::now();
        node.open_slot(slot, node.key()).await?;
        let block = node.publish(slot, self.tip, bytes).await?;
        node.set_last_root(Some(block)).await?;
        self.tip = Some(block);
        Ok(began.elapsed())
    }

    async fn time_live_blocks(&mut self) -> Result<String> {
        let mut times = Vec::new();
        while times.len() < LIVE_BLOCKS {
            times.push(self.grow().await?);
        }
        Ok(spread(times))
    }

    /// The bytes of the segments, and those of the index.
    fn space(&self) -> [u64; 2] {
        ["segments", "index"].map(|it| space_of(&self.network.config(0).data_dir.join(it)))
    }

    /// Checks that the node has every block from `first` on, and none before.
    async fn check_and_stop(self, first: Slot) -> Result<()> {
        let gone = self.node.block(Slot(first.0 - 1), None).await;
        assert!(matches!(gone, Err(Error::BeforeStart { .. })), "a block is not forgotten");
        let mut range = self.node.blocks(first, self.tip.map(|it| it.slot))?;
        while let Some(block) = range.next().await? {
            self.network.check(block, self.network.options.block_bytes).await?;
        }
        self.network.stop(&[self.node]).await
    }
}

pub async fn measure_level(options: &Options) -> Result<()> {
    if options.blocks <= options.keep.max(LINES) || options.keep == 0 {
        return Err("--blocks must be over 10 and over --keep, which must be over 0".into());
    }
    let (mut lone, mut most) = (Lone::start(options, 0).await?, [0; 3]);
    let (mut blocks, mut calls) = (Vec::new(), Vec::new());
    println!("blocks   segments kB   index kB   memory kB");
    for count in 1..=options.blocks {
        blocks.push(lone.grow().await?);
        let began = Instant::now();
        lone.node.forget_before(Slot(count.saturating_sub(options.keep))).await?;
        calls.push(began.elapsed());
        if count % 20 == 0 {
            let ([segments, index], memory) = (lone.space(), resident_bytes()?);
            most = [most[0].max(segments), most[1].max(index), most[2].max(memory)];
        }
        if count % (options.blocks / LINES) == 0 {
            let [segments, index, memory] = std::mem::take(&mut most).map(|it| it / 1000);
            let [blocks, calls] = [&mut blocks, &mut calls].map(|it| spread(std::mem::take(it)));
            println!(
                "{count:>6} {segments:>13} {index:>10} {memory:>11}   block {blocks}; call {calls}"
            );
        }
    }
    lone.check_and_stop(Slot(options.blocks - options.keep)).await
}

pub async fn measure_call(options: &Options) -> Result<()> {
    for way in ["library", "gRPC"] {
        let mut lone = Lone::start(options, options.blocks).await?;
        let token: Token = generate_key().public().to_string().parse()?;
        let address = Address::Tcp("127.0.0.1:0".parse()?);
        let address = serve(lone.node.clone(), address, token.clone()).await?;
        let client =
            Client::connect(&Target { token: Some(token), ..Target::new(address) }).await?;
        println!("{way}: live blocks before: {}", lone.time_live_blocks().await?);
        let (before, first, began) = (lone.space(), Slot(options.blocks), Instant::now());
        match way {
            "library" => lone.node.forget_before(first).await?,
            _ => client.forget_before(first).await?,
        }
        println!("{way}: the call: {:.2?}", began.elapsed());
        println!("{way}: live blocks after: {}", lone.time_live_blocks().await?);
        let (after, took) = (lone.space(), began.elapsed());
        println!("{way}: segments and index: {before:?} bytes, and {after:?} after {took:.1?}");
        lone.check_and_stop(first).await?;
    }
    Ok(())
}

fn spread(mut times: Vec<Duration>) -> String {
    times.sort();
    let [median, p99, most] = [50, 99, 100].map(|it| times[(times.len() - 1) * it / 100]);
    format!("median {median:.1?}, p99 {p99:.1?}, most {most:.1?}")
}

fn space_of(dir: &Path) -> u64 {
    let files = std::fs::read_dir(dir).into_iter().flatten().flatten();
    files.flat_map(|file| file.metadata()).map(|it| it.blocks() * 512).sum()
}

fn resident_bytes() -> Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).ok_or("no VmRSS")?;
    Ok(line.trim().trim_end_matches(" kB").parse::<u64>()? * 1024)
}
