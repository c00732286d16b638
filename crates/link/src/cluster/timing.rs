//! When the slots of each epoch are. An epoch that names its slot time also names its start, so that it needs no earlier one.

use std::sync::Arc;
use std::time::Duration;

use kestrel_shred::Slot;

use crate::cluster::epoch::{Epoch, EpochSpec};
use crate::cluster::{BadCluster, MIN_SLOT_MS};
use crate::schedule::guess::Bounds;
use crate::time::{SlotTime, Time, ms};

/// What the validator file says, and so what holds in an epoch that says nothing.
#[derive(Clone, Copy, Debug)]
pub(super) struct Timing {
    pub(super) genesis_unix_ms: u64,
    pub(super) slot_ms: u32,
    pub(super) is_clock: bool,
}

/// The starts of an epoch's slots, continued both ways, in Unix milliseconds.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Line {
    at_slot_0: i128,
    slot_ms: u32,
}

impl Line {
    fn at(self, slot: Slot) -> i128 {
        self.at_slot_0 + i128::from(slot.0) * i128::from(self.slot_ms)
    }

    /// The line of the shortest slots that meets this one at the start of `slot`.
    fn shortest_through(self, slot: Slot) -> Self {
        let at_slot_0 = self.at(slot) - i128::from(slot.0) * i128::from(MIN_SLOT_MS);
        Self { at_slot_0, slot_ms: MIN_SLOT_MS }
    }

    fn from(self, first_slot: Slot) -> SlotTime {
        let start = Time::from_unix_ms(self.at(first_slot).try_into().unwrap_or(u64::MAX));
        SlotTime { first_slot, start, slot_len: ms(self.slot_ms.into()) }
    }
}

impl Timing {
    fn usual_line(self) -> Line {
        Line { at_slot_0: self.genesis_unix_ms.into(), slot_ms: self.slot_ms }
    }

    fn line(self, spec: &EpochSpec) -> Line {
        let slot_ms = spec.slot_ms.unwrap_or(self.slot_ms);
        spec.start_unix_ms.map_or(self.usual_line(), |start| Line {
            at_slot_0: i128::from(start) - i128::from(spec.first_slot.0) * i128::from(slot_ms),
            slot_ms,
        })
    }

    /// Checks an epoch that is to follow `before`, which is the latest known one that begins earlier.
    pub(super) fn check(
        self,
        spec: &EpochSpec,
        before: Option<&EpochSpec>,
    ) -> Result<(), BadCluster> {
        match (spec.slot_ms, spec.start_unix_ms) {
            (Some(slot_ms @ ..MIN_SLOT_MS), _) => Err(BadCluster::SlotLength(slot_ms)),
            (_, Some(_)) if !self.is_clock => Err(BadCluster::StartWithoutClock),
            (_, Some(start)) if Time::from_unix_ms(start).0 > Time::NEVER.0 / 2 => {
                Err(BadCluster::Genesis(start))
            }
            (Some(_), None) if self.is_clock => {
                let line = before.map_or(self.usual_line(), |it| self.line(it));
                Err(BadCluster::NoStart(line.at(spec.first_slot)))
            }
            _ => Ok(()),
        }
    }

    /// Fails if `spec` names no start, although the slots `before` it have left the validator file's times. After a gap,
    /// the unknown epochs could make up the difference, and the right ones would then be refused.
    pub(super) fn check_start(
        self,
        spec: &EpochSpec,
        before: &EpochSpec,
    ) -> Result<(), BadCluster> {
        let (first, usual, line) = (spec.first_slot, self.usual_line(), self.line(before));
        let (starts, due) = (usual.at(first), line.at(first));
        let is_plain = spec.slot_ms.is_none() && spec.start_unix_ms.is_none();
        match is_plain && starts != due {
            true => Err(BadCluster::WrongStart { first, starts, due }),
            false => Ok(()),
        }
    }

    /// The validator file's slot time, from slot 0 on.
    pub(super) fn usual_times(self) -> Arc<[SlotTime]> {
        [self.usual_line().from(Slot(0))].into()
    }

    /// The likely slot times that these `epochs` give, from slot 0 on, and their bounds. In the first, the slots of epochs
    /// that are not known share the time between those that are.
    pub(super) fn slot_times(
        self,
        epochs: &[Arc<Epoch>],
    ) -> Result<(Arc<[SlotTime]>, Bounds), BadCluster> {
        let (mut line, mut end) = (self.usual_line(), Slot(0));
        let [mut likely, mut soonest, mut latest] = [(); 3].map(|()| vec![line.from(end)]);
        for spec in epochs.iter().map(|epoch| epoch.spec()) {
            let (next, first) = (self.line(spec), spec.first_slot);
            let (gap, time) = (i128::from(first.0 - end.0), next.at(first) - line.at(end));
            if next != line {
                if time < gap * i128::from(MIN_SLOT_MS) || (gap == 0 && time > 0) {
                    let (starts, due) = (next.at(first), line.at(first));
                    return Err(BadCluster::WrongStart { first, starts, due });
                }
                if gap > 0 && time != gap * i128::from(line.slot_ms) {
                    let slot_len = Duration::from_nanos((time * 1_000_000 / gap) as u64);
                    likely.push(SlotTime { slot_len, ..line.from(end) });
                }
                likely.push(next.from(first));
            }
            if gap > 0 {
                // All slots of the gap are as short as can be, except its last or its first.
                soonest.push(line.shortest_through(end).from(end));
                latest.push(SlotTime { slot_len: Duration::MAX, ..line.from(end) });
                latest.push(next.shortest_through(first).from(end.next()));
            }
            if gap > 0 || next != line {
                soonest.push(next.from(first));
                latest.push(next.from(first));
            }
            (line, end) = (next, spec.last_slot.next());
        }
        if epochs.last().is_some_and(|it| it.spec().last_slot != EpochSpec::NO_END) {
            soonest.push(line.shortest_through(end).from(end));
            latest.push(SlotTime { slot_len: Duration::MAX, ..line.from(end) });
        }
        Ok((likely.into(), Bounds { soonest: soonest.into(), latest: latest.into() }))
    }
}
