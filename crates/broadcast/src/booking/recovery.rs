//! How a keeper that may have forgotten learns from its peers what has been booked (B10).
//!
//! Two thirds of the keepers hold each booked slot, so any sound keepers that weigh over a third include one of them.
//! The keeper first waits until no answer of its earlier self can complete a booking any more (B11).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::keeping::{Holdings, Keeping, Share};
use kestrel_shred::{PublicKey, Slot};

use super::LAPSE;
use super::file::KeptLine;
use super::keepers::{Keepers, epochs_with_bookings};
use super::roll::RollCall;
use super::rounds::{BATCH, BATCH_GAP, Rounds, cannot_answer};

/// What is added to the wait, for clocks that run at different rates.
const SLACK: Duration = ms(100);

/// For this long it waits for more answers than it needs, so that neither a liar's nor the leader's has to be taken.
const PATIENCE: Duration = ms(1000);

/// After this long a share makes way for the next, and is asked about again later.
const TURN: Duration = ms(4000);

/// Shares are asked about several at a time, as long as that makes no more questions in a round than this.
const QUESTIONS_AT_ONCE: usize = 4 * BATCH;

/// The first round asks the largest keepers, up to this share of the stake. Each further one asks so much more.
const FIRST_REACH_PERCENT: u128 = 80;
const FURTHER_REACH_PERCENT: u128 = 10;

pub(super) struct Recovery {
    /// When the wait ends.
    from: Time,
    pub(super) wake_at: Time,
    pub(super) progress: Progress,
    /// Each of these has at most one entry for each member of each epoch that has been held.
    queue: VecDeque<Share>,
    inquiries: BTreeMap<Share, Inquiry>,
    /// For each leader of which this process has learnt a share, the last slot that those who told it know of.
    last_told: BTreeMap<PublicKey, Slot>,
}

/// How far a recovery has got, which outlasts a restart. It has at most four entries for each member of each epoch.
#[derive(Default)]
pub(super) struct Progress {
    learnt: BTreeSet<Share>,
    /// For shares that have not been learnt, whose sound *word* this node has taken over: the leader's, or the keepers'
    /// if it is the leader. Towards that member it is as good as sound, so the two can lose their files in turn.
    words: BTreeSet<(Share, PublicKey)>,
    /// By leader: no later slot can have been booked before the doubt began.
    reach: BTreeMap<PublicKey, Slot>,
}

impl Progress {
    pub(super) fn has_learnt(&self, share: Share) -> bool {
        self.learnt.contains(&share)
            || self.reach.get(&share.leader).is_some_and(|&it| share.epoch > it)
    }

    pub(super) fn has_word(&self, share: Share, member: PublicKey) -> bool {
        self.words.contains(&(share, member))
    }

    pub(super) fn lines(&self) -> impl Iterator<Item = KeptLine> {
        let words = self.words.iter().map(|&(share, member)| KeptLine::Word(share, member));
        let learnt = self.learnt.iter().map(|&it| KeptLine::Learnt(it));
        let reach = self.reach.iter().map(|(&leader, &slot)| KeptLine::Reach(leader, slot));
        learnt.chain(words).chain(reach)
    }

    /// Takes a line of a file, if it is one of those.
    pub(super) fn read(&mut self, line: KeptLine) {
        match line {
            KeptLine::Learnt(share) => _ = self.learnt.insert(share),
            KeptLine::Word(share, member) => _ = self.words.insert((share, member)),
            KeptLine::Reach(leader, slot) => _ = self.reach.insert(leader, slot),
            _ => {}
        }
    }
}

/// Answers about a share that are to be taken over.
pub(super) struct Verdict {
    pub(super) told: Vec<Holdings>,
    /// Whether keepers have given it. Otherwise it rests on the leader's record.
    pub(super) is_of_keepers: bool,
}

/// The questions about one share.
struct Inquiry {
    rounds: Rounds,
    answers: BTreeMap<PublicKey, Holdings>,
}

impl Recovery {
    pub(super) fn new(now: Time) -> Self {
        let (from, (progress, queue, inquiries, last_told)) =
            (now + LAPSE + SLACK, Default::default());
        Self { from, wake_at: from, progress, queue, inquiries, last_told }
    }

    /// The shares that may still be booked, and have not been learnt.
    pub(super) fn lacking(&self, env: &Env) -> impl Iterator<Item = Share> {
        open_shares(env).filter(|&it| !self.progress.has_learnt(it))
    }

    /// Notes that witnesses know of no slot after `last`, and returns whether that was news. It holds only for a leader
    /// of which a share has been learnt from members that know of none either, however little stake they have.
    pub(super) fn note_reach(&mut self, last: Slot) -> bool {
        let (before, reach) = (self.progress.reach.len(), &mut self.progress.reach);
        for (leader, _) in self.last_told.extract_if(.., |_, told| *told <= last) {
            reach.entry(leader).or_insert(last);
        }
        reach.len() > before
    }

