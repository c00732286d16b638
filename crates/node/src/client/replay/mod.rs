//! Joining the replays of a subscription's lanes, and its live events, into one stream.
//!
//! The lanes take turns, so a subscriber that is cut off again and again gets further in all of them.
//!
//! A lane that has stopped has no later root to resume from. So each replay has all its missing slots again, and they may
//! take longer to read than the live events can wait. Those slots therefore go on in the *background*: they are given
//! whenever no live event is waiting. The live events keep their order.

mod coming_start;
mod gap;
mod lane;
mod refusals;
pub(crate) mod verdicts;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use kestrel_protocol::{BlockInfo, Event, Protocol, Time};
use kestrel_shred::{PerLane, PublicKey, Slot};

use crate::client::replay::coming_start::ComingStarts;
use crate::client::replay::gap::Gap;
use crate::client::replay::lane::{Replay, Source};
use crate::client::replay::verdicts::Verdicts;
use crate::client::subscribers::{Feed, TimedEvent};
use crate::disk::reads::Reads;
use crate::error::Error;

/// Where the replay of one lane begins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Resume {
    pub(crate) from: Slot,
    /// Whether the subscriber has seen a root there.
    pub(crate) has_seen_root: bool,
    /// Whether it has followed the chain, if only in another lane, so that a later start leaves it a gap.
    pub(crate) has_followed: bool,
    /// Whether it has given only a slot, which may be that of its last root or of the next block that it needs. If the
    /// node's last forgotten block is in that slot, it is told that root alone. So the first client goes on, and the
    /// second learns what it lacks.
    pub(crate) is_by_slot: bool,
}

impl Resume {
    /// Whether the subscriber is owed nothing that was told before the root in this slot.
    fn has_passed(self, root: Slot) -> bool {
        root < self.from || (root == self.from && self.has_seen_root)
    }

    /// Whether a chain that begins with `start` lacks a root that the subscriber is owed.
    fn has_gap_before(self, start: &BlockInfo) -> bool {
        self.has_followed && start.parent.is_some_and(|it| !self.has_passed(it.slot))
    }
}

#[derive(Default)]
pub(crate) struct Replays {
    /// The first of each has the turn.
    foreground: VecDeque<Replay>,
    background: VecDeque<Gap>,
    /// With several replays, the remembered events about the whole node.
    of_node: VecDeque<TimedEvent>,
    /// The next live event, which may have to wait for the rest of its lane's replay.
    held: Option<TimedEvent>,
    coming_starts: ComingStarts,
    /// The root that follows the gap which has just been reported.
    after_gap: Option<TimedEvent>,
}

impl Replays {
    /// A replay for the lane of each of these places, from there on. `recent` holds the remembered events, and
    /// `protocol` must have no event left to report.
    pub(crate) fn new(
        protocol: &Protocol,
        now: Time,
        recent: &VecDeque<TimedEvent>,
        verdicts: &PerLane<Verdicts>,
        reads: &Reads,
        places: &[Resume],
    ) -> Self {
        if places.is_empty() {
            return Self::default();
        }
        let undecided = Arc::new(BTreeSet::from_iter(protocol.undecided_slots(now)));
        let source = Source { protocol, now, verdicts, undecided, reads, replays: places.len() };
        let is_alone = places.len() == 1;
        let replay = |&resume: &Resume| {
            let lane = protocol.cluster().lanes().lane_of(resume.from);
            let own = recent.iter().filter(|it| it.lane.map_or(is_alone, |it| it == lane));
            Replay::new(&source, &Vec::from_iter(own), resume)
        };
        Self {
            // The lane that is furthest behind begins.
            foreground: BTreeSet::from_iter(places).into_iter().map(replay).collect(),
            of_node: recent.iter().filter(|it| it.lane.is_none() && !is_alone).cloned().collect(),
            coming_starts: ComingStarts::new(protocol, places),
            ..Self::default()
        }
    }

    /// The memory that their copies of the forks and the verdicts take.
    pub(crate) fn bytes(&self) -> usize {
        self.foreground.iter().map(Replay::bytes).sum()
    }

    /// The next event, replayed or live. The proofs that have to be left out are added to `owed`.
    pub(crate) async fn next(
        &mut self,
        live: &mut Feed,
        owed: &mut BTreeSet<(Slot, PublicKey)>,
    ) -> Result<TimedEvent, Error> {
        if let Some(timed) = self.after_gap.take() {
            return Ok(timed);
        }
        let timed = self.next_in_turn(live, owed).await?;
        if let Err(gap) = self.coming_starts.check(&timed) {
            self.after_gap = Some(timed);
            return Err(gap);
        }
        Ok(timed)
    }

    async fn next_in_turn(
        &mut self,
        live: &mut Feed,
        owed: &mut BTreeSet<(Slot, PublicKey)>,
    ) -> Result<TimedEvent, Error> {
        while let Some(replay) = self.foreground.front_mut() {
            let Some(timed) = replay.next(owed).await? else {
                self.foreground.pop_front();
                continue;
            };
            self.background.extend(replay.leave_gap_after(&timed.event));
            if replay.is_progress(&timed.event) {
                self.foreground.rotate_left(1);
            }
            self.background.iter_mut().for_each(|gap| gap.note_told(&timed.event));
            return Ok(timed);
        }
        if let Some(timed) = self.of_node.pop_front() {
            return Ok(timed);
        }
        loop {
            if self.held.is_none() && (self.background.is_empty() || !live.is_empty()) {
                self.held = Some(live.next().await?);
            }
            // A root must wait, since the subscriber would resume from there.
            let ordered = self.held.as_ref().filter(|it| matches!(it.event, Event::Rooted(_)));
            let lane = ordered.and_then(|it| it.lane);
            let awaited = self.background.iter().position(|it| Some(it.lane()) == lane);
            if let Some(timed) = self.held.take_if(|_| awaited.is_none()) {
                self.background.iter_mut().for_each(|gap| gap.note_told(&timed.event));
                return Ok(timed);
            }
            self.background.rotate_left(awaited.unwrap_or(0));
            if let Some(timed) = self.background[0].next().await? {
                self.background.rotate_left(1);
                return Ok(timed);
            }
            self.background.pop_front();
        }
    }
}
