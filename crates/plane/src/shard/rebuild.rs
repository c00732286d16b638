//! What follows when a set has had enough shreds: rebuild it, relay what is owed of it, and tell the core.

use std::sync::Arc;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::outcome::{Accepted, DropReason};
use kestrel_shred::{CodedSet, SignedHeader};

use crate::partial_set::InsertOutcome;
use crate::seam::{Arrivals, Report, SetKey, is_fed};
use crate::shard::{Outcome, Turn};

impl Turn<'_> {
    pub(super) fn act_on(&mut self, outcome: InsertOutcome) -> Outcome {
        match outcome {
            InsertOutcome::Spare => return Err(DropReason::ShredSpare),
            InsertOutcome::New | InsertOutcome::Garbled => {}
            InsertOutcome::Rebuilt(coded, garblers) => self.handle_rebuilt(coded, garblers),
            InsertOutcome::Invalid(header) => {
                self.report_progress(&header);
                self.tell(Report::Invalid(header));
            }
            InsertOutcome::Recheck(unvetted) => self.recheck(unvetted),
        }
        Ok(Accepted::ShredNew)
    }

    fn handle_rebuilt(&mut self, coded: Arc<CodedSet>, garblers: Vec<ValidatorIndex>) {
        let header = coded.header();
        self.out().count(Counter::RebuiltSets);
        self.shard.sets.note_rebuilt(header.len as usize);
        // A set that had to be repaired is too late to be of use to the leaves.
        if let Some(arrivals) =
            self.report_progress(header).filter(|it| !it.is_direct && !it.repaired)
            && self.core.env().cluster.settings().relay_rebuilt
            && let (env, out) = self.core.port()
            && !is_fed(env, out, header.slot)
        {
            let first_wave_sufficed = arrivals.arrived.count() >= header.shape.data();
            self.relay_rebuilt(&coded, first_wave_sufficed);
        }
        self.tell(Report::Rebuilt { coded, garblers });
        self.retry_purged();
    }

    /// Relays what is owed of a set now, and again when a map comes that packets wait for. So nobody can put it off by naming a missing map.
    pub(super) fn relay_rebuilt(&mut self, coded: &Arc<CodedSet>, first_wave_sufficed: bool) {
        self.shard.parked.park_rebuilt(coded, first_wave_sufficed);
        let (env, out) = self.core.port();
        let notice = self.shard.router.relay_rebuilt(env, out, coded, first_wave_sufficed);
        self.tell_notice(notice);
    }

    /// Reports the progress of a set that has just closed, and returns how its shreds came.
    fn report_progress(&mut self, header: &SignedHeader) -> Option<Arrivals> {
        self.shard.asked.close(header.id());
        let progress = self.shard.sets.take_progress(SetKey::of(header))?;
        self.tell(Report::Progress(progress));
        Some(progress.arrivals)
    }

    /// Tries again the sets that may be sound without the shreds of garblers.
    pub(super) fn retry_purged(&mut self) {
        if self.shard.purged.is_empty() {
            return;
        }
        for set in std::mem::take(&mut self.shard.purged) {
            let (env, out) = self.core.port();
            let outcome = self.shard.sets.try_again(env, out, set);
            _ = self.act_on(outcome);
        }
    }
}
