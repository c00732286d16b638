//! The calls that say who leads a slot: adding an epoch, and opening a slot (S1, S2).
//!
//! Either may come late, when the node already holds blocks that somebody else signed.
//! Every header names its signer, so those are simply found and *voided* (I8). Only the client can know
//! that no other epoch follows the one that it gives, and it may be mistaken. So an epoch only *sets aside* the
//! blocks that it voids: their bytes stay until the root decides, and a later epoch or a named root *restores* them.
//!
//! A start has no client's word, and its folder may be a copy whose files are of different ages. So what its
//! epochs rule out is only *in doubt*: it is set aside too, but nothing is said of it, as if the copy had missed it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use kestrel_shred::{BlockRef, PublicKey, Slot};

use crate::cluster::epoch::EpochSpec;
use crate::cluster::{BadCluster, Cluster};
use crate::io::errors::OpenError;
use crate::io::storage::{BlockInfo, Dropped, Ground, Instructions, Recovered, Write};
use crate::protocol::Protocol;
use crate::repair::wants::Reason;
use crate::schedule::openings::nearby;
use crate::time::Time;

impl Protocol {
    /// Fails if adding an epoch would void a block on the guess that no later epoch governs its slot.
    /// This comes before [`add_epoch`](Self::add_epoch), unless the client has said that the node lacks no later one.
    pub fn check_open_epoch(&self, spec: &EpochSpec) -> Result<(), BadCluster> {
        let first = spec.first_slot;
        let held = || self.forks.in_slots(first..=Slot(u64::MAX));
        if spec.last_slot.is_some()
            || first < self.env.cluster.kept_from()
            || held().next().is_none()
        {
            return Ok(());
        }
        let cluster = self.env.cluster.with_epoch(spec.clone())?;
        if cluster.epochs().len() == self.env.cluster.epochs().len() {
            return Ok(());
        }
        let covered = self.finality.covered(&self.forks, &self.vouched_blocks());
        // No later epoch can govern the first slot, and no descendant of a wrong block can be final.
        let mut wrong = BTreeSet::new();
        for info @ BlockInfo { block, parent, .. } in held() {
            let is_voided = cluster.rules_out(&info) && !covered.contains(&block);
            if (is_voided && block.slot == first) || parent.is_some_and(|it| wrong.contains(&it)) {
                wrong.insert(block);
            } else if is_voided {
                return Err(BadCluster::EpochMayEnd(block.slot));
            }
        }
        Ok(())
    }

    /// Puts a validator set in force, unless the rooted chain contradicts it. If it has no last slot, it is
    /// taken to last until the next epoch that the node knows.
    ///
    /// [`Event::Voided`](crate::Event::Voided) and [`Event::ProofVoided`](crate::Event::ProofVoided) name
    /// whatever the node held that the epoch's leaders did not sign. After those,
    /// [`Event::EpochAdded`](crate::Event::EpochAdded) says that the epoch is on disk.
    ///
    /// An epoch that begins before [`Cluster::kept_from`] changes nothing, and causes no event.
    pub fn add_epoch(&mut self, now: Time, spec: EpochSpec) -> Result<(), BadCluster> {
        self.add_old_epoch(now, spec, None)
    }

    /// The same, for an epoch that was refused with [`BadCluster::EpochUnchecked`], because the
    /// protocol remembers only the end of the rooted chain. `stored` is the first block of the
    /// store's chain that is in the epoch's first slot or later.
    pub fn add_old_epoch(
        &mut self,
        now: Time,
        spec: EpochSpec,
        stored: Option<BlockInfo>,
    ) -> Result<(), BadCluster> {
        self.advance_to(now);
        if spec.first_slot < self.env.cluster.kept_from() {
            return Ok(());
        } else if !self.records.has_room_for(&spec) {
            return Err(BadCluster::TooManyWaiting);
        }
        let (first, cluster) = (spec.first_slot, self.env.cluster.with_epoch(spec.clone())?);
        if cluster.epochs().len() > self.env.cluster.epochs().len() {
            // Only the first block is compared, since the later ones may belong to epochs still to come.
            match self.first_final_block_from(first).or(stored) {
                Some(info) if contradicts(&cluster, first, info) => {
                    return Err(BadCluster::EpochTooLate(info.block.slot));
                }
                None if self.forks.is_final(first) && first >= self.forks.first_slot() => {
                    return Err(BadCluster::EpochUnchecked);
                }
                _ => {}
            }
            let vouched = self.vouched_blocks();
            self.adopt_cluster(Arc::new(cluster));
            self.enter_epoch(spec, &vouched);
        } else {
            self.records.add_epoch(spec);
        }
        self.records.write_next(&mut self.out);
        Ok(())
    }

