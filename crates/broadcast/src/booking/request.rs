//! One request to book slots: whom it has gone to, and what they have said.

use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::{Outputs, Priority};
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::booking::{Book, Booked, Reference};
use kestrel_link::wire::message::Message;
use kestrel_link::wire::nonce::Nonce;
use kestrel_shred::Slot;

use super::keepers::Keepers;
use super::release::Releases;
use super::{LAPSE, NOTICE};

/// The first round asks the largest keepers, up to this share of the stake. Each further one asks so much more.
const FIRST_REACH_PERCENT: u128 = 85;
const FURTHER_REACH_PERCENT: u128 = 5;

/// The time between rounds, with fewer keepers than `MANY_KEEPERS` and otherwise.
const SHORT_GAP: Duration = ms(50);
const LONG_GAP: Duration = ms(200);
const MANY_KEEPERS: usize = 100;

/// A request's nonce is earlier than the request by less than this.
const NONCE_SPREAD: Duration = ms(1);

/// The weight of the keepers that have booked one slot, and of those that have refused it.
#[derive(Clone, Copy)]
pub(super) struct Tally {
    booked: u128,
    refused: u128,
    total: u128,
    /// The most that had booked it when answers lapsed.
    lapsed: u128,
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
        (100 * self.booked.max(self.lapsed) / self.total.max(1)) as u8
    }
}

pub(super) struct Request {
    book: Book,
    /// One for each slot.
    tallies: Vec<Tally>,
    /// By rank: the slots for which each keeper has answered. Only its first answer counts.
    answered: Vec<u64>,
    made_at: Time,
    /// Only answers to the questions from this time on count (B11).
    counted_from: Time,
    /// How many rounds have ended, and when the latest did.
    rounds: (u128, Time),
    /// The rank that the next round has got to, and the weight of those before it.
    progress: (usize, u128),
}

impl Request {
    /// A known epoch must govern all the `slots`.
    pub(super) fn new(env: &Env, reference: Reference, slots: Vec<Slot>) -> Self {
        let keepers = Keepers::new(env, env.me, slots[0]);
        Self {
            tallies: vec![
                Tally { booked: 0, refused: 0, total: keepers.total(), lapsed: 0 };
                slots.len()
            ],
            answered: vec![0; keepers.end()],
            book: Book { term: env.term, reference, slots },
            made_at: env.now,
            counted_from: env.now,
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
    pub(super) fn count(
        &mut self,
        env: &Env,
        from: ValidatorIndex,
        (nonce, answer): (Nonce, Booked),
    ) {
        let is_current = self.counted_from == self.made_at
            || (self.counted_from - NONCE_SPREAD..=env.now + NONCE_SPREAD).contains(&nonce.time());
        if self.has_lapsed(env) || !is_current {
            return;
        }
        let keepers = Keepers::new(env, env.me, self.book.slots[0]);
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

    /// A keeper that has answered may have lost its file since, and have been told by the others that the slot is free.
    fn has_lapsed(&self, env: &Env) -> bool {
        env.schedule().is_opened_by_client() && env.now > self.counted_from + LAPSE
    }

    fn count_anew(&mut self, now: Time) {
        (self.counted_from, self.progress) = (now, (0, 0));
        self.answered.fill(0);
        for tally in &mut self.tallies {
            *tally =
                Tally { booked: 0, refused: 0, lapsed: tally.booked.max(tally.lapsed), ..*tally };
        }
    }

    /// Asks the keepers that have not answered for a slot that `is_open`, if a round is due. Returns when to go on.
    ///
    /// Rounds get rarer once a request is old, unless it `is_awaited` by a block.
    pub(super) fn ask(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        releases: &mut Releases,
        is_open: impl Fn(Slot) -> bool,
        is_awaited: bool,
    ) -> Time {
        if env.now < self.round_at(is_awaited) {
            return self.round_at(is_awaited);
        } else if self.has_lapsed(env) {
            self.count_anew(env.now);
        }
        let open =
            self.book.slots.iter().rev().fold(0, |mask, &it| mask << 1 | u64::from(is_open(it)));
        let keepers = Keepers::new(env, env.me, self.book.slots[0]);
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
                let keeper = keepers.epoch.members()[rank].index;
                if !releases.come_first(env, out, keeper, &self.book.slots) {
                    self.send(env, out, keeper);
                }
            }
            self.progress = (rank + 1, passed + keepers.weight(rank));
        }
        (self.rounds, self.progress) = ((self.rounds.0 + 1, env.now), (0, 0));
        self.round_at(is_awaited)
    }

    fn send(&self, env: &Env, out: &mut Outputs, keeper: ValidatorIndex) {
        // A key's processes ask at the same times, and a keeper takes a nonce only once from all of them (T4).
        let spread = self.book.reference.0 % NONCE_SPREAD.as_nanos() as u64;
        let nonce = Nonce(out.nonce(env).0.saturating_sub(spread));
        out.send_message(env, keeper, &Message::Book(nonce, self.book.clone()));
        out.count(Counter::BookingsAsked);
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
