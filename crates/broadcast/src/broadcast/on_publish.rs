//! The way of this node's own block: the checks before it is begun, its bytes, its permit and its signatures.

use bytes::Bytes;
use kestrel_link::Link;
use kestrel_link::cluster::auth::NodeKeys;
use kestrel_link::io::env::Env;
use kestrel_shred::{BlockRef, PublicKey, SignRequest, Slot, VerifiedHeader};

use crate::booking::BookingFault;
use crate::broadcast::Broadcast;
use crate::leader::direct_shreds;
use crate::leader::errors::{PublishError, SignerFault};
use crate::leader::led_slots::LedSlots;
use crate::leader::notice::Led;
use crate::leader::notice::Notice;
use crate::output::Output;
use crate::tree::summary::FirstWaveSummary;

impl Broadcast {
    /// Takes the client's word that this validator has never signed `lowest` or any later slot, and
    /// may have signed any earlier one. The floor never falls below one that was given before. A block of an earlier
    /// slot that is not fully signed yet ends in [`Output::Failed`].
    pub fn allow_signing_from(&mut self, link: &Link, lowest: Slot) {
        self.guard.raise_floor(&link.env, lowest);
        self.leader.raise_floor(link.env.lanes().first_place(lowest));
        self.booker.reschedule(&link.env);
        self.pass_on_notices(&link.env);
    }

    /// The highest floor that this process has been given.
    pub fn signing_floor(&self) -> Option<Slot> {
        self.guard.floor
    }

    /// The slot from which on this key has signed nothing, if this process has been given a floor.
    pub(super) fn first_unsigned_slot(&self, link: &Link) -> Option<Slot> {
        let led = self.guard.led.ranges().last().map(|it| link.env.lanes().slot_of(*it.end()));
        self.guard.floor.map(|floor| led.map_or(floor, |slot| floor.max(slot.next())))
    }

    /// Whether this node may have signed `place`; `None` if an earlier process or host had the right to, since the
    /// place is below the floor or began before this process.
    pub fn may_have_signed(&self, link: &Link, place: Slot) -> Option<bool> {
        let env = &link.env;
        let is_own = env.lanes().slot_of(place) >= self.guard.lowest(env)?
            && !env.schedule().had_started_by(place, env.started)
            && self.check_leader(link, place).is_ok();
        is_own.then(|| self.guard.led.contains(place))
    }

    /// Goes on under other keys. The blocks that are not fully signed end in [`Output::Failed`].
    pub fn change_keys(&mut self, link: &mut Link, keys: NodeKeys) {
        self.leader.change_key(&link.env, &mut link.out, keys.transport_key.clone());
        self.pass_on_notices(&link.env);
        link.change_keys(keys);
        self.advance_to(link, link.env.now);
        self.forget_waves(link, Slot(0)..=Slot(u64::MAX));
        self.feedback.probing.reschedule(&link.env);
        self.booker.clear();
        self.booker.reschedule(&link.env);
        self.keeper.begin_anew(&link.env);
    }

    /// Says which slots an earlier process may have signed. Call it before any block is begun.
    pub fn recall_led(&mut self, led: LedSlots) {
        self.guard.led = led;
    }

    /// Fails unless this node is known to lead `slot`.
    pub fn check_leader(&self, link: &Link, slot: Slot) -> Result<(), PublishError> {
        let (env, schedule) = (&link.env, link.env.schedule());
        let is_unopened = schedule.is_opened_by_client() && schedule.named_leader(slot).is_none();
        if is_unopened || !env.cluster.knows_leader(slot) {
            return Err(PublishError::Unopened(slot));
        }
        let leader = env.signer(slot).or(Err(PublishError::NoEpoch(slot)))?;
        (leader == env.public_key).then_some(()).ok_or(PublishError::NotLeader { slot, leader })
    }

