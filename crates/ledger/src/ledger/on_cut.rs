//! The calls that name or read a *cut*, which is one tip for each lane.

use crate::ledger::Naming;
use kestrel_broadcast::Broadcast;
use kestrel_link::Link;
use kestrel_shred::{BlockInfo, BlockRef, Lane, Slot};

use crate::io::errors::{RootError, RootStatus};
use crate::ledger::Ledger;

impl Ledger {
    /// Takes one tip for each lane, or none if any is refused.
    pub fn name_cut(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        cut: &[Option<BlockRef>],
        naming: Naming,
    ) -> Result<RootStatus, RootError> {
        RootError::check_cut(link.env.lanes(), cut)?;
        self.name_tips(
            link,
            broadcast,
            &Vec::from_iter(link.env.lanes().iter().zip(cut.iter().copied())),
            naming,
        )
    }

    /// The same for some of the lanes. Each tip must be a well-formed name in its own lane.
    pub fn name_tips(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        tips: &[(Lane, Option<BlockRef>)],
        naming: Naming,
    ) -> Result<RootStatus, RootError> {
        let is_old_start = naming == Naming::Start && !self.reaches_coming_roots(tips);
        let naming = if is_old_start { Naming::Root } else { naming };
        let judged: Result<Vec<_>, _> =
            tips.iter().map(|&(lane, tip)| self.judge_tip(link, lane, tip, naming)).collect();
        let status = judged.map(|statuses| {
            self.take_cut(link, tips, naming, &statuses);
            statuses.into_iter().max().expect("there is a lane")
        });
        if status == Ok(RootStatus::Fetching) {
            broadcast.fetcher.hasten_round(link.env.now);
        }
        if status.is_ok() && naming.is_start() {
            self.records.write_next(&mut self.out);
        }
        if status.is_ok_and(|it| it != RootStatus::Rooted) {
            self.finality.write_next(&mut self.out, &self.forks);
        }
        self.follow_roots(link, broadcast);
        self.update_readiness(link);
        status
    }

    fn judge_tip(
        &mut self,
        link: &Link,
        lane: Lane,
        tip: Option<BlockRef>,
        naming: Naming,
    ) -> Result<RootStatus, RootError> {
        let Some(tip) = tip else { return Ok(RootStatus::Rooted) };
        let status = match self.starts_lane(lane, naming) {
            true if self.forks.holds(tip) => RootStatus::Writing,
            true => RootStatus::Fetching,
            false => self.finality[lane].judge(&self.forks[lane], tip)?,
        };
        if status != RootStatus::Rooted {
            self.finality[lane].check_time(&link.env, tip)?;
        }
        Ok(status)
    }

    /// Whether `naming` says where `lane` starts, and not just that its tip is final.
    fn starts_lane(&self, lane: Lane, naming: Naming) -> bool {
        match naming {
            Naming::Start => self.may_start(lane),
            Naming::RecalledStart => !self.lane_has_root(lane),
            Naming::Root | Naming::LastRoot | Naming::Relayed(_) => false,
        }
    }

    /// A client that names an ancestor of the coming root cannot know that no later block is final, in any lane.
    fn reaches_coming_roots(&self, tips: &[(Lane, Option<BlockRef>)]) -> bool {
        tips.iter().all(|&(lane, tip)| tip >= self.coming_root(lane))
    }

    /// Takes tips that have all passed. What they say of the node is decided for the cut as a whole.
    fn take_cut(
        &mut self,
        link: &Link,
        tips: &[(Lane, Option<BlockRef>)],
        naming: Naming,
        statuses: &[RootStatus],
    ) {
        // A client that names an ancestor of the root in any lane is behind the node, and tells it nothing.
        let is_behind = tips.iter().any(|&(lane, tip)| tip < self.forks[lane].root());
        let takes_back = naming == Naming::LastRoot && self.reaches_coming_roots(tips);
        let starts = Vec::from_iter(tips.iter().filter(|it| self.starts_lane(it.0, naming)));
        starts.into_iter().for_each(|&(lane, tip)| self.take_start(link, lane, tip));
        if takes_back || statuses.iter().any(|&it| it != RootStatus::Rooted) {
            self.finality.forget_premature();
        }
        for (&(lane, tip), &status) in tips.iter().zip(statuses) {
            if let Some(tip) = tip.filter(|_| status != RootStatus::Rooted) {
                let is_relayed = matches!(naming, Naming::Relayed(_));
                self.finality[lane].accept(&link.env, &self.forks[lane], tip, is_relayed);
            }
            if naming != Naming::RecalledStart && !is_behind {
                self.note_named(link, lane, tip, naming);
            }
            if takes_back {
                self.finality[lane].take_back_after(&mut self.out, &self.forks[lane], tip);
            }
        }
    }

    fn take_start(&mut self, link: &Link, lane: Lane, tip: Option<BlockRef>) {
        if let Some(replaced) = self.forks[lane].await_start(tip).filter(|&it| Some(it) != tip) {
            self.finality[lane].refuse(&mut self.out, replaced);
        }
        self.instruct_start(link, lane, tip);
    }

    fn note_named(&mut self, link: &Link, lane: Lane, tip: Option<BlockRef>, naming: Naming) {
        let at = self.readiness.roots[lane].time_of_call(link.env.now);
        let dated = match naming {
            Naming::Relayed(dated) => dated,
            Naming::Root | Naming::Start if link.env.schedule().is_opened_by_client() => None,
            _ => Some(at),
        };
        self.readiness.roots[lane].note(&self.forks[lane], tip, at, dated);
    }

    /// Lets the client take back the roots that have been relayed so far, since an upstream is no longer trusted.
    pub fn distrust_relayed_roots(&mut self) {
        self.finality.values_mut().for_each(|lane| lane.distrust_relayed());
    }

    /// Whether these starts of a config were taken once, and the client or a root has replaced them since (D7).
    pub fn has_replaced(&self, configured: &[BlockRef]) -> bool {
        let instructions = &self.records.instructions;
        instructions.configured_starts == configured && instructions.starts != configured
    }

    /// Notes that the config's starts have been taken. They matter only while some lane may start.
    pub fn note_configured(&mut self, starts: Vec<BlockRef>) {
        if self.forks.lanes().iter().any(|lane| self.may_start(lane)) {
            self.records.instructions.configured_starts = starts;
            self.records.write_next(&mut self.out);
        }
    }

    /// The durable root of each lane.
    pub fn cut(&self) -> Vec<Option<BlockRef>> {
        self.forks.values().map(|lane| lane.root()).collect()
    }

    /// The durable root of one lane.
    pub fn root_of(&self, lane: Lane) -> Option<BlockRef> {
        self.forks[lane].root()
    }

    /// The latest connected block of one lane.
    pub fn tip_of(&self, lane: Lane) -> Option<BlockRef> {
        self.forks[lane].tip()
    }

    /// The first rooted block of one lane; `None` if the node has that chain from genesis.
    pub fn start_of(&self, lane: Lane) -> Option<BlockInfo> {
        self.forks[lane].start()
    }

    /// The slot of a lane's start, whether that is awaited or rooted.
    pub fn start_slot_of(&self, lane: Lane) -> Slot {
        self.forks[lane].start_slot()
    }

    /// The completed blocks above the root of one lane, in slot order, and whether each is connected.
    pub fn forks_of(&self, lane: Lane) -> impl Iterator<Item = (BlockInfo, bool)> {
        self.forks[lane].iter()
    }
}

impl Naming {
    fn is_start(self) -> bool {
        matches!(self, Self::Start | Self::RecalledStart)
    }
}
