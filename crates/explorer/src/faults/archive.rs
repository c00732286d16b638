//! Archives that are slow, down, unmounted, swapped, emptied or tampered with.

use bytes::Bytes;
use crc_fast::CrcAlgorithm;
use kestrel_shred::Slot;
use kestrel_testkit::{ArchiveFault, FrailArchive, flipped};

use super::{draw_end, last, last_until};
use crate::plan::KEEPER;
use crate::rig::process::Latency;
use crate::story::Weight;
use crate::world::{RECOVERY_TIME, World};

pub async fn inflict(world: &World, node: usize) {
    let machine = &world.nodes[node].machine;
    let Some(mount) = machine.borrow().mount.clone() else { return };
    let (home, end) = (&mount.home, draw_end(world));
    let archive_of = |node: usize| world.plan.archiving[node].map(|it| it.archive);
    let users =
        Vec::from_iter((0..world.plan.nodes).filter(|&it| archive_of(it) == archive_of(node)));
    let excuse =
        |node: usize| world.nodes[node].note(|model| model.excuse_archive(end + RECOVERY_TIME));
    // A node that has moved nothing yet cannot know which archive is its own.
    let has_moved = world.nodes[node].has_moved_any();
    match world.draw(0..=6) {
        0 => {
            machine.borrow_mut().latency.archive_ms = world.draw(50..=1000);
            last(world, node, "has a slow archive".into()).await;
            machine.borrow_mut().latency.archive_ms = Latency::HEALTHY.archive_ms;
        }
        kind @ (1 | 2) => {
            let (what, impostor) = match kind == 1 && has_moved {
                true => ("has its archive swapped for another", FrailArchive::new(3)),
                false => ("has its archive unmounted", FrailArchive::default()),
            };
            excuse(node);
            *mount.impostor.lock() = Some(impostor);
            last_until(world, node, what.into(), end).await;
            *mount.impostor.lock() = None;
        }
        3 if !users.contains(&KEEPER) => {
            users.iter().copied().for_each(excuse);
            let is_block = |name: &String, _: &mut Bytes| name.contains('-');
            let objects = Vec::from_iter(home.shelf().objects.extract_if(.., is_block));
            last_until(world, node, "has its archive emptied".into(), end).await;
            home.shelf().objects.extend(objects);
        }
        4 if !users.contains(&KEEPER) => {
            let count = world.draw(1..=8);
            users.iter().for_each(|&user| world.nodes[user].note(|it| it.is_archive_harmed = true));
            for slot in (0..count).flat_map(|_| tamper(world, node, home)) {
                for member in users.iter().map(|&user| &world.nodes[user]) {
                    member.models[slot].borrow_mut().note_damage(Some(slot));
                    for (_, stored) in member.backup.borrow_mut().iter_mut() {
                        stored[slot].damaged_slots.insert(slot);
                    }
                }
            }
        }
        _ => {
            use ArchiveFault::*;
            let fault = world.pick([Down, Down, Full, Forgets, Garbles]).unwrap();
            // One node's bad write could replace the only copy that another has left.
            if fault != Garbles || users.len() == 1 {
                users.iter().copied().for_each(excuse);
                home.shelf().fault = Some(fault);
                last_until(world, node, format!("has an archive fault: {fault:?}"), end).await;
                home.shelf().fault = None;
            }
        }
    }
}

/// Changes one bit of a recent object, and gives it a checksum that fits. Returns the slots that it has.
fn tamper(world: &World, node: usize, archive: &FrailArchive) -> Vec<Slot> {
    let objects = &mut archive.shelf().objects;
    let blocks =
        objects.iter_mut().filter(|(name, _)| name.contains('-') && !name.ends_with("receipt"));
    let Some((name, object)) = world.pick(blocks) else { return Vec::new() };
    let slots = world.ledgers.values().flat_map(|it| it.borrow().slots_in(object)).collect();
    let body = &object[..object.len() - 4];
    let reach = if world.chance(0.5) { body.len().min(200) } else { body.len() };
    let body = flipped(body, world.draw(0..=reach as u64 - 1) as usize);
    let checksum = crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, &body) as u32;
    *object = [&body[..], &checksum.to_le_bytes()].concat().into();
    let name = name.rsplit('/').next().unwrap_or_default();
    world.note(node, Weight::Fault, format!("has its archived object {name:.24} tampered with"));
    slots
}
