//! The order in which the damaged blocks behind the root are asked for.
//!
//! No peer may have such a block, and its want never ends. So each first gets a turn in the order of the
//! reports, which ends as soon as the peers have refused it. Those that have had theirs follow in rotation.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_link::time::{Time, ms};
use kestrel_shred::BlockRef;

/// How long a block is asked for, with no shred of it coming, before others have their turn.
pub const TURN: Duration = ms(1000);

/// So many blocks have their first turn at once, and so many more a later one.
const AT_ONCE: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum FirstTurn {
    Began(Time),
    AwaitedSince(Time),
    Over,
}

/// What the peers have made of the requests for a block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Progress {
    Arriving,
    Unknown,
    /// They have refused it, or have sent all of it.
    Answered,
}

#[derive(Default)]
pub struct Mending(BTreeMap<BlockRef, FirstTurn>);

impl Mending {
    /// Which of the `wanted` blocks to ask for now.
    pub fn choose(
        &mut self,
        now: Time,
        wanted: Vec<BlockRef>,
        progress: impl Fn(BlockRef) -> Progress,
    ) -> Vec<BlockRef> {
        let turn_of = |block| match (self.0.get(&block).copied(), progress(block)) {
            (None, _) => FirstTurn::AwaitedSince(now),
            (_, Progress::Arriving) => FirstTurn::Began(now),
            (_, Progress::Answered) => FirstTurn::Over,
            (Some(FirstTurn::Began(at)), _) if now >= at + TURN => FirstTurn::Over,
            (Some(turn), _) => turn,
        };
        let mut turns = Vec::from_iter(wanted.into_iter().map(|block| (turn_of(block), block)));
        turns.sort_unstable();
        let untried = turns.partition_point(|&(turn, _)| turn < FirstTurn::Over);
        let (first, rest) = turns.split_at_mut(untried.min(AT_ONCE));
        first.iter_mut().for_each(|(turn, _)| *turn = FirstTurn::Began(now).min(*turn));

        let mut later = rest[untried - first.len()..].chunks(AT_ONCE);
        let period = (now - Time(0)).div_duration_f64(TURN) as usize % later.len().max(1);
        let chosen = first.iter().chain(later.nth(period).unwrap_or_default());
        let chosen = chosen.map(|&(_, block)| block).collect();
        self.0 = turns.into_iter().map(|(turn, block)| (block, turn)).collect();
        chosen
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use kestrel_shred::Slot;

    use super::*;

    #[test]
    fn every_block_has_turns_again_and_again_although_new_ones_are_reported_all_the_time() {
        let block = |slot| BlockRef::made_up(Slot(slot), 1);
        let mut mending = Mending::default();
        for ticks in [0..1000, 1000..2000] {
            let mut unserved = BTreeSet::from_iter((0..10).map(block));
            for tick in ticks {
                let lost = Vec::from_iter((0..10).chain(10 + tick..30 + tick).map(block));
                let taken = mending.choose(Time(0) + ms(100 * tick), lost, |_| Progress::Unknown);
                assert!(taken.len() <= 2 * AT_ONCE);
                unserved.retain(|block| !taken.contains(block));
            }
            assert_eq!(unserved, BTreeSet::new());
        }
    }
}
