//! Durability: rooted blocks survive restarts, are never pruned, and reach every node in the end.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use kestrel_scenario::digest::Digest;
use kestrel_scenario::record::{ReadReason, RecordEvent};
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::{RESTART_TIME, Script};
use kestrel_scenario::time::{Micros, NEVER, Span};
use kestrel_shred::{BlockRef, PerLane};

use crate::findings::Findings;
use crate::history::{History, Run};
use crate::integrity::READ_TIME;
use crate::report::Concern::{self, Durability};

/// Whether `block` can never be rooted once `root` is the root of its lane.
pub(crate) fn has_lost(script: &Script, block: BlockRef, root: Option<BlockRef>) -> bool {
    let Some(root) = root else { return false };
    let mut ancestry = successors(Some(block), |block| script.slot(block.slot)?.parent);
    !script.on_chain(block) && ancestry.find(|block| block.slot <= root.slot) != Some(root)
}

fn is_right(script: &Script, block: BlockRef, hash: Option<Digest>) -> bool {
    script.version(block).is_some_and(|version| Some(version.digest) == hash)
}

pub(crate) fn lost_rooted_blocks(run: &Run, findings: &mut Findings) -> usize {
    let mut count = 0;
    for (node, history) in run.histories() {
        let mut disk_since = -NEVER;
        for touch in &history.touches {
            let Some(restarted) = touch.restarted else { continue };
            if touch.kind.loses_data() {
                disk_since = restarted;
                continue;
            }
            let before = history.since(disk_since).iter().take_while(|&&(at, _)| at < restarted);
            let mut owed = BTreeSet::new();
            for (at, event) in before {
                match **event {
                    RecordEvent::Complete { block, .. } if run.script.on_chain(block) => {
                        _ = owed.insert(block)
                    }
                    // One late epoch may take a slot from a leader to whom the next gives it back.
                    RecordEvent::Voided { block }
                        if !history.knows_epoch_of(run.script, block.slot, *at) =>
                    {
                        owed.remove(&block);
                    }
                    _ => {}
                }
            }
            count += lost_at_restart(run.script, node, history, restarted, owed, findings);
        }
    }
    count
}

/// Counts the blocks of `owed` that the node lost in one restart. After the restart, the first
/// entry about each such block must be a read that returns it: a second `Complete` means that
/// repair had to fetch it again.
fn lost_at_restart(
    script: &Script,
    node: usize,
    history: &History,
    restarted: Micros,
    mut owed: BTreeSet<BlockRef>,
    findings: &mut Findings,
) -> usize {
    let later = history.touches.iter().filter(|touch| touch.span.from >= restarted);
    let mut stops = later.filter(|touch| touch.kind.stops_node());
    let next_crash = stops.clone().find(|touch| matches!(touch.kind, FaultKind::Crash { .. }));
    let until = next_crash.map_or(NEVER, |touch| touch.span.from);
    let mut count = 0;
    for (_, event) in history.since(restarted).iter().take_while(|&&(at, _)| at < until) {
        let (block, why) = match **event {
            RecordEvent::Read { block, hash, .. } if is_right(script, block, hash) => (block, None),
            RecordEvent::Read { block, .. } => (block, Some("did not have it after a restart")),
            RecordEvent::Complete { block, .. } => {
                (block, Some("had to fetch it again after a restart"))
            }
            _ => continue,
        };
        if let (true, Some(why)) = (owed.remove(&block), why) {
            count += 1;
            findings.add(Durability, node, block.slot, format!("completed the block, but {why}"));
        }
    }
    let is_stopped_soon = stops.any(|it| it.span.from < restarted + RESTART_TIME + READ_TIME);
    if let Some(block) = owed.first().filter(|_| !is_stopped_soon) {
        let why = format!("{} rooted blocks were never read back after its restart", owed.len());
        findings.add(Concern::Run, node, block.slot, why);
    }
    count
}

