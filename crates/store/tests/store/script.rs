//! A random run of every kind of write, and the check of a store against the model.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use kestrel_protocol::{Dropped, Instructions, Recovered, StoreReader, Write};
use kestrel_shred::{BlockRef, Lanes, Slot};
use kestrel_store::Error;
use kestrel_testkit::ModelStore;

use crate::blocks::{Block, SET, SYNC, apply, chain, epoch, note, prove, root, witness};
use crate::folders::Frail;

pub struct Script {
    /// Applying a batch three times has the same effect as applying it twice.
    pub batches: Vec<Vec<Write>>,
    pub blocks: BTreeMap<BlockRef, Block>,
    /// The next slot that has nothing yet.
    slot: u64,
    lanes: Lanes,
}

impl Script {
    /// With an odd seed the node joins late, and fills in its chain.
    pub fn new(seed: u64, batches: usize) -> Self {
        Self::with_lanes(seed, batches, 1)
    }

    pub fn with_lanes(seed: u64, batches: usize, lanes: u64) -> Self {
        Self::drawn_by(seed, batches, lanes, Self::draw)
    }

    /// The same with a longer chain, which is forgotten again and again.
    pub fn forgetting(seed: u64, batches: usize, lanes: u64) -> Self {
        Self::drawn_by(seed, batches, lanes, |script, random, model| match random.u8(..8) {
            0 => vec![Write::Forget(Slot(script.slot.saturating_sub(random.u64(..12))))],
            1 | 2 => {
                script.slot += 1;
                let tip = model.cut()[script.slot as usize % script.lanes.count()];
                let len = random.choice([100, 20_000, 2 * SET + 7]).unwrap();
                let block = Block::new(script.slot, tip.map(|it| &script.blocks[&it]), len);
                let proof = random.bool().then(|| prove(script.slot));
                [script.add(block.clone()), vec![root([&block])], Vec::from_iter(proof)].concat()
            }
            _ => script.draw(random, model),
        })
    }

    fn drawn_by(
        seed: u64,
        batches: usize,
        lanes: u64,
        draw: fn(&mut Self, &mut fastrand::Rng, &ModelStore) -> Vec<Write>,
    ) -> Self {
        let (slot, lanes) = (8 * lanes, Lanes::new(lanes).unwrap());
        let (mut random, mut model) =
            (fastrand::Rng::with_seed(seed), ModelStore::with_lanes(lanes));
        let early =
            chain((0..8 * (seed % 2)).map(|slot| lanes.first_place(Slot(slot)).0), None, 5000);
        let blocks = early.iter().map(|block| (block.info.block, block.clone())).collect();
        let mut script = Self { batches: Vec::new(), blocks, slot, lanes };
        if let [.., parent, start] = &early[..] {
            script.batches = vec![
                [parent.writes(), start.writes()].concat(),
                vec![Write::Start(vec![start.info.block]), Write::Extend(parent.info.block)],
            ];
            model = after(&model, &script.batches.concat());
        }
        while script.batches.len() < batches {
            let mut batch = Vec::new();
            for _ in 0..random.usize(1..5) {
                let writes = draw(&mut script, &mut random, &model);
                model = after(&model, &writes);
                batch.extend(writes);
            }
            // A block's first sets often come in an earlier batch than its end.
            let sets = batch.iter().take_while(|write| matches!(write, Write::Set(_))).count();
            let rest = batch.split_off(random.usize(..=sets));
            script.batches.extend([batch, rest].into_iter().filter(|it| !it.is_empty()));
        }
        script
    }

