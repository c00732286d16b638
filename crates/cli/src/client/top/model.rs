//! What `kestrel top` remembers of a node: its latest state, its recent slots, and its recent traffic.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_api::client::{Event, NodeStatus, TimedEvent};
use kestrel_protocol::{PeerTable, Time};
use kestrel_shred::{Lane, Slot};

/// How many slots and samples are kept, which is enough for a wide terminal.
pub const KEPT: usize = 200;

pub struct Snapshot {
    pub status: NodeStatus,
    pub peers: PeerTable,
}

pub enum News {
    Snapshot(Box<Snapshot>),
    Event(Box<TimedEvent>),
    Unreachable(String),
}

#[derive(Clone, Copy, Default)]
pub struct SlotRow {
    /// How the slot's latest block came, or why it has none.
    pub outcome: &'static str,
    pub is_trouble: bool,
    pub is_equivocated: bool,
    pub bytes: Option<u32>,
    /// From the slot's start until its block was complete. The API does not say when consensus opened a slot.
    pub wait: Option<Duration>,
}

/// What happened between two snapshots. A rate is unknown if the node's counters or clock have gone back.
pub struct Sample {
    pub mbit_in: Option<f64>,
    pub mbit_out: Option<f64>,
    pub loss: Option<f64>,
}

pub struct Model {
    pub latest: Snapshot,
    /// Why the node has not answered since then, if it has not.
    pub failure: Option<String>,
    pub slots: BTreeMap<Slot, BTreeMap<Lane, SlotRow>>,
    /// The latest first.
    pub samples: VecDeque<Sample>,
}

impl Model {
    pub fn new(latest: Snapshot) -> Self {
        Self { latest, failure: None, slots: BTreeMap::new(), samples: VecDeque::new() }
    }

    pub fn note(&mut self, news: News) {
        match news {
            News::Snapshot(snapshot) => self.note_snapshot(*snapshot),
            News::Event(event) => self.note_event(*event),
            News::Unreachable(why) => self.failure = Some(why),
        }
    }

    /// Each slot, the latest first, with its worst lane and that lane's row. The row has the bytes of all lanes.
    pub fn rows(&self) -> impl Iterator<Item = (Slot, Lane, SlotRow)> {
        self.slots.iter().rev().filter_map(|(&slot, lanes)| {
            let (&lane, &worst) = lanes.iter().max_by_key(|(_, it)| {
                (it.is_equivocated, it.bytes.is_none(), it.is_trouble, it.wait)
            })?;
            let bytes = lanes.values().filter_map(|row| row.bytes).reduce(u32::saturating_add);
            Some((slot, lane, SlotRow { bytes, ..worst }))
        })
    }

    fn note_snapshot(&mut self, snapshot: Snapshot) {
        let (old, new) = (&self.latest.status, &snapshot.status);
        let seconds = (new.now - old.now).as_secs_f64();
        let mbit = |name: &str| {
            let bytes = new.counters.get(name)?.checked_sub(*old.counters.get(name)?)?;
            (seconds > 0.0).then(|| bytes as f64 * 8.0 / 1e6 / seconds)
        };
        self.samples.truncate(KEPT - 1);
        self.samples.push_front(Sample {
            mbit_in: mbit("socket_received_bytes"),
            mbit_out: mbit("socket_sent_bytes"),
            loss: snapshot.peers.loss,
        });
        (self.latest, self.failure) = (snapshot, None);
    }

    fn note_event(&mut self, TimedEvent { at, lane, event, .. }: TimedEvent) {
        let (status, lane) = (&self.latest.status, lane.unwrap_or_default());
        match event {
            Event::Complete { info, repaired, later_wave } => {
                // An event that is replayed from the disk says neither when nor how its block came.
                let is_recalled = at != Time(0);
                let row = self.slots.entry(info.block.slot).or_default().entry(lane).or_default();
                row.outcome = match () {
                    () if info.signer == status.key => "led",
                    () if repaired => "repaired",
                    () if later_wave => "later wave",
                    () if is_recalled => "complete",
                    () => "stored",
                };
                (row.is_trouble, row.bytes) = (repaired, Some(info.len));
                row.wait = (is_recalled && !status.slots_follow_consensus)
                    .then(|| at - status.clock.start(info.block.slot));
            }
            Event::Missing(slot) => self.note_trouble(slot, lane, "missing"),
            Event::Invalid(slot) => self.note_trouble(slot, lane, "invalid"),
            Event::Equivocation(proof) => {
                self.slots
                    .entry(proof.slot())
                    .or_default()
                    .entry(lane)
                    .or_default()
                    .is_equivocated = true;
            }
            _ => {}
        }
        if self.slots.len() > KEPT {
            self.slots.pop_first();
        }
    }

    fn note_trouble(&mut self, slot: Slot, lane: Lane, outcome: &'static str) {
        let row = self.slots.entry(slot).or_default().entry(lane).or_default();
        (row.outcome, row.is_trouble) = (outcome, true);
    }
}
