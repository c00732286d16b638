//! Handing [jobs](crate::jobs) out, and going on with the packets that have waited for them.

use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::wire::packet::{Packet, Route};
use kestrel_plane::{Rebuild, Rebuilt};
use kestrel_shred::{SignedHeader, VerifiedHeader};

use crate::broadcast::Broadcast;
use crate::ingest::parked::Awaited;
use crate::jobs::{Done, Job, Product, Work, Workers};

impl Broadcast {
    /// Says what the driver has for running jobs. It must then drain [`Self::poll_job`] after each input.
    pub fn use_workers(&mut self, workers: Workers) {
        self.jobs.workers = workers;
    }

    /// The next job. Its result goes to [`Self::finish_job`].
    pub fn poll_job(&mut self) -> Option<Job> {
        self.jobs.poll()
    }

    /// Takes the result of a job.
    pub fn finish_job(&mut self, link: &mut Link, done: Done) {
        self.jobs.note_done();
        link.out.count(Counter::WorkerJobs);
        match done.0 {
            Product::Checked(checked) => {
                let (set, packet) = self.ingest.header_checks.end(*checked);
                self.ingest.release(Awaited::Set(set));
                self.take_packet(link, packet);
                self.ingest.header_checks.forget_verdict();
            }
            Product::Coded(ticket, set) => self.leader.handle_coded(link.env.now, ticket, *set),
            Product::Rebuilt(rebuilt) => {
                match rebuilt.has_passed() {
                    true => self.ingest.drop_waiting(rebuilt.set().id),
                    false => self.ingest.release(Awaited::Set(rebuilt.set().id)),
                }
                self.finish_rebuild(link, *rebuilt);
                self.handle_packets_again(link);
            }
        }
        self.ingest.settle();
    }

    /// Checks the signature of a new set. Returns `None` if that has been handed out, along with `packet`.
    pub(super) fn check_header(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        route: Route,
        header: &SignedHeader,
        packet: &Packet,
    ) -> Result<Option<VerifiedHeader>, DropReason> {
        let (Link { env, out, signatures, .. }, checks) = (link, &mut self.ingest.header_checks);
        // By other routes a set's shreds come all together, and parking them costs as much as the check.
        let is_in_wave = matches!(route, Route::Tree(_) | Route::Head(_)) && !from.is_guest();
        // A forger's budget is charged by the result, so its checks must not be under way many at once.
        let may_wait = is_in_wave && checks.may_begin() && !signatures.has_forged(from);
        // Every check counts towards the load, so that rebuilding is handed out at the same rate by any route.
        if self.jobs.hands_out(env.now) && may_wait {
            let check = checks.begin(env.cluster.id(), *header, packet.clone());
            self.jobs.push(Work::CheckHeader(check.into()));
            self.ingest.await_job(env.now, header.id());
            return Ok(None);
        }
        match checks.verdict_on(header) {
            Some(verdict) => signatures.check(env, out, from, || verdict).map(Some),
            None => signatures.verify_header(env, out, from, header).map(Some),
        }
    }

    /// Rebuilds a set that has just got enough shreds, or hands that out.
    pub(super) fn rebuild(&mut self, link: &mut Link, rebuild: Box<Rebuild>) {
        if self.jobs.hands_out(link.env.now) {
            self.ingest.await_job(link.env.now, rebuild.set().id);
            self.jobs.push(Work::Rebuild(rebuild));
        } else {
            let rebuilt = rebuild.run(&*link.env.compute);
            self.finish_rebuild(link, rebuilt);
        }
    }

    fn finish_rebuild(&mut self, link: &mut Link, rebuilt: Rebuilt) {
        let outcome = self.ingest.sets.finish_rebuild(&mut link.out, rebuilt);
        _ = self.act_on(link, outcome);
    }
}
