//! A stand-in for consensus. It moves from slot to slot, and finalizes blocks that the keeper holds.

use std::rc::Rc;

use bytes::Bytes;
use kestrel_shred::{BlockRef, Slot};

use crate::clients::client::Client;
use crate::clients::{engine, rogue};
use crate::plan::{KEEPER, ROUND_BITS, ms};
use crate::story::Weight;
use crate::world::World;

pub async fn run(world: Rc<World>) {
    let plan = &world.plan;
    let mut slot = plan.first_slot;
    world.tasks.sleep(plan.slot_start(Slot(0)) - world.now()).await;
    loop {
        while world.is_halted.get() && !plan.is_clock() {
            world.tasks.sleep(plan.pace).await;
        }
        begin(&world, slot);
        let pace = plan.pace.as_millis() as u64;
        let length = match plan.is_clock() {
            true => pace,
            false if world.mishap(0.2) => world.draw(10..=50),
            false => world.draw(pace / 2..=pace * 3 / 2),
        };
        world.tasks.sleep(ms(length)).await;
        let has_finalized = !world.is_halted.get() && world.chance(0.75) && finalize(&world);
        slot = match plan.is_sparse && has_finalized {
            true => Slot(((slot.0 >> ROUND_BITS) + 1) << ROUND_BITS),
            false if !plan.is_clock() && world.chance(0.05) => Slot(slot.0 + 3),
            false => slot.next(),
        };
    }
}

fn begin(world: &Rc<World>, slot: Slot) {
    let leader = world.plan.leader(slot);
    world.slot.set(Some(slot));
    world.note(None, Weight::Detail, format!("slot {slot} begins, led by {leader}"));
    for client in clients(world) {
        if world.plan.is_clock() {
            client.model().expect_verdict(world.now(), slot);
        }
        client.spawn(async move |client| engine::enter(&client, slot).await);
    }
    if leader == world.plan.rogue() && !world.is_halted.get() {
        rogue::lead(world, slot);
    }
}

/// Finalizes one of the latest candidates, if there is any.
fn finalize(world: &Rc<World>) -> bool {
    let Some(block) = world.pick(candidates(world).into_iter().rev().take(2)) else { return false };
    world.note(None, Weight::Detail, format!("{block} is final"));
    let mut ledger = world.ledger.borrow_mut();
    let path = Vec::from_iter(ledger.ancestry(block).take_while(|&it| !ledger.is_final(it)));
    ledger.chain.extend(path.into_iter().map(|block| (block.slot, block)));
    clients(world).for_each(|it| it.spawn(async move |it| engine::finalize(&it, block).await));
    true
}

/// The blocks that may be finalized: the keeper holds them, and so on back to the finalized chain.
fn candidates(world: &World) -> Vec<BlockRef> {
    let (ledger, keeper) = (world.ledger.borrow(), world.nodes[KEEPER].model.borrow());
    let mut candidates = Vec::new();
    for &block in keeper.stored.forks.iter().filter(|it| Some(it.slot) <= world.slot.get()) {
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
    let finalized = world.ledger.borrow().chain.range(..slot).next_back().map(|(_, &it)| it);
    let earlier = candidates(world).into_iter().filter(|block| block.slot < slot).map(Some);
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
        client.spawn(async move |client| engine::await_proposal(&client, block).await);
    }
}

/// A client of each node that is up.
pub fn clients(world: &Rc<World>) -> impl Iterator<Item = Client> {
    (0..world.plan.nodes).filter_map(|node| Client::of(world, node))
}