    /// The first block in `slot` or later that is rooted or about to be, if the node knows which that is.
    fn first_final_block_from(&self, slot: Slot) -> Option<BlockInfo> {
        if self.forks.is_final(slot) {
            return self.forks.first_rooted_from(slot);
        }
        let ancestry = self.forks.ancestry(self.finality.promised(&self.forks)?);
        let first = ancestry.take_while(|block| block.slot >= slot).last()?;
        self.forks.in_slots(first.slot..=first.slot).find(|info| info.block == first)
    }

    /// Follows an epoch that has just been added, and has it saved.
    fn enter_epoch(&mut self, spec: EpochSpec, vouched: &[BlockRef]) {
        let first = spec.first_slot;
        // The trees of these slots have changed, even where their leaders have not.
        self.forget_waves(|slot| slot >= first);
        self.leader.reschedule(&self.env, &mut self.out, first);
        self.feedback.probing.reschedule(&self.env);
        self.void_usurpers(first..=Slot(u64::MAX), vouched, Dropped::SetAside);
        // The shreds that have waited for the epoch may complete a block, which must see that it is unsaved.
        self.records.add_epoch(spec);
        self.restore_allowed_blocks();
        self.repair.schedule_round(self.env.now);
        self.update_readiness();
        let upcoming = self.env.schedule().upcoming(self.env.now, Duration::ZERO);
        self.release_unopened(Slot(0)..=upcoming.end);
    }

    /// Forgets the epochs that are far behind the durable root, and then the keys that only those listed (D9).
    pub(super) fn forget_old_epochs(&mut self) {
        let (Some(root), now) = (self.root(), self.env.now) else { return };
        let needed_from = self.env.cluster.needed_from(root.slot, now);
        if needed_from > self.env.cluster.kept_from() {
            self.env.set_cluster(Arc::new(self.env.cluster.keeping_epochs_from(needed_from)));
            self.forget_waves(|slot| slot < needed_from);
            self.leader.forget_before(&self.env, &mut self.out, needed_from);
            self.records.forget_epochs_before(needed_from);
        }
        let departed = self.env.cluster.departed(now).filter(|&peer| Some(peer) != self.env.me);
        Vec::from_iter(departed).into_iter().for_each(|peer| self.release_peer(peer));
    }

    /// Starts `slot` at this node, and names its leader. Repeating a call changes nothing, and nor does
    /// opening a slot whose epoch has been forgotten.
    pub fn open_slot(&mut self, now: Time, slot: Slot, leader: PublicKey) -> Result<(), OpenError> {
        self.open_old_slot(now, slot, leader, None)
    }

    /// Whether an opening of `slot` needs the store, because the protocol remembers only the end of the rooted chain.
    pub fn is_old_slot(&self, slot: Slot) -> bool {
        self.env.schedule().is_opened_by_client()
            && slot >= self.env.cluster.kept_from()
            && self.forks.is_long_final(slot)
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
        let cluster = &self.env.cluster;
        let known = cluster.signer(slot).copied();
        let rooted =
            self.first_final_block_from(slot).or(stored).filter(|it| it.block.slot == slot);
        if !self.env.schedule().is_opened_by_client() {
            return Err(OpenError::FixedClock);
        } else if slot < cluster.kept_from() {
            return Ok(());
        } else if slot == Slot(u64::MAX) || !cluster.governs(slot) {
            return Err(OpenError::NoEpoch(slot));
        } else if cluster.staked_index(slot, &leader).is_none() {
            return Err(OpenError::NotValidator { slot, leader });
        } else if let Some(leader) = known.filter(|&known| known != leader) {
            return Err(OpenError::OtherLeader { slot, leader });
        } else if let Some(info) = rooted.filter(|info| info.signer != leader) {
            return Err(OpenError::OtherSigner { slot, signer: info.signer });
        }
        let is_new = self.env.change_openings(|it| it.open(now, slot, leader)) == Some(true);
        self.follow_running_epoch();
        if known.is_none() {
            self.void_usurpers(slot..=slot, &self.vouched_blocks(), Dropped::Voided);
        }
        if is_new {
            self.deadlines.note_opened(&self.env, &mut self.out, &self.forks, slot, stored);
            self.env.expect_blocks();
            self.note_leader(slot);
        }
        self.repair.schedule_round(now);
        self.feedback.probing.note_slot(&self.env, slot);
        self.leader.wake(now);
        self.update_readiness();
        self.release_unopened(nearby(slot));
        Ok(())
    }

