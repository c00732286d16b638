//! One test of the contract of [`Write`] and [`StoreReader`], for every implementation of it.
//!
//! The real store and [`ModelStore`] both run [`check`], so that the model cannot drift from the
//! real one.

use std::collections::BTreeSet;

use kestrel_protocol::{
    BlockInfo, Dropped, EpochSpec, Instructions, KEPT_WITNESSES, Recovered, StoreReader, Validator,
    Write,
};
use kestrel_shred::{
    BlockRef, ClusterId, CodedSet, CodingRule, EquivocationProof, SecretKey, Set, Shredder, Slot,
    Witness,
};

use crate::ModelStore;

/// The cluster that a store under test must belong to.
pub const CLUSTER: ClusterId = ClusterId([7; 32]);

/// A store under test.
pub trait Subject {
    /// Applies one write, and returns whether it succeeded.
    fn write(&mut self, write: Write) -> bool;

    /// A reader of the store as it is now.
    fn reader(&mut self) -> &mut dyn StoreReader;

    /// Opens the store again, as a new process would.
    fn reopen(&mut self) -> Recovered;

    /// What was dropped and is replayed from this slot, unless it is held again.
    fn dropped_since(&self, root: Slot) -> Vec<Dropped>;
}

impl Subject for ModelStore {
    fn write(&mut self, write: Write) -> bool {
        self.apply(write).is_ok()
    }

    fn reader(&mut self) -> &mut dyn StoreReader {
        self
    }

    fn reopen(&mut self) -> Recovered {
        Self::reopen(self)
    }

    fn dropped_since(&self, root: Slot) -> Vec<Dropped> {
        Self::dropped_since(self, root)
    }
}

#[test]
fn the_model_keeps_the_contract() {
    check(ModelStore::default);
}

/// Checks each rule of the contract, each on an empty store that `new` makes.
pub fn check<S: Subject>(mut new: impl FnMut() -> S) {
    let rules: &[fn(&mut dyn Subject)] = &[
        a_set_is_readable_before_its_block_is_made,
        a_block_needs_all_its_sets,
        discarding_drops_only_unclaimed_sets,
        pruning_keeps_the_sets_that_another_version_shares,
        only_held_blocks_can_be_rooted,
        what_was_acknowledged_is_recovered,
        any_write_may_be_repeated,
        the_latest_instructions_replace_the_earlier,
        blocks_before_the_start_stay_held_until_they_are_adopted_or_pruned,
        a_rooted_block_is_never_dropped,
        what_was_dropped_is_listed_until_the_root_has_passed_both_it_and_its_time,
        what_is_held_again_is_not_listed_as_dropped,
        an_epoch_replaces_the_one_with_its_first_slot,
        only_the_latest_drops_are_remembered,
        the_proofs_of_a_slot_are_kept_by_their_signers,
        a_dropped_block_keeps_its_witnesses_and_leaves_no_others,
        a_witness_is_readable_at_once_and_no_header_replaces_a_shred,
        the_shred_that_a_block_carries_is_a_witness_unless_the_block_is_rooted,
        the_sets_of_a_rooted_block_keep_no_witnesses,
        a_slot_has_its_latest_note,
        every_witness_is_kept_and_the_latest_slots_are_listed,
    ];
    for rule in rules {
        let mut store = new();
        assert_eq!(store.reopen(), Recovered::default());
        rule(&mut store);
    }
}

fn a_set_is_readable_before_its_block_is_made(store: &mut dyn Subject) {
    let block = Block::new(3, None, b"end");
    assert_eq!(block.sets_held(store), [false, false]);
    apply(store, block.set_writes());
    assert_eq!(block.sets_held(store), [true, true]);
    assert!(!block.is_held(store));
    assert_eq!(store.reopen().blocks, []);
}

fn a_block_needs_all_its_sets(store: &mut dyn Subject) {
    let block = Block::new(3, None, b"end");
    apply(store, [Write::Set(block.sets[1].clone())]);
    assert!(!store.write(block.claim()));
    assert!(!block.is_held(store));
    assert_eq!(block.sets_held(store), [false, true], "a failed write changes nothing");
    apply(store, [Write::Set(block.sets[0].clone()), block.claim()]);
    assert!(block.is_held(store));
}

