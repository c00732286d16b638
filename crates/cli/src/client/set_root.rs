//! `kestrel set-root`.

use std::process::ExitCode;
use std::time::Duration;

use kestrel_api::client::{Event, Subscription};
use kestrel_api::{Client, Code, Status};
use kestrel_shred::BlockRef;
use tokio::time::timeout;

use super::{BlockName, Connection, Deadline};
use crate::Outcome;

/// Finalize a block at one node, which then drops the forks that do not descend from it.
#[derive(clap::Args)]
pub struct Args {
    /// The block. If you give its whole id, a node that lacks the block fetches it.
    #[arg(value_name = "SLOT[/ID]|ID|latest", required_unless_present = "none")]
    block: Option<BlockName>,
    /// Say too that no later block is final. That takes back a mistyped root.
    #[arg(long, conflicts_with = "start")]
    last: bool,
    /// Say that no block is final yet.
    #[arg(long, conflicts_with_all = ["block", "start"])]
    none: bool,
    /// Join late: if the node has no root yet, begin its chain here, without the earlier blocks.
    #[arg(long)]
    start: bool,
    /// Wait this long for a block that has to be fetched, and exit with 1 if it is not rooted by then.
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    wait: u32,
    /// Exit with 0 once the node has taken the request, although the block may never be rooted.
    #[arg(long, conflicts_with = "wait")]
    no_wait: bool,
    #[command(flatten)]
    node: Connection,
}

pub async fn run(args: Args) -> Outcome {
    let deadline = Deadline::after(Some(args.wait));
    let client = deadline.call(args.node.open()).await?;
    let Some(name) = args.block else {
        deadline.call(client.set_last_root(None)).await?;
        return Ok(ExitCode::SUCCESS);
    };
    let block = deadline.call(name.find(&client)).await?;
    // The subscription comes first, so that it cannot miss the outcome.
    let events = deadline.call(client.subscribe(None)).await?;
    let is_rooted = match (args.start, args.last) {
        (true, _) => deadline.call(client.start_from(block)).await?,
        (_, true) => deadline.call(client.set_last_root(Some(block))).await?,
        _ => deadline.call(client.set_root(block)).await?,
    };
    if !is_rooted {
        say!("the node lacks {block} or an ancestor, and is asking its peers");
        if args.no_wait {
            return Ok(ExitCode::SUCCESS);
        }
        let outcome =
            timeout(Duration::from_secs(args.wait.into()), rooted(&client, events, block)).await;
        outcome.map_err(|_| still_asking(block, args.wait))??;
    }
    confirm!("rooted {block}");
    Ok(ExitCode::SUCCESS)
}

async fn rooted(client: &Client, mut events: Subscription, block: BlockRef) -> Result<(), Status> {
    loop {
        let event = match events.next().await {
            // A long chain that connects at once cuts off even the fastest subscriber.
            Err(cut_off) if cut_off.code() == Code::ResourceExhausted => {
                events = client.subscribe(Some(block.slot)).await?;
                continue;
            }
            next => next?.event,
        };
        match event {
            Event::Rooted(root) if root == block => return Ok(()),
            Event::RootRefused(root) if root == block => {
                let why =
                    format!("{block} does not descend from the root, or another root replaced it");
                return Err(Status::failed_precondition(why));
            }
            _ => {}
        }
    }
}

fn still_asking(block: BlockRef, seconds: u32) -> Status {
    Status::deadline_exceeded(format!(
        "{block} is not rooted after {seconds} s. The node goes on asking for it, and is not ready \
         meanwhile. If the id is wrong, give this command the right one, with --last"
    ))
}