    /// Times an open slot from now, if its block has only now begun.
    pub(super) fn note_block_begun(&mut self, slot: Slot, is_own: bool) {
        let now = self.env.now;
        if self.env.change_openings(|it| it.note_block_begun(now, slot, is_own)) == Some(true) {
            self.repair.schedule_round(now);
        }
    }

    /// The blocks that a named root has let in or kept, although their epochs seem to rule them out. They
    /// are final even if a restart has forgotten that root.
    pub(super) fn vouched_blocks(&self) -> Vec<BlockRef> {
        let held = self.records.instructions.vouched.iter().filter_map(|&it| self.forks.info(it));
        held.filter(|info| self.env.rules_out(info)).map(|info| info.block).collect()
    }

    /// Puts in doubt what a start finds ruled out, unless a correction of the validator file explains that.
    /// The epoch or the named root that let it in may be missing from the folder, or else the mark of its voiding.
    pub(super) fn doubt_what_is_ruled_out(&mut self, recovered: &Recovered) {
        let (cluster, all) = (&self.env.cluster, Slot(0)..=Slot(u64::MAX));
        let Instructions { file_digest, doubted_from, .. } = self.records.instructions;
        // In a later epoch's slots, the file decides only how long a block may be.
        let is_explained = |slot, signer, ground: Option<Ground>| {
            file_digest.is_some_and(|it| it != cluster.file_digest)
                && doubted_from.is_none_or(|first| slot < first)
                && ground.is_none_or(|it| it <= cluster.ground(slot))
                && (cluster.ground(slot) == Ground::File || cluster.may_lead(slot, &signer))
        };
        let covered = self.finality.covered(&self.forks, &self.vouched_blocks());
        let blocks = Vec::from_iter(self.forks.in_slots(all).filter(|info| {
            let ground = recovered.grounds.get(&info.block).copied();
            cluster.rules_out(info)
                && !covered.contains(&info.block)
                && !is_explained(info.block.slot, info.signer, ground)
        }));
        // The new digest reaches the disk only after the voiding has.
        let slots = blocks.iter().map(|info| info.block.slot);
        self.records.instructions.doubted_from = slots.min();
        self.records.instructions.file_digest = Some(cluster.file_digest);

        self.forks.set_aside.extend(blocks.iter().map(|&info| (info.block, info)));
        self.forks.void(&Vec::from_iter(blocks.iter().map(|info| info.block)));
        for slot in blocks.iter().map(|info| info.block.slot) {
            if self.forks.versions(slot) == 0 {
                self.deadlines.unsettle(slot);
            }
        }
    }

    /// Voids whatever the node has of these slots that is ruled out, except for the blocks that a named root
    /// covers, now or when they were [`vouched`](Self::vouched_blocks) for. `fate` is that of the sound
    /// blocks that the client has been told of. The others are removed.
    pub(super) fn void_usurpers(
        &mut self,
        slots: RangeInclusive<Slot>,
        vouched: &[BlockRef],
        fate: fn(BlockRef) -> Dropped,
    ) {
        let (env, assembly) = (&self.env, &self.ingest.assembly);
        // A block on its way to the disk must be gone before the epoch is there, or a restart would find it.
        let coming = assembly
            .blocks_being_written(|block| slots.contains(&block.slot) && self.forks.lacks(block));
        let all = coming.chain(self.forks.in_slots(slots.clone()));
        let mut blocks = Vec::from_iter(all.filter(|info| env.rules_out(info)));
        if !blocks.is_empty() {
            let covered = self.finality.covered(&self.forks, vouched);
            let kept = blocks.extract_if(.., |info| covered.contains(&info.block));
            self.records.vouch(&self.forks, kept.map(|info| info.block));
        }
        let is_usurped =
            |slot| assembly.sets(slot).any(|set| env.is_usurper(slot, set.header.signer));
        let unfinished = assembly.slots().filter(|&slot| slots.contains(&slot) && is_usurped(slot));
        let emptied = BTreeSet::from_iter(unfinished.chain(blocks.iter().map(|it| it.block.slot)));

        self.ingest.assembly.forget(&mut self.out, |slot| emptied.contains(&slot));
        if !blocks.is_empty() {
            self.void_blocks(&blocks, fate);
        }
        for slot in emptied {
            if self.forks.versions(slot) == 0 && !self.forks.is_final(slot) {
                self.deadlines.unsettle(slot);
            }
        }
        self.judge_versions(slots);
        self.records.write_next(&mut self.out);
    }

