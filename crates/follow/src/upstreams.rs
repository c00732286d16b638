//! The upstreams that this node's operator has named: greeting them, asking them for offers, and
//! choosing whose feed to take (F1, F3, F5).
//!
//! The *feeder* is the upstream whose feed the node has. When another would be better, that one becomes
//! the *successor*, and both are asked for a feed until the successor confirms its own.
//!
//! Each address of an upstream is a path of its own. A silent upstream is whichever guest on those paths first
//! makes an offer, since that is the first proof of a key. That path may lead through a stranger, so the others are
//! tried again if the feed is withheld, or if only repair gets through.

use std::net::SocketAddr;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::cluster::guests::Guests;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::peer_table::{Contact, GuestRow};
use kestrel_link::policy::{LONGEST_ROUND_TRIP, LONGEST_RUN_OF_LOSSES, UNKNOWN_ROUND_TRIP};
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::lease::{FeedPlace, Follow, Offer, Trace};
use kestrel_link::wire::message::Message;
use kestrel_link::wire::nonce::Nonce;
use kestrel_shred::{PublicKey, Slot};

use crate::greeter::{Destination, Greeter};
use crate::reception::{Reception, Source};
use crate::rings::{self, Descent};
use crate::secrets::Secrets;

/// How often an upstream is asked, and how often if it is only a standby of a node that is well fed.
const PERIOD: Duration = ms(100);
const STANDBY_PERIOD: Duration = ms(500);

/// An upstream is *silent* once it has not answered for its round trip and this long.
const PATIENCE: Duration = ms(400);

/// A silent upstream is asked again after this share of the time for which it has been silent, and at
/// least once in `LONGEST_PERIOD`.
const BACKOFF_DIVISOR: u32 = 8;
const LONGEST_PERIOD: Duration = ms(2000);

/// An upstream that answers again may do so through a stranger. So it is greeted again after this long, and then
/// after pauses that grow by half.
const FIRST_RECLAIM: Duration = ms(500);

/// For this long, an upstream that has withheld its feed, or ended it, is chosen only if no other offers one.
const AVOIDANCE: Duration = ms(30_000);

/// An upstream's depth shows a way to the validators once it has not grown for this long. The depths of
/// followers that are cut off together keep growing, since each counts from another's.
const DEPTH_SETTLES_AFTER: Duration = ms(1500);

/// A follower that has had no feed for this long is not just changing feeders, and goes on by repair.
const LONGEST_FAILOVER: Duration = ms(1000);

/// The most addresses of one name that are greeted. Each upstream has this many paths, after those of the one before.
pub const UPSTREAM_PATHS: usize = 4;

#[derive(Default)]
struct Upstream {
    /// The key that the operator expects, if any.
    pinned: Option<PublicKey>,
    /// Whether the node takes its roots and epochs, and so stays its guest even as a member.
    is_trusted: bool,
    /// A removed upstream keeps its number, so that a late answer on one of its paths is not taken for another's.
    is_removed: bool,
    addresses: Vec<SocketAddr>,
    /// Its index and key, once it has answered a greeting.
    guest: Option<(ValidatorIndex, PublicKey)>,
    /// Its latest offer, and the nonce of the `Follow` that this answered.
    offer: Option<Offer>,
    answered: Nonce,
    /// When that offer came.
    heard_at: Option<Time>,
    /// When it was last asked, and when first since its latest answer.
    asked_at: Time,
    awaited_since: Option<Time>,
    /// When it was last greeted for being silent, or began to withhold, and when it is next greeted although it answers.
    missed_at: Time,
    reclaim_at: Time,
    /// When its other paths were greeted for its withholding, unless it has changed paths or been silent since.
    others_tried_at: Option<Time>,
    /// Until when a lost feed does not hasten those greetings again.
    keeps_path_until: Time,
    /// The least round trip lately: a longer sample raises it only slowly, since queues add to it.
    round_trip: Option<Duration>,
    avoided_until: Time,
    /// Whether it supplied what a feeder last withheld, and has offered a feed ever since. It then goes before those of
    /// less depth: if it is behind too, its feed passes each set on at once, where repair adds a wait at every tier.
    is_favoured: bool,
    /// How many blocks it has withheld, and the slot of the last. Only feeding a block once it is no longer
    /// avoided clears that, since time alone says nothing of an upstream that is not tried.
    withheld: Option<(u32, Slot)>,
    /// The last depth that it offered, and from when that shows a way to the validators.
    last_depth: Option<u8>,
    settles_at: Time,
    descent: Descent,
}

