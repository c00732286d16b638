//! Whether a keeper can have forgotten a booking, and how it becomes sure again (B10, B13).
//!
//! ```text
//! no file ──> New ── two thirds know no other file ─────────────────────> sound
//!              │ witnesses know another                                    │  ^
//!              v                                                           │  │
//! a copy ───> Lost <── a takeover, or witnesses know another file ─────────┘  │
//! damage ───> Damaged      both: the peers have told it every leader's slots ─┘
//! ```
//!
//! On the clock there is no file, and the keeper only takes the time from its peers.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::{Time, WallOffset};
use kestrel_link::wire::keeping::Share;
use kestrel_shred::{PublicKey, Slot};

use super::HORIZON;
use super::file::{Doubt, Heading};
use super::keepers::{epochs_with_bookings, last_slot};
use super::recovery::{Progress, Recovery, Verdict};
use super::roll::{RollCall, is_later};

/// On the clock, the peers' time matters only for this long after a start.
const TIME_IS_ASKED_FOR: Duration = HORIZON.saturating_mul(3);

/// When a process began to keep under its present key, and the wall clock's offset then.
pub(super) type Began = (Time, WallOffset);

#[derive(Default)]
pub(super) struct Standing {
    pub(super) heading: Heading,
    /// Whether the heading, or what the operator is told of it, has changed since it was last written.
    pub(super) has_changed: bool,
    /// What the operator has last been told.
    reported: Option<Doubt>,
    pub(super) roll_call: Option<RollCall>,
    /// The shares of held epochs whose keepers have backed the present file, or on the clock the time.
    backed: BTreeSet<Share>,
    /// There is one exactly while the doubt is `Lost` or `Damaged`.
    pub(super) recovery: Option<Recovery>,
    /// Witnesses are believed once in each process, so that they cannot keep it in doubt.
    was_contradicted: bool,
    /// Whether over two thirds have told of its file or their time, and the rest have had their chance.
    has_called_roll: bool,
    /// Whether it has fallen into doubt since the keeper last looked, so that the answers that wait may be wrong.
    pub(super) has_fallen: bool,
    /// On the clock, the time that witnesses have told.
    peers_time: Option<WallOffset>,
    /// When the roll call's answers are next weighed.
    pub(super) review_at: Option<Time>,
}

/// What a keeper has learnt.
#[derive(Default)]
pub(super) struct Lessons {
    pub(super) shares: Vec<(Share, Verdict)>,
    /// It has not asked about the slots before this one, and never will.
    pub(super) bar: Slot,
}

impl Standing {
    /// Goes by a file that has just been read. One without a `heading` is from release 0.3.0, or is the operator's word.
    pub(super) fn begin(
        &mut self,
        env: &Env,
        (heading, progress): (Option<Heading>, Progress),
        found: Option<Doubt>,
    ) {
        let blank = Heading { id: new_id(env, 0), term: env.term, ..Heading::default() };
        self.heading = heading.unwrap_or(blank);
        match (found, self.heading.doubt) {
            (Some(Doubt::New), _) => (self.heading.doubt, self.heading.is_first) = (found, true),
            (Some(doubt), _) => self.fall_into(env, doubt, 0),
            (None, None | Some(Doubt::New)) => {}
            (None, Some(_)) => self.recovery.insert(Recovery::new(env.now)).progress = progress,
        }
        self.follow_term(env);
    }

    /// Forgets what the peers have said, which was about another file or key.
    pub(super) fn call_roll_anew(&mut self) {
        (self.roll_call, self.backed, self.has_called_roll, self.peers_time) = Default::default();
    }

    /// In another term, another host may have booked under this node's key.
    pub(super) fn follow_term(&mut self, env: &Env) {
        if std::mem::replace(&mut self.heading.term, env.term) != env.term {
            self.fall_into(env, Doubt::Lost, 0);
        }
    }