fn discarding_drops_only_unclaimed_sets(store: &mut dyn Subject) {
    let (whole, unfinished) = (Block::new(3, None, b"one"), Block::new(3, None, b"two"));
    let other_slot = Block::new(4, None, b"end");
    apply(store, [whole.writes(), unfinished.set_writes(), other_slot.set_writes()].concat());
    apply(store, [Write::Discard(Slot(3))]);
    assert!(whole.is_held(store));
    assert_eq!(unfinished.sets_held(store), [true, false]);
    assert_eq!(other_slot.sets_held(store), [true, true]);
}

fn pruning_keeps_the_sets_that_another_version_shares(store: &mut dyn Subject) {
    let (winner, loser) = (Block::new(3, None, b"one"), Block::new(3, None, b"two"));
    apply(store, [winner.writes(), loser.writes(), vec![loser.prune()]].concat());
    assert!(winner.is_held(store) && !loser.is_held(store));
    assert_eq!(loser.sets_held(store), [true, false]);
    assert_eq!(store.reopen().blocks, [winner.info]);
}

fn only_held_blocks_can_be_rooted(store: &mut dyn Subject) {
    let parent = Block::new(3, None, b"end");
    let child = Block::new(4, Some(parent.id()), b"end");
    apply(store, parent.writes());
    assert!(!store.write(Write::Root(vec![parent.id(), child.id()])));
    let recovered = store.reopen();
    assert_eq!((recovered.root(), recovered.blocks), (None, vec![parent.info]));
}

fn what_was_acknowledged_is_recovered(store: &mut dyn Subject) {
    let history = History::new();
    apply(store, history.writes());
    history.check(store);
}

fn any_write_may_be_repeated(store: &mut dyn Subject) {
    let history = History::new();
    apply(store, history.writes().into_iter().flat_map(|write| [write.clone(), write]));
    // This is how a damaged block is replaced. It must stay on the rooted chain.
    apply(store, history.rooted[0].writes());
    history.check(store);
}

fn the_latest_instructions_replace_the_earlier(store: &mut dyn Subject) {
    let latest = Instructions { signing_floor: Some(Slot(4)), ..Instructions::default() };
    apply(store, [History::new().instructions(), latest.clone()].map(Write::Instructions));
    apply(store, [Write::Lead(Slot(5))]);
    assert_eq!(store.reopen().instructions, latest);
}

fn blocks_before_the_start_stay_held_until_they_are_adopted_or_pruned(store: &mut dyn Subject) {
    let first = Block::new(1, None, b"end");
    let parent = Block::new(2, Some(first.id()), b"end");
    let [start, rival] = [b"one", b"two"].map(|end| Block::new(3, Some(parent.id()), end));
    apply(store, [&parent, &start, &rival].map(Block::writes).concat());
    assert!(!store.write(Write::Extend(parent.id())), "there is no chain to extend");
    apply(store, [Write::Start(vec![start.id()])]);
    apply(store, first.writes());
    assert!(!store.write(Write::Extend(first.id())), "it is not the start's parent");
    assert_eq!(store.reopen().starts, [start.info]);
    apply(store, [Write::Lead(Slot(5))]);
    assert_eq!(store.reopen().blocks, [first.info, parent.info, rival.info]);

    apply(store, [Write::Extend(parent.id()), Write::Extend(parent.id()), rival.prune()]);
    let recovered = store.reopen();
    assert_eq!((recovered.starts, recovered.blocks), (vec![parent.info], vec![first.info]));

    apply(store, [first.prune()]);
    assert!(!store.write(Write::Extend(first.id())), "it is not held");
    apply(store, first.writes());
    let recovered = store.reopen();
    assert_eq!((recovered.starts, recovered.blocks), (vec![], vec![]));
    assert_eq!(recovered.recently_rooted, [first.info, parent.info, start.info]);
    assert_eq!(recovered.dropped, [Dropped::Pruned(rival.id())]);
}