/// How undesirable an upstream's feed is, the weightiest reason first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    offers_nothing: bool,
    is_avoided: bool,
    withheld_blocks: u32,
    is_unfavoured: bool,
    depth: Option<u8>,
}

impl Upstream {
    fn peer(&self) -> Option<ValidatorIndex> {
        self.guest.map(|(peer, _)| peer)
    }

    fn round_trip(&self) -> Duration {
        self.round_trip.unwrap_or(UNKNOWN_ROUND_TRIP)
    }

    /// Its latest offer, unless it is silent.
    fn live_offer(&self, now: Time) -> Option<Offer> {
        let is_in_time = |since| now <= since + self.round_trip() + PATIENCE;
        self.offer.filter(|_| self.awaited_since.is_none_or(is_in_time))
    }

    fn settled_depth(&self, now: Time) -> Option<u8> {
        self.live_offer(now)?.depth.filter(|_| now >= self.settles_at)
    }

    /// A node asks its upstreams nothing while it is a member, and then does not know whether they are up.
    fn contact(&self, now: Time) -> Contact {
        let is_up = self.live_offer(now).is_some();
        let is_down = self.awaited_since.is_some_and(|at| now > at + self.round_trip() + PATIENCE);
        Contact {
            is_up: (is_up || is_down).then_some(is_up),
            round_trip: self.round_trip,
            last_heard: self.heard_at.map(|at| now - at),
            last_asked: (self.asked_at > Time(0)).then(|| now - self.asked_at),
        }
    }

    fn rank(&self, now: Time) -> Rank {
        let depth = self.live_offer(now).and_then(|offer| offer.depth);
        let (is_avoided, withheld_blocks) = (now < self.avoided_until, self.withheld_blocks());
        let is_unfavoured = !self.is_favoured;
        Rank { offers_nothing: depth.is_none(), is_avoided, withheld_blocks, is_unfavoured, depth }
    }

    fn withheld_blocks(&self) -> u32 {
        self.withheld.map_or(0, |(blocks, _)| blocks)
    }

    fn would_feed(&self, now: Time) -> bool {
        self.live_offer(now).is_some_and(|it| it.depth.is_some() && it.place != FeedPlace::Full)
            && !self.descent.is_below(now)
    }

    fn destinations(&self, number: usize) -> impl Iterator<Item = Destination> {
        let expected = self.pinned.or(self.guest.map(|(_, key)| key));
        let (paths, is_pinned) = ((number * UPSTREAM_PATHS) as u64.., self.pinned.is_some());
        let numbered = self.addresses.iter().zip(paths);
        numbered.map(move |(&address, path)| Destination { address, path, expected, is_pinned })
    }

    fn ask_at(&self, now: Time, is_standby: bool) -> Time {
        let period = match self.awaited_since {
            Some(since) if self.live_offer(now).is_none() => {
                ((self.asked_at - since) / BACKOFF_DIVISOR).clamp(PERIOD, LONGEST_PERIOD)
            }
            // A standby's answer that is overdue is asked for again at the usual rate.
            Some(since) if is_standby => (since + self.round_trip() - self.asked_at) + PERIOD,
            None if is_standby => STANDBY_PERIOD,
            _ => PERIOD,
        };
        self.asked_at + period
    }
}

