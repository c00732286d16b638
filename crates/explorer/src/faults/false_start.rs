//! A start with the clock set back to a slot that the node has signed, and with its disk unmounted, wiped or restored.
//!
//! The process hears no peer, and runs on a disk and a clock of its own. It is asked for the slot again,
//! first with no floor and then with a true one, and is then thrown away. So the rest of the run is not affected.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use kestrel_node::rig::{SteppedNode, Worker};
use kestrel_node::{Error, Node, StartError};
use kestrel_protocol::{PublishError, Time, Uncached, WallOffset};
use kestrel_shred::Slot;
use kestrel_testkit::FrailDisk;

use crate::clients::roots::ids;
use crate::plan::{Plan, ms};
use crate::rig::machine::{config, format};
use crate::story::{Checked, require};
use crate::world::World;

/// A call is given up after this many turns, which are 10 ms apart.
const MAX_TURNS: usize = 200;

pub fn inflict(world: &World, node: usize) {
    let signed = world.ledgers.values().filter_map(|it| it.borrow().last_signed_by(node));
    let Some(slot) = signed.max() else { return };
    world.judge(node, start_unmounted(&world.plan, node, slot));
    if world.plan.has_slot_times() && world.plan.is_clock() {
        world.judge(node, ask_after_guess(&world.plan, node, slot));
    }
    let wiped = FrailDisk::default();
    format(&world.plan, node, &wiped);
    let backup = world.nodes[node].backup.borrow().as_ref().map(|it| FrailDisk::new(it.0.clone()));
    for disk in [wiped].into_iter().chain(backup) {
        world.judge(node, ask_again(world, node, slot, &disk));
    }
}

/// Has an empty node reach `place`, and gives it the floor that it shows before it has its epochs.
fn ask_after_guess(plan: &Plan, node: usize, place: Slot) -> Checked {
    let disk = FrailDisk::default();
    format(plan, node, &disk);
    let (handle, mut process) =
        Process::start(plan, node, place, &disk).expect("the disk is sound");
    process.now = plan.slot_start(place);
    let shown = process.call(handle.status()).and_then(|it| it.ok()?.slot).unwrap_or_default();
    process.call(handle.allow_signing_from(shown.next()));
    for epoch in &plan.epochs[1..] {
        process.call(handle.add_epoch(epoch.clone()));
    }
    let (lane, slot) = (plan.lanes.lane_of(place), plan.lanes.slot_of(place));
    let handle = handle.lane(lane).expect("it exists");
    process.call(handle.set_last_cut(&vec![None; plan.lanes.count()]));
    let answer = process.call(handle.publish(slot, None, "another version"));
    let is_refused = matches!(answer, Some(Err(_)));
    require!(
        is_refused,
        "signs a slot twice",
        "slot {slot}, with the floor after {shown}: {answer:?}"
    );
    Ok(())
}

fn start_unmounted(plan: &Plan, node: usize, slot: Slot) -> Checked {
    let disk = FrailDisk::default();
    let is_refused = Process::start(plan, node, slot, &disk).is_err();
    let files = disk.machine().image.files();
    require!(is_refused && files.is_empty(), "starts without its disk", "it made {files:?}");
    Ok(())
}

fn ask_again(world: &World, node: usize, slot: Slot, disk: &FrailDisk) -> Checked {
    let plan = &world.plan;
    // A backup may be damaged, or need its archive.
    let Ok((handle, mut process)) = Process::start(plan, node, slot, disk) else { return Ok(()) };
    for epoch in &plan.epochs[1..=plan.epoch_of(slot)] {
        process.call(handle.add_epoch(epoch.clone()));
    }
    let (lane, slot) = (plan.lanes.lane_of(slot), plan.lanes.slot_of(slot));
    let (handle, cut) =
        (handle.lane(lane).expect("it exists"), ids(&process.node.protocol().cut()));
    let root = cut[usize::from(lane.0)].map(|id| plan.lanes.block(id));
    process.call(handle.set_last_cut(&cut));
    if !plan.is_clock() {
        process.call(handle.open_slot(slot, handle.key()));
    }
    let untold = process.call(handle.publish(slot, root, "another version"));
    process.call(handle.allow_signing_from(slot.next()));
    let told = process.call(handle.publish(slot, root, "another version"));
    require!(
        matches!((&untold, &told), (Some(Err(_)), Some(Err(_)))),
        "signs a slot twice",
        "slot {slot}, on an old disk with the clock set back: {untold:?}, and with a floor {told:?}"
    );
    world.counts().saved_by_floors += u64::from(matches!(
        told,
        Some(Err(Error::Publish(PublishError::BelowSigningFloor { .. })))
    ));
    Ok(())
}

struct Process {
    node: SteppedNode,
    now: Time,
}

impl Process {
    /// Starts the node a second before `slot`, or before genesis if slots follow consensus.
    fn start(
        plan: &Plan,
        node: usize,
        slot: Slot,
        disk: &FrailDisk,
    ) -> Result<(Node, Self), StartError> {
        let mut config = config(plan, node);
        config.disk = Some(Arc::new(disk.clone()));
        let now = plan.slot_start(if plan.is_clock() { slot } else { Slot(0) }) - ms(1000);
        let (handle, node) = SteppedNode::start(config, 0, Arc::new(Uncached), now, WallOffset(0))?;
        Ok((handle, Self { node, now }))
    }

    fn call<T>(&mut self, call: impl Future<Output = T>) -> Option<T> {
        let mut call = pin!(call);
        for _ in 0..MAX_TURNS {
            if let Poll::Ready(answer) = call.as_mut().poll(&mut Context::from_waker(Waker::noop()))
            {
                return Some(answer);
            }
            self.now = self.now + ms(10);
            self.node.turn(self.now, WallOffset(0), &[]);
            for worker in [Worker::Write, Worker::Serve, Worker::Read, Worker::Sign] {
                self.node.work(worker);
            }
        }
        None
    }
}
