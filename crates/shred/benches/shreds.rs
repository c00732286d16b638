//! The time to hash, code and rebuild one set. A full one has 128 data shreds and 128 recovery shreds.
//! An 8 MB block has 62 sets. Run with `just bench`.

use std::sync::Arc;

use divan::{Bencher, black_box};
use kestrel_shred::{ClusterId, CodedSet, CodingRule, SecretKey, Shred, Shredder, Slot, Unhashed};

const CLUSTER: ClusterId = ClusterId([1; 32]);

/// The bytes of some last sets, among them that of a 250 kB block, and of a full set.
const LENGTHS: [usize; 5] = [100, 10_000, 50_000, 118_928, 131_072];

fn main() {
    kestrel_shred::warm_up();
    divan::main();
}

fn leader() -> SecretKey {
    SecretKey::from_seed([2; 32])
}

fn full_set() -> CodedSet {
    set_of(CodingRule::default().set_bytes())
}

fn set_of(len: usize) -> CodedSet {
    let rule = CodingRule::default();
    let mut data = vec![0; len];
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
#[divan::bench(args = LENGTHS)]
fn encode(bencher: Bencher, len: usize) {
    let set = set_of(len).set();
    bencher.bench(|| CodedSet::encode(black_box(&set)).expect("the set is genuine"));
}

/// Rebuilds the set from a random half of its shreds, and checks it against its Merkle root.
#[divan::bench(args = LENGTHS)]
fn rebuild(bencher: Bencher, len: usize) {
    let set = set_of(len);
    let header =
        set.header().verify_from(CLUSTER, &leader().public()).expect("the leader signed it");
    let mut shreds = Vec::from_iter(set.shreds());
    fastrand::Rng::with_seed(2).shuffle(&mut shreds);
    bencher.bench(|| CodedSet::rebuild(&header, black_box(&shreds)).expect("the set is genuine"));
}

/// Checks a header's signature.
#[divan::bench]
fn verify(bencher: Bencher) {
    let header = *full_set().header();
    bencher.bench(|| black_box(&header).verify(CLUSTER).expect("the leader signed it"));
}

/// The same for keys that each sign once, as the leaders of small blocks do.
#[divan::bench]
fn verify_with_a_new_key(bencher: Bencher) {
    let (header, mut rng) = (**full_set().header(), fastrand::Rng::with_seed(3));
    bencher
        .with_inputs(|| {
            *header.sign(CLUSTER, &SecretKey::from_seed(std::array::from_fn(|_| rng.u8(..))))
        })
        .bench_local_refs(|header| header.verify(CLUSTER).expect("its signer signed it"));
}

/// Makes every shred of a set, and writes it to a send buffer.
#[divan::bench(args = [false, true])]
fn write_shreds_that_are_shared(bencher: Bencher, is_shared: bool) {
    bencher.with_inputs(|| Arc::new(full_set())).bench_refs(|set| {
        let mut buffer = [0; Shred::MAX_BYTES];
        for index in set.header().shape.indices() {
            let shred = if is_shared { set.shared_shred(index) } else { set.shred(index) };
            shred.write_to(&mut black_box(buffer.as_mut_slice()));
        }
    });
}
