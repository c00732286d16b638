//! `kestrel watch`.

use std::io::{self, Write};
use std::process::ExitCode;

use kestrel_api::client::{Event, TimedEvent};
use kestrel_protocol::{SlotClock, Time};
use kestrel_shred::{BlockRef, Lanes, Slot};
use serde_json::json;

use super::{LaneConnection, first_wave, in_full, in_lane, or_genesis};
use crate::Outcome;

/// Print a node's events as they happen.
#[derive(clap::Args)]
pub struct Args {
    /// First replay what the node holds from this slot on.
    #[arg(long, value_name = "SLOT")]
    from: Option<u64>,
    /// Stop after this many `complete` events, or `verified` ones at a node without a ledger.
    #[arg(long, value_name = "N")]
    blocks: Option<u64>,
    /// Leave out `missing` events, which an idle cluster gives for every slot.
    #[arg(long)]
    quiet: bool,
    /// Print one JSON object for each event.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    node: LaneConnection,
}

pub async fn run(args: Args) -> Outcome {
    let client = args.node.open().await?;
    let mut events = client.subscribe(args.from.map(Slot)).await?;
    let status = client.status().await?;
    let clock = (!status.slots_follow_consensus).then_some(&status.clock);
    let mut completed = 0;
    while Some(completed) != args.blocks {
        let timed = events.next().await?;
        match timed.event {
            Event::Missing(_) if args.quiet => continue,
            Event::Complete { .. } => completed += 1,
            Event::Verified(_) if status.without_ledger => completed += 1,
            _ => {}
        }
        let line = if args.json {
            as_json(&timed).to_string()
        } else {
            as_text(&timed, status.lane_count(), clock)
        };
        writeln!(io::stdout(), "{line}")?;
    }
    Ok(ExitCode::SUCCESS)
}

/// An event's name in the .proto, and the slot and block that it is about.
fn subject(event: &Event) -> (&'static str, Option<Slot>, Option<BlockRef>) {
    let block = |name, block: &BlockRef| (name, Some(block.slot), Some(*block));
    let slot = |name, slot: &Slot| (name, Some(*slot), None);
    match event {
        Event::Verified(info) => block("verified", &info.block),
        Event::Complete { info, .. } => block("complete", &info.block),
        Event::Connected(it) => block("connected", it),
        Event::Rooted(it) => block("rooted", it),
        Event::RootRefused(it) => block("root_refused", it),
        Event::Pruned(it) => block("pruned", it),
        Event::FirstWave(wave) => slot("first_wave", &wave.slot),
        Event::Sent(it) => block("sent", it),
        Event::Missing(it) => slot("missing", it),
        Event::EvidenceUnsaved(it) => slot("evidence_unsaved", it),
        Event::Invalid(it) => slot("invalid", it),
        Event::Equivocation(proof) => slot("equivocation", &proof.slot()),
        Event::PublishFailed(it, _) => slot("publish_failed", it),
        Event::Voided(it) => block("voided", it),
        Event::UnconfirmedProof(proof) => slot("unconfirmed_proof", &proof.slot()),
        Event::ForgottenBefore(it) => slot("forgotten_before", it),
        Event::EpochAdded(it) => slot("epoch_added", it),
        Event::Ready => ("ready", None, None),
        Event::NotReady(_) => ("not_ready", None, None),
        Event::Current => ("current", None, None),
        Event::NotCurrent(_) => ("not_current", None, None),
        Event::DiskFault => ("disk_fault", None, None),
        Event::DiskRecovered => ("disk_recovered", None, None),
        _ => ("unknown", None, None),
    }
}

fn as_text(timed: &TimedEvent, lanes: Lanes, clock: Option<&SlotClock>) -> String {
    let (name, slot, block) = subject(&timed.event);
    let about = block.map(|block| block.to_string()).or(slot.map(|slot| slot.to_string()));
    let detail = match &timed.event {
        Event::Complete { info, repaired, later_wave } => {
            let mut detail = format!(" on {}, {} bytes", or_genesis(info.parent), info.len);
            detail += &format!(", signed by {:.8}", info.signer);
            if let Some(clock) = clock.filter(|_| timed.at != Time(0)) {
                let delay = timed.at - clock.start(info.block.slot);
                detail += &format!(", {} ms after the slot began", delay.as_millis());
            }
            if *later_wave {
                detail += ", needed a later wave";
            }
            detail + if *repaired { ", repaired" } else { "" }
        }
        Event::Verified(info) => format!(", {} bytes, with the id {}", info.len, info.block.id),
        Event::Equivocation(proof) => format!(": {}", super::proofs::finding(proof, true)),
        Event::UnconfirmedProof(proof) => format!(": {}", super::proofs::finding(proof, false)),
        Event::FirstWave(wave) => format!(": {}", first_wave::as_text(wave)),
        Event::PublishFailed(_, reason) => format!(": {reason}"),
        Event::NotReady(why) => why.to_string(),
        Event::NotCurrent(why) => why.to_string(),
        _ => String::new(),
    };
    let about = about.unwrap_or_default() + &in_lane(lanes, timed.lane);
    format!("{name:14} {about}{detail}").trim_end().into()
}

fn as_json(timed: &TimedEvent) -> serde_json::Value {
    let (name, slot, block) = subject(&timed.event);
    let mut object = match &timed.event {
        Event::Complete { info, repaired, later_wave } => {
            json!({
                "parent": info.parent.map(in_full),
                "length": info.len,
                "signer": info.signer,
                "repaired": repaired,
                "later_wave": later_wave,
            })
        }
        Event::Equivocation(proof) | Event::UnconfirmedProof(proof) => json!({
            "proof": hex::encode(proof.to_bytes()),
            "signer": proof.signer(),
            "leader_confirmed": matches!(timed.event, Event::Equivocation(_)),
        }),
        Event::FirstWave(wave) => first_wave::as_json(wave),
        Event::PublishFailed(_, reason) => json!({ "reason": reason }),
        Event::NotReady(why) => json!({ "reason": why.to_string() }),
        Event::NotCurrent(why) => json!({ "reason": why.to_string() }),
        _ => json!({}),
    };
    object["event"] = json!(name);
    object["slot"] = json!(slot);
    object["lane"] = json!(timed.lane);
    object["block"] = json!(block.map(in_full));
    object["unix_nanos"] = json!(timed.at.0);
    object["replayed"] = json!(timed.replayed);
    object
}

#[cfg(test)]
mod tests {
    use kestrel_shred::{ClusterId, CodingRule, EquivocationProof, Shredder};

    use super::*;

    #[test]
    fn an_unconfirmed_proof_is_told_with_its_signer() {
        let key = kestrel_node::generate_key();
        let [one, other] = [b"a", b"b"].map(|data| {
            let (cluster, rule) = (ClusterId([2; 32]), CodingRule::default());
            Shredder::new(cluster, key.clone(), rule, Slot(5), None).next_set(data).shred(0).into()
        });
        let event = Event::UnconfirmedProof(EquivocationProof::new(one, other).unwrap());
        let signer = key.public();
        let timed = TimedEvent { event, lane: None, at: Time(0), replayed: false };
        assert_eq!(as_json(&timed)["signer"], json!(signer));
        assert_eq!(as_json(&timed)["leader_confirmed"], json!(false));
        assert!(as_text(&timed, Lanes::ONE, None).contains(&signer.to_string()));
    }
}
