//! Asking the upstreams that the operator trusts for their roots and epochs (F8).
//!
//! An answer counts only if it repeats the nonce of a request that is still open, and it counts as of that request.
//! So an answer that is replayed counts for nothing, and one that is held up makes its root no younger.

pub(crate) mod epochs;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::message::Message;
use kestrel_link::wire::nonce::Nonce;
use kestrel_shred::{BlockRef, Lane};

use crate::trust::epochs::{EpochFetcher, REFUSAL_LIFETIME};

/// How often each trusted upstream is asked. Each tier of followers hears of a root up to this much later.
const PERIOD: Duration = ms(100);

/// The most requests to one upstream whose answers are still accepted.
const MAX_OPEN: usize = 32;

/// The last final block of each of some lanes, if it has one.
pub type Tips = Vec<(Lane, Option<BlockRef>)>;

#[derive(Default)]
pub(crate) struct Trust {
    /// One entry for each trusted upstream that is a guest.
    sources: BTreeMap<ValidatorIndex, Source>,
    /// The latest tip that the node has taken in each lane.
    pub(crate) taken: BTreeMap<Lane, BlockRef>,
    /// Why it last refused a root or an epoch, and when.
    refusal: Option<(Time, String)>,
    ask_at: Option<Time>,
}

#[derive(Default)]
struct Source {
    open: VecDeque<Nonce>,
    epochs: EpochFetcher,
    /// The tips that have come in answer to one request, until there is one for each lane.
    cut: Option<(Nonce, BTreeMap<Lane, Option<BlockRef>>)>,
}

impl Trust {
    /// Notes that the node trusts an upstream.
    pub(crate) fn begin(&mut self, now: Time) {
        self.ask_at = Some(now);
    }

    pub(crate) fn wake_at(&self) -> Time {
        self.ask_at.unwrap_or(Time::NEVER)
    }

    pub(crate) fn ask(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        trusted: impl Iterator<Item = ValidatorIndex>,
    ) {
        self.ask_at = Some(env.now + PERIOD);
        for peer in trusted {
            let (open, nonce) = (&mut self.sources.entry(peer).or_default().open, out.nonce(env));
            open.truncate(MAX_OPEN - 1);
            open.push_front(nonce);
            out.send_message(env, peer, &Message::AskDecided(nonce));
        }
    }

    /// Closes the request that has this nonce, and the earlier ones, whose answers would be out of date.
    pub(crate) fn answered(
        &mut self,
        from: ValidatorIndex,
        nonce: Nonce,
    ) -> Result<(), DropReason> {
        let open = &mut self.sources.get_mut(&from).ok_or(DropReason::Unsolicited)?.open;
        open.truncate(open.iter().position(|&it| it == nonce).ok_or(DropReason::Unsolicited)?);
        Ok(())
    }

    /// Adds the tips of the lanes from `first` on to an answer, and returns its cut if that is now whole.
    pub fn add_tips(
        &mut self,
        env: &Env,
        from: ValidatorIndex,
        nonce: Nonce,
        first: Lane,
        tips: Vec<Option<BlockRef>>,
    ) -> Result<Option<Tips>, DropReason> {
        let source = self.sources.get_mut(&from).filter(|it| it.open.contains(&nonce));
        let (cut, lanes) = (&mut source.ok_or(DropReason::Unsolicited)?.cut, env.lanes());
        let tips = Tips::from_iter(lanes.iter().skip(first.0.into()).zip(tips));
        if tips.iter().any(|&(lane, tip)| tip.is_some_and(|it| lanes.lane_of(it.slot) != lane)) {
            return Err(DropReason::Malformed);
        }
        cut.take_if(|(asked, _)| asked.time() < nonce.time());
        let (asked, known) = cut.get_or_insert((nonce, BTreeMap::new()));
        known.extend(tips.into_iter().filter(|_| *asked == nonce));
        Ok(cut
            .take_if(|(_, known)| known.len() == lanes.count())
            .map(|(_, all)| Tips::from_iter(all)))
    }

    /// The epochs that are on their way from `peer`, if it is trusted.
    pub(crate) fn epochs_from(
        &mut self,
        peer: ValidatorIndex,
    ) -> Result<&mut EpochFetcher, DropReason> {
        Ok(&mut self.sources.get_mut(&peer).ok_or(DropReason::Unsolicited)?.epochs)
    }

    pub(crate) fn note_refusal(&mut self, now: Time, why: impl ToString) {
        self.refusal = Some((now, why.to_string()));
    }

    /// Why the node goes on refusing a root or an epoch. Each is tried again well within this time.
    pub(crate) fn refusal(&self, now: Time) -> Option<String> {
        self.refusal.clone().filter(|(at, _)| now < *at + 2 * REFUSAL_LIFETIME).map(|(_, why)| why)
    }

    /// Closes every open request, so that no answer that is on its way counts.
    pub(crate) fn forget_requests(&mut self) {
        self.sources.clear();
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.sources.remove(&peer);
    }
}
