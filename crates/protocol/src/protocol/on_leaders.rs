//! The calls that say who leads a slot: adding an epoch, and opening a slot (S1, S2).
//!
//! Neither changes a leader that was known. But the client may have had a block fetched by its id before
//! that. Every header names its signer, so a block that somebody else signed is then found and *voided* (I8).

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use kestrel_broadcast::fetch::Trust;
use kestrel_ledger::io::storage::Dropped;
use kestrel_link::cluster::epoch::EpochSpec;
use kestrel_link::cluster::opening::OpenError;
use kestrel_link::cluster::{BadCluster, Cluster};
use kestrel_link::time::Time;
use kestrel_shred::{BlockInfo, Lane, PublicKey, Slot};

use crate::protocol::Protocol;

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
        if spec.first_slot < self.link.env.cluster.kept_from() {
            return Ok(());
        }
        let cluster = self.link.env.cluster.with_epoch(spec.clone())?;
        // The call may be a repeat from before an extension.
        let spec = cluster.epoch_of_slot(spec.first_slot).spec().clone();
        if !self.records.has_room_for(&spec) {
            return Err(BadCluster::TooManyWaiting);
        }
        match self.link.env.cluster.gained_by(&spec) {
            None => self.records.add_epoch(spec),
            Some(gained) => {
                self.check_final_blocks(&cluster, *gained.start(), stored)?;
                self.broadcast.enter_epoch(&mut self.link, cluster, gained.clone());
                self.enter_epoch(spec, gained);
            }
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
        self.following.upstreams.reception.forget(self.link.env.now, |slot| gained.contains(&slot));
        self.void_usurpers(gained.clone());
        self.records.add_epoch(spec);
        self.update_readiness();
        self.broadcast.release_waiting(&mut self.link, gained);
        self.take_outputs();
    }

    /// Forgets the epochs that are far behind the durable root, and then the keys that only those listed (D9).
    pub(super) fn forget_old_epochs(&mut self) {
        if let Some(root) = self.root()
            && let Some(first) = self.broadcast.forget_old_epochs(&mut self.link, root.slot)
        {
            self.records.forget_epochs_before(first);
        }
    }

    /// Starts `slot` at this node, and names its leader. Repeating a call changes nothing, and nor does
    /// opening a slot whose epoch has been forgotten.
    pub fn open_slot(&mut self, now: Time, slot: Slot, leader: PublicKey) -> Result<(), OpenError> {
        self.open_old_slot(now, slot, leader, None)
    }

    /// Whether an opening of `slot` needs the store, because the protocol remembers only the end of the rooted chain.
    pub fn is_old_slot(&self, slot: Slot) -> bool {
        self.link.env.schedule().is_opened_by_client()
            && !self.link.env.cluster.has_forgotten(slot)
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
        let cluster = &self.link.env.cluster;
        let known = cluster.signer(slot).copied();
        let rooted = stored
            .or_else(|| self.final_blocks_from(cluster.lanes().lane_of(slot), slot).next())
            .filter(|it| it.block.slot == slot);
        cluster.check_opening(slot, leader)?;
        if cluster.has_forgotten(slot) {
            return Ok(());
        } else if let Some(info) = rooted.filter(|info| info.signer != leader) {
            return Err(OpenError::OtherSigner { slot, signer: info.signer });
        }
        let is_new = self.broadcast.open_slot(&mut self.link, slot, leader)?;
        if known.is_none() {
            self.void_usurpers(slot..=slot);
        }
        if is_new {
            self.deadlines.note_opened(&self.link.env, &mut self.out, &self.forks, slot, stored);
            self.note_leader(slot);
        }
        self.update_readiness();
        self.broadcast.release_waiting(&mut self.link, slot..=slot);
        self.take_outputs();
        Ok(())
    }

    /// Voids whatever the node has of these slots that is ruled out. A named root outweighs an opening,
    /// but no epoch.
    pub(super) fn void_usurpers(&mut self, slots: RangeInclusive<Slot>) {
        let (env, assembly) = (&self.link.env, &self.broadcast.ingest.assembly);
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

        self.broadcast.forget_slots(|slot| emptied.contains(&slot));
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
            self.broadcast.lose(block);
            if !self.records.is_voiding(block) {
                self.records.add_voided([Dropped::Voided(block)]);
            }
        }
        self.forks.void(&Vec::from_iter(blocks.iter().map(|info| info.block)));
        blocks.iter().for_each(|info| self.finality[info.block.slot].trail.retrace());
        self.want_lacking_parents();
    }
}
