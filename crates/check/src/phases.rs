//! Splits the waits of a real run into phases, and sets the last nodes beside the others.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kestrel_scenario::record::{MachineTime, Mode};
use kestrel_scenario::time::{self, Micros, SECOND, Span};

use crate::history::Run;
use crate::machines;
use crate::pairs::{Measured, Pair};
use crate::report::{Breakdown, Phase, Spread, WaitParts};

type PairOf<'a> = (&'a Measured<'a>, &'a Pair);

pub(crate) fn breakdown(run: &Run, blocks: &[Measured]) -> Option<Breakdown> {
    if run.record.mode != Mode::Cluster || blocks.is_empty() {
        return None;
    }
    let hosts = machines::by_host(run);
    let mut pairs =
        Vec::from_iter(blocks.iter().flat_map(|it| it.pairs.iter().map(move |pair| (it, pair))));
    pairs.retain(|(_, pair)| pair.after_last_byte.is_some());
    pairs.sort_by_key(|(_, pair)| pair.after_last_byte);
    let [nine_tenths, last_hundredth] = [90, 99].map(|percent| pairs.len() * percent / 100);
    let parts = |pairs| parts(run, &hosts, pairs);
    Some(Breakdown {
        leader_sent_ms: Spread::of(blocks.iter().map(|block| ms(sending(run, block)))),
        floor: phase(blocks, |pair| Some(pair.floor)),
        in_memory: phase(blocks, in_memory),
        on_disk: phase(blocks, on_disk),
        at_client: phase(blocks, |pair| pair.after_last_byte),
        first_90_percent: parts(&pairs[..nine_tenths]),
        next_9_percent: parts(&pairs[nine_tenths..last_hundredth]),
        last_1_percent: parts(&pairs[last_hundredth..]),
        machines: machines::summarise(&hosts),
    })
}

/// A wait that never ended is infinite, which JSON writes as `null`.
fn ms(wait: Option<Micros>) -> f64 {
    wait.map_or(f64::INFINITY, time::to_ms)
}

fn sending(run: &Run, block: &Measured) -> Option<Micros> {
    Some(block.last_shred? - run.script.last_byte_at(block.slot))
}

fn on_disk(pair: &Pair) -> Option<Micros> {
    Some(pair.after_last_byte? - pair.stages.unwrap_or_default().telling)
}

fn in_memory(pair: &Pair) -> Option<Micros> {
    Some(on_disk(pair)? - pair.stages.unwrap_or_default().storing)
}

fn phase(blocks: &[Measured], wait: impl Fn(&Pair) -> Option<Micros>) -> Phase {
    let of_block = |block: &Measured| Spread::of(block.pairs.iter().map(|pair| ms(wait(pair))));
    let each = Vec::from_iter(blocks.iter().map(of_block));
    let median = |part: fn(&Spread) -> f64| Spread::of(each.iter().map(part)).p50;
    Phase {
        half: median(|it| it.p50),
        nine_tenths: median(|it| it.p90),
        last: median(|it| it.max),
        all_pairs: Spread::of(blocks.iter().flat_map(|it| &it.pairs).map(|pair| ms(wait(pair)))),
    }
}

