//! The table of peers as lines of text, for `kestrel peers` and `kestrel top`.

use std::time::Duration;

use kestrel_protocol::{Contact, GuestRow, MemberRow, PeerTable, RelayStanding};

/// A question mark stands for what the node does not know.
pub fn or_unknown(value: Option<impl ToString>) -> String {
    value.map_or("?".into(), |value| value.to_string())
}

/// The node's own standing, the state of its network, and how old the tables are.
pub fn summary(table: &PeerTable) -> Vec<String> {
    let relay = match table.standing {
        Some(RelayStanding { waves: 0, .. }) => "no relay map seen lately".into(),
        Some(RelayStanding { waves, with_duty, passed_over, .. }) => {
            format!(
                "had duty in {with_duty} of {waves} first waves, and was passed over in {passed_over}"
            )
        }
        None => "never: this node is not a member with stake".into(),
    };
    let demoted = match table.demotions_as_of {
        Some((slot, time)) => {
            let others = table.members.iter().filter(|it| it.is_demoted == Some(true)).count();
            let is_demoted = table.standing.is_some_and(|it| it.is_demoted == Some(true));
            let own = if is_demoted { "THIS NODE, and" } else { "not this node;" };
            format!("{own} {others} of its peers, as of its slot {slot}, {} ago", age(time))
        }
        None => "unknown: only a leader sees the reports, and this node has seen none".into(),
    };
    let zones = match (table.zones_slot, table.standing.and_then(|it| it.zone)) {
        (Some(slot), Some(zone)) => {
            format!("as in slot {slot}, where this node was in zone {zone}")
        }
        (Some(slot), None) => format!("as in slot {slot}"),
        (None, _) => "unknown: this node has seen no first wave".into(),
    };
    let network = format!(
        "loss {} a hop, delivery {}, {} of the last 8 polls unanswered",
        or_unknown(table.loss.map(|loss| format!("{:.1}%", 100.0 * loss))),
        or_unknown(table.delivery_percent.map(|percent| format!("{percent}%"))),
        table.unanswered_polls,
    );
    let counts = format!("waves and shreds are of the last {}", age(table.counted_for));
    let rows = [
        ("relay", relay),
        ("demoted", demoted),
        ("network", network),
        ("zones", zones),
        ("counts", counts),
    ];
    rows.map(|(label, value)| format!("{label:8} {value}")).into()
}

/// A heading and a line for each of these members of the `table`; nothing if there are none.
pub fn members(table: &PeerTable, members: &[&MemberRow]) -> Vec<String> {
    let stakes = table.members.iter().map(|it| it.stake).chain(table.standing.map(|it| it.stake));
    let total_stake: f64 = stakes.map(|stake| stake as f64).sum();
    let rows = members.iter().map(|member| {
        let [state, round_trip, heard, asked] = contact(member.contact);
        let delivered = (100 * u64::from(member.delivered)).checked_div(member.owed.into());
        [
            format!("{:.8}", member.key),
            format!("{:.2}%", 100.0 * member.stake as f64 / total_stake),
            or_unknown(member.zone),
            member.owed.to_string(),
            delivered.map_or("-".into(), |percent| format!("{percent}%")),
            yes_or_no(member.is_suspect),
            or_unknown(member.is_demoted.map(yes_or_no)),
            state,
            round_trip,
            heard,
            asked,
            member.address.to_string(),
        ]
    });
    in_columns(
        "MEMBER STAKE ZONE OWED DELIVERED SUSPECT DEMOTED STATE RTT HEARD ASKED ADDRESS",
        rows,
    )
}

/// A heading and a line for each upstream or follower; nothing if there are none.
pub fn guests(kind: &str, guests: &[GuestRow]) -> Vec<String> {
    let rows = guests.iter().map(|guest| {
        let [state, round_trip, heard, asked] = contact(guest.contact);
        let key = or_unknown(guest.key.map(|key| format!("{key:.8}")));
        [key, yes_or_no(guest.has_feed), state, round_trip, heard, asked, or_unknown(guest.address)]
    });
    in_columns(&format!("{kind} FEED STATE RTT HEARD ASKED ADDRESS"), rows)
}

fn contact(contact: Contact) -> [String; 4] {
    let age_or_never = |time: Option<Duration>| time.map_or("never".into(), age);
    [
        or_unknown(contact.is_up.map(|is_up| if is_up { "up" } else { "down" })),
        or_unknown(contact.round_trip.map(|it| match it.as_millis() {
            0..10 => format!("{:.1}ms", it.as_secs_f64() * 1e3),
            millis => format!("{millis}ms"),
        })),
        age_or_never(contact.last_heard),
        age_or_never(contact.last_asked),
    ]
}

fn age(time: Duration) -> String {
    match time.as_secs() {
        0..10 => format!("{:.1}s", time.as_secs_f64()),
        seconds @ 10..180 => format!("{seconds}s"),
        seconds @ 180..10_800 => format!("{}m", seconds / 60),
        seconds => format!("{}h", seconds / 3600),
    }
}

fn yes_or_no(is_so: bool) -> String {
    if is_so { "yes" } else { "no" }.into()
}

/// Lines up the cells under the words of `heading`. The first and the last are a key and an address, which go on the left.
fn in_columns<const N: usize>(
    heading: &str,
    rows: impl ExactSizeIterator<Item = [String; N]>,
) -> Vec<String> {
    let heading = (rows.len() > 0).then(|| heading.split(' ').map(String::from).collect());
    let rows = Vec::from_iter(heading.into_iter().chain(rows.map(Vec::from)));
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let pad = |(column, cell): (usize, &String)| match widths[column] {
        width if column == 0 => format!("{cell:width$}"),
        _ if column == N - 1 => cell.clone(),
        width => format!("{cell:>width$}"),
    };
    rows.iter().map(|row| Vec::from_iter(row.iter().enumerate().map(pad)).join("  ")).collect()
}
