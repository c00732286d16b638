//! Fetching every epoch that one trusted upstream has and this node lacks (F8).
//!
//! An upstream names only a few epochs, from that of its root on. So the node also asks for the slots before and after
//! those that none of its own epochs governs. One answer runs on through several epochs if they are small.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_link::cluster::Cluster;
use kestrel_link::cluster::epoch::{EpochSpec, ValidatorIndex};
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::message::Message;
use kestrel_link::wire::nonce::Nonce;
use kestrel_link::wire::trust::{AskEpoch, EPOCHS_BESIDE_TIPS, EpochName, EpochPart};
use kestrel_shred::Slot;

use crate::trust::{MAX_OPEN, PERIOD};

/// The parts that are asked for in one turn. An epoch of 2,000 members in every 400 ms takes two fifths of that.
const PARTS_PER_TURN: u32 = 160;

/// The time between two parts at that rate.
pub(crate) const PART_PERIOD: Duration = PERIOD.checked_div(PARTS_PER_TURN).unwrap();

/// One request is for a *run* of this many parts, or for those of them that are lacking.
const RUN: u32 = u32::BITS;

/// The most requests of one turn. Under loss, most are for only a few parts.
const REQUESTS_PER_TURN: usize = 16;

/// An epoch that this node has refused is not asked for again for this long.
pub(crate) const REFUSAL_LIFETIME: Duration = ms(5000);

/// An epoch is given up once no part of it has come for this long.
const PATIENCE: Duration = ms(5000);

/// The upstream may lack the epochs of a gap too. So the pauses between the requests for one double, up to this.
const LONGEST_PAUSE: Duration = ms(30_000);

/// One request in so many is for a random one of the lacking slots, so that new epochs cannot keep out old ones.
const TURNS: u32 = 4;

#[derive(Default)]
pub(crate) struct EpochFetcher {
    /// The latest requests, whose answers are still accepted.
    open: VecDeque<Nonce>,
    /// By first slot. The upstream's word on their sizes is trusted too.
    partial: BTreeMap<Slot, Partial>,
    /// The slots that are not to be asked for at every turn.
    paused: BTreeMap<Slot, Pause>,
    turn: u32,
}

struct Pause {
    since: Time,
    until: Time,
}

struct Partial {
    digest: u64,
    count: u32,
    parts: BTreeMap<u32, EpochSpec>,
    /// When each run was last asked for, by its first part.
    asked_at: BTreeMap<u32, Time>,
    grew_at: Time,
}

impl Partial {
    /// One bit for each lacking part of the run that begins at `first`.
    fn lacking_in(&self, first: u32) -> u32 {
        let run = first..first.saturating_add(RUN).min(self.count);
        run.filter(|it| !self.parts.contains_key(it)).map(|it| 1 << (it - first)).sum()
    }

    /// The next run to ask for, and its lacking parts. Runs that were asked for after `answered` are still on their way.
    fn next_run(&mut self, now: Time, answered: Time) -> Option<(u32, u32)> {
        let is_due =
            |first: &u32| self.asked_at.get(first).is_none_or(|&at| at < answered.min(now));
        let due = (0..self.count).step_by(RUN as usize).filter(is_due);
        let (first, wanted) = due.map(|it| (it, self.lacking_in(it))).find(|it| it.1 != 0)?;
        self.asked_at.insert(first, now);
        Some((first, wanted))
    }
}

/// Whether an epoch with these slots goes beyond those of `cluster`.
pub(crate) fn is_news(cluster: &Cluster, first: Slot, last: Slot) -> bool {
    // A fixed set governs every slot, and must still be given the epoch so that it can say why it refuses.
    let ends_fixed_set = cluster.is_fixed() && last != EpochSpec::NO_END;
    first >= cluster.kept_from() && (!cluster.governs_slot(last) || ends_fixed_set)
}

/// The first slot of each gap after an epoch of `cluster`, of which `names` cannot tell whether the upstream has it.
fn unnamed_gaps(cluster: &Cluster, names: &[EpochName]) -> Vec<Slot> {
    let cut_short = names.last().filter(|_| names.len() >= EPOCHS_BESIDE_TIPS);
    let is_unnamed = |slot: Slot| {
        names.first().is_none_or(|it| slot < it.first_slot)
            || cut_short.is_some_and(|it| slot > it.last_slot)
    };
    let ends = cluster.epochs().iter().map(|it| it.spec().last_slot);
    let next = ends.filter(|&end| end < EpochSpec::NO_END).map(Slot::next);
    next.filter(|&slot| is_unnamed(slot) && !cluster.governs_slot(slot)).collect()
}

