//! `kestrel add-epoch`.

use std::cmp::Reverse;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use kestrel_protocol::EpochSpec;

use super::Connection;
use crate::Outcome;
use crate::config::read_toml;

/// Give a node the validator sets of some epochs. Every node needs each before its first slot.
#[derive(clap::Args)]
pub struct Args {
    /// TOML files, in any order. Each has `first_slot`, a `[[validator]]` table for each member, and
    /// optionally `last_slot`, `leaders` and `max_block_bytes`.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Say that the node lacks no later epoch than these. Without this, an epoch that has no
    /// `last_slot` is refused if it would void a block or a proof that a later one might allow.
    #[arg(long)]
    latest: bool,
    #[command(flatten)]
    node: Connection,
}

pub async fn run(args: Args) -> Outcome {
    let epochs = args.files.iter().map(|path| Ok((read_toml::<EpochSpec>(path)?, path)));
    let mut epochs = epochs.collect::<anyhow::Result<Vec<_>>>()?;
    // The newest goes first. An older epoch would otherwise run on into the newer one's slots.
    epochs.sort_by_key(|(spec, _)| Reverse(spec.first_slot));
    let client = args.node.open().await?;
    for (spec, path) in epochs {
        spec.bad_entries().iter().for_each(|entry| say!("warning: {entry}"));
        let (first_slot, members) = (spec.first_slot, spec.validators.len());
        let added = match args.latest {
            true => client.add_latest_epoch(spec).await,
            false => client.add_epoch(spec).await,
        };
        added.with_context(|| path.display().to_string())?;
        confirm!("stored the epoch of {members} members that starts at slot {first_slot}");
    }
    Ok(ExitCode::SUCCESS)
}