    /// Whether nothing is left to learn of any leader, in the epochs that are held or in later ones.
    pub(super) fn is_complete(&self, env: &Env) -> bool {
        let progress = &self.progress;
        open_shares(env)
            .all(|it| progress.has_learnt(it) && progress.reach.contains_key(&it.leader))
    }

    /// Puts a share first, since its leader is waiting.
    pub(super) fn hurry(&mut self, now: Time, share: Share) {
        if !self.inquiries.contains_key(&share) && !self.progress.has_learnt(share) {
            self.queue.retain(|&it| it != share);
            self.queue.push_front(share);
            self.wake_at = self.wake_at.min(now.max(self.from));
        }
    }

    /// Takes an answer, and returns whether it was asked for.
    pub(super) fn hear(
        &mut self,
        env: &Env,
        from: PublicKey,
        challenge: u64,
        told: (Share, Holdings),
    ) -> bool {
        let inquiry = self.inquiries.get_mut(&told.0).filter(|it| it.rounds.challenge == challenge);
        let Some(inquiry) = inquiry else { return false };
        inquiry.answers.insert(from, told.1);
        self.wake_at = self.wake_at.min(env.now + BATCH_GAP);
        true
    }

    /// Asks, and returns what has been learnt. If the file `is_damaged`, a leader that cannot answer is not trusted.
    pub(super) fn tick(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        call: Option<&RollCall>,
        is_damaged: bool,
    ) -> Vec<(Share, Verdict)> {
        if env.now < self.from {
            return Vec::new();
        }
        let mut learnt = Vec::new();
        self.inquiries.retain(|&share, inquiry| {
            let Some(leader) = leader_of(env, share) else { return false };
            let has_record = self.progress.has_word(share, share.leader)
                || (cannot_answer(out, leader) && !is_damaged);
            let Some(told) = inquiry.verdict((env, out), (leader, share.epoch), has_record) else {
                let words = inquiry.words(env, share);
                let new = words.filter(|it| self.progress.words.insert((share, it.0)));
                let verdict =
                    |it: &Holdings| Verdict { told: vec![it.clone()], is_of_keepers: false };
                learnt.extend(new.map(|it| (share, verdict(it.1))));
                return env.now < inquiry.rounds.began + TURN;
            };
            let last = inquiry.last_told((env, out), (leader, share.epoch), &told, call);
            self.last_told.insert(share.leader, last);
            self.progress.learnt.insert(share);
            self.progress.words.retain(|it| it.0 != share);
            learnt.push((share, told));
            false
        });
        self.begin_inquiries(env, out);
        self.wake_at = Time::NEVER;
        for (&share, inquiry) in &mut self.inquiries {
            inquiry.ask(env, out, share);
            let ends = [PATIENCE, TURN].map(|it| inquiry.rounds.began + it);
            let next =
                ends.into_iter().filter(|&it| it > env.now).fold(inquiry.rounds.next_at, Time::min);
            self.wake_at = self.wake_at.min(next);
        }
        learnt
    }

    fn begin_inquiries(&mut self, env: &Env, out: &Outputs) {
        let most = (QUESTIONS_AT_ONCE / env.cluster.keys().len()).max(1);
        if self.queue.is_empty() && self.inquiries.len() < most {
            self.queue = self.lacking(env).collect();
        }
        while self.inquiries.len() < most
            && let Some(share) = self.queue.pop_front()
        {
            if !self.progress.has_learnt(share) {
                let new = || Inquiry { rounds: Rounds::new(env, out), answers: BTreeMap::new() };
                self.inquiries.entry(share).or_insert_with(new);
            }
        }
    }
}

/// The shares that may still be booked. This node's own are among them.
fn open_shares(env: &Env) -> impl Iterator<Item = Share> {
    epochs_with_bookings(env).flat_map(|epoch| {
        let leaders = epoch.members().iter().filter(|it| it.books_slots && it.stake > 0);
        leaders
            .map(|it| Share { leader: *env.cluster.key(it.index), epoch: epoch.spec().first_slot })
    })
}

/// The leader of a share whose epoch is still held.
fn leader_of(env: &Env, share: Share) -> Option<ValidatorIndex> {
    let is_held = env.cluster.epochs().iter().any(|it| it.spec().first_slot == share.epoch);
    env.cluster.index_of(&share.leader).filter(|_| is_held)
}