    /// Fails unless this node may sign a block of `slot` with this `parent`.
    pub fn check_block(
        &self,
        link: &Link,
        slot: Slot,
        parent: Option<BlockRef>,
    ) -> Result<(), PublishError> {
        self.check_leader(link, slot)?;
        let (env, lanes) = (&link.env, link.env.lanes());
        let first_child =
            parent.map_or(lanes.place(Slot(0), lanes.lane_of(slot)), |it| lanes.later(it.slot, 1));
        if !lanes.allows_parent(slot, parent.map(|it| it.slot))
            || parent.is_some_and(|it| !it.is_consistent())
            || self.held.is_forgotten(first_child)
        {
            Err(PublishError::BadParent)
        } else if self.ingest.assembly.sets(slot).any(|set| set.header.signer == env.public_key)
            || self.held.has_one_by(slot, env.public_key)
        {
            // Another process with this key, such as a hot spare, may have signed the slot.
            Err(PublishError::AlreadySigned(slot))
        } else if env.spare_of.is_some() && !env.cluster.books(lanes.slot_of(slot), &env.public_key)
        {
            Err(PublishError::SpareWithoutBooking(slot))
        } else {
            self.guard.check(env, slot, &self.held)
        }
    }

    /// Opens this node's block for `slot`, up to 1.5 s early. Nothing is signed until the slot starts and has its
    /// [permit](Self::permit). Unless the block is aborted, it ends in [`Output::Sent`] or [`Output::Failed`].
    pub fn begin(
        &mut self,
        link: &mut Link,
        slot: Slot,
        parent: Option<BlockRef>,
    ) -> Result<(), PublishError> {
        self.check_block(link, slot, parent)?;
        if self.booker.is_refused(link.env.lanes().slot_of(slot)) {
            self.booker.note_failure(&mut link.out, BookingFault::Refused);
            return Err(PublishError::NotBooked(slot, BookingFault::Refused));
        }
        self.note_block_begun(link, slot, true);
        let begun = self.leader.begin(&link.env, &mut link.out, slot, parent);
        self.pass_on_notices(&link.env);
        begun?;
        self.booker.begin(&link.env, self.lowest_to_book(link).unwrap_or_default(), slot);
        self.outputs.push_back(Output::MaySign(slot));
        link.env.expect_blocks();
        self.feedback.probing.note_slot(&link.env, slot);
        Ok(())
    }

    /// Gives the size that an open block will have, so that one which is too large is refused before any of it is
    /// signed. The slot may then be begun again. A block that ends up with another size is aborted.
    pub fn state_size(&mut self, link: &Link, slot: Slot, len: usize) -> Result<(), PublishError> {
        self.leader.state_size(&link.env, slot, len)
    }

    /// Adds bytes to an open block. Going over the limit on its size aborts it.
    pub fn append(&mut self, link: &Link, slot: Slot, bytes: Bytes) -> Result<(), PublishError> {
        self.leader.append(&link.env, slot, bytes)
    }

    /// Names the members that are sent an open block directly, after the next leader. A refusal leaves the block open.
    pub fn serve_first(
        &mut self,
        link: &Link,
        slot: Slot,
        keys: &[PublicKey],
    ) -> Result<(), PublishError> {
        self.leader.serve_first(&link.env, slot, keys)
    }

    /// Ends an open block.
    pub fn finish(&mut self, link: &Link, slot: Slot) -> Result<(), PublishError> {
        self.leader.finish(&link.env, slot)
    }

    /// Gives up an open block. If no signature has been asked for yet, the slot may be begun again.
    pub fn abort(&mut self, slot: Slot) {
        self.leader.abort(slot);
    }

    /// Answers an [`Output::MaySign`]. A node with a disk first records the slot there (L1). Every signature needs this
    /// permit, which takes effect only once the slot is booked (B1).
    pub fn permit(&mut self, link: &Link, slot: Slot, is_allowed: bool) {
        if !is_allowed {
            self.leader.permit(&link.env, slot, Err(PublishError::DiskFault));
        } else if self.booker.admits(&link.env, slot) {
            self.leader.permit(&link.env, slot, Ok(()));
        }
        self.pass_on_notices(&link.env);
    }

