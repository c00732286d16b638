//! The summary's table of waits, with the worst lane and the worst region beside each.

use std::fmt::{Formatter, Result};

use super::{Group, Percentiles, Report};

/// Gives a group's part of a figure, unless it has none.
type OfGroup = fn(&Group) -> Option<Percentiles>;

impl Report {
    pub(super) fn write_table_of_waits(&self, f: &mut Formatter<'_>) -> Result {
        let splits = [("worst lane's p99", &self.per_lane), ("worst region's", &self.per_region)];
        let splits = || splits.iter().filter(|(_, groups)| groups.len() > 1);
        let mut write = |label: &str, waits: [String; 4], worst: Vec<String>| {
            let waits = String::from_iter(waits.map(|wait| format!("{wait:>8}")));
            let worst = String::from_iter(worst.iter().map(|it| format!("  {it:<16}")));
            writeln!(f, "{label:<44}{waits}{}", worst.trim_end())
        };
        write(
            "wait for a whole block, in ms",
            ["p50", "p99", "p99.9", "max"].map(String::from),
            splits().map(|(heading, _)| heading.to_string()).collect(),
        )?;
        for (label, Percentiles { p50, p99, p999, max }, of_group) in self.waits() {
            let worst = splits().map(|(_, groups)| worst(groups, of_group).unwrap_or_default());
            write(&format!("  {label}"), [p50, p99, p999, max].map(ms), worst.collect())?;
        }
        Ok(())
    }

    #[rustfmt::skip]
    fn waits(&self) -> Vec<(&'static str, Percentiles, OfGroup)> {
        let mut rows: Vec<(_, _, OfGroup)> = vec![
            ("after the leader got the last byte", self.after_last_byte_ms, |it| Some(it.after_last_byte_ms)),
            ("after the leader sent the last shred", self.after_last_shred_ms, |it| Some(it.after_last_shred_ms)),
            ("after the last byte, until connected", self.connected_ms, |it| Some(it.connected_ms)),
            ("after the last byte, for 2/3 of stake", self.two_thirds_stake_ms, |_| None),
            ("for comparison: one packet sent direct", self.direct_ms, |it| Some(it.direct_ms)),
            ("the floor: that, and the leader's link", self.floor_ms, |it| Some(it.floor_ms)),
        ];
        if self.next_leader_direct_ms.max.is_some() {
            let of_group: OfGroup = |it| it.next_leader_direct_ms.max.map(|_| it.next_leader_ms);
            rows.push(("at the next leader, after the last byte", self.next_leader_ms, of_group));
            rows.push(("at the next leader, beyond one packet", self.next_leader_beyond_ms, |_| None));
        }
        if let Some(followers) = self.followers {
            rows.push(("at followers, after the last byte", followers.after_last_byte_ms, |_| None));
        }
        rows
    }
}

/// The highest p99 among the groups, followed by that group's name.
fn worst(groups: &[Group], of_group: OfGroup) -> Option<String> {
    let measured = groups.iter().filter(|group| of_group(group).is_some());
    let worst = Group::worst(measured, |group| of_group(group).unwrap_or_default())?;
    Some(format!("{:>5} ({})", ms(of_group(worst)?.p99), worst.name))
}

fn ms(wait: Option<f64>) -> String {
    wait.map_or("never".into(), |ms| format!("{ms:.0}"))
}
