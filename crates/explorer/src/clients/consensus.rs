//! A stand-in for consensus. It moves from slot to slot, and finalizes blocks that the keeper holds.

use std::rc::Rc;

use kestrel_shred::Slot;

use crate::clients::proposals::{candidates, clients};
use crate::clients::{engine, rogue};
use crate::plan::{ROUND_BITS, ms};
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
