//! `kestrel get`.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use kestrel_api::{Client, Code, Status};
use kestrel_shred::BlockId;
use tokio::time::{sleep, timeout};

use super::{BlockName, Deadline, LaneConnection};
use crate::Outcome;

/// Write a block's bytes to standard output, or to a file.
#[derive(clap::Args)]
pub struct Args {
    /// The block. A slot alone means the slot's rooted block, or else its only block, and `latest`
    /// means the node's tip.
    #[arg(value_name = "SLOT[/ID]|ID|latest")]
    block: BlockName,
    /// Write to this file.
    #[arg(short, long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// If the node lacks the block, wait this long for it to arrive. A node without a ledger needs the block's whole
    /// id, and asks its peers for 10 s unless this says otherwise.
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u32>,
    #[command(flatten)]
    node: LaneConnection,
}

const POLL: Duration = Duration::from_millis(50);

const FETCH_SECONDS: u32 = 10;

pub async fn run(args: Args) -> Outcome {
    let deadline = Deadline::after(args.wait);
    let client = deadline.call(args.node.open()).await?;
    let may_come = |why: &Status| matches!(why.code(), Code::NotFound | Code::Unavailable);
    let status = deadline.call(client.status()).await?;
    let bytes = loop {
        if status.without_ledger {
            break fetch(&client, &args.block, args.wait.unwrap_or(FETCH_SECONDS)).await?;
        }
        match read(&client, &args.block, deadline).await {
            Err(why) if may_come(&why) && deadline.has_time_left() => sleep(POLL).await,
            outcome => break outcome?,
        }
    };
    match args.out {
        Some(path) => std::fs::write(&path, bytes).with_context(|| path.display().to_string())?,
        None => io::stdout().write_all(&bytes).and_then(|()| io::stdout().flush())?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Reads the whole block before anything is written, so that a failure half way leaves no partial
/// output.
async fn read(client: &Client, name: &BlockName, deadline: Deadline) -> Result<Vec<u8>, Status> {
    let block = deadline.call(name.find(client)).await?;
    let mut reader = deadline.call(client.block(block.slot, Some(block.id))).await?;
    let mut bytes = Vec::new();
    // A block that keeps coming may take longer than the wait.
    while let Some(data) = deadline.call(reader.next()).await? {
        bytes.extend_from_slice(&data);
    }
    Ok(bytes)
}

async fn fetch(client: &Client, name: &BlockName, seconds: u32) -> anyhow::Result<Vec<u8>> {
    let has_whole_id = match name {
        BlockName::InSlot { id, .. } => id.parse::<BlockId>().is_ok(),
        BlockName::Id(_) => true,
        BlockName::Latest => false,
    };
    ensure!(has_whole_id, "a node without a ledger finds a block only by its whole id");
    let fetch = async { client.fetch_block(name.find(client).await?.id).await };
    let block = timeout(Duration::from_secs(seconds.max(1).into()), fetch).await;
    let why = format!("no peer has sent the block in {seconds} s; check its id, or raise --wait");
    Ok(block.map_err(|_| Status::deadline_exceeded(why))??.to_vec())
}
