//! The report as one web page that needs no network.
//!
//! This module gathers the data for the charts, and `web/report.js` draws them with ECharts. The
//! data grows with the number of nodes times the number of slots, but the number of cells that are
//! drawn at once is bounded.

use std::collections::BTreeMap;

use kestrel_scenario::record::Record;
use kestrel_scenario::script::ScriptedSlot;
use kestrel_scenario::time::{self, Micros, NEVER, Span};
use kestrel_shred::{BlockRef, Lane, Slot};
use serde::Serialize;

use crate::history::Run;
use crate::pairs::{self, Measured, Pair};
use crate::{Concern, Report, costs};

/// How many points a curve of waits has for each tenfold step into its tail.
const POINTS_PER_DECADE: f64 = 60.0;

/// The page for a record and the report that the checker made of it.
pub fn page(record: &Record, report: &Report) -> String {
    let json = serde_json::to_string(&Data::new(&Run::new(record), report));
    // Escape `<`, so that no text from a scenario or a node can end the script element.
    let json = json.expect("the data is plain values").replace('<', "\\u003c");
    format!(
        include_str!("../web/report.html"),
        style = include_str!("../web/report.css"),
        library = include_str!("../web/echarts/echarts.min.js"),
        script = include_str!("../web/report.js"),
        data = json,
    )
}

#[derive(Serialize)]
struct Data<'a> {
    report: &'a Report,
    passed: bool,
    caveats: BTreeMap<Concern, Option<String>>,
    /// What each node's egress is divided by.
    block_bytes: f64,
    scenario: String,
    waits: Vec<(f64, f64)>,
    limit: Vec<(f64, f64)>,
    nodes: Vec<Node<'a>>,
    blocks: Vec<Block>,
}

#[derive(Serialize)]
struct Node<'a> {
    stake_share: f64,
    city: &'a str,
    bytes_sent: u64,
    /// Each fault's kind, and the first and last cell that it touches.
    faults: Vec<(&'static str, usize, usize)>,
    /// One cell for each lane of each slot.
    cells: Vec<Cell>,
}

/// How one node fared in one slot. Waits are in milliseconds after the last byte.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum Cell {
    /// On time, with the help of a later wave.
    LaterWave(Micros),
    Late(Micros),
    Repaired(Micros),
    Never,
    Leader,
    /// The leader signed two versions. The wait is until the node reported the proof, if it did.
    Equivocated(Option<Micros>),
    #[serde(untagged)]
    OnTime(Micros),
    #[serde(untagged)]
    Unmeasured,
}

/// One version of one slot, in the fork tree.
#[derive(Serialize)]
struct Block {
    slot: Slot,
    lane: Lane,
    id: String,
    /// The index of the block's parent in the list of blocks.
    parent: Option<usize>,
    leader: usize,
    len: usize,
    fate: &'static str,
    equivocated: bool,
    completed_by: usize,
}

impl<'a> Data<'a> {
    fn new(run: &Run<'a>, report: &'a Report) -> Self {
        let measured = pairs::measure(run);
        let pairs = || measured.iter().flat_map(|block| &block.pairs);
        Self {
            report,
            passed: report.passed(),
            caveats: Concern::PROMISES.map(|promise| (promise, report.caveat(promise))).into(),
            block_bytes: costs::block_bytes(run),
            scenario: run.script.scenario.to_toml().unwrap_or_default(),
            waits: curve(pairs().map(|pair| pair.after_last_byte.unwrap_or(NEVER)).collect()),
            limit: curve(pairs().map(|pair| pair.direct).collect()),
            nodes: nodes(run, &measured),
            blocks: blocks(run),
        }
    }
}

/// The tail distribution of `waits`. Each point is a time in milliseconds, and the share of the
/// waits that last at least that long.
fn curve(mut waits: Vec<Micros>) -> Vec<(f64, f64)> {
    waits.sort_unstable_by(|a, b| b.cmp(a));
    let count = waits.len() as f64;
    let mut ranks: Vec<usize> = (0..)
        .map(|step| (count / 10f64.powf(f64::from(step) / POINTS_PER_DECADE)) as usize)
        .take_while(|&rank| rank > 0)
        .collect();
    ranks.dedup();
    let finite = ranks.into_iter().filter(|rank| waits[rank - 1] < NEVER);
    finite.map(|rank| (time::to_ms(waits[rank - 1]), rank as f64 / count)).collect()
}

fn nodes<'a>(run: &Run<'a>, measured: &[Measured]) -> Vec<Node<'a>> {
    let (script, world) = (run.script, &run.script.world);
    let total_stake = world.total_stake() as f64;
    let column = |place| script.index_of(place);
    let slot_of = |at: Micros| column(script.slot_at(at)).min(script.slots.len());
    let slots =
        |span: Span| (slot_of(span.from), slot_of(span.until - 1) + script.lanes().count() - 1);
    let mut nodes: Vec<Node> = (world.nodes.iter().zip(&run.nodes))
        .map(|(node, history)| Node {
            stake_share: node.stake as f64 / total_stake,
            city: &world.cities[node.city],
            bytes_sent: history.counters.bytes_sent,
            faults: (history.touches.iter().map(|touch| (touch.kind.name(), slots(touch.span))))
                .map(|(kind, (first, last))| (kind, first, last))
                .collect(),
            cells: vec![Cell::Unmeasured; script.slots.len()],
        })
        .collect();
    let equivocated = script.slots.iter().filter(|it| it.versions.len() > 1 && run.was_sent(it));
    for slot in equivocated {
        for (node, history) in run.histories() {
            let proved = history.in_slot(slot.slot).proved_equivocation;
            let wait = proved.map(|at| (at - script.last_byte_at(slot)) / time::MILLI);
            nodes[node].cells[column(slot.slot)] =
                if node == slot.leader { Cell::Leader } else { Cell::Equivocated(wait) };
        }
    }
    for block in measured {
        let slot = column(block.slot.slot);
        nodes[block.slot.leader].cells[slot] = Cell::Leader;
        for pair in &block.pairs {
            nodes[pair.node].cells[slot] = cell(pair);
        }
    }
    nodes
}

