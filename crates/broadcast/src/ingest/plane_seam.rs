//! Keeps the core's table of sets and the plane in step, while both are on one thread.
//!
//! The table is up to date whenever a timer, a request or the layer above reads it. Only within a batch of shreds does
//! their progress lag.

use std::sync::Arc;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::time::Time;
use kestrel_plane::{Report, SetKey};
use kestrel_shred::{CodedSet, SignedHeader, Slot};

use crate::ingest::Ingest;
use crate::ingest::assembly::{Assembly, Regather};

/// A report that the rest of the core must act on.
pub(crate) enum Closed {
    /// With those who were found to have sent garbled shreds of it.
    Rebuilt(Arc<CodedSet>, Vec<ValidatorIndex>),
    Invalid(Box<SignedHeader>),
}

impl Ingest {
    /// Enters the plane's reports in the table, up to the next that closes a set.
    pub(crate) fn next_closed(&mut self) -> Option<Closed> {
        loop {
            match self.sets.poll()? {
                Report::Seen(shred) => self.assembly.note_seen(&shred),
                Report::Progress(progress) => self.assembly.note_progress(progress),
                Report::Rebuilt { coded, garblers } => {
                    if self.assembly.note_rebuilt(coded.header()) {
                        return Some(Closed::Rebuilt(coded, garblers));
                    }
                }
                Report::Invalid(header) => {
                    if self.assembly.note_invalid(&header) {
                        return Some(Closed::Invalid(header));
                    }
                }
            }
        }
    }

    /// Brings the table up to date with the progress of every set.
    pub(crate) fn settle(&mut self) {
        self.sets.flush();
        assert!(self.next_closed().is_none(), "a set that closes is acted on at once");
    }

    /// Makes a change to the table, and has the plane follow it.
    pub(super) fn change<T>(&mut self, change: impl FnOnce(&mut Assembly) -> T) -> T {
        let result = change(&mut self.assembly);
        while let Some(order) = self.assembly.poll_order() {
            self.sets.obey(order);
        }
        self.settle();
        result
    }

    /// Takes in a set that this node made as leader.
    pub(crate) fn adopt(&mut self, now: Time, coded: &CodedSet) {
        self.change(|it| it.adopt(now, coded));
    }

    /// Starts a set afresh, whatever its stage.
    pub(crate) fn reopen(&mut self, set: SetKey, how: Regather) {
        self.change(|it| it.reopen(set, how));
    }

    /// Empties the sets of `slot` that no block has claimed.
    pub(crate) fn begin_afresh(&mut self, slot: Slot) {
        self.change(|it| it.begin_afresh(slot));
    }

    /// Forgets the slots that `doomed` picks. Returns those with a set that no block claimed.
    pub(crate) fn forget(&mut self, doomed: impl Fn(Slot) -> bool) -> Vec<Slot> {
        self.change(|it| it.forget(doomed))
    }

    /// Empties the partial sets of the slots that have been idle longest, so that the rest take about `room` bytes.
    pub(crate) fn shrink_to(&mut self, room: usize) {
        self.change(|it| it.shrink_to(room));
    }
}
