//! `kestrel add-epoch`.

use std::cmp::Reverse;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use kestrel_protocol::EpochSpec;

use super::Connection;
use crate::Outcome;
use crate::config::read_toml;

/// Give a node the validator sets of some epochs. Every node needs each before its first slot.
///
/// A known epoch with a later `last_slot` is extended.
#[derive(clap::Args)]
pub struct Args {
    /// TOML files, in any order. Each has `first_slot`, `last_slot`, a `[[validator]]` table for each
    /// member, and optionally `leaders`, `max_block_bytes`, `features`, `slot_ms` and `start_unix_ms`.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Only there to say what has replaced it.
    #[arg(long, hide = true)]
    latest: bool,
    #[command(flatten)]
    node: Connection,
}

pub async fn run(args: Args) -> Outcome {
    ensure!(!args.latest, "`--latest` has been removed; give each epoch its `last_slot` instead");
    let epochs = args.files.iter().map(|path| Ok((read_toml::<EpochSpec>(path)?, path)));
    let mut epochs = epochs.collect::<anyhow::Result<Vec<_>>>()?;
    // The newest goes first, since that is the one that the node needs for new blocks.
    epochs.sort_by_key(|(spec, _)| Reverse(spec.first_slot));
    let client = args.node.open().await?;
    for (spec, path) in epochs {
        spec.bad_entries().iter().for_each(|entry| say!("warning: {entry}"));
        let (first, last, members) = (spec.first_slot, spec.last_slot, spec.validators.len());
        client.add_epoch(spec).await.with_context(|| path.display().to_string())?;
        confirm!("stored the epoch of {members} members for slots {first} to {last}");
    }
    Ok(ExitCode::SUCCESS)
}
