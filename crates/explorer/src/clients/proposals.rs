//! The blocks that leaders propose, and names for blocks that nobody has.

use std::rc::Rc;

use bytes::Bytes;
use kestrel_shred::{BlockRef, Lane, Slot};

use crate::clients::client::{Client, Naming};
use crate::plan::{KEEPER, ms};
use crate::world::World;

/// The blocks that may be finalized: the keeper holds them, and so on back to the finalized chain.
pub fn candidates(world: &World, lane: Lane) -> Vec<BlockRef> {
    let (ledger, keeper) =
        (world.ledgers[lane].borrow(), world.nodes[KEEPER].models[lane].borrow());
    let mut candidates = Vec::new();
    for &block in keeper.stored.forks.iter().filter(|it| Some(it.slot) <= world.place(lane)) {
        let parent = ledger.parent(block);
        let follows = parent == ledger.tip() || parent.is_some_and(|it| candidates.contains(&it));
        if follows && keeper.must_hold(&ledger, block) {
            candidates.push(block);
        }
    }
    candidates
}

/// A parent for a block of `slot`: usually the latest candidate, and sometimes one that forks.
pub fn choose_parent(world: &World, slot: Slot) -> Option<BlockRef> {
    let finalized = world.ledgers[slot].borrow().chain.range(..slot).next_back().map(|(_, &it)| it);
    let candidates = candidates(world, world.plan.lanes.lane_of(slot));
    let earlier = candidates.into_iter().filter(|block| block.slot < slot).map(Some);
    let parents = Vec::from_iter([finalized].into_iter().chain(earlier));
    if world.chance(0.15) { world.pick(parents)? } else { *parents.last()? }
}

/// The bytes of a new block: a few, or up to a few sets.
pub fn new_bytes(world: &World) -> Bytes {
    let set_bytes = world.plan.cluster().settings().coding.set_bytes() as u64;
    let len = match world.draw(0..=9) {
        0 => set_bytes,
        1..=3 => world.draw(8..=5 * set_bytes / 2),
        _ => world.draw(8..=200),
    };
    let mut bytes = vec![0; len as usize];
    world.rng.borrow_mut().fill(&mut bytes);
    bytes.into()
}

/// Tells the engines of a proposal, as a vote would. Some of them wait for its block.
pub fn propose(world: &Rc<World>, block: BlockRef) {
    for client in clients(world).filter(|client| client.me == KEEPER || world.chance(0.4)) {
        client
            .in_lane_of(block.slot)
            .spawn(async move |client| await_proposal(&client, block).await);
    }
}

/// A client of each node that is up.
pub fn clients(world: &Rc<World>) -> impl Iterator<Item = Client> {
    (0..world.plan.nodes).filter_map(|node| Client::of(world, node))
}

/// The same in each lane.
pub fn lane_clients(world: &Rc<World>) -> impl Iterator<Item = Client> {
    clients(world).flat_map(|client| client.in_each_lane())
}

/// Waits for a proposed block, as an engine does before it votes.
async fn await_proposal(client: &Client, block: BlockRef) {
    let world = &client.world;
    let patience = ms(if world.mishap(0.3) { 1_000_000 } else { world.draw(50..=2000) });
    world.tasks.within(patience, client.read(block, Naming::Awaited)).await;
}

/// A block of the same slot that does not exist.
pub fn made_up(client: &Client, mut block: BlockRef) -> BlockRef {
    client.world.rng.borrow_mut().fill(&mut block.id.0[..8]);
    block
}

/// A name for a block that does not exist: it has a made-up id, or the wrong slot.
pub fn misname(client: &Client, block: BlockRef) -> BlockRef {
    match client.world.draw(0..=4) {
        // A cut has only ids.
        _ if !client.world.plan.lanes.is_one() => made_up(client, block),
        0 => BlockRef { slot: block.slot.next(), ..block },
        1 => BlockRef { slot: Slot(u64::MAX), ..block },
        _ => made_up(client, block),
    }
}
