//! What each leader is given to send: the bytes, their timing, and the ids that they will get.

use std::ops::Range;

use bytes::Bytes;
use kestrel_shred::{BlockRef, Lane, Shredder, Slot};
use serde::{Deserialize, Serialize};

use super::{ANSWER_TIME, LATE_VERSION, Script};
use crate::digest::Digest;
use crate::rng;
use crate::scenario::{EquivocationStyle, FaultKind, Feed, Jam, Window};
use crate::time::{MILLI, Micros, Span};

/// A streamed block is handed over in pieces of this size.
const PIECE_BYTES: usize = 64 * 1024;
/// In every version but the first, this many bytes at the end hold the version's number, so that no
/// two versions are equal.
const MARK_BYTES: usize = 8;

/// How many full sets a leader has to begin, if it means to finish none.
const BEGUN_SETS: usize = 8;

/// The block of one lane in one slot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScriptedSlot {
    /// The place.
    pub slot: Slot,
    /// The slot's leader, which tries to publish whenever its process is running.
    pub leader: usize,
    /// The block to build on.
    pub parent: Option<BlockRef>,
    /// The length of every version.
    pub len: usize,
    /// How the leader misbehaves, if it does.
    pub cheat: Option<Cheat>,
    /// The versions of the block. There is one, unless the leader equivocates. If the slot
    /// [is broken](Self::is_broken), it is the block that an honest leader would have made from the
    /// bytes, and no node may complete it.
    pub versions: Vec<Version>,
    /// The index in `versions` of the version that consensus would take. The leader serves repair
    /// for that one.
    pub finalized: usize,
}

/// One signed version of a slot. [`Script::contents`] gives its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    /// Its slot and id.
    pub block: BlockRef,
    /// The hash of its bytes.
    pub digest: Digest,
}

/// What a dishonest leader does with its slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Cheat {
    /// The leader signs every one of [`ScriptedSlot::versions`].
    Equivocate {
        /// Which nodes get which version.
        how: EquivocationStyle,
        /// A live, honest node. It gets the later versions under [`EquivocationStyle::Victim`], or
        /// when none of the heads that got them can pass them on.
        victim: usize,
    },
    /// The leader signs recovery shreds that do not match the data.
    BadCode {
        /// Whether every set is bad, and is shown to be so before the next is sent.
        one_by_one: bool,
    },
    /// The leader stops half way through the block, which has at least three sets.
    Truncate,
    /// The leader announces trees, and sends only one shred of each set, straight to every node.
    EmptyTrees,
    /// The leader sends one shred of each set to every node, the sets far apart in time.
    Trickle,
    /// The leader's small block has a made-up parent in the previous slot, whose honest shreds the
    /// leader sends as repair.
    Mislabel,
    /// The leader gives the block to one node, and serves it to no other.
    Hoard {
        /// The lane's leader in the next slot.
        heir: usize,
    },
    /// The leader sends a block of the largest size during the next slot, so as to spoil that one.
    Jam(Jam),
}

impl ScriptedSlot {
    /// The version that consensus would take.
    pub fn block(&self) -> BlockRef {
        self.versions[self.finalized].block
    }

    /// How the leader equivocates, if it does.
    pub fn equivocation(&self) -> Option<EquivocationStyle> {
        match self.cheat {
            Some(Cheat::Equivocate { how, .. }) => Some(how),
            _ => None,
        }
    }

    /// Whether the leader's node is asked to publish the block. If not, its adversary acts alone.
    pub fn is_published(&self) -> bool {
        !self.is_broken() && !matches!(self.cheat, Some(Cheat::Jam(_) | Cheat::Mislabel))
    }

    /// Whether no node may ever complete this slot.
    pub fn is_broken(&self) -> bool {
        self.is_unfinished() || matches!(self.cheat, Some(Cheat::BadCode { .. }))
    }

    /// Whether the leader sends only a part of the block.
    pub fn is_unfinished(&self) -> bool {
        matches!(self.cheat, Some(Cheat::Truncate | Cheat::EmptyTrees | Cheat::Trickle))
    }
}

impl Script {
    /// The bytes of one version of a slot; version 0 for an honest leader.
    pub fn contents(&self, slot: &ScriptedSlot, version: usize) -> Bytes {
        let stream =
            if slot.equivocation() == Some(EquivocationStyle::Tail) { 0 } else { version as u64 };
        let mut bytes = vec![0; slot.len];
        rng::stream(self.scenario.seed, "contents", slot.slot.0 << 8 | stream).fill(&mut bytes);
        if version > 0 {
            bytes[slot.len - MARK_BYTES..].copy_from_slice(&(version as u64).to_le_bytes());
        }
        bytes.into()
    }

    /// A shredder with the leader's key, set for this slot and its parent.
    pub fn shredder(&self, slot: &ScriptedSlot) -> Shredder {
        Shredder::new(
            self.cluster,
            self.test_key(slot.leader),
            self.settings.coding,
            slot.slot,
            slot.parent,
        )
    }

    /// When the leader is asked to publish: once the slot has started both in true time and by the
    /// leader's own clock. If it were asked any sooner, a fault that ends with the previous slot
    /// could spoil a block that is measured.
    pub fn publish_at(&self, slot: &ScriptedSlot) -> Micros {
        let lateness = match self.scenario.consensus {
            None => -self.world.nodes[slot.leader].clock_skew.min(0),
            Some(_) => 0,
        };
        self.span_of(slot.slot).from + lateness
    }

