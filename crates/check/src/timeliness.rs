//! Timeliness: blocks arrive on time, and a node that lacks a block reports that in time.

use kestrel_scenario::record::RecordEvent;
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::{ANSWER_TIME, Cheat, ON_TIME, ScriptedSlot};
use kestrel_scenario::time::{self, Micros, NEVER, Span};
use kestrel_shred::{Lane, Slot};

use crate::findings::Findings;
use crate::history::{History, Run};
use crate::pairs::{Measured, Pair, had_to_be_taken};
use crate::report::Concern::Timeliness;

/// A node adopts a smaller step of its clock at once, and skips no slot (T1).
const CLOCK_TOLERANCE: Micros = 400 * time::MILLI;

/// Checks the promise, and returns how many times a node said nothing about a slot by its deadline.
pub(crate) fn check(run: &Run, blocks: &[Measured], findings: &mut Findings) -> usize {
    for block in blocks {
        let (late, all) = (block.late_pairs().count(), block.pairs.len());
        if block.within_bounds && block.is_late() {
            let why = format!("{late} of {all} nodes were not on time: {}", explain(block));
            findings.add(Timeliness, None, block.slot.slot, why);
        }
    }
    for block in blocks {
        for pair in block.pairs.iter().filter(|pair| pair.on_time() && pair.reported_missing) {
            let why = "was on time, and yet reported the slot missing";
            findings.add(Timeliness, pair.node, block.slot.slot, why);
        }
    }
    check_refusals(run, blocks, findings);
    run.script.lanes().iter().for_each(|lane| check_premature_reports(run, lane, findings));
    run.script.slots.iter().map(|slot| silent_nodes(run, slot, findings)).sum()
}

/// Finds the needless refusals among the blocks that have not been judged as late already.
fn check_refusals(run: &Run, blocks: &[Measured], findings: &mut Findings) {
    let is_judged = |slot| blocks.iter().any(|it| it.slot.slot == slot && it.within_bounds);
    for (node, history) in run.histories() {
        for (_, event) in &history.entries {
            if let RecordEvent::PublishFailed { slot, error } = event
                && let Some(block) = run.script.slot(*slot).filter(|it| it.leader == node)
                && !run.was_sent(block)
                && !is_judged(*slot)
                && had_to_be_taken(run, block)
            {
                findings.add(Timeliness, node, *slot, format!("refused its block: {error}"));
            }
        }
    }
}

/// A node whose clock is ahead may call a lane's slots missing before they begin, but only as fast as
/// slots pass, and only until its clock is right again.
fn check_premature_reports(run: &Run, lane: Lane, findings: &mut Findings) {
    let slot_len = run.script.time_of(1.0);
    for (node, history) in run.histories() {
        let steps = Vec::from_iter(history.touches.iter().filter(|touch| touch.kind.steps_clock()));
        if steps.is_empty() {
            continue;
        }
        let skew = run.script.world.nodes[node].clock_skew.max(0);
        let premature = history.entries.iter().filter_map(|&(at, event)| match *event {
            RecordEvent::Missing { slot }
                if run.script.lane_of(slot) == lane
                    && at + skew < run.script.span_of(slot).from =>
            {
                Some((at, slot))
            }
            _ => None,
        });
        let (excusable, others): (Vec<_>, Vec<_>) =
            premature.partition(|&(at, _)| history.has_wrong_clock(at));
        let wrong_for = |span: Span| span.until.min(run.script.deadline()) - span.from;
        let allowed: i64 = steps.iter().map(|touch| wrong_for(touch.span) / slot_len + 1).sum();
        if let Some(&(_, slot)) = others.first().or(excusable.get(allowed as usize)) {
            let count = excusable.len() + others.len();
            let why = format!("called {count} slots missing before they had begun");
            findings.add(Timeliness, node, slot, why);
        }
    }
}

