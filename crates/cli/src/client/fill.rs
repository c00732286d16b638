//! `kestrel fill`.

use std::process::ExitCode;

use kestrel_shred::Slot;

use super::Connection;
use crate::Outcome;

/// Have a node that joined late fetch the rooted blocks before its start.
#[derive(clap::Args)]
pub struct Args {
    /// The earliest slot that is wanted.
    #[arg(long, value_name = "SLOT", default_value_t = 0)]
    from: u64,
    #[command(flatten)]
    node: Connection,
}

pub async fn run(args: Args) -> Outcome {
    args.node.open().await?.fill_from(Slot(args.from)).await?;
    confirm!("filling in from slot {}; `kestrel status` shows the start moving back", args.from);
    Ok(ExitCode::SUCCESS)
}