    /// From the start of the first slot to the end of the last.
    pub fn slots_span(&self) -> Span {
        let span_at = |height| self.span_of(self.scenario.place_of(height, Lane(0)));
        Span::new(span_at(0).from, span_at(self.scenario.slots - 1).until)
    }

    /// From the start of a window's first slot to the end of its last.
    pub fn span_of_window(&self, window: &Window) -> Span {
        let span_at = |height| self.span_of(self.scenario.place_of(height, Lane(0)));
        let last = window.until_slot.unwrap_or(self.scenario.slots) - 1;
        Span::new(span_at(window.from_slot).from, span_at(last).until)
    }

    /// When the block's last byte is due to the leader.
    pub fn last_byte_at(&self, slot: &ScriptedSlot) -> Micros {
        match self.scenario.blocks.feed {
            Feed::Stream => self.publish_at(slot) + self.time_of(1.0),
            Feed::Burst => self.publish_at(slot),
        }
    }

    /// The pieces of the block, and when each is due to the leader. There is at least one piece,
    /// which may be empty.
    pub fn feed(
        &self,
        slot: &ScriptedSlot,
    ) -> impl Iterator<Item = (Micros, Range<usize>)> + use<> {
        let (first, last, len) = (self.publish_at(slot), self.last_byte_at(slot), slot.len);
        (0..len.max(1)).step_by(PIECE_BYTES).map(move |from| {
            let until = len.min(from + PIECE_BYTES);
            let early = (last - first) * (len - until) as Micros / len.max(1) as Micros;
            (last - early, from..until)
        })
    }

    /// How long a jam lasts, from the start of the next slot.
    pub fn jam_time(&self, jam: Jam) -> Micros {
        jam.for_ms.map_or(self.time_of(1.0), |ms| Micros::from(ms) * MILLI)
    }

    /// A generous estimate of when the leader will have sent all its versions.
    pub(super) fn sent_by(&self, slot: &ScriptedSlot) -> Micros {
        let full = self.settings.coding.full();
        let coded_bits = 8 * slot.len * slot.versions.len().max(1) * full.total() / full.data();
        let link_mbit = self.world.nodes[slot.leader].link_mbit as usize;
        let sending = (coded_bits * 3 / 2).checked_div(link_mbit).unwrap_or(0) as Micros;
        let late = match slot.cheat {
            Some(Cheat::Equivocate { how: EquivocationStyle::Late, .. }) => LATE_VERSION,
            Some(Cheat::Jam(jam)) => self.jam_time(jam),
            _ => 0,
        };
        self.publish_at(slot) + self.time_of(1.0) + sending + late
    }

    /// The block's length: drawn from the scenario's sizes, but long enough for its cheat.
    pub(super) fn draw_len(&self, slot: Slot, cheat: Option<FaultKind>) -> usize {
        let sizes = &self.scenario.blocks.size.0;
        let drawn = sizes[rng::stream(self.scenario.seed, "size", slot.0).usize(..sizes.len())];
        let three_sets = 2 * self.settings.coding.set_bytes() + MARK_BYTES;
        let least = match cheat {
            Some(FaultKind::Truncate {}) => three_sets,
            Some(FaultKind::EmptyTrees {} | FaultKind::Trickle {}) => {
                return BEGUN_SETS * self.settings.coding.set_bytes() + MARK_BYTES;
            }
            Some(FaultKind::Mislabel {}) => return MARK_BYTES,
            Some(FaultKind::Jam(_)) => self.scenario.max_block_len() as usize,
            Some(FaultKind::Equivocate(with)) if with.how == EquivocationStyle::Interleave => {
                three_sets
            }
            Some(FaultKind::Equivocate(with))
                if matches!(with.how, EquivocationStyle::Split | EquivocationStyle::Late)
                    && self.may_swallow_a_few(slot) =>
            {
                self.settings.coding.set_bytes()
            }
            Some(_) => MARK_BYTES,
            None => 0,
        };
        let height = self.scenario.height_of(slot);
        least.max(self.scenario.scaled(drawn, height, self.lane_of(slot)) as usize)
    }

    /// Whether every shred of a short version could be lost or go to faulty nodes, given that each
    /// is sent to only one head. Nobody could then prove the equivocation.
    fn may_swallow_a_few(&self, slot: Slot) -> bool {
        let (network, span) = (&self.scenario.network, self.span_of(slot));
        let span = Span::new(span.from, span.until + LATE_VERSION + ANSWER_TIME);
        network.loss + network.corrupt > 0.2
            || network.loss_burst > 1.0
            || network.dead_pairs > 0.0
            || self.faults.iter().any(|fault| fault.reach().overlaps(span))
    }

    /// Shreds one version to learn its id.
    pub(super) fn identify(&self, slot: &ScriptedSlot, version: usize) -> Version {
        let bytes = self.contents(slot, version);
        let last = self.shredder(slot).sets(&bytes).last();
        let block = last.and_then(|set| set.header().block()).expect("the last set names a block");
        Version { block, digest: Digest::of(&bytes) }
    }
}
