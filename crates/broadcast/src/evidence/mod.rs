//! Evidence that a leader has signed two versions of a recent slot, as far as memory holds it (E1, E4).
//!
//! A node that learns of a proof pushes it to a few peers, who do the same. Versions that different nodes have
//! meet by being *shown*: a node sends a block's fingerprint to a few peers when it completes the block, and
//! shows on a recent block that it lacks. Older slots are left to whoever has a disk.

mod completed;
pub mod early;
pub mod halves;
pub mod ration;
pub mod spread;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::rate_limiter::RateLimiter;
use kestrel_link::time::ms;
use kestrel_link::wire::message::Message;
use kestrel_link::wire::shown::Shown;
use kestrel_shred::{Shred, Slot};

use self::completed::Completed;
use self::early::Early;
use self::halves::Halves;

/// A proof is *old* once its slot has not been live for this long. A leader can make proofs against
/// all its past slots at once, so old proofs must be rationed, as must those of slots that may be gaps in
/// the numbering or whose leader is unknown. The others need no ration, since each slot has at most one.
pub const OLD_AFTER: Duration = ms(4000);

/// A slot is *recent* until it has not been live for this long. The trees cannot complete a block any later.
pub(crate) const RECENT_FOR: Duration = ms(15_000);

/// A peer's showings may draw 400 questions a second, which is more than it sends for 256 lanes of the shortest slots.
const QUESTION_COST: Duration = Duration::from_micros(2500);
const QUESTION_BURST: Duration = ms(1000);

#[derive(Default)]
pub(crate) struct Evidence {
    /// The peers that have lately been asked about what they have shown.
    questioned: BTreeMap<ValidatorIndex, RateLimiter>,
    pub(crate) early: Early,
    pub(crate) halves: Halves,
    pub(crate) completed: Completed,
    /// A verified last shred that a peer has shown, for each recent slot that is no gap.
    pub(crate) shown: BTreeMap<Slot, Shred>,
    /// The recent slots against whose leaders this node has pushed a proof.
    pub(crate) proven: BTreeSet<Slot>,
}

impl Evidence {
    /// Whether a block of `slot` that a peer shows now would be kept and shown on.
    pub(crate) fn takes_shown(&self, env: &Env, slot: Slot) -> bool {
        is_recent(env, slot)
            && !env.schedule().may_be_gap(slot)
            && !self.shown.contains_key(&slot)
            && !self.proven.contains(&slot)
    }

    /// Asks `peer` about something that it has shown, unless it has drawn too many questions.
    pub(crate) fn ask(&mut self, link: &mut Link, peer: ValidatorIndex, question: Shown) {
        let spent = self.questioned.entry(peer).or_default();
        if spent.admit(link.env.now, QUESTION_COST, QUESTION_BURST) {
            link.out.send_message(&link.env, peer, &Message::Shown(question));
        }
    }

    /// Forgets the slots that are no longer recent, and returns the shreds that were shown of them.
    pub(crate) fn sweep(&mut self, env: &Env) -> Vec<Shred> {
        self.halves.sweep(env.now);
        self.questioned.retain(|_, spent| !spent.backlog(env.now).is_zero());
        self.proven.retain(|&slot| is_recent(env, slot));
        self.shown.extract_if(.., |&slot, _| !is_recent(env, slot)).map(|(_, it)| it).collect()
    }
}

pub(crate) fn is_recent(env: &Env, slot: Slot) -> bool {
    env.now >= env.schedule().live(slot).start && !is_long_over(env, slot)
}

/// Whether `slot` is too far in the past to be recent.
pub(crate) fn is_long_over(env: &Env, slot: Slot) -> bool {
    env.now >= env.schedule().live(slot).end + RECENT_FOR
}

/// Whether the clock has reached `slot`, or the client is remembered to have opened it. A key can sign any number of
/// other slots.
pub fn has_taken_place(env: &Env, slot: Slot) -> bool {
    let schedule = env.schedule();
    !schedule.may_be_gap(slot)
        && (schedule.is_opened_by_client() || env.now >= schedule.live(slot).start)
}
