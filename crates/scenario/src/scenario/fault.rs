//! A scenario's `[[fault]]` tables.
//!
//! A table mixes the keys that all faults have with those of its own kind. A key that belongs to
//! another kind is an error, like an unknown key.

use kestrel_shred::Lane;
use serde::{Deserialize, Serialize};

use super::{Pick, within};

/// Something that goes wrong for a while.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Written", into = "Written")]
pub struct Fault {
    /// What happens.
    pub kind: FaultKind,
    /// When the fault begins. For example, 4.5 is the middle of slot 4.
    pub from_slot: f64,
    /// When the fault ends, or `None` if it lasts to the end of the run.
    pub until_slot: Option<f64>,
    /// Which nodes the fault chooses from. Kinds that [pick no nodes](FaultKind::picks_nodes)
    /// ignore this, except that [`Pick::Sybils`] limits a leader's cheat to the slots of the sybils.
    pub pick: Pick,
    /// How many of those nodes it picks. `None` means a tenth of the nodes for the picks `random`
    /// and `top-stake`, and all matching nodes for the other picks.
    pub amount: Option<Amount>,
    /// The lanes to which a fault of leaders is limited; `None` for all.
    pub lanes: Option<Vec<Lane>>,
    /// Set if somebody else applies the fault, within this many milliseconds of the stated times.
    pub external_margin_ms: Option<f64>,
}

/// How many nodes a fault picks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Amount {
    /// This share of all nodes.
    Share(f64),
    /// This number of nodes.
    Count(usize),
    /// Nodes whose stake adds up to as near this share as possible, without exceeding it.
    Stake(f64),
}

