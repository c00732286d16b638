//! The way of a booking: this node's own, from its request to its block's permit, and those that it keeps for others.

use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::wire::keeping::{Entries, Keeping};
use kestrel_shred::Slot;

use crate::booking::BookingStatus;
use crate::booking::file::{Doubt, KeeperResult, KeeperTask};
use crate::booking::keeper::Keeper;
use crate::broadcast::Broadcast;
use crate::leader::errors::PublishError;

impl Broadcast {
    /// Names the source of references (B2). A real node must give the system's, since the default is derived from its
    /// seed, and so would be the same in a clone of its memory.
    pub fn draw_references_from(&mut self, source: fn() -> u64) {
        self.booker.references = Box::new(source);
    }

    /// Has a true `slot` booked now, since this node is likely to lead it. It does nothing on the clock, for a validator that
    /// does not book, or for a slot that this process may not sign.
    pub fn expect_slot(&mut self, link: &Link, slot: Slot) -> Result<(), PublishError> {
        let env = &link.env;
        if !env.cluster.governs_slot(slot) {
            return Err(PublishError::NoEpoch(env.lanes().first_place(slot)));
        } else if !env.schedule().is_opened_by_client() || !env.cluster.books(slot, &env.public_key)
        {
            return Ok(());
        }
        let lowest = self.lowest_to_book(link).ok_or(PublishError::NoSigningFloor)?;
        self.booker.expect(env, lowest, slot)
    }

    /// What is next to be done with the keeper's file. Drain this after each input.
    pub fn poll_keeper_task(&mut self) -> Option<KeeperTask> {
        self.keeper.poll_task()
    }

    /// Takes the result of that task.
    pub fn end_keeper_task(&mut self, link: &mut Link, result: KeeperResult) {
        self.keeper.end_task(&link.env, &mut link.out, result);
        self.note_own_bookings(link);
    }

    /// Whether this node keeps the slots of another member.
    pub fn keeps_slots(&self, link: &Link) -> bool {
        Keeper::has_duty(&link.env)
    }

    /// Why it books nothing for some member, although its file can be written. Each change is followed by a task.
    pub fn keeper_doubt(&self, link: &Link) -> Option<Doubt> {
        self.keeper.doubt(&link.env)
    }

    /// The bookings that the next process may [give back](Self::give_back), provided that this one is never used
    /// again (B12). On the clock there are none, since their slots pass anyway.
    pub fn unused_bookings(&self, link: &Link) -> Entries {
        match link.env.schedule().is_opened_by_client() {
            true => self.booker.unused(self.lowest_to_book(link)),
            false => Vec::new(),
        }
    }

    /// Takes the [unused bookings](Self::unused_bookings) of an earlier process. Call it before a floor is given.
    pub fn give_back(&mut self, unused: Entries) {
        self.booker.releases.entries = unused;
    }

    pub(super) fn handle_keeping(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        message: (u64, Keeping),
    ) -> Result<(), DropReason> {
        if let (challenge, Keeping::Released) = message {
            let is_awaited = self.booker.releases.confirm(*link.env.cluster.key(from), challenge);
            return is_awaited.then_some(()).ok_or(DropReason::Unsolicited);
        }
        let lowest = self.lowest_to_book(link);
        self.keeper.handle_keeping((&link.env, &mut link.out), from, message, lowest)
    }

    fn note_own_bookings(&mut self, link: &Link) {
        self.keeper.note_own(&link.env, &self.booker.releases.entries, &mut self.booker.unnoted);
    }

    /// How this node's bookings stand.
    pub fn booking_status(&self, link: &Link) -> BookingStatus {
        BookingStatus {
            booked_ahead: self.booker.booked_ahead(&link.env),
            fault: self.booker.fault,
        }
    }

    /// A process without a floor books nothing, since it would only keep another from signing.
    pub(super) fn lowest_to_book(&self, link: &Link) -> Option<Slot> {
        match link.env.schedule().is_opened_by_client() {
            true => self.first_unsigned_slot(link),
            false => self.guard.floor,
        }
    }

    pub(super) fn tick_booker(&mut self, link: &mut Link) {
        let lowest = self.lowest_to_book(link);
        let (env, out) = (&link.env, &mut link.out);
        for (place, since, verdict) in self.booker.tick(env, out, lowest) {
            let answer = verdict.map_err(|why| PublishError::NotBooked(place, why));
            let delay = env.now - since.max(env.schedule().start(place));
            match (self.leader.permit(env, place, answer), verdict) {
                (false, _) => {}
                (true, Ok(())) => {
                    out.count_many(Counter::BlocksDelayedByBooking, (!delay.is_zero()).into());
                    out.count_many(Counter::BookingDelayMicros, delay.as_micros() as usize);
                }
                (true, Err(why)) => self.booker.note_failure(out, why),
            }
        }
        self.pass_on_notices(env);
        self.note_own_bookings(link);
    }
}