fn cell(pair: &Pair) -> Cell {
    match pair.after_last_byte.map(|wait| wait / time::MILLI) {
        None => Cell::Never,
        Some(ms) if pair.on_time() && pair.later_wave => Cell::LaterWave(ms),
        Some(ms) if pair.on_time() => Cell::OnTime(ms),
        Some(ms) if pair.repaired => Cell::Repaired(ms),
        Some(ms) => Cell::Late(ms),
    }
}

fn blocks(run: &Run) -> Vec<Block> {
    let mut places: BTreeMap<BlockRef, usize> = BTreeMap::new();
    let mut blocks = Vec::new();
    for slot in &run.script.slots {
        for block in slot.versions.iter().map(|version| version.block) {
            places.insert(block, blocks.len());
            blocks.push(Block {
                slot: run.script.lanes().slot_of(slot.slot),
                lane: run.script.lane_of(slot.slot),
                id: format!("{:.8}", block.id),
                parent: slot.parent.and_then(|parent| places.get(&parent).copied()),
                leader: slot.leader,
                len: slot.len,
                fate: fate(run, slot, block),
                equivocated: slot.versions.len() > 1,
                completed_by: run.nodes.iter().filter_map(|node| node.completion(block)).count(),
            });
        }
    }
    blocks
}

fn fate(run: &Run, slot: &ScriptedSlot, block: BlockRef) -> &'static str {
    match slot.cheat {
        _ if !run.was_sent(slot) => "not sent",
        Some(_) if slot.is_broken() => "broken",
        _ if run.script.on_chain(block) => "rooted",
        _ => "lost",
    }
}

#[cfg(test)]
mod tests {
    use kestrel_scenario::record::{Entry, RecordEvent};
    use serde_json::{Value, json};

    use super::*;
    use crate::{check, ideal};

    fn data_in_page(scenario: &str) -> Value {
        data_of(&ideal::record(scenario))
    }

    fn data_of(record: &Record) -> Value {
        let page = page(record, &check(record));
        let (_, data) = page.split_once(r#"<script id="data" type="application/json">"#).unwrap();
        serde_json::from_str(data.split_once("</script>").unwrap().0).unwrap()
    }

    #[test]
    fn text_from_a_scenario_cannot_break_out_of_the_page() {
        let data = data_in_page("name = '</script><h1>'\nslots = 1\nblocks.size = '1kB'");
        assert_eq!(data["report"]["name"], "</script><h1>");
    }

    #[test]
    fn an_equivocated_slot_shows_as_such_with_each_nodes_wait_for_the_proof() {
        let data = data_in_page(
            "slots = 3\nblocks.size = '1kB'
             fault = [{ kind = 'equivocate', from_slot = 1, until_slot = 2 }]",
        );
        let cells = data["nodes"].as_array().unwrap().iter().map(|node| &node["cells"][1]);
        let (proved, others): (Vec<_>, Vec<_>) = cells.partition(|it| it["equivocated"].is_i64());
        assert_eq!((proved.len(), others), (19, vec![&json!("leader")]));
    }

    #[test]
    fn the_page_shows_each_blocks_rate_and_zones_and_who_needed_a_later_wave() {
        let mut record = ideal::record("slots = 1\nblocks.size = '1kB'\nnetwork.latency = '40ms'");
        let leader = record.script.slots[0].leader;
        let (helped, entries) = ((leader + 1) % 20, &mut record.parts[0].entries);
        for entry in entries.iter_mut().filter(|entry| entry.node == helped) {
            if let RecordEvent::Complete { later_wave, .. } = &mut entry.event {
                *later_wave = true;
            }
        }
        let event =
            RecordEvent::FirstWave { slot: Slot(0), shreds_per_set: 160, zone_sizes: vec![12, 7] };
        entries.push(Entry { at: 0, node: leader, event });

        let data = data_of(&record);
        let block = &data["report"]["per_block"][0];
        assert_eq!((&block["rate"], &block["zone_sizes"]), (&json!(1.25), &json!([12, 7])));
        assert_eq!(data["nodes"][helped]["cells"], json!([{ "later_wave": 90 }]));
        assert!(check(&record).to_string().contains("1.25 shreds for each data shred, in 2 zones"));
    }

    #[test]
    fn the_page_shows_waits_faults_and_forks() {
        let data = data_in_page(
            "slots = 4\nblocks.size = '1kB'\nnetwork.latency = '40ms'
             fault = [{ kind = 'cut', pick = 'nodes:19', from_slot = 1, until_slot = 3 },
                      { kind = 'fork', from_slot = 1, until_slot = 3 }]",
        );
        assert_eq!(data["waits"][0], json!([90.0, 1.0]));
        assert_eq!(data["nodes"][19]["faults"], json!([["cut", 1, 2]]));
        assert_eq!(data["nodes"][19]["cells"], json!([null, null, null, 90]));
        let column = |key: &str| Value::from_iter((0..4).map(|i| data["blocks"][i][key].clone()));
        assert_eq!(column("parent"), json!([null, 0, 0, 2]));
        assert_eq!(column("fate"), json!(["rooted", "lost", "rooted", "rooted"]));
    }
}