fn a_rooted_block_is_never_dropped(store: &mut dyn Subject) {
    let [rooted, rival] = [b"one", b"two"].map(|end| Block::new(3, None, end));
    apply(store, [rooted.writes(), rival.writes(), vec![Write::Root(vec![rooted.id()])]].concat());
    for entry in [Dropped::Pruned(rooted.id()), Dropped::Voided(rooted.id())] {
        assert!(!store.write(Write::Drop(vec![Dropped::Pruned(rival.id()), entry])));
    }
    assert!(rooted.is_held(store) && rival.is_held(store));
    assert_eq!(store.reopen().dropped, []);
}

fn what_was_dropped_is_listed_until_the_root_has_passed_both_it_and_its_time(
    store: &mut dyn Subject,
) {
    let [voided, root, pruned, absent] = [9, 3, 2, 1].map(|slot| Block::new(slot, None, b"end"));
    apply(store, [&voided, &root, &pruned].map(Block::writes).concat());
    let rootless = Dropped::Voided(BlockRef::made_up(Slot(1), 0));
    let early = vec![rootless, Dropped::Voided(voided.id())];
    let late = vec![Dropped::Pruned(pruned.id()), Dropped::Pruned(absent.id())];
    apply(store, [Write::Proof(proof(8)), Write::Drop(vec![rootless])]);
    apply(store, [Write::Root(vec![root.id()]), Write::Drop([&early[1..], &late].concat())]);
    let all = [early.clone(), late].concat();
    for _ in 0..2 {
        let listed = [0, 3, 4, 9, 10].map(|root| store.dropped_since(Slot(root)));
        assert_eq!(listed, [&all[..], &all, &early, &early, &early[..1]]);
        assert_eq!(store.reader().proof_against(Slot(8), key(1).public()), Some(proof(8)));
        assert!(!voided.is_held(store) && !pruned.is_held(store));
        let recovered = store.reopen();
        assert_eq!(
            (recovered.dropped, recovered.proofs),
            (all.clone(), vec![(Slot(8), key(1).public())])
        );
    }
}

fn what_is_held_again_is_not_listed_as_dropped(store: &mut dyn Subject) {
    let block = Block::new(3, None, b"end");
    let writes = [block.writes(), vec![Write::Proof(proof(3))]].concat();
    let drop = Write::Drop(vec![Dropped::Voided(block.id())]);
    apply(store, [writes.clone(), vec![drop], writes].concat());
    assert_eq!((store.dropped_since(Slot(0)), store.reopen().dropped), (vec![], vec![]));
    apply(store, [Write::Root(vec![block.id()])]);
    assert_eq!((store.dropped_since(Slot(0)), store.reopen().dropped), (vec![], vec![]));
}

fn an_epoch_replaces_the_one_with_its_first_slot(store: &mut dyn Subject) {
    let extended =
        [0, 20].map(|first| EpochSpec { last_slot: Slot(first + 15), ..epoch(first, 1) });
    apply(store, [epoch(20, 1), epoch(0, 1)].map(Write::Epoch));
    apply(store, extended.clone().map(Write::Epoch));
    let recovered = store.reopen();
    assert_eq!((recovered.epochs, recovered.lost_epochs), (extended.into(), vec![]));
}

fn only_the_latest_drops_are_remembered(store: &mut dyn Subject) {
    let slots = (0..Dropped::KEPT as u64 + 100).map(Slot);
    let entries = Vec::from_iter(slots.map(|slot| Dropped::Pruned(BlockRef::made_up(slot, 0))));
    for batch in entries.chunks(1000) {
        store.reopen();
        apply(store, [Write::Drop(batch.to_vec()), Write::Drop(batch.to_vec())]);
    }
    assert!(store.reopen().dropped == entries[100..]);
}

