//! Crashes, and the disks that nodes come back on: kept, old, empty or damaged.

use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use kestrel_node::Start;
use kestrel_shred::Slot;
use kestrel_testkit::Image;

use super::{draw_end, fail_one_read, wait_until};
use crate::clients::client::Client;
use crate::clients::engine;
use crate::model::node::Stored;
use crate::model::subscriber::Subscriber;
use crate::plan::{KEEPER, ms};
use crate::rig::machine::{PROOFS, format, slot_of_block};
use crate::story::{Failure, Weight};
use crate::world::{Engine, World};

/// For how long a node keeps the sets of a block that has not completed, with some room.
const UNFINISHED_BLOCK_TIME: Duration = ms(15_000);

/// Has the machine crash before one of its disk's next steps.
pub fn crash_soon(world: &World, node: usize, within_steps: u64) {
    let machine = world.nodes[node].machine.borrow();
    let mut disk = machine.disk.machine();
    disk.crash_at = Some(disk.steps + world.draw(0..=within_steps) as usize);
}

/// Kills the node's process or cuts its power, and starts it again later.
pub fn crash(world: &Rc<World>, node: usize) {
    if world.nodes[node].machine.borrow().process.is_none() {
        return;
    }
    stop(world, node);
    let (world, end) = (world.clone(), draw_end(world));
    world.clone().tasks.spawn(None, async move {
        // Consensus waits for the keeper, so that is never down for long.
        wait_until(&world, if node == KEEPER { end.min(world.now() + ms(1500)) } else { end })
            .await;
        if node != KEEPER {
            change_disk(&world, node);
        }
        super::false_start::inflict(&world, node);
        boot(&world, node).await;
    });
}

fn stop(world: &World, node: usize) {
    let power_cut = world.chance(0.6).then(|| world.draw(0..=1000));
    world.note(node, Weight::Fault, power_cut.map_or("is killed", |_| "loses power").into());
    world.tasks.end(|owner| owner == Some(node));
    world.nodes[node].machine.borrow_mut().crash(power_cut);
}

fn change_disk(world: &World, node: usize) {
    match world.draw(0..=9) {
        0 | 1 => empty_disk(world, node),
        2 | 3 => restore_backup(world, node),
        4 => damage(world, node),
        5 => {
            back_up(world, node);
            restore_backup(world, node);
            lose_late_writes(world, node);
        }
        _ => {}
    }
}

fn restore_backup(world: &World, node: usize) {
    let member = &world.nodes[node];
    let Some((image, stored)) = member.backup.borrow().clone() else { return };
    world.note(node, Weight::Fault, "has its disk restored from a backup".into());
    replace_disk(world, node, image, stored);
}

/// Makes the disk like a backup that was copied while the node ran, with the state files last. It then
/// lacks the latest rooted blocks, and the index that lists them.
fn lose_late_writes(world: &World, node: usize) {
    let machine = world.nodes[node].machine.borrow();
    let stored = &mut world.nodes[node].model.borrow_mut().stored;
    let root = stored.root.map(|root| root.slot);
    let rooted = machine.slot_files().into_iter().filter(|&slot| Some(slot) <= root);
    let lost = Vec::from_iter(rooted.rev().take(world.draw(1..=40) as usize));
    let image = &mut machine.disk.machine().image;
    for path in image.files().into_keys() {
        if path.ends_with("chain") || slot_of_block(&path).is_some_and(|it| lost.contains(&it)) {
            image.lose(&path);
        }
    }
    stored.damaged_slots.extend(&lost);
    stored.is_index_damaged = true;
    let what = format!("lacks the chain's index, and the latest {} rooted blocks", lost.len());
    world.note(node, Weight::Fault, what);
}

fn empty_disk(world: &World, node: usize) {
    world.note(node, Weight::Fault, "gets an empty disk".into());
    replace_disk(world, node, Image::default(), Stored::default());
    format(&world.plan, node, &world.nodes[node].machine.borrow().disk);
    world.nodes[node].engine.borrow_mut().joins_late = world.chance(0.6);
}

