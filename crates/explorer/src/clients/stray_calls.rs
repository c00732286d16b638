//! Calls that no engine needs to make: any call at any time, repeated, mistaken or given up.
//!
//! Only the mistakes that a node can survive are made. Nothing here names a block as final that
//! could be rooted and is not, or gives a floor that is too low.

use futures_util::future::join_all;
use kestrel_shred::{BlockRef, Slot};

use crate::clients::client::{Client, Naming};
use crate::clients::proposals::{made_up, misname};
use crate::clients::roots::Claim;
use crate::clients::{engine, wrong_lanes};
use crate::model::places::place_event;
use crate::model::reads::check_piece;
use crate::model::subscriber::{Cursor, next_event};
use crate::plan::{KEEPER, ms};
use crate::story::{Weight, require};

pub async fn run(client: &Client) {
    while !client.world.is_calm.get() {
        client.spawn(async |client| {
            let world = &client.world;
            let patience = if world.chance(0.1) { world.draw(0..=10) } else { 1_000_000 };
            if world.chance(0.6) {
                world.tasks.within(ms(patience), look(&client)).await;
            } else {
                change(&client).await;
            }
        });
        client.world.sleep_ms(0..=300).await;
    }
}

/// Makes a call that only reads.
async fn look(client: &Client) {
    let world = &client.world;
    match (world.draw(0..=14), any_block(client)) {
        (12, _) => follow_bytes(client).await,
        (13, _) => follow_live_events(client).await,
        (14, _) => {
            _ = client.call("stats".into(), client.node.stats()).await;
            _ = client.call("cluster".into(), client.node.cluster()).await;
        }
        (0, _) => client.forks().await,
        (1, _) => client.proofs().await,
        (2, _) => _ = client.call("ready".into(), client.node.ready()).await,
        (3 | 4, _) | (_, None) => _ = client.status().await,
        (5, Some(block)) => _ = client.read(block, Naming::IdOnly).await,
        (6, Some(block)) => _ = client.read(block, Naming::Awaited).await,
        (7, Some(block)) => _ = client.read(made_up(client, block), Naming::SlotAndId).await,
        (8, Some(block)) => {
            let slot = world.plan.lanes.later(block.slot, world.draw(0..=2));
            _ = client.read(BlockRef { slot, ..block }, Naming::SlotOnly).await;
        }
        (_, Some(block)) => _ = client.read(block, Naming::SlotAndId).await,
    }
}

/// Takes a few pieces of blocks as they arrive.
async fn follow_bytes(client: &Client) {
    let handle = client.handle();
    let call = client.call("follow_bytes".into(), handle.follow_bytes());
    let (Ok(mut stream), mut given) = (call.await, Vec::new()) else { return };
    for _ in 0..client.world.draw(1..=20) {
        let mut piece = stream.next().await.map_err(|error| client.places().error(error));
        piece.iter_mut().for_each(|it| it.slot = client.world.plan.lanes.place(it.slot, it.lane));
        client.world.counts().delivered += 1;
        if let Err(kestrel_node::Error::LeftOut(block)) = piece {
            return client.check(|model, ledger, _| model.check_left_out(ledger, &given, block));
        }
        client.check(|_, ledger, _| check_piece(ledger, &given, &piece));
        given.extend(piece.map(|piece| piece.set));
    }
}

/// Takes a few events of a subscription that has no replay.
async fn follow_live_events(client: &Client) {
    let mut cursor = Cursor::before(&client.model(), &client.ledger());
    let handle = client.handle();
    let call = client.call("subscribe".into(), handle.subscribe(None));
    let Ok(mut events) = call.await else { return };
    cursor.begin(&client.model());
    for _ in 0..client.world.draw(1..=20) {
        let mut timed = next_event(&mut events).await;
        client.world.counts().delivered += 1;
        client.check(|model, ledger, now| {
            require!(
                timed.as_ref().is_ok_and(|it| !it.replayed),
                "ends a subscription",
                "{timed:?}"
            );
            timed.iter_mut().try_for_each(|timed| place_event(ledger.plan.lanes, timed))?;
            timed.iter().try_for_each(|timed| cursor.check(model, ledger, now, timed))
        });
    }
}