    fn draw(&mut self, random: &mut fastrand::Rng, model: &ModelStore) -> Vec<Write> {
        let cut = model.cut();
        let tip_for = |slot: u64| cut[slot as usize % cut.len()];
        let Recovered { mut starts, blocks: forks, led, .. } = model.recovered();
        let (tip, start) = (model.root(), starts.pop());
        let fork = random.choice(&forks).map(|info| self.blocks[&info.block].clone());
        let len = random.choice([0, 100, 5000, 20_000, SET, 2 * SET + 7, 9 * SET]).unwrap();
        self.slot += 1;
        let slot = self.slot;
        match (random.u8(..16), fork) {
            (0..3, Some(fork)) => {
                let parent =
                    |block: &&Block| forks.iter().find(|it| Some(it.block) == block.info.parent);
                let path =
                    std::iter::successors(Some(&fork), |it| Some(&self.blocks[&parent(it)?.block]));
                let path = Vec::from_iter(path);
                match path[path.len() - 1].info.parent == tip_for(fork.info.block.slot.0) {
                    true => vec![root(path.into_iter().rev())],
                    false => vec![Write::Drop(vec![Dropped::Pruned(fork.info.block)])],
                }
            }
            (3, Some(fork)) => vec![Write::Drop(vec![Dropped::Voided(fork.info.block)])],
            (4, Some(fork)) => {
                let bytes = [&fork.bytes[..], &slot.to_le_bytes()].concat();
                let parent = fork.info.parent.map(|parent| &self.blocks[&parent]);
                self.add(Block::of(fork.info.block.slot.0, parent, bytes))
            }
            (5, _) => {
                let unfinished = Block::new(slot, None, len);
                let ending = vec![witness(&unfinished.sets[0]), SYNC, Write::Discard(Slot(slot))];
                [unfinished.set_writes(), ending].concat()
            }
            (6, _) if led.ranges().len() < 25 => vec![Write::Lead(Slot(slot))],
            (7, _) => {
                let (signing_floor, fill_from) = (Some(Slot(slot)), Some(Slot(slot)));
                vec![Write::Instructions(Instructions {
                    signing_floor,
                    fill_from,
                    ..<_>::default()
                })]
            }
            (8, _) => vec![Write::Epoch(epoch(slot)), Write::ForgetEpochs(Slot(slot / 2))],
            (9, _) => vec![prove(slot), note(slot)],
            (10, _) if tip.is_some() => {
                let block = start.and_then(|start| start.parent).or(random.choice(model.chain()));
                self.blocks[&block.unwrap()].writes()
            }
            (_, fork) => {
                let fork = fork
                    .filter(|it| self.lanes.allows_parent(Slot(slot), Some(it.info.block.slot)));
                let parent = fork
                    .filter(|_| random.bool())
                    .or(tip_for(slot).map(|it| self.blocks[&it].clone()));
                self.add(Block::new(slot, parent.as_ref(), len))
            }
        }
    }

    fn add(&mut self, block: Block) -> Vec<Write> {
        let writes = block.set_writes().into_iter().chain(block.sets.iter().map(witness));
        let writes = writes.chain([block.claim()]).collect();
        self.blocks.insert(block.info.block, block);
        writes
    }

    /// A batch as the protocol repeats it after a fault, with all the sets of its blocks.
    pub fn repeated(&self, batch: &[Write]) -> Vec<Write> {
        let whole = |write: &Write| match write {
            Write::Block(info, ..) => self.blocks[&info.block].writes(),
            write => vec![write.clone()],
        };
        batch.iter().chain(batch).flat_map(whole).collect()
    }

    /// An empty store for the script, and its model.
    pub fn begin(&self) -> (Frail, ModelStore) {
        (Frail::with_lanes(self.lanes), ModelStore::with_lanes(self.lanes))
    }

    /// A store that has taken the whole script, and its model.
    pub fn run(&self) -> (Frail, ModelStore) {
        let (mut frail, model) = self.begin();
        self.batches.iter().for_each(|batch| apply(&mut frail.store, batch));
        (frail, after(&model, &self.batches.concat()))
    }

    /// Writes the blocks that the scrub finds damaged again. Returns how many there were.
    pub fn mend(&self, frail: &mut Frail) -> usize {
        frail.scrub();
        let damaged = frail.store.reader().take_damaged();
        for block in &damaged {
            assert!(matches!(frail.store.reader().read_block(*block), Err(Error::Damaged(_))));
            apply(&mut frail.store, &self.blocks[block].writes());
        }
        damaged.len()
    }

    /// Checks that a store which has just been opened has exactly what the model has.
    #[track_caller]
    pub fn check(&self, frail: &Frail, model: &ModelStore) {
        // A store need not forget the witnesses of a rooted block.
        let without = |it: &Recovered| Recovered { witnessed: Vec::new(), ..it.clone() };
        assert_eq!(without(&frail.recovered), without(&model.recovered()));
        self.check_between(frail, model, &[], &[]);
    }

