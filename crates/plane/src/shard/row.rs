//! The short way of an answer for a set that is part of catching up: its payload goes straight to its row (I7).
//!
//! Rebuilding checks every payload anyway, so hashing each shred only tells who has lied. If such a set fails its check, those
//! rows are dropped and asked for again, and the shard verifies each answer for as long as it vets bare shreds at once.

use kestrel_link::envelope::Arrival;
use kestrel_link::io::outcome::Accepted;
use kestrel_link::wire::packet::{Route, UnhashedPacket};

use crate::answers::Claim;
use crate::shard::{Outcome, Shard, Turn};

impl Turn<'_> {
    /// Returns `None` if the packet must go the usual way.
    pub(super) fn take_as_row(
        &mut self,
        came: &Arrival,
        packet: &UnhashedPacket,
    ) -> Option<Outcome> {
        let UnhashedPacket::Shred { route: Route::Repair, shred, .. } = packet else { return None };
        let ((env, out), Shard { sets, asked, vets_until, .. }) =
            (self.core.port(), &mut *self.shard);
        if env.now < *vets_until
            || came.is_repeat()
            || (came.from.is_guest() && !out.is_upstream(came.from))
        {
            return None;
        }
        let is_bulk = |set| asked.expected(env.now, set) == Some(Claim::Bulk);
        let (set, outcome) = sets.insert_row(env, out, shred, is_bulk)?;
        asked.note((came.from, Route::Repair), (set, shred.place().2), true);
        Some(self.act_on(outcome).map(|_| Accepted::ShredRepaired))
    }
}