pub(crate) fn unsafe_prunes(run: &Run, findings: &mut Findings) -> usize {
    let mut count = 0;
    for (node, history) in run.histories() {
        let [mut told, mut rooted] = [(); 2].map(|()| PerLane::new(run.script.lanes(), |_| None));
        for &(at, event) in &history.entries {
            // A node that was crashed or paused may have moved its root without having had the
            // chance to report it.
            let stopped = || history.touched_by(Span::new(-NEVER, at), FaultKind::stops_node);
            let root = |it: BlockRef| if stopped() { told[it.slot] } else { rooted[it.slot] };
            match *event {
                RecordEvent::SetRoot { root } => told[root.slot] = told[root.slot].max(Some(root)),
                RecordEvent::Pruned { block } if run.script.is_usurped(block) => {}
                RecordEvent::Pruned { block } if !has_lost(run.script, block, root(block)) => {
                    count += 1;
                    let why = match run.script.on_chain(block) {
                        true => "pruned a block of the rooted chain",
                        false => "pruned a fork before it had lost to the root",
                    };
                    findings.add(Durability, node, block.slot, why);
                }
                RecordEvent::Rooted { root }
                    if !run.script.on_chain(root) || Some(root) > told[root.slot] =>
                {
                    findings.add(
                        Durability,
                        node,
                        root.slot,
                        "rooted a block that consensus had not finalized",
                    );
                }
                RecordEvent::Rooted { root } => {
                    rooted[root.slot] = rooted[root.slot].max(Some(root))
                }
                _ => {}
            }
        }
    }
    count
}

/// What the nodes lacked of the rooted chain at the end, and why.
#[derive(Default)]
pub(crate) struct CatchUp {
    /// Blocks of the chain that their leaders never finished sending.
    pub unsent_blocks: usize,
    /// Nodes that lack a block of the chain.
    pub nodes_behind: usize,
    /// Those of them that lack a block which they had completed, on a disk that they kept.
    pub nodes_that_lost_blocks: usize,
    /// Those of them that lost nothing, and hold each lane's chain up to its first unsent block.
    pub nodes_stalled_by_leaders: usize,
}

pub(crate) fn catch_up(run: &Run, findings: &mut Findings) -> CatchUp {
    let script = run.script;
    let (mut outcome, mut first_unsent) =
        (CatchUp::default(), PerLane::new(script.lanes(), |_| None));
    for slot in script.chain.iter().filter_map(|block| script.slot(block.slot)) {
        if !run.was_sent(slot) {
            outcome.unsent_blocks += 1;
            first_unsent[slot.slot].get_or_insert(slot.slot);
            let why =
                "consensus relied on this leader's block, but the leader never finished sending it";
            findings.add(Durability, slot.leader, slot.slot, why);
        }
    }
    for (node, history) in run.histories().filter(|&(node, _)| script.must_catch_up(node)) {
        // By block, whether its last read was right, and when that was. A node that has died was not read at all.
        let (mut was_right, mut read_at) = (BTreeMap::new(), BTreeMap::new());
        for (at, event) in &history.entries {
            if let RecordEvent::Read { block, hash, occasion: ReadReason::Final } = **event {
                was_right.insert(block, is_right(script, block, hash));
                read_at.insert(block, *at);
            }
        }
        let mut lacking = script.chain.iter().filter(|block| was_right.get(block) != Some(&true));
        let lost_one = lacking.clone().any(|block| {
            read_at.get(block).is_some_and(|&at| completed_on_last_disk(history, *block, at))
        });
        let is_stalled =
            lacking.clone().all(|it| first_unsent[it.slot].is_some_and(|unsent| unsent <= it.slot));
        if let Some(first) = lacking.next() {
            outcome.nodes_behind += 1;
            if lost_one {
                outcome.nodes_that_lost_blocks += 1;
            } else if is_stalled {
                outcome.nodes_stalled_by_leaders += 1;
            }
            let what = if was_right.contains_key(first) { "lacked" } else { "gave no answer for" };
            let why =
                format!("{what} this rooted block at the end, and {} later ones", lacking.count());
            findings.add(Durability, node, first.slot, why);
        }
    }
    outcome
}

/// Whether the node completed `block` after the last fault that took data from its disk, and by `until`.
fn completed_on_last_disk(history: &History, block: BlockRef, until: Micros) -> bool {
    let losses = history.touches.iter().filter(|touch| touch.kind.loses_data());
    let disk_since = losses.map(|touch| touch.restarted.unwrap_or(NEVER)).max().unwrap_or(-NEVER);
    let mut completions = history.in_slot(block.slot).completions.iter();
    completions.any(|done| done.block == block && (disk_since..=until).contains(&done.at))
}
