//! Whether this node is *ready*: caught up, as far as it can tell.
//!
//! A node is never ready while a root that its client has named is not connected, while it lacks
//! the epoch of the running slot or the transport key that its entry lists, or while its peers are set
//! up otherwise ([`agreement`]). If slots follow consensus, that is all, because the engine knows
//! best how far the chain has got. On the clock, the node must also be in touch with the cluster, and
//! hold the chain that the cluster holds:
//!
//! ```text
//!   Starting ──────────────┐         ┌── did not run for 2 s ───────────────► Paused
//!                          ▼         ├── the wall clock stepped ────────────► ClockStepped
//!   any state ─ survey ─► Ready ─────┼── no epoch governs the running slot ─► NoEpoch
//!                                    ├── an epoch came after its start ─────► LateEpoch
//!                                    ├── most stake stays ahead for 3 s ────► Behind
//!                                    └── too few peers answer for 3 s ──────► Isolated
//! ```
//!
//! The evidence is a [`Survey`], which asks a sample of the validators for their tips and weighs
//! the answers by stake. A node that is not ready surveys continuously. A ready node surveys
//! only when its ordinary status polls go unanswered, or name a tip that it does not reach.
//! Requirements D4 to D6 and D10 of `docs/protocol.md` state the rules.

mod agreement;
pub(crate) mod survey;

use std::time::Duration;

use kestrel_shred::Slot;

use crate::cluster::epoch::ValidatorIndex;
use crate::io::action::Event;
use crate::io::env::Env;
use crate::io::errors::NotReady;
use crate::io::outputs::Outputs;
use crate::readiness::agreement::{Agreement, Difference};
use crate::readiness::survey::{Answer, Survey, Tally};
use crate::time::{Time, ms};
use crate::wire::message::Digests;
use crate::wire::nonce::Nonce;

/// The protocol runs at least twice a second, so a gap this long means that it was suspended.
pub(crate) const PAUSE_THRESHOLD: Duration = ms(2000);

/// A node that starts with no blocks this shortly before genesis is taken to be part of the launch,
/// and is ready at once. A time that is earlier still more likely comes from a clock that was reset.
const LAUNCH_WINDOW: Duration = ms(120_000);

/// How long one survey lasts. It is the time that repair is promised to need, so a ready node that
/// has not reached a reported tip by the end is really behind.
const SURVEY_DURATION: Duration = ms(3000);

/// How long slow peers are waited for, before a survey is judged by those that have answered.
/// Otherwise the nearest peers could decide it.
const SLOW_PEER_TIMEOUT: Duration = ms(1000);

/// A ready node surveys when this many of its last eight status polls are unanswered.
const SUSPICIOUS_SILENCES: usize = 4;

/// A ready node surveys when it has not reached a polled peer's tip after this long.
const LAG_TIMEOUT: Duration = ms(1000);

/// A ready node leaves this much time between surveys for each peer in the sample. A liar or a
/// lossy network can keep it suspicious, and this holds the cost to about 16 peers asked each
/// second.
const REST_PER_PEER: Duration = ms(60);

/// When no ready peer can vouch for it, a node tries to fetch even a tip that only a small minority
/// reports. It gives up when repair has completed no block for `STALL_TIMEOUT`, and in any case
/// after `MINORITY_TIP_TIMEOUT`, because a dishonest leader can go on supplying old blocks.
const STALL_TIMEOUT: Duration = ms(3000);
const MINORITY_TIP_TIMEOUT: Duration = ms(60_000);

/// What the rest of the protocol knows that bears on readiness.
#[derive(Clone, Copy)]
pub(crate) struct Observed {
    /// The slot of this node's latest connected block, among the slots that have become live.
    pub(crate) tip: Option<Slot>,
    /// Whether the client has named a root that is not connected.
    pub(crate) lacks_root: bool,
    /// How many of the last eight status polls are unanswered.
    pub(crate) silences: usize,
    /// Whether the node's entry lists another transport key than the one that it holds.
    pub(crate) has_wrong_key: bool,
    /// Whether the node follows, and no upstream has lately offered it a way to the validators.
    pub(crate) lacks_source: bool,
}

