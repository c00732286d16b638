//! Measures how nodes fare while they are overloaded. No promise covers that, and such nodes are in
//! no pair, so these figures are the only sign of it in a report.

use kestrel_scenario::record::RecordEvent;
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::time::{self, NEVER, Span};

use crate::history::{History, Run};
use crate::report::{CapacityRange, SlowedNode};

/// One entry for each node and each `slow` fault during which blocks were sent.
pub(crate) fn slowed_nodes(run: &Run) -> Vec<SlowedNode> {
    let slowed = run.histories().flat_map(|(node, history)| {
        let touches = history.touches.iter().filter(|it| matches!(it.kind, FaultKind::Slow { .. }));
        touches.map(move |touch| slowed_node(run, node, history, touch.span))
    });
    slowed.filter(|it| it.blocks > 0).collect()
}

fn slowed_node(run: &Run, node: usize, history: &History, span: Span) -> SlowedNode {
    let of_others = run.script.slots.iter().filter(|it| it.cheat.is_none() && it.leader != node);
    let in_span = of_others.filter(|it| span.contains(run.script.span_of(it.slot).from));
    let sent = Vec::from_iter(in_span.filter(|it| run.was_sent(it)).map(|it| it.block()));
    let completed_at = |&block| history.completion(block).map_or(NEVER, |it| it.at);
    let rooted = sent.iter().filter(|&&block| run.script.on_chain(block));
    let caught_up_at = rooted.map(completed_at).fold(span.until, Ord::max);
    SlowedNode {
        node,
        blocks: sent.len(),
        completed: sent.iter().map(completed_at).filter(|&at| span.contains(at)).count(),
        catch_up_ms: (caught_up_at < NEVER).then(|| time::to_ms(caught_up_at - span.until)),
        max_rss_mb: Some(history.counters.max_rss_bytes as f64 / 1e6).filter(|&mb| mb > 0.0),
    }
}

/// What the leaders' clients were told as they published, if any was told.
pub(crate) fn capacity(run: &Run) -> Option<CapacityRange> {
    let entries = run.nodes.iter().flat_map(|history| &history.entries);
    let mut told = Vec::from_iter(entries.filter_map(|(_, event)| match **event {
        RecordEvent::Capacity { bytes_per_second } => Some(bytes_per_second),
        _ => None,
    }));
    told.sort_unstable();
    Some(CapacityRange { min: *told.first()?, p50: told[told.len() / 2], max: *told.last()? })
}