#[derive(Default)]
pub(crate) struct Upstreams {
    /// In the operator's order. `feeder` and `successor` are places in this list.
    named: Vec<Upstream>,
    feeder: Option<usize>,
    /// Whether the feeder has withheld the last block by which it was judged.
    is_withheld: bool,
    /// Who last sent a shred that was needed, other than the feeder.
    supplier: Option<ValidatorIndex>,
    /// With the time at which it was chosen.
    successor: Option<(usize, Time)>,
    pub(crate) reception: Reception,
    /// When the node last had a live feed, or needed none.
    fed_at: Time,
    wake_at: Option<Time>,
}

impl Upstreams {
    pub(crate) fn add(&mut self, env: &Env, out: &mut Outputs, pinned: Option<PublicKey>) -> usize {
        self.named.push(Upstream { pinned, ..Upstream::default() });
        self.list_for_requests(env, out);
        self.wake_at = Some(env.now);
        self.named.len() - 1
    }

    pub(crate) fn remove(&mut self, env: &Env, out: &mut Outputs, number: usize) {
        self.named[number] = Upstream { is_removed: true, ..Upstream::default() };
        self.feeder.take_if(|feeder| *feeder == number);
        self.successor.take_if(|(successor, _)| *successor == number);
        self.list_for_requests(env, out);
        self.wake_at = Some(env.now);
    }

    pub(crate) fn trust(&mut self, number: usize) {
        self.named[number].is_trusted = true;
    }

    pub(crate) fn is_trusted(&self, number: usize) -> bool {
        self.named[number].is_trusted
    }

    pub(crate) fn trusts_any(&self) -> bool {
        self.named.iter().any(|it| it.is_trusted)
    }

    /// The trusted upstreams that answer.
    pub(crate) fn trusted(&self, now: Time) -> impl Iterator<Item = ValidatorIndex> {
        let answering =
            self.named.iter().filter(move |it| it.is_trusted && it.live_offer(now).is_some());
        answering
            .filter_map(|it| it.guest.filter(|&(_, key)| it.pinned == Some(key)))
            .map(|(peer, _)| peer)
    }

    pub(crate) fn locate(&mut self, now: Time, number: usize, mut addresses: Vec<SocketAddr>) {
        addresses.truncate(UPSTREAM_PATHS);
        let upstream = &mut self.named[number];
        if upstream.addresses != addresses {
            (upstream.addresses, upstream.asked_at) = (addresses, Time(0));
            self.wake_at = Some(now);
        }
    }

    pub(crate) fn has(&self, peer: ValidatorIndex) -> bool {
        self.named.iter().any(|upstream| upstream.peer() == Some(peer))
    }

    pub(crate) fn destinations(&self) -> impl Iterator<Item = Destination> {
        self.named.iter().enumerate().flat_map(|(number, it)| it.destinations(number))
    }

    pub(crate) fn is_silent(&self, now: Time, number: usize) -> bool {
        self.named[number].live_offer(now).is_none()
    }

    pub(crate) fn answering(&self, now: Time) -> impl Iterator<Item = ValidatorIndex> {
        self.named.iter().filter(move |it| it.live_offer(now).is_some()).filter_map(Upstream::peer)
    }

    pub(crate) fn feeder(&self) -> Option<ValidatorIndex> {
        self.named[self.feeder?].peer()
    }

    /// This node's depth, if it has a live feed.
    pub(crate) fn depth(&self, now: Time) -> Option<u8> {
        Some(self.named[self.feeder?].live_offer(now)?.depth? + 1)
    }

    /// This node's depth, if it has long had no feed, and gets its blocks by repair.
    pub(crate) fn depth_by_repair(&self, now: Time) -> Option<u8> {
        let is_unfed = self.depth(now).is_none() && now >= self.fed_at + LONGEST_FAILOVER;
        Some(
            self.named.iter().filter(|_| is_unfed).filter_map(|it| it.settled_depth(now)).min()?
                + 1,
        )
    }

