//! More events at once than a subscriber may fall behind by.

use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};
use std::sync::Arc;
use std::time::Duration;

use kestrel_api::server::{Options, Server};
use kestrel_node::protocol::Write;
use kestrel_node::shred::Shredder;
use kestrel_node::store::Store;
use kestrel_node::{
    BlockInfo, BlockRef, Cluster, Config, Node, SecretKey, Slot, ValidatorFile, read_key_file,
};
use kestrel_testkit::FrailDisk;

use crate::devnet::*;

/// Two validators that run in this process, on disks that a test has filled.
struct Pair {
    net: Devnet,
    file: ValidatorFile,
}

impl Pair {
    fn new(lanes: u64) -> Self {
        let net = Devnet::with_options(2, &format!("--nodes 2 --consensus-slots --lanes {lanes}"));
        Self { file: toml::from_str(&net.text("validators.toml")).unwrap(), net }
    }

    fn key(&self, node: usize) -> SecretKey {
        read_key_file(&self.net.path(&format!("node-{node}/node.key"))).unwrap()
    }

    /// The writes of a chain with a block in each of these places, and its tip.
    fn chain(&self, places: impl Iterator<Item = u64>) -> (Vec<[Write; 2]>, BlockRef) {
        let (file, leader, mut tip) = (&self.file, self.key(0), None);
        let chain = Vec::from_iter(places.map(Slot).map(|slot| {
            let mut shredder =
                Shredder::new(file.cluster, leader.clone(), file.protocol.coding, slot, tip);
            let set = shredder.next_set(&[]);
            let block = set.header().block().unwrap();
            let info =
                BlockInfo { block, parent: tip.replace(block), len: 0, signer: leader.public() };
            [Write::Set(set.set()), Write::Block(info, vec![block.id.into()], None)]
        }));
        (chain, tip.unwrap())
    }

    fn start(&self, node: usize, blocks: &[[Write; 2]]) -> Node {
        let (file, disk) = (&self.file, Arc::new(FrailDisk::default()));
        Store::format_with_lanes(disk.clone(), "/node".as_ref(), file.cluster, file.lanes).unwrap();
        let mut store = kestrel_testkit::open_store(disk.clone(), "/node".as_ref(), file.cluster);
        assert!(store.apply(blocks.as_flattened()).iter().all(Result::is_ok));
        drop(store);
        let mut config = Config::new(Cluster::new(file.clone()).unwrap(), self.key(node), "/node");
        config.disk = Some(disk);
        Node::start(config).unwrap()
    }

    async fn serve(&self, node: Node) {
        let address = format!("unix:{}", self.net.path("api.sock").display());
        let options = Options { listen: vec![address.parse().unwrap()], ..Options::default() };
        tokio::spawn(Server::bind(&options).await.unwrap().serve(node));
    }

    /// Runs `set-root` until it says that it waits, and returns it with the rest of what it says.
    fn set_root(&self, tips: String) -> (Child, impl Iterator<Item = String>) {
        let line = format!("set-root --wait 600 --api unix:api.sock {tips}");
        let mut command = self.net.command(&line).stderr(Stdio::piped()).spawn().unwrap();
        let mut said = BufReader::new(command.stderr.take().unwrap()).lines().map(Result::unwrap);
        assert!(said.next().unwrap().contains("is asking its peers"));
        (command, said)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn set_root_sees_its_block_rooted_although_thousands_connect_at_once() {
    let pair = Pair::new(1);
    let (chain, tip) = pair.chain(0..10_000);
    pair.serve(pair.start(1, &chain[1..])).await;
    let (mut command, mut said) = pair.set_root(tip.id.to_string());
    let _holder = pair.start(0, &chain[..1]);
    assert!(command.wait().unwrap().success(), "{:?}", said.next());
}

// Bug 3539.
#[tokio::test(flavor = "multi_thread")]
async fn set_root_does_not_take_the_refusal_of_an_earlier_try_for_its_own() {
    let pair = Pair::new(2);
    let (held, tip) = pair.chain((0..10_000).map(|slot| 2 * slot + 1));
    let (lacking, other_tip) = pair.chain(20_002..20_003);
    pair.serve(pair.start(1, &held)).await;
    pair.net.run(&format!("set-root --no-wait --api unix:api.sock {} none", other_tip.id)).ok();
    pair.net.run("set-root --none --api unix:api.sock").ok();
    let (mut command, mut said) = pair.set_root(format!("{} {}", other_tip.id, tip.id));
    // The burst of the other lane cuts the command off meanwhile.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let _holder = pair.start(0, &lacking);
    assert!(command.wait().unwrap().success(), "{:?}", said.next());
}