    /// Checks a store that has just been opened. It was like `before`, and was then given `batch`, of
    /// which it confirmed these writes. It must have what it confirmed, and nothing that it was not given.
    #[track_caller]
    pub fn check_between(
        &self,
        frail: &Frail,
        before: &ModelStore,
        batch: &[Write],
        confirmed: &[bool],
    ) {
        let taken = batch.iter().zip(confirmed).filter(|it| *it.1).map(|it| it.0.clone());
        let mut least = after(before, &Vec::from_iter(taken));
        let (mut reader, found) = (frail.store.reader(), &frail.recovered);
        // What the store says that it has forgotten must have been asked for. It must lack just that.
        let asked = after(before, batch);
        let lane = |slot: Slot| usize::from(self.lanes.lane_of(slot).0);
        let is_gone = |slot: Slot| found.kept_from.get(lane(slot)).is_some_and(|&it| slot < it);
        for slot in (0..=self.slot).map(Slot) {
            let all = [least.has_forgotten(slot), is_gone(slot), asked.has_forgotten(slot)];
            assert!(all.is_sorted(), "slot {slot} is forgotten: {all:?}");
        }
        let keeping = batch.iter().filter(|it| !matches!(it, Write::Forget(_)));
        let mut most = after(before, &Vec::from_iter(keeping.cloned()));
        let kept =
            |chain: Vec<BlockRef>| chain.into_iter().filter(|it| !is_gone(it.slot)).collect();
        let all = [least.recovered(), found.clone(), most.recovered()];

        let chain = Vec::from_iter(reader.walk_chain(Slot(0)).map(|info| info.unwrap().block));
        assert_eq!(found.root().as_ref(), chain.last());
        assert_between([kept(least.chain()), chain.clone(), kept(most.chain())]);
        for (&id, block) in &self.blocks {
            let times =
                chain.iter().chain(found.blocks.iter().map(|it| &it.block)).filter(|it| **it == id);
            let is_dropped =
                |it: &Write| matches!(it, Write::Drop(all) if all[0].block() == Some(id));
            match (reader.read_block(id), times.count()) {
                (Err(Error::Forgotten { start, .. }), 0) if is_gone(id.slot) => {
                    assert_eq!(chain.iter().find(|it| lane(it.slot) == lane(id.slot)), Some(&start))
                }
                (Err(Error::NotHeld(_)), 0) if is_gone(id.slot) => {
                    assert!(!before.is_rooted(id), "{id} is denied")
                }
                (Ok(bytes), 1) if !is_gone(id.slot) => {
                    let is_allowed = least.holds(id) || batch.contains(&block.claim());
                    assert!(is_allowed && bytes == block.bytes, "{id} is wrong");
                }
                (Err(Error::NotHeld(_)), 0) => {
                    assert!(!least.holds(id) || batch.iter().any(is_dropped), "{id} is lost");
                    let is_listed = found.dropped.iter().any(|it| it.block() == Some(id));
                    assert!(is_listed || !before.holds(id), "{id} has gone without a word");
                }
                (read, times) => panic!("{id} is listed {times} times: {:?}", read.err()),
            }
        }
        assert_between(all.each_ref().map(|it| it.proofs.clone()));
        assert_between(
            all.each_ref().map(|it| it.led.ranges().iter().map(|it| *it.end()).collect()),
        );
        assert!(all.iter().is_sorted_by_key(|it| it.instructions.signing_floor));
        assert!(all.iter().is_sorted_by_key(|it| it.epochs_kept_from));
        for spec in all[0].epochs.iter().filter(|spec| spec.first_slot >= found.epochs_kept_from) {
            assert!(found.epochs.contains(spec), "the epoch of slot {} is lost", spec.first_slot);
        }
        for &(slot, signer) in &found.proofs {
            assert_eq!(reader.proof_against(slot, signer), most.proof_against(slot, signer));
        }
        // A witness is confirmed by a later block or sync, unless a write has failed between the two.
        let flawless = &batch[..confirmed.iter().take_while(|&&it| it).count()];
        let synced = flawless.iter().rposition(|it| matches!(it, Write::Block(..) | Write::Sync));
        let mut before = after(before, &flawless[..synced.unwrap_or(0)]);
        for slot in (0..=self.slot).map(Slot) {
            let rooted = chain.iter().find(|block| block.slot == slot);
            if is_gone(slot) {
                assert_eq!(reader.witnesses(slot), []);
                let leader = before.rooted_signer(slot).unwrap().or(before.noted_leader(slot));
                let is_owed = before.proof(slot).is_some() && leader.is_some();
                assert!(!is_owed || reader.noted_leader(slot) == leader, "the leader of {slot}");
                continue;
            } else if rooted.is_none() {
                let allowed = [least.noted_leader(slot), most.noted_leader(slot)];
                assert!(allowed.contains(&reader.noted_leader(slot)), "the note of {slot}");
            }
            let held = reader.witnesses(slot);
            let mut lost = before.witnesses(slot).into_iter().filter(|it| !held.contains(it));
            let covered = rooted.map_or(&[][..], |block| &self.blocks[block].sets);
            assert!(
                lost.all(|it| covered.iter().any(|set| set.header().id() == it.header().id())),
                "a witness of {slot} is lost"
            );
        }
    }
}

/// The model, once it has taken those of these writes that it can.
pub fn after(model: &ModelStore, writes: &[Write]) -> ModelStore {
    let mut model = model.clone();
    writes.iter().for_each(|write| _ = model.apply(write.clone()));
    model
}

#[track_caller]
fn assert_between<T: Ord + Debug>(lists: [Vec<T>; 3]) {
    let [least, found, most] = lists.map(BTreeSet::from_iter);
    assert!(least.is_subset(&found), "lost: {:?}", Vec::from_iter(least.difference(&found)));
    assert!(found.is_subset(&most), "made up: {:?}", Vec::from_iter(found.difference(&most)));
}