    /// The share of its feed that reaches this node, if it has a feed and has measured that.
    pub(crate) fn measured_delivery_percent(&self, now: Time) -> Option<u8> {
        let is_known = self.depth(now).is_some() && self.reception.is_measured();
        is_known.then(|| self.reception.delivery_percent())
    }

    /// The upstreams, for the operator.
    pub(crate) fn rows(&self, now: Time, guests: &Guests) -> Vec<GuestRow> {
        let named = self.named.iter().enumerate().filter(|(_, it)| !it.is_removed);
        let rows = named.map(|(number, upstream)| {
            let guest = upstream.peer().and_then(|peer| guests.get(peer));
            GuestRow {
                key: upstream.guest.map(|(_, key)| key).or(upstream.pinned),
                address: guest.map(|guest| guest.address).or(upstream.addresses.first().copied()),
                contact: upstream.contact(now),
                has_feed: self.feeder == Some(number) && self.depth(now).is_some(),
            }
        });
        rows.collect()
    }

    pub(crate) fn wake_at(&self) -> Time {
        self.wake_at.unwrap_or(Time::NEVER)
    }

    /// The number of the upstream on one of whose paths `peer` is, and its key, if that upstream is being
    /// asked in vain.
    fn missed(&self, now: Time, out: &Outputs, peer: ValidatorIndex) -> Option<(usize, PublicKey)> {
        let guest = out.guests().get(peer)?;
        let number = usize::try_from(guest.path).ok()? / UPSTREAM_PATHS;
        let is_missed =
            self.named.get(number)?.awaited_since.is_some() && self.is_silent(now, number);
        is_missed.then_some((number, guest.key))
    }

    /// The same if `peer` is that upstream on another path, and those were being tried `at` that time.
    fn tried(&self, at: Time, out: &Outputs, peer: ValidatorIndex) -> Option<(usize, PublicKey)> {
        let guest = out.guests().get(peer)?;
        let number = usize::try_from(guest.path).ok()? / UPSTREAM_PATHS;
        let upstream = self.named.get(number)?;
        let (present, key) = upstream.guest?;
        let is_tried = upstream.others_tried_at? <= at && peer != present && guest.key == key;
        is_tried.then_some((number, key))
    }

    /// Asks a guest that has just been sent a `Join` for an offer, if it may be a silent or withholding upstream.
    pub(crate) fn note_joined(&mut self, env: &Env, out: &mut Outputs, peer: ValidatorIndex) {
        let now = env.now;
        if let Some((number, key)) = self.missed(now, out, peer).or(self.tried(now, out, peer)) {
            self.named[number].guest.get_or_insert((peer, key));
            self.send_follow_to(env, out, number, peer);
        }
    }

    /// Takes the answer to a `Follow`.
    pub(crate) fn handle_offer(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        from: ValidatorIndex,
        (nonce, offer): (Nonce, Offer),
    ) -> Result<(), DropReason> {
        let now = env.now;
        let tried = self.tried(nonce.time(), out, from);
        if let Some((number, key)) = self.missed(now, out, from).or(tried) {
            let upstream = &mut self.named[number];
            (upstream.guest, upstream.others_tried_at) = (Some((from, key)), None);
        }
        let is_news = |it: &Upstream| it.answered < nonce && nonce.time() <= now + PERIOD;
        let number = self.named.iter().position(|it| it.peer() == Some(from) && is_news(it));
        let number = number.ok_or(DropReason::Unsolicited)?;
        let (upstream, sample) =
            (&mut self.named[number], (now - nonce.time()).min(LONGEST_ROUND_TRIP));
        (upstream.offer, upstream.answered, upstream.awaited_since) = (Some(offer), nonce, None);
        let round_trip = upstream.round_trip.map_or(sample, |it| sample.min((it * 7 + sample) / 8));
        (upstream.round_trip, upstream.heard_at) = (Some(round_trip), Some(now));
        if offer.depth.is_some() && offer.depth < upstream.last_depth {
            upstream.descent.note_rise(now);
        }
        if let Some(depth) = offer.depth
            && upstream.last_depth.replace(depth).is_some_and(|last| depth > last)
        {
            upstream.settles_at = now + DEPTH_SETTLES_AFTER;
        }
        if offer.place != FeedPlace::Held {
            // Each new feed is judged afresh, so a withholder could otherwise hide by ending its own.
            if self.feeder.take_if(|feeder| *feeder == number).is_some() {
                upstream.avoided_until = now + AVOIDANCE;
            }
        } else if self.successor.take_if(|(successor, _)| *successor == number).is_some() {
            (self.feeder, self.is_withheld) = (Some(number), false);
            self.reception.note_move(now);
            out.count(Counter::FeedsTaken);
        }
        self.wake_at = Some(now);
        Ok(())
    }

