//! What must hold for any block, any subset of its shreds, and any tampering.

use kestrel_shred::{
    BadCode, BlockRef, ClusterId, CodedSet, CodingRule, Conflict, EquivocationProof, Header,
    PAYLOAD_BYTES, SecretKey, SetId, Shred, Shredder, SignedHeader, Slot, Unhashed, VerifiedShred,
};
use proptest::prelude::*;

const CLUSTER: ClusterId = ClusterId([1; 32]);
const PARENT: BlockRef = BlockRef::made_up(Slot(3), 9);

fn leader() -> SecretKey {
    SecretKey::from_seed([2; 32])
}

fn block(len: usize, seed: u8) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
    bytes
}

fn shred(rule: CodingRule, block: &[u8]) -> Vec<CodedSet> {
    Shredder::new(CLUSTER, leader(), rule, Slot(5), Some(PARENT)).sets(block).collect()
}

/// Takes shreds through the wire format and the signature check, as a receiver does.
fn receive(set: &CodedSet, indices: &[u8]) -> Vec<VerifiedShred> {
    let sent: Vec<_> = indices.iter().map(|&index| set.shred(index)).collect();
    let unhashed = sent.iter().map(|shred| Unhashed::parse(shred.as_bytes()).unwrap());
    let mut parsed = Vec::new();
    Unhashed::hash_each(&Vec::from_iter(unhashed), |shred| parsed.push(shred));
    let header = parsed[0].signed_header().verify_from(CLUSTER, &leader().public()).unwrap();
    parsed.into_iter().map(|shred| header.admit(shred).unwrap()).collect()
}

/// Just enough of a set's shreds, taken in `order`.
fn enough(set: &CodedSet, order: &[u8]) -> Vec<VerifiedShred> {
    let shape = set.header().shape;
    let present = order.iter().copied().filter(|&index| usize::from(index) < shape.total());
    receive(set, &Vec::from_iter(present.take(shape.data())))
}

fn rebuild(shreds: &[VerifiedShred]) -> Result<CodedSet, BadCode> {
    CodedSet::rebuild(&shreds[0].header(), shreds)
}

fn any_order() -> impl Strategy<Value = Vec<u8>> {
    let in_order = || Just(Vec::from_iter(0..=255));
    prop_oneof![1 => in_order(), 9 => in_order().prop_shuffle()]
}

fn any_rule() -> impl Strategy<Value = CodingRule> {
    let any = (1..256usize).prop_flat_map(|data| (Just(data), 1..=256 - data));
    prop_oneof![Just((128, 128)), any].prop_map(|(d, r)| CodingRule::new(d, r).unwrap())
}

fn any_len() -> impl Strategy<Value = usize> {
    let around_sets = (0..4usize, 0..3usize).prop_map(|(n, d)| (n * 131_072 + d).saturating_sub(1));
    prop_oneof![0..3000usize, 0..400_000usize, around_sets]
}

proptest! {
    #[test]
    fn any_sufficient_subset_in_any_order_rebuilds_any_block(
        rule in any_rule(), len in any_len(), order in any_order(),
    ) {
        let block = block(len, 0);
        let sets = shred(rule, &block);
        prop_assert_eq!(sets.len(), rule.sets(len));
        let (mut bytes, mut previous) = (Vec::new(), SetId::from(PARENT.id));
        for set in &sets {
            prop_assert!(rule.allows(set.header(), len));
            prop_assert_eq!(set.header().previous, previous);
            let rebuilt = rebuild(&enough(set, &order)).unwrap();
            prop_assert!(rebuilt.shreds().zip(set.shreds()).all(|(a, b)| a.as_bytes() == b.as_bytes()));
            let stored = CodedSet::encode(&rebuilt.set()).unwrap();
            prop_assert_eq!(stored.payloads(), set.payloads());
            bytes.extend_from_slice(rebuilt.set().data());
            previous = set.header().id();
        }
        prop_assert_eq!(bytes, block);
    }

    #[test]
    fn parity_that_does_not_match_is_caught_from_any_subset(
        len in 0..131_072usize, spoiled in any::<prop::sample::Index>(), order in any_order(),
    ) {
        let honest = shred(CodingRule::default(), &block(len, 0)).remove(0);
        let mut payloads = honest.payloads().to_vec();
        let at = spoiled.index(payloads.len());
        payloads[at] ^= 1;
        let bad = CodedSet::sign(**honest.header(), payloads, CLUSTER, &leader());
        prop_assert_eq!(rebuild(&enough(&bad, &order)).err(), Some(BadCode));
    }

    #[test]
    fn no_bytes_make_the_parsers_panic(bytes in prop::collection::vec(0..3u8, 0..3000)) {
        let _ = Shred::parse(&bytes);
        let _ = EquivocationProof::from_bytes(&bytes);
    }
}

