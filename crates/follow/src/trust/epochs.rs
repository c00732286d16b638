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

use crate::trust::MAX_OPEN;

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
    /// Requests go round the parts from here, so that those which are on their way are not asked for again at once.
    next_part: u32,
    grew_at: Time,
}

impl Partial {
    /// The first of the parts to ask for next, and one bit for each of them.
    fn next_parts(&mut self) -> Option<(u32, u32)> {
        let lacks = |number: &u32| *number < self.count && !self.parts.contains_key(number);
        let first = (self.next_part..self.count).chain(0..self.count).find(lacks)?;
        let bits = (0..u32::BITS).filter(|&bit| lacks(&first.saturating_add(bit)));
        self.next_part = first.saturating_add(u32::BITS);
        Some((first, bits.map(|bit| 1 << bit).sum()))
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

impl EpochFetcher {
    /// Makes at most one request of an upstream that has just given these `names`. The node lacks the epochs that
    /// begin at the `lacking` slots among them.
    pub(crate) fn ask(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        peer: ValidatorIndex,
        names: &[EpochName],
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
        let Some(&first_slot) =
            (if self.turn == 0 { out.rng.choice(&lacking) } else { lacking.first() })
        else {
            return;
        };
        let partial = self.partial.get_mut(&first_slot);
        // Asking beyond the last epoch draws no answer until there is news.
        let is_enclosed =
            env.cluster.epochs().last().is_some_and(|it| it.spec().first_slot > first_slot);
        if partial.is_none() && is_enclosed && gaps.contains(&first_slot) {
            let pause = self.paused.entry(first_slot).or_insert(Pause { since: now, until: now });
            pause.until = now + (now - pause.since).min(LONGEST_PAUSE);
        }
        let (first_part, wanted) = partial.and_then(Partial::next_parts).unwrap_or((0, u32::MAX));
        let nonce = out.nonce(env);
        self.open.truncate(MAX_OPEN - 1);
        self.open.push_front(nonce);
        out.send_message(
            env,
            peer,
            &Message::AskEpoch(nonce, AskEpoch { first_slot, first_part, wanted }),
        );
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
            next_part: 0,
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
