//! Finding the members that are not at their listed addresses, and being found (M1 to M8).
//!
//! The rule is that a member is sent its packets where it has answered a challenge. If it answers at two addresses,
//! the host of the higher [`Rank`] counts.
//!
//! ```text
//! mover ── Notice ──► peer ── Challenge, to the new address ──► mover ── Answer ──► peer
//! ```
//!
//! The mover repeats its notices in *rounds*, which makes up for loss, restarts and absences alike.
//! A notice proves nothing, so one member may also send it about another. That is how two movers find each other, and
//! how a node finds a [`Twin`]. See journal/moving-validators.md.

mod budget;
mod hearsay;
mod search;
mod survey;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use kestrel_shred::{PublicKey, Slot};

use self::budget::{Budget, Work};
use self::hearsay::Hearsay;
use self::search::{Entry, Search};
pub use self::survey::PeersTime;
use self::survey::Survey;
use crate::cluster::auth::NodeKeys;
use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::io::outcome::DropReason;
use crate::io::outputs::Outputs;
use crate::time::{Time, ms};
use crate::wire::greeting::Greeting;
use crate::wire::moves::{Challenge, Move, Rank, canonical};
use crate::wire::nonce::ProcessId;

/// A round's notices are spread over it, so many at a time.
const NOTICES_AT_ONCE: usize = 32;

/// An address is *silent* once it has answered no challenge of so many rounds, or of this time if that is longer.
const SILENT_AFTER: (u32, Duration) = (3, ms(2000));

/// A cookie ends in this to say that its challenge has the wall time. Earlier releases sent a time that no step of the
/// wall clock changed.
const HAS_WALL_TIME: u16 = 0x5457;

/// Another process that holds this node's keys, and has just answered this node's own challenge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Twin {
    /// Where it answered.
    pub address: SocketAddr,
    /// The term in which it holds the key.
    pub term: u64,
    /// Whether its term, or else its announcement, is later than this node's, so that the members send to it.
    pub is_later: bool,
}

/// A member that is not at its listed address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moved {
    /// Its key.
    pub key: PublicKey,
    /// Where it is listed.
    pub listed: SocketAddr,
    /// Where it has answered.
    pub address: SocketAddr,
}

/// An address that has answered.
#[derive(Clone, Copy)]
struct Answered {
    address: SocketAddr,
    rank: Rank,
    /// When the latest challenge that it answered was sent.
    asked_at: Time,
}

impl Answered {
    fn is_silent(&self, env: &Env, out: &Outputs) -> bool {
        env.now > self.asked_at + patience(out)
    }
}

/// A member that has been found at an address which it announced.
struct Mover {
    at: Answered,
    /// Its listed address when it last answered.
    listed: SocketAddr,
    /// The other mover that it was last told of.
    told_of: ValidatorIndex,
}

/// This node's own announcement.
#[derive(Default)]
struct Announcement {
    /// It is `None` for the listed address, which is announced only while there is a twin or clocks are compared.
    address: Option<SocketAddr>,
    since: Time,
    /// Whether the node has made it by itself, for an address that its running epoch lists (M6).
    is_implied: bool,
    /// When it was last needed. Rounds go on a little longer, for the members that have missed some.
    needed_at: Time,
    /// The index whose notice is next, and when that is due.
    turn: usize,
    wake_at: Option<Time>,
}

impl Announcement {
    fn is_not_for(&self, address: SocketAddr) -> bool {
        self.address.is_some_and(|it| it != address)
    }
}

#[derive(Default)]
pub(crate) struct Moves {
    own: Announcement,
    /// The running slot, and since when it has been running.
    running: (Option<Slot>, Time),
    twin: Option<Answered>,
    /// At most one entry for each validator.
    movers: BTreeMap<ValidatorIndex, Mover>,
    hearsay: Hearsay,
    budget: Budget,
    survey: Survey,
    search: Search,
    /// What the search had found at the last sweep.
    in_other_epochs: BTreeMap<ValidatorIndex, Entry>,
}

/// This node's own address.
impl Moves {
    pub(crate) fn announce(&mut self, env: &Env, address: Option<SocketAddr>) {
        self.own = address.map_or_else(Announcement::default, |address| Announcement {
            address: Some(canonical(address)),
            since: env.cluster.clock().wall.to_wall(env.now),
            is_implied: false,
            needed_at: env.now,
            turn: 0,
            wake_at: Some(env.now),
        });
    }

