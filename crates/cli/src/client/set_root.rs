//! `kestrel set-root`.

use std::process::ExitCode;

use super::{BlockName, Connection};
use crate::Outcome;

/// Finalize a block at one node, which then drops the forks that do not descend from it.
#[derive(clap::Args)]
pub struct Args {
    /// The block. If you give its whole id, a node that lacks the block fetches it.
    #[arg(value_name = "SLOT[/ID]")]
    block: BlockName,
    #[command(flatten)]
    node: Connection,
}

pub async fn run(args: Args) -> Outcome {
    let client = args.node.open().await?;
    let block = args.block.find(&client).await?;
    if client.set_root(block).await? {
        println!("rooted {block}");
    } else {
        println!("fetching {block} and its ancestors; `kestrel watch` will show it rooted");
    }
    Ok(ExitCode::SUCCESS)
}
