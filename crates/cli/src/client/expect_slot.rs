//! `kestrel expect-slot`.

use std::process::ExitCode;

use kestrel_shred::Slot;

use super::Connection;
use crate::Outcome;

/// Have a node book a slot that it is likely to lead, so that its block need not wait.
///
/// Only a validator with `books_slots` needs this, and only if its engine names the leaders. No other process of its key
/// can sign a slot that this one has booked.
#[derive(clap::Args)]
pub struct Args {
    /// The slot.
    slot: u64,
    #[command(flatten)]
    node: Connection,
}

pub async fn run(args: Args) -> Outcome {
    args.node.open().await?.expect_slot(Slot(args.slot)).await?;
    confirm!("the node expects slot {}", args.slot);
    Ok(ExitCode::SUCCESS)
}
