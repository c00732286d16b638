//! Telling a subscriber of a start that leaves a gap after its root, if the node had no start when it subscribed.

use std::collections::BTreeSet;

use kestrel_protocol::{BlockInfo, Event, Protocol};
use kestrel_shred::{BlockRef, Lane};

use crate::client::replay::Resume;
use crate::client::subscribers::TimedEvent;
use crate::error::Error;

/// A lane whose first root the subscriber has yet to be told.
struct Unstarted {
    lane: Lane,
    resume: Resume,
    /// The later blocks that would leave no gap. The node holds them all, since nothing is pruned before the first root.
    adjoining: BTreeSet<BlockRef>,
}

#[derive(Default)]
pub(super) struct ComingStarts(Vec<Unstarted>);

impl ComingStarts {
    pub(super) fn new(protocol: &Protocol, places: &[Resume]) -> Self {
        let all = places.iter().filter(|it| it.has_followed).map(|&resume| Unstarted {
            lane: protocol.cluster().lanes().lane_of(resume.from),
            resume,
            adjoining: BTreeSet::new(),
        });
        Self(all.filter(|it| protocol.root_of(it.lane).is_none()).collect())
    }

    /// Takes each event of the subscription, and fails for a lane's first root if that leaves a gap.
    pub(super) fn check(&mut self, timed: &TimedEvent) -> Result<(), Error> {
        let Some(index) = self.0.iter().position(|it| Some(it.lane) == timed.lane) else {
            return Ok(());
        };
        match timed.event {
            Event::Complete { info, .. } => self.0[index].note_complete(info),
            Event::Rooted(start) => {
                let Unstarted { resume, adjoining, .. } = self.0.swap_remove(index);
                if start.slot > resume.from && !adjoining.contains(&start) {
                    return Err(Error::BeforeStart { slot: resume.from, start });
                }
            }
            _ => {}
        }
        Ok(())
    }
}

impl Unstarted {
    fn note_complete(&mut self, info: BlockInfo) {
        if info.block.slot > self.resume.from && !self.resume.has_gap_before(&info) {
            self.adjoining.insert(info.block);
        }
    }
}