fn replace_disk(world: &World, node: usize, image: Image, stored: Stored) {
    let member = &world.nodes[node];
    let joins_late = stored.start.is_some() || !stored.starts_asked.is_empty();
    *member.engine.borrow_mut() = Engine { joins_late, owes_floor: true, ..Engine::default() };
    member.model.borrow_mut().stored = stored;
    let machine = member.machine.borrow();
    machine.disk.machine().image = image;
    // A new disk is set up with the right archive.
    machine.mount.iter().for_each(|mount| *mount.impostor.lock() = None);
}

/// Takes a backup of the node's disk, as it would be after a power cut now.
pub fn back_up(world: &World, node: usize) {
    let member = &world.nodes[node];
    let image = member.machine.borrow().image().after_power_cut(0);
    *member.backup.borrow_mut() = Some((image, member.model.borrow().stored.clone()));
    world.note(node, Weight::Fault, "has a backup taken".into());
}

/// Changes a sector of one of the node's files or makes it unreadable, cuts the file short, or removes it.
pub fn damage(world: &World, node: usize) {
    let machine = world.nodes[node].machine.borrow();
    let model = &mut *world.nodes[node].model.borrow_mut();
    let image = &mut machine.disk.machine().image;
    // The documents let a node that has lost both state files sign a slot twice.
    let is_state = |path: &PathBuf| path.to_string_lossy().contains("state");
    let is_block = |path: &PathBuf| path.to_string_lossy().contains("blocks");
    let wants_block = world.chance(0.5);
    let files = image.files().into_iter().filter(|(path, size)| {
        *size > 0
            && is_block(path) == wants_block
            && !(model.stored.is_state_damaged && is_state(path))
    });
    let Some((path, size)) = world.pick(files).filter(|_| node != KEEPER) else { return };
    let at = world.draw(0..=size as u64 - 1) as usize;
    let mut is_one_sector = false;
    let how = match world.draw(0..=3) {
        0 if machine.process.is_none() => {
            image.lose(&path);
            "loses"
        }
        1 if machine.process.is_none() => {
            image.edit(&path, |bytes| bytes.truncate(at / 4096 * 4096));
            "loses the end of"
        }
        3 => {
            image.spoil(&path, at);
            is_one_sector = true;
            "cannot read a sector of"
        }
        _ => {
            let page = at / 4096 * 4096;
            image
                .edit(&path, |bytes| bytes.iter_mut().skip(page).take(512).for_each(|it| *it ^= 1));
            is_one_sector = true;
            "has a bad sector in"
        }
    };
    let slot = path.file_name().and_then(|name| name.to_str()?.parse().ok()).map(Slot);
    model.note_damage(slot.filter(|_| is_block(&path)));
    let stored = &mut model.stored;
    let is_ruined = !(stored.damaged_files.insert(path.clone()) && is_one_sector);
    stored.ruined_files.extend(is_ruined.then(|| path.clone()));
    stored.may_lose_last_save |= is_ruined && is_state(&path);
    stored.is_state_damaged |= is_ruined && is_state(&path);
    stored.is_epoch_damaged |=
        is_ruined && path.parent().is_some_and(|dir| dir.ends_with("epochs"));
    stored.is_index_damaged |= path.ends_with("chain") || path.ends_with("earlier-chain");
    stored.damaged_proofs.extend(slot_of_proof(&path).filter(|_| is_ruined));
    // A block cannot be stored if a set that was written for it has gone bad, and that is a disk fault.
    let is_fork = stored.forks.iter().any(|fork| Some(fork.slot) == slot);
    if is_block(&path) && machine.process.is_some() && !is_fork && slot > model.root_slot() {
        model.excuse_disk(world.now() + UNFINISHED_BLOCK_TIME);
    }
    world.note(node, Weight::Fault, format!("{how} {}", path.display()));
}

fn slot_of_proof(path: &Path) -> Option<Slot> {
    let (slot, _) = path.strip_prefix(PROOFS).ok()?.to_str()?.split_once('-')?;
    slot.parse().ok().map(Slot)
}

