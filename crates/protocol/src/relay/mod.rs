//! Sending shreds on down their trees.
//!
//! A shred is relayed at most once under each relay map, whichever version of the slot it is of,
//! and only when it comes from its parent in the tree or is rebuilt here. So nobody can make this
//! node send more than its duty, or send in a loop.

pub(crate) mod maps;
mod pending;

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_shred::{CodedSet, Shred, Slot, Unhashed, VerifiedShred};

use crate::cluster::epoch::ValidatorIndex;
use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outcome::DropReason;
use crate::io::outputs::Outputs;
use crate::io::signature_budget::SignatureBudget;
use crate::relay::maps::RelayMaps;
use crate::relay::pending::AwaitingRelayMap;
use crate::time::Time;
use crate::tree::{SlotTrees, Tree};
use crate::wire::packet::{Body, Route};
use crate::wire::relay_map::{RelayMap, RelayMapId, SignedRelayMap};
use crate::wire::shred_bitmap::ShredBitmap;

/// One set number under one relay map.
#[derive(Clone, Copy, Default)]
struct SetRelayState {
    relayed: ShredBitmap,
    /// Those that came from their parents, since anyone can put any relay map's number on a shred.
    arrived: ShredBitmap,
    /// Those that came before the relay map did.
    awaiting_map: ShredBitmap,
}

#[derive(Default)]
struct SlotRelay {
    /// By relay map. Its trees are laid out when a shred first names it.
    slot_trees: [Option<Arc<SlotTrees>>; RelayMapId::COUNT],
    /// By set number. The coding rule bounds it.
    states: Vec<[SetRelayState; RelayMapId::COUNT]>,
}

impl SlotRelay {
    /// The trees of a relay map, if it is known, and what has passed down them in one set.
    fn under(
        &mut self,
        env: &Env,
        maps: &RelayMaps,
        slot: Slot,
        number: u16,
        map_id: RelayMapId,
    ) -> (Option<&SlotTrees>, &mut SetRelayState) {
        if self.states.len() <= number.into() {
            self.states.resize_with(usize::from(number) + 1, Default::default);
        }
        let slot_trees = &mut self.slot_trees[map_id.get()];
        if slot_trees.is_none() {
            let empty = (map_id == RelayMapId::default()).then(RelayMap::default);
            let known = empty.as_ref().or(maps.get(slot, map_id).map(|signed| &signed.map));
            *slot_trees = known.map(|map| env.compute.slot_trees(&env.cluster, slot, map));
        }
        (slot_trees.as_deref(), &mut self.states[usize::from(number)][map_id.get()])
    }
}

/// The live slots' trees, and what has been sent down them.
#[derive(Default)]
pub(crate) struct Relay {
    slots: BTreeMap<Slot, SlotRelay>,
    maps: RelayMaps,
    awaiting_map: AwaitingRelayMap,
}

impl Relay {
    pub(crate) fn wake_at(&self) -> Time {
        self.awaiting_map.wake_at()
    }

    /// Asks for the relay maps that shreds are waiting for.
    pub(crate) fn tick(&mut self, env: &Env, out: &mut Outputs) {
        self.awaiting_map.tick(env, out);
    }

    pub(crate) fn maps(&self) -> &RelayMaps {
        &self.maps
    }

    /// The maps, for this node's leader to add its own to.
    pub(crate) fn maps_mut(&mut self) -> &mut RelayMaps {
        &mut self.maps
    }

    /// Takes a relay map that its leader signed, from anyone. The first under each number stands.
    pub(crate) fn learn_map(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        signatures: &mut SignatureBudget,
        from: ValidatorIndex,
        signed: SignedRelayMap,
    ) -> Result<(), DropReason> {
        let live = env.clock().live(signed.slot);
        if env.now < live.start {
            return Err(DropReason::Early);
        }
        if env.now >= live.end || signed.number == RelayMapId::default() {
            return Err(DropReason::Unsolicited);
        }
        let name @ (slot, number) = (signed.slot, signed.number);
        if self.maps.get(slot, number).is_none() {
            let leader = env.signer(slot)?;
            signatures.check(env, out, from, || signed.verify(env.cluster.id(), &leader))?;
            self.maps.insert(signed);
            for waiting in self.awaiting_map.release(name) {
                self.relay(env, out, waiting.from, number, &waiting.shred);
            }
        }
        Ok(())
    }

