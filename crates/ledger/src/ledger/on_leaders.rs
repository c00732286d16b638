//! The calls that say who leads a slot: adding an epoch, and opening a slot (S1, S2).
//!
//! Neither changes a leader that was known. But the client may have had a block fetched by its id before
//! that. Every header names its signer, so a block that somebody else signed is then found and *voided* (I8).

use std::ops::RangeInclusive;

use kestrel_broadcast::Broadcast;
use kestrel_link::Link;
use kestrel_link::cluster::epoch::EpochSpec;
use kestrel_link::cluster::opening::OpenError;
use kestrel_link::cluster::{BadCluster, Cluster};
use kestrel_shred::{BlockInfo, Lane, PublicKey, Slot};

use crate::equivocation::versions::Noting;
use crate::io::storage::Dropped;
use crate::ledger::Ledger;

impl Ledger {
    /// Puts a validator set in force unless the rooted chain contradicts it, and returns the places that it has
    /// gained. `compared` has, for each lane, the stretch of the store's chain in which the epoch rules out no block.
    pub fn add_old_epoch(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        spec: EpochSpec,
        compared: &[Option<RangeInclusive<Slot>>],
    ) -> Result<Option<RangeInclusive<Slot>>, BadCluster> {
        if spec.first_slot < link.env.cluster.kept_from() {
            return Ok(None);
        }
        let cluster = link.env.cluster.with_epoch(spec.clone())?;
        // The call may be a repeat from before an extension.
        let spec = cluster.epoch_of_slot(spec.first_slot).spec().clone();
        if !self.records.has_room_for(&spec) {
            return Err(BadCluster::TooManyWaiting);
        }
        let gained = link.env.cluster.gained_by(&spec);
        match gained.clone() {
            None => self.records.add_epoch(spec),
            Some(gained) => {
                self.check_final_blocks(&cluster, &gained, compared)?;
                broadcast.enter_epoch(link, cluster, gained.clone());
                self.enter_epoch(link, broadcast, spec, gained);
            }
        }
        self.records.write_next(&mut self.out);
        Ok(gained)
    }

    /// Whether the epoch that `add_epoch` left with these slots is still on its way to the disk.
    pub fn is_saving_epoch(&self, slots: RangeInclusive<Slot>) -> bool {
        self.records.is_saving_epoch(&slots)
    }