#[test]
fn every_flipped_bit_is_rejected_and_changes_the_digest() {
    let sent = shred(CodingRule::default(), &block(131_072, 0))[0].shred(130);
    for bit in 0..sent.as_bytes().len() * 8 {
        let mut bytes = sent.as_bytes().to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        let Ok(altered) = Shred::parse(&bytes) else { continue };
        assert_ne!(altered.digest(), sent.digest(), "bit {bit}");
        assert!(
            altered.signed_header().verify_from(CLUSTER, &leader().public()).is_err(),
            "bit {bit}"
        );
        // A known header repairs a spoiled signature, and vouches for nothing else.
        let admitted = sent.admit(altered);
        assert!(admitted.is_none_or(|shred| shred.as_bytes() == sent.as_bytes()), "bit {bit}");
    }
}

#[test]
fn a_signature_holds_only_for_its_leader_and_cluster() {
    let header = *shred(CodingRule::default(), b"block")[0].header();
    assert!(header.verify_from(ClusterId([0; 32]), &leader().public()).is_err());
    assert!(header.verify_from(CLUSTER, &SecretKey::from_seed([3; 32]).public()).is_err());
}

#[test]
fn bytes_hidden_in_the_padding_make_a_set_invalid() {
    let padded = shred(CodingRule::default(), &block(PAYLOAD_BYTES, 0)).remove(0);
    let header = Header { len: 10, ..**padded.header() };
    let bad = CodedSet::sign(header, padded.payloads().to_vec(), CLUSTER, &leader());
    assert_eq!(rebuild(&receive(&bad, &[0])).err(), Some(BadCode));
}

#[test]
fn the_rule_refuses_other_shapes_and_oversized_blocks() {
    let rule = CodingRule::default();
    let sets = shred(rule, &block(200_000, 0));
    let (full, last) = (**sets[0].header(), **sets[1].header());
    assert!(!rule.allows(&last, 199_999));
    assert!(!rule.allows(&Header { last: false, ..last }, 200_000));
    assert!(!rule.allows(&Header { last: true, ..full }, 200_000));
    assert!(!rule.allows(&Header { shape: full.shape, ..last }, 200_000));
}

#[test]
fn every_kind_of_conflict_makes_a_proof_and_one_block_makes_none() {
    let rule = CodingRule::new(2, 2).unwrap();
    let honest = shred(rule, &block(9000, 0));
    let proof =
        |a: &CodedSet, b: &CodedSet| EquivocationProof::new(a.shred(0).into(), b.shred(1).into());
    assert!(honest.iter().all(|a| honest.iter().all(|b| proof(a, b).is_none())));

    let other = shred(rule, &block(9000, 1));
    let short = shred(rule, &block(100, 0));
    let orphan = Shredder::new(CLUSTER, leader(), rule, Slot(5), None).next_set(&block(2048, 0));
    for (a, b, conflict) in [
        (&honest[1], &other[1], Conflict::SamePlace),
        (&honest[2], &other[1], Conflict::BrokenLink),
        (&honest[3], &short[0], Conflict::AfterLast),
        (&honest[3], &orphan, Conflict::TwoParents),
    ] {
        let proof = EquivocationProof::from_bytes(&proof(a, b).unwrap().to_bytes()).unwrap();
        assert_eq!(proof.conflict(), conflict);
        assert!(proof.verify(CLUSTER, &leader().public()).is_ok());
        assert!(proof.verify(ClusterId([0; 32]), &leader().public()).is_err());
    }
}

#[test]
fn headers_of_different_signers_do_not_conflict_and_each_verifies_by_its_own() {
    let (rule, other) = (CodingRule::default(), SecretKey::from_seed([3; 32]));
    let ours = *shred(rule, b"x")[0].header();
    let theirs = Header::sign(*ours, CLUSTER, &other);
    assert_ne!(ours.id(), theirs.id());
    assert_eq!(ours.conflict(&theirs), None);
    assert!(ours.verify(CLUSTER).is_ok() && theirs.verify(CLUSTER).is_ok());
    assert!(theirs.verify_from(CLUSTER, &leader().public()).is_err());
    assert!(SignedHeader::new(*ours, *theirs.signature()).verify(CLUSTER).is_err());
}

#[test]
fn an_id_alone_names_its_block() {
    let block = shred(CodingRule::default(), b"x")[0].header().block().unwrap();
    assert_eq!((block.id.slot(), BlockRef::from(block.id)), (Slot(5), block));
    assert!(block.is_consistent() && !BlockRef { slot: Slot(6), ..block }.is_consistent());
}

#[test]
fn a_header_that_links_to_another_slot_or_is_of_the_last_slot_is_malformed() {
    let sets = shred(CodingRule::default(), &block(200_000, 0));
    let (first, second) = (**sets[0].header(), **sets[1].header());
    let parses = |header: Header| Header::from_bytes(&header.to_bytes()).is_ok();
    assert!(parses(first) && parses(second));
    assert!(!parses(Header { previous: second.previous, ..first }));
    assert!(!parses(Header { previous: first.previous, ..second }));
    assert!(!parses(Header { parent_slot: None, ..first }));
    assert!(!parses(Header { slot: Slot(u64::MAX), ..first }));
}
