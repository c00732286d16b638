//! `kestrel allow-signing`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use kestrel_api::client::NodeStatus;
use kestrel_shred::Slot;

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
    // It spares the operator a look at another node. It is off because a clock that is behind then gives a false
    // floor. Use it by hand, after checking the clock. See journal/format-and-floor.md.
    /// Take the next slot by the node's clock. You promise that this clock is right, and was not ahead before.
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

pub async fn run(args: Args) -> Outcome {
    let client = args.node.open().await?;
    let status = client.status().await?;
    let clock = (!status.slots_follow_consensus).then_some(status.clock);
    let floor = (args.slot.map(Slot).or(clock.map(|it| it.next_after(status.now))))
        .context("slots follow consensus, so no clock tells the floor: give the slot")?;
    ensure!(
        args.far_ahead || clock.is_none_or(|it| floor <= it.next_after(status.now + FAR_AHEAD)),
        "slot {floor} is over an hour ahead by the node's clock, and a floor never falls: check \
         both, and add --far-ahead if you mean it"
    );
    client.allow_signing_from(floor).await?;
    let in_force = client.status().await?.signing_floor.unwrap_or(floor);
    confirm!("the node may sign from slot {in_force} on");
    Ok(ExitCode::SUCCESS)
}

/// What the node signs, for `kestrel status`.
pub(super) fn describe(status: &NodeStatus) -> String {
    match status.signing_floor {
        _ if status.stands_by => "nothing, since it stands by until `kestrel take-over`".into(),
        Some(floor) => format!("from slot {floor} on"),
        None if status.stake == 0 => "nothing".into(),
        None => "nothing, until it has a floor from `kestrel allow-signing` or its client".into(),
    }
}