/// What a fault does.
//
// The variants without fields keep their braces, because otherwise serde would accept unknown keys
// for them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case", deny_unknown_fields)]
pub enum FaultKind {
    /// The nodes are killed, and are restarted when the fault ends.
    Crash {
        /// The state of each node's disk when it restarts.
        #[serde(default)]
        disk: Disk,
    },
    /// The nodes are frozen, and are woken when the fault ends.
    Pause {},
    /// Each node is cut off from every other node.
    Cut {},
    /// The nodes can reach each other, but not the rest of the cluster.
    Partition {
        /// If this is set, the nodes still receive packets from the rest.
        #[serde(default)]
        one_way: bool,
    },
    /// The nodes' links get worse, or their processors or disks get slower.
    Slow {
        /// The delay that is added to the one-way time.
        #[serde(default)]
        delay_ms: f64,
        /// The loss that is added to the network's own.
        #[serde(default)]
        loss: f64,
        /// The capacity that replaces the node's own. With 0, the node keeps its own.
        #[serde(default)]
        link_mbit: u32,
        /// The share of its usual speed at which the node's packet thread runs, if it is slowed.
        cpu_share: Option<f64>,
        /// How much longer each sync of its disk takes, if it is slowed. A sync ends with the fault at the latest.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        sync_ms: Option<u32>,
    },
    /// Every link loses packets differently from the rest of the run. No node is picked.
    Weather {
        /// Replaces the network's `loss`, if it is given.
        loss: Option<f64>,
        /// Replaces the network's `loss_burst`, if it is given.
        loss_burst: Option<f64>,
    },
    /// Every path grows longer. No node is picked.
    Reroute {
        /// The delay that is added to each one-way time.
        delay_ms: f64,
    },
    /// The nodes' wall clocks are wrong, and step back to the right time when the fault ends.
    Clock {
        /// How far ahead the clocks are; behind, if it is negative.
        step_ms: i64,
    },
    /// The nodes' writes to disk fail.
    DiskFull {},
    /// The nodes look alive, but relay nothing and serve no repair.
    Withhold {
        /// They withhold the block of only one slot in this many, beginning with `from_slot`.
        #[serde(default = "default_every")]
        every: u64,
        /// If this is set, they also give leaders whichever answers do most harm.
        #[serde(default)]
        lie: bool,
        /// If this is set, they still pass shreds to each other, and so have nothing to complain of.
        #[serde(default)]
        clique: bool,
    },
    /// The nodes relay and serve altered shreds.
    Garble {
        /// If this is set, they also give leaders whichever answers do most harm.
        #[serde(default)]
        lie: bool,
    },
    /// The nodes never acknowledge a set.
    Mute {},
    /// The nodes answer probes late.
    Stall {
        /// How late.
        #[serde(default = "default_stall_ms")]
        delay_ms: u32,
        /// If this is set, they answer a coming leader nothing until just before its slot, and then
        /// only a few of its probes, which looks like heavy loss.
        #[serde(default)]
        hold: bool,
    },
    /// The nodes report that nothing reaches them, and accuse every other relay.
    Complain {},
    /// The nodes lead as if no grant limited them.
    Greedy {},
    /// The nodes resend old and duplicate shreds.
    Replay {
        /// The total packets a second that each picked node sends.
        #[serde(default = "default_pps")]
        pps: u32,
    },
    /// The nodes send junk, forged shreds and repair requests to everyone.
    Flood {
        /// The total packets a second that each picked node sends.
        #[serde(default = "default_pps")]
        pps: u32,
        /// If this is set, the packets come from a key that is not a validator's.
        #[serde(default)]
        outsider: bool,
    },
    /// The followers claim that none of their feed arrives, and ask their upstreams for whole sets all the
    /// time. They also send them the statuses, reports and shreds that only members may.
    Leech {
        /// The total packets a second that each picked follower sends.
        #[serde(default = "default_pps")]
        pps: u32,
    },
    /// Consensus tells the nodes of no new epoch until the fault ends.
    LateEpoch {},
    /// The nodes go on signing the slots that the previous epoch would have given them.
    Usurp {
        /// How many versions of each such slot they sign.
        #[serde(default = "default_usurped_versions")]
        versions: usize,
    },
    /// The nodes have not joined yet, or have left. A scenario cannot name this kind: the script
    /// derives it from the scenario's epochs.
    Absent {},
    /// The leader signs several versions.
    Equivocate(Equivocation),
    /// The leader signs recovery shreds that do not match the data.
    BadCode {
        /// If this is set, every set is bad, and the leader shows a few nodes that each is invalid
        /// before it sends the next.
        #[serde(default)]
        one_by_one: bool,
    },
    /// The leader stops half way through the block.
    Truncate {},
    /// The leader announces its trees, begins a few sets at every node, and sends nothing more.
    EmptyTrees {},
    /// The leader begins a set at every node now and then, for as long as its slot is live, and
    /// finishes none.
    Trickle {},
    /// The leader names a made-up parent in the previous slot, and sends everyone that slot's honest
    /// shreds as if they were repair.
    Mislabel {},
    /// The leader gives its block to the next leader alone, and serves it to nobody else.
    Hoard {},
    /// The leader holds its block back, and then has the others relay as much as it can during the
    /// next slot.
    Jam(Jam),
    /// The leader builds on a competing tip, while the root stands still.
    Fork {
        /// How many tips compete.
        #[serde(default = "default_forks")]
        forks: usize,
    },
}

fn default_pps() -> u32 {
    10_000
}

fn default_stall_ms() -> u32 {
    80
}

fn default_every() -> u64 {
    1
}

fn default_usurped_versions() -> usize {
    1
}

fn default_forks() -> usize {
    20
}

/// The state of the disk with which a crashed node restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Disk {
    /// The disk has everything that the node had synced.
    #[default]
    Kept,
    /// The disk is empty.
    Empty,
    /// The disk is as it was half way through the node's uptime.
    Old,
    /// The disk has flipped bits in one stored block.
    Corrupt,
}

/// How a leader equivocates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Equivocation {
    /// How many versions the leader signs.
    pub versions: usize,
    /// Which nodes get which version.
    pub how: EquivocationStyle,
    /// Which version consensus takes.
    pub finalize: Finalize,
}

impl Default for Equivocation {
    fn default() -> Self {
        Self { versions: 2, how: EquivocationStyle::Split, finalize: Finalize::First }
    }
}

