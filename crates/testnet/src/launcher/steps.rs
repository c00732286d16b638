//! What a supervisor does to its node, and when: the script's agenda, and the copies for an `old` disk.

use kestrel_scenario::scenario::{Disk, FaultKind};
use kestrel_scenario::script::{Cue, Script, ScriptedFault};
use kestrel_scenario::time::{Micros, NEVER, SECOND};

/// How long before the snapshot for an `old` disk the bulk of the data folder is copied.
const COPY_AHEAD: Micros = SECOND / 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Step {
    Cue(Cue),
    /// Begin to copy the data folder.
    CopyAhead,
    /// Finish the copy, which becomes the node's `old` disk.
    Snapshot,
}

/// The steps of `node` that remain for a launcher that joined the run at `joined`, in order.
pub(super) fn steps(script: &Script, node: usize, joined: Micros) -> Vec<(Micros, Step)> {
    let matters = |&(at, cue): &(Micros, Cue)| match cue {
        Cue::BeginFault(fault) | Cue::EndFault(fault) => script.faults[fault].span.until > joined,
        Cue::AddEpochs(_) | Cue::OpenSlots(_) | Cue::SetRoot(_) | Cue::Publish(_) => at >= joined,
    };
    let cues = script.agenda(node).into_iter().filter(matters);
    let mut steps = Vec::from_iter(cues.map(|(at, cue)| (at, Step::Cue(cue))));
    let mut up_since = 0;
    for fault in crashes(script, node) {
        let old = fault.kind == FaultKind::Crash { disk: Disk::Old };
        if old && fault.external_margin.is_none() && (joined..NEVER).contains(&fault.span.until) {
            // The snapshot must be taken even for a node that crashes as the run begins.
            let at = fault.span.from.midpoint(up_since).min(fault.span.from - 1);
            steps.extend([(at - COPY_AHEAD, Step::CopyAhead), (at, Step::Snapshot)]);
        }
        up_since = fault.span.until;
    }
    steps.sort_unstable();
    // Finding the deadline takes a pass over every block of the run.
    let deadline = script.deadline();
    steps.retain(|&(at, _)| at <= deadline);
    steps
}

/// The faults that kill `node`.
pub(super) fn crashes(script: &Script, node: usize) -> impl Iterator<Item = &ScriptedFault> {
    let faults = script.faults_of(node).map(|(_, fault)| fault);
    faults.filter(|fault| fault.kind.is_crash())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// This has no time limit of its own. With a pass over the blocks for each step, it would run for half an hour.
    #[test]
    fn the_steps_of_a_run_with_200_000_blocks_can_be_listed() {
        const BLOCKS: u64 = 200_000;
        let scenario =
            "name = 'long'\nseed = 1\nslots = 1\n[validators]\ncount = 2\n[blocks]\nsize = '1kB'";
        let mut script = Script::new(toml::from_str(scenario).unwrap(), 1).unwrap();
        let mut block = script.slots[0].clone();
        script.scenario.slots = BLOCKS;
        for _ in 1..BLOCKS {
            block.slot = block.slot.next();
            script.slots.push(block.clone());
        }
        let published =
            steps(&script, block.leader, Micros::MIN).into_iter().filter_map(|step| match step {
                (_, Step::Cue(Cue::Publish(slot))) => Some(slot.0),
                _ => None,
            });
        assert!(published.eq(0..BLOCKS));
    }
}