    /// If slots follow consensus, the members may be in an epoch that moves this node, and its client may hear of that only
    /// from them. So the node announces where it still is while no slot is opened, and afterwards where it has gone.
    fn announce_while_stalled(&mut self, env: &Env, out: &Outputs) {
        let is_free = self.own.address.is_none() || self.own.is_implied;
        let Some(me) = env.me.filter(|_| is_free && env.schedule().is_opened_by_client()) else {
            return;
        };
        let (slot, here) = (env.schedule().running_slot(env.now), listed(env, me));
        let epochs = env.cluster.epochs().iter().rev();
        let later = epochs.take_while(|it| it.spec().first_slot > slot.unwrap_or_default());
        let may_be_lost = self.is_stalled(env)
            && later.filter_map(|it| it.member(me)).any(|it| canonical(it.address) != here);
        if self.own.address.map_or(may_be_lost, |it| it != here) {
            self.announce(env, Some(here));
            self.own.is_implied = true;
        } else if may_be_lost {
            self.own.needed_at = env.now;
        } else if self.own.is_implied && env.now > self.own.needed_at + patience(out) {
            self.announce(env, None);
        }
    }

    /// Whether slots follow consensus, and the client has opened none for a while.
    fn is_stalled(&self, env: &Env) -> bool {
        env.schedule().is_opened_by_client()
            && env.now >= self.running.1.max(env.started) + SILENT_AFTER.1
    }

    /// Has notices sent for a few rounds more, since each draws a challenge that tells its sender's time.
    pub(crate) fn compare_clocks(&mut self, env: &Env, out: &Outputs) -> PeersTime {
        self.survey.extend(env.now, patience(out));
        self.own.needed_at = env.now;
        self.own.wake_at.get_or_insert(env.now);
        self.survey.result(env)
    }

    /// Where this node expects the members to reach it.
    pub(crate) fn own_address(&self, env: &Env, me: ValidatorIndex) -> SocketAddr {
        self.own.address.unwrap_or_else(|| listed(env, me))
    }

    fn own_rank(&self, env: &Env) -> Rank {
        Rank { term: env.term, since: self.own.since }
    }

    pub(crate) fn twin(&self, env: &Env, out: &Outputs) -> Option<Twin> {
        let Answered { address, rank, .. } = self.twin.filter(|twin| !twin.is_silent(env, out))?;
        Some(Twin { address, term: rank.term, is_later: rank > self.own_rank(env) })
    }

    pub(crate) fn term_of(&self, env: &Env, out: &Outputs, peer: ValidatorIndex) -> u64 {
        let host = self.movers.get(&peer).filter(|it| !it.at.is_silent(env, out));
        host.map_or(0, |it| it.at.rank.term)
    }

    pub(crate) fn wake_at(&self) -> Time {
        self.own.wake_at.unwrap_or(Time::NEVER)
    }

    /// Sends the next notices. The one for this node's own key goes to where a twin would be.
    pub(crate) fn tick(&mut self, env: &Env, out: &mut Outputs) {
        let (own, all) = (&mut self.own, env.cluster.keys().len());
        let turns = own.turn..all.min(own.turn + NOTICES_AT_ONCE);
        own.turn = turns.end % all;
        own.wake_at = Some(env.now + round(out) * turns.len() as u32 / all as u32);
        let Some(me) = env.me else { return };
        let address = self.own_address(env, me);
        let rival = self.twin(env, out).map_or_else(|| listed(env, me), |twin| twin.address);
        // Only a later epoch is the same at every node. Validator files are edited, and host names change.
        let is_listed_by_file = env.cluster.epoch_at(env.now).spec().first_slot == Slot(0);
        let is_given = self.own.address.is_some() && !self.own.is_implied;
        // A host that has been replaced may announce itself at any time, and only an answer shows the later term.
        if rival != address || (is_given && is_listed_by_file) || env.term > 0 {
            self.own.needed_at = env.now;
        } else if env.now > self.own.needed_at + patience(out) {
            return;
        }
        for peer in turns.map(|index| ValidatorIndex(index as u32)) {
            let to = if peer == me { rival } else { env.cluster.address(peer, env.now) };
            if env.cluster.hears(peer, env.now) {
                let is_found = self.movers.get(&peer).is_some_and(|it| !it.at.is_silent(env, out));
                let told =
                    self.hearsay.address_of(peer).filter(|&it| it != to && peer != me && !is_found);
                for to in told.into_iter().chain([to]) {
                    send(env, out, (peer, to), Move::Notice(env.public_key, address));
                }
            }
        }
    }
}

