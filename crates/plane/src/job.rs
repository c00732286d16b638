//! The costly steps of a shard, for a core that has other threads take them.

use kestrel_link::io::compute::Compute;

use crate::header_checks::{Checked, HeaderCheck};
use crate::partial_set::{Rebuild, Rebuilt};

/// It owns all that it needs, and its result depends on nothing else.
pub struct Job(pub(crate) Work);

/// The result of a [`Job`], for [`Turn::finish_job`](crate::Turn::finish_job).
pub struct Done(pub(crate) Product);

pub(crate) enum Work {
    CheckHeader(Box<HeaderCheck>),
    Rebuild(Box<Rebuild>),
}

pub(crate) enum Product {
    Checked(Box<Checked>),
    Rebuilt(Box<Rebuilt>),
}

impl Job {
    pub fn run(self, compute: &dyn Compute) -> Done {
        Done(match self.0 {
            Work::CheckHeader(check) => Product::Checked(check.run(compute).into()),
            Work::Rebuild(rebuild) => Product::Rebuilt(rebuild.run(compute).into()),
        })
    }
}
