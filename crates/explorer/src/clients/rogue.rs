//! A validator that cheats. It equivocates, signs blocks in slots that it does not lead, sends
//! parts of blocks, and passes on other leaders' shreds with forged signatures.

use std::rc::Rc;

use kestrel_protocol::{
    Body, Datagram, Message, Nonce, RelayMapId, Request, Route, ValidatorIndex,
};
use kestrel_shred::{CodedSet, SetId, Shred, Slot};

use crate::clients::proposals::{choose_parent, new_bytes, propose};
use crate::model::ledger::Version;
use crate::plan::ms;
use crate::story::Weight;
use crate::world::World;

const ROUTES: [Route; 5] = [
    Route::LATER_WAVE,
    Route::LATER_WAVE,
    Route::Repair,
    Route::Evidence,
    Route::Tree(RelayMapId::DEFAULT),
];

/// Listens to the nodes and answers them, and now and then signs a slot of somebody else's.
pub async fn run(world: Rc<World>) {
    let (plan, rogue) = (&world.plan, world.plan.rogue());
    loop {
        world.tasks.sleep(ms(if plan.is_rogue_active { 10 } else { 1000 })).await;
        let arrived = world.network.borrow_mut().receive(world.now(), rogue);
        if !plan.is_rogue_active {
            continue;
        }
        for (from, datagram) in arrived {
            let packets = Datagram::parse(&datagram).expect("a node sent it").into_packets();
            packets.for_each(|packet| hear(&world, from, packet.body));
        }
        let places = plan.lanes.iter().filter_map(|lane| world.place(lane));
        for current in places.filter(|_| world.mishap(0.01)) {
            let recent =
                world.pick(world.ledgers[current].borrow().chain.keys().rev().take(3).copied());
            lead(&world, recent.filter(|_| world.chance(0.3)).unwrap_or(current));
        }
    }
}

/// Signs one or two versions of a slot, and sends each node all, some or none of each.
pub fn lead(world: &Rc<World>, slot: Slot) {
    let plan = &world.plan;
    for _ in 0..if plan.is_rogue_active { world.draw(1..=2) } else { 0 } {
        let (parent, bytes) = (choose_parent(world, slot), new_bytes(world));
        let version = world.ledgers[slot].borrow_mut().make(plan.rogue(), slot, parent, bytes);
        world.note(None, Weight::Detail, format!("the rogue signs {}", version.block));
        for node in 0..plan.nodes {
            let share = world.pick([0.0, 0.2, 1.0, 1.0]).unwrap();
            let route = world.pick(ROUTES).unwrap();
            let shreds = version.sets.iter().flat_map(CodedSet::shreds);
            for shred in shreds.filter(|_| world.chance(share)) {
                send(world, node, Body::Shred(route, (*shred).clone()));
            }
        }
        propose(world, version.block);
    }
}

fn hear(world: &World, from: usize, body: Body) {
    match body {
        Body::Shred(_, shred) if world.chance(0.1) => {
            let node = world.draw(0..=world.plan.nodes as u64 - 1) as usize;
            let Some(version) = version_of(world, shred.signed_header().id()) else { return };
            let set = &version.sets[usize::from(shred.signed_header().number)];
            send_set(world, node, world.pick(ROUTES).unwrap(), set, true);
        }
        Body::Message(bytes) => {
            if let Ok(Message::Request(nonce, request)) = Message::parse(&bytes) {
                answer(world, from, nonce, request);
            }
        }
        _ => {}
    }
}

/// Serves its own blocks properly, and other leaders' with forged signatures.
fn answer(world: &World, to: usize, nonce: Nonce, request: Request) {
    let (Request::Shreds { set, .. } | Request::Headers { set, .. }) = request else { return };
    let Some(version) = version_of(world, set).filter(|_| world.chance(0.8)) else { return };
    let from_set = version.sets.iter().rev().skip_while(|it| it.header().id() != set);
    if let Request::Headers { .. } = request {
        let headers = from_set.map(|set| **set.header()).collect();
        send(world, to, Message::Headers(nonce, headers).encode());
    } else {
        let is_forged = version.signer != world.plan.rogue();
        from_set.take(1).for_each(|set| send_set(world, to, Route::Repair, set, is_forged));
    }
}

fn version_of(world: &World, set: SetId) -> Option<Rc<Version>> {
    world.ledgers[set.slot()].borrow().version_of_set(set).cloned()
}

fn send_set(world: &World, to: usize, route: Route, set: &CodedSet, is_forged: bool) {
    for shred in set.shreds() {
        let (mut bytes, signature) = (shred.as_bytes().to_vec(), set.header().signature());
        let at = bytes.windows(signature.len()).position(|it| it == signature);
        bytes[at.expect("a shred has its signature")] ^= u8::from(is_forged);
        send(world, to, Body::Shred(route, Shred::parse(&bytes).expect("it is well formed")));
    }
}

fn send(world: &World, to: usize, body: Body) {
    let (plan, rng) = (&world.plan, &mut world.rng.borrow_mut());
    let packet = plan.rogue_keys.seal(ValidatorIndex(to as u32), body);
    world.network.borrow_mut().send(rng, world.now(), plan.rogue(), to, &packet);
}