/// How a leader jams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Jam {
    /// If this is set, the leader spends its first wave on making honest relays look lazy, and jams
    /// with a later wave.
    pub frame: bool,
    /// If this is set, each head is also the only relay of its map, and the victims are its leaves.
    pub sole_relay: bool,
    /// If this is given, the jam is spread over this long, and not packed into the next slot.
    pub for_ms: Option<u32>,
}

/// Who gets which version of an equivocated slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum EquivocationStyle {
    /// Each version goes to a part of the relays.
    Split,
    /// The versions differ only at the end.
    Tail,
    /// The leader sends the versions' sets alternately.
    Interleave,
    /// The second version goes straight to one live, honest node.
    Victim,
    /// The second version follows 2 s after the first.
    Late,
}

/// The version of an equivocated slot that consensus takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Finalize {
    /// The first version.
    First,
    /// The last version.
    Last,
}

impl FaultKind {
    /// A link with this loss counts as cut, since at most one request in a hundred is answered.
    pub(crate) const LOSS_THAT_CUTS_OFF: f64 = 0.9;

    /// The kind as a scenario writes it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Crash { .. } => "crash",
            Self::Pause {} => "pause",
            Self::Cut {} => "cut",
            Self::Partition { .. } => "partition",
            Self::Slow { .. } => "slow",
            Self::Weather { .. } => "weather",
            Self::Reroute { .. } => "reroute",
            Self::Clock { .. } => "clock",
            Self::DiskFull {} => "disk-full",
            Self::Withhold { .. } => "withhold",
            Self::Garble { .. } => "garble",
            Self::Mute {} => "mute",
            Self::Stall { .. } => "stall",
            Self::Complain {} => "complain",
            Self::Greedy {} => "greedy",
            Self::Replay { .. } => "replay",
            Self::Flood { .. } => "flood",
            Self::Leech { .. } => "leech",
            Self::LateEpoch {} => "late-epoch",
            Self::Usurp { .. } => "usurp",
            Self::Absent {} => "absent",
            Self::Equivocate(_) => "equivocate",
            Self::BadCode { .. } => "bad-code",
            Self::Truncate {} => "truncate",
            Self::EmptyTrees {} => "empty-trees",
            Self::Trickle {} => "trickle",
            Self::Mislabel {} => "mislabel",
            Self::Hoard {} => "hoard",
            Self::Jam(_) => "jam",
            Self::Fork { .. } => "fork",
        }
    }

    /// Whether the fault acts on the leader of each of its slots, and picks no nodes.
    pub fn acts_on_leaders(self) -> bool {
        matches!(
            self,
            Self::Equivocate(_)
                | Self::BadCode { .. }
                | Self::Truncate {}
                | Self::EmptyTrees {}
                | Self::Trickle {}
                | Self::Mislabel {}
                | Self::Hoard {}
                | Self::Jam(_)
                | Self::Fork { .. }
        )
    }

    /// Whether the fault takes a `pick`. The other kinds act on leaders, or on the whole network.
    pub fn picks_nodes(self) -> bool {
        !self.acts_on_leaders() && !matches!(self, Self::Weather { .. } | Self::Reroute { .. })
    }

    /// Whether the fault is a leader's cheat, and `pick` limits it to the slots that sybils lead.
    pub fn is_limited_by(self, pick: &Pick) -> bool {
        self.acts_on_leaders() && !matches!(self, Self::Fork { .. }) && *pick == Pick::Sybils
    }

    /// Whether the picked nodes are dishonest, not just unlucky.
    pub fn is_dishonest(self) -> bool {
        self.counts_by_stake()
            || matches!(self, Self::Replay { .. } | Self::Flood { .. } | Self::Usurp { .. })
            || matches!(self, Self::Leech { .. })
    }

    /// Whether the fault can pick a follower. The other kinds misuse a place in the trees.
    pub fn suits_followers(self) -> bool {
        !self.is_dishonest()
            || matches!(self, Self::Leech { .. } | Self::Withhold { lie: false, .. })
    }

    /// Whether the picked nodes misuse their place in the trees, or their say in them. Both follow
    /// stake, so the timeliness promise counts such nodes by their stake if that is more.
    pub fn counts_by_stake(self) -> bool {
        matches!(
            self,
            Self::Withhold { .. }
                | Self::Garble { .. }
                | Self::Mute {}
                | Self::Stall { .. }
                | Self::Complain {}
                | Self::Greedy {}
        )
    }

    /// Whether the picked nodes lie about where they are, what they received and who failed them.
    pub fn lies(self) -> bool {
        matches!(self, Self::Withhold { lie: true, .. } | Self::Garble { lie: true })
    }

    /// Whether the picked nodes' processes are killed.
    pub fn is_crash(self) -> bool {
        matches!(self, Self::Crash { .. })
    }

    /// Whether the picked nodes do not run at all.
    pub fn stops_node(self) -> bool {
        matches!(self, Self::Crash { .. } | Self::Pause {})
    }

    /// Whether the picked nodes look dead to every other node: nothing sent to them arrives.
    pub fn silences_node(self) -> bool {
        self.stops_node() || matches!(self, Self::Cut {})
    }

    /// Whether the picked nodes are unable to fetch and keep a block.
    pub fn disables_node(self) -> bool {
        self.stops_node()
            || matches!(self, Self::Cut {} | Self::Partition { .. } | Self::DiskFull {})
            || matches!(self, Self::LateEpoch {} | Self::Absent {})
            || matches!(self, Self::Slow { loss, .. } if loss >= Self::LOSS_THAT_CUTS_OFF)
            || self.steps_clock()
    }

    /// Whether the picked nodes' paths grow longer, and they lose no more and carry no less.
    pub fn only_delays(self) -> bool {
        matches!(self, Self::Slow { link_mbit: 0, loss: 0.0, cpu_share: None, sync_ms: None, .. })
    }

    /// Whether the picked nodes are wrong about which slot is running.
    pub fn steps_clock(self) -> bool {
        matches!(self, Self::Clock { .. })
    }

    /// Whether the picked nodes come back without some of what they had stored.
    pub fn loses_data(self) -> bool {
        matches!(self, Self::Crash { disk } if disk != Disk::Kept)
    }
}