    /// The file gets a new id, above `known`, so that no earlier version of it passes for the latest.
    fn fall_into(&mut self, env: &Env, doubt: Doubt, known: u64) {
        self.heading.doubt = self.heading.doubt.max(Some(doubt));
        self.heading.id = new_id(env, known.max(self.heading.id));
        (self.heading.is_first, self.has_fallen) = (false, true);
        self.call_roll_anew();
        self.recovery = Some(Recovery::new(env.now));
        (self.has_changed, self.review_at) = (true, Some(env.now));
    }

    /// Whether the keeper knows every booking of `share` that it has had a part in.
    pub(super) fn is_sure_of(&self, share: Share) -> bool {
        self.heading.doubt.is_none()
            || self.recovery.as_ref().is_some_and(|it| it.progress.has_learnt(share))
    }

    /// Whether it knows all of `share` that `asker` needs to be told.
    pub(super) fn is_sound_for(&self, env: &Env, share: Share, asker: PublicKey) -> bool {
        let has_word = self.recovery.as_ref().is_some_and(|it| it.progress.has_word(share, asker));
        !self.awaits_roll(env) && (self.is_sure_of(share) || has_word)
    }

    /// Whether the peers may be about to tell of a later file.
    pub(super) fn awaits_roll(&self, env: &Env) -> bool {
        !self.has_called_roll && epochs_with_bookings(env).next().is_some()
    }

    /// Whether enough members have answered, and every answer so far has been weighed.
    pub(super) fn has_weighed_roll(&self) -> bool {
        self.has_called_roll && self.review_at.is_none()
    }

    /// Whether the roll call lets it book slots of `share` (B13). If not, the silent members are soon asked again.
    pub(super) fn check_roll(
        &mut self,
        env: &Env,
        out: &Outputs,
        share: Share,
        began: Began,
    ) -> bool {
        let is_on_clock = !env.schedule().is_opened_by_client();
        if self.backed.contains(&share) || (is_on_clock && env.now >= began.0 + TIME_IS_ASKED_FOR) {
            return true;
        }
        let (wall, is_weighed) = (self.wall_at_start(began), self.has_weighed_roll());
        let Some(call) = &mut self.roll_call else { return false };
        let is_backed = match is_on_clock {
            true => self.has_called_roll && call.backs_time(env, out, share, wall),
            false => is_weighed && call.backs_file(env, out, share, self.heading),
        };
        match is_backed {
            true => _ = self.backed.insert(share),
            false => call.hurry(),
        }
        is_backed
    }

    /// The time to go by, since the keeper's own clock may have been set back before it started.
    pub(super) fn wall_at_start(&self, (_, own): Began) -> WallOffset {
        self.peers_time.filter(|&it| is_later(it, own)).unwrap_or(own)
    }

    /// The doubt for which it books nothing for some leader, unless that is only the doubt of a new keeper, or it only
    /// waits for members to come up.
    pub(super) fn doubt(&self, env: &Env) -> Option<Doubt> {
        let recovery = self.recovery.as_ref()?;
        let first_epoch = epochs_with_bookings(env).next()?.spec().first_slot;
        let is_up = |key| self.roll_call.as_ref().is_some_and(|it| it.has_heard(&key));
        let is_held_up = |it: Share| {
            it.leader != env.public_key
                && !recovery.progress.has_word(it, it.leader)
                && (it.epoch == first_epoch || is_up(it.leader))
        };
        self.heading.doubt.filter(|_| recovery.lacking(env).any(is_held_up))
    }

    pub(super) fn review_by(&mut self, time: Time) {
        self.review_at = Some(self.review_at.map_or(time, |it| it.min(time)));
    }

    /// Looks again at whom and what to ask.
    pub(super) fn follow_epochs(&mut self, env: &Env) {
        self.review_by(env.now);
        self.roll_call.iter_mut().for_each(|it| it.rounds.next_at = env.now);
        self.backed.retain(|it| env.cluster.governs_slot(it.epoch));
    }

