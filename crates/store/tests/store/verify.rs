//! Verifying a folder from outside.

use kestrel_shred::{SecretKey, Set, SignedHeader, Slot};
use kestrel_store::{Error, Flaw, Reader};

use crate::blocks::{SET, chain, leader};
use crate::folders::{flip, folder_with};

#[test]
fn a_sound_folder_passes_only_with_its_true_leaders() {
    let folder = folder_with(&chain(0..3, None, SET + 1));
    let reader = Reader::open(folder.path()).unwrap();
    let verdict = reader.verify(&|_| Some(leader().public()));
    assert_eq!((verdict.blocks, verdict.bytes, verdict.proofs), (3, 3 * SET as u64 + 3, 1));
    assert!(verdict.flaws.is_empty(), "{verdict:?}");

    let stranger = SecretKey::from_seed([1; 32]).public();
    let flaws = reader.verify(&|slot| (slot == Slot(2)).then_some(stranger)).flaws;
    assert!(matches!(flaws[..], [Flaw::WrongSigner(_, 0)]), "{flaws:?}");
}

#[test]
fn data_that_was_wrong_before_its_checksum_was_taken_is_found() {
    let mut blocks = chain(0..1, None, SET + 1);
    let set = &mut blocks[0].sets[1];
    *set = Set::from_storage_unchecked(*set.header(), vec![!set.data()[0]].into()).unwrap();
    let folder = folder_with(&blocks);
    let flaws = Reader::open(folder.path()).unwrap().verify(&|_| None).flaws;
    assert!(matches!(flaws[..], [Flaw::WrongData(_, 1)]), "{flaws:?}");
}

#[test]
fn a_wrong_signature_is_found_without_knowing_the_leader() {
    let mut blocks = chain(0..1, None, SET + 1);
    let set = &mut blocks[0].sets[1];
    let header = SignedHeader::new(**set.header(), [1; 64]);
    *set = Set::from_storage_unchecked(header, set.data().clone()).unwrap();
    let folder = folder_with(&blocks);
    let flaws = Reader::open(folder.path()).unwrap().verify(&|_| None).flaws;
    assert!(matches!(flaws[..], [Flaw::WrongSigner(_, 1)]), "{flaws:?}");
}

#[test]
fn damage_is_listed_and_left_as_it_is() {
    let blocks = chain(0..40, None, 10);
    let folder = folder_with(&blocks);
    let (segment, bytes) =
        Reader::open(folder.path()).unwrap().locate(blocks[7].info.block).unwrap().remove(0);
    let checkpoint = folder.path().join("checkpoint");
    flip(&segment, bytes.start);
    flip(&checkpoint, 0);
    let damaged = std::fs::read(&checkpoint).unwrap();
    let flaws = Reader::open(folder.path()).unwrap().verify(&|_| None).flaws;
    assert!(
        matches!(flaws[..], [Flaw::OneCopy(_), Flaw::Unreadable(Error::Damaged(_))]),
        "{flaws:?}"
    );
    assert_eq!(std::fs::read(&checkpoint).unwrap(), damaged);
}
