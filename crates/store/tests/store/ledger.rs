//! A run that uses every kind of write, and the check of a store against what it acknowledged.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_protocol::{Dropped, Instructions, Recovered, StoreReader, Write};
use kestrel_shred::{BlockRef, PublicKey, Slot};
use kestrel_store::{Error, Store};

use crate::blocks::{Block, SET, chain, epoch, proof, prune, root};

pub struct Script {
    pub batches: Vec<Vec<Write>>,
    blocks: BTreeMap<BlockRef, Block>,
}

impl Script {
    pub fn new() -> Self {
        let first = Block::new(0, None, 5000);
        let empty = Block::new(1, Some(&first), 0);
        let long = Block::new(2, Some(&empty), 5 * SET + 1);
        let [winner, twin] = [10, 20].map(|tail| Block::new(3, Some(&long), SET + tail));
        let unfinished = Block::of(3, Some(&empty), vec![1; 4 * SET]);
        let loser = Block::new(4, Some(&empty), 9000);
        let late = Block::new(2, Some(&first), 100);
        // These cross from one directory to the next, and fill a page of the chain.
        let many = chain(8180..8212, Some(&winner), 10);
        let tip = Block::new(9000, many.last(), 4096);

        let voided = Block::new(9001, Some(&tip), 10);
        let void = vec![Dropped::Voided(voided.info.block)];

        let batches = vec![
            vec![Write::Lead(Slot(0)), Write::Epoch(epoch(100))],
            [vec![note(0), note(4)], first.writes()].concat(),
            vec![Write::Instructions(instructions(2))],
            [empty.writes(), vec![root([&first])]].concat(),
            long.set_writes(),
            vec![long.claim()],
            [twin.writes(), loser.writes(), winner.writes(), vec![Write::Proof(proof(3))]].concat(),
            unfinished.set_writes(),
            vec![note(6), root([&empty]), Write::Lead(Slot(5)), root([&long, &winner])],
            vec![prune([&twin, &loser])],
            vec![Write::Discard(Slot(3))],
            vec![Write::Instructions(instructions(7)), Write::Lead(Slot(7))],
            long.writes(),
            late.writes(),
            many.iter().flat_map(Block::writes).collect(),
            vec![root(&many), Write::Epoch(epoch(9500))],
            [vec![prune([&late])], tip.writes()].concat(),
            [voided.writes(), vec![Write::Proof(proof(9001))]].concat(),
            vec![Write::Drop(void)],
            vec![Write::Epoch(epoch(9600)), Write::ForgetEpochs(Slot(9500))],
        ];
        let blocks =
            [first, empty, long, winner, twin, loser, late, tip, voided].into_iter().chain(many);
        Self { batches, blocks: blocks.map(|block| (block.info.block, block)).collect() }
    }
}

fn note_of(slot: Slot) -> Option<PublicKey> {
    Some(PublicKey([slot.0 as u8; 32]))
}

fn note(slot: u64) -> Write {
    Write::NoteLeader(Slot(slot), PublicKey([slot as u8; 32]))
}

/// Instructions whose every field is in this slot.
fn instructions(slot: u64) -> Instructions {
    let (slot, start) = (Some(Slot(slot)), Some(BlockRef::made_up(Slot(slot), 0)));
    Instructions {
        signing_floor: slot,
        start,
        fill_from: slot,
        file_digest: slot.map(|slot| slot.0),
    }
}

/// What some writes come to.
#[derive(Clone, Default)]
struct Effects {
    blocks: BTreeSet<BlockRef>,
    pruned: BTreeSet<BlockRef>,
    rooted: BTreeSet<BlockRef>,
    proofs: BTreeSet<Slot>,
    epochs: BTreeSet<Slot>,
    epochs_kept_from: Slot,
    led: BTreeSet<Slot>,
    noted: BTreeSet<Slot>,
    dropped: BTreeSet<Dropped>,
    /// The slot of the latest [`instructions`].
    instructed: Option<Slot>,
}

impl Effects {
    fn add(&mut self, write: &Write) {
        match write {
            Write::Set(_)
            | Write::Discard(_)
            | Write::Witness(_)
            | Write::Sync
            | Write::BulkSet(_)
            | Write::FinalSet(_)
            | Write::UseReserve(_)
            | Write::Trial(_) => {}
            Write::Block(info, _) => self.blocks.extend([info.block]),
            Write::Root(blocks) | Write::Start(blocks) => self.rooted.extend(blocks),
            Write::Extend(block) => self.rooted.extend([block]),
            Write::Drop(entries) => entries.iter().for_each(|&entry| self.drop(entry)),
            Write::Instructions(instructions) => self.instructed = instructions.signing_floor,
            Write::Proof(proof) => self.proofs.extend([proof.slot()]),
            Write::NoteLeader(slot, _) => self.noted.extend([slot]),
            Write::Lead(slot) => self.led.extend([slot]),
            Write::Epoch(spec) => self.epochs.extend([spec.first_slot]),
            Write::ForgetEpochs(slot) => self.epochs_kept_from = *slot,
        }
    }

    fn drop(&mut self, entry: Dropped) {
        self.dropped.insert(entry);
        match entry {
            Dropped::Pruned(block) | Dropped::Voided(block) => self.pruned.insert(block),
        };
    }
}