    pub(super) fn wake_at(&self) -> Time {
        let asking = self.roll_call.as_ref().map(|it| it.rounds.next_at);
        let times = [self.review_at, asking, self.recovery.as_ref().map(|it| it.wake_at)];
        times.into_iter().flatten().fold(Time::NEVER, Time::min)
    }

    /// The tick of a keeper on the clock, which `began` then.
    pub(super) fn take_time(&mut self, env: &Env, out: &mut Outputs, began: Time) {
        self.review_at = None;
        if env.now >= began + TIME_IS_ASKED_FOR {
            (self.roll_call, self.has_called_roll) = (None, true);
        } else if epochs_with_bookings(env).next().is_some() || self.roll_call.is_some() {
            let call = self.roll_call.get_or_insert_with(|| RollCall::new(env, out));
            call.ask(env, out, 0, true);
            let is_over = call.is_over(env, out);
            self.has_called_roll |= is_over && call.has_quorum(env, out);
            self.peers_time = call.wall_offset(env);
            self.review_at = (!is_over && !self.has_called_roll).then_some(call.patience_ends());
        }
    }

    /// The tick of a keeper under consensus. The peers hear of a file only once it `is_saved`.
    pub(super) fn tick(&mut self, env: &Env, out: &mut Outputs, is_saved: bool) -> Lessons {
        let is_review_due = self.review_at.take_if(|it| *it <= env.now).is_some();
        let first_epoch = epochs_with_bookings(env).next().map(|it| it.spec().first_slot);
        if is_saved && first_epoch.is_some() {
            self.roll_call.get_or_insert_with(|| RollCall::new(env, out));
        }
        if let Some(call) = &mut self.roll_call {
            let is_round_due = call.rounds.next_at <= env.now;
            call.ask(env, out, self.heading.id, self.heading.doubt == Some(Doubt::New));
            if is_review_due || is_round_due {
                self.review(env, out);
            }
        }
        let Some(recovery) = &mut self.recovery else { return Lessons::default() };
        let is_damaged = self.heading.doubt == Some(Doubt::Damaged);
        let shares = recovery.tick(env, out, self.roll_call.as_ref(), is_damaged);
        // Slots may have been booked in epochs that this node has yet to be given again.
        let call = self.roll_call.as_ref().filter(|it| it.has_quorum(env, out));
        let has_epochs = call.is_some_and(|it| it.last_slot(env) <= last_slot(env));
        // Absent members may prolong the doubt for good, and must not spread it to each epoch that is given later.
        self.has_changed |= has_epochs && recovery.note_reach(last_slot(env));
        let bar = first_epoch.filter(|_| has_epochs && recovery.is_complete(env));
        if bar.is_some() {
            (self.heading.doubt, self.recovery) = (None, None);
        }
        let doubt = self.doubt(env);
        let is_news = std::mem::replace(&mut self.reported, doubt) != doubt;
        self.has_changed |= bar.is_some() || !shares.is_empty() || is_news;
        Lessons { shares, bar: bar.unwrap_or_default() }
    }

    fn review(&mut self, env: &Env, out: &Outputs) {
        let (Some(call), Heading { id, doubt, is_first, .. }) = (&self.roll_call, self.heading)
        else {
            return;
        };
        let (latest, is_new) = (call.latest_file(env), doubt == Some(Doubt::New));
        let is_over = call.is_over(env, out);
        let had_another = (is_first && call.knows_earlier(env, id))
            || (is_new && is_over && call.mostly_denies(env, out, id));
        if !self.was_contradicted && (latest > id || had_another) {
            self.was_contradicted = true;
            self.fall_into(env, Doubt::Lost, latest);
        } else if !is_over {
            self.review_by(call.patience_ends());
        } else {
            self.has_called_roll |= call.has_quorum(env, out);
            if is_new && call.knows_only(env, out, id) {
                (self.heading.doubt, self.has_changed) = (None, true);
            }
        }
    }
}

/// An id is the time, so that it also follows the ids that have been forgotten.
fn new_id(env: &Env, known: u64) -> u64 {
    env.now.0.max(known.saturating_add(1))
}
