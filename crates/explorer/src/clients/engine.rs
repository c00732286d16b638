//! A node's consensus engine. It keeps to the documents, but it is late, skips slots and roots,
//! gives epochs in any order, and loses its subscription. Once the faults end it is prompt.

use kestrel_node::Error;
use kestrel_protocol::PublishError;
use kestrel_shred::{BlockRef, Slot};

use crate::clients::client::Client;
use crate::clients::proposals;
use crate::model::subscriber::{Cursor, next_event};
use crate::plan::{KEEPER, ms};

/// Runs the engine of a process that has just started.
pub async fn run(client: Client) {
    lag(&client, 0.3).await;
    if let Some(slot) = client.world.slot.get().filter(|_| !client.world.plan.is_clock()) {
        client.spawn(async move |client| enter(&client, slot).await);
    }
    loop {
        catch_up(&client).await;
        client.world.sleep_ms(100..=400).await;
    }
}

/// Waits for a moment, or with this probability for seconds.
async fn lag(client: &Client, probability: f64) {
    let is_late = client.me != KEEPER && client.world.mishap(probability);
    client.world.sleep_ms(if is_late { 100..=3000 } else { 0..=15 }).await;
}

/// Gives the node some of what it lacks: its floor, its start, epochs, and the latest root.
async fn catch_up(client: &Client) {
    let (world, plan) = (&client.world, &client.world.plan);
    let has_floor = client.model().running.has_floor;
    if !has_floor && (client.me == KEEPER || !world.mishap(0.3)) {
        give_floor(client).await;
    }
    let mut epochs = Vec::from_iter(1..plan.epochs.len());
    epochs.retain(|epoch| !client.model().stored.epochs.contains(epoch));
    if client.me != KEEPER {
        world.rng.borrow_mut().shuffle(&mut epochs);
        epochs.retain(|_| !world.mishap(0.95));
    }
    for epoch in epochs {
        client.add_epoch(epoch).await;
    }
    let tip = client.ledger().tip();
    if tip.is_none() && !client.model().running.was_told {
        client.name_last_root().await;
    } else if is_joining(client) {
        join(client).await;
    } else if let Some(tip) = tip
        && !client.model().running.roots_named.contains(&tip)
        && !world.mishap(0.7)
    {
        client.set_root(tip, false).await;
    }
}

/// Gives the lowest floor that is true. If the disk has recorded all that was signed, it may give 0 in its place.
async fn give_floor(client: &Client) {
    let is_record_whole = !client.engine().owes_floor && !client.model().stored.is_log_ruined;
    if is_record_whole && client.world.chance(0.5) {
        client.allow_signing_from(Slot(0)).await;
        return;
    }
    let floor = client.model().attempts.last_key_value().map_or(Slot(0), |(slot, _)| slot.next());
    if client.allow_signing_from(floor).await {
        client.engine().owes_floor = false;
    }
}

/// Whether the node is to join late, and has not confirmed a start that is final.
pub fn is_joining(client: &Client) -> bool {
    let stored = &client.model().stored;
    let has_start = stored.start.is_some_and(|start| client.ledger().is_final(start));
    client.engine().joins_late && stored.root.is_none() && !has_start
}

async fn join(client: &Client) {
    let world = &client.world;
    let recent = world.pick(client.ledger().chain.values().rev().take(4).copied());
    let Some(start) = recent.filter(|_| !world.mishap(0.5)) else { return };
    if !client.model().has_epoch_of(&world.plan, start.slot) {
        client.add_epoch(world.plan.epoch_of(start.slot)).await;
    }
    let start = if world.mishap(0.25) { proposals::misname(client, start) } else { start };
    if client.start_from(start).await.is_ok() && world.chance(0.5) {
        client.fill_from(Slot(0)).await;
    }
}

/// Opens a slot that has begun, and publishes if this node leads it.
pub async fn enter(client: &Client, slot: Slot) {
    let (world, plan) = (&client.world, &client.world.plan);
    lag(client, 0.08).await;
    if !plan.is_clock() {
        if client.me != KEEPER && world.mishap(0.1) {
            return;
        }
        let epoch = plan.epoch_of(slot);
        if !client.model().has_epoch_of(plan, slot) {
            if client.me == KEEPER || !world.mishap(0.7) {
                client.add_epoch(epoch).await;
            } else if world.chance(0.3) {
                client.open_slot(slot, plan.leader_under(epoch - 1, slot)).await;
                client.add_epoch(epoch).await;
            }
        }
        client.open_slot(slot, plan.leader(slot)).await;
    }
    if plan.leader(slot) == client.me && !world.is_halted.get() {
        lead(client, slot).await;
    }
}

pub async fn lead(client: &Client, slot: Slot) {
    let world = &client.world;
    let (parent, bytes) = (proposals::choose_parent(world, slot), proposals::new_bytes(world));
    let version = world.ledger.borrow_mut().make(client.me, slot, parent, bytes);
    let patience = ms(if world.mishap(0.05) { world.draw(0..=30) } else { 1_000_000 });
    match world.tasks.within(patience, client.publish(&version)).await {
        Some(Ok(block)) => proposals::propose(world, block),
        Some(Err(Error::Publish(PublishError::NoSigningFloor))) => give_floor(client).await,
        _ => {}
    }
}

/// Names a root that has just been finalized.
pub async fn finalize(client: &Client, block: BlockRef) {
    lag(client, 0.05).await;
    if !is_joining(client) && !client.world.mishap(0.15) {
        let by_id = client.world.chance(0.4);
        let is_last = client.ledger().tip() == Some(block);
        let says_so = match client.world.is_calm.get() {
            // That would take back a mistaken root, which the node is to give up by itself.
            true => client.model().running.wrong_roots.is_empty(),
            false => !by_id,
        };
        match is_last && says_so && !client.world.plan.is_clock() {
            true => client.name_last_root().await,
            false => client.set_root(block, by_id).await,
        }
        if client.world.chance(0.2) {
            client.status().await;
        }
    }
}

/// Follows the node's events, and resumes from the last root whenever it has lost them.
pub async fn subscribe(client: &Client) {
    let world = &client.world;
    loop {
        lag(client, 0.5).await;
        let mut cursor = Cursor::before(&client.model(), &client.ledger());
        let from = client.engine().subscriber.root.map_or(Slot(0), |root| root.slot);
        let call = client.node.subscribe(Some(from));
        let Ok(mut events) = client.call(format!("subscribe {from}"), call).await else { continue };
        cursor.begin(&client.model());
        while !world.mishap(0.015) {
            let timed = next_event(&mut events).await;
            world.counts().delivered += 1;
            let mut is_sound = false;
            client.check(|model, ledger, now| {
                is_sound = timed.is_err();
                let timed = match &timed {
                    Ok(timed) => timed,
                    Err(error) => return model.check_subscription_end(error),
                };
                cursor.check(model, ledger, now, timed)?;
                is_sound = true;
                client.engine().subscriber.learn(ledger, &timed.event)
            });
            if !is_sound || timed.is_err() {
                world.sleep_ms(500..=500).await;
                break;
            }
        }
    }
}
