//! One run: a storm of faults, and then a calm in which every node must recover.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use fastrand::Rng;
use kestrel_protocol::Time;

use crate::calm;
use crate::clients::{consensus, rogue};
use crate::faults::{self, restart};
use crate::plan::{KEEPER, Plan, ms};
use crate::story::{Failure, Story};
use crate::world::World;

/// Runs one seed.
pub fn run(seed: u64) -> Story {
    let mut rng = Rng::with_seed(seed);
    let world = Rc::new(World::new(Plan::draw(seed, &mut rng), rng));
    let has_ended = Rc::new(Cell::new(false));
    let (ends, script) = (has_ended.clone(), script(world.clone()));
    world.tasks.spawn(None, async move {
        script.await;
        ends.set(true);
    });
    let ran = catch_unwind(AssertUnwindSafe(|| {
        while !has_ended.get() {
            step(&world);
        }
    }));
    if let Err(panic) = ran {
        let text = panic.downcast_ref::<&str>().map(|text| text.to_string());
        let detail = text.or(panic.downcast_ref::<String>().cloned()).unwrap_or_default();
        world.judge(None, Err(Failure { kind: "panics", detail }));
    }
    world.tasks.end(|_| true);
    let mut story = world.story.take();
    story.counts.finalized = world.ledgers.values().map(|it| it.borrow().chain.len() as u64).sum();
    story
}

/// Does whatever is due, or else moves the time on.
fn step(world: &Rc<World>) {
    world.tasks.run();
    let mut next = Time::NEVER;
    for node in 0..world.plan.nodes {
        let mut due = world.schedule(node);
        while due <= world.now() {
            world.step(node);
            if world.nodes[node].machine.borrow().has_crashed() {
                restart::crash(world, node);
            }
            world.tasks.run();
            (due, next) = (world.schedule(node), world.now());
        }
        next = next.min(due);
    }
    world.tasks.advance(next);
}

async fn script(world: Rc<World>) {
    world.tasks.spawn(None, consensus::run(world.clone()));
    world.tasks.spawn(None, rogue::run(world.clone()));
    world.tasks.spawn(None, faults::run(world.clone()));
    for node in 0..world.plan.nodes {
        world.tasks.spawn(None, launch(world.clone(), node));
    }
    world.sleep_ms(4000..=22_000).await;
    calm::run(&world).await;
}

/// Starts a node with the cluster or long after it, and backs its disk up at some time.
async fn launch(world: Rc<World>, node: usize) {
    if node != KEEPER && world.chance(0.15) {
        world.nodes[node].engine.borrow_mut().joins_late = world.chance(0.6);
        faults::wait_until(&world, world.now() + ms(world.draw(0..=20_000))).await;
    }
    restart::boot(&world, node).await;
    world.sleep_ms(0..=8000).await;
    restart::back_up(&world, node);
}
