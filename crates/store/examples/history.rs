//! Gives a stopped node's empty data folder a long rooted chain, far faster than a leader could publish it.
//!
//!     cargo run --release -p kestrel-store --example history -- FOLDER CLUSTER BLOCKS
//!
//! The blocks are in the slots from 1 on, and each holds its slot's number in 100 digits. It prints the id of the last.
//! A key with the seed `[2; 32]` signs them.

use std::error::Error;

use kestrel_protocol::{BlockInfo, Write};
use kestrel_shred::{ClusterId, CodingRule, SecretKey, Shredder, Slot};
use kestrel_store::Store;

const BLOCKS_PER_COMMIT: usize = 256;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, folder, cluster, blocks] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: history FOLDER CLUSTER BLOCKS".into());
    };
    let (cluster, key) = (cluster.parse::<ClusterId>()?, SecretKey::from_seed([2; 32]));
    let (mut store, mut tip) = (Store::open(folder.as_ref(), cluster)?.0, None);
    for slots in Vec::from_iter(1..=blocks.parse()?).chunks(BLOCKS_PER_COMMIT) {
        let (mut writes, mut path) = (Vec::new(), Vec::new());
        for &slot in slots {
            let mut shredder =
                Shredder::new(cluster, key.clone(), CodingRule::default(), Slot(slot), tip);
            let set = shredder.next_set(format!("{slot:0100}").as_bytes()).set();
            let header = *set.header();
            let block = header.block().ok_or("a short set ends its block")?;
            let parent = tip.replace(block);
            let info = BlockInfo { block, parent, len: header.len, signer: header.signer };
            writes.extend([Write::Set(set), Write::Block(info, vec![header.id()], None)]);
            path.push(block);
        }
        writes.push(Write::Root(path));
        store.apply(&writes).into_iter().collect::<Result<(), _>>()?;
    }
    store.close();
    println!("{}", tip.ok_or("there must be a block")?.id);
    Ok(())
}
