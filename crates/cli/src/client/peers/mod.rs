//! `kestrel peers`.

pub mod text;

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use kestrel_protocol::{Contact, GuestRow, MemberRow, PeerTable};
use serde_json::{Value, json};

use super::Connection;
use crate::Outcome;

/// List what a node knows of its peers, and of its own standing as a relay.
#[derive(clap::Args)]
pub struct Args {
    /// Print one JSON object, with whole keys, and with null for what the node does not know.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    node: Connection,
}

pub async fn run(args: Args) -> Outcome {
    let table = args.node.open().await?.peers().await?;
    let page = if args.json { as_json(&table).to_string() } else { as_text(&table) };
    writeln!(io::stdout(), "{page}")?;
    Ok(ExitCode::SUCCESS)
}

fn as_text(table: &PeerTable) -> String {
    let sections = [
        text::summary(table),
        text::guests("UPSTREAM", &table.upstreams),
        text::guests("FOLLOWER", &table.followers),
        text::members(table, &Vec::from_iter(&table.members)),
    ];
    let sections = sections.iter().filter(|lines| !lines.is_empty());
    Vec::from_iter(sections.map(|lines| lines.join("\n"))).join("\n\n")
}

fn as_json(table: &PeerTable) -> Value {
    json!({
        "members": Vec::from_iter(table.members.iter().map(member_as_json)),
        "upstreams": Vec::from_iter(table.upstreams.iter().map(guest_as_json)),
        "followers": Vec::from_iter(table.followers.iter().map(guest_as_json)),
        "standing": table.standing.map(|standing| json!({
            "stake": standing.stake,
            "zone": standing.zone,
            "demoted": standing.is_demoted,
            "waves": standing.waves,
            "with_duty": standing.with_duty,
            "passed_over": standing.passed_over,
        })),
        "zones_slot": table.zones_slot,
        "demotions_as_of": table.demotions_as_of.map(|(slot, age)| json!({
            "slot": slot,
            "age_ms": in_ms(age),
        })),
        "counted_for_ms": in_ms(table.counted_for),
        "loss": table.loss,
        "delivery_percent": table.delivery_percent,
        "unanswered_polls": table.unanswered_polls,
    })
}

fn member_as_json(member: &MemberRow) -> Value {
    let row = json!({
        "key": member.key,
        "address": member.address,
        "stake": member.stake,
        "zone": member.zone,
        "owed": member.owed,
        "delivered": member.delivered,
        "suspect": member.is_suspect,
        "demoted": member.is_demoted,
    });
    with_contact(row, member.contact)
}

fn guest_as_json(guest: &GuestRow) -> Value {
    let row = json!({ "key": guest.key, "address": guest.address, "has_feed": guest.has_feed });
    with_contact(row, guest.contact)
}

fn with_contact(mut row: Value, contact: Contact) -> Value {
    row["up"] = json!(contact.is_up);
    row["round_trip_ms"] = json!(contact.round_trip.map(in_ms));
    row["last_heard_ms"] = json!(contact.last_heard.map(in_ms));
    row["last_asked_ms"] = json!(contact.last_asked.map(in_ms));
    row
}

fn in_ms(time: Duration) -> f64 {
    time.as_micros() as f64 / 1e3
}
