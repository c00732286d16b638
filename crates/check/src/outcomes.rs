//! Gives every block that an honest, running leader was offered one outcome, and holds the counts to what
//! the scenario allows. The promises alone would pass a run in which nearly nothing was sent or judged.

use kestrel_scenario::script::ON_TIME;

use crate::findings::Findings;
use crate::history::Run;
use crate::pairs::Measured;
use crate::report::{Concern, Outcomes};

pub(crate) fn check(run: &Run, offered: &[Measured], findings: &mut Findings) -> Outcomes {
    let (signed, refused): (Vec<_>, Vec<_>) = offered.iter().partition(|it| it.is_signed(run));
    let (cut, whole): (Vec<_>, Vec<_>) = signed.iter().copied().partition(|it| it.is_cut(run));
    // A block can leave within a second and arrive within the next, and so keep the promise although nobody had it in time.
    let is_slow = |block: &&Measured| {
        let is_late_in_all =
            block.within_bounds && !block.is_late() && block.is_late_from_last_byte();
        is_late_in_all || block.sending(run).is_none_or(|it| it > ON_TIME)
    };
    let slow = Vec::from_iter(signed.iter().copied().filter(is_slow));
    let unjudged = Vec::from_iter(signed.iter().copied().filter(|it| !it.within_bounds));
    let late = whole.iter().filter(|it| is_slow(it) || it.is_late()).count();

    let allow = run.script.scenario.allow;
    for (blocks, allowance, key, what) in [
        (&refused, allow.refused, "refused", "were refused"),
        (&cut, allow.cut, "cut", "were cut"),
        (&slow, allow.slow_to_leave, "slow_to_leave", "were too slow to leave their leaders"),
        (&unjudged, allow.unjudged, "unjudged", "were outside the timeliness promise"),
    ] {
        if !allowance.covers(blocks.len()) {
            let (count, first) = (blocks.len(), blocks[0].slot);
            let why = format!("{count} blocks from here on {what}, which is over `allow.{key}`");
            findings.add(Concern::Shortfall, first.leader, first.slot, why);
        }
    }
    Outcomes {
        offered: offered.len(),
        on_time: whole.len() - late,
        late,
        cut: cut.len(),
        refused: refused.len(),
        slow_to_leave: slow.len(),
        unjudged: unjudged.len(),
    }
}
