//! Giving back the bookings that a process left unused when it stopped (B12).
//!
//! The next process does that, since the keepers may be stopping too. A keeper is asked for such a slot only once it has
//! confirmed the release, since it would otherwise refuse the slot for good.

use std::collections::BTreeSet;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::wire::keeping::{Entries, Keeping};
use kestrel_link::wire::message::Message;
use kestrel_shred::{PublicKey, Slot};

use super::rounds::{cannot_answer, challenge};

#[derive(Default)]
pub(crate) struct Releases {
    pub(crate) entries: Entries,
    /// It is 0 until the first is sent.
    challenge: u64,
    /// At most one for each key that has been listed since the start.
    confirmed: BTreeSet<PublicKey>,
}

impl Releases {
    /// Sends `keeper` the release if it must have that before it is asked for `slots`, and returns whether it must.
    pub(super) fn come_first(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        keeper: ValidatorIndex,
        slots: &[Slot],
    ) -> bool {
        let is_owed = self.entries.iter().any(|(slot, _)| slots.binary_search(slot).is_ok())
            && !self.confirmed.contains(env.cluster.key(keeper))
            && !cannot_answer(out, keeper);
        if is_owed {
            if self.challenge == 0 {
                self.challenge = challenge(env, out);
            }
            let release = Keeping::Release(self.entries.clone());
            out.ask_for_features(env, keeper);
            out.send_message(env, keeper, &Message::Keeping(self.challenge, release));
        }
        is_owed
    }

    /// Takes a keeper's answer, and returns whether it was awaited.
    pub(crate) fn confirm(&mut self, keeper: PublicKey, challenge: u64) -> bool {
        challenge != 0 && challenge == self.challenge && self.confirmed.insert(keeper)
    }
}
