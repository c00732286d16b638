//! Which floors may have been read off a guessed slot, and so bar the slots that had begun (S3).

use kestrel_protocol::{EpochSpec, Time};

use crate::model::node::NodeModel;
use crate::plan::Plan;

#[derive(Default)]
pub struct Guesses {
    /// Whether an epoch may have moved the running slot since a floor was last asked for.
    is_moved: bool,
    /// How many calls that give a floor await their answers, and whether one of them may be taken for a guess.
    floors_pending: usize,
    is_pending_guessed: bool,
    /// When the latest such floor was answered.
    answered_at: Option<Time>,
}

impl Guesses {
    /// Notes that the node may take an epoch while it `lacks` the running one.
    pub fn note_epoch(&mut self, lacks: bool) {
        self.is_moved |= lacks;
        self.note_floors(lacks);
    }

    /// The same for the floors that await their answers.
    pub fn note_floors(&mut self, lacks: bool) {
        self.is_pending_guessed |= lacks && self.floors_pending > 0;
    }

    pub fn ask_floor(&mut self, lacks: bool) {
        self.floors_pending += 1;
        self.is_pending_guessed |= std::mem::take(&mut self.is_moved) || lacks;
    }

    pub fn answer_floor(&mut self, now: Time) {
        self.answered_at = self.given_by(now);
        self.floors_pending -= 1;
        self.is_pending_guessed &= self.floors_pending > 0;
    }

    /// The latest time at which the node may have taken such a floor. A paused node takes a call long after it was made.
    pub fn given_by(&self, now: Time) -> Option<Time> {
        self.is_pending_guessed.then_some(now).or(self.answered_at)
    }
}

impl NodeModel {
    /// Whether the node may lack the epoch that runs when its clock shows `time`.
    pub fn lacks_epoch_at(&self, plan: &Plan, time: Time) -> bool {
        let is_begun = |slot| plan.slot_start(plan.lanes.first_place(slot)) <= time;
        let running = || plan.epochs.iter().rposition(|it| is_begun(it.first_slot));
        plan.is_clock()
            && running().is_some_and(|it| {
                let last = plan.epochs[it].last_slot;
                let has_ended = last != EpochSpec::NO_END && is_begun(last.next());
                has_ended || (it > 0 && !self.stored.epochs.contains(&it))
            })
    }
}