    /// Takes back one of this node's traces, or passes another's on to the feeder. A feed that runs in a ring is given up.
    pub(crate) fn handle_trace(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        secrets: &Secrets,
        (nonce, trace): (Nonce, Trace),
    ) {
        let is_own = |&number: &usize| rings::trace(secrets, number, nonce).token == trace.token;
        if let Some(number) = (0..self.named.len()).find(is_own) {
            let descent = &mut self.named[number].descent;
            descent.note_return(nonce);
            if self.feeder.take_if(|it| *it == number && descent.is_below(env.now)).is_some() {
                self.wake_at = Some(env.now);
            }
        } else if let Some((feeder, trace)) = self.feeder().zip(trace.passed_on())
            && self.depth(env.now) != Some(1)
        {
            out.send_message(env, feeder, &Message::Trace(nonce, trace));
        }
    }

    /// Whether the feed of an upstream may come through this node, and then through another.
    fn needs_trace(&self, now: Time, out: &Outputs, number: usize) -> bool {
        let upstream = &self.named[number];
        let Some(depth) = upstream.rank(now).depth.filter(|&it| it >= 2) else { return false };
        !out.fed.is_empty()
            && match self.feeder == Some(number) {
                // The depths in a ring keep growing.
                true => now < upstream.settles_at,
                false => self.depth(now).is_none_or(|own| depth >= own + 2),
            }
    }

    /// Notes that a block of `slot` is complete, and avoids a feeder that has been withholding.
    pub(crate) fn note_block(&mut self, env: &Env, out: &mut Outputs, slot: Slot) {
        let Some(feeder) = self.feeder else { return };
        match self.reception.shows_withholding(slot) {
            Some(true) => self.avoid_feeder(env, out, slot),
            Some(false) => {
                self.is_withheld = false;
                let feeder = &mut self.named[feeder];
                feeder.withheld.take_if(|_| env.now >= feeder.avoided_until);
            }
            None => {}
        }
        // A stranger may behave well until the greetings have become rare.
        let feeder = &mut self.named[feeder];
        if self.reception.loses_feed()
            && feeder.addresses.len() > 1
            && env.now >= feeder.keeps_path_until
        {
            (feeder.reclaim_at, feeder.keeps_path_until) = (env.now, env.now + AVOIDANCE);
        }
    }

    /// Notes that so many shreds of `slot` were needed, and avoids a feeder that has sent none of an overdue block.
    pub(crate) fn note_useful(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        slot: Slot,
        (source, shreds): (Source, u32),
    ) {
        self.supplier = source.other().or(self.supplier);
        if self.reception.note_useful(env, slot, (source, shreds)) {
            self.avoid_feeder(env, out, slot);
        }
    }

    fn avoid_feeder(&mut self, env: &Env, out: &mut Outputs, slot: Slot) {
        if let Some(feeder) = self.feeder {
            (self.wake_at, self.is_withheld) = (Some(env.now), true);
            let feeder = &mut self.named[feeder];
            if feeder.withheld.is_none() && feeder.addresses.len() > 1 {
                (feeder.missed_at, feeder.reclaim_at) = (env.now, env.now);
            }
            let is_another = feeder.withheld.is_none_or(|(_, last)| last != slot);
            let blocks = feeder.withheld_blocks().saturating_add(is_another.into());
            (feeder.avoided_until, feeder.withheld) = (env.now + AVOIDANCE, Some((blocks, slot)));
            out.count(Counter::FeedsWithheld);
            self.named.iter_mut().for_each(|it| it.is_favoured = it.peer() == self.supplier);
        }
    }

