//! The calls that say who leads a slot: adding an epoch, and opening a slot (S1, S2).
//!
//! Neither changes a leader that was known. But the client may have had a block fetched by its id before
//! that. Every header names its signer, so a block that somebody else signed is then found and *voided* (I8).

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use kestrel_link::cluster::epoch::EpochSpec;
use kestrel_link::cluster::{BadCluster, Cluster};
use kestrel_link::time::Time;
use kestrel_shred::{BlockInfo, Lane, PublicKey, Slot};

use crate::protocol::Protocol;
use kestrel_broadcast::fetch::Trust;
use kestrel_ledger::io::errors::OpenError;
use kestrel_ledger::io::storage::Dropped;

impl Protocol {
    /// Puts a validator set in force or extends a known one, unless the rooted chain contradicts it.
    ///
    /// [`Event::Voided`](crate::Event::Voided) names each block that was taken by its id, and that the epoch
    /// rules out. After those, [`Event::EpochAdded`](crate::Event::EpochAdded) says that the epoch is on disk.
    ///
    /// An epoch that begins before [`Cluster::kept_from`] changes nothing, and causes no event.
    pub fn add_epoch(&mut self, now: Time, spec: EpochSpec) -> Result<(), BadCluster> {
        self.add_old_epoch(now, spec, None)
    }

    /// The same, for an epoch that was refused with [`BadCluster::EpochUnchecked`], because the
    /// protocol remembers only the end of the rooted chain. `stored` is the first block of the
    /// store's chain that is in the slot which that refusal names, or later.
    pub fn add_old_epoch(
        &mut self,
        now: Time,
        spec: EpochSpec,
        stored: Option<BlockInfo>,
    ) -> Result<(), BadCluster> {
        self.advance_to(now);
        if spec.first_slot < self.env.cluster.kept_from() {
            return Ok(());
        }
        let cluster = self.env.cluster.with_epoch(spec.clone())?;
        // The call may be a repeat from before an extension.
        let spec = cluster.epoch_of_slot(spec.first_slot).spec().clone();
        if !self.records.has_room_for(&spec) {
            return Err(BadCluster::TooManyWaiting);
        }
        let known = self.env.cluster.epoch_of_slot(spec.first_slot).spec();
        let is_extended = known.first_slot == spec.first_slot;
        let first = if is_extended { known.last_slot.next() } else { spec.first_slot };
        let gained = first..=spec.last_slot;
        if gained.is_empty() {
            self.records.add_epoch(spec);
        } else {
            let gained = self.env.lanes().places(gained);
            self.check_final_blocks(&cluster, *gained.start(), stored)?;
            self.adopt_cluster(Arc::new(cluster));
            self.enter_epoch(spec, gained);
        }
        self.records.write_next(&mut self.out);
        Ok(())
    }

    /// Whether the epoch that [`add_epoch`](Self::add_epoch) left with these slots is still on its way to the disk.
    pub fn is_saving_epoch(&self, slots: RangeInclusive<Slot>) -> bool {
        self.records.is_saving_epoch(&slots)
    }

    /// Fails if `cluster` rules out a block from slot `first` on that is rooted or about to be. Of those
    /// that have left memory, only the first is compared.
    fn check_final_blocks(
        &self,
        cluster: &Cluster,
        first: Slot,
        stored: Option<BlockInfo>,
    ) -> Result<(), BadCluster> {
        if stored.is_none() && self.forks.values().any(|lane| lane.is_long_final(first)) {
            return Err(BadCluster::EpochUnchecked(first));
        }
        let lanes = cluster.lanes();
        let last = lanes.last_place(cluster.epoch(first).spec().last_slot);
        let remembered = lanes.iter().flat_map(|lane| self.final_blocks_from(lane, first));
        let mut blocks = stored.into_iter().chain(remembered);
        let wrong = blocks.find(|it| it.block.slot <= last && cluster.epoch_rules_out(it));
        wrong.map_or(Ok(()), |info| Err(BadCluster::EpochTooLate(lanes.slot_of(info.block.slot))))
    }

    /// The remembered blocks from `slot` on that are rooted or about to be, oldest first.
    fn final_blocks_from(&self, lane: Lane, slot: Slot) -> impl Iterator<Item = BlockInfo> {
        let forks = &self.forks[lane];
        let promised = self.finality[lane].promised(forks).into_iter();
        let ancestry = promised.flat_map(|it| forks.ancestry(it)).take_while(|it| it.slot >= slot);
        let newest_first = Vec::from_iter(ancestry.filter_map(|block| forks.info(block)));
        forks.rooted_from(slot).chain(newest_first.into_iter().rev())
    }