impl Inquiry {
    fn ask(&mut self, env: &Env, out: &mut Outputs, share: Share) {
        let silent = |round| {
            let leader = leader_of(env, share);
            let keepers = Keepers::new(env, leader, share.epoch);
            let (reach, mut passed) =
                (FIRST_REACH_PERCENT + FURTHER_REACH_PERCENT * u128::from(round), 0);
            let largest =
                keepers.all().filter(|it| Some(it.0) != env.me).take_while(|&(_, weight)| {
                    passed += weight;
                    100 * (passed - weight) < reach * keepers.total()
                });
            let is_sound = |it| self.answers.get(env.cluster.key(it)).is_some_and(|it| it.is_sound);
            let all = largest.map(|it| it.0).chain(leader.filter(|&it| Some(it) != env.me));
            all.filter(|&it| !is_sound(it)).collect()
        };
        self.rounds.ask((env, out), PATIENCE, silent, |_| Keeping::Recall(share));
    }

    /// The sound answers between the leader and a keeper, once it is plain that they do not settle the share.
    fn words(&self, env: &Env, share: Share) -> impl Iterator<Item = (PublicKey, &Holdings)> {
        let is_stuck = env.now >= self.rounds.began + PATIENCE;
        let all = self.answers.iter().map(|(&from, told)| (from, told));
        all.filter(move |(from, told)| {
            is_stuck && told.is_sound && [*from, env.public_key].contains(&share.leader)
        })
    }

    /// The last slot that the leader knows of, or the keepers that `verdict` cannot do without. Those that name the
    /// earliest are counted first, so a liar is left out unless its silence would have prevented the verdict.
    fn last_told(
        &self,
        (env, out): (&Env, &Outputs),
        (leader, epoch): (ValidatorIndex, Slot),
        verdict: &Verdict,
        call: Option<&RollCall>,
    ) -> Slot {
        let (keepers, unknown) = (Keepers::new(env, Some(leader), epoch), Slot(u64::MAX));
        let said = |it| call?.last_slot_of(env.cluster.key(it));
        let is_mute = |it| Some(it) == env.me || cannot_answer(out, it);
        let counted = |(it, weight)| match self.answers.get(env.cluster.key(it)) {
            Some(told) if told.is_sound || !verdict.is_of_keepers => Some((said(it)?, weight)),
            _ => (!verdict.is_of_keepers && is_mute(it)).then_some((Slot(0), weight)),
        };
        let mut counted = Vec::from_iter(keepers.all().filter_map(counted));
        counted.sort_unstable();
        let needed = if verdict.is_of_keepers { keepers.total() + 1 } else { 2 * keepers.total() };
        let mut passed = 0;
        let of_keepers = counted.into_iter().find_map(|(slot, weight)| {
            passed += weight;
            (3 * passed >= needed).then_some(slot)
        });
        let may_be_silent = verdict.is_of_keepers || is_mute(leader);
        let of_leader = said(leader).or(may_be_silent.then_some(Slot(0)));
        of_keepers.unwrap_or(unknown).max(of_leader.unwrap_or(unknown))
    }

    /// The answers that together hold every booked slot. If this node `has_record`, the leader need not answer.
    fn verdict(
        &self,
        (env, out): (&Env, &Outputs),
        (leader, epoch): (ValidatorIndex, Slot),
        has_record: bool,
    ) -> Option<Verdict> {
        let (keepers, answer) =
            (Keepers::new(env, Some(leader), epoch), |it| self.answers.get(env.cluster.key(it)));
        let is_heard = |it| Some(it) == env.me || answer(it).is_some() || cannot_answer(out, it);
        let heard: u128 = keepers.all().filter(|it| is_heard(it.0)).map(|it| it.1).sum();
        let sound = |(it, weight)| Some((answer(it).filter(|it| it.is_sound)?, weight));
        let (mut sound, total) = (Vec::from_iter(keepers.all().filter_map(sound)), keepers.total());
        let sound_weight: u128 = sound.iter().map(|it| it.1).sum();
        if heard < total && 3 * sound_weight < 2 * total && env.now < self.rounds.began + PATIENCE {
            return None;
        } else if 3 * sound_weight > total {
            // Any of them that weigh over a third will do, and the lowest leave out a liar who would bar everything.
            sound.sort_by_key(|(told, _)| {
                told.entries.iter().map(|it| it.0.next()).fold(told.bar, Slot::max)
            });
            let mut passed = 0;
            let lowest = sound.into_iter().take_while(|&(_, weight)| {
                passed += weight;
                3 * (passed - weight) <= total
            });
            let told = lowest.map(|it| it.0.clone()).collect();
            return Some(Verdict { told, is_of_keepers: true });
        }
        // Too few keepers can tell, and those within reach would be enough to book. The leader's own record stands in.
        let is_leader_sound = has_record || answer(leader).is_some_and(|it| it.is_sound);
        let all = keepers.all().map(|it| it.0).chain([leader]).filter_map(answer);
        (is_leader_sound && 3 * heard >= 2 * total)
            .then(|| Verdict { told: all.cloned().collect(), is_of_keepers: false })
    }
}
