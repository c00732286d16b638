//! `kestrel set-root`.

use std::process::ExitCode;
use std::str::FromStr;
use std::time::Duration;

use kestrel_api::client::{Event, Subscription};
use kestrel_api::{Client, Code, Status};
use kestrel_shred::{BlockId, BlockRef, Lane};
use tokio::time::{sleep, timeout};

use super::status::{POLL, may_pass};
use super::{BlockName, Connection, Deadline, NotConnected, or_genesis};
use crate::Outcome;

/// Finalize a block at one node, which then drops the forks that do not descend from it.
#[derive(clap::Args)]
pub struct Args {
    /// The block. If you give its whole id, a node that lacks the block fetches it. With several lanes,
    /// give one for each in order, or `none` for a lane that has no final block.
    #[arg(value_name = "SLOT[/ID]|ID|latest", required_unless_present = "none", num_args = 1..=256)]
    tips: Vec<Tip>,
    /// Say too that no later block is final. That takes back a mistyped root.
    #[arg(long, conflicts_with = "start")]
    last: bool,
    /// Say that no block is final yet, as a new cluster's nodes must be told. This waits for a node that is starting.
    #[arg(long, conflicts_with_all = ["tips", "start"])]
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

/// The tip of one lane.
#[derive(Clone)]
struct Tip(Option<BlockName>);

impl FromStr for Tip {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        (text != "none").then(|| text.parse()).transpose().map(Self)
    }
}

pub async fn run(args: Args) -> Outcome {
    let deadline = Deadline::after(Some(args.wait));
    if args.none {
        let tell = async || anyhow::Ok(args.node.open().await?.set_last_root(None).await?);
        loop {
            match deadline.call(tell()).await {
                Err(why)
                    if why.is::<NotConnected>() && may_pass(&why) && deadline.has_time_left() =>
                {
                    sleep(POLL).await;
                }
                told => return told.map(|_| ExitCode::SUCCESS),
            }
        }
    }
    let client = deadline.call(args.node.open()).await?;
    let mut tips = Vec::new();
    for (lane, Tip(name)) in (0..=u8::MAX).map(Lane).zip(&args.tips) {
        tips.push(match name {
            Some(name) => Some(deadline.call(name.find(&client.lane(lane))).await?),
            None => None,
        });
    }
    let cut = ids(&tips);
    let root = Vec::from_iter(tips.iter().copied().map(or_genesis)).join(" ");
    let outcomes = deadline.call(Outcomes::watch(&client, &tips)).await?;
    let is_rooted = match (args.start, args.last) {
        (true, _) => deadline.call(client.start_from_cut(&cut)).await?,
        (_, true) => deadline.call(client.set_last_cut(&cut)).await?,
        _ => deadline.call(client.set_cut(&cut)).await?,
    };
    if !is_rooted {
        say!("the node lacks {root} or an ancestor, and is asking its peers");
        if args.no_wait {
            return Ok(ExitCode::SUCCESS);
        }
        let outcome =
            timeout(Duration::from_secs(args.wait.into()), outcomes.rooted(&client, &tips)).await;
        outcome.map_err(|_| still_asking(&root, args.wait))??;
    }
    confirm!("rooted {root}");
    Ok(ExitCode::SUCCESS)
}

/// The live events, and the tips that are yet to be rooted.
struct Outcomes {
    events: Subscription,
    awaited: Vec<BlockId>,
}

impl Outcomes {
    /// This comes before the tips are named, so that it cannot miss what becomes of them.
    async fn watch(client: &Client, tips: &[Option<BlockRef>]) -> Result<Self, Status> {
        let events = client.subscribe(None).await?;
        // No event follows for a tip that its lane's root has reached: the node either has it rooted or refuses the cut.
        let lanes = client.status().await?.lanes;
        let ahead = tips.iter().zip(&lanes).filter(|(tip, lane)| **tip > lane.root);
        Ok(Self { events, awaited: ahead.filter_map(|(tip, _)| tip.map(|tip| tip.id)).collect() })
    }

    async fn rooted(mut self, client: &Client, tips: &[Option<BlockRef>]) -> Result<(), Status> {
        while !self.awaited.is_empty() {
            let event = match self.events.next().await {
                // A long chain that connects at once cuts off even the fastest subscriber. A replay would have
                // the refusals of earlier tries too, so the node is asked again.
                Err(cut_off) if cut_off.code() == Code::ResourceExhausted => {
                    self = Self::watch(client, tips).await?;
                    if client.set_cut(&ids(tips)).await? {
                        break;
                    }
                    continue;
                }
                next => next?.event,
            };
            match event {
                Event::Rooted(root) => self.awaited.retain(|&id| id != root.id),
                Event::RootRefused(root) if self.awaited.contains(&root.id) => {
                    let why = format!(
                        "{root} does not descend from the root, or another root replaced it"
                    );
                    return Err(Status::failed_precondition(why));
                }
                _ => {}
            }
        }
        Ok(())
    }
}

fn ids(tips: &[Option<BlockRef>]) -> Vec<Option<BlockId>> {
    tips.iter().map(|tip| tip.map(|tip| tip.id)).collect()
}

fn still_asking(root: &str, seconds: u32) -> Status {
    Status::deadline_exceeded(format!(
        "{root} is not rooted after {seconds} s. The node goes on asking for it, and is not ready \
         meanwhile. If the id is wrong, give this command the right one, with --last"
    ))
}
