//! `kestrel set-root`.

use std::process::ExitCode;

use super::{BlockName, Connection};
use crate::Outcome;

/// Finalize a block at one node, which then drops the forks that do not descend from it.
#[derive(clap::Args)]
pub struct Args {
    /// The block. If you give its whole id, a node that lacks the block fetches it.
    #[arg(value_name = "SLOT[/ID]|ID")]
    block: BlockName,
    /// Join late: if the node has no root yet, begin its chain here, without the earlier blocks.
    #[arg(long)]
    start: bool,
    #[command(flatten)]
    node: Connection,
}

pub async fn run(args: Args) -> Outcome {
    let client = args.node.open().await?;
    let block = args.block.find(&client).await?;
    let is_rooted =
        if args.start { client.start_from(block).await? } else { client.set_root(block).await? };
    if is_rooted {
        println!("rooted {block}");
    } else {
        println!(
            "fetching {block} and any ancestors that it needs; `kestrel watch` will show it rooted"
        );
    }
    Ok(ExitCode::SUCCESS)
}
