//! Bare shreds, and rebuilding a set when some of them are garbled.

use kestrel_shred::{
    BareShred, ClusterId, CodedSet, CodingRule, Payload, SecretKey, Shredder, Slot, UnhashedBare,
};
use proptest::prelude::*;
use proptest::sample::subsequence;

fn full_set(data: usize, recovery: usize) -> CodedSet {
    let rule = CodingRule::new(data, recovery).unwrap();
    let bytes = Vec::from_iter((0..rule.set_bytes()).map(|at| (at * 7 + at / 251) as u8));
    Shredder::new(ClusterId([1; 32]), SecretKey::from_seed([2; 32]), rule, Slot(3), None)
        .next_set(&bytes)
}

/// Rebuilds `sent` from the payloads at `indices`, of which the first `garbled` have a bit flipped.
/// It is the same bit in all of them, which is the hardest case for a decoder.
fn rebuild(sent: &CodedSet, indices: &[u8], garbled: usize, at: usize) -> Option<CodedSet> {
    let mut payloads: Vec<Payload> = indices.iter().map(|&index| *sent.payload(index)).collect();
    payloads[..garbled].iter_mut().for_each(|payload| payload[at] ^= 4);
    let payloads = Vec::from_iter(indices.iter().copied().zip(&payloads));
    CodedSet::rebuild_unverified(&sent.shred(0).header(), &payloads, at as u64).ok()
}

/// A shape, and enough of its indices to rebuild it, in any order.
fn arrivals() -> impl Strategy<Value = (usize, usize, Vec<u8>)> {
    let any_shape = (1..=200usize).prop_flat_map(|data| (Just(data), 1..=256 - data));
    prop_oneof![Just((128, 128)), any_shape].prop_flat_map(|(data, recovery)| {
        let all = Vec::from_iter((0..data + recovery).map(|index| index as u8));
        (Just(data), Just(recovery), subsequence(all, data..=data + recovery).prop_shuffle())
    })
}

proptest! {
    #[test]
    fn two_spare_payloads_make_up_for_each_garbled_one(
        (data, recovery, indices) in arrivals(),
        at in 0..1024usize,
    ) {
        let sent = full_set(data, recovery);
        let rebuilt = rebuild(&sent, &indices, (indices.len() - data) / 2, at);
        prop_assert_eq!(rebuilt.map(|coded| coded.set()), Some(sent.set()));
    }

    #[test]
    fn too_many_garbled_payloads_give_no_set(
        (data, recovery, indices) in arrivals(),
        at in 0..1024usize,
    ) {
        let sent = full_set(data, recovery);
        prop_assert!(rebuild(&sent, &indices, indices.len() - data + 1, at).is_none());
    }
}

#[test]
fn a_bare_shreds_digest_depends_on_every_byte() {
    let bare = BareShred::from(&full_set(4, 4).shred(5));
    let mut bytes = Vec::new();
    bare.write_to(&mut bytes);
    let parse = |bytes: &[u8]| {
        let mut parsed = None;
        UnhashedBare::hash_each(&[UnhashedBare::parse(bytes).unwrap()], |it| parsed = Some(it));
        parsed.unwrap()
    };
    assert_eq!(parse(&bytes), bare);
    for at in 0..BareShred::BYTES {
        bytes[at] ^= 1;
        assert_ne!(parse(&bytes).digest(), bare.digest(), "byte {at}");
        bytes[at] ^= 1;
    }
}
