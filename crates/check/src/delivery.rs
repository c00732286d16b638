//! Measures what becomes of the offered bytes, in the whole run and in each window. Unlike the
//! promises, these figures tell a block that was refused from one that was signed and came late.

use kestrel_scenario::record::RecordEvent;
use kestrel_scenario::scenario::Window;
use kestrel_scenario::script::ON_TIME;
use kestrel_scenario::time::{self, Micros, SECOND, Span};

use crate::costs::live_nodes;
use crate::history::Run;
use crate::pairs::{Measured, Pair, percentiles};
use crate::report::{Delivery, WindowReport};

pub(crate) fn whole_run(run: &Run, blocks: &[Measured]) -> Delivery {
    measure(run, &Vec::from_iter(blocks), run.script.slots_span())
}

pub(crate) fn windows(run: &Run, blocks: &[Measured]) -> Vec<WindowReport> {
    let windows = run.script.scenario.windows.iter().enumerate();
    windows.map(|(index, window)| measure_window(run, blocks, index, window)).collect()
}

fn measure_window(run: &Run, blocks: &[Measured], index: usize, window: &Window) -> WindowReport {
    let (script, span) = (run.script, run.script.span_of_window(window));
    let is_inside = |slot| window.contains(script.scenario.height_of(slot), script.lane_of(slot));
    let blocks = Vec::from_iter(blocks.iter().filter(|it| is_inside(it.slot.slot)));
    let signed = blocks.iter().filter(|it| it.is_signed(run));
    let signed_pairs = signed.clone().flat_map(|it| &it.pairs);
    let missed = blocks.iter().filter(|it| share(it, Pair::is_complete_within_1s) < 0.99);
    let mended = missed.map(|it| script.span_of(it.slot.slot).until).fold(span.from, Ord::max);
    let live = live_nodes(run);
    let control: u64 = live.iter().filter_map(|it| it.control_by_window.get(index)).sum();
    WindowReport {
        name: window.name.clone(),
        delivery: measure(run, &blocks, span),
        after_last_byte_ms: percentiles(signed_pairs.map(|pair| pair.after_last_byte)),
        sending_ms: percentiles(signed.map(|it| it.sending(run))),
        on_time_after_ms: (mended < span.until).then(|| time::to_ms(mended - span.from)),
        vote_beyond_path_ms: percentiles(waits_of_votes(run, span).map(Some)),
        control_packets_per_second: control as f64 / live.len() as f64 / seconds(span),
    }
}

/// How much longer than their paths the votes took that were sent in `span`, between nodes that no fault has picked.
fn waits_of_votes(run: &Run, span: Span) -> impl Iterator<Item = Micros> {
    let is_untouched = |node: usize| run.nodes[node].touches.is_empty();
    let receivers = (0..run.nodes.len()).filter(move |&it| is_untouched(it));
    receivers.flat_map(move |to| {
        run.nodes[to].entries.iter().filter_map(move |&(at, event)| match *event {
            RecordEvent::Vote { from, after }
                if span.contains(at - after) && is_untouched(from) =>
            {
                Some(after - run.script.world.one_way(from, to))
            }
            _ => None,
        })
    })
}

fn measure(run: &Run, blocks: &[&Measured], span: Span) -> Delivery {
    let (mut offered, mut signed, mut on_time) = (0.0, 0.0, 0.0);
    let (mut refused_blocks, mut shortened_blocks) = (0, 0);
    for block in blocks {
        let (len, wanted) = (block.slot.len, run.script.wanted_len(block.slot.slot));
        offered += wanted as f64;
        shortened_blocks += usize::from(block.is_cut(run));
        if block.is_signed(run) {
            signed += len as f64;
            on_time += len as f64 * share_within_1s_of_signature(run, block);
        } else {
            refused_blocks += 1;
        }
    }
    Delivery {
        offered_bytes_per_second: offered / seconds(span),
        signed_bytes_per_second: signed / seconds(span),
        on_time_bytes_per_second: on_time / seconds(span),
        signed_within_1s_share: (signed > 0.0).then(|| on_time / signed),
        refused_blocks,
        shortened_blocks,
    }
}

/// No event tells of a block's last signature. But the leader then stores the block and sends the rest of
/// it, so the earlier of those two stands for it. A block that the leader never finished counts as late.
fn share_within_1s_of_signature(run: &Run, block: &Measured) -> f64 {
    let completed = |node: usize| run.nodes[node].completion(block.slot.block()).map(|it| it.at);
    let signed = completed(block.slot.leader).into_iter().chain(block.last_shred).min();
    share(block, |pair| {
        completed(pair.node).zip(signed).is_some_and(|(at, from)| at <= from + ON_TIME)
    })
}

fn share(block: &Measured, counts: impl Fn(&Pair) -> bool) -> f64 {
    block.pairs.iter().filter(|pair| counts(pair)).count() as f64 / block.pairs.len().max(1) as f64
}

fn seconds(span: Span) -> f64 {
    (span.until - span.from) as f64 / SECOND as f64
}
