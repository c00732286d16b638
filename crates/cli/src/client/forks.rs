//! `kestrel forks`.

use std::io::{self, Write};
use std::process::ExitCode;

use super::{LaneConnection, or_genesis};
use crate::Outcome;

/// List the root, and the competing blocks above it.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: LaneConnection,
}

pub async fn run(args: Args) -> Outcome {
    let forks = args.node.open().await?.forks().await?;
    let mut out = io::stdout();
    writeln!(out, "root {}", or_genesis(forks.root))?;
    for &(info, connected) in &forks.blocks {
        let has_child = forks.blocks.iter().any(|(other, _)| other.parent == Some(info.block));
        let note = match (connected, has_child) {
            (false, _) => ", not connected",
            (true, false) => ", a tip",
            (true, true) => "",
        };
        writeln!(out, "{} on {}, {} bytes{note}", info.block, or_genesis(info.parent), info.len)?;
    }
    Ok(ExitCode::SUCCESS)
}