fn the_proofs_of_a_slot_are_kept_by_their_signers(store: &mut dyn Subject) {
    let [one, other] = [1, 2].map(|signer| key(signer).public());
    apply(store, [proof_by(1, 3), proof_by(2, 3)].map(Write::Proof));
    assert_eq!(store.reopen().proofs, [(Slot(3), one.min(other)), (Slot(3), one.max(other))]);
    assert_eq!(store.reader().proof_against(Slot(3), one), Some(proof_by(1, 3)));
    assert_eq!(store.reader().proof_against(Slot(3), other), Some(proof_by(2, 3)));
}

fn a_dropped_block_keeps_its_witnesses_and_leaves_no_others(store: &mut dyn Subject) {
    let [rooted, pruned, voided] = [b"a", b"b", b"c"].map(|end| Block::new(3, None, end));
    let witnesses = shreds_of(&pruned);
    apply(store, witnesses.clone().map(Write::Witness));
    apply(store, [rooted.writes(), pruned.writes(), voided.writes()].concat());
    assert_eq!(store.reader().rooted_signer(Slot(3)), Ok(None));
    let void = Write::Drop(vec![Dropped::Voided(voided.id())]);
    apply(store, [Write::Root(vec![rooted.id()]), pruned.prune(), void, Write::Discard(Slot(3))]);
    assert_eq!(store.reopen().witnessed, [Slot(3)]);
    // The first set is the rooted block's too, but may be all that the other version has a shred of.
    assert_eq!(witnesses_of(store, 3), witnesses);
    assert_eq!(store.reader().rooted_signer(Slot(3)), Ok(Some(key(1).public())));
}

fn shreds_of(block: &Block) -> [Witness; 2] {
    block.sets.each_ref().map(|set| Witness::Shred(CodedSet::encode(set).unwrap().shred(0).into()))
}

fn witnesses_of(store: &mut dyn Subject, slot: u64) -> Vec<Witness> {
    let mut witnesses = store.reader().witnesses(Slot(slot));
    witnesses.sort_by_key(|it| (it.header().number, it.header().id(), it.shred().is_none()));
    witnesses.dedup_by_key(|it| it.header().id());
    witnesses
}

fn a_witness_is_readable_at_once_and_no_header_replaces_a_shred(store: &mut dyn Subject) {
    let [first, last] = shreds_of(&Block::new(3, None, b"end"));
    let [first_header, last_header] = [&first, &last].map(|it| Witness::Header(*it.header()));
    let witnesses = [&first_header, &first, &first_header, &last_header];
    apply(store, witnesses.map(|it| Write::Witness(it.clone())));
    let kept = [first, last_header];
    assert_eq!(witnesses_of(store, 3), kept);
    apply(store, [Write::Sync]);
    assert_eq!(store.reopen().witnessed, [Slot(3)]);
    assert_eq!(witnesses_of(store, 3), kept);
}

fn the_shred_that_a_block_carries_is_a_witness_unless_the_block_is_rooted(store: &mut dyn Subject) {
    let (pruned, rooted) = (Block::new(3, None, b"a"), Block::new(4, None, b"b"));
    let writes = |block: &Block| {
        let (sets, end) = (block.sets.iter().map(|set| set.header().id()), &shreds_of(block)[1]);
        [block.set_writes(), vec![Write::Block(block.info, sets.collect(), end.shred().cloned())]]
            .concat()
    };
    apply(store, [writes(&pruned), writes(&rooted)].concat());
    apply(store, [Write::Root(vec![rooted.id()]), pruned.prune()]);
    apply(store, writes(&rooted));
    assert_eq!(store.reopen().witnessed, [Slot(3)]);
    assert_eq!(witnesses_of(store, 3), shreds_of(&pruned)[1..]);
}

fn the_sets_of_a_rooted_block_keep_no_witnesses(store: &mut dyn Subject) {
    let rooted = Block::new(3, None, b"a");
    apply(store, shreds_of(&rooted).map(Write::Witness));
    apply(store, rooted.writes());
    apply(store, [Write::Root(vec![rooted.id()])]);
    assert_eq!(store.reader().last_witnessed(Slot(9)), None);
    assert_eq!(store.reopen().witnessed, []);
}

