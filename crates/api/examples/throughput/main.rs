//! Measures the bulk paths of real nodes on loopback, and checks every byte that they give.
//!
//! The nodes share one process, and each has its own threads, socket and folder. `TMPDIR` chooses the disk.
//!
//! ```console
//! $ cargo run --release -p kestrel-api --example throughput -- catch-up --live-bytes 8000000
//! ```

mod calls;
mod forget;
mod history;
mod live;
mod network;

use clap::{Parser, ValueEnum};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Trial {
    /// A node on an empty folder fetches the chain.
    CatchUp,
    /// It starts from the chain's last block, and fills in the rest.
    Fill,
    /// A follower takes live blocks from its feed.
    Feed,
    /// A lone node's client publishes and reads blocks, through the library and through gRPC.
    Calls,
    /// A lone node keeps only the latest `--keep` blocks, and its disk and memory are measured as the chain grows.
    Forget,
    /// A lone node forgets a whole chain at once while it makes new blocks, through the library and through gRPC.
    ForgetAll,
}

#[derive(Clone, Parser)]
struct Options {
    trial: Trial,
    /// The blocks of the chain, in all lanes together.
    #[arg(long, default_value_t = 128)]
    blocks: u64,
    #[arg(long, default_value_t = 8_000_000)]
    block_bytes: usize,
    #[arg(long, default_value_t = 1)]
    lanes: u64,
    /// Slots follow consensus, and not the clock.
    #[arg(long)]
    consensus: bool,
    #[arg(long, default_value_t = 400)]
    slot_ms: u32,
    /// The length of each block that is broadcast meanwhile.
    #[arg(long)]
    live_bytes: Option<usize>,
    /// The validators that hold the chain.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..100))]
    peers: u8,
    /// The blocks that `forget` keeps.
    #[arg(long, default_value_t = 1000)]
    keep: u64,
    /// The link that each validator declares, by which leaders and servers pace themselves.
    #[arg(long, default_value_t = 0)]
    link_mbit: u32,
    /// The most bytes in a datagram. The default is what an MTU of 1,500 allows.
    #[arg(long, default_value_t = 1452)]
    datagram_bytes: usize,
    /// The shards of each node, if it is not to choose.
    #[arg(long)]
    shards: Option<usize>,
    /// Also print each node's counters.
    #[arg(long)]
    counters: bool,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let options = Options::parse();
    if !options.consensus && options.lanes > options.peers.into() {
        return Err(
            "on the clock each lane needs a leader: raise --peers, or give --consensus".into()
        );
    }
    match options.trial {
        Trial::CatchUp | Trial::Fill => history::measure(&options).await,
        Trial::Feed => live::measure_feed(&options).await,
        Trial::Forget => forget::measure_level(&options).await,
        Trial::ForgetAll => forget::measure_call(&options).await,
        Trial::Calls => calls::measure(&options).await,
    }
}