fn parts(run: &Run, hosts: &BTreeMap<usize, &MachineTime>, pairs: &[PairOf]) -> WaitParts {
    let count = pairs.len().max(1) as f64;
    let mean = |of: &dyn Fn(&PairOf) -> f64| pairs.iter().map(of).sum::<f64>() / count;
    let mean_ms = |of: &dyn Fn(&PairOf) -> Option<Micros>| mean(&|it| ms(of(it).or(Some(0))));
    let busy = |node| hosts.get(&run.script.world.host_of(node)).map(|time| time.busy());
    let mean_busy = |node: fn(&PairOf) -> usize| {
        let known = Vec::from_iter(pairs.iter().filter_map(|it| busy(node(it))));
        known.iter().sum::<f64>() / known.len().max(1) as f64
    };
    let upsets = Vec::from_iter(run.script.faults.iter().map(|fault| {
        let margin = fault.external_margin.unwrap_or(0);
        Span::new(fault.span.from - margin, fault.span.from + margin + SECOND)
    }));
    let is_upset =
        |block: &Measured| upsets.iter().any(|it| it.contains(run.script.last_byte_at(block.slot)));
    let host = |it: &PairOf| run.script.world.host_of(it.1.node) as u64;
    WaitParts {
        flight_ms: mean_ms(&|(_, pair)| Some(pair.direct)),
        gathering_ms: mean_ms(&|(_, pair)| Some(in_memory(pair)? - pair.direct)),
        leader_sending_ms: mean_ms(&|(block, _)| sending(run, block)),
        storing_ms: mean_ms(&|(_, pair)| Some(pair.stages?.storing)),
        telling_ms: mean_ms(&|(_, pair)| Some(pair.stages?.telling)),
        block_bytes: mean(&|(block, _)| block.slot.len as f64),
        later_wave: mean(&|(_, pair)| pair.later_wave.into()),
        repaired: mean(&|(_, pair)| pair.repaired.into()),
        near_a_fault: mean(&|(block, _)| is_upset(block).into()),
        in_the_first_second: mean(&|(block, _)| {
            (run.script.last_byte_at(block.slot) < SECOND).into()
        }),
        machine_busy: mean_busy(|it| it.1.node),
        leaders_machine_busy: mean_busy(|it| it.0.slot.leader),
        at_a_tenth_of_machines: top_tenth(pairs.iter().map(host), run.script.world.hosts) / count,
        in_a_tenth_of_blocks: top_tenth(
            pairs.iter().map(|it| it.0.slot.slot.0),
            run.script.slots.len(),
        ) / count,
    }
}

/// How many of `items` have one of the commonest tenth of `kinds` values.
fn top_tenth(items: impl Iterator<Item = u64>, kinds: usize) -> f64 {
    let mut counts = BTreeMap::<u64, usize>::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    let mut counts = Vec::from_iter(counts.into_values());
    counts.sort_by_key(|&count| Reverse(count));
    counts.iter().take(kinds.div_ceil(10)).sum::<usize>() as f64
}

#[cfg(test)]
mod tests {
    use kestrel_scenario::record::{Entry, RecordEvent, Stages};
    use kestrel_scenario::time::MILLI;

    use super::*;

    #[test]
    fn one_node_with_a_slow_disk_on_a_busy_machine_is_the_tail_and_its_disk_is_named() {
        let mut record = crate::ideal::record("slots = 4\n[validators]\ncount = 30");
        assert_eq!(crate::check(&record).breakdown, None);
        record.mode = Mode::Cluster;
        let slow = (0..).find(|&node| record.script.slots.iter().all(|it| it.leader != node));
        let entries = &mut record.parts[0].entries;
        for entry in entries.iter_mut() {
            if let RecordEvent::Complete { stages, .. } = &mut entry.event {
                let extra = if Some(entry.node) == slow { 500 * MILLI } else { 0 };
                entry.at += extra;
                *stages = Some(Stages { storing: 2 * MILLI + extra, telling: MILLI });
            }
        }
        let time = MachineTime { states: [("idle".into(), 0.25)].into(), ..Default::default() };
        entries.push(Entry { at: 0, node: 0, event: RecordEvent::Machine(Box::new(time)) });

        let breakdown = crate::check(&record).breakdown.unwrap();
        let (most, last) = (&breakdown.first_90_percent, &breakdown.last_1_percent);
        assert_eq!((most.storing_ms, most.telling_ms), (2.0, 1.0));
        assert_eq!((last.storing_ms, last.machine_busy), (502.0, 0.75));
        assert!(breakdown.on_disk.last > 500.0 && breakdown.in_memory.last < 500.0);
        assert!(breakdown.to_string().contains("502"));
    }
}
