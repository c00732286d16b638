//! Finding out whether an upstream's feed comes through this node, so that taking it would close a ring (F9).
//!
//! The node sends the upstream a [`Trace`], which each follower passes to its own feeder. Only a node that the trace
//! has reached can bring it back, so nobody else can make an upstream seem to be below this node.

use std::time::Duration;

use kestrel_link::time::{Time, ms};
use kestrel_link::wire::lease::Trace;
use kestrel_link::wire::nonce::Nonce;

use crate::secrets::Secrets;

/// A trace that has come back counts for this long after it was sent, which outlasts the loss of the next five.
const TRACE_LIFETIME: Duration = ms(3000);

/// What traces have shown of one upstream.
#[derive(Default)]
pub(crate) struct Descent {
    /// When the latest trace that has come back was sent.
    shown_at: Option<Time>,
    /// When the upstream last came nearer to the validators. Earlier traces went another way.
    rose_at: Time,
}

impl Descent {
    pub(crate) fn note_return(&mut self, nonce: Nonce) {
        self.shown_at = self.shown_at.max(Some(nonce.time()));
    }

    pub(crate) fn note_rise(&mut self, now: Time) {
        self.rose_at = now;
    }

    /// Whether the upstream's feed comes through this node.
    pub(crate) fn is_below(&self, now: Time) -> bool {
        self.shown_at.is_some_and(|at| at >= self.rose_at && now < at + TRACE_LIFETIME)
    }
}

/// The trace that this node sends with `nonce` to the upstream that has this `number`.
pub(crate) fn trace(secrets: &Secrets, number: usize, nonce: Nonce) -> Trace {
    Trace { token: secrets.mac(("trace", number, nonce.0)), hops: 0 }
}
