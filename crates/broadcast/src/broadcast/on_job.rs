//! Handing [jobs](crate::jobs) out, and passing their results on.

use kestrel_link::Link;
use kestrel_link::io::counters::Counter;

use crate::broadcast::Broadcast;
use crate::jobs::{Done, Job, Product, Workers};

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
            Product::ForShard(done) => self.run_shard(link, |shard| shard.finish_job(done)),
            Product::Coded(ticket, set) => self.leader.handle_coded(link.env.now, ticket, *set),
        }
    }
}
