//! The calls that say who leads, and those that read the chain and the readiness. The ledger answers them.

use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_ledger::io::action::Action;
use kestrel_ledger::io::errors::{NotCurrent, NotReady};
use kestrel_ledger::io::storage::Dropped;
use kestrel_link::cluster::BadCluster;
use kestrel_link::cluster::epoch::EpochSpec;
use kestrel_link::cluster::opening::OpenError;
use kestrel_link::schedule::Schedule;
use kestrel_link::time::Time;
use kestrel_shred::{BlockId, BlockInfo, BlockRef, PublicKey, Slot};

use crate::protocol::Protocol;

impl Protocol {
    /// The next event, write, query or request for a signature.
    pub fn poll_action(&mut self) -> Option<Action> {
        let action = self.ledger.poll_action();
        if let Some(Action::Event(event)) = &action {
            self.told_roots.note(self.link.env.lanes(), event);
        }
        action
    }

    /// Whether everything is on disk that [`allow_signing_from`](Self::allow_signing_from),
    /// [`start_from`](Self::start_from) and [`fill_from`](Self::fill_from) have been told.
    pub fn has_saved_instructions(&self) -> bool {
        self.ledger.has_saved_instructions()
    }

    /// Whether a block that the store does not hold may be reported as not existing (D6). Without
    /// an `id`, the question is about any block of `slot`. If this is false, the node must say that
    /// it does not know yet.
    ///
    /// Only the root settles the question. The node holds the whole rooted chain, so it knows about
    /// the slots up to the root, and about the later blocks that lost to the root. Call this before
    /// looking in the store, since the root may move in between. It does not cover the slots before
    /// the node's [`start`](Self::start), which the caller must tell apart.
    pub fn can_deny(&self, now: Time, slot: Slot, id: Option<BlockId>) -> bool {
        self.ledger.can_deny(&self.link, now, slot, id)
    }

    /// The slots that have begun or are about to, and that the client is still to be told are complete,
    /// invalid or missing. The root itself is the verdict on the slots up to it.
    pub fn undecided_slots(&self, now: Time) -> impl Iterator<Item = Slot> {
        self.ledger.undecided_slots(&self.link, now)
    }

    /// The key that must have signed a stored block of `slot`, or the one with this `id`, for it to count
    /// without being rooted. Only blocks that may yet be rooted are voided, so the store may still have a
    /// loser, or a block before the start, that another key signed. One that is still held as a fork is
    /// covered by a named root, and counts (I8).
    pub fn required_signer(&self, slot: Slot, id: Option<BlockId>) -> Option<PublicKey> {
        self.ledger.required_signer(&self.link, slot, id)
    }

    /// The blocks of `slot` that have been voided, and do not count although the store still has them.
    pub fn voided_blocks(&self, slot: Slot) -> Vec<BlockRef> {
        self.voided().iter().filter_map(Dropped::block).filter(|it| it.slot == slot).collect()
    }

    /// What has been voided and no longer counts, although the store has not confirmed that yet.
    pub fn voided(&self) -> &[Dropped] {
        self.ledger.voided()
    }

    /// Whether writes are failing.
    pub fn has_disk_fault(&self) -> bool {
        self.ledger.has_disk_fault()
    }

    /// The durable root. With several lanes, it is the latest tip of [the cut](Self::cut).
    pub fn root(&self) -> Option<BlockRef> {
        self.ledger.root()
    }

    /// The latest connected block of any lane.
    pub fn tip(&self) -> Option<BlockRef> {
        self.ledger.tip()
    }

    /// The completed blocks above the root, by lane and then by slot, and whether each is connected.
    pub fn forks(&self) -> impl Iterator<Item = (BlockInfo, bool)> {
        self.ledger.forks()
    }

    /// The latest block of `signer` that is above a root or recently rooted.
    pub fn latest_block_of(&self, signer: PublicKey) -> Option<BlockRef> {
        self.ledger.latest_block_of(signer)
    }

    /// The schedule by which slots are reported missing. After a step it differs from the
    /// cluster's for a while, until the node has reason to believe the new wall clock.
    pub fn reporting_schedule(&self) -> Schedule {
        self.ledger.reporting_schedule(&self.link)
    }

