//! What follows when a set has had enough shreds: rebuild it, relay what is owed of it, and tell the core.

use std::sync::Arc;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::outcome::{Accepted, DropReason};
use kestrel_shred::{CodedSet, SignedHeader};

use crate::job::{Done, Job, Product, Work};
use crate::parked::Awaited;
use crate::partial_set::{InsertOutcome, Rebuild, Rebuilt};
use crate::seam::{Arrivals, Report, SetKey, is_fed};
use crate::shard::{Outcome, Turn};

impl Turn<'_> {
    pub(super) fn act_on(&mut self, outcome: InsertOutcome) -> Outcome {
        match outcome {
            InsertOutcome::Spare | InsertOutcome::Rebuilding => return Err(DropReason::ShredSpare),
            InsertOutcome::New | InsertOutcome::Garbled => {}
            InsertOutcome::Enough(rebuild) => self.rebuild(rebuild),
            InsertOutcome::Rebuilt(coded, garblers) => self.handle_rebuilt(coded, garblers),
            InsertOutcome::Invalid(header) => {
                self.report_progress(&header);
                self.tell(Report::Invalid(header));
            }
            InsertOutcome::Recheck(unvetted) => self.recheck(unvetted),
        }
        Ok(Accepted::ShredNew)
    }

    /// Rebuilds a set that has just got enough shreds, or hands that out.
    fn rebuild(&mut self, rebuild: Box<Rebuild>) {
        let now = self.core.env().now;
        if self.core.takes_job(now) {
            self.shard.parked.begin_wait(now, rebuild.set().id);
            self.tell(Report::Job(Job(Work::Rebuild(rebuild))));
        } else {
            self.finish_rebuild(rebuild.run(&*self.core.env().compute));
        }
    }

    fn finish_rebuild(&mut self, rebuilt: Rebuilt) {
        let outcome = self.shard.sets.finish_rebuild(self.core.port().1, rebuilt);
        _ = self.act_on(outcome);
    }

    /// Takes the result of a job, and goes on with the packets that have waited for it.
    pub fn finish_job(&mut self, done: Done) {
        match done.0 {
            Product::Checked(checked) => {
                let (set, packet) = self.shard.header_checks.end(*checked);
                self.shard.release(Awaited::Set(set));
                self.take_packet(packet);
                self.shard.header_checks.forget_verdict();
            }
            Product::Rebuilt(rebuilt) => {
                let set = rebuilt.set().id;
                if !rebuilt.has_passed() {
                    self.shard.release(Awaited::Set(set));
                } else if !self.shard.header_checks.is_under_way(set) {
                    // They waited in case the set failed. Any that have yet to be verified may be owed to others, and stay.
                    drop(self.shard.parked.release(Awaited::Set(set)));
                }
                self.finish_rebuild(*rebuilt);
            }
        }
    }

    fn handle_rebuilt(&mut self, coded: Arc<CodedSet>, garblers: Vec<ValidatorIndex>) {
        let header = coded.header();
        self.out().count(Counter::RebuiltSets);
        // A set that had to be repaired is too late to be of use to the leaves.
        if let Some(arrivals) =
            self.report_progress(header).filter(|it| !it.is_direct && !it.repaired)
            && self.core.env().cluster.settings().relay_rebuilt
            && let (env, out) = self.core.port()
            && !is_fed(env, out, header.slot)
        {
            let first_wave_sufficed = arrivals.arrived.count() >= header.shape.data();
            let notice = self.shard.router.relay_rebuilt(env, out, &coded, first_wave_sufficed);
            self.tell_notice(notice);
        }
        self.tell(Report::Rebuilt { coded, garblers });
        self.retry_purged();
    }

    /// Reports the progress of a set that has just closed, and returns how its shreds came.
    fn report_progress(&mut self, header: &SignedHeader) -> Option<Arrivals> {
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
