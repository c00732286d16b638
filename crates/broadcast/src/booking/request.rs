//! One request to book slots: whom it has gone to, and what they have said.

use std::time::Duration;

use kestrel_link::cluster::epoch::{Epoch, ValidatorIndex};
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::{Outputs, Priority};
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::booking::{Book, Booked, Reference};
use kestrel_link::wire::message::Message;
use kestrel_link::wire::nonce::Nonce;
use kestrel_shred::Slot;

use super::NOTICE;

/// The first round asks the largest keepers, up to this share of the stake. Each further one asks so much more.
const FIRST_REACH_PERCENT: u128 = 85;
const FURTHER_REACH_PERCENT: u128 = 5;

/// The time between rounds, with fewer keepers than `MANY_KEEPERS` and otherwise.
const SHORT_GAP: Duration = ms(50);
const LONG_GAP: Duration = ms(200);
const MANY_KEEPERS: usize = 100;

/// The keepers of one epoch's slots for this node: the other members with stake, or else all others alike.
struct Keepers<'a> {
    epoch: &'a Epoch,
    me: Option<ValidatorIndex>,
    others_stake: u128,
}

impl<'a> Keepers<'a> {
    fn new(env: &'a Env, slot: Slot) -> Self {
        let (epoch, me) = (&**env.cluster.epoch_of_slot(slot), env.me);
        let own = me.and_then(|me| epoch.member(me)).map_or(0, |it| it.stake);
        Self { epoch, me, others_stake: epoch.total_stake() - u128::from(own) }
    }

    /// The ranks from this one on have no weight.
    fn end(&self) -> usize {
        if self.others_stake > 0 { self.epoch.staked() } else { self.epoch.members() }.len()
    }

    fn total(&self) -> u128 {
        if self.others_stake > 0 { self.others_stake } else { self.end() as u128 - 1 }
    }

    fn weight(&self, rank: usize) -> u128 {
        match self.epoch.members()[rank] {
            member if Some(member.index) == self.me => 0,
            member if self.others_stake > 0 => member.stake.into(),
            _ => 1,
        }
    }
}

/// The weight of the keepers that have booked one slot, and of those that have refused it.
#[derive(Clone, Copy)]
pub(super) struct Tally {
    booked: u128,
    refused: u128,
    total: u128,
}

impl Tally {
    /// B1.
    pub(super) fn is_booked(self) -> bool {
        self.booked > 0 && 3 * self.booked >= 2 * self.total
    }

    pub(super) fn is_refused(self) -> bool {
        3 * self.refused > self.total
    }

    pub(super) fn booked_percent(self) -> u8 {
        (100 * self.booked / self.total.max(1)) as u8
    }
}

pub(super) struct Request {
    book: Book,
    /// One for each slot.
    tallies: Vec<Tally>,
    /// By rank: the slots for which each keeper has answered. Only its first answer counts.
    answered: Vec<u64>,
    made_at: Time,
    /// How many rounds have ended, and when the latest did.
    rounds: (u128, Time),
    /// The rank that the next round has got to, and the weight of those before it.
    progress: (usize, u128),
}

impl Request {
    /// A known epoch must govern all the `slots`.
    pub(super) fn new(env: &Env, reference: Reference, slots: Vec<Slot>) -> Self {
        let keepers = Keepers::new(env, slots[0]);
        Self {
            tallies: vec![Tally { booked: 0, refused: 0, total: keepers.total() }; slots.len()],
            answered: vec![0; keepers.end()],
            book: Book { term: env.term, reference, slots },
            made_at: env.now,
            rounds: (0, env.now),
            progress: (0, 0),
        }
    }

    pub(super) fn reference(&self) -> Reference {
        self.book.reference
    }

    /// Whether its epoch is still held.
    pub(super) fn has_epoch(&self, env: &Env) -> bool {
        env.cluster.governs_slot(self.book.slots[0])
    }

    pub(super) fn tallies(&self) -> impl Iterator<Item = (Slot, Tally)> {
        self.book.slots.iter().copied().zip(self.tallies.iter().copied())
    }

    /// Counts an answer that has this request's reference.
    pub(super) fn count(&mut self, env: &Env, from: ValidatorIndex, answer: Booked) {
        let keepers = Keepers::new(env, self.book.slots[0]);
        let rank = keepers.epoch.rank(from).filter(|&it| it < keepers.end() && self.has_epoch(env));
        let Some(rank) = rank else { return };
        let (weight, earlier) = (keepers.weight(rank), self.answered[rank]);
        self.answered[rank] |= answer.booked | answer.refused;
        for (bit, tally) in self.tallies.iter_mut().enumerate() {
            let weight_in = |mask: u64| weight * u128::from((mask & !earlier) >> bit & 1);
            tally.booked += weight_in(answer.booked);
            tally.refused += weight_in(answer.refused);
        }
    }

    /// Asks the keepers that have not answered for a slot that `is_open`, if a round is due. Returns when to go on.
    ///
    /// Rounds get rarer once a request is old, unless it `is_awaited` by a block.
    pub(super) fn ask(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        is_open: impl Fn(Slot) -> bool,
        is_awaited: bool,
    ) -> Time {
        if env.now < self.round_at(is_awaited) {
            return self.round_at(is_awaited);
        }
        let open =
            self.book.slots.iter().rev().fold(0, |mask, &it| mask << 1 | u64::from(is_open(it)));
        let keepers = Keepers::new(env, self.book.slots[0]);
        let reach = FIRST_REACH_PERCENT + FURTHER_REACH_PERCENT * self.rounds.0;
        self.book.term = env.term;
        while let (rank, passed) = self.progress
            && rank < keepers.end()
            && 100 * passed < reach * keepers.total()
        {
            if keepers.weight(rank) > 0 && open & !self.answered[rank] != 0 {
                if let Some(go_on) = out.link_busy_until(env, Priority::OwnBlock) {
                    return go_on;
                }
                // A key's processes ask at the same times, and a keeper takes a nonce only once from all of them (T4).
                let nonce = out.nonce(env).0.saturating_sub(self.book.reference.0 % 1_000_000);
                let message = Message::Book(Nonce(nonce), self.book.clone());
                out.send_message(env, keepers.epoch.members()[rank].index, &message);
                out.count(Counter::BookingsAsked);
            }
            self.progress = (rank + 1, passed + keepers.weight(rank));
        }
        (self.rounds, self.progress) = ((self.rounds.0 + 1, env.now), (0, 0));
        self.round_at(is_awaited)
    }

    fn round_at(&self, is_awaited: bool) -> Time {
        let ((rounds, latest), is_few) = (self.rounds, self.answered.len() < MANY_KEEPERS);
        match latest - self.made_at {
            _ if rounds == 0 => latest,
            age if age > 2 * NOTICE && !is_awaited => latest + age / 4,
            _ => latest + if is_few { SHORT_GAP } else { LONG_GAP },
        }
    }
}