    /// Sends on a shred that has just come from `from`, if this node owes it to anyone.
    pub(crate) fn relay(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        from: ValidatorIndex,
        map_id: RelayMapId,
        shred: &VerifiedShred,
    ) {
        let (header, index) = (shred.signed_header(), shred.index());
        let Some(me) = env.me.filter(|_| env.clock().live(header.slot).contains(&env.now)) else {
            return;
        };
        let relay = self.slots.entry(header.slot).or_default();
        let (slot_trees, state) = relay.under(env, &self.maps, header.slot, header.number, map_id);
        let Some(slot_trees) = slot_trees else {
            if state.awaiting_map.insert(index) {
                out.count(Counter::UnknownRelayMapShreds);
                self.awaiting_map.keep(env.now, from, map_id, shred.clone());
            }
            return;
        };
        let tree = slot_trees.tree(header.number, index);
        if tree.parent(me) != Some(from) {
            return;
        }
        state.arrived.insert(index);
        if tree.has_duty(me) && state.relayed.insert(index) {
            out.count(Counter::RelayedShreds);
            send_down(env, out, &tree, me, map_id, shred);
        }
    }

    /// Whether it is certain that this node need not send `shred` on under `map_id`.
    pub(crate) fn needs_no_relay(&self, env: &Env, map_id: RelayMapId, shred: &Unhashed) -> bool {
        let (slot, number, index) = shred.place();
        let (Some(me), Some(relay)) = (env.me, self.slots.get(&slot)) else { return false };
        let state =
            relay.states.get(usize::from(number)).map(|relay_maps| &relay_maps[map_id.get()]);
        relay.slot_trees[map_id.get()].as_ref().is_some_and(|slot_trees| {
            !slot_trees.tree(number, index).has_duty(me)
                || state.is_some_and(|state| state.relayed.contains(index))
        })
    }

    /// The relay maps under which shreds of a set have come from their parents. If there are
    /// several, [`Self::relay_rebuilt`] must choose, and then it matters who sent each shred.
    pub(crate) fn maps_in_use(&self, slot: Slot, number: u16) -> impl Iterator<Item = RelayMapId> {
        let states = self.slots.get(&slot).and_then(|relay| relay.states.get(usize::from(number)));
        RelayMapId::all().filter(move |map_id| {
            states.is_some_and(|states| states[map_id.get()].arrived != ShredBitmap::default())
        })
    }

    /// Sends the shreds of a rebuilt set that this node owed and never got. This is what stops
    /// loss from compounding with depth.
    pub(crate) fn relay_rebuilt(&mut self, env: &Env, out: &mut Outputs, coded: &CodedSet) {
        let header = coded.header();
        let (Some(me), Some(relay)) = (env.me, self.slots.get_mut(&header.slot)) else { return };
        let Some(states) = relay.states.get(usize::from(header.number)) else { return };
        // Only the relay map that most shreds named: a few mislabelled ones must not double the
        // traffic.
        let arrivals = |map_id: &RelayMapId| states[map_id.get()].arrived.count();
        let is_shortcut = |map_id: &RelayMapId| {
            relay.slot_trees[map_id.get()]
                .as_ref()
                .is_some_and(|slot_trees| slot_trees.is_shortcut())
        };
        let relay_maps =
            RelayMapId::all().filter(|map_id| arrivals(map_id) > 0 && !is_shortcut(map_id));
        let busiest = relay_maps.max_by_key(arrivals);
        let Some(map_id) = busiest else { return };
        let (Some(slot_trees), state) =
            relay.under(env, &self.maps, header.slot, header.number, map_id)
        else {
            return;
        };

        for index in header.shape.indices() {
            let tree = slot_trees.tree(header.number, index);
            let owes = tree.has_duty(me) && state.relayed.insert(index);
            if owes && tree.children(me).next().is_some() {
                out.count(Counter::RelayedRebuiltShreds);
                let body = Body::Shred(Route::Tree(map_id), coded.shred(index).into());
                tree.children(me).for_each(|child| out.send_bulk(env, child, body.clone()));
            }
        }
    }

    /// Forgets the slots that `doomed` picks.
    pub(crate) fn forget(&mut self, doomed: impl Fn(Slot) -> bool) {
        self.maps.forget(&doomed);
        self.slots.retain(|&slot, _| !doomed(slot));
    }
}

/// Sends `shred` to the children of `me`.
pub(crate) fn send_down(
    env: &Env,
    out: &mut Outputs,
    tree: &Tree,
    me: ValidatorIndex,
    map_id: RelayMapId,
    shred: &Shred,
) {
    for child in tree.children(me) {
        out.send(env, child, Body::Shred(Route::Tree(map_id), shred.clone()));
    }
}
