//! A stand-in for consensus. It moves from slot to slot, and finalizes blocks that the keeper holds.

use std::rc::Rc;

use kestrel_shred::{Lane, Slot};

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
        world.slot.set(Some(slot));
        plan.lanes.iter().for_each(|lane| begin(&world, plan.lanes.place(slot, lane)));
        let pace = plan.pace.as_millis() as u64;
        let length = match plan.is_clock() {
            true => plan.slot_len(plan.lanes.first_place(slot)).as_millis() as u64,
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
    let Some(leader) = world.plan.leader(slot) else { return };
    world.note(None, Weight::Detail, format!("slot {slot} begins, led by {leader}"));
    for client in clients(world).map(|client| client.in_lane_of(slot)) {
        if world.plan.is_clock() {
            client.model().note_begun(&world.plan, world.now(), slot);
        }
        client.spawn(async move |client| engine::enter(&client, slot).await);
    }
    if leader == world.plan.rogue() && !world.is_halted.get() {
        rogue::lead(world, slot);
    }
}

/// Finalizes a cut, if any lane has a candidate.
fn finalize(world: &Rc<World>) -> bool {
    let before = world.cut();
    world.plan.lanes.iter().for_each(|lane| finalize_lane(world, lane));
    let has_moved = world.cut() != before;
    for client in clients(world).filter(|_| has_moved) {
        let cut = world.cut();
        client.spawn(async move |client| engine::finalize(&client, &cut).await);
    }
    has_moved
}

/// Finalizes one of the lane's latest candidates, if there is any.
fn finalize_lane(world: &World, lane: Lane) {
    if world.plan.lags(lane) && world.mishap(0.95) {
        return;
    }
    let Some(block) = world.pick(candidates(world, lane).into_iter().rev().take(2)) else { return };
    world.note(None, Weight::Detail, format!("{block} is final"));
    let mut ledger = world.ledgers[lane].borrow_mut();
    let path = Vec::from_iter(ledger.ancestry(block).take_while(|&it| !ledger.is_final(it)));
    ledger.chain.extend(path.into_iter().map(|block| (block.slot, block)));
}
