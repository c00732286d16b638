//! A leader that sends shreds down its trees which make no valid block: they are badly coded, or
//! they stop half way.

use kestrel_protocol::{Body, Heads, Layout, RelayMapId, Route, WaveTrees, default_map};
use kestrel_scenario::time::Micros;
use kestrel_shred::{CodedSet, Header, PAYLOAD_BYTES};

use crate::plot::{Plot, Sends};

/// How many nodes are shown each bad set. Each costs the leader a whole copy of the block.
const SHOWN_NODES: usize = 4;

/// The first half of the block.
pub(crate) fn truncated(plot: &Plot, start: Micros) -> Sends {
    let sets = plot.sets_of(&plot.scripted);
    let mut sends = down_the_trees(plot, &sets, start);
    sends.truncate(sets[..sets.len() / 2].iter().map(|set| set.header().shape.total()).sum());
    sends
}

/// A block whose middle set is badly coded.
pub(crate) fn bad_code(plot: &Plot, start: Micros) -> Sends {
    let mut sets = plot.sets_of(&plot.scripted);
    let half = sets.len() / 2;
    spoil(plot, &mut sets[half..], 1);
    down_the_trees(plot, &sets, start)
}

/// A block whose every set is badly coded. A leaf that cannot rebuild a set from bare shreds searches
/// them for a garbler's, and limits how many such searches are open. So as each set has come down the
/// trees, the leader sends a few leaves enough whole shreds to end that search.
pub(crate) fn bad_sets_one_by_one(plot: &Plot, start: Micros) -> Sends {
    let mut sets = plot.sets_of(&plot.scripted);
    spoil(plot, &mut sets, usize::MAX);
    let mut sends = down_the_trees(plot, &sets, start);
    let mut sent = 0;
    for set in &sets {
        sent += set.header().shape.total();
        let sent_at = sends[sent - 1].0;
        for victim in plot.others().rev().take(SHOWN_NODES) {
            // The trees take about twice as long as the direct path.
            let at = sent_at + plot.script.world.one_way(plot.scripted.leader, victim);
            let shreds = set.shreds().take(set.header().shape.data());
            sends.extend(shreds.map(|it| (at, victim, Body::Shred(Route::LATER_WAVE, it.into()))));
        }
    }
    sends
}

/// Spreads the shreds evenly over the slot, each to the head of its tree.
fn down_the_trees(plot: &Plot, sets: &[CodedSet], start: Micros) -> Sends {
    let (cluster, slot, id) = (&plot.cluster, plot.scripted.slot, RelayMapId::DEFAULT);
    let trees = WaveTrees::new(cluster, slot, id, &default_map(cluster, slot));
    let heads = cluster.uses_stripes().then(|| {
        Heads::anywhere(Layout::new(cluster, cluster.epoch(slot)).into(), cluster.leader(slot))
    });
    let count: usize = sets.iter().map(|set| set.header().shape.total()).sum();
    let times = (0..).map(|sent| start + plot.script.time_of(1.0) * sent / count as Micros);
    let sends = times.zip(sets.iter().flat_map(CodedSet::shreds)).map(|(at, shred)| {
        if let Some((head, body)) = heads.as_ref().and_then(|it| it.hand_over(&shred, 0)) {
            return (at, head.get(), body);
        }
        let head = trees.tree(shred.signed_header().number, shred.index()).head();
        (at, head.get(), Body::Shred(Route::Tree(id), shred.into()))
    });
    sends.collect()
}

/// Alters one recovery shred in each of the first `count` of `sets`, and signs all the sets again so
/// that they form one chain.
fn spoil(plot: &Plot, sets: &mut [CodedSet], count: usize) {
    let key = plot.script.test_key(plot.scripted.leader);
    let mut previous = sets[0].header().previous;
    for (place, set) in sets.iter_mut().enumerate() {
        let mut payloads = set.payloads();
        if place < count {
            payloads[set.header().shape.data() * PAYLOAD_BYTES] ^= 1;
        }
        let header = Header { previous, ..**set.header() };
        *set = CodedSet::sign(header, payloads, plot.script.cluster, &key);
        previous = set.header().id();
    }
}
