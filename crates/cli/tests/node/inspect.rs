//! `kestrel inspect`, on a folder that a store wrote.

use std::fs;
use std::process::Command;
use std::sync::Arc;

use kestrel_protocol::{
    BlockInfo, Dropped, EpochSpec, KEPT_WITNESSES, Validator, ValidatorFile, Write,
};
use kestrel_shred::{
    BlockRef, ClusterId, CodingRule, EquivocationProof, SecretKey, Shred, Shredder, Slot, Witness,
};
use kestrel_store::{Error, OsDisk, Reader, Store};
use kestrel_testkit::open_store;
use tempfile::TempDir;

const CLUSTER: ClusterId = ClusterId([1; 32]);

/// A data folder with a root in the first of `slots` and forks in the others, and validator files for
/// their leader and for another.
fn fixture<const N: usize>(slots: [u64; N]) -> (TempDir, [BlockRef; N]) {
    let dir = tempfile::tempdir().unwrap();
    let [leader, other] = [2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
    for (name, key) in [("right.toml", leader.public()), ("wrong.toml", other.public())] {
        let address = "127.0.0.1:7000".parse().unwrap();
        let validators = vec![Validator::new(key, 1, address)];
        let text = toml::to_string(&ValidatorFile::new(CLUSTER, 0, validators)).unwrap();
        fs::write(dir.path().join(name), text).unwrap();
    }
    let mut store = open_store(Arc::new(OsDisk), &dir.path().join("data"), CLUSTER);
    let blocks = slots.map(|slot| {
        let mut cut =
            Shredder::new(CLUSTER, leader.clone(), CodingRule::default(), Slot(slot), None);
        let set = cut.next_set(b"bytes").set();
        let block = set.header().block().unwrap();
        let info = BlockInfo { block, parent: None, len: 5, signer: leader.public() };
        let claim = Write::Block(info, vec![block.id.into()], None);
        assert!(store.apply(&[Write::Set(set), claim]).iter().all(Result::is_ok));
        block
    });
    assert!(store.apply(&[Write::Root(vec![blocks[0]])])[0].is_ok());
    (dir, blocks)
}

#[track_caller]
fn expect(dir: &TempDir, args: &str, code: i32, text: &str) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel"));
    let output = command.current_dir(dir).arg("inspect").args(args.split(' ')).output().unwrap();
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.code() == Some(code) && printed.contains(text), "{printed}");
}

#[test]
fn it_lists_the_chain_and_the_forks() {
    let (dir, [root, fork]) = fixture([4, 5]);
    expect(&dir, "data", 0, &format!("from slot 0:\n         4  {}", root.id));
    expect(&dir, "data", 0, &format!("off the rooted chain: 1\n         5  {}", fork.id));
    expect(&dir, "elsewhere", 2, "there is no data folder");
}

#[test]
fn it_fails_a_folder_with_a_damaged_block_or_the_wrong_signer() {
    let (dir, [root, _]) = fixture([4, 5]);
    expect(&dir, "data --verify --validators right.toml", 0, "flaws: 0");
    expect(&dir, "data --verify --validators wrong.toml", 1, "not signed by the slot's leader");
    let (file, place) =
        Reader::open(&dir.path().join("data")).unwrap().locate(root).unwrap().remove(0);
    let mut bytes = fs::read(&file).unwrap();
    bytes[place.start as usize] ^= 1;
    fs::write(file, bytes).unwrap();
    expect(&dir, "data --verify", 1, &format!("block {root} is damaged"));
}

#[test]
fn a_rooted_blocks_signer_is_judged_only_by_an_epoch_that_governs_its_slot() {
    let (dir, _) = fixture([4]);
    let text = fs::read_to_string(dir.path().join("wrong.toml")).unwrap();
    for (last, code, said) in [(3, 0, "flaws: 0"), (9, 1, "not signed by the slot's leader")] {
        fs::write(dir.path().join("closed.toml"), format!("last_slot = {last}\n{text}")).unwrap();
        expect(&dir, "data --verify --validators closed.toml", code, said);
    }
}