fn explain(block: &Measured) -> String {
    if block.last_shred.is_none() {
        return format!("its leader, node {}, never finished sending it", block.slot.leader);
    }
    let example = |pair: &Pair| match pair.after_last_shred.map(time::to_ms) {
        None => format!("node {} never completed it", pair.node),
        Some(ms) if pair.repaired => format!("node {} needed repair ({ms:.0} ms)", pair.node),
        Some(ms) => format!("node {} took {ms:.0} ms", pair.node),
    };
    block.late_pairs().take(3).map(example).collect::<Vec<_>>().join(", ")
}

/// Whether the node still owes a late answer about the slot. A pause or a wrong clock may delay the
/// answer, but does not excuse the node from giving one, because the process lives on and its
/// client is still waiting.
fn owes_late_answer(run: &Run, node: usize, slot: Slot, waiting: Span) -> bool {
    let history = &run.nodes[node];
    let step = history.touches.iter().find(|it| it.kind.steps_clock() && it.span.overlaps(waiting));
    let since = step.map_or(waiting.from, |step| step.span.from.min(waiting.from));
    let last_root = || run.script.root_at(NEVER, run.script.lane_of(slot));
    !history.touched_by(Span::new(since, NEVER), FaultKind::is_crash)
        && run.script.must_catch_up(node)
        // A report that a fast clock made before the slot began is not timely, but it is an answer.
        && history.first(-NEVER, &RecordEvent::Missing { slot }).is_none()
        && (step.is_none() || last_root().is_some_and(|root| slot <= root.slot))
}

/// By how much the clock that the node goes by may be slow while it is `waiting`. After a slow clock has been
/// put right, T1 lets it go by the old one until another leader's broadcast block confirms the new one, for at
/// most 60 s.
fn clock_lag(run: &Run, node: usize, waiting: Span) -> Micros {
    let history = &run.nodes[node];
    let is_by_another = |slot| run.script.slot(slot).is_some_and(|it| it.leader != node);
    let is_confirmed_in = |span: Span| {
        history.entries.iter().any(|&(at, event)| {
            matches!(*event, RecordEvent::Complete { block, repaired: false, .. }
                if span.contains(at) && is_by_another(block.slot))
        })
    };
    let may_go_by = |wrong: Span| {
        wrong.overlaps(waiting)
            || ((waiting.until - 60 * time::SECOND..waiting.until).contains(&wrong.until)
                && !is_confirmed_in(Span::new(wrong.until, waiting.until)))
    };
    let lags = history.touches.iter().filter_map(|touch| match touch.kind {
        FaultKind::Clock { step_ms } if may_go_by(touch.span) => {
            Some((-step_ms).max(0) * time::MILLI)
        }
        _ => None,
    });
    lags.sum()
}

/// When the answer about `slot` is due that an untouched node would owe at the end of `waiting`. A slow clock
/// puts it off by its error. After a pause, or a step of the clock, the node has its 3 s anew. A slot that a
/// step may have skipped is owed only once the root has passed it (T1).
fn due_at(run: &Run, node: usize, slot: Slot, mut waiting: Span) -> Micros {
    let (history, deadline) = (&run.nodes[node], waiting.until);
    let passed_at = || {
        let is_later = |it: Slot| it > slot && run.script.lane_of(it) == run.script.lane_of(slot);
        let passes = |event| matches!(event, &RecordEvent::Rooted { root } if is_later(root.slot));
        history.entries.iter().find(|it| passes(it.1)).map_or(NEVER, |it| it.0)
    };
    let steps = history.touches.iter().map(|touch| match touch.kind {
        FaultKind::Clock { step_ms } => step_ms.abs() * time::MILLI,
        _ => 0,
    });
    let may_skip = steps.sum::<Micros>() >= CLOCK_TOLERANCE;
    loop {
        let touches = history.touches.iter().filter(|it| it.span.overlaps(waiting));
        let resumed = touches.filter_map(|touch| match touch.kind {
            FaultKind::Clock { .. } if may_skip => {
                Some(passed_at().max(touch.span.until + ANSWER_TIME))
            }
            FaultKind::Clock { .. } | FaultKind::Pause {} | FaultKind::Crash { .. } => {
                Some(touch.span.until + ANSWER_TIME)
            }
            _ => None,
        });
        let due = resumed.fold(deadline + clock_lag(run, node, waiting), Micros::max);
        if due <= waiting.until {
            return waiting.until;
        }
        waiting.until = due;
    }
}

