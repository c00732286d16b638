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
//!                                    ├── much stake stays ahead for 3 s ────► Behind
//!                                    ├── its disk fails, and few are level ─► Behind
//!                                    └── too few peers answer for 3 s ──────► Isolated
//! ```
//!
//! The evidence is a [`Survey`], which asks a sample of the validators for their tips and weighs
//! the answers by stake. A peer counts as level only once the very block that it has named is
//! connected here. A node that is not ready surveys continuously, and keeps the [`claims`] of those
//! that are ahead. A ready node surveys only while its blocks do not come, or an ordinary status poll
//! gives it cause.
//!
//! A node cannot know whether it has come back with an old or empty disk, and nor can its peers. So it is
//! *uninformed* until its client has named the root, or it has been ready. Uninformed nodes are no evidence
//! for each other, even if all answer, since the epoch that lists the present members may be lost too. The one
//! exception is the [`launch`].
//!
//! Requirements D4 to D6 and D10 of `docs/protocol.md` state the rules.

mod agreement;
mod claims;
mod launch;
pub(crate) mod survey;

use std::time::Duration;

use kestrel_shred::{BlockRef, Slot};

use crate::chain::forks::Forks;
use crate::cluster::epoch::ValidatorIndex;
use crate::follow::upstreams::Upstreams;
use crate::io::action::Event;
use crate::io::env::Env;
use crate::io::errors::NotReady;
use crate::io::outputs::Outputs;
use crate::policy::PROMISED_WITHIN;
use crate::readiness::agreement::{Agreement, Difference};
use crate::readiness::claims::Claims;
use crate::readiness::launch::Reached;
use crate::readiness::survey::{Answer, Survey, Tally};
use crate::time::{Time, ms};
use crate::wire::message::{Digests, PeerState};
use crate::wire::nonce::Nonce;

/// The protocol runs at least twice a second, so a gap this long means that it was suspended.
pub(crate) const PAUSE_THRESHOLD: Duration = ms(2000);

/// How long one survey lasts. It is the time that repair is promised to need, so a ready node that
/// has not reached a reported tip by the end is really behind.
const SURVEY_DURATION: Duration = ms(3000);

/// How long slow peers are waited for, before a survey is judged by those that have answered.
/// Otherwise the nearest peers could decide it.
const SLOW_PEER_TIMEOUT: Duration = ms(1000);

/// A ready node surveys when it has not reached a polled peer's tip after this long.
const LAG_TIMEOUT: Duration = ms(1000);

/// A ready node leaves this much time between surveys for each peer in the sample. A liar or a
/// lossy network can keep it suspicious, and this holds the cost to about 16 peers asked each
/// second.
const REST_PER_PEER: Duration = ms(60);

/// While its next block is overdue, a ready node surveys this often, so it finds within 5 s that it is cut off.
const STALLED_PERIOD: Duration = ms(1400);

/// A tip is from the future if its slot will not be live within this long, which allows for sound clocks that differ.
const FUTURE_TIP_MARGIN: Duration = ms(1000);

/// Such a tip counts for this long, in which its peer is asked again at least twice.
const FUTURE_TIP_LIFETIME: Duration = ms(7000);

