//! The calls that say when a slot is and who leads it: an epoch, an opening, and a step of the wall clock (S1, S2).

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use kestrel_link::Link;
use kestrel_link::cluster::Cluster;
use kestrel_link::cluster::opening::OpenError;
use kestrel_link::time::{CLOCK_TOLERANCE, Time, WallOffset};
use kestrel_shred::{PublicKey, Slot};

use crate::broadcast::Broadcast;

impl Broadcast {
    /// Switches to a `cluster` in which an epoch has [`gained`](Cluster::gained_by) these places.
    pub fn enter_epoch(&mut self, link: &mut Link, cluster: Cluster, gained: RangeInclusive<Slot>) {
        let running = |link: &Link| link.env.schedule().running_slot(link.env.now);
        let before = running(link);
        link.adopt_cluster(Arc::new(cluster));
        if running(link) != before {
            // The epoch has come late, and has another slot time.
            self.guard.note_wrong_guess(&link.env);
            self.advance_to(link, link.env.now);
            self.fetcher.follow_clock(link.env.now);
            link.env.expect_blocks();
        }
        self.follow_link(link);
        self.forget_waves(link, gained.clone());
        self.feedback.probing.reschedule(&link.env);
        self.booker.reschedule(&link.env);
        self.keeper.follow_epochs(&link.env);
        self.fetcher.schedule_round(link.env.now);
    }

    /// Forgets the epochs that are far behind the place that the cluster has `reached`, and then the keys that only
    /// those listed (D9). Returns the first slot that is kept, if that has moved.
    pub fn forget_old_epochs(&mut self, link: &mut Link, reached: Slot) -> Option<Slot> {
        let needed_from = link.env.cluster.needed_from(reached, link.env.now);
        let has_moved = needed_from > link.env.cluster.kept_from();
        if has_moved {
            link.env.set_cluster(Arc::new(link.env.cluster.keeping_epochs_from(needed_from)));
            let first_place = link.env.lanes().first_place(needed_from);
            // The first slot that is kept has risen, so it is not 0.
            self.forget_waves(link, Slot(0)..=Slot(first_place.0 - 1));
            self.leader.forget_before(&link.env, &mut link.out, first_place);
            self.pass_on_notices(&link.env);
        }
        link.release_departed();
        has_moved.then_some(needed_from)
    }

    /// Starts `slot` at this node, and names its leader. Returns whether it was not open yet. Nothing changes if its
    /// epoch has been forgotten.
    pub fn open_slot(
        &mut self,
        link: &mut Link,
        slot: Slot,
        leader: PublicKey,
    ) -> Result<bool, OpenError> {
        link.env.cluster.check_opening(slot, leader)?;
        if link.env.cluster.has_forgotten(slot) {
            return Ok(false);
        }
        let (now, is_new) = (link.env.now, link.env.open(slot, leader));
        self.advance_to(link, now);
        if is_new {
            link.env.expect_blocks();
        }
        self.fetcher.schedule_round(now);
        self.note_reached(link, slot);
        self.leader.wake(now);
        self.booker.note_opening(&link.env);
        if let Some(lowest) = self.lowest_to_book(link).filter(|_| leader == link.env.public_key) {
            self.booker.want(&link.env, lowest, link.env.lanes().slot_of(slot));
        }
        Ok(is_new)
    }

    /// Handles the packets that have waited for an epoch or an opening of these `slots` (S2). It is apart from those
    /// calls so that the layer above can first drop what they rule out.
    pub fn release_waiting(&mut self, link: &mut Link, slots: RangeInclusive<Slot>) {
        let schedule = link.env.schedule();
        let upcoming = schedule.upcoming(link.env.now, Duration::ZERO);
        let [first, last] = [slots.start(), slots.end()].map(|&slot| schedule.nearby(slot));
        let (first, last) = (*first.start(), upcoming.end.min(*last.end()));
        if first <= last {
            self.release_unopened(link, first..=last);
        }
        self.release_evidence(link, slots);
    }

    /// Uses as evidence the shreds that have waited for the leaders of these `slots` to become known (E1).
    pub fn release_evidence(&mut self, link: &mut Link, slots: RangeInclusive<Slot>) {
        for (from, shred) in self.evidence.early.release(slots) {
            self.handle_untaken(link, from, &shred);
        }
    }

    /// Says that consensus has got as far as `slot`, so that this node may soon have to lead.
    pub fn note_reached(&mut self, link: &Link, slot: Slot) {
        self.feedback.probing.note_slot(&link.env, slot);
    }

    /// Times an open slot from now, if its block has only now begun.
    pub(super) fn note_block_begun(&mut self, link: &mut Link, slot: Slot, is_own: bool) {
        if link.env.note_block_begun(slot, is_own) {
            self.fetcher.schedule_round(link.env.now);
        }
    }

    /// Says how far the wall clock is ahead of monotonic time, and returns whether that is a step. A step moves the
    /// slots, and leaves every timer as it was. It is ignored if slots follow consensus.
    pub fn set_wall_offset(&mut self, link: &mut Link, now: Time, wall: WallOffset) -> bool {
        let before = link.env.cluster.clock().wall;
        if wall == before || link.env.schedule().is_opened_by_client() {
            return false;
        }
        link.env.set_wall_offset(wall);
        self.advance_to(link, now);
        self.leader.follow_clock(&link.env, &mut link.out);
        self.pass_on_notices(&link.env);
        self.feedback.probing.reschedule(&link.env);
        self.booker.reschedule(&link.env);
        self.fetcher.follow_clock(now);
        if wall.distance(before) > CLOCK_TOLERANCE {
            // Under a wrong clock the node may have heard no blocks, and missed many.
            link.env.expect_blocks();
            link.out.clocks.forget_clocks();
            self.guard.note_step(&self.held);
        }
        true
    }
}