    /// Follows an epoch that has just `gained` these slots, and has it saved.
    fn enter_epoch(&mut self, spec: EpochSpec, gained: RangeInclusive<Slot>) {
        self.forget_waves(|slot| gained.contains(&slot));
        self.feedback.probing.reschedule(&self.env);
        self.void_usurpers(gained);
        self.records.add_epoch(spec);
        self.fetcher.schedule_round(self.env.now);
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
            let first_place = self.env.lanes().first_place(needed_from);
            self.forget_waves(|slot| slot < first_place);
            self.leader.forget_before(&self.env, &mut self.out, first_place);
            self.pass_on_notices();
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
            && !self.env.cluster.has_forgotten(slot)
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
        let rooted = stored
            .or_else(|| self.final_blocks_from(cluster.lanes().lane_of(slot), slot).next())
            .filter(|it| it.block.slot == slot);
        if !self.env.schedule().is_opened_by_client() {
            return Err(OpenError::FixedClock);
        } else if cluster.has_forgotten(slot) {
            return Ok(());
        } else if slot == Slot(u64::MAX) || !cluster.governs(slot) {
            return Err(OpenError::NoEpoch(slot));
        } else if cluster.staked_index(slot, &leader).is_none() {
            return Err(OpenError::NotValidator { slot, leader });
        } else if let Some(leader) = known.filter(|&known| known != leader) {
            return Err(OpenError::OtherLeader { slot, leader });
        } else if let Some(lane) = cluster.other_lane_of(slot, &leader) {
            return Err(OpenError::TwoLanes { leader, lane });
        } else if let Some(info) = rooted.filter(|info| info.signer != leader) {
            return Err(OpenError::OtherSigner { slot, signer: info.signer });
        }
        let is_new = self.env.open(slot, leader);
        self.follow_running_epoch();
        if known.is_none() {
            self.void_usurpers(slot..=slot);
        }
        if is_new {
            self.deadlines.note_opened(&self.env, &mut self.out, &self.forks, slot, stored);
            self.env.expect_blocks();
            self.note_leader(slot);
        }
        self.fetcher.schedule_round(now);
        self.feedback.probing.note_slot(&self.env, slot);
        self.leader.wake(now);
        self.update_readiness();
        self.release_unopened(self.env.schedule().nearby(slot));
        Ok(())
    }

    /// Times an open slot from now, if its block has only now begun.
    pub(super) fn note_block_begun(&mut self, slot: Slot, is_own: bool) {
        let now = self.env.now;
        if self.env.note_block_begun(slot, is_own) {
            self.fetcher.schedule_round(now);
        }
    }

    /// Voids whatever the node has of these slots that is ruled out. A named root outweighs an opening,
    /// but no epoch.
    pub(super) fn void_usurpers(&mut self, slots: RangeInclusive<Slot>) {
        let (env, assembly) = (&self.env, &self.ingest.assembly);
        // A block on its way to the disk must be gone before the epoch is there, or a restart would find it.
        let coming = assembly
            .blocks_being_written(|block| slots.contains(&block.slot) && self.forks.lacks(block));
        let all = coming.chain(self.forks.in_slots(slots.clone()));
        let mut blocks = Vec::from_iter(all.filter(|info| env.rules_out(info)));
        if !blocks.is_empty() {
            let covered = self.finality.covered(&self.forks);
            blocks.retain(|it| env.cluster.epoch_rules_out(it) || !covered.contains(&it.block));
        }
        let is_usurped = |slot| {
            assembly.sets(slot).any(|set| {
                !Trust::Asked.admits(env, &set.header)
                    || !Trust::Asked.is_within_rule(env, &set.header)
            })
        };
        let unfinished = assembly.slots().filter(|&slot| slots.contains(&slot) && is_usurped(slot));
        let emptied = BTreeSet::from_iter(unfinished.chain(blocks.iter().map(|it| it.block.slot)));

        self.out.discard(self.ingest.assembly.forget(|slot| emptied.contains(&slot)));
        if !blocks.is_empty() {
            self.void_blocks(&blocks);
        }
        for slot in emptied {
            if self.forks.versions(slot) == 0 && !self.forks.is_final(slot) {
                self.deadlines.unsettle(slot);
            }
        }
        self.judge_versions(slots);
        self.records.write_next(&mut self.out);
    }

    fn void_blocks(&mut self, blocks: &[BlockInfo]) {
        for &BlockInfo { block, .. } in blocks {
            self.wants.remove(block);
            if !self.records.is_voiding(block) {
                self.records.add_voided([Dropped::Voided(block)]);
            }
        }
        self.forks.void(&Vec::from_iter(blocks.iter().map(|info| info.block)));
        blocks.iter().for_each(|info| self.finality[info.block.slot].trail.retrace());
        self.want_lacking_parents();
    }
}