/// What the rest of the protocol knows that bears on readiness.
#[derive(Clone, Copy)]
pub(crate) struct Observed<'a> {
    pub(crate) forks: &'a Forks,
    /// The slot of this node's latest connected block, among the slots that have become live.
    pub(crate) tip: Option<Slot>,
    /// Whether the client has named a root that is not connected.
    pub(crate) lacks_root: bool,
    /// Whether the disk hangs, fails, or has failed to store something of a slot after the tip.
    pub(crate) cannot_store: bool,
    /// Whether the disk hangs or fails at present.
    pub(crate) is_disk_failing: bool,
    /// When the latest status poll was sent that has gone unanswered.
    pub(crate) unanswered_at: Option<Time>,
    /// Whether the node's entry lists another transport key than the one that it holds.
    pub(crate) has_wrong_key: bool,
    pub(crate) upstreams: &'a Upstreams,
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
    may_lead: Reached,
    /// Whether the node has at some time since its start been ready, or has run since before genesis.
    has_been_ready: Reached,
    /// Whether no earlier process of this node has left a trace.
    is_first_start: bool,
    has_root: bool,
    /// The clock says that genesis is still to come, and no peer has confirmed that yet. One polled
    /// peer without a block is enough, so a cluster that is launched needs no surveys.
    awaits_first_poll: bool,
    /// When [`Self::update`] last ran.
    updated_at: Time,
    /// The latest survey. It is kept after it has ended, to recognize late answers.
    survey: Option<Survey>,
    /// When the last survey ended; `None` while one is running.
    resting_since: Option<Time>,
    /// A block that this node lacks of a polled peer's chain, and since when.
    unreached: Option<(BlockRef, Time)>,
    /// Whether a polled upstream has said that it is not ready, since the last survey.
    doubts_upstream: bool,
    /// When the block after the tip is overdue.
    stalls_at: Time,
    /// Until when a follower takes that block for long overdue, since its clock may be slow.
    doubts_clock_until: Time,
    claims: Claims,
    /// The upstreams that vouch, while a nearer one is ahead and no new block comes.
    vouchers: Option<Vec<ValidatorIndex>>,
    /// The latest block that this node lacks of a chain that most of its peers have named.
    backed: Option<BlockRef>,
}

