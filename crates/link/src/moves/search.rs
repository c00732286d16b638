//! Finding a member that is in another epoch than this node, and so has another address or transport key (M7).
//!
//! Whichever of the two lags may learn of the later epoch only from the other's votes. So a member that does not
//! answer as the running epoch lists it is challenged as the other epochs do.
//!
//! The host that answers may be one that its validator has left behind. So the running epoch's entry counts whenever
//! it answers, and nobody is told of any other.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use kestrel_shred::{PublicKey, Slot};

use crate::cluster::auth::{has_move_tag, seal_move_with};
use crate::cluster::epoch::{Epoch, ValidatorIndex};
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::time::Time;
use crate::wire::greeting::Greeting;
use crate::wire::moves::{Challenge, Move, canonical, is_unicast};
use crate::wire::packet::PairKey;

/// A turn is for at most this many members, since the first challenge of each entry costs a key agreement.
const MEMBERS_AT_ONCE: usize = 64;

/// A member is sought under at most this many entries of later epochs, the nearest first.
const LATER_ENTRIES: usize = 4;

/// Another entry is put in force once it has answered this many challenges since the listed one, or the one in force, did.
const LEAD: u8 = 5;

/// It lapses once it has left this many unanswered, since it hides the notices that are sealed under the listed key.
const MOST_UNANSWERED: u8 = 10;

/// How an epoch says that a member is reached.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Entry {
    pub(super) address: SocketAddr,
    pub(super) transport_key: PublicKey,
}

impl Entry {
    fn of(env: &Env, epoch: &Epoch, peer: ValidatorIndex) -> Option<Self> {
        let transport_key = epoch.transport_key(peer, *env.cluster.key(peer))?;
        let address = canonical(epoch.member(peer)?.address);
        is_unicast(address).then_some(Self { address, transport_key })
    }

    fn cookie(self, out: &Outputs, peer: ValidatorIndex, sent_at: Time) -> u64 {
        out.peers.mac(("search", peer.0, self, sent_at.0)) << u16::BITS
    }
}

struct Candidate {
    entry: Entry,
    /// It is boxed, so that moving a candidate leaves no copy that is not wiped.
    pair_key: Option<Box<PairKey>>,
    /// Only an answer to a challenge that was sent after this counts.
    counted_to: Time,
    /// How many have counted towards [`LEAD`].
    lead: u8,
}

impl From<Entry> for Candidate {
    fn from(entry: Entry) -> Self {
        Self { entry, pair_key: None, counted_to: Time(0), lead: 0 }
    }
}

/// A member that the kept epochs list in more than one way.
struct Sought {
    listed: Candidate,
    /// Its address before the listed one, until that has answered. A former transport key never counts again.
    former: Option<Candidate>,
    later: Vec<Candidate>,
    /// When the listed entry was last challenged.
    asked_at: Option<Time>,
    /// The entry that is in force in place of the listed one.
    found: Option<Entry>,
    /// How many turns the member has had since that entry answered.
    unanswered: u8,
}

impl Sought {
    /// Notes that `entry` has answered the challenge that was sent at `sent_at`.
    fn note_answer(&mut self, entry: Entry, sent_at: Time) {
        let is_in_force = entry == self.listed.entry || self.found == Some(entry);
        let mut takes_over = false;
        for it in self.candidates().filter(|it| it.entry == entry && it.counted_to < sent_at) {
            (it.counted_to, it.lead) = (sent_at, it.lead + 1);
            takes_over = is_in_force || it.lead >= LEAD;
        }
        if takes_over {
            self.found = Some(entry).filter(|&it| it != self.listed.entry);
            self.former.take_if(|_| self.found.is_none());
            (self.listed.lead, self.unanswered) = (0, 0);
            for it in self.former.iter_mut().chain(&mut self.later) {
                (it.counted_to, it.lead) = (it.counted_to.max(sent_at), 0);
            }
        }
    }

    fn candidates(&mut self) -> impl Iterator<Item = &mut Candidate> {
        std::iter::once(&mut self.listed).chain(&mut self.former).chain(&mut self.later)
    }
}

#[derive(Default)]
pub(super) struct Search {
    /// The cluster's revision, and the first slot of the running epoch, when `sought` was made.
    made_for: Option<(u64, Slot)>,
    sought: BTreeMap<ValidatorIndex, Sought>,
    /// The index at which the next turn begins, and when that is due.
    turn: (u32, Time),
}

impl Search {
    /// The members that count as another epoch lists them.
    pub(super) fn found(&self) -> BTreeMap<ValidatorIndex, Entry> {
        self.sought.iter().filter_map(|(&peer, it)| Some((peer, it.found?))).collect()
    }

    /// Takes up any change of the epochs, or of which of them is running.
    pub(super) fn follow_epochs(&mut self, env: &Env) {
        let running = env.cluster.epoch_at(env.now);
        let epochs = Some((env.cluster.revision(), running.spec().first_slot));
        if std::mem::replace(&mut self.made_for, epochs) != epochs {
            let mut known = std::mem::take(&mut self.sought);
            let peers = running.members().iter().map(|it| it.index);
            let others = peers.filter(|&peer| Some(peer) != env.me);
            self.sought
                .extend(others.filter_map(|it| Some((it, seek(env, it, known.remove(&it))?))));
        }
    }