/// Starts the node, and goes on trying for as long as a fault explains why it does not start.
pub async fn boot(world: &Rc<World>, node: usize) {
    let member = &world.nodes[node];
    loop {
        if world.mishap(0.1) {
            crash_soon(world, node, 10);
        }
        if world.mishap(0.2) {
            fail_one_read(world, node);
        }
        let (start, now) = (configured_start(world, node), world.now());
        world.network.borrow_mut().receive(now, node);
        world.set_disk_clock(node);
        let started = (member.machine.borrow_mut()).start(
            &world.plan,
            node,
            start.clone(),
            &mut world.rng.borrow_mut(),
            now,
        );
        if member.machine.borrow().has_crashed() {
            stop(world, node);
            continue;
        }
        let Err(error) = started else {
            check_start(world, node, start);
            return;
        };
        world.note(node, Weight::Fault, format!("does not start: {error}"));
        let is_disk_troubled = now < member.model.borrow().disk_excused_until;
        // A failing disk may name a file that was ruined once and has since been mended.
        if !is_disk_troubled && !clear_ruined_file(world, node, &error.to_string()) {
            world.judge(node, Err(Failure { kind: "does not start", detail: error.to_string() }));
        }
        world.tasks.sleep(ms(500)).await;
    }
}

/// Does what `docs/storage.md` tells an operator to do if a node does not start, and its `error` names a file that
/// may have lost both copies. Returns whether it does.
fn clear_ruined_file(world: &World, node: usize, error: &str) -> bool {
    let member = &world.nodes[node];
    let ruined = member.model.borrow().stored.ruined_files.clone();
    let is_named = |path: &&PathBuf| {
        error.contains(&*path.to_string_lossy())
            || (path.ends_with("identity")
                && ["no identity file", "no data folder"].iter().any(|it| error.contains(it)))
    };
    let Some(path) = ruined.iter().find(is_named) else { return false };
    if path.ends_with("identity") {
        empty_disk(world, node);
    } else {
        world.note(node, Weight::Fault, format!("has {} removed", path.display()));
        member.machine.borrow().disk.machine().image.lose(path);
    }
    true
}

/// Sometimes a node that is to join late has its start in its config.
fn configured_start(world: &World, node: usize) -> Option<Start> {
    let (member, plan) = (&world.nodes[node], &world.plan);
    let stored = &mut member.model.borrow_mut().stored;
    let is_joining = member.engine.borrow().joins_late && stored.root.is_none();
    let block = world.ledger.borrow().tip().filter(|_| is_joining && world.chance(0.3))?;
    stored.ask_start(block);
    let epoch = Some(plan.epoch_of(block.slot)).filter(|&epoch| epoch > 0);
    let fill_from = world.chance(0.5).then_some(Slot(0));
    Some(Start { block, epoch: epoch.map(|epoch| plan.epochs[epoch].clone()), fill_from })
}

fn check_start(world: &Rc<World>, node: usize, start: Option<Start>) {
    let machine = world.nodes[node].machine.borrow();
    let stepped = &machine.process.as_ref().expect("it has started").node;
    let root = stepped.protocol().root().map_or("genesis".into(), |root| root.to_string());
    let from =
        start.as_ref().map_or(String::new(), |it| format!(", told to start from {}", it.block));
    world.note(node, Weight::Fault, format!("starts, with the root at {root}{from}"));
    world.counts().starts += 1;
    let joins_late = world.nodes[node].engine.borrow().joins_late;
    let is_state_damaged = world.nodes[node].model.borrow().stored.is_state_damaged;
    if joins_late && is_state_damaged && stepped.protocol().root().is_none() {
        // If damage has taken the node's chain, the engine joins again, and its chain begins anew.
        let subscriber = &mut world.nodes[node].engine.borrow_mut().subscriber;
        if subscriber.root.is_some() {
            *subscriber = Subscriber::default();
        }
    }
    world.check(node, |model, ledger| model.restart(ledger, stepped.protocol(), &stepped.reader()));
    engine::start(&Client::of(world, node).expect("it has started"));
}
