//! When the slots of each epoch are. An epoch that names its slot time also names its start, so that it needs no earlier one.

use std::sync::Arc;

use kestrel_shred::Slot;

use crate::cluster::epoch::{Epoch, EpochSpec};
use crate::cluster::{BadCluster, MIN_SLOT_MS};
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

    /// The slot times that these `epochs` give, from slot 0 on. The slots of epochs that are not known share the time
    /// between those that are.
    pub(super) fn slot_times(self, epochs: &[Arc<Epoch>]) -> Result<Arc<[SlotTime]>, BadCluster> {
        let (mut line, mut end) = (self.usual_line(), Slot(0));
        let mut times = vec![line.from(end)];
        for spec in epochs.iter().map(|epoch| epoch.spec()) {
            let (next, first) = (self.line(spec), spec.first_slot);
            if next != line {
                let (gap, time) = (i128::from(first.0 - end.0), next.at(first) - line.at(end));
                if time < gap * i128::from(MIN_SLOT_MS) || (gap == 0 && time > 0) {
                    let (starts, due) = (next.at(first), line.at(first));
                    return Err(BadCluster::WrongStart { first, starts, due });
                }
                if gap > 0 && time != gap * i128::from(line.slot_ms) {
                    let slot_len = std::time::Duration::from_nanos((time * 1_000_000 / gap) as u64);
                    times.push(SlotTime { slot_len, ..line.from(end) });
                }
                times.push(next.from(first));
            }
            (line, end) = (next, spec.last_slot.next());
        }
        Ok(times.into())
    }
}