/// On the clock, a node that a fault keeps from a slot's epoch cannot know when the slot begins, so it may not call
/// the slot missing (T1). It owes its answer a second after it has the epoch or a later root, and at the latest 3 s after
/// its faults have ended. It owes none if they outlast the run.
fn earliest_deadline(run: &Run, history: &History, slot: Slot) -> Option<Micros> {
    let (script, start) = (run.script, run.script.span_of(slot).from);
    if script.scenario.consensus.is_some() || history.knows_epoch_of(script, slot, start) {
        return Some(start);
    }
    let mut faults_end = start;
    while let Some(touch) =
        (history.touches.iter()).find(|it| it.kind.disables_node() && it.span.contains(faults_end))
    {
        faults_end = touch.span.until;
    }
    if faults_end == start {
        return Some(start);
    }
    let first_slot = script.epochs[script.epoch_number(slot)].first_slot;
    let knows = history.since(start).iter().find(|(_, event)| match **event {
        RecordEvent::EpochAdded { first_slot: added } => added == first_slot,
        RecordEvent::Rooted { root } => {
            root.slot > slot && script.lane_of(root.slot) == script.lane_of(slot)
        }
        _ => false,
    });
    let latest = (faults_end < script.deadline()).then(|| faults_end + ANSWER_TIME);
    knows.map(|it| it.0 + ON_TIME).into_iter().chain(latest).min()
}

fn silent_nodes(run: &Run, slot: &ScriptedSlot, findings: &mut Findings) -> usize {
    let span = run.script.span_of(slot.slot);
    let leader = run.nodes[slot.leader].in_slot(slot.slot);
    // Under these cheats no whole block is sent to the network.
    let is_kept_back = slot.is_unfinished() || matches!(slot.cheat, Some(Cheat::Hoard { .. }));
    // A cheat that sends its block ahead of its slot cannot bring the deadline forward by that.
    let cheated = leader.cheated.map(|at| at.max(span.from));
    let last_shred = leader.sent.or(cheated).filter(|_| !is_kept_back);
    let mut silent = 0;
    for (node, history) in run.histories() {
        let Some(earliest) = earliest_deadline(run, history, slot.slot) else { continue };
        let deadline =
            history.timed_from(slot.slot, last_shred.unwrap_or(span.until)) + ANSWER_TIME;
        let deadline = deadline.max(earliest);
        let in_slot = history.in_slot(slot.slot);
        let completed = in_slot.completions.first().map(|done| done.at);
        let answered = [completed, in_slot.missing, in_slot.invalid].into_iter().flatten().min();
        let waiting = Span::new(span.from, deadline);
        let is_exempt = history.touched_by(waiting, |kind| kind.is_crash() || kind.is_dishonest())
            || (node == slot.leader && slot.cheat.is_some());
        let is_delayed =
            history.touched_by(waiting, |kind| kind.stops_node() || kind.steps_clock());
        // A fault, such as a full disk that cannot take an epoch, may keep a client from opening a slot.
        let is_unopened = run.script.scenario.consensus.is_some() && in_slot.opened.is_none();
        if is_unopened && !history.untouched(waiting) {
            continue;
        }
        let late_by = answered.map(|at| at - due_at(run, node, slot.slot, waiting));
        let why = match late_by {
            Some(late_by) if late_by <= 0 || is_exempt => continue,
            Some(late_by) => {
                let ms = time::to_ms(late_by);
                format!("first reported on the slot {ms:.0} ms after the 3 s deadline")
            }
            None if (is_exempt || is_delayed)
                && !owes_late_answer(run, node, slot.slot, waiting) =>
            {
                continue;
            }
            None => "never completed the slot, nor reported it missing or invalid".into(),
        };
        silent += 1;
        findings.add(Timeliness, node, slot.slot, why);
    }
    silent
}