    /// Puts a validator set in force or extends a known one, unless the rooted chain contradicts it.
    ///
    /// [`Event::Voided`](crate::Event::Voided) names each block that was taken by its id, and that the epoch
    /// rules out. After those, [`Event::EpochAdded`](crate::Event::EpochAdded) says that the epoch is on disk.
    ///
    /// An epoch that begins before [`Cluster::kept_from`](crate::Cluster::kept_from) changes nothing, and causes no event.
    pub fn add_epoch(&mut self, now: Time, spec: EpochSpec) -> Result<(), BadCluster> {
        self.add_old_epoch(now, spec, &[])
    }

    /// The same, for an epoch that was refused with [`BadCluster::EpochUnchecked`], because the
    /// protocol remembers only the end of the rooted chain. `compared` has, for each lane, the stretch
    /// of the store's chain in which the caller has found no block that the epoch rules out. If the chain has
    /// outgrown that meanwhile, the refusal is repeated.
    pub fn add_old_epoch(
        &mut self,
        now: Time,
        spec: EpochSpec,
        compared: &[Option<RangeInclusive<Slot>>],
    ) -> Result<(), BadCluster> {
        self.advance_to(now);
        if let Some(gained) =
            self.ledger.add_old_epoch(&mut self.link, &mut self.broadcast, spec, compared)?
        {
            self.follow.forget_places(now, |place| gained.contains(&place));
        }
        self.take_outputs();
        Ok(())
    }

    /// Whether the epoch that [`add_epoch`](Self::add_epoch) left with these slots is still on its way to the disk.
    pub fn is_saving_epoch(&self, slots: RangeInclusive<Slot>) -> bool {
        self.ledger.is_saving_epoch(slots)
    }

    /// Starts `slot` at this node, and names its leader. Repeating a call changes nothing. A slot whose epoch has
    /// been forgotten is only checked against the rooted chain, and gets its verdict from that at each call.
    pub fn open_slot(&mut self, now: Time, slot: Slot, leader: PublicKey) -> Result<(), OpenError> {
        self.open_old_slot(now, slot, leader, None)
    }

    /// Whether an opening of `slot` needs the store, because the protocol remembers only the end of the rooted chain.
    pub fn is_old_slot(&self, slot: Slot) -> bool {
        self.ledger.is_old_slot(&self.link, slot)
    }

    /// Opens a slot that may be [old](Self::is_old_slot). `stored` is the first block of the store's chain
    /// that is in that slot or later.
    pub fn open_old_slot(
        &mut self,
        now: Time,
        slot: Slot,
        leader: PublicKey,
        stored: Option<BlockInfo>,
    ) -> Result<(), OpenError> {
        self.advance_to(now);
        let result =
            self.ledger.open_old_slot(&mut self.link, &mut self.broadcast, slot, leader, stored);
        self.take_outputs();
        result
    }

    /// Whether the node is ready, or else why not. It is ready once its client has named the root since it started,
    /// while it holds every named root. A halt of the chain does not end that.
    ///
    /// On the clock, a node does not lead until it has been ready once, or has lacked only a root.
    /// After that it leads whether it is ready or not, since refusing would turn a network's bad moment
    /// into a halt.
    pub fn readiness(&self, now: Time) -> Result<(), NotReady> {
        self.ledger.readiness(&self.link, now)
    }

    /// Whether the node is current, or else why not. It is current while it is ready and its root is younger than
    /// [`max_root_age`](Self::max_root_age), and for 1 s after a root is named that it lacks.
    ///
    /// It takes the time so that the answer is right even straight after a pause, before the next
    /// [`tick`](Self::tick).
    pub fn currency(&self, now: Time) -> Result<(), NotCurrent> {
        self.ledger.currency(now)
    }

    /// The time since the root was first named or, on the clock, since its slot began if that is longer.
    pub fn root_age(&self, now: Time) -> Option<Duration> {
        self.ledger.root_age(now)
    }

    /// The age of its root at which the node stops being current.
    pub fn max_root_age(&self) -> Duration {
        self.ledger.max_root_age()
    }

    /// Replaces the [default](crate::default_max_root_age) for that age.
    pub fn set_max_root_age(&mut self, age: Duration) {
        self.ledger.set_max_root_age(age);
    }
}