/// What a store was asked, and what it acknowledged. It may hold anything between the two.
#[derive(Clone, Default)]
pub struct Ledger {
    asked: Effects,
    acknowledged: Effects,
}

impl Ledger {
    pub fn ask(&mut self, writes: &[Write]) {
        for write in writes {
            self.asked.add(write);
            if let Write::Block(info, _) = write {
                self.acknowledged.pruned.remove(&info.block);
            }
        }
    }

    /// Applies writes, and says whether all succeeded.
    pub fn apply(&mut self, store: &mut Store, writes: &[Write]) -> bool {
        self.ask(writes);
        let results = store.apply(writes);
        assert_eq!(results.len(), writes.len());
        let succeeded = writes.iter().zip(&results).filter(|(_, result)| result.is_ok());
        succeeded.for_each(|(write, _)| self.acknowledged.add(write));
        results.iter().all(Result::is_ok)
    }

    /// Checks that nothing acknowledged is lost, and that nothing wrong is given.
    pub fn check(&self, script: &Script, store: &Store, recovered: &Recovered) {
        let Self { asked, acknowledged } = self;
        let reader = store.reader();
        let chain = reader.chain(.., usize::MAX).unwrap();
        assert_eq!(recovered.root, chain.last().map(|info| info.block));
        let rooted = BTreeSet::from_iter(chain.iter().map(|info| info.block));
        assert_between(&acknowledged.rooted, &rooted, &asked.rooted);

        let mut held = BTreeSet::new();
        for info in chain.iter().chain(&recovered.blocks) {
            assert!(held.insert(info.block), "{} is listed twice", info.block);
            assert_eq!(*info, script.blocks[&info.block].info);
        }
        let kept = &acknowledged.blocks - &asked.pruned;
        assert_between(&kept, &held, &(&asked.blocks - &acknowledged.pruned));
        for (id, block) in &script.blocks {
            match reader.read_block(*id) {
                Ok(bytes) => assert!(held.contains(id) && bytes == block.bytes, "{id} is wrong"),
                Err(Error::NotHeld(_)) => assert!(!held.contains(id), "{id} is listed, not held"),
                Err(error) => panic!("{error}"),
            }
        }

        let proven = BTreeSet::from_iter(recovered.proofs.iter().map(|&(slot, _)| slot));
        assert_between(&acknowledged.proofs, &proven, &asked.proofs);
        for (slot, signer) in &recovered.proofs {
            assert_eq!(*signer, proof(slot.0).signer());
            assert_eq!(reader.read_proof(*slot, *signer).unwrap(), Some(proof(slot.0)));
        }
        self.check_dropped(recovered, &held);
        let Instructions { signing_floor, start, fill_from, file_digest } = recovered.instructions;
        let digest = file_digest.map(Slot);
        let start = start.map(|start| start.slot);
        for slot in [signing_floor, start, fill_from, digest] {
            assert!((acknowledged.instructed..=asked.instructed).contains(&slot), "{slot:?}");
        }
        let epochs = recovered.epochs.iter().map(|spec| spec.first_slot).collect();
        let kept_from = recovered.epochs_kept_from;
        assert!((acknowledged.epochs_kept_from..=asked.epochs_kept_from).contains(&kept_from));
        let [least, most] =
            [acknowledged, asked].map(|it| it.epochs.range(kept_from..).copied().collect());
        assert_between(&least, &epochs, &most);
        assert!(recovered.epochs.iter().all(|spec| *spec == epoch(spec.first_slot.0)));
        let led = recovered.led.ranges().iter().flat_map(|range| range.start().0..=range.end().0);
        assert_between(&acknowledged.led, &led.map(Slot).collect(), &asked.led);

        let slots = (0..10).map(Slot).filter(|&slot| rooted.iter().all(|it| it.slot != slot));
        for slot in slots {
            let [least, most] =
                [acknowledged, asked].map(|it| note_of(slot).filter(|_| it.noted.contains(&slot)));
            assert!(
                [least, most].contains(&store.reader().noted_leader(slot)),
                "the note of {slot}"
            );
        }
    }

    /// Checks that whatever has gone is in the log, even if its drop was not acknowledged.
    fn check_dropped(&self, recovered: &Recovered, held: &BTreeSet<BlockRef>) {
        let (mut least, mut most) = (BTreeSet::new(), BTreeSet::new());
        for &entry in &self.asked.dropped {
            let (was_held, is_held) = match entry {
                Dropped::Pruned(block) | Dropped::Voided(block) => {
                    (self.acknowledged.blocks.contains(&block), held.contains(&block))
                }
            };
            let is_owed = was_held || self.acknowledged.dropped.contains(&entry);
            least.extend((!is_held && is_owed).then_some(entry));
            most.extend((!is_held).then_some(entry));
        }
        assert_between(&least, &recovered.dropped.iter().copied().collect(), &most);
    }
}

#[track_caller]
fn assert_between<T: Ord + std::fmt::Debug>(
    least: &BTreeSet<T>,
    found: &BTreeSet<T>,
    most: &BTreeSet<T>,
) {
    assert_eq!(least.difference(found).next(), None, "acknowledged, and lost");
    assert_eq!(found.difference(most).next(), None, "there, and should not be");
}
