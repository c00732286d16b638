//! A *row*: the shreds that a leader hands to one head at once.

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::io::run::Run;
use kestrel_link::wire::packet::{Body, Route};
use kestrel_shred::VerifiedShred;

/// It shares its shreds' sets and borrows nothing, so any thread can send it.
pub(super) struct Row {
    pub head: ValidatorIndex,
    pub route: Route,
    pub shreds: Vec<VerifiedShred>,
}

impl Row {
    pub(super) fn send(self, env: &Env, out: &mut Outputs) {
        let bodies = self.shreds.into_iter().map(|shred| Body::Shred(self.route, shred.into()));
        out.send_run(env, self.head, &Run::new(bodies), false);
    }
}