    /// Whether the node follows. A member that hears from no other does so too, since it may have been
    /// removed by an epoch that its client can learn of only from the blocks that it lacks.
    fn are_needed(&self, env: &Env, out: &Outputs) -> bool {
        let has_peers =
            env.cluster.epoch_at(env.now).staked().iter().any(|it| Some(it.index) != env.me);
        let silence = out.members_silence(env.now);
        self.named.iter().any(|it| !it.is_removed)
            && (!env.is_member() || (has_peers && silence > LONGEST_RUN_OF_LOSSES))
    }

    /// Chooses a feed, and asks the upstreams that are due. A node that does not follow asks only those that it trusts. Its
    /// other leases run out, which leaves time for the last blocks of the epoch before to arrive.
    pub(crate) fn tick(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        (secrets, greeter): (&Secrets, &mut Greeter),
        is_fed: impl Fn(&PublicKey) -> bool,
    ) {
        let (now, are_needed) = (env.now, self.are_needed(env, out));
        let mut wake_at = now + PERIOD;
        self.named.iter_mut().for_each(|it| it.is_favoured &= it.would_feed(now));
        if self.depth(now).is_some() || !are_needed {
            self.fed_at = now;
        }
        if !are_needed {
            (self.feeder, self.successor) = (None, None);
            let unused = self.named.iter_mut().filter(|it| !it.is_trusted);
            unused.for_each(|it| (it.offer, it.awaited_since) = (None, None));
        } else {
            self.choose(env, out, is_fed);
        }
        let is_content = !are_needed
            || self.feeder.is_some_and(|it| {
                let Rank { offers_nothing, is_avoided, .. } = self.named[it].rank(now);
                !offers_nothing && !is_avoided
            });
        for number in 0..self.named.len() {
            if self.named[number].is_removed || (!are_needed && !self.named[number].is_trusted) {
                continue;
            }
            let is_standby = is_content && !self.wants_feed(number);
            if now >= self.named[number].ask_at(now, is_standby) {
                self.ask(env, out, (secrets, greeter), number);
            }
            wake_at = wake_at.min(self.named[number].ask_at(now, is_standby));
        }
        self.list_for_requests(env, out);
        self.reception.overtaking_time = self.feeder.map(|it| self.named[it].round_trip());
        self.wake_at = Some(wake_at);
    }

    /// Says whom polls and repair may ask. If no upstream answers, they go on asking all of them.
    fn list_for_requests(&self, env: &Env, out: &mut Outputs) {
        let mut peers = Vec::from_iter(self.answering(env.now));
        if peers.is_empty() {
            peers.extend(self.named.iter().filter_map(Upstream::peer));
        }
        out.upstreams = self.are_needed(env, out).then_some(peers);
        let has_withheld = |it: &&Upstream| it.withheld.is_some() && env.now < it.avoided_until;
        out.withholders =
            self.named.iter().filter(has_withheld).filter_map(Upstream::peer).collect();
    }