    /// Answers an [`Output::Sign`]. A failure ends the block, and its slot cannot be begun again, since a signer that seems
    /// to have failed may have signed. Returns whether the block can go on, so that a [`tick`](Self::tick) is due.
    pub fn signed(
        &mut self,
        link: &mut Link,
        request: &SignRequest,
        answer: Result<VerifiedHeader, SignerFault>,
    ) -> bool {
        let can_go_on =
            self.leader.handle_signature(&link.env, &mut link.out, &request.header, answer);
        self.pass_on_notices(&link.env);
        can_go_on
    }

    /// Whether the block of `slot` is waiting for a signature. Once it is not, a request for that slot
    /// that has yet to reach the signer should be dropped.
    pub fn awaits_signer(&self, slot: Slot) -> bool {
        self.leader.awaits_signer(slot)
    }

    /// The bytes of the blocks that wait for their permits. One that is still open may grow to the largest size.
    pub fn unpermitted_bytes(&self, link: &Link) -> usize {
        self.leader.unrecorded_bytes(&link.env)
    }

    /// Why the signer last failed, unless it has signed in time since.
    pub fn signer_fault(&self) -> Option<&SignerFault> {
        self.leader.signer_fault()
    }

    /// Lets the leader code and send, and gives out the sets that have been signed.
    pub(super) fn lead(&mut self, link: &mut Link) {
        let (env, own_slots) = (&link.env, self.feedback.probing.own_slots());
        let Led { requested, signed } =
            self.leader.tick(env, &mut link.out, &mut self.relay_maps, own_slots);
        self.pass_on_notices(env);
        if let Some(apart) = &mut self.apart {
            self.leader.hand_out_coding(|ticket, bytes| apart.code(ticket, bytes));
        }
        for slot in requested {
            self.guard.led.insert(slot, self.held.lowest_floor().0.checked_sub(1).map(Slot));
        }
        for coded in signed {
            self.outputs.extend(coded.header().block().map(Output::Signed));
            self.tell_set_seen(&coded.shred(0));
            self.leader.shares.note_set(env, coded.header());
            self.ingest.assembly.adopt(env.now, &coded);
            self.partners.pushes.keep_own(env, &self.partners.circle, &coded);
            self.give_out(coded);
        }
        for slot in self.leader.sending() {
            self.ingest.assembly.note_sent(env.now, slot);
            self.feedback.probing.note_sending(env.now);
        }
        if self.leader.awaits_capacity() {
            self.feedback.probing.note_sending(env.now);
        }
    }

    /// Notes for the operator that a block has come directly. Nothing says at which rate, so it is taken to be the one
    /// that this node would use.
    pub(super) fn note_direct_wave(&mut self, link: &Link, slot: Slot) {
        let shreds = direct_shreds(&link.env, &link.out, link.env.cluster.settings().coding.full());
        let summary = self.relay_maps.stripes.summary(&link.env, slot, shreds);
        self.relay_maps
            .record
            .note_own_first_wave(FirstWaveSummary { own_zone: Some(0), ..summary });
    }

    pub(super) fn pass_on_notices(&mut self, env: &Env) {
        self.outputs.extend(self.leader.notices.drain(..).map(|notice| match notice {
            Notice::Sign(request) => Output::Sign(request),
            Notice::FirstWave(trees) => {
                self.relay_maps.record.note_first_wave(env, &trees);
                Output::FirstWave(FirstWaveSummary::new(&env.cluster, &trees, env.me))
            }
            Notice::Unmapped(slot, shreds) => {
                let summary = self.relay_maps.stripes.summary(env, slot, shreds);
                self.relay_maps.record.note_own_first_wave(summary.clone());
                Output::FirstWave(summary)
            }
            Notice::Sent(block) => Output::Sent(block),
            Notice::Retired(block) => Output::Retired(block),
            Notice::Failed(slot, why) => Output::Failed(slot, why),
        }));
    }
}
