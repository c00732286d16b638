//! `kestrel inspect`, on a folder that a store wrote.

use std::fs;
use std::process::Command;

use kestrel_protocol::{BlockInfo, Validator, ValidatorFile, Write};
use kestrel_shred::{BlockRef, ClusterId, CodingRule, SecretKey, Shredder, Slot};
use kestrel_store::Store;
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
    let (mut store, _) = Store::open(&dir.path().join("data"), CLUSTER).unwrap();
    let blocks = slots.map(|slot| {
        let mut cut =
            Shredder::new(CLUSTER, leader.clone(), CodingRule::default(), Slot(slot), None);
        let set = cut.next_set(b"bytes").set();
        let block = set.header().block().unwrap();
        let info = BlockInfo { block, parent: None, len: 5, signer: leader.public() };
        let claim = Write::Block(info, vec![block.id.into()]);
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
    expect(&dir, "elsewhere", 2, "is not a data folder");
}

#[test]
fn it_fails_a_folder_with_a_damaged_block_or_the_wrong_signer() {
    let (dir, [root, _]) = fixture([4, 5]);
    expect(&dir, "data --verify --validators right.toml", 0, "flaws: 0");
    expect(&dir, "data --verify --validators wrong.toml", 1, "not signed by the slot's leader");
    let file = dir.path().join("data/blocks/4");
    let mut bytes = fs::read(&file).unwrap();
    bytes[0] ^= 1;
    fs::write(file, bytes).unwrap();
    expect(&dir, "data --verify", 1, &format!("block {root} is damaged"));
}

#[test]
fn a_rooted_block_whose_epoch_may_be_lacking_draws_only_a_warning() {
    let (dir, [root]) = fixture([4]);
    expect(&dir, "data --verify --validators wrong.toml", 0, &format!("blocks, from {root} on"));

    let text = fs::read_to_string(dir.path().join("wrong.toml")).unwrap();
    fs::write(dir.path().join("closed.toml"), format!("last_slot = 9\n{text}")).unwrap();
    expect(&dir, "data --verify --validators closed.toml", 1, "not signed by the slot's leader");
}
