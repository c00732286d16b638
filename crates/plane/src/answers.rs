//! Answers to requests, and feeds: the shreds that come from one sender in a row.
//!
//! Only the core knows what has been asked for, so it names each set as it asks. The shard then takes that set's answers by
//! itself, and tells the core of them in sum. An answer for any other set is referred to the core, which is only slower.

use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::packet::Route;
use kestrel_link::wire::shred_bitmap::ShredBitmap;
use kestrel_shred::SetId;
use rustc_hash::FxHashMap;

use crate::seam::SetKey;

/// A set is expected for this long after its latest request, which is less than the core keeps one open.
const EXPECTED_FOR: Duration = ms(1000);

/// The verified shreds of one set that one sender has sent by one route.
#[derive(Clone, Copy, Debug)]
pub struct Received {
    pub from: ValidatorIndex,
    pub route: Route,
    pub set: SetKey,
    pub indices: ShredBitmap,
    /// How many of them the set had a use for.
    pub useful: usize,
}

/// What the answers for a set may do without the core.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// They are used once the core has let the set in.
    Unnamed,
    /// An id from the client leads to the set, so they may let it in, whatever else the core knows (I2).
    Named,
    /// It is also part of catching up. No peer waits to borrow its shreds, so they need not be verified one by one.
    Bulk,
}

#[derive(Default)]
pub(crate) struct Answers {
    /// The pace of requests bounds these.
    expected: FxHashMap<SetId, (Time, Claim)>,
    /// What the core has yet to hear. It does so before any other report, and at the end of each turn.
    pub(crate) received: Vec<Received>,
}

impl Answers {
    pub(crate) fn expect(&mut self, now: Time, set: SetId, claim: Claim) {
        self.expected.insert(set, (now + EXPECTED_FOR, claim));
    }

    pub(crate) fn expected(&self, now: Time, set: SetId) -> Option<Claim> {
        self.expected.get(&set).filter(|it| now < it.0).map(|it| it.1)
    }

    /// Leaves further answers for `set` to the core, so that late ones cannot let it in again.
    pub(crate) fn close(&mut self, set: SetId) {
        self.expected.remove(&set);
    }

    pub(crate) fn note(
        &mut self,
        (from, route): (ValidatorIndex, Route),
        (set, index): (SetKey, u8),
        is_useful: bool,
    ) {
        let is_same = |it: &Received| (it.from, it.route, it.set) == (from, route, set);
        let at = self.received.iter().rposition(is_same).unwrap_or_else(|| {
            self.received.push(Received { from, route, set, indices: <_>::default(), useful: 0 });
            self.received.len() - 1
        });
        self.received[at].indices.insert(index);
        self.received[at].useful += usize::from(is_useful);
    }

    pub(crate) fn sweep(&mut self, now: Time) {
        self.expected.retain(|_, it| now < it.0);
    }
}
