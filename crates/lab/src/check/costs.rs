//! What a run cost in bytes, processor time and memory, for each byte of block that was sent.

use super::history::Run;
use crate::record::{Counters, Mode};
use crate::report::Costs;
use crate::scenario::FaultKind;
use crate::time::{NEVER, Span};

pub(super) fn measure(run: &Run) -> Costs {
    let sent = run.plan.slots.iter().filter(|slot| run.was_sent(slot));
    let block_bytes = sent.map(|slot| slot.len as f64).sum::<f64>();

    // A live node is one that no fault ever touched. If all were touched, all count.
    let any_untouched = run.nodes.iter().any(|history| history.touches.is_empty());
    let (mut all, mut live, mut live_count) = (Counters::default(), Counters::default(), 0.0);
    let mut most_sent = 0;
    for history in &run.nodes {
        all += history.counters;
        if history.touches.is_empty() || !any_untouched {
            live += history.counters;
            live_count += 1.0;
        }
        if !history.touched_by(Span::new(-NEVER, NEVER), FaultKind::is_dishonest) {
            most_sent = most_sent.max(history.counters.bytes_sent);
        }
    }
    let ratio = |part: u64, whole: f64| (whole > 0.0).then(|| part as f64 / whole);
    let real = run.record.mode == Mode::Cluster;
    let live_mb = live_count * block_bytes / 1e6;
    Costs {
        measured_loss: ratio(all.link_losses, all.link_packets as f64)
            .filter(|_| !run.plan.scenario.network.external),
        wire_bytes_per_block_byte: ratio(live.bytes_addressed, live_count * block_bytes),
        max_egress_per_block_byte: ratio(most_sent, block_bytes),
        cpu_ms_per_node_per_mb: ratio(live.cpu_us, 1e3 * live_mb).filter(|_| real),
        max_rss_mb: real.then_some(all.max_rss_bytes as f64 / 1e6),
        uninjected_drops: real.then_some(all.uninjected_drops),
    }
}