    fn choose(&mut self, env: &Env, out: &mut Outputs, is_fed: impl Fn(&PublicKey) -> bool) {
        let now = env.now;
        // The first to answer a greeting need not be the nearest, and a feed does not move for distance.
        let is_being_greeted = |it: &Upstream| {
            it.offer.is_none() && it.awaited_since.is_some_and(|at| now < at + PATIENCE)
        };
        if self.named.iter().any(is_being_greeted) {
            return;
        }
        if let Some((number, chosen_at)) = self.successor {
            let successor = &mut self.named[number];
            // Its first answer may only bring the challenge that the feed needs.
            let has_stalled = now > chosen_at + 2 * successor.round_trip() + PATIENCE;
            if successor.would_feed(now) && !has_stalled {
                return;
            } else if has_stalled {
                successor.avoided_until = now + AVOIDANCE;
            }
        }
        // A feed that works is never left for an upstream that has withheld, nor for one that is no nearer to the
        // validators than this node. That one's feed may come through this node, or be about to, which would close a ring.
        let may_descend = |it: &Upstream| it.rank(now).depth >= self.depth(now);
        let has_working_feed = self.depth(now).is_some() && !self.is_withheld;
        let is_eligible = |it: &Upstream| {
            it.would_feed(now)
                && it.guest.is_some_and(|(_, key)| !is_fed(&key))
                && !(has_working_feed && (it.withheld.is_some() || may_descend(it)))
        };
        let eligible = self.named.iter().enumerate().filter(|(_, it)| is_eligible(it));
        let best = eligible.min_by_key(|(_, it)| (it.rank(now), it.round_trip()));
        let is_better =
            |it: &Upstream| self.feeder.is_none_or(|own| it.rank(now) < self.named[own].rank(now));
        self.successor = best.filter(|(_, it)| is_better(it)).map(|(number, _)| (number, now));
        if let Some((number, _)) = self.successor {
            self.send_follow(env, out, number);
        }
    }

    fn wants_feed(&self, number: usize) -> bool {
        self.feeder == Some(number) || self.successor.is_some_and(|(it, _)| it == number)
    }

    /// Asks for an offer. A silent upstream is greeted as well, since it may have restarted or moved, or
    /// a NAT may have given this node another address.
    fn ask(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        (secrets, greeter): (&Secrets, &mut Greeter),
        number: usize,
    ) {
        let (now, upstream) = (env.now, &mut self.named[number]);
        if upstream.live_offer(now).is_none() {
            upstream.destinations(number).for_each(|to| greeter.greet(env, out, secrets, to));
            (upstream.missed_at, upstream.reclaim_at) = (now, now + FIRST_RECLAIM);
            upstream.others_tried_at = None;
        } else if now >= upstream.reclaim_at
            && let Some(guest) = upstream.peer().and_then(|peer| out.guests().get(peer))
        {
            greeter.reclaim(env, out, secrets, Destination::of(&guest));
            if self.feeder == Some(number) && (self.is_withheld || self.reception.loses_feed()) {
                for to in upstream.destinations(number).filter(|to| to.path != guest.path) {
                    greeter.reclaim(env, out, secrets, Destination { is_pinned: true, ..to });
                }
                upstream.others_tried_at = Some(now);
            }
            upstream.reclaim_at = now + FIRST_RECLAIM + (now - upstream.missed_at) / 2;
        }
        self.send_follow(env, out, number);
        if let Some(peer) = self.named[number].peer().filter(|_| self.needs_trace(now, out, number))
        {
            let nonce = out.nonce(env);
            out.send_message(
                env,
                peer,
                &Message::Trace(nonce, rings::trace(secrets, number, nonce)),
            );
        }
    }

    fn send_follow(&mut self, env: &Env, out: &mut Outputs, number: usize) {
        let upstream = &mut self.named[number];
        upstream.asked_at = env.now;
        upstream.awaited_since.get_or_insert(env.now);
        if let Some(peer) = upstream.peer() {
            self.send_follow_to(env, out, number, peer);
        }
    }

    fn send_follow_to(&self, env: &Env, out: &mut Outputs, number: usize, peer: ValidatorIndex) {
        let follow = Follow {
            wants_feed: self.wants_feed(number),
            width: env.width,
            delivery_percent: self.reception.delivery_percent(),
            echo: self.named[number].offer.map_or(0, |offer| offer.challenge),
        };
        let follow = Message::Follow(out.nonce(env), follow);
        out.send_message(env, peer, &follow);
    }
}