fn a_slot_has_its_latest_note(store: &mut dyn Subject) {
    for notes in [[1, 2], [2, 2], [2, 1]].map(|keys| keys.map(|it| key(it).public())) {
        let slots = [0x1_2345, 0x1_2346].map(Slot);
        apply(store, [0, 1].map(|it| Write::NoteLeader(slots[it], notes[it])));
        store.reopen();
        assert_eq!(slots.map(|slot| store.reader().noted_leader(slot)), notes.map(Some));
        assert_eq!(store.reader().noted_leader(Slot(0x1_2347)), None);
    }
}

fn every_witness_is_kept_and_the_latest_slots_are_listed(store: &mut dyn Subject) {
    let slots = Vec::from_iter((0..KEPT_WITNESSES as u64 + 10).map(Slot));
    let shreds =
        Vec::from_iter(slots.iter().map(|slot| Witness::Shred(proof(slot.0).shreds()[0].clone())));
    for batch in [&shreds[5..600], &shreds[500..], &shreds[..5]] {
        apply(store, batch.iter().cloned().map(Write::Witness).chain([Write::Sync]));
        store.reopen();
    }
    let recovered = store.reopen();
    assert!(recovered.witnessed == slots[10..]);
    for (slot, shred) in slots.into_iter().zip(shreds) {
        assert_eq!(store.reader().witnesses(slot), [shred]);
        assert_eq!(store.reader().last_witnessed(slot), Some(slot));
    }
}

/// One write of every durable kind.
struct History {
    rooted: [Block; 2],
    fork: Block,
    /// Below the root, and not pruned yet.
    passed: Block,
    pruned: Block,
}

impl History {
    fn new() -> Self {
        let first = Block::new(3, None, b"end");
        let root = Block::new(6, Some(first.id()), b"end");
        let fork = Block::new(7, Some(root.id()), b"end");
        let [passed, pruned] = [4, 5].map(|slot| Block::new(slot, Some(first.id()), b"end"));
        Self { rooted: [first, root], fork, passed, pruned }
    }

    fn writes(&self) -> Vec<Write> {
        let blocks = self.rooted.iter().chain([&self.fork, &self.passed, &self.pruned]);
        let others = [
            Write::Root(self.rooted.iter().map(Block::id).collect()),
            self.pruned.prune(),
            Write::Proof(proof(5)),
            Write::Lead(Slot(9)),
            Write::Instructions(self.instructions()),
            Write::Epoch(epoch(50, 3)),
            Write::Epoch(epoch(100, 1)),
            Write::Epoch(epoch(200, 2)),
            Write::ForgetEpochs(Slot(100)),
        ];
        blocks.flat_map(Block::writes).chain(others).collect()
    }

    fn instructions(&self) -> Instructions {
        let start = Some(self.rooted[0].id());
        let fill_from = Some(Slot(0));
        Instructions {
            lost_from: vec![Slot(3)],
            signing_floor: Some(Slot(u64::MAX)),
            term: Some(kestrel_protocol::Term {
                number: 2,
                holder: kestrel_shred::PublicKey([3; 32]),
                floor: Slot(4),
            }),
            has_seen_takeover: true,
            term_of: Some(kestrel_shred::PublicKey([5; 32])),
            starts: Vec::from_iter(start),
            configured_starts: vec![self.rooted[1].id()],
            fill_from,
            file_digest: Some(78),
        }
    }

