//! What a run cost in bytes, processor time and memory, for each byte of block that was sent.

use kestrel_scenario::record::{Counters, Mode};
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::{Cheat, ScriptedSlot};
use kestrel_scenario::time::{NEVER, SECOND, Span};

use crate::history::Run;
use crate::report::{ControlRate, Costs, MeanAndMax};

pub(crate) fn measure(run: &Run) -> Costs {
    let block_bytes = block_bytes(run);
    let live_nodes = live_nodes(run);
    let (mut all, mut live) = (Counters::default(), Counters::default());
    run.nodes.iter().for_each(|history| all += &history.counters);
    live_nodes.iter().for_each(|counters| live += counters);
    let live_count = live_nodes.len() as f64;
    let always = Span::new(-NEVER, NEVER);
    let honest = run.nodes.iter().filter(|it| !it.touched_by(always, FaultKind::is_dishonest));
    let most_sent = honest.map(|history| history.counters.bytes_sent).fold(0, u64::max);
    let ratio = |part: u64, whole: f64| (whole > 0.0).then(|| part as f64 / whole);
    let real = run.record.mode == Mode::Cluster;
    let blocks = run.script.slots.iter().filter(|it| broadcast_bytes(run, it) > 0.0).count();
    let live_mb = live_count * block_bytes / 1e6;
    Costs {
        measured_loss: ratio(all.link_losses, all.link_packets as f64)
            .filter(|_| !run.script.scenario.network.external),
        wire_bytes_per_block_byte: ratio(live.bytes_addressed, live_count * block_bytes),
        dead_node_bytes_per_block_byte: ratio(all.bytes_to_dead, block_bytes_while_dead(run)),
        max_egress_per_block_byte: ratio(most_sent, block_bytes),
        packets_per_block: ratio(
            live.packets_sent.saturating_sub(live.idle_packets),
            live_count * blocks as f64,
        ),
        control_packets_per_second: control_rate(run, &live_nodes, &live),
        cpu_ms_per_node_per_mb: ratio(live.cpu_us, 1e3 * live_mb).filter(|_| real),
        max_rss_mb: real.then_some(all.max_rss_bytes as f64 / 1e6),
        uninjected_drops: real.then_some(all.uninjected_drops),
    }
}

/// The counters of the nodes that no fault ever touched. If faults touched every node, every node counts.
pub(crate) fn live_nodes<'a>(run: &'a Run) -> Vec<&'a Counters> {
    let any_untouched = run.nodes.iter().any(|history| history.touches.is_empty());
    let live_nodes = run.nodes.iter().filter(|it| it.touches.is_empty() || !any_untouched);
    live_nodes.map(|history| &history.counters).collect()
}

/// The control packets a second of the `nodes`, whose counters add up to `sum`.
fn control_rate(run: &Run, nodes: &[&Counters], sum: &Counters) -> ControlRate {
    let slots = run.script.slots_span();
    let seconds = (slots.until - slots.from) as f64 / SECOND as f64;
    let rate = |count: &dyn Fn(&Counters) -> u64| MeanAndMax {
        mean: count(sum) as f64 / nodes.len() as f64 / seconds,
        max: nodes.iter().copied().map(count).fold(0, u64::max) as f64 / seconds,
    };
    let of_kind = |kind| rate(&|it| it.control_by_kind.get(kind).copied().unwrap_or(0));
    let MeanAndMax { mean, max } = rate(&|it| it.control_packets);
    let by_kind = sum.control_by_kind.keys().map(|kind| (kind.clone(), of_kind(kind))).collect();
    ControlRate { mean, max, by_kind }
}

/// The bytes of block that the network had to carry. Every cost is divided by this.
pub(crate) fn block_bytes(run: &Run) -> f64 {
    run.script.slots.iter().map(|slot| broadcast_bytes(run, slot)).sum()
}

/// The bytes of one slot's block that left its leader and reached the network. A leader that is
/// cut off still reports its block sent, but the block costs the other nodes nothing, unless they
/// fetch it later.
fn broadcast_bytes(run: &Run, slot: &ScriptedSlot) -> f64 {
    let span = run.script.span_of(slot.slot);
    let isolates = |kind| matches!(kind, FaultKind::Cut {} | FaultKind::Partition { .. });
    let reached_the_rest = !run.nodes[slot.leader].touched_by(span, isolates)
        || (run.nodes.iter().filter(|node| !node.touched_by(span, isolates)))
            .any(|node| !node.in_slot(slot.slot).completions.is_empty());
    match slot.cheat {
        _ if !run.was_sent(slot) || !reached_the_rest => 0.0,
        Some(Cheat::Truncate) => slot.len as f64 / 2.0,
        Some(Cheat::EmptyTrees | Cheat::Trickle) => 0.0,
        _ => slot.len as f64,
    }
}

/// The sum, over the nodes, of the block bytes that were broadcast while the node was dead. A
/// block counts for a node that was dead in the middle of its slot.
fn block_bytes_while_dead(run: &Run) -> f64 {
    let of_slot = |slot: &ScriptedSlot| {
        let span = run.script.span_of(slot.slot);
        let middle = span.from.midpoint(span.until);
        let is_dead = |&node: &usize| {
            let mut faults = run.script.faults_of(node);
            faults.any(|(_, fault)| fault.kind.silences_node() && fault.span.contains(middle))
        };
        broadcast_bytes(run, slot) * (0..run.nodes.len()).filter(is_dead).count() as f64
    };
    run.script.slots.iter().map(of_slot).sum()
}
