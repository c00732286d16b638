//! `kestrel publish`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use kestrel_api::client::{NodeStatus, made_no_block};
use kestrel_api::{Client, Code, Status};
use kestrel_node::Bytes;
use kestrel_shred::{BlockRef, Lane, PublicKey, Slot};
use tokio::time::sleep;

use super::{BlockName, LaneConnection, in_full, or_genesis, read_input};
use crate::Outcome;

/// Broadcast a file as a block, in the node's next slot, and print the block as SLOT/ID.
#[derive(clap::Args)]
pub struct Args {
    /// The file with the block's bytes, or `-` for standard input.
    file: PathBuf,
    /// Use this slot, which the node must lead. On the clock, its lane is the one that the node leads, unless you name one.
    #[arg(long)]
    slot: Option<u64>,
    /// Build on this block instead of the node's tip.
    #[arg(long, value_name = "SLOT[/ID]|ID")]
    parent: Option<BlockName>,
    /// Build on genesis.
    #[arg(long, conflicts_with = "parent")]
    genesis: bool,
    /// Send this member the block directly, as the next leader is sent it. May be given up to 16 times.
    #[arg(long, value_name = "KEY")]
    serve_first: Vec<PublicKey>,
    #[command(flatten)]
    node: LaneConnection,
}

/// How many of the node's slots are tried. On a busy machine, this process can sleep through one,
/// and another client of the node can take one first.
const TRIES: usize = 3;

/// How often a node that is catching up is asked again.
const POLL: Duration = Duration::from_millis(100);

pub async fn run(args: Args) -> Outcome {
    let bytes = Bytes::from(read_input(&args.file)?);
    let client = args.node.open().await?;
    let (len, limit) = (bytes.len(), client.status().await?.max_block_bytes);
    // The node would say so too, but only after the wait for its slot.
    ensure!(len <= limit, "the block is {len} bytes, and the current epoch allows at most {limit}");
    let mut outcome = args.publish(&client, bytes.clone()).await?;
    for _ in 1..TRIES {
        let missed = |refusal: &Status| {
            matches!(refusal.code(), Code::FailedPrecondition | Code::AlreadyExists)
        };
        if args.slot.is_none() && outcome.as_ref().is_err_and(missed) {
            outcome = args.publish(&client, bytes.clone()).await?;
        }
    }
    confirm!("{}", in_full(outcome?));
    Ok(ExitCode::SUCCESS)
}

impl Args {
    /// Tries one slot. After the inner error there is no block. After the outer one there may be, so the
    /// bytes must not be published again.
    async fn publish(&self, client: &Client, bytes: Bytes) -> Result<Result<BlockRef, Status>> {
        let (client, slot, parent) = match self.choose_place(client).await {
            Ok(place) => place,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let len = bytes.len();
        let published = async {
            let mut publisher = client.begin_block_of_size(slot, parent, len);
            if !self.serve_first.is_empty() {
                publisher.serve_first(&self.serve_first).await?;
            }
            publisher.append(bytes).await?;
            publisher.finish().await
        };
        match published.await {
            Ok(block) => {
                say!("published {len} bytes in slot {slot}, on {}", or_genesis(parent));
                Ok(Ok(block))
            }
            Err(refusal) if made_no_block(&refusal) => Ok(Err(refusal)),
            Err(failure) => {
                say!("look for a block in slot {slot} before you publish these bytes again");
                Err(failure.into())
            }
        }
    }

    /// Waits for the slot, and returns a client for its lane, the slot and the parent.
    async fn choose_place(
        &self,
        client: &Client,
    ) -> Result<(Client, Slot, Option<BlockRef>), Status> {
        let (client, slot) = self.wait_for_slot(client).await?;
        let parent = match &self.parent {
            Some(parent) => Some(parent.find(&client).await?),
            None if self.genesis => None,
            None => match client.status().await?.tip {
                Some(tip) if tip.slot >= slot => {
                    let why = format!("slot {slot} is past: the node's tip is {tip}");
                    return Err(Status::failed_precondition(why));
                }
                tip => tip,
            },
        };
        Ok((client, slot, parent))
    }

    /// Waits until the node is ready and its slot starts, which is when its tip is most up to date.
    async fn wait_for_slot(&self, client: &Client) -> Result<(Client, Slot), Status> {
        let mut status = client.status().await?;
        if let Some(why) = status.not_ready {
            say!("waiting, because {why}");
        }
        while !status.ready {
            sleep(POLL).await;
            status = client.status().await?;
        }
        if status.stands_by {
            let why = kestrel_protocol::PublishError::StandsBy;
            return Err(Status::failed_precondition(why.to_string()));
        }
        if status.slots_follow_consensus {
            let open = self.slot.map(Slot).or(status.slot).map(|slot| (client.clone(), slot));
            return open.ok_or_else(|| Status::failed_precondition("no slot has been opened"));
        }
        let slot = self.slot.map(Slot).or(status.next_leader_slots.first().copied());
        let slot = slot.ok_or_else(|| {
            let why = format!("this node leads no slot soon: its stake is {}", status.stake);
            Status::failed_precondition(why)
        })?;
        let client = match self.node.lane {
            Some(_) => client.clone(),
            None => led_lane(client, &status, slot).await?,
        };
        let wait = status.clock.start(slot) - status.now;
        // Do not wait for another validator's slot, or at a node without a floor. The node will refuse
        // at once, and say why.
        if !wait.is_zero()
            && status.signing_floor.is_some()
            && client.leaders(slot, 1).await? == [status.key]
        {
            say!("waiting {:.1} s for slot {slot}", wait.as_secs_f64());
            sleep(wait).await;
        }
        Ok((client, slot))
    }
}

/// A client for the lane that the node leads in `slot`. If it leads none, the node will say so of the first.
async fn led_lane(client: &Client, status: &NodeStatus, slot: Slot) -> Result<Client, Status> {
    for lane in status.lane_count().iter().skip(1).map(|lane| client.lane(lane)) {
        if lane.leaders(slot, 1).await? == [status.key] {
            return Ok(lane);
        }
    }
    Ok(client.lane(Lane(0)))
}