/// The exchange.
impl Moves {
    pub(crate) fn receive(
        &mut self,
        env: &mut Env,
        out: &mut Outputs,
        greeting: &Greeting,
    ) -> Result<(), DropReason> {
        if self.search.take(env, out, greeting).is_some() {
            return Ok(());
        }
        let from = out.authenticator().open_move(&env.cluster, env.now, greeting);
        let (from, me) = from.zip(env.me).ok_or(DropReason::Unauthenticated)?;
        match Move::of(greeting).ok_or(DropReason::Malformed)? {
            Move::Notice(key, address) => {
                let subject = env.cluster.index_of(&key).ok_or(DropReason::NoEpoch)?;
                // A mover's own notices keep its address from counting as silent.
                if (subject == from && from != me) || address != self.address_of(env, subject) {
                    self.challenge(env, out, from, (subject, address));
                }
            }
            // Otherwise a stranger could pass a challenge on, and have its own address confirmed. The answer of a node that
            // announces nothing confirms only the address that the peer lists, which the node may know by another.
            Move::Challenge(challenge, _)
                if !self.own.is_implied && self.own.is_not_for(challenge.address) =>
            {
                return Err(DropReason::Unsolicited);
            }
            Move::Challenge(challenge, reply_to) => {
                if challenge.cookie as u16 == HAS_WALL_TIME {
                    self.survey.note(env.now, from, challenge.sent_at);
                }
                let mut rank = self.own_rank(env);
                if self.own.is_not_for(challenge.address) {
                    rank.since = Time(0);
                }
                let answer = Move::Answer(challenge, rank, process(env, out));
                self.reply(env, out, from, (from, reply_to), answer);
            }
            Move::Answer(Challenge { address, sent_at, cookie }, rank, answerer) => {
                let sent_at = env.cluster.clock().wall.to_monotonic(sent_at);
                let answered = Answered { address, rank, asked_at: sent_at };
                if cookie != self::cookie(env, out, (from, address), sent_at) {
                    return Err(DropReason::Unsolicited);
                } else if answered.is_silent(env, out) {
                    return Err(DropReason::Replayed);
                } else if from != me {
                    self.weigh(env, out, (me, from), answered);
                } else if answerer != process(env, out) {
                    self.twin = Some(answered);
                    self.own.wake_at.get_or_insert(env.now);
                }
                if let Some(subject) = self.news_for(env, from, address) {
                    let notice =
                        Move::Notice(*env.cluster.key(subject), self.address_of(env, subject));
                    self.reply(env, out, from, (from, address), notice);
                }
            }
        }
        Ok(())
    }

    /// Applies the rule to a fresh answer.
    fn weigh(
        &mut self,
        env: &mut Env,
        out: &mut Outputs,
        (me, peer): (ValidatorIndex, ValidatorIndex),
        new: Answered,
    ) {
        let is_outweighed = |Mover { at: old, .. }: &Mover| match old.address == new.address {
            true => old.asked_at >= new.asked_at,
            false => old.rank >= new.rank && !old.is_silent(env, out),
        };
        let listed = listed(env, peer);
        // A member that announces nothing is wherever this node's own epochs say.
        let is_claimed = new.rank.since > Time(0) || new.address == listed;
        if !is_claimed || self.movers.get(&peer).is_some_and(is_outweighed) {
            return;
        }
        if new.address != self.address_of(env, peer) {
            if !self.budget.admit(env.now, round(out), peer, Work::Change) {
                return;
            }
            relocate(env, out, peer, Some(new.address).filter(|&it| it != listed));
            out.peers.note_found(peer, new.asked_at);
        }
        let told_of = self.movers.get(&peer).map_or(me, |mover| mover.told_of);
        self.movers.insert(peer, Mover { at: new, listed, told_of });
    }

