//! `kestrel add-epoch`.

use std::path::PathBuf;
use std::process::ExitCode;

use kestrel_protocol::EpochSpec;

use super::Connection;
use crate::Outcome;
use crate::config::read_toml;

/// Give a node the validator set of a coming epoch. Every node needs it before the epoch's first
/// slot.
#[derive(clap::Args)]
pub struct Args {
    /// A TOML file with `first_slot`, a `[[validator]]` table for each member, and optionally
    /// `last_slot` and `leaders`.
    file: PathBuf,
    #[command(flatten)]
    node: Connection,
}

pub async fn run(args: Args) -> Outcome {
    let spec: EpochSpec = read_toml(&args.file)?;
    spec.bad_entries().iter().for_each(|entry| eprintln!("warning: {entry}"));
    let (first_slot, members) = (spec.first_slot, spec.validators.len());
    args.node.open().await?.add_epoch(spec).await?;
    println!("stored the epoch of {members} members that starts at slot {first_slot}");
    Ok(ExitCode::SUCCESS)
}