    fn check(&self, store: &mut dyn Subject) {
        let recovered = store.reopen();
        assert_eq!(recovered.root(), Some(self.rooted[1].id()));
        assert_eq!(recovered.recently_rooted, self.rooted.each_ref().map(|block| block.info));
        let blocks = BTreeSet::from_iter(recovered.blocks.iter().map(|info| info.block));
        assert_eq!(blocks, BTreeSet::from([self.passed.id(), self.fork.id()]));
        assert_eq!(recovered.proofs, [(Slot(5), key(1).public())]);
        assert_eq!(recovered.dropped, [Dropped::Pruned(self.pruned.id())]);
        assert_eq!(recovered.instructions, self.instructions());
        assert_eq!(recovered.led.ranges(), [Slot(9)..=Slot(9)]);
        assert_eq!(recovered.epochs, [epoch(100, 1), epoch(200, 2)]);
        assert_eq!(recovered.lost_epochs, []);
        assert_eq!(recovered.epochs_kept_from, Slot(100));
        assert!(self.rooted.iter().chain([&self.fork, &self.passed]).all(|it| it.is_held(store)));
        assert_eq!(self.pruned.sets_held(store), [false, false]);
        assert_eq!(
            [5, 6].map(|slot| store.reader().proof_against(Slot(slot), key(1).public())),
            [Some(proof(5)), None]
        );
    }
}

/// A block of two sets. Versions of a slot that have the same parent share their first set.
struct Block {
    info: BlockInfo,
    sets: [Set; 2],
}

impl Block {
    fn new(slot: u64, parent: Option<BlockRef>, end: &[u8]) -> Self {
        let rule = CodingRule::new(2, 2).unwrap();
        let mut shredder = Shredder::new(CLUSTER, key(1), rule, Slot(slot), parent);
        let sets = [&vec![0; rule.set_bytes()], end].map(|data| shredder.next_set(data).set());
        let (block, len) = (sets[1].header().block().unwrap(), rule.set_bytes() + end.len());
        Self {
            info: BlockInfo { block, parent, len: len as u32, signer: sets[0].header().signer },
            sets,
        }
    }

    fn id(&self) -> BlockRef {
        self.info.block
    }

    fn set_writes(&self) -> Vec<Write> {
        self.sets.iter().cloned().map(Write::Set).collect()
    }

    fn claim(&self) -> Write {
        Write::Block(self.info, self.sets.iter().map(|set| set.header().id()).collect(), None)
    }

    fn writes(&self) -> Vec<Write> {
        [self.set_writes(), vec![self.claim()]].concat()
    }

    fn prune(&self) -> Write {
        Write::Drop(vec![Dropped::Pruned(self.id())])
    }

    /// Which of the sets can be read. Each that can must have the right header and bytes.
    fn sets_held(&self, store: &mut dyn Subject) -> [bool; 2] {
        self.sets.each_ref().map(|set| {
            let (slot, id) = (set.header().slot, set.header().id());
            let (read, header) = (store.reader().set(slot, id), store.reader().header(slot, id));
            assert_eq!(header, read.as_ref().map(|read| *read.header()));
            read.inspect(|read| assert_eq!(read, set)).is_some()
        })
    }

    /// Whether the store lists the block, in which case it must have all the block's sets.
    fn is_held(&self, store: &mut dyn Subject) -> bool {
        let listed = store.reader().blocks(self.id().slot);
        let times_listed = listed.iter().filter(|&&id| id == self.id().id).count();
        assert!(times_listed == 0 || (times_listed, self.sets_held(store)) == (1, [true, true]));
        times_listed == 1
    }
}

#[track_caller]
fn apply(store: &mut dyn Subject, writes: impl IntoIterator<Item = Write>) {
    for write in writes {
        assert!(store.write(write.clone()), "{write:?} failed");
    }
}

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn proof(slot: u64) -> EquivocationProof {
    proof_by(1, slot)
}

fn proof_by(seed: u8, slot: u64) -> EquivocationProof {
    let [first, second] = [b"one", b"two"].map(|data| {
        let mut shredder =
            Shredder::new(CLUSTER, key(seed), CodingRule::default(), Slot(slot), None);
        shredder.next_set(data).shred(0).into()
    });
    EquivocationProof::new(first, second).unwrap()
}

/// An epoch whose only member, and so whose leader, has the key with this seed.
fn epoch(first_slot: u64, seed: u8) -> EpochSpec {
    let address = ([127, 0, 0, 1], 1000).into();
    let validators = vec![Validator::new(key(seed).public(), 1, address)];
    EpochSpec::new(Slot(first_slot)..=Slot(first_slot + 9), validators)
}