impl Fault {
    pub(super) fn check_ranges(&self) -> Result<(), String> {
        within("from_slot", self.from_slot, 0.0..=1e7)?;
        if let Some(until) = self.until_slot {
            within("until_slot", until, 0.0..=1e7)?;
            if until <= self.from_slot {
                return Err(format!("`until_slot` is {until}, but must be after `from_slot`"));
            }
        }
        match self.amount {
            Some(Amount::Share(share)) => within("share", share, 0.0..=1.0)?,
            Some(Amount::Stake(stake)) => within("stake", stake, 0.0..=1.0)?,
            Some(Amount::Count(_)) | None => {}
        }
        within("margin_ms", self.external_margin_ms.unwrap_or(0.0), 0.0..=3_600_000.0)?;
        match self.kind {
            FaultKind::Slow { delay_ms, loss, cpu_share, .. } => {
                within("cpu_share", cpu_share.unwrap_or(1.0), 0.001..=1.0)?;
                within("delay_ms", delay_ms, 0.0..=60_000.0)?;
                within("loss", loss, 0.0..=1.0)
            }
            FaultKind::Weather { loss, loss_burst } => {
                within("loss", loss.unwrap_or(0.0), 0.0..=1.0)?;
                within("loss_burst", loss_burst.unwrap_or(1.0), 1.0..=1e6)
            }
            FaultKind::Reroute { delay_ms } => within("delay_ms", delay_ms, 0.0..=60_000.0),
            FaultKind::Clock { step_ms } => within("step_ms", step_ms, -MAX_STEP_MS..=MAX_STEP_MS),
            FaultKind::Replay { pps } | FaultKind::Leech { pps } | FaultKind::Flood { pps, .. } => {
                within("pps", pps, 1..=10_000_000)
            }
            FaultKind::Withhold { every, .. } => within("every", every, 1..=1_000_000),
            FaultKind::Stall { delay_ms, .. } => within("delay_ms", delay_ms, 0..=10_000),
            FaultKind::Jam(jam) => within("for_ms", jam.for_ms.unwrap_or(1), 1..=60_000),
            FaultKind::Equivocate(how) => within("versions", how.versions, 2..=64),
            FaultKind::Usurp { versions } => within("versions", versions, 1..=64),
            FaultKind::Absent {} => {
                Err("`absent` is no `kind`; use `join` or `leave` in an `[[epoch]]`".into())
            }
            FaultKind::Fork { forks } => within("forks", forks, 1..=10_000),
            _ => Ok(()),
        }
    }
}