pub(crate) struct Readiness {
    /// Whether peers are surveyed, which they are only on the clock.
    uses_surveys: bool,
    /// The state apart from the named roots and the peers' digests.
    state: Result<(), NotReady>,
    lacks_root: bool,
    agreement: Agreement,
    /// What that last showed.
    difference: Option<Difference>,
    /// What the client was last told.
    told: Result<(), NotReady>,
    may_lead: bool,
    /// The clock says that genesis is still to come, and no peer has confirmed that yet. One polled
    /// peer without a block is enough, so a cluster that is launched needs no surveys.
    awaits_first_poll: bool,
    /// When [`Self::update`] last ran.
    updated_at: Time,
    /// The latest survey. It is kept after it has ended, to recognize late answers.
    survey: Option<Survey>,
    /// When the last survey ended; `None` while one is running.
    resting_since: Option<Time>,
    /// A tip that a polled peer reported and that this node has not reached, and when.
    unreached: Option<(Slot, Time)>,
    /// Since when only a minority's tip has kept this node from being ready.
    chasing_since: Option<Time>,
    /// When repair last completed a block.
    repaired_at: Time,
}

impl Readiness {
    pub(crate) fn new(env: &Env, holds_blocks: bool) -> Self {
        // Before genesis there is nothing to catch up with. But a stored block shows that genesis
        // has passed, whatever the clock says.
        let genesis = env.schedule().genesis();
        let is_early = (genesis - LAUNCH_WINDOW..genesis).contains(&env.now) && !holds_blocks;
        let has_peers =
            env.cluster.epoch_at(env.now).staked().iter().any(|it| Some(it.index) != env.me);
        let awaits_first_poll = is_early && has_peers;
        let uses_surveys = env.schedule().kind().is_clock();
        Self {
            uses_surveys,
            state: Err(NotReady::Starting),
            lacks_root: false,
            agreement: Agreement::default(),
            difference: None,
            told: Err(NotReady::Starting),
            may_lead: is_early || !uses_surveys,
            awaits_first_poll,
            updated_at: env.now,
            survey: None,
            resting_since: awaits_first_poll.then_some(genesis),
            unreached: None,
            chasing_since: None,

            repaired_at: env.now,
        }
    }

    /// The wall clock has stepped. The node may have been deaf to blocks before, or may be now.
    pub(crate) fn note_clock_step(&mut self, out: &mut Outputs) {
        self.start_over(out, Err(NotReady::ClockStepped));
    }

    /// An epoch has come after its start. The node may have refused true blocks, taken a false one
    /// for its tip, and asked the wrong validators.
    pub(crate) fn note_late_epoch(&mut self, out: &mut Outputs) {
        if self.uses_surveys {
            self.start_over(out, Err(NotReady::LateEpoch));
        }
    }

    /// Enters `state`, and discards what peers have said so far.
    fn start_over(&mut self, out: &mut Outputs, state: Result<(), NotReady>) {
        (self.survey, self.resting_since, self.chasing_since) = (None, None, None);

        self.enter(out, state);
    }

    /// The state at `now`. It allows for a pause that [`Self::update`] has yet to notice.
    pub(crate) fn state(&self, now: Time) -> Result<(), NotReady> {
        if self.state.is_ok() && self.was_paused(now) { Err(NotReady::Paused) } else { self.told }
    }

    /// Whether the node started before genesis, or has been ready at any time since it started.
    pub(crate) fn may_lead(&self) -> bool {
        self.may_lead
    }

    /// When [`Self::update`] is next needed, besides the status poller's two ticks a second.
    pub(crate) fn wake_at(&self) -> Time {
        match (&self.survey, self.resting_since) {
            (_, Some(_)) => Time::NEVER,
            (Some(survey), None) => survey.ask_at,
            (None, None) => self.updated_at,
        }
    }