    fn void_blocks(&mut self, blocks: &[BlockInfo], fate: fn(BlockRef) -> Dropped) {
        for &info @ BlockInfo { block, .. } in blocks {
            let is_damaged = self.repair.cancel_want(block) == Some(Reason::Damaged);
            let is_sound = self.forks.holds(block) && !is_damaged;
            let dropped = if is_sound { fate(block) } else { Dropped::Voided(block) };
            if dropped == Dropped::SetAside(block) {
                self.forks.set_aside.insert(block, info);
            } else {
                self.forks.set_aside.remove(&block);
            }
            if !self.records.voided().contains(&dropped) {
                self.records.add_voided([dropped]);
            }
        }
        self.forks.void(&Vec::from_iter(blocks.iter().map(|info| info.block)));
        self.finality.trail.retrace();
        self.want_lacking_parents();
    }

    /// Whether a block that was set aside counts again, by its epoch or because a named root covers it.
    fn is_restorable(&self, info: &BlockInfo) -> bool {
        (self.finality.trail.contains(info.block) && self.records.is_vouched_on_disk(info.block))
            || (self.env.cluster.governs(info.block.slot) && !self.env.rules_out(info))
    }

    /// Has the blocks restored that were set aside and that the epochs now allow, once those are on disk.
    pub(super) fn restore_allowed_blocks(&mut self) {
        let allowed = self.forks.set_aside.values().filter(|info| self.is_restorable(info));
        self.records.add_restored(Vec::from_iter(allowed.map(|info| info.block)));
    }

    /// Restores the blocks that were set aside, and that are next on the way to a named root.
    pub(super) fn restore_final_blocks(&mut self) {
        let is_aside = |block: &BlockRef| self.forks.set_aside.contains_key(block);
        let blocks = Vec::from_iter(self.finality.trail.window().filter(is_aside));
        // This must not wait for a disk fault to end, since it may take these blocks to free the disk.
        if !blocks.is_empty() && !self.write_queue.is_backing_off(self.env.now) {
            self.records.vouch(&self.forks, blocks.iter().copied());
            self.records.add_restored(blocks);
            self.records.write_next(&mut self.out);
        }
    }

    /// Tells the client of the blocks that the store no longer marks as set aside. One that has been ruled
    /// out again meanwhile is marked again, before any other epoch is written.
    pub(super) fn restored(&mut self, blocks: Vec<BlockRef>) {
        for block in &blocks {
            let Some(&info) = self.forks.set_aside.get(block) else { continue };
            if self.is_restorable(&info) && !self.records.is_voiding(*block) {
                self.completed(info);
            } else if !self.records.is_voiding(*block) {
                self.records.add_voided([Dropped::SetAside(*block)]);
            }
        }
        self.records.handle_write_result(&mut self.out, Write::Restore(blocks), Ok(()));
    }
}

/// Whether the epoch that begins at `first` governs the slot of `rooted`, and has someone else lead
/// it. Even if the epoch leaves the leaders to the client, it rules out every key that has no
/// stake.
fn contradicts(cluster: &Cluster, first: Slot, rooted: BlockInfo) -> bool {
    let (slot, signer) = (rooted.block.slot, rooted.signer);
    let is_governed = cluster.epoch(slot).spec().first_slot == first && cluster.governs(slot);
    // A leader that the client has named is no part of the epoch, and may be the client's mistake.
    let is_fixed =
        !cluster.schedule().is_opened_by_client() || cluster.listed_leader(slot).is_some();
    let may_lead = match cluster.signer(slot).filter(|_| is_fixed) {
        Some(&leader) => leader == signer,
        None => cluster.staked_index(slot, &signer).is_some(),
    };
    is_governed && !may_lead
}
