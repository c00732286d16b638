//! `kestrel export`.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use kestrel_shred::Slot;

use super::LaneConnection;
use crate::Outcome;

/// Write the rooted blocks of a range of slots to a folder, each as a file named SLOT-ID.
#[derive(clap::Args)]
pub struct Args {
    /// The folder. It is made if need be.
    out: PathBuf,
    /// The first slot.
    #[arg(long, value_name = "SLOT", default_value_t = 0)]
    from: u64,
    /// The last slot [default: the root's].
    #[arg(long, value_name = "SLOT")]
    to: Option<u64>,
    #[command(flatten)]
    node: LaneConnection,
}

pub async fn run(args: Args) -> Outcome {
    let client = args.node.open().await?;
    let mut blocks = client.blocks(Slot(args.from), args.to.map(Slot)).await?;
    fs::create_dir_all(&args.out).with_context(|| args.out.display().to_string())?;
    let mut count = 0;
    while let Some((info, bytes)) = blocks.next().await? {
        let path = args.out.join(format!("{}-{}", info.block.slot, info.block.id));
        fs::write(&path, bytes).with_context(|| path.display().to_string())?;
        count += 1;
    }
    confirm!("wrote {count} blocks to {}", args.out.display());
    Ok(ExitCode::SUCCESS)
}
