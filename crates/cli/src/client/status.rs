//! `kestrel status`.

use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use kestrel_api::client::NodeStatus;
use kestrel_api::{Code, Status};
use kestrel_node::{FeedStatus, PathReport, UNSERVED_ADVICE};
use kestrel_shred::Slot;
use serde_json::json;
use tokio::time::sleep;

use super::{Deadline, LaneConnection, first_wave, in_full, or_genesis};
use crate::Outcome;
use crate::verdict::Output;

/// Describe a running node.
#[derive(clap::Args)]
pub struct Args {
    /// Print one JSON object, with the node's counters too.
    #[arg(long)]
    json: bool,
    /// Wait this long for the node to start, be ready and have its signer and a working disk, and exit with 1 if it has not.
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u32>,
    /// Wait also until the node is current, which needs a chain that is growing.
    #[arg(long, requires = "wait")]
    current: bool,
    #[command(flatten)]
    node: LaneConnection,
}

pub(super) const POLL: Duration = Duration::from_millis(50);

pub async fn run(args: Args) -> Outcome {
    let deadline = Deadline::after(args.wait);
    let status = loop {
        let status = deadline.call(ask(&args.node)).await;
        let starting = status.as_ref().map_or_else(may_pass, |it| !args.is_fit(it));
        if !starting || args.wait.is_none() {
            break status?;
        } else if !deadline.has_time_left() {
            // A node that has not started in time fails the check, so this exits with 1 and not 2.
            let bare = |it: Status| Status::new(it.code(), it.message()).into();
            break status.map_err(|why| why.downcast().map_or_else(|why| why, bare))?;
        }
        sleep(POLL).await;
    };
    let text = if args.json { format!("{}\n", as_json(&status)) } else { as_text(&status) };
    Output.write_all(text.as_bytes())?;
    Ok(if args.is_fit(&status) || args.wait.is_none() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

/// Whether waiting may help, which it cannot if the address is malformed or a file is missing.
pub(super) fn may_pass(why: &anyhow::Error) -> bool {
    why.downcast_ref::<Status>().is_some_and(|status| status.code() != Code::InvalidArgument)
}

impl Args {
    fn is_fit(&self, status: &NodeStatus) -> bool {
        let has_caught_up = status.current || (status.ready && !self.current);
        has_caught_up && !status.signer_down && !status.disk_fault
    }
}

async fn ask(node: &LaneConnection) -> anyhow::Result<NodeStatus> {
    Ok(node.open().await?.status().await?)
}

/// The [`state`] of a node with which nothing is wrong, with a ledger and without.
pub(super) const HEALTHY: [&str; 2] =
    ["ready and current", "ready, as a transport without a ledger"];

/// Whether the node is ready and current, and what is wrong with it.
pub(super) fn state(status: &NodeStatus) -> String {
    let stale = status
        .not_current
        .filter(|_| !status.without_ledger)
        .map(|why| format!("not current: {why}"));
    let state = match status {
        NodeStatus { disk_fault: true, .. } => "writes to the disk are failing".into(),
        NodeStatus { overloaded, not_ready: Some(why), .. } => {
            format!("not ready: {why}{}", if *overloaded { "; overloaded" } else { "" })
        }
        NodeStatus { signer_fault: None, overloaded: false, not_current: None, .. } => {
            HEALTHY[0].into()
        }
        NodeStatus { signer_fault: None, overloaded: false, without_ledger: true, .. } => {
            HEALTHY[1].into()
        }
        NodeStatus { signer_fault, overloaded, .. } => {
            let faults = [signer_fault.clone(), overloaded.then(|| "overloaded".into()), stale];
            format!("ready, but {}", Vec::from_iter(faults.into_iter().flatten()).join("; "))
        }
    };
    let state = match status
        .epochs_last_slot
        .filter(|&last| status.epochs_ending && status.slot <= Some(last))
    {
        Some(last) => {
            format!("{state}; its epochs end with slot {last}, so run `kestrel add-epoch`")
        }
        None => state,
    };
    let state = match &status.bottleneck {
        Some(part) => format!("{state}; its {part} cannot keep up"),
        None => state,
    };
    let state = match &status.booking_fault {
        Some(why) => format!("{state}; its latest slot was not booked: {why}"),
        None => state,
    };
    let state = match status.paths.fault().or_else(|| status.paths.batch_fault()) {
        Some((cause, fix)) => format!("{state}; {cause}; {fix}"),
        None => state,
    };
    match status.unserved_slot {
        Some(slot) => format!("{state}; no peer sends the block of slot {slot}; {UNSERVED_ADVICE}"),
        None => state,
    }
}

fn as_text(status: &NodeStatus) -> String {
    let list = |slots: &[Slot]| match slots {
        [] => "none".into(),
        _ => Vec::from_iter(slots.iter().map(Slot::to_string)).join(" "),
    };
    let known = match status.epochs_last_slot {
        Some(last) => format!("{}, until slot {last}", list(&status.epochs)),
        None => "a fixed set".into(),
    };
    let epochs = match &status.lost_epochs[..] {
        [] => known,
        lost => format!("{known}; lost, and to be added again: {}", list(lost)),
    };
    let wave = status.first_wave.as_ref().map_or("none yet".into(), |wave| {
        let (whole, own) = (first_wave::as_text(wave), first_wave::own_part(wave));
        format!("in slot {}, {whole}; {own}", wave.slot)
    });
    let no_slot = if status.slots_follow_consensus { "none opened" } else { "before genesis" };
    let rows = [
        ("state", state(status)),
        ("key", status.key.to_string()),
        ("signs", super::allow_signing::describe(status)),
        ("address", status.address.clone()),
        ("cluster", status.cluster.to_string()),
        ("members", status.validators.to_string()),
        ("stake", status.stake.to_string()),
        ("slot", status.slot.map_or(no_slot.into(), |slot| slot.to_string())),
        ("tip", or_genesis(status.tip)),
        ("root", or_genesis(status.root)),
        ("start", or_genesis(status.start)),
        ("leads", list(&status.next_leader_slots)),
        ("wave", wave),
        ("feed", feed_as_text(&status.feed)),
        ("paths", status.sizes.to_string()),
        ("capacity", capacity_as_text(status)),
        ("epochs", epochs),
        ("features", status.features.to_string()),
        ("disk", disk_as_text(status)),
        ("version", status.version.clone()),
    ];
    let lanes = status
        .lanes
        .iter()
        .enumerate()
        .filter(|_| status.lanes.len() > 1 && !status.without_ledger);
    let lanes = lanes.map(|(lane, it)| {
        format!("lane {lane:<3} root {}, tip {}\n", or_genesis(it.root), or_genesis(it.tip))
    });
    let needs_ledger = ["tip", "root", "start", "feed", "disk"];
    let rows = rows.iter().filter(|row| !(status.without_ledger && needs_ledger.contains(&row.0)));
    let warnings = status.warnings.iter().map(|it| format!("warning  {it}\n"));
    let term = status.term.map(|it| match it.holder {
        kestrel_node::Term::UNKNOWN_HOST => format!("term     {}, of another host\n", it.number),
        holder => format!("term     {}, of the host {holder}\n", it.number),
    });
    rows.map(|(label, value)| format!("{label:8} {value}\n"))
        .chain(term)
        .chain(lanes)
        .chain(warnings)
        .collect()
}

fn feed_as_text(feed: &FeedStatus) -> String {
    let answering = feed.upstreams_answering;
    let source = match (feed.depth, feed.fed_by) {
        (Some(0), _) => "a member needs none".into(),
        (Some(depth), Some((key, address))) => {
            format!("from {key:.8} at {address}, at depth {depth}; {answering} upstreams answer")
        }
        _ => format!("none; {answering} upstreams answer"),
    };
    let refusal = feed.refusal.as_ref().map_or(String::new(), |why| {
        format!("; it refuses what a trusted upstream has decided: {why}")
    });
    format!(
        "{source}; it feeds {} of its {} followers{refusal}",
        feed.feeding.len(),
        feed.followers
    )
}

fn capacity_as_text(status: &NodeStatus) -> String {
    let rate = status.capacity_bytes_per_second as f64 / 1e6;
    match status.capacity_measured {
        true => format!("{rate:.1} MB/s, measured"),
        false => format!("at most {rate:.1} MB/s, unmeasured"),
    }
}

fn disk_as_text(status: &NodeStatus) -> String {
    let mb = |bytes: u64| bytes / 1_000_000;
    let filling = if status.disk_filling { ", and filling up" } else { "" };
    let kept = match status.lanes.iter().any(|lane| lane.start.is_some()) {
        true => "it keeps the rooted blocks from its start on",
        false => "it keeps every rooted block",
    };
    let history = status.archive.as_ref().map_or(kept.into(), |archive| {
        let (local, limit) = (mb(archive.local_bytes), mb(archive.limit_bytes));
        let fault = match archive.refusal.as_str() {
            "" if archive.fault => ", which is failing".into(),
            "" => String::new(),
            refusal => format!(", which is refused: {refusal}"),
        };
        let before = archive.archived_before;
        format!("blocks take {local} of {limit} MB; before slot {before} in the archive{fault}")
    });
    format!("{} MB free{filling}; {history}", mb(status.disk_free_bytes))
}

fn paths_as_json(paths: &PathReport) -> serde_json::Value {
    json!({ "wide": paths.wide, "narrow": paths.narrow, "own_link": paths.is_own_link, "spoils_batches": paths.spoils_batches })
}

fn feed_as_json(feed: &FeedStatus) -> serde_json::Value {
    json!({
        "depth": feed.depth,
        "fed_by": feed.fed_by.map(|(key, address)| format!("{key}@{address}")),
        "upstreams_answering": feed.upstreams_answering,
        "feeding": feed.feeding,
        "followers": feed.followers,
        "refusal": feed.refusal,
    })
}

fn as_json(status: &NodeStatus) -> serde_json::Value {
    let lanes = status.lanes.iter().map(|it| {
        let [root, tip, start] = [it.root, it.tip, it.start].map(|it| it.map(in_full));
        json!({ "root": root, "tip": tip, "start": start })
    });
    json!({
        "without_ledger": status.without_ledger,
        "ready": status.ready,
        "not_ready": status.not_ready.map(|why| why.to_string()),
        "current": status.current,
        "not_current": status.not_current.map(|why| why.to_string()),
        "root_age_ms": status.root_age.map(|age| age.as_millis() as u64),
        "max_root_age_ms": status.max_root_age.as_millis() as u64,
        "disk_fault": status.disk_fault,
        "signer_fault": status.signer_fault,
        "signing_floor": status.signing_floor,
        "books_slots": status.books_slots,
        "booked_slots": status.booked_slots,
        "booking_fault": status.booking_fault,
        "stands_by": status.stands_by,
        "term": status.term,
        "unserved_slot": status.unserved_slot,
        "warnings": status.warnings,
        "paths": paths_as_json(&status.paths),
        "sizes": { "largest": status.sizes.largest, "paths": status.sizes.paths },
        "features": {
            "own": status.features.own,
            "in_force": status.features.in_force,
            "stake_with": status.features.stake_with,
            "stake_unheard": status.features.stake_unheard,
        },
        "disk_free_bytes": status.disk_free_bytes,
        "disk_filling": status.disk_filling,
        "archive": status.archive.as_ref().map(|archive| json!({
            "local_bytes": archive.local_bytes,
            "limit_bytes": archive.limit_bytes,
            "archived_before": archive.archived_before,
            "fault": archive.fault,
            "refusal": Some(&archive.refusal).filter(|it| !it.is_empty()),
        })),
        "overloaded": status.overloaded,
        "bottleneck": status.bottleneck,
        "capacity_bytes_per_second": status.capacity_bytes_per_second,
        "capacity_measured": status.capacity_measured,
        "key": status.key,
        "address": status.address,
        "cluster": status.cluster,
        "validators": status.validators,
        "stake": status.stake,
        "unix_nanos": status.now.0,
        "slot": status.slot,
        "slot_times": Vec::from_iter(status.clock.times().iter().map(|it| json!({
            "first_slot": it.first_slot,
            "start_unix_ms": it.start.0 / 1_000_000,
            "slot_ms": it.slot_len.as_millis() as u64,
        }))),
        "tip": status.tip.map(in_full),
        "root": status.root.map(in_full),
        "start": status.start.map(in_full),
        "next_leader_slots": status.next_leader_slots,
        "next_leader_lanes": status.next_leader_lanes,
        "lanes": Vec::from_iter(lanes),
        "first_wave": status.first_wave.as_ref().map(first_wave::as_json),
        "feed": feed_as_json(&status.feed),
        "epochs": status.epochs,
        "epochs_last_slot": status.epochs_last_slot,
        "epochs_ending": status.epochs_ending,
        "lost_epochs": status.lost_epochs,
        "version": status.version,
        "counters": status.counters,
    })
}