/// The largest clock step: thirty years, which keeps every clock after 1970.
const MAX_STEP_MS: i64 = 30 * 365 * 86_400_000;

/// The margin of an external fault that states none.
const DEFAULT_MARGIN_MS: f64 = 1_000.0;

/// A fault as it is written in the file.
#[derive(Serialize, Deserialize)]
struct Written {
    /// `kind`, and every key that is not named below.
    #[serde(flatten)]
    rest: toml::Table,
    #[serde(default)]
    from_slot: f64,
    until_slot: Option<f64>,
    pick: Option<Pick>,
    share: Option<f64>,
    count: Option<usize>,
    stake: Option<f64>,
    lanes: Option<Vec<Lane>>,
    external: Option<bool>,
    margin_ms: Option<f64>,
}

impl TryFrom<Written> for Fault {
    type Error = String;

    fn try_from(mut written: Written) -> Result<Self, String> {
        written.rest.entry("kind").or_insert("crash".into());
        let kind: FaultKind = written.rest.try_into().map_err(|e| e.to_string())?;
        let amounts = [
            written.share.map(Amount::Share),
            written.count.map(Amount::Count),
            written.stake.map(Amount::Stake),
        ];
        let mut amounts = amounts.into_iter().flatten();
        let amount = amounts.next();
        if amounts.next().is_some() {
            return Err("give only one of `share`, `count` and `stake`".into());
        }
        let name = kind.name();
        let has_pick = written.pick.as_ref().is_some_and(|pick| !kind.is_limited_by(pick));
        if !kind.picks_nodes() && (has_pick || amount.is_some()) {
            return Err(format!("`{name}` takes no `pick`, `share`, `count` or `stake`"));
        }
        if written.lanes.is_some() && !kind.acts_on_leaders() {
            return Err(format!("`{name}` is no fault of leaders, and so takes no `lanes`"));
        }
        if written.lanes.as_ref().is_some_and(Vec::is_empty) {
            return Err("`lanes` is an empty list; leave it out to mean every lane".into());
        }
        let external = written.external.unwrap_or(false);
        if external && (kind.acts_on_leaders() || kind.is_dishonest()) {
            return Err(format!("`{name}` cannot be `external`"));
        }
        if !external && written.margin_ms.is_some() {
            return Err("`margin_ms` needs `external = true`".into());
        }
        Ok(Self {
            kind,
            from_slot: written.from_slot,
            until_slot: written.until_slot,
            pick: written.pick.unwrap_or_default(),
            amount,
            lanes: written.lanes,
            external_margin_ms: external.then(|| written.margin_ms.unwrap_or(DEFAULT_MARGIN_MS)),
        })
    }
}

impl From<Fault> for Written {
    fn from(fault: Fault) -> Self {
        let picks = fault.kind.picks_nodes();
        let (share, count, stake) = match fault.amount.filter(|_| picks) {
            Some(Amount::Share(share)) => (Some(share), None, None),
            Some(Amount::Count(count)) => (None, Some(count), None),
            Some(Amount::Stake(stake)) => (None, None, Some(stake)),
            None => (None, None, None),
        };
        Self {
            rest: toml::Table::try_from(fault.kind).expect("a kind is a table of plain values"),
            from_slot: fault.from_slot,
            until_slot: fault.until_slot,
            pick: (picks || fault.kind.is_limited_by(&fault.pick)).then_some(fault.pick),
            share,
            count,
            stake,
            lanes: fault.lanes,
            external: fault.external_margin_ms.map(|_| true),
            margin_ms: fault.external_margin_ms,
        }
    }
}
