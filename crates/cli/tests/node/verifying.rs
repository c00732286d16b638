//! `kestrel inspect --verify`, on a folder whose blocks have moved to an archive.

use kestrel_protocol::{BlockInfo, Write};
use kestrel_shred::{CodingRule, SecretKey, Shredder, Slot};
use kestrel_store::{Reader, Store};

use crate::devnet::Devnet;

// Bug 345.
#[test]
fn verifying_with_an_archive_finds_that_its_objects_are_lost() {
    let net = Devnet::init(1, 0);
    let (folder, location) = (net.path("node-0/data"), net.path("archive"));
    std::fs::create_dir(&location).unwrap();
    net.run("archive init archive").says(0, "");
    let cluster = Reader::open(&folder).unwrap().cluster();
    let (mut store, mut parent) = (Store::open(&folder, cluster).unwrap().0, None);
    let archiver = store.archive_to(kestrel_archive::open(location.to_str().unwrap()).unwrap(), 0);
    for slot in (0..20).map(Slot) {
        let leader = SecretKey::from_seed([2; 32]);
        let mut shredder = Shredder::new(cluster, leader, CodingRule::default(), slot, parent);
        let set = shredder.next_set(b"a block").set();
        let (header, block) = (*set.header(), set.header().block().unwrap());
        let info = BlockInfo { block, parent, len: header.len, signer: header.signer };
        let claim = Write::Block(info, vec![header.id()], None);
        let results = store.apply(&[Write::Set(set), claim, Write::Root(vec![block])]);
        assert!(results.iter().all(Result::is_ok));
        while archiver.step().unwrap() {}
        parent = Some(block);
    }
    net.run("inspect node-0/data --verify").says(0, "archived blocks (give --archive for those)");
    let verify = || net.run("inspect node-0/data --verify --archive archive");
    verify().says(0, "checked 20 blocks");
    std::fs::remove_dir_all(location.join(cluster.to_string())).unwrap();
    verify().says(1, "flaws: ");
}
