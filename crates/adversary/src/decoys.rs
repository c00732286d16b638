//! A leader that sends every node a few shreds, so that they draw the wrong conclusions about
//! honest relays, about their own links, or about an honest block.

use kestrel_protocol::{Body, Message, RelayMapId, Route, default_map};
use kestrel_scenario::time::{MILLI, Micros};
use kestrel_shred::CodedSet;

use crate::plot::{Plot, Sends};

/// A trickle begins this long before its slot, which is about when the slot becomes live. It then
/// begins this many sets, this far apart.
pub(crate) const TRICKLE_LEAD: Micros = 1_200 * MILLI;
const TRICKLED_SETS: usize = 4;
const TRICKLE_GAP: Micros = 1_400 * MILLI;

/// The block with the made-up parent is sent this long before the slot that it is meant to spoil.
pub(crate) const MISLABEL_LEAD: Micros = 200 * MILLI;

/// Announces a first wave, and tells every node of its sets. No shred comes down any tree, so every
/// relay seems to have failed every leaf.
pub(crate) fn empty_trees(plot: &Plot, start: Micros) -> Sends {
    let (script, slot) = (&plot.script, plot.scripted.slot);
    let (key, id) = (script.test_key(plot.scripted.leader), RelayMapId::FIRST_WAVE);
    let mut map = default_map(&plot.cluster, slot);
    // With few relays, nearly every node is a leaf of every tree.
    map.shape.relays = map.members.len().isqrt() as u16 + 1;
    let parts = map.sign(script.cluster, &key, slot, id);
    let map = parts.into_iter().map(|part| Message::RelayMap(part).encode());
    let sets = plot.sets_of(&plot.scripted);
    let shreds = sets[..sets.len() - 1].iter().map(|set| first_shred(set, Route::LATER_WAVE));
    map.chain(shreds).flat_map(|body| to_everyone(plot, start, body)).collect()
}

/// Keeps a set unfinished at every node for as long as the slot is live, which looks like overload.
pub(crate) fn trickle(plot: &Plot, start: Micros) -> Sends {
    let sets = plot.sets_of(&plot.scripted);
    let route = Route::Tree(RelayMapId::DEFAULT);
    let timed = (0..).map(|number| start + number * TRICKLE_GAP).zip(&sets[..TRICKLED_SETS]);
    timed.flat_map(|(at, set)| to_everyone(plot, at, first_shred(set, route))).collect()
}

/// Sends a block whose made-up parent gives nodes a reason to want a block of the previous slot.
/// One shred of each of that slot's honest sets then follows, labelled as repair.
pub(crate) fn mislabel(plot: &Plot, start: Micros) -> Sends {
    let (script, own) = (&plot.script, &plot.scripted);
    let block = plot.sets_of(own);
    let shreds = block.iter().flat_map(CodedSet::shreds);
    let pushed = shreds.map(|shred| Body::Shred(Route::LATER_WAVE, shred.into()));
    let mut sends = Vec::from_iter(pushed.flat_map(|body| to_everyone(plot, start, body)));

    let previous = own.parent.and_then(|parent| script.slot(parent.slot));
    let Some(honest) = previous.filter(|it| it.cheat.is_none()) else { return sends };
    let sets = plot.sets_of(honest);
    let (first, last) = (script.publish_at(honest), script.last_byte_at(honest));
    // The cheat cannot have a shred sooner than its leader could have sent one straight to it.
    let distance = script.world.one_way(honest.leader, own.leader);
    for (number, set) in (1..).zip(&sets) {
        let at = first + (last - first) * number / sets.len() as Micros + distance;
        sends.extend(to_everyone(plot, at, first_shred(set, Route::Repair)));
    }
    sends
}

fn first_shred(set: &CodedSet, route: Route) -> Body {
    Body::Shred(route, set.shred(0).into())
}

fn to_everyone(plot: &Plot, at: Micros, body: Body) -> impl Iterator<Item = (Micros, usize, Body)> {
    plot.others().map(move |node| (at, node, body.clone()))
}