    /// Notes the answer to one of the status poller's requests.
    pub(crate) fn note_poll(
        &mut self,
        out: &mut Outputs,
        now: Time,
        tip: Option<Slot>,
        own: Option<Slot>,
    ) {
        if std::mem::take(&mut self.awaits_first_poll) && tip.is_none() {
            self.enter(out, Ok(()));
        }
        if self.unreached.is_none() && tip > own {
            self.unreached = tip.map(|tip| (tip, now));
        }
    }

    /// Notes the digests in the answer to a poll or a survey.
    pub(crate) fn note_digests(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        from: ValidatorIndex,
        digests: Digests,
    ) {
        self.agreement.note(env, from, digests);
        self.difference = self.agreement.judge(env, out.is_following());
        self.enter(out, self.state);
    }

    /// Notes that repair has completed a block.
    pub(crate) fn note_repair(&mut self, now: Time) {
        self.repaired_at = now;
    }

    /// Takes an answer to the survey. Returns whether it is the peer's first, or `None` if the
    /// survey did not ask for it.
    pub(crate) fn note_answer(
        &mut self,
        from: ValidatorIndex,
        nonce: Nonce,
        answer: Answer,
    ) -> Option<bool> {
        self.survey.as_mut()?.record(from, nonce, answer)
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.survey.iter_mut().for_each(|survey| survey.forget_peer(peer));
        self.agreement.forget_peer(peer);
    }

    /// Makes every transition that is due, and sends the survey's requests.
    pub(crate) fn update(&mut self, env: &Env, out: &mut Outputs, own: Observed) {
        let now = env.now;
        if self.was_paused(now) {
            // Whatever peers said before the pause is out of date, even if it is read only now.
            self.start_over(out, self.state.and(Err(NotReady::Paused)));
        }
        (self.updated_at, self.lacks_root) = (now, own.lacks_root);
        self.difference = self.agreement.judge(env, out.is_following());
        let is_early = now < env.schedule().genesis();
        self.awaits_first_poll &= is_early && self.resting_since.is_some() && !own.lacks_root;
        self.unreached.take_if(|&mut (tip, _)| Some(tip) <= own.tip);

        if env.schedule().running(now).is_some_and(|slot| !env.cluster.governs(slot)) {
            // The node refuses every new block, so no answer from a peer could make it ready.
            self.resting_since = Some(now);
            return self.enter(out, Err(NotReady::NoEpoch));
        }
        if own.has_wrong_key {
            // No peer hears the node, and it hears none.
            self.resting_since = Some(now);
            return self.enter(out, Err(NotReady::WrongTransportKey));
        }
        if !self.uses_surveys {
            self.resting_since = Some(now);
            return self.enter(out, Ok(()));
        }
        if own.lacks_source {
            // Nodes that are cut off together would otherwise vouch for each other for ever.
            self.resting_since = Some(now);
            return self.enter(out, Err(NotReady::Isolated));
        }
        self.enter(out, self.state);
        if self.is_survey_due(env, out, own) {
            (self.survey, self.resting_since) = (Some(Survey::draw(env, out)), None);
        }
        let (Some(survey), None) = (&self.survey, self.resting_since) else { return };
        let (tally, age) = (survey.tally(own.tip), now - survey.started);
        let verdict = match self.state {
            _ if out.is_following() => judge_follower(&tally, age),
            Ok(()) => judge_ready_node(&tally, age),
            Err(_) => self.judge_unready_node(now, &tally, age),
        };
        if let Some(state) = verdict {
            self.enter(out, state);
        }
        if verdict.is_some() && self.state.is_ok() {
            (self.resting_since, self.unreached, self.chasing_since) = (Some(now), None, None);
        } else if let Some(survey) = &mut self.survey {
            if age >= SURVEY_DURATION {
                *survey = Survey::draw(env, out);
            }
            survey.ask(env, out);
        }
    }

    fn was_paused(&self, now: Time) -> bool {
        self.uses_surveys && now - self.updated_at >= PAUSE_THRESHOLD
    }