    /// Sends the challenges that are due. A member that has `moved` is challenged there in place of its listed address.
    pub(super) fn ask(
        &mut self,
        (env, out): (&Env, &mut Outputs),
        (reply_to, is_stalled): (SocketAddr, bool),
        moved: impl Fn(ValidatorIndex) -> Option<SocketAddr>,
        agree: impl Fn(ValidatorIndex, &PublicKey) -> PairKey,
    ) {
        if env.now < self.turn.1 {
            return;
        }
        let first = ValidatorIndex(self.turn.0);
        let in_turn = self.sought.range(first..).chain(self.sought.range(..first));
        let due = in_turn.filter(|&(&peer, it)| {
            it.found.is_some()
                || (it.former.is_some() && moved(peer).is_none())
                || (is_stalled && !it.later.is_empty())
        });
        for peer in Vec::from_iter(due.map(|(&peer, _)| peer).take(MEMBERS_AT_ONCE)) {
            self.turn = (peer.0 + 1, env.now + super::round(out));
            let Sought { listed, former, later, asked_at, found, unanswered } =
                self.sought.get_mut(&peer).expect("it is sought");
            found.take_if(|_| *unanswered >= MOST_UNANSWERED);
            *unanswered = unanswered.saturating_add(1);
            let is_silent = asked_at.replace(env.now) > Some(listed.counted_to);
            let later = later.iter_mut().filter(|it| is_stalled || *found == Some(it.entry));
            let moved_to = moved(peer).map(|to| (listed.entry.address, to));
            let others = former.iter_mut().chain(later).filter(|_| is_silent);
            for Candidate { entry, pair_key, .. } in std::iter::once(listed).chain(others) {
                let address =
                    moved_to.filter(|it| it.0 == entry.address).map_or(entry.address, |it| it.1);
                let sent_at = env.cluster.clock().wall.to_wall(env.now);
                let challenge =
                    Challenge { address, sent_at, cookie: entry.cookie(out, peer, env.now) };
                let pair_key =
                    pair_key.get_or_insert_with(|| agree(peer, &entry.transport_key).into());
                let step = Move::Challenge(challenge, reply_to);
                out.greet(env, address, seal_move_with(pair_key, env.public_key, step));
            }
        }
    }

    /// Takes `greeting` if it is an authentic answer to one of those challenges.
    pub(super) fn take(&mut self, env: &Env, out: &Outputs, greeting: &Greeting) -> Option<()> {
        let peer = env.cluster.index_of(&greeting.key)?;
        let sought = self.sought.get_mut(&peer)?;
        let Move::Answer(challenge, ..) = Move::of(greeting)? else { return None };
        let sent_at = env.cluster.clock().wall.to_monotonic(challenge.sent_at);
        let was_asked = |it: &&mut Candidate| {
            it.entry.cookie(out, peer, sent_at) == challenge.cookie
                && it.pair_key.as_ref().is_some_and(|key| has_move_tag(key, greeting))
        };
        let entry = sought.candidates().find(was_asked)?.entry;
        sought.note_answer(entry, sent_at);
        Some(())
    }
}

/// What the epochs say of `peer`, with as much of what was `known` as still applies; `None` if there is nothing to seek.
fn seek(env: &Env, peer: ValidatorIndex, known: Option<Sought>) -> Option<Sought> {
    let (running, epochs) = (env.cluster.epoch_at(env.now), env.cluster.epochs());
    let listed = Entry::of(env, running, peer)?;
    let begun = epochs.partition_point(|it| it.spec().first_slot <= running.spec().first_slot);
    let mut sought = known.filter(|it| it.listed.entry == listed).unwrap_or_else(|| {
        let mut earlier = epochs[..begun].iter().rev().filter_map(|it| Entry::of(env, it, peer));
        let former = earlier.find(|it| it.address != listed.address);
        let former = former.map(|it| Entry { address: it.address, ..listed }.into());
        Sought {
            listed: listed.into(),
            former,
            later: Vec::new(),
            asked_at: None,
            found: None,
            unanswered: 0,
        }
    });
    let mut known = std::mem::take(&mut sought.later);
    for entry in epochs[begun..].iter().filter_map(|it| Entry::of(env, it, peer)) {
        let is_it = |it: &Candidate| it.entry == entry;
        if entry != listed && sought.later.len() < LATER_ENTRIES && !sought.later.iter().any(is_it)
        {
            let place = known.iter().position(is_it);
            sought.later.push(place.map_or_else(|| entry.into(), |it| known.swap_remove(it)));
        }
    }
    // A member that has answered stays, or its former address would be sought again.
    let has_answered = sought.listed.counted_to > Time(0);
    (has_answered || sought.former.is_some() || !sought.later.is_empty()).then_some(sought)
}