impl Readiness {
    pub(crate) fn new(env: &Env, is_first_start: bool) -> Self {
        // Before genesis there is nothing to catch up with.
        let genesis = env.schedule().genesis();
        let is_early = is_first_start && launch::is_running(env) && env.now < genesis;
        let early = if is_early { Reached::AtLaunch(env.now) } else { Reached::Never };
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
            may_lead: if uses_surveys { early } else { Reached::Firmly },
            has_been_ready: early,
            is_first_start,
            has_root: true,
            awaits_first_poll,
            updated_at: env.now,
            survey: None,
            resting_since: awaits_first_poll.then_some(genesis),
            unreached: None,
            doubts_upstream: false,
            stalls_at: Time::NEVER,
            doubts_clock_until: Time(0),
            claims: Claims::default(),
            vouchers: None,
            backed: None,
        }
    }

    /// The node has run before, so it may have lost blocks, whatever its clock says. Nothing may have been noted yet.
    pub(crate) fn note_earlier_process(&mut self, env: &Env) {
        if self.is_first_start {
            *self = Self::new(env, false);
        }
    }

    /// The wall clock has stepped. The node may have been deaf to blocks before, or may be now.
    pub(crate) fn note_clock_step(&mut self, env: &Env, out: &mut Outputs) {
        if self.uses_surveys && out.is_following() {
            // A poll may take seconds to come to an upstream that shows the new clock to be slow.
            self.doubts_clock_until = env.now + FUTURE_TIP_LIFETIME;
        }
        self.start_over(env, out, Err(NotReady::ClockStepped));
    }

    /// An epoch has come after its start. The node may have refused true blocks, taken a false one
    /// for its tip, and asked the wrong validators.
    pub(crate) fn note_late_epoch(&mut self, env: &Env, out: &mut Outputs) {
        if self.uses_surveys {
            self.start_over(env, out, Err(NotReady::LateEpoch));
        }
    }

    /// Enters `state`, and discards the survey's answers.
    fn start_over(&mut self, env: &Env, out: &mut Outputs, state: Result<(), NotReady>) {
        (self.survey, self.resting_since) = (None, None);
        self.claims.restart_wait();
        self.enter(env, out, state);
    }

    /// The state at `now`. It allows for a pause that [`Self::update`] has yet to notice.
    pub(crate) fn state(&self, now: Time) -> Result<(), NotReady> {
        if self.state.is_ok() && self.was_paused(now) { Err(NotReady::Paused) } else { self.told }
    }

    /// What the node says of itself to its peers.
    pub(crate) fn peer_state(&self, env: &Env) -> PeerState {
        match self.state(env.now) {
            Ok(()) => PeerState::Ready,
            // A node that has been ready has lost nothing since, so it never held a root that it lacks.
            Err(_)
                if self.has_been_ready.counts(env)
                    || (self.is_informed(env) && !self.lacks_root) =>
            {
                PeerState::Informed
            }
            Err(_) => PeerState::Uninformed,
        }
    }

    /// Whether the node would know if it had lost final blocks with its disk.
    fn is_informed(&self, env: &Env) -> bool {
        self.has_been_ready.counts(env)
            || self.claims.root_named_at.is_some()
            || (self.is_first_start && !self.has_root && launch::is_running(env))
    }

    /// Notes that the client has named the root or a later block, or has said that no block is final.
    pub(crate) fn note_root(&mut self, now: Time) {
        self.claims.root_named_at = Some(now);
    }

    /// A block that repair is to fetch however many versions of its slot the node has, since most peers
    /// have built on it.
    pub(crate) fn backed(&self) -> Option<BlockRef> {
        self.backed
    }

    /// Whether the node is one to take blocks from: it has not found that it is cut off or falls behind.
    /// Without surveys it cannot tell. A ready member stops being one before its survey has ended, so that
    /// even its deepest followers find in time that they are cut off with it.
    pub(crate) fn is_source(&self) -> bool {
        use NotReady::{Behind, Isolated, NoEpoch, Unconfirmed};
        let is_unheard = |survey: &Survey| {
            !survey.is_of_upstreams
                && self.updated_at - survey.started >= SLOW_PEER_TIMEOUT
                && !survey.tally().hears_majority()
        };
        match self.state {
            Err(Behind | Isolated | NoEpoch | Unconfirmed) => !self.uses_surveys,
            Ok(()) if self.resting_since.is_none() => !self.survey.as_ref().is_some_and(is_unheard),
            _ => true,
        }
    }

    /// The upstreams from which a follower must count its depth, if it has only their word against a nearer one's.
    pub(crate) fn vouchers(&self) -> Option<&[ValidatorIndex]> {
        self.vouchers.as_deref()
    }

    /// Whether the node started before genesis, or has at any time since it started been ready, or lacked
    /// only a root.
    pub(crate) fn may_lead(&self, env: &Env) -> bool {
        self.may_lead.counts(env)
    }

    /// When [`Self::update`] is next needed, besides the status poller's two ticks a second.
    pub(crate) fn wake_at(&self) -> Time {
        let due = self.stall_survey_at();
        match (&self.survey, self.resting_since) {
            (_, Some(_)) if self.uses_surveys && self.updated_at < due => due,
            (_, Some(_)) => Time::NEVER,
            (Some(survey), None) => survey.ask_at.min(survey.ends_at(SURVEY_DURATION)),
            (None, None) => self.updated_at,
        }
    }

    /// When a survey is due unless a new block comes.
    fn stall_survey_at(&self) -> Time {
        self.survey.iter().fold(self.stalls_at, |at, last| at.max(last.started + STALLED_PERIOD))
    }

    /// Notes the answer to one of the status poller's requests.
    pub(crate) fn note_poll(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        tip: Option<BlockRef>,
        answer: Answer,
    ) {
        if std::mem::take(&mut self.awaits_first_poll) && tip.is_none() {
            self.enter(env, out, Ok(()));
        }
        self.unreached = self.unreached.or(answer.lacking.map(|block| (block, env.now)));
        self.doubts_upstream |= out.is_following() && !answer.is_ready();
    }

    /// Notes a block that this node lacks of a peer's chain. If it is from the future, the peer lies or
    /// this node's clock is slow. By a slow clock every block comes on time, however far behind the node is.
    pub(crate) fn note_lacking(&mut self, env: &Env, block: BlockRef) {
        if Some(block.slot) > env.schedule().latest_possible(env.now + FUTURE_TIP_MARGIN) {
            self.doubts_clock_until = env.now + FUTURE_TIP_LIFETIME;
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
        self.enter(env, out, self.state);
    }

    /// Notes that repair has brought a verified shred of `slot`.
    pub(crate) fn note_repair(&mut self, now: Time, slot: Slot) {
        self.claims.note_shred(now, slot);
    }

    /// Takes an answer to the survey. Returns whether it was awaited, or `None` if the survey did not
    /// ask for it.
    pub(crate) fn note_answer(
        &mut self,
        now: Time,
        (from, nonce): (ValidatorIndex, Nonce),
        tip: Option<BlockRef>,
        answer: Answer,
    ) -> Option<bool> {
        let is_awaited = self.survey.as_mut()?.record(from, nonce, answer)?;
        if is_awaited && self.resting_since.is_none() {
            self.claims.note(now, from, answer.lacking.and(tip), answer.is_ready());
        }
        Some(is_awaited)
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
            self.start_over(env, out, self.state.and(Err(NotReady::Paused)));
        }
        (self.updated_at, self.lacks_root) = (now, own.lacks_root);
        self.has_root = own.forks.root().is_some();
        self.backed = self.backed.and_then(|block| own.forks.first_lacking(block));
        self.difference = self.agreement.judge(env, out.is_following());
        let is_early = now < env.schedule().genesis();
        self.awaits_first_poll &= is_early && self.resting_since.is_some() && !own.lacks_root;
        self.unreached =
            self.unreached.and_then(|(block, at)| Some((own.forks.first_lacking(block)?, at)));
        let next = own.tip.map(Slot::next);
        self.stalls_at = next.map_or(Time::NEVER, |it| env.schedule().end(it) + PROMISED_WITHIN);
        if out.is_following() && now < self.doubts_clock_until {
            self.stalls_at = Time(0);
        }
        if self.is_current(now) || !out.is_following() {
            self.vouchers = None;
        }

        match self.state_without_survey(env, out, own) {
            Some(state) => {
                self.resting_since = Some(now);
                self.claims.restart_wait();
                self.enter(env, out, state);
            }
            None => self.go_by_survey(env, out, own),
        }
    }

    /// Whether the node has a tip, and the block after it is not overdue.
    fn is_current(&self, now: Time) -> bool {
        self.stalls_at != Time::NEVER && now < self.stalls_at
    }

    /// Whether the block after the tip has been overdue for a whole survey.
    fn is_halted(&self, now: Time) -> bool {
        now >= self.stalls_at && now - self.stalls_at >= SURVEY_DURATION
    }

    /// The node's state, if no survey could change it.
    fn state_without_survey(
        &self,
        env: &Env,
        out: &Outputs,
        own: Observed,
    ) -> Option<Result<(), NotReady>> {
        if env.schedule().running(env.now).is_some_and(|slot| !env.cluster.governs(slot)) {
            // The node refuses every new block.
            Some(Err(NotReady::NoEpoch))
        } else if own.has_wrong_key {
            // No peer hears the node, and it hears none.
            Some(Err(NotReady::WrongTransportKey))
        } else if !self.uses_surveys {
            Some(Ok(()))
        } else {
            // Nodes that are cut off together would otherwise vouch for each other for ever. A follower without
            // new blocks waits for no failover, since its upstreams have had as long to find another way.
            let lacks_source = own.upstreams.offer_nothing(env)
                || (self.is_halted(env.now) && own.upstreams.answer_without_depth(env.now));
            (out.is_following() && lacks_source).then_some(Err(NotReady::Isolated))
        }
    }

    fn go_by_survey(&mut self, env: &Env, out: &mut Outputs, own: Observed) {
        self.enter(env, out, self.state);
        if self.is_survey_due(env, out, own) {
            self.survey = Some(Survey::draw(env, out));
            self.resting_since = None;
        }
        let (Some(survey), None) = (&mut self.survey, self.resting_since) else { return };
        survey.advance(own.forks);
        survey.update_depths(env.now, own.upstreams);
        self.claims.advance(env, own.forks);
        let (tally, age) = (survey.tally(), env.now - survey.started);
        if tally.is_complete || (age >= SLOW_PEER_TIMEOUT && tally.hears_majority()) {
            self.backed = survey.lacking_of_most().or(self.backed);
        }
        if out.is_following() && age >= SLOW_PEER_TIMEOUT {
            let is_disputed = tally.ahead > 0.0 && !tally.nearest_vouches;
            let vouchers = is_disputed.then(|| survey.vouchers());
            self.vouchers = vouchers.filter(|_| !self.is_current(env.now));
        }
        let verdict = match self.state {
            _ if out.is_following() => self.judge_follower(env, own, &tally, age),
            Ok(()) => judge_ready_node(own, &tally, age),
            Err(_) => self.judge_unready_node(env, own, &tally, age),
        };
        if let Some(state) = verdict {
            self.enter(env, out, state);
        }
        if verdict == Some(Ok(())) {
            (self.resting_since, self.unreached) = (Some(env.now), None);
            self.doubts_upstream = false;
            self.claims.clear();
            self.vouchers.take_if(|_| tally.nearest_vouches);
        } else if let Some(survey) = &mut self.survey {
            if env.now >= survey.ends_at(SURVEY_DURATION) {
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
        let surveyed_at = self.survey.as_ref().map_or(env.started, |survey| survey.started);
        let is_suspicious =
            is_lagging || self.doubts_upstream || own.unanswered_at > Some(surveyed_at);
        let has_rested = env.now >= since + REST_PER_PEER * Survey::usual_size(env);
        (self.state.is_err() && !self.awaits_first_poll)
            || (is_suspicious && has_rested)
            || env.now >= self.stall_survey_at()
    }

    /// The state that a survey puts an unready node in; `None` if it is too early to say.
    fn judge_unready_node(
        &mut self,
        env: &Env,
        own: Observed,
        tally: &Tally,
        age: Duration,
    ) -> Option<Result<(), NotReady>> {
        if is_vouched_for_by_most(own, tally) {
            return Some(Ok(()));
        }
        if !tally.is_complete && age < SLOW_PEER_TIMEOUT {
            return None;
        }
        // Liars hold less than a third, so any greater share includes an honest peer.
        let (third, has_ended) = (tally.answering / 3.0, age >= SURVEY_DURATION);
        // The peers that answer an uninformed node may have lost their disks with it, and leave liars a greater share.
        let enough = if self.is_informed(env) { third } else { tally.sampled / 3.0 };
        let is_behind = tally.ahead > third || is_held_back_by_disk(own, tally);
        let verdict = if tally.hears_majority() && is_behind {
            Some(Err(NotReady::Behind))
        } else if tally.hears_majority() && tally.vouching > enough {
            Some(Ok(()))
        } else if tally.hears_two_thirds() {
            return self.judge_without_vouchers(env, own, tally, has_ended);
        } else {
            has_ended.then_some(Err(NotReady::Isolated))
        };
        if has_ended {
            self.claims.restart_wait();
        }
        verdict
    }

    /// The same when nobody who can be believed is ready, as when the whole cluster has restarted. Then the node
    /// must hear nearly everyone, and fetch every chain that any of them has. Unless two thirds are informed, the
    /// only copy of final blocks may be at a member that is silent or slow, or that joined in an epoch which is lost.
    fn judge_without_vouchers(
        &mut self,
        env: &Env,
        own: Observed,
        tally: &Tally,
        has_ended: bool,
    ) -> Option<Result<(), NotReady>> {
        if own.is_disk_failing && !self.has_been_ready.counts(env) {
            // That nothing of a chain is stored then says nothing against it, and the disk may be an old one.
            self.claims.restart_wait();
        }
        let is_awaited = self.claims.is_any_awaited(env, own.tip.is_some());
        let is_proven = || {
            self.claims.is_any_proven(env) || self.claims.is_any_proven_behind_a_gap(env, own.forks)
        };
        // A node that has been ready has lost nothing, and its client has no cause to name the root again.
        if is_awaited || (!self.has_been_ready.counts(env) && is_proven()) {
            return Some(Err(NotReady::Behind));
        }
        let is_informed = self.is_informed(env) && tally.are_two_thirds_informed();
        let awaits_informed = self.is_informed(env) && !is_informed;
        let survey = self.survey.as_mut()?;
        survey.awaits_informed = awaits_informed;
        if is_informed && survey.ask_everyone(env, SLOW_PEER_TIMEOUT) {
            Some(Ok(()))
        } else {
            (has_ended && !is_informed).then_some(Err(NotReady::Unconfirmed))
        }
    }

    /// The state that a survey of its upstreams puts a follower in; `None` if it is too early to say.
    ///
    /// One upstream that vouches is enough, since the operator chose them all. But followers can fall behind
    /// together, so it does not outweigh a nearer one that is ahead, unless new blocks keep connecting, or
    /// its depth has settled. Followers that have only each other's word count their depths up without end.
    fn judge_follower(
        &mut self,
        env: &Env,
        own: Observed,
        tally: &Tally,
        age: Duration,
    ) -> Option<Result<(), NotReady>> {
        let has_ended = age >= SURVEY_DURATION;
        let has_other_way = (own.tip.is_none() || self.is_halted(env.now))
            && self.vouchers().is_some_and(|it| own.upstreams.depth_through(env.now, it).is_some());
        let any_will_do = has_ended && (self.is_current(env.now) || has_other_way);
        if !(tally.nearest_vouches || (any_will_do && tally.vouching > 0.0)) {
            let why = if tally.ahead > 0.0 { NotReady::Behind } else { NotReady::Isolated };
            return has_ended.then_some(Err(why));
        }
        if !tally.is_complete && age < SLOW_PEER_TIMEOUT {
            None
        } else if self.state.is_err() {
            Some(self.judge_claims(env, own))
        } else if tally.ahead > 0.0 && self.claims.is_any_proven(env) {
            has_ended.then_some(Err(NotReady::Behind))
        } else {
            (has_ended || tally.ahead == 0.0).then_some(Ok(()))
        }
    }

    fn judge_claims(&mut self, env: &Env, own: Observed) -> Result<(), NotReady> {
        let is_behind =
            self.claims.is_any_awaited(env, own.tip.is_some()) || self.claims.is_any_proven(env);
        if is_behind { Err(NotReady::Behind) } else { Ok(()) }
    }

    fn enter(&mut self, env: &Env, out: &mut Outputs, state: Result<(), NotReady>) {
        self.state = state;
        // A difference comes first, because it may be the cause of any other reason. Peers that all
        // differ cannot vouch for a node, however soon they answer.
        let is_vouched_for = self.uses_surveys && state.is_ok();
        let difference = self.difference.filter(|it| !it.is_premature || is_vouched_for);
        let state = difference.map_or(state, |it| Err(it.reason));
        let has_clients_word = self.claims.root_named_at.is_some();
        // A node whose roots come before their blocks always lacks one, however well it keeps up.
        if state.is_ok() {
            self.may_lead.note(env, has_clients_word);
        }
        let state = state.and(if self.lacks_root { Err(NotReady::Behind) } else { Ok(()) });
        if state.is_ok() {
            self.has_been_ready.note(env, has_clients_word);
        }
        if std::mem::replace(&mut self.told, state) != state {
            out.emit(state.map_or_else(Event::NotReady, |()| Event::Ready));
        }
    }
}

/// Whether the node may lack a final block because of its disk. Over a third of the stake is honest and holds such a
/// block, so there is none if two thirds lack it too. A leader that fills every disk with forks thus makes nobody
/// unready, and consensus can still name the root that frees them.
fn is_held_back_by_disk(own: Observed, tally: &Tally) -> bool {
    own.cannot_store && 3.0 * tally.level < 2.0 * tally.sampled
}

/// Whether so much stake vouches that the other answers do not matter.
fn is_vouched_for_by_most(own: Observed, tally: &Tally) -> bool {
    tally.vouching > tally.sampled / 2.0 && !is_held_back_by_disk(own, tally)
}

/// The state that a survey puts a ready node in; `None` if it is too early to say. Staying ready
/// takes less than becoming ready, so that a node near a threshold does not flap.
fn judge_ready_node(own: Observed, tally: &Tally, age: Duration) -> Option<Result<(), NotReady>> {
    // A peer that is catching up answers too, but is no sign that this node is level. Liars hold less than a third.
    let is_outweighed = tally.ahead > tally.vouching && tally.ahead > tally.sampled / 3.0;
    let state = if !tally.hears_majority() {
        Err(NotReady::Isolated)
    } else if tally.ahead > tally.answering / 2.0
        || is_outweighed
        || is_held_back_by_disk(own, tally)
    {
        Err(NotReady::Behind)
    } else {
        Ok(())
    };
    let is_decided = tally.is_complete || is_vouched_for_by_most(own, tally);
    let wait = match state {
        Ok(()) if is_decided => Duration::ZERO,
        Ok(()) => SLOW_PEER_TIMEOUT,
        Err(_) => SURVEY_DURATION,
    };
    (age >= wait).then_some(state)
}
