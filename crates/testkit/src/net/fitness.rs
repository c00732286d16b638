//! Asking nodes whether they are ready and current, and playing their consensus.

use std::ops::Range;

use kestrel_protocol::{Event, NotCurrent, NotReady};
use kestrel_shred::BlockRef;

use crate::net::Net;

/// The changes of a node that was current, fell behind once, and has caught up.
pub const ONE_LAPSE: [Result<(), NotCurrent>; 3] = [Ok(()), Err(NotCurrent::OldRoot), Ok(())];

impl Net {
    /// The same net, with [`names_roots`](Self::names_roots) set.
    pub fn naming_roots(mut self) -> Self {
        self.names_roots = true;
        self
    }

    pub fn readiness(&self, node: usize) -> Result<(), NotReady> {
        self.nodes[node].protocol.readiness(self.now)
    }

    pub fn is_ready(&self, node: usize) -> bool {
        self.readiness(node).is_ok()
    }

    pub fn currency(&self, node: usize) -> Result<(), NotCurrent> {
        self.nodes[node].protocol.currency(self.now)
    }

    pub fn is_current(&self, node: usize) -> bool {
        self.currency(node).is_ok()
    }

    /// The changes of currency that `node` has told of, from when it first was current.
    pub fn currency_changes(&self, node: usize) -> Vec<Result<(), NotCurrent>> {
        let changes = self.nodes[node].events.iter().filter_map(|(_, event)| match *event {
            Event::Current => Some(Ok(())),
            Event::NotCurrent(why) => Some(Err(why)),
            _ => None,
        });
        changes.skip_while(Result::is_err).collect()
    }

    /// Has the clients of these nodes name `block` as the root, as they would a new decision.
    pub fn finalize(&mut self, nodes: Range<usize>, block: BlockRef) {
        match self.cluster.schedule().kind().is_clock() {
            true => nodes.for_each(|node| self.set_root(node, block)),
            false => nodes.for_each(|node| self.set_last_root(node, Some(block))),
        }
    }

    /// Runs for this long, with a block in each slot. Returns the last of them, which has had 100 ms to arrive.
    pub fn grow_for(&mut self, mut tip: BlockRef, millis: u64) -> BlockRef {
        let (clock, end) = (self.cluster.clock().clone(), self.now + crate::net::ms(millis));
        for slot in clock.next_after(self.now).0..clock.next_after(end - crate::net::ms(100)).0 {
            tip = self.publish(slot, Some(tip), b"the chain grows");
        }
        self.run_until(end);
        tip
    }
}