    /// The validator of whose address to tell `peer`, which has answered at `address`. That is the peer itself if
    /// it counts as being elsewhere, and otherwise each of the other movers in turn.
    fn news_for(
        &mut self,
        env: &Env,
        peer: ValidatorIndex,
        address: SocketAddr,
    ) -> Option<ValidatorIndex> {
        if address != self.address_of(env, peer) {
            // A host that was only sought has claimed nothing, and must not be shown to the validator as a twin.
            let was_sought = self.in_other_epochs.contains_key(&peer);
            return (self.movers.contains_key(&peer) || !was_sought).then_some(peer);
        }
        let after = ValidatorIndex(self.movers.get(&peer)?.told_of.0 + 1);
        let in_turn = self.movers.range(after..).chain(self.movers.range(..after));
        let next = in_turn.map(|(&other, _)| other).find(|&other| other != peer)?;
        self.movers.get_mut(&peer)?.told_of = next;
        Some(next)
    }

    fn address_of(&self, env: &Env, peer: ValidatorIndex) -> SocketAddr {
        match env.me == Some(peer) {
            true => self.own_address(env, peer),
            false => canonical(env.cluster.address(peer, env.now)),
        }
    }

    fn challenge(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        asker: ValidatorIndex,
        to @ (_, address): (ValidatorIndex, SocketAddr),
    ) {
        let Some(me) = env.me else { return };
        let cookie = cookie(env, out, to, env.now);
        let challenge =
            Challenge { address, sent_at: env.cluster.clock().wall.to_wall(env.now), cookie };
        self.reply(env, out, asker, to, Move::Challenge(challenge, self.own_address(env, me)));
    }

    /// Sends what `asker` has drawn, within its budget. Replays must not silence a member at its own address, so
    /// that also gets whatever challenges and answers the link has to spare.
    fn reply(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        asker: ValidatorIndex,
        to @ (_, address): (ValidatorIndex, SocketAddr),
        step: Move,
    ) {
        let is_free =
            address == self.address_of(env, asker) && out.link_is_spare_at(env) <= env.now;
        let (work, is_free) = match step {
            Move::Notice(..) => (Work::Notice(address), false),
            Move::Challenge(..) => (Work::Challenge(address), is_free),
            Move::Answer(..) => (Work::Answer(address), is_free),
        };
        if is_free || self.budget.admit(env.now, round(out) / 2, asker, work) {
            send(env, out, to, step);
        }
    }

    /// Looks for each silent mover at its listed address. One whose entry has changed meanwhile is taken to be there.
    pub(crate) fn sweep(&mut self, env: &mut Env, out: &mut Outputs) {
        self.budget.sweep(env.now);
        let slot = env.schedule().running_slot(env.now);
        if slot != self.running.0 {
            self.running = (slot, env.now);
        }
        self.announce_while_stalled(env, out);
        if env.term > 0 && env.me.is_some() {
            self.own.wake_at.get_or_insert(env.now);
        }
        let silent = self.movers.iter().filter(|(_, mover)| mover.at.is_silent(env, out));
        let silent = Vec::from_iter(silent.map(|(&peer, it)| (peer, it.at.address, it.listed)));
        for (peer, found_at, was_listed) in silent {
            if found_at == was_listed || was_listed != listed(env, peer) {
                self.forget_peer(env, out, peer);
            } else if env.cluster.hears(peer, env.now) {
                self.challenge(env, out, peer, (peer, was_listed));
            }
        }
    }

    pub(crate) fn forget_peer(&mut self, env: &mut Env, out: &mut Outputs, peer: ValidatorIndex) {
        if self.movers.remove(&peer).is_some() {
            relocate(env, out, peer, None);
        }
    }
}

/// The members that are in another epoch (M7).
impl Moves {
    /// Goes on with the search. Returns whether it has changed the cluster, which must then be adopted.
    pub(crate) fn search(&mut self, env: &mut Env, out: &mut Outputs, keys: &NodeKeys) -> bool {
        self.search.follow_epochs(env);
        if let Some(me) = env.me.filter(|&me| env.cluster.hears(me, env.now)) {
            let own = (self.own_address(env, me), self.is_stalled(env));
            let moved = |peer| {
                Some(self.movers.get(&peer)?.at.address).filter(|&it| it != listed(env, peer))
            };
            let agree = |peer, theirs: &_| keys.pair_key_under(&env.cluster, peer, theirs);
            self.search.ask((env, out), own, moved, agree);
        }
        let old = std::mem::replace(&mut self.in_other_epochs, self.search.found());
        let new = &self.in_other_epochs;
        for &peer in old.keys().chain(new.keys()).filter(|it| old.get(it) != new.get(it)) {
            let cluster = Arc::make_mut(&mut env.cluster);
            cluster.set_found_under(peer, env.now, new.get(&peer).map(|it| it.transport_key));
            if !self.movers.contains_key(&peer) {
                cluster.relocate(peer, None);
            }
        }
        old != *new
    }

