//! Sending shreds on down their trees.
//!
//! A shred is relayed at most once under each view, whichever version of the slot it is of, and
//! only when it comes from its parent in the tree or is rebuilt here. So nobody can make this node
//! send more than its duty, or send in a loop.

mod pending;

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_shred::{CodedSet, Shred, Slot, Unhashed, VerifiedShred};

use crate::cluster::epoch::ValidatorIndex;
use crate::io::context::Context;
use crate::io::counters::Counter;
use crate::relay::pending::Stranded;
use crate::tree::{Forest, Tree};
use crate::wire::packet::{Body, Route};
use crate::wire::relay_map::{SignedView, View, ViewNumber};
use crate::wire::shred_bitmap::Indices;

/// One set number under one view.
#[derive(Clone, Copy, Default)]
struct Passage {
    relayed: Indices,
    /// Those that came from their parents, since anyone can put any view's number on a shred.
    arrived: Indices,
    /// Those that came before the view did.
    stranded: Indices,
}

#[derive(Default)]
struct SlotRelay {
    /// By view. Its trees are laid out when a shred first names it.
    forests: [Option<Arc<Forest>>; ViewNumber::COUNT],
    /// By set number. The coding rule bounds it.
    passages: Vec<[Passage; ViewNumber::COUNT]>,
}

impl SlotRelay {
    /// The trees of a view, if it is known, and what has passed down them in one set.
    fn under(
        &mut self,
        cx: &Context,
        slot: Slot,
        number: u16,
        view: ViewNumber,
    ) -> (Option<&Forest>, &mut Passage) {
        if self.passages.len() <= number.into() {
            self.passages.resize_with(usize::from(number) + 1, Default::default);
        }
        let forest = &mut self.forests[view.get()];
        if forest.is_none() {
            let empty = (view == ViewNumber::default()).then(View::default);
            let known = empty.as_ref().or(cx.views.get(&(slot, view)).map(|signed| &signed.view));
            *forest = known.map(|view| cx.compute.forest(&cx.cluster, slot, view));
        }
        (forest.as_deref(), &mut self.passages[usize::from(number)][view.get()])
    }
}

/// The live slots' trees, and what has been sent down them.
#[derive(Default)]
pub(crate) struct Relay {
    slots: BTreeMap<Slot, SlotRelay>,
    pub(crate) stranded: Stranded,
}

impl Relay {
    /// Takes a view that its leader signed, from anyone. The first under each number stands.
    pub(crate) fn learn_view(
        &mut self,
        cx: &mut Context,
        from: ValidatorIndex,
        signed: SignedView,
    ) -> Result<(), Counter> {
        let live = cx.clock().live(signed.slot);
        if cx.now < live.start {
            return Err(Counter::PacketEarly);
        }
        if cx.now >= live.end || signed.number == ViewNumber::default() {
            return Err(Counter::PacketUnsolicited);
        }
        let name @ (slot, number) = (signed.slot, signed.number);
        if !cx.views.contains_key(&name) {
            let leader = cx.signer(slot)?;
            cx.check_signature(from, |cx| signed.verify(cx.cluster.id(), &leader))?;
            cx.views.insert(name, signed);
            for waiting in self.stranded.release(name) {
                self.pass_on(cx, waiting.from, number, &waiting.shred);
            }
        }
        Ok(())
    }

    /// Sends on a shred that has just come from `from`, if this node owes it to anyone.
    pub(crate) fn pass_on(
        &mut self,
        cx: &mut Context,
        from: ValidatorIndex,
        view: ViewNumber,
        shred: &VerifiedShred,
    ) {
        let (header, index) = (shred.signed_header(), shred.index());
        let Some(me) = cx.me.filter(|_| cx.clock().live(header.slot).contains(&cx.now)) else {
            return;
        };
        let relay = self.slots.entry(header.slot).or_default();
        let (forest, passage) = relay.under(cx, header.slot, header.number, view);
        let Some(forest) = forest else {
            if passage.stranded.insert(index) {
                cx.count(Counter::UnknownViewShreds);
                self.stranded.keep(cx.now, from, view, shred.clone());
            }
            return;
        };
        let tree = forest.tree(header.number, index);
        if tree.parent(me) != Some(from) {
            return;
        }
        passage.arrived.insert(index);
        if tree.has_duty(me) && passage.relayed.insert(index) {
            cx.count(Counter::RelayedShreds);
            send_down(cx, &tree, me, view, shred);
        }
    }

