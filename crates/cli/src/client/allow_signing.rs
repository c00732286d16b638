//! `kestrel allow-signing`.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use kestrel_api::client::NodeStatus;
use kestrel_api::{Client, Status};
use kestrel_protocol::Time;
use kestrel_shred::{Lane, Slot};

use super::Connection;
use crate::Outcome;

/// Give a node its floor, the lowest slot that it may sign. It needs one after every start.
///
/// You promise that its key has never signed that slot or a later one. If that is false, and the node's disk has been
/// wiped or restored, it can sign a slot twice. So keep this command out of start-up scripts.
#[derive(clap::Args)]
pub struct Args {
    /// The slot after the last that the key may have signed; 0 if it has never signed.
    #[arg(required_unless_present = "now")]
    slot: Option<u64>,
    // It spares the operator a look at another node. It is off because it gives a false floor if the node's clock was
    // ahead when it last signed. Use it by hand. See journal/format-and-floor.md.
    /// Take the next slot by the node's clock or its peers', whichever is later. You promise that the node's clock
    /// was not ahead before. It needs the running epoch, and another validator with stake.
    #[arg(long, conflicts_with = "slot")]
    now: bool,
    /// Give the floor although it is over an hour ahead. A floor never falls.
    #[arg(long, conflicts_with = "now")]
    far_ahead: bool,
    #[command(flatten)]
    node: Connection,
}

/// A floor that is further ahead than this is more likely mistyped than meant.
const FAR_AHEAD: Duration = Duration::from_secs(3600);

/// How long `--now` waits for the time of two thirds of the other validators' stake, and then for that of one third.
const WAIT_FOR_MOST: Duration = Duration::from_secs(1);
const WAIT_FOR_SOME: Duration = Duration::from_secs(10);

const LACKS_EPOCH: &str = "the node lacks the running epoch, which may have another slot time, so it cannot \
     tell which slot is running: give it that epoch first (`kestrel add-epoch`)";

pub async fn run(args: Args) -> Outcome {
    let client = args.node.open().await?;
    let floor = match args.slot {
        Some(slot) => Slot(slot),
        None => slot_after(&client, checked_time(&client).await?).await?,
    };
    check_distance(&client.status().await?, floor, args.far_ahead)?;
    client.allow_signing_from(floor).await?;
    let in_force = client.status().await?.signing_floor.unwrap_or(floor);
    confirm!("the node may sign from slot {in_force} on");
    Ok(ExitCode::SUCCESS)
}

/// The first slot that starts after `time`. It fails if the node could only guess that.
async fn slot_after(client: &Client, time: Time) -> Result<Slot> {
    let slot_at = async || anyhow::Ok(client.status().await?.clock.slot_at(time));
    loop {
        let Some(slot) = slot_at().await? else { return Ok(Slot(0)) };
        let is_governed = !client.lane(Lane(0)).leaders(slot, 1).await?.is_empty();
        // An epoch may have come between the calls, and have moved the slot.
        if slot_at().await? == Some(slot) {
            return is_governed.then(|| slot.next()).ok_or_else(|| {
                Status::failed_precondition(format!("{LACKS_EPOCH}, or give the slot")).into()
            });
        }
    }
}

/// The later of the node's time and its peers'.
async fn checked_time(client: &Client) -> Result<Time> {
    let status = client.status().await?;
    ensure!(
        !status.slots_follow_consensus,
        "slots follow consensus, so no clock tells the floor: give the slot"
    );
    // No member answers a node that stands by. A takeover raises its floor above all that has been signed.
    if status.stands_by {
        return Ok(status.now);
    }
    let began = Instant::now();
    loop {
        let (waited, peers) = (began.elapsed(), client.compare_clocks().await?);
        let enough = if waited < WAIT_FOR_MOST { 2.0 / 3.0 } else { 1.0 / 3.0 };
        let Some(heard_share) = peers.heard_share else {
            let next = slot_after(client, peers.time).await?;
            return Err(Status::failed_precondition(format!(
                "no other validator can check the node's clock, which shows the Unix time {}: if \
                 that is right, run `kestrel allow-signing {next}`",
                Duration::from_nanos(peers.time.0).as_secs()
            ))
            .into());
        };
        if heard_share >= enough {
            return Ok(peers.time);
        }
        if waited >= WAIT_FOR_SOME {
            Err(Status::failed_precondition(
                "under a third of the other validators' stake has told the node the time, so its clock \
                 cannot be checked: try again when they answer, or give the slot",
            ))?;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Refuses a floor that is far ahead, unless it `is_meant`.
pub(super) fn check_distance(status: &NodeStatus, floor: Slot, is_meant: bool) -> Result<()> {
    let is_near = floor <= status.clock.next_after(status.now + FAR_AHEAD);
    if is_meant || status.slots_follow_consensus || is_near {
        return Ok(());
    }
    ensure!(
        status.epochs_last_slot.is_none_or(|last| status.slot <= Some(last)),
        "slot {floor} may be far ahead, and a floor never falls; {LACKS_EPOCH}, or add --far-ahead"
    );
    bail!(
        "slot {floor} is over an hour ahead by the node's clock, and a floor never falls: check \
         both, and add --far-ahead if you mean it"
    )
}

/// What the node signs, for `kestrel status`.
pub(super) fn describe(status: &NodeStatus) -> String {
    match status.signing_floor {
        _ if status.stands_by => "nothing, since it stands by until `kestrel take-over`".into(),
        Some(floor) if status.books_slots => {
            format!("booked slots from {floor} on; {} coming ones are booked", status.booked_slots)
        }
        Some(floor) => format!("from slot {floor} on"),
        None if status.stake == 0 => "nothing".into(),
        None => "nothing, until it has a floor from `kestrel allow-signing` or its client".into(),
    }
}
