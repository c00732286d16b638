//! Where the time of a real run went, and the tables that show it.

use std::collections::BTreeMap;
use std::fmt::{Display, Formatter, Result};

use serde::Serialize;

/// Where the time of a real run went. Times are in milliseconds after the leader was due a block's last byte.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Breakdown {
    /// Over blocks, when the leader had sent its last shred.
    pub leader_sent_ms: Spread,
    /// The least possible wait: one direct packet, and one copy of the block through the leader's link.
    pub floor: Phase,
    /// When nodes had the whole block in memory.
    pub in_memory: Phase,
    /// When they had it on disk.
    pub on_disk: Phase,
    /// When their clients had heard so.
    pub at_client: Phase,
    /// The quickest 90% of the pairs that completed.
    pub first_90_percent: WaitParts,
    /// Those between the other two groups.
    pub next_9_percent: WaitParts,
    /// The slowest 1%.
    pub last_1_percent: WaitParts,
    /// What the machines did while the slots ran.
    pub machines: Machines,
}

/// A distribution, by nearest rank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub struct Spread {
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

impl Spread {
    pub(crate) fn of(values: impl Iterator<Item = f64>) -> Self {
        let mut values = Vec::from_iter(values);
        values.sort_by(f64::total_cmp);
        let at = |percent: usize| {
            let rank = (values.len() * percent).div_ceil(100);
            rank.checked_sub(1).map_or(0.0, |index| values[index])
        };
        Self { p50: at(50), p90: at(90), p99: at(99), max: at(100) }
    }
}

/// When the nodes finished one phase. The first three figures are medians over the blocks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Phase {
    /// When half of a block's nodes had.
    pub half: f64,
    /// When 90% had.
    pub nine_tenths: f64,
    /// When the last had.
    pub last: f64,
    /// The waits of all pairs together.
    pub all_pairs: Spread,
}

/// The means over a group of pairs. Flight, gathering, storing and telling add up to the wait.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct WaitParts {
    /// One packet straight from the leader.
    pub flight_ms: f64,
    /// Beyond that, until the block was in memory: the leader, relays, queues, lost shreds and rebuilding.
    pub gathering_ms: f64,
    /// How long the leader took to send its last shred. A node need not wait for all of that.
    pub leader_sending_ms: f64,
    /// From memory to the disk.
    pub storing_ms: f64,
    /// From the disk to the client.
    pub telling_ms: f64,
    /// The block's size.
    pub block_bytes: f64,
    /// The share that needed more than the first wave.
    pub later_wave: f64,
    /// The share that needed repair.
    pub repaired: f64,
    /// The share whose block came within a second of a fault's start, or within its margins.
    pub near_a_fault: f64,
    /// The share whose block came in the run's first second.
    pub in_the_first_second: f64,
    /// How busy the node's machine was.
    pub machine_busy: f64,
    /// How busy the leader's was.
    pub leaders_machine_busy: f64,
    /// The share that is at the tenth of the machines which have most of the group.
    pub at_a_tenth_of_machines: f64,
    /// The same for blocks.
    pub in_a_tenth_of_blocks: f64,
}

/// What the machines did, as shares of their cores' time. The maps have means over the machines.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Machines {
    /// How many were up from the first slot to the last.
    pub count: usize,
    /// How busy they were.
    pub busy: Spread,
    /// The cores' states.
    pub states: BTreeMap<String, f64>,
    /// The time that the nodes' threads of each name ran, and the launcher's.
    pub running: BTreeMap<String, f64>,
    /// The time that those waited for a core.
    pub queued: BTreeMap<String, f64>,
}

impl Display for Breakdown {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        self.write_phases(f)?;
        self.write_parts(f)?;
        self.machines.fmt(f)
    }
}

impl Breakdown {
    fn write_phases(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(f, "{:<40}{:<24}all pairs", "", "   the median block")?;
        row(f, "ms after the last byte", ["half", "90%", "last", "p50", "p90", "p99", "max"])?;
        let cells = |it: Spread| [it.p50, it.p90, it.p99, it.max].map(whole);
        let blanks = [const { String::new() }; 3];
        row(f, "  the leader has sent", blanks.into_iter().chain(cells(self.leader_sent_ms)))?;
        for (label, it) in [
            ("  the floor", self.floor),
            ("  in memory", self.in_memory),
            ("  on disk", self.on_disk),
            ("  at the client", self.at_client),
        ] {
            let median_block = [it.half, it.nine_tenths, it.last].map(whole);
            row(f, label, median_block.into_iter().chain(cells(it.all_pairs)))?;
        }
        Ok(())
    }

    fn write_parts(&self, f: &mut Formatter<'_>) -> Result {
        type Cell = fn(&WaitParts) -> String;
        let rows: [(&str, Cell); 14] = [
            ("one packet's flight, ms", |it| tenths(it.flight_ms)),
            ("gathering beyond that", |it| tenths(it.gathering_ms)),
            ("storing", |it| tenths(it.storing_ms)),
            ("telling the client", |it| tenths(it.telling_ms)),
            ("the leader's sending, meanwhile", |it| tenths(it.leader_sending_ms)),
            ("block, kB", |it| whole(it.block_bytes / 1e3)),
            ("needed a later wave", |it| percent(it.later_wave)),
            ("needed repair", |it| percent(it.repaired)),
            ("near a fault's start", |it| percent(it.near_a_fault)),
            ("in the first second", |it| percent(it.in_the_first_second)),
            ("the node's machine, busy", |it| percent(it.machine_busy)),
            ("the leader's", |it| percent(it.leaders_machine_busy)),
            ("at a tenth of the machines", |it| percent(it.at_a_tenth_of_machines)),
            ("in a tenth of the blocks", |it| percent(it.in_a_tenth_of_blocks)),
        ];
        writeln!(f)?;
        row(f, "means of the pairs, by their wait", ["to 90%", "to 99%", "last 1%"])?;
        let groups = [&self.first_90_percent, &self.next_9_percent, &self.last_1_percent];
        rows.iter().try_for_each(|(label, cell)| row(f, &format!("  {label}"), groups.map(cell)))
    }
}

impl Display for Machines {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let [median, p90, most] = [self.busy.p50, self.busy.p90, self.busy.max].map(percent);
        let count = self.count;
        writeln!(
            f,
            "\nmachines      {count}, busy {median} in the median, {p90} at p90 and {most} at most"
        )?;
        for (label, shares) in
            [("cores", &self.states), ("running", &self.running), ("queued", &self.queued)]
        {
            let mut shares = Vec::from_iter(shares.iter().filter(|(_, share)| **share >= 0.001));
            shares.sort_by(|a, b| b.1.total_cmp(a.1));
            let shares =
                shares.iter().map(|(name, share)| format!("{name} {:.1}%", *share * 100.0));
            writeln!(f, "{label:<14}{}", Vec::from_iter(shares).join(", "))?;
        }
        Ok(())
    }
}

fn row(f: &mut Formatter<'_>, label: &str, cells: impl IntoIterator<Item: Display>) -> Result {
    writeln!(f, "{label:<35}{}", String::from_iter(cells.into_iter().map(|it| format!("{it:>8}"))))
}

fn whole(value: f64) -> String {
    if value.is_finite() { format!("{value:.0}") } else { "never".into() }
}

fn tenths(value: f64) -> String {
    format!("{value:.1}")
}

fn percent(share: f64) -> String {
    format!("{:.0}%", share * 100.0)
}