/// Makes a call that may change the node.
async fn change(client: &Client) {
    let (world, plan) = (&client.world, &client.world.plan);
    let Some((block, current)) = any_block(client).zip(world.place(client.lane)) else { return };
    let slot = if world.chance(0.5) { block.slot.min(current) } else { current };
    if plan.has_forgetting() && world.chance(0.15) {
        let recent = world.pick(client.ledger().chain.keys().rev().take(12).copied());
        let before = recent.filter(|_| world.chance(0.8)).unwrap_or(slot);
        return client.forget_before(plan.slots_after(before, world.draw(0..=1))).await;
    }
    match world.draw(0..=15) {
        0 | 1 => {
            if let Some(leader) = plan.leader(slot) {
                client.open_slot(slot, leader).await;
            }
        }
        2 if client.model().told_leader(plan, slot).is_some() && client.me != KEEPER => {
            client.open_slot(slot, world.draw(0..=plan.rogue() as u64) as usize).await;
        }
        3 | 4 => engine::lead(client, slot).await,
        5 => {
            let own = world.pick(client.model().attempts.keys().rev().take(3).copied());
            let slot = own.unwrap_or(slot);
            engine::lead(&client.in_lane_of(slot), slot).await;
        }
        6 if world.chance(0.3) => {
            let attempted = client.model().attempts.last_key_value().map(|(&slot, _)| slot);
            let floor = plan.slots_after(attempted.unwrap_or(slot).max(slot), world.draw(1..=4));
            client.allow_signing_from(floor).await;
        }
        7 => client.fill_from(if world.chance(0.5) { Slot(0) } else { slot }).await,
        8 => {
            let block = if world.chance(0.3) { made_up(client, block) } else { block };
            let call = client.node.fetch(plan.lanes.block(block.id));
            _ = client.call(format!("fetch {block}"), call).await;
        }
        9 => repeat_or_change_epoch(client).await,
        10 if world.chance(0.03) => give_up_many_waits(client, block).await,
        11 | 12 if !engine::is_joining(client) => set_stray_root(client, block).await,
        13..=15 if !plan.lanes.is_one() => wrong_lanes::call(client, block).await,
        _ => {}
    }
}

/// A block that has been made, and is more likely to be recent.
fn any_block(client: &Client) -> Option<BlockRef> {
    let reach = if client.world.chance(0.5) { 8 } else { usize::MAX };
    client.world.pick(client.ledger().versions.keys().rev().take(reach).copied())
}

/// Names an old root again, or a block that has lost to this node's root, or no block at all.
async fn set_stray_root(client: &Client, block: BlockRef) {
    let (world, root) = (&client.world, client.model().stored.root);
    let (tip, claim) = if client.ledger().is_final(block) || client.ledger().loses_to(block, root) {
        (block, if world.chance(0.3) { Claim::FinalById } else { Claim::Final })
    } else if world.chance(0.15) {
        (misname(client, block), Claim::Final)
    } else {
        return;
    };
    let mut cut = world.cut();
    cut[usize::from(client.lane.0)] = Some(tip);
    client.name_root(&cut, claim).await;
}

/// Gives an epoch again, or another one for the same slots.
async fn repeat_or_change_epoch(client: &Client) {
    let Some(epoch) = client.world.pick(client.model().stored.epochs.clone()) else { return };
    if client.world.chance(0.5) {
        return client.add_epoch(epoch).await;
    }
    let mut changed = client.world.plan.epochs[epoch].clone();
    changed.validators[0].stake += 1;
    // Every second one would cut the known epoch short.
    changed.first_slot.0 += epoch as u64 % 2;
    let call = client.node.add_epoch(changed);
    let answer = client.call(format!("add_epoch {epoch}, changed"), call).await;
    client.check(|_, _, _| {
        require!(answer.is_err(), "lets an epoch be changed", "epoch {epoch}");
        Ok(())
    });
}

/// Waits for more made-up blocks than any of a node's tables may hold, and gives them all up.
async fn give_up_many_waits(client: &Client, block: BlockRef) {
    let blocks = Vec::from_iter((0..1100).map(|_| made_up(client, block)));
    client.world.note(client.me, Weight::Fault, format!("many waits in slot {}", block.slot));
    let waits = join_all(blocks.iter().map(|block| client.node.await_block(block.id)));
    client.world.tasks.within(ms(50), waits).await;
}
