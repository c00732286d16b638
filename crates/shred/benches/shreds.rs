//! The time to hash, code and rebuild one full set: 128 data shreds and 128 recovery shreds.
//! An 8 MB block has 62 sets. Run with `just bench`.

use divan::{Bencher, black_box};
use kestrel_shred::{ClusterId, CodedSet, CodingRule, SecretKey, Shred, Shredder, Slot, Unhashed};

const CLUSTER: ClusterId = ClusterId([1; 32]);

fn main() {
    kestrel_shred::warm_up();
    divan::main();
}

fn leader() -> SecretKey {
    SecretKey::from_seed([2; 32])
}

fn full_set() -> CodedSet {
    let rule = CodingRule::default();
    let mut data = vec![0; rule.set_bytes()];
    fastrand::Rng::with_seed(1).fill(&mut data);
    Shredder::new(CLUSTER, leader(), rule, Slot(1), None).next_set(&data)
}

/// Parses every shred and hashes it up to its Merkle root, as a relay does before it forwards one.
#[divan::bench(args = [1, Shred::BATCH])]
fn hash_shreds_in_batches_of(bencher: Bencher, batch: usize) {
    let shreds = Vec::from_iter(full_set().shreds());
    let parsed = shreds.iter().map(|shred| Unhashed::parse(shred.as_bytes()).expect("a shred"));
    let parsed = Vec::from_iter(parsed);
    bencher.bench(|| {
        for some in parsed.chunks(batch) {
            Unhashed::hash_each(some, |shred| drop(black_box(shred)));
        }
    });
}

/// Computes the recovery shreds and the Merkle tree, as a leader does.
#[divan::bench]
fn encode(bencher: Bencher) {
    let set = full_set().set();
    bencher.bench(|| CodedSet::encode(black_box(&set)).expect("the set is genuine"));
}

/// Rebuilds the set from a random half of its shreds, and checks it against its Merkle root.
#[divan::bench]
fn rebuild(bencher: Bencher) {
    let set = full_set();
    let header =
        set.header().verify_from(CLUSTER, &leader().public()).expect("the leader signed it");
    let mut shreds = Vec::from_iter(set.shreds());
    fastrand::Rng::with_seed(2).shuffle(&mut shreds);
    bencher.bench(|| CodedSet::rebuild(&header, black_box(&shreds)).expect("the set is genuine"));
}