    /// Puts the addresses that the search has found in force. An address that a member has announced goes first.
    pub(crate) fn use_found_addresses(&self, env: &mut Env, out: &mut Outputs) {
        for (&peer, found) in &self.in_other_epochs {
            if !self.movers.contains_key(&peer) && found.address != self.address_of(env, peer) {
                relocate(env, out, peer, Some(found.address));
            }
        }
    }

    /// Begins the search afresh, since its pair keys came from keys that this node no longer has.
    pub(crate) fn note_new_keys(&mut self) {
        self.search = Search::default();
    }
}

/// What upstreams tell their followers (M8).
impl Moves {
    /// One of the members that have moved, which `turn` chooses. A node that is no member passes on what it was told.
    pub(crate) fn one_to_tell(
        &self,
        env: &Env,
        out: &Outputs,
        turn: u64,
    ) -> Option<(PublicKey, SocketAddr)> {
        let answering = self.movers.iter().filter(|(_, it)| !it.at.is_silent(env, out));
        let found = answering.map(|(&peer, it)| (peer, it.at.address));
        let all = (found.chain(env.me.zip(self.own.address)))
            .chain(self.hearsay.iter().filter(|_| !env.is_member()))
            .filter(|&(peer, address)| address != listed(env, peer));
        let nth = out.peers.mac(("tell", turn)).checked_rem(all.clone().count() as u64)?;
        all.map(|(peer, address)| (*env.cluster.key(peer), address)).nth(nth as usize)
    }

    pub(crate) fn note_told(
        &mut self,
        env: &Env,
        key: &PublicKey,
        address: SocketAddr,
    ) -> Result<(), DropReason> {
        self.hearsay.note(env.cluster.index_of(key).ok_or(DropReason::NoEpoch)?, address);
        Ok(())
    }
}

/// What outlasts a process.
impl Moves {
    pub(crate) fn found(&self, env: &Env) -> Vec<Moved> {
        let all = self.movers.iter().map(|(&peer, &Mover { at, listed, .. })| Moved {
            key: *env.cluster.key(peer),
            listed,
            address: at.address,
        });
        all.filter(|it| it.address != it.listed).collect()
    }

    /// A recalled address is silent, so any other that answers replaces it, and the listed one is tried at once.
    pub(crate) fn recall(&mut self, env: &mut Env, out: &mut Outputs, moved: Moved) -> bool {
        let peer = env.cluster.index_of(&moved.key).filter(|&it| listed(env, it) == moved.listed);
        let Some(peer) = peer else { return false };
        if env.me != Some(peer) && !self.movers.contains_key(&peer) {
            let rank = Rank { term: 0, since: Time(0) };
            let at = Answered { address: moved.address, rank, asked_at: Time(0) };
            self.movers.insert(peer, Mover { at, listed: moved.listed, told_of: peer });
            relocate(env, out, peer, Some(moved.address));
        }
        true
    }
}

fn relocate(env: &mut Env, out: &mut Outputs, peer: ValidatorIndex, to: Option<SocketAddr>) {
    Arc::make_mut(&mut env.cluster).relocate(peer, to);
    out.peers.follow_addresses(&env.cluster, env.now);
}

fn send(env: &Env, out: &mut Outputs, (peer, address): (ValidatorIndex, SocketAddr), step: Move) {
    let greeting = out.authenticator().seal_move(env.public_key, peer, step);
    out.greet(env, address, greeting);
}

fn cookie(env: &Env, out: &Outputs, to: (ValidatorIndex, SocketAddr), sent_at: Time) -> u64 {
    out.peers.mac(("move", env.cluster.key(to.0), to.1, sent_at.0)) << u16::BITS
        | u64::from(HAS_WALL_TIME)
}

fn listed(env: &Env, peer: ValidatorIndex) -> SocketAddr {
    canonical(env.cluster.listed_address(peer, env.now))
}

fn process(env: &Env, out: &Outputs) -> ProcessId {
    out.peers.process_clock(env.started).process
}

/// How long a round takes. All the members together then challenge a mover no faster than any silent address.
fn round(out: &Outputs) -> Duration {
    out.peers.slow_challenge_period
}

fn patience(out: &Outputs) -> Duration {
    (round(out) * SILENT_AFTER.0).max(SILENT_AFTER.1)
}