    /// Whether it is certain that this node need not send `shred` on under `view`.
    pub(crate) fn is_done_with(&self, cx: &Context, view: ViewNumber, shred: &Unhashed) -> bool {
        let (slot, number, index) = shred.place();
        let (Some(me), Some(relay)) = (cx.me, self.slots.get(&slot)) else { return false };
        let passage = relay.passages.get(usize::from(number)).map(|views| &views[view.get()]);
        relay.forests[view.get()].as_ref().is_some_and(|forest| {
            !forest.tree(number, index).has_duty(me)
                || passage.is_some_and(|passage| passage.relayed.contains(index))
        })
    }

    /// The views under which shreds of a set have come from their parents. If there are several,
    /// [`Self::settle_debts`] must choose, and then it matters who sent each shred.
    pub(crate) fn views_in_use(&self, slot: Slot, number: u16) -> impl Iterator<Item = ViewNumber> {
        let passages =
            self.slots.get(&slot).and_then(|relay| relay.passages.get(usize::from(number)));
        ViewNumber::all().filter(move |view| {
            passages.is_some_and(|passages| passages[view.get()].arrived != Indices::default())
        })
    }

    /// Sends the shreds of a rebuilt set that this node owed and never got. This is what stops
    /// loss from compounding with depth.
    pub(crate) fn settle_debts(&mut self, cx: &mut Context, coded: &CodedSet) {
        let header = coded.header();
        let (Some(me), Some(relay)) = (cx.me, self.slots.get_mut(&header.slot)) else { return };
        let Some(passages) = relay.passages.get(usize::from(header.number)) else { return };
        // Only the view that most shreds named: a few mislabelled ones must not double the traffic.
        let arrivals = |view: &ViewNumber| passages[view.get()].arrived.count();
        let is_shortcut = |view: &ViewNumber| {
            relay.forests[view.get()].as_ref().is_some_and(|forest| forest.is_shortcut())
        };
        let views = ViewNumber::all().filter(|view| arrivals(view) > 0 && !is_shortcut(view));
        let busiest = views.max_by_key(arrivals);
        let Some(view) = busiest else { return };
        let (Some(forest), passage) = relay.under(cx, header.slot, header.number, view) else {
            return;
        };
        let earlier = cx.transmits.len();
        for index in header.shape.indices() {
            let tree = forest.tree(header.number, index);
            let owes = tree.has_duty(me) && passage.relayed.insert(index);
            if owes && tree.children(me).next().is_some() {
                cx.count(Counter::RelayedRebuiltShreds);
                send_down(cx, &tree, me, view, &coded.shred(index));
            }
        }
        cx.transmits.range_mut(earlier..).for_each(|transmit| transmit.is_bulk = true);
    }

    /// Forgets the slots that `doomed` picks.
    pub(crate) fn forget(&mut self, cx: &mut Context, doomed: impl Fn(Slot) -> bool) {
        cx.views.retain(|&(slot, _), _| !doomed(slot));
        self.slots.retain(|&slot, _| !doomed(slot));
    }
}

/// Sends `shred` to the children of `me`.
pub(crate) fn send_down(
    cx: &mut Context,
    tree: &Tree,
    me: ValidatorIndex,
    view: ViewNumber,
    shred: &Shred,
) {
    for child in tree.children(me) {
        cx.send(child, Body::Shred(Route::Tree(view), shred.clone()));
    }
}