fn write(dir: &TempDir, writes: &[Write]) {
    let (mut store, _) = loop {
        match Store::open(&dir.path().join("data"), CLUSTER) {
            // A child that another test is starting has the last store's lock until it runs its program.
            Err(Error::Locked(_)) => std::thread::yield_now(),
            opened => break opened.unwrap(),
        }
    };
    store.set_segment_bytes(0);
    assert!(store.apply(writes).iter().all(Result::is_ok));
}

/// A shred of a block by the fixture's leader.
fn shred(slot: u64, bytes: &[u8]) -> Shred {
    let leader = SecretKey::from_seed([2; 32]);
    let mut cut = Shredder::new(CLUSTER, leader, CodingRule::default(), Slot(slot), None);
    cut.next_set(bytes).shred(0).into()
}

fn proof(slot: u64) -> EquivocationProof {
    EquivocationProof::new(shred(slot, b"a"), shred(slot, b"b")).unwrap()
}

// Bug 133.
#[test]
fn it_fails_a_folder_with_any_page_damaged_or_any_file_lost() {
    let (dir, [_, fork]) = fixture([4, 5]);
    let (proof, address) = (proof(3), "127.0.0.1:7000".parse().unwrap());
    let epoch = EpochSpec::new(Slot(9)..=Slot(9), vec![Validator::new(proof.signer(), 1, address)]);
    let note = proof.signer();
    write(&dir, &Vec::from_iter((10..1000).map(|slot| Write::NoteLeader(Slot(slot), note))));
    write(&dir, &[Write::NoteLeader(Slot(1000), note)]);
    let witnesses = (0..=KEPT_WITNESSES as u64)
        .map(|slot| Write::Witness(Witness::Shred(shred(10 + slot, b"a"))));
    let prune = Write::Drop(vec![Dropped::Pruned(fork)]);
    write(&dir, &[Write::Proof(proof), Write::Epoch(epoch), prune]);
    write(&dir, &Vec::from_iter(witnesses.chain([Write::Sync])));
    let text = fs::read_to_string(dir.path().join("right.toml")).unwrap();
    fs::write(dir.path().join("right.toml"), format!("last_slot = 8\n{text}")).unwrap();
    let args = "data --verify --validators right.toml";
    expect(&dir, args, 0, "flaws: 0");

    let dirs = ["data", "data/index", "data/segments"]
        .map(|it| fs::read_dir(dir.path().join(it)).unwrap());
    let files = Vec::from_iter(dirs.into_iter().flatten().map(|entry| entry.unwrap().path()));
    for file in files.into_iter().filter(|path| path.is_file()) {
        let sound = fs::read(&file).unwrap();
        // The zeros at the end of the last segment are its reserve.
        let end = sound.iter().rposition(|&byte| byte != 0).unwrap().next_multiple_of(4096);
        for damaged in [0..4096, end - 4096..end, 0..end] {
            println!("{file:?}, {damaged:?}");
            let mut bytes = sound.clone();
            bytes[damaged].fill(0x55);
            fs::write(&file, bytes).unwrap();
            expect(&dir, args, 1, "");
        }
        fs::remove_file(&file).unwrap();
        expect(&dir, args, 1, "");
        fs::write(&file, sound).unwrap();
    }
    expect(&dir, args, 0, "flaws: 0");
}

// Bug 150.
#[test]
fn a_verdict_does_not_depend_on_whether_the_output_is_read() {
    let (dir, _) = fixture([4, 5]);
    fs::write(dir.path().join("proof"), proof(3).to_bytes()).unwrap();
    for (args, code) in [
        ("inspect data --verify --validators right.toml", 0),
        ("inspect data --verify --validators wrong.toml", 1),
        ("verify-proof proof --validators right.toml", 0),
        ("verify-proof proof --validators wrong.toml", 1),
    ] {
        let (_, unread) = std::io::pipe().unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel"));
        let status = command.current_dir(&dir).args(args.split(' ')).stdout(unread).status();
        assert_eq!(status.unwrap().code(), Some(code), "{args}");
    }
}
