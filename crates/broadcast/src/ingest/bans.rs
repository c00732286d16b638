//! The relays whose bare shreds are refused, since they have garbled some (I7).

use std::sync::Arc;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::time::{Time, ms};
use rustc_hash::{FxHashMap, FxHashSet};

/// How long a relay's bare shreds are refused after it has garbled one.
const GARBLER_BAN: Duration = ms(45_000);

#[derive(Default)]
pub(crate) struct Bans {
    /// Until when each is banned. Only authenticated members get here, which bounds the map.
    until: FxHashMap<ValidatorIndex, Time>,
    /// The same members, for the plane's view.
    pub(crate) banned: Arc<FxHashSet<ValidatorIndex>>,
    /// The members that have ever been banned.
    convicted: FxHashSet<ValidatorIndex>,
}

impl Bans {
    /// Notes relays whose MAC was on a payload that the leader had not signed.
    pub(crate) fn ban(&mut self, now: Time, garblers: &[ValidatorIndex]) {
        self.convicted.extend(garblers);
        self.until.extend(garblers.iter().map(|&garbler| (garbler, now + GARBLER_BAN)));
        self.follow_change();
    }

    pub(crate) fn has_convicted(&self) -> bool {
        !self.convicted.is_empty()
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.until.remove(&peer);
        self.convicted.remove(&peer);
        self.follow_change();
    }

    /// Lifts the bans that have run out.
    pub(crate) fn sweep(&mut self, now: Time) {
        self.until.retain(|_, until| now < *until);
        self.follow_change();
    }

    /// Each change only adds members or only removes them, so their number shows whether there was one.
    fn follow_change(&mut self) {
        if self.banned.len() != self.until.len() {
            self.banned = Arc::new(self.until.keys().copied().collect());
        }
    }
}