    /// Fails if `cluster` rules out a block in these places that is rooted or about to be, or if one has left memory
    /// without being `compared`.
    fn check_final_blocks(
        &self,
        cluster: &Cluster,
        places: &RangeInclusive<Slot>,
        compared: &[Option<RangeInclusive<Slot>>],
    ) -> Result<(), BadCluster> {
        let (lanes, first, last) = (cluster.lanes(), *places.start(), *places.end());
        for (number, forks) in self.forks.values().enumerate() {
            let from = first.max(forks.start_slot());
            let rest = match compared.get(number) {
                Some(Some(done)) if done.contains(&from) => done.end().0.checked_add(1).map(Slot),
                _ => Some(from),
            };
            if rest.is_some_and(|slot| slot <= last && forks.is_long_final(slot)) {
                return Err(BadCluster::EpochUnchecked(first));
            }
        }
        let mut blocks = lanes.iter().flat_map(|lane| self.final_blocks_from(lane, first));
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
    fn enter_epoch(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        spec: EpochSpec,
        gained: RangeInclusive<Slot>,
    ) {
        self.deadlines.follow_slot_times(&link.env, &mut self.out, &self.forks);
        self.void_usurpers(link, broadcast, gained.clone());
        self.records.add_epoch(spec);
        self.update_readiness(link);
        broadcast.release_waiting(link, gained);
    }

    /// Forgets the epochs that are far behind the durable root, and then the keys that only those listed (D9).
    pub(super) fn forget_old_epochs(&mut self, link: &mut Link, broadcast: &mut Broadcast) {
        if let Some(root) = self.root()
            && self.versions.noting == Noting::Done
            && let Some(first) = broadcast.forget_old_epochs(link, root.slot)
        {
            self.records.forget_epochs_before(first);
        }
    }

    /// Whether an opening of `slot` needs the store, because the protocol remembers only the end of the rooted chain.
    pub fn is_old_slot(&self, link: &Link, slot: Slot) -> bool {
        link.env.schedule().is_opened_by_client() && self.forks.is_long_final(slot)
    }

    /// Opens a slot that may be old.
    pub fn open_old_slot(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        slot: Slot,
        leader: PublicKey,
        stored: Option<BlockInfo>,
    ) -> Result<(), OpenError> {
        let cluster = &link.env.cluster;
        let known = cluster.signer(slot).copied();
        let rooted = stored
            .or_else(|| self.final_blocks_from(cluster.lanes().lane_of(slot), slot).next())
            .filter(|it| it.block.slot == slot);
        cluster.check_opening(slot, leader)?;
        if let Some(info) = rooted.filter(|info| info.signer != leader) {
            return Err(OpenError::OtherSigner { slot, signer: info.signer });
        } else if cluster.has_forgotten(slot) {
            // The opening is not kept, but the rooted chain gives the verdict without the epoch.
            if self.forks.is_final(slot) {
                self.deadlines.note_opened(&link.env, &mut self.out, &self.forks, slot, stored);
            }
            return Ok(());
        }
        let is_new = broadcast.open_slot(link, slot, leader)?;
        if known.is_none() {
            self.void_usurpers(link, broadcast, slot..=slot);
        }
        if is_new {
            self.deadlines.note_opened(&link.env, &mut self.out, &self.forks, slot, stored);
            self.note_leader(link, slot);
        }
        self.update_readiness(link);
        broadcast.release_waiting(link, slot..=slot);
        Ok(())
    }

    /// Voids whatever the node has of these slots that is ruled out. A named root outweighs an opening,
    /// but no epoch.
    pub(super) fn void_usurpers(
        &mut self,
        link: &Link,
        broadcast: &mut Broadcast,
        slots: RangeInclusive<Slot>,
    ) {
        let (env, assembly) = (&link.env, &broadcast.ingest.assembly);
        // A block on its way to the disk must be gone before the epoch is there, or a restart would find it.
        let coming = assembly.blocks_being_written(.., |block| {
            slots.contains(&block.slot) && self.forks.lacks(block)
        });
        let all = coming.chain(self.forks.in_slots(slots.clone()));
        let mut blocks = Vec::from_iter(all.filter(|info| env.rules_out(info)));
        if !blocks.is_empty() {
            let covered = self.finality.covered(&self.forks);
            blocks.retain(|it| env.cluster.epoch_rules_out(it) || !covered.contains(&it.block));
        }
        let mut emptied = broadcast.ingest.usurped_slots(env, &slots);
        emptied.extend(blocks.iter().map(|it| it.block.slot));

        broadcast.forget_slots(|slot| emptied.contains(&slot));
        if !blocks.is_empty() {
            self.void_blocks(broadcast, &blocks);
        }
        for slot in emptied {
            if self.forks.versions(slot) == 0 && !self.forks.is_final(slot) {
                self.deadlines.unsettle(slot);
            }
        }
        self.judge_versions(link, broadcast, slots);
        self.records.write_next(&mut self.out);
    }

    fn void_blocks(&mut self, broadcast: &mut Broadcast, blocks: &[BlockInfo]) {
        for &BlockInfo { block, .. } in blocks {
            self.wants.remove(block);
            broadcast.lose(block);
            if !self.records.is_voiding(block) {
                self.records.add_voided([Dropped::Voided(block)]);
            }
        }
        self.forks.void(&Vec::from_iter(blocks.iter().map(|info| info.block)));
        blocks.iter().for_each(|info| self.finality[info.block.slot].trail.retrace());
        self.want_lacking_parents();
    }
}
