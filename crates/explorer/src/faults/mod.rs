//! The drawing of faults. Each is a task that does its harm, waits, and undoes what can be undone.
//!
//! A run has only some of the kinds, so that rare combinations are not drowned by the rest.

mod archive;
mod false_start;
pub mod restart;

use std::rc::Rc;

use kestrel_protocol::Time;
use kestrel_testkit::{FrailDisk, Image};

use crate::plan::ms;
use crate::rig::process::Latency;
use crate::story::{Failure, Weight};
use crate::world::{RECOVERY_TIME, World};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Crash,
    Loss,
    Pause,
    Halt,
    SlowDisk,
    FailingDisk,
    FailedRead,
    SwappedFolder,
    Damage,
    Archive,
}

/// The kinds, with the commoner ones repeated.
const FAULTS: [Fault; 14] = {
    use Fault::*;
    [
        Crash,
        Crash,
        Crash,
        Crash,
        Loss,
        Pause,
        Halt,
        SlowDisk,
        FailingDisk,
        FailedRead,
        SwappedFolder,
        Damage,
        Archive,
        Archive,
    ]
};

/// Draws faults until the calm begins.
pub async fn run(world: Rc<World>) {
    let kinds = Vec::from_iter(FAULTS.into_iter().filter(|_| world.chance(0.6)));
    let longest_gap = world.draw(500..=3000);
    while !world.is_calm.get() {
        let node = world.draw(0..=world.plan.nodes as u64 - 1) as usize;
        if let Some(&fault) = world.pick(&kinds) {
            world.tasks.spawn(None, inflict(world.clone(), node, fault));
        }
        world.sleep_ms(0..=longest_gap).await;
    }
}

async fn inflict(world: Rc<World>, node: usize, fault: Fault) {
    let machine = &world.nodes[node].machine;
    match fault {
        Fault::Crash if world.chance(0.3) => restart::crash(&world, node),
        Fault::Crash => restart::crash_soon(&world, node, 40),
        Fault::Loss => {
            let loss = world.pick([0.15, 0.5, 1.0, 1.0]).unwrap();
            world.network.borrow_mut().loss[node] = loss;
            last(&world, node, format!("loses {loss} of its packets")).await;
            world.network.borrow_mut().loss[node] = 0.0;
        }
        Fault::Pause => {
            machine.borrow_mut().is_paused = true;
            last_on_disk(&world, node, "is paused").await;
            machine.borrow_mut().is_paused = false;
        }
        Fault::Halt => {
            world.is_halted.set(true);
            last(&world, node, "and all others: consensus halts".into()).await;
            world.is_halted.set(world.is_halted.get() && world.is_calm.get());
        }
        Fault::SlowDisk => {
            machine.borrow_mut().latency.disk_ms = world.draw(20..=400);
            last_on_disk(&world, node, "has a slow disk").await;
            machine.borrow_mut().latency.disk_ms = Latency::HEALTHY.disk_ms;
        }
        Fault::FailingDisk => {
            let disk = machine.borrow().disk.clone();
            disk.machine().fails_with_room = world.plan.fails_with_room();
            let first = disk.machine().steps + world.draw(0..=10) as usize;
            disk.machine().failing = first..first + world.pick([1, 3, 20, 1 << 30]).unwrap();
            if world.chance(0.3) {
                // If that is a kill, the page cache goes on showing what a failed sync has lost.
                restart::crash_soon(&world, node, 20);
            }
            last_on_disk(&world, node, "has a failing disk").await;
            disk.machine().failing = 0..0;
        }
        Fault::FailedRead => fail_one_read(&world, node),
        Fault::SwappedFolder => swap_folder(&world, node).await,
        Fault::Damage => restart::damage(&world, node),
        Fault::Archive => archive::inflict(&world, node).await,
    }
}

/// Has one of the disk's next reads fail. That excuses nothing.
fn fail_one_read(world: &World, node: usize) {
    let disk = world.nodes[node].machine.borrow().disk.clone();
    let read = disk.machine().reads + world.draw(0..=30) as usize;
    disk.machine().failing_reads = read..read + 1;
    world.note(node, Weight::Fault, "is going to fail one read".into());
}

/// Mounts an empty disk, or a copy of the node's own, over its data folder for a while.
async fn swap_folder(world: &World, node: usize) {
    let machine = &world.nodes[node].machine;
    let image = if world.chance(0.5) { machine.borrow().image() } else { Image::default() };
    let (place, impostor) = (machine.borrow().data_disk.impostor.clone(), FrailDisk::new(image));
    *place.lock() = Some(impostor.clone());
    last_on_disk(world, node, "has its data folder swapped").await;
    *place.lock() = None;
    let lookups = impostor.machine().lookups;
    if lookups > 0 {
        let detail = format!("it looked up {lookups} names there");
        world.judge(node, Err(Failure { kind: "uses another folder than its own", detail }));
    }
}

/// How long a fault lasts: usually a moment, and sometimes long enough to fall far behind.
fn draw_end(world: &World) -> Time {
    let longest = world.pick([300, 3000, 3000, 15_000]).unwrap();
    world.now() + ms(world.draw(0..=longest))
}

/// Waits until `end`, or until the calm begins.
pub async fn wait_until(world: &World, end: Time) {
    while world.now() < end && !world.is_calm.get() {
        world.tasks.sleep((end - world.now()).min(ms(100))).await;
    }
}

/// Tells of a fault, and waits for its end.
async fn last(world: &World, node: usize, what: String) {
    last_until(world, node, what, draw_end(world)).await;
}

async fn last_until(world: &World, node: usize, what: String, end: Time) {
    world.note(node, Weight::Fault, format!("{what}, for {:?}", end - world.now()));
    wait_until(world, end).await;
}

/// Like [`last`], for a fault that holds up the node's writes.
async fn last_on_disk(world: &World, node: usize, what: &str) {
    let end = draw_end(world);
    world.nodes[node].note(|model| model.excuse_disk(end + RECOVERY_TIME));
    last_until(world, node, what.into(), end).await;
}
