//! `kestrel forget`.

use std::process::ExitCode;

use kestrel_shred::Slot;

use super::Connection;
use crate::Outcome;

/// Delete the blocks before a final slot, in all lanes and for good. The node's config must have `allow_forgetting = true`.
///
/// Each lane's root stays, as do proofs, epochs and the record of signed slots.
#[derive(clap::Args)]
#[command(mut_arg("api", |api| api.conflicts_with("config")))]
pub struct Args {
    /// The first slot whose blocks are kept.
    #[arg(long, value_name = "SLOT")]
    before: u64,
    #[command(flatten)]
    node: Connection,
}

pub async fn run(args: Args) -> Outcome {
    args.node.open().await?.forget_before(Slot(args.before)).await?;
    confirm!("forgot the blocks before slot {}; their space comes back shortly", args.before);
    Ok(ExitCode::SUCCESS)
}
