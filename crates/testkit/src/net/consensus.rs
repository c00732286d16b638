//! Playing the clients of a cluster whose slots follow consensus.

use kestrel_protocol::ValidatorFile;
use kestrel_shred::{BlockRef, CodedSet, Shredder, Slot};

use crate::net::{Net, bytes, id_of, key};

pub fn launch(file: ValidatorFile) -> Net {
    let mut net = Net::new(file);
    net.nodes.iter_mut().for_each(|node| node.protocol.allow_signing_from(Slot(0)));
    net.run(500);
    net
}

pub fn open_at(net: &mut Net, node: usize, slot: u64, leader: usize) {
    net.with(node, |it, now| it.open_slot(now, Slot(slot), key(leader).public())).unwrap();
}

pub fn sign(
    net: &Net,
    leader: usize,
    slot: u64,
    parent: Option<BlockRef>,
    block: &[u8],
) -> Vec<CodedSet> {
    let rule = net.cluster.settings().coding;
    Shredder::new(net.cluster.id(), key(leader), rule, Slot(slot), parent).sets(block).collect()
}

pub fn publish(
    net: &mut Net,
    leader: usize,
    slot: u64,
    parent: Option<BlockRef>,
    len: usize,
) -> BlockRef {
    let block = bytes(len, slot);
    net.with(leader, |protocol, now| {
        protocol.begin_block(now, Slot(slot), parent).unwrap();
        protocol.append_block(now, Slot(slot), block.clone().into()).unwrap();
        protocol.finish_block(now, Slot(slot)).unwrap();
    });
    id_of(&sign(net, leader, slot, parent, &block))
}
