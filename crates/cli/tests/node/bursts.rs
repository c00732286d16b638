//! More events at once than a subscriber may fall behind by.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::Arc;

use kestrel_api::server::{Options, Server};
use kestrel_node::protocol::Write;
use kestrel_node::shred::Shredder;
use kestrel_node::{BlockInfo, Cluster, Config, Node, Slot, ValidatorFile, read_key_file};
use kestrel_testkit::FrailDisk;

use crate::devnet::*;

#[tokio::test(flavor = "multi_thread")]
async fn set_root_sees_its_block_rooted_although_thousands_connect_at_once() {
    let net = Devnet::with_options(2, "--nodes 2 --consensus-slots");
    let file: ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
    let key = |node| read_key_file(&net.path(&format!("node-{node}/node.key"))).unwrap();
    let (leader, mut tip) = (key(0), None);
    let chain = Vec::from_iter((0..10_000).map(Slot).map(|slot| {
        let mut shredder =
            Shredder::new(file.cluster, leader.clone(), file.protocol.coding, slot, tip);
        let set = shredder.next_set(&[]);
        let block = set.header().block().unwrap();
        let info = BlockInfo { block, parent: tip.replace(block), len: 0, signer: leader.public() };
        [Write::Set(set.set()), Write::Block(info, vec![block.id.into()], None)]
    }));
    let start = |node, blocks: &[[Write; 2]]| {
        let disk = Arc::new(FrailDisk::default());
        let mut store = kestrel_testkit::open_store(disk.clone(), "/node".as_ref(), file.cluster);
        assert!(store.apply(blocks.as_flattened()).iter().all(Result::is_ok));
        drop(store);
        let mut config = Config::new(Cluster::new(file.clone()).unwrap(), key(node), "/node");
        config.disk = Some(disk);
        Node::start(config).unwrap()
    };

    let address = format!("unix:{}", net.path("api.sock").display());
    let options = Options { listen: vec![address.parse().unwrap()], ..Options::default() };
    tokio::spawn(Server::bind(&options).await.unwrap().serve(start(1, &chain[1..])));
    let line = format!("set-root --wait 600 --api unix:api.sock {}", tip.unwrap().id);
    let mut command = net.command(&line).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(command.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.next().unwrap().contains("is asking its peers"));
    let _holder = start(0, &chain[..1]);
    assert!(command.wait().unwrap().success(), "{:?}", said.next());
}
