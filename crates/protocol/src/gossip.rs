//! Keeping in step with peers: twice a second, ask one for its tip and for proofs.
//!
//! This is also how a node that has just started learns how far behind it is. It is *ready* once
//! its own tip has reached the median of several peers' tips, which a minority cannot sway.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_shred::{BlockRef, Slot};

use crate::context::Context;
use crate::evidence::Evidence;
use crate::message::PROOF_SLOTS_PER_MESSAGE;
use crate::time::ms;
use crate::{Ask, Event, Message, Nonce, Time, ValidatorIndex};

const PERIOD: Duration = ms(500);

/// Until it has enough tips, a starting node asks this many peers, this often.
const SURVEY_PEERS: usize = 6;
const SURVEY_PERIOD: Duration = ms(100);

/// The tips that are enough, unless that is more than half of the others.
const SURVEY_TIPS: usize = 9;

/// A survey whose target has not been reached in this time is made again.
const SURVEY_LIFETIME: Duration = ms(10_000);

/// Requests that may still be answered.
const MAX_OPEN: usize = 64;

/// The round trips from which a node tells how remote it is. It is in a hurry for the first few.
const ROUND_TRIPS: usize = 31;
const FIRST_ROUND_TRIPS: usize = 9;

#[derive(Default)]
struct Survey {
    tips: BTreeMap<ValidatorIndex, Option<Slot>>,
    started: Time,
}

impl Survey {
    /// The slot to catch up to, once enough peers have answered.
    fn target(&self, cx: &Context) -> Option<Option<Slot>> {
        let staked = cx.cluster.epoch_at(cx.now).staked();
        let others = staked.iter().filter(|member| Some(member.index) != cx.me).count();
        let mut tips = Vec::from_iter(self.tips.values().copied());
        tips.sort();
        let enough = tips.len() >= SURVEY_TIPS.min(others.div_ceil(2));
        enough.then(|| tips.get(tips.len() / 2).copied().flatten())
    }
}

pub(crate) struct Gossip {
    pub(crate) wake_at: Time,
    open: VecDeque<(ValidatorIndex, Nonce)>,
    round_trips: VecDeque<Duration>,
    /// Where the next request's page of proofs starts.
    page_from: Slot,
    /// `None` once the node is ready.
    survey: Option<Survey>,
}

impl Gossip {
    pub(crate) fn new(cx: &mut Context) -> Self {
        // Before genesis there is nothing to catch up with.
        let survey =
            (cx.now >= cx.clock().genesis).then(|| Survey { started: cx.now, ..Survey::default() });
        let mut wake_at = cx.now;
        if survey.is_none() {
            cx.emit(Event::Ready);
            wake_at = wake_at + PERIOD.mul_f64(cx.rng.f64());
        }
        let (open, round_trips) = Default::default();
        Self { wake_at, open, round_trips, page_from: Slot(0), survey }
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.survey.is_none()
    }

    /// The median round trip to other validators; 0 until a few have answered.
    pub(crate) fn remoteness_ms(&self) -> u16 {
        let mut all = Vec::from_iter(self.round_trips.iter().map(|trip| trip.as_millis() as u16));
        all.sort_unstable();
        if all.len() < 3 { 0 } else { all[(all.len() - 1) / 2] }
    }

    pub(crate) fn tick(&mut self, cx: &mut Context, evidence: &Evidence) {
        if let Some(survey) = self.survey.as_mut().filter(|s| cx.now > s.started + SURVEY_LIFETIME)
        {
            *survey = Survey { started: cx.now, ..Survey::default() };
        }
        let surveying = self.survey.as_ref().is_some_and(|survey| survey.target(cx).is_none());
        let hurried = surveying || (1..FIRST_ROUND_TRIPS).contains(&self.round_trips.len());
        self.wake_at = cx.now + if hurried { SURVEY_PERIOD } else { PERIOD };

        let (from, proofs) = (self.page_from, evidence.page(self.page_from));
        self.page_from = proofs.get(PROOF_SLOTS_PER_MESSAGE - 1).map_or(Slot(0), |end| end.next());
        for _ in 0..if surveying { SURVEY_PEERS } else { 1 } {
            // Half go by stake, so that a crowd of silent small validators cannot cut this node off.
            let anyone = self.is_ready() && cx.rng.bool();
            let peer = if anyone { cx.any_peer() } else { cx.peer_by_stake() };
            // Where a few hold nearly all the stake, drawing by stake alone would never be enough.
            let heard = |peer| self.survey.as_ref().is_some_and(|s| s.tips.contains_key(&peer));
            let Some(peer) = peer.filter(|&peer| !heard(peer)).or_else(|| cx.any_peer()) else {
                return;
            };
            let nonce = cx.nonce();
            cx.tell(peer, &Message::Request(nonce, Ask::Status { from, proofs: proofs.clone() }));
            if self.open.len() == MAX_OPEN {
                self.open.pop_front();
            }
            self.open.push_back((peer, nonce));
        }
    }

    /// Takes a peer's tip, and says whether it had been asked for.
    pub(crate) fn take_tip(
        &mut self,
        cx: &Context,
        from: ValidatorIndex,
        nonce: Nonce,
        tip: Option<BlockRef>,
    ) -> bool {
        let Some(at) = self.open.iter().position(|&open| open == (from, nonce)) else {
            return false;
        };
        self.open.remove(at);
        self.round_trips.truncate(ROUND_TRIPS - 1);
        self.round_trips.push_front(cx.now - nonce);
        // In a small cluster the first few may be one liar, so later ones still count.
        if let Some(survey) = self.survey.as_mut().filter(|s| s.tips.len() < SURVEY_TIPS) {
            survey.tips.insert(from, tip.map(|tip| tip.slot));
        }
        true
    }

    /// Becomes ready if `tip`, this node's own, has reached the survey's target.
    pub(crate) fn check_ready(&mut self, cx: &mut Context, tip: impl FnOnce() -> Option<BlockRef>) {
        let target = self.survey.as_ref().and_then(|survey| survey.target(cx));
        if target.is_some_and(|target| tip().map(|tip| tip.slot) >= target) {
            self.survey = None;
            cx.emit(Event::Ready);
        }
    }
}