    fn is_survey_due(&self, env: &Env, out: &Outputs, own: Observed) -> bool {
        let Some(since) = self.resting_since else {
            // A sample of upstreams, which may be empty, must not be judged as one of the validators.
            return self.survey.as_ref().is_none_or(|it| it.is_of_upstreams != out.is_following());
        };
        let is_lagging = self.unreached.is_some_and(|(_, at)| env.now - at >= LAG_TIMEOUT);
        if is_lagging && env.now < since {
            // The clock says that genesis is still to come, but a peer already has a chain.
            return true;
        }
        let is_suspicious = is_lagging || own.silences >= SUSPICIOUS_SILENCES;
        let has_rested = env.now >= since + REST_PER_PEER * Survey::usual_size(env);
        (self.state.is_err() && !self.awaits_first_poll) || (is_suspicious && has_rested)
    }

    /// The state that a survey puts an unready node in; `None` if it is too early to say.
    fn judge_unready_node(
        &mut self,
        now: Time,
        tally: &Tally,
        age: Duration,
    ) -> Option<Result<(), NotReady>> {
        if tally.vouching > tally.sampled / 2.0 {
            return Some(Ok(()));
        }
        if !tally.is_complete && age < SLOW_PEER_TIMEOUT {
            return None;
        }
        // Liars hold less than a third, so any greater share includes an honest peer.
        let third = tally.answering / 3.0;
        if tally.hears_majority() && tally.ahead > third {
            self.chasing_since = None;
            return Some(Err(NotReady::Behind));
        }
        if tally.hears_majority() && tally.vouching > third {
            return Some(Ok(()));
        }
        // Nobody who can be believed is ready, as when the whole cluster has restarted. Then the
        // node must hear nearly everyone, and fetch the best chain that any of them has.
        if !tally.hears_two_thirds() {
            return (age >= SURVEY_DURATION).then_some(Err(NotReady::Isolated));
        }
        if tally.ahead > 0.0 {
            let since = *self.chasing_since.get_or_insert(now);
            let is_stalled = now - self.repaired_at.max(since) >= STALL_TIMEOUT;
            if !is_stalled && now - since < MINORITY_TIP_TIMEOUT {
                return Some(Err(NotReady::Behind));
            }
        }
        Some(Ok(()))
    }

    fn enter(&mut self, out: &mut Outputs, state: Result<(), NotReady>) {
        self.state = state;
        // A difference comes first, because it may be the cause of any other reason. Peers that all
        // differ cannot vouch for a node, however soon they answer.
        let is_vouched_for = self.uses_surveys && state.is_ok();
        let difference = self.difference.filter(|it| !it.is_premature || is_vouched_for);
        let state = difference.map_or(state, |it| Err(it.reason));
        let state = state.and(if self.lacks_root { Err(NotReady::Behind) } else { Ok(()) });
        self.may_lead |= state.is_ok();
        if std::mem::replace(&mut self.told, state) != state {
            out.emit(state.map_or_else(Event::NotReady, |()| Event::Ready));
        }
    }
}

/// The state that a survey of its upstreams puts a follower in; `None` if it is too early to say. One
/// upstream that is ready and not ahead is enough, since the operator chose them all.
fn judge_follower(tally: &Tally, age: Duration) -> Option<Result<(), NotReady>> {
    let why_not = if tally.ahead > 0.0 { NotReady::Behind } else { NotReady::Isolated };
    if tally.vouching > 0.0 {
        Some(Ok(()))
    } else {
        (age >= SURVEY_DURATION).then_some(Err(why_not))
    }
}

/// The state that a survey puts a ready node in; `None` if it is too early to say. Staying ready
/// takes less than becoming ready, so that a node near a threshold does not flap.
fn judge_ready_node(tally: &Tally, age: Duration) -> Option<Result<(), NotReady>> {
    let state = if !tally.hears_majority() {
        Err(NotReady::Isolated)
    } else if tally.ahead > tally.answering / 2.0 {
        Err(NotReady::Behind)
    } else {
        Ok(())
    };
    let is_decided = tally.is_complete || tally.vouching > tally.sampled / 2.0;
    let wait = match state {
        Ok(()) if is_decided => Duration::ZERO,
        Ok(()) => SLOW_PEER_TIMEOUT,
        Err(_) => SURVEY_DURATION,
    };
    (age >= wait).then_some(state)
}