/// Whether a turn with these requests has room for another.
fn has_room(asks: &[AskEpoch]) -> bool {
    let parts: u32 = asks.iter().map(|it| it.wanted.count_ones()).sum();
    asks.len() < REQUESTS_PER_TURN && parts < PARTS_PER_TURN
}

impl EpochFetcher {
    /// Makes one turn's requests of an upstream that has just given these `names`, to a request of the time `answered`.
    /// The node lacks the epochs that begin at the `lacking` slots among them.
    pub(crate) fn ask(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        peer: ValidatorIndex,
        (names, answered): (&[EpochName], Time),
        mut lacking: Vec<Slot>,
    ) {
        let (now, gaps) = (env.now, unnamed_gaps(&env.cluster, names));
        self.partial.retain(|_, it| now < it.grew_at + PATIENCE);
        lacking.extend(self.partial.keys().chain(&gaps));
        // The epochs from the upstream's root on are the urgent ones.
        lacking.sort_by_key(|&slot| (names.first().is_some_and(|it| slot < it.first_slot), slot));
        self.paused.retain(|slot, _| lacking.contains(slot));
        lacking.retain(|slot| self.paused.get(slot).is_none_or(|it| now >= it.until));
        self.turn = (self.turn + 1) % TURNS;
        if self.turn == 0 && !lacking.is_empty() {
            let lucky = out.rng.usize(..lacking.len());
            lacking[..=lucky].rotate_right(1);
        }
        // The answer for one epoch may bring the next ones too, so a turn begins only one.
        let to_begin = lacking.iter().position(|slot| !self.partial.contains_key(slot));
        let mut asks = Vec::new();
        for (place, first_slot) in lacking.into_iter().enumerate() {
            if to_begin == Some(place) && has_room(&asks) {
                asks.push(AskEpoch { first_slot, first_part: 0, wanted: u32::MAX });
                if gaps.contains(&first_slot) {
                    self.pause_gap(env, first_slot);
                }
            }
            while has_room(&asks)
                && let Some(partial) = self.partial.get_mut(&first_slot)
                && let Some((first_part, wanted)) = partial.next_run(now, answered)
            {
                asks.push(AskEpoch { first_slot, first_part, wanted });
            }
        }
        for ask in asks {
            let nonce = out.nonce(env);
            self.open.truncate(MAX_OPEN * REQUESTS_PER_TURN - 1);
            self.open.push_front(nonce);
            out.send_message(env, peer, &Message::AskEpoch(nonce, ask));
        }
    }

    /// Puts off the next request for the gap at `slot`. Asking beyond the last epoch needs no pause, since it draws no
    /// answer until there is news.
    fn pause_gap(&mut self, &Env { now, ref cluster, .. }: &Env, slot: Slot) {
        if cluster.epochs().last().is_some_and(|it| it.spec().first_slot > slot) {
            let pause = self.paused.entry(slot).or_insert(Pause { since: now, until: now });
            pause.until = now + (now - pause.since).min(LONGEST_PAUSE);
        }
    }

    /// Keeps a part that answers the request with this `nonce`, and returns its epoch if that is now whole.
    pub(crate) fn add_part(
        &mut self,
        env: &Env,
        nonce: Nonce,
        EpochPart { digest, number, count, spec }: EpochPart,
    ) -> Result<Option<EpochSpec>, DropReason> {
        let (now, first) = (env.now, spec.first_slot);
        if !self.open.contains(&nonce) {
            return Err(DropReason::Unsolicited);
        } else if !is_news(&env.cluster, first, spec.last_slot) {
            self.partial.remove(&first);
            return Ok(None);
        }
        let known =
            self.partial.remove(&first).filter(|it| (it.digest, it.count) == (digest, count));
        let mut partial = known.unwrap_or(Partial {
            digest,
            count,
            parts: BTreeMap::new(),
            asked_at: BTreeMap::new(),
            grew_at: now,
        });
        partial.parts.insert(number, spec);
        if partial.parts.len() < count as usize {
            self.partial.insert(first, Partial { grew_at: now, ..partial });
            return Ok(None);
        }
        self.paused.insert(first, Pause { since: now, until: now + REFUSAL_LIFETIME });
        Ok(partial.parts.into_values().reduce(|mut whole, part| {
            whole.validators.extend(part.validators);
            whole.leaders.extend(part.leaders);
            whole
        }))
    }
}
