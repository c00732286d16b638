//! What a keeper that has started hears from the other members: whether they know its file, and their time (B10, B13).
//!
//! A keeper's file has an id, and each new one has a higher id. The members remember the ids of each other's files. So a
//! keeper that has lost its file can be told from a new one, and an earlier file from the latest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_link::cluster::epoch::{Epoch, Member, ValidatorIndex};
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::{CLOCK_TOLERANCE, Time, WallOffset, ms};
use kestrel_link::wire::keeping::{Keeping, Roll, Share};
use kestrel_shred::{PublicKey, Slot};

use super::file::Heading;
use super::keepers::{Keepers, epochs_with_bookings, last_slot};
use super::rounds::{BATCH, Rounds, cannot_answer};

/// For this long a keeper waits for every member, since the slowest may be the one that knows better.
const PATIENCE: Duration = ms(500);

/// The longest time between rounds while the keeper books nothing, and otherwise.
const URGENT_GAP: Duration = ms(1000);
const LEISURELY_GAP: Duration = ms(30_000);

/// One member's answer.
#[derive(Clone, Copy)]
struct Heard {
    known: [u64; 2],
    wall: WallOffset,
    last_slot: Slot,
}

/// The stakes of the members of one epoch that are asked.
#[derive(Default)]
struct Tally {
    total: u128,
    own: u128,
    /// The others that know no other file of this node's, and those that do.
    agree: u128,
    deny: u128,
}

pub(super) struct RollCall {
    pub(super) rounds: Rounds,
    /// At most one for each key that has been listed since the start.
    heard: BTreeMap<PublicKey, Heard>,
}

impl RollCall {
    pub(super) fn new(env: &Env, out: &Outputs) -> Self {
        Self { rounds: Rounds::new(env, out), heard: BTreeMap::new() }
    }

    /// Tells the members that have not answered of this node's `file`.
    pub(super) fn ask(&mut self, env: &Env, out: &mut Outputs, file: u64, is_urgent: bool) {
        let silent = |_| {
            let mut seen = BTreeSet::from_iter(env.me);
            let all = epochs_with_bookings(env).flat_map(|it| asked(env, it)).map(|it| it.index);
            all.filter(|&it| seen.insert(it) && !self.heard.contains_key(env.cluster.key(it)))
                .collect()
        };
        let gap = if is_urgent { URGENT_GAP } else { LEISURELY_GAP };
        self.rounds.ask((env, out), gap, silent, |_| Keeping::Roll(roll(env, file)));
    }

    /// Asks the silent members again soon, since someone waits for their answers.
    pub(super) fn hurry(&mut self) {
        self.rounds.hurry(URGENT_GAP);
    }

    pub(super) fn has_heard(&self, key: &PublicKey) -> bool {
        self.heard.contains_key(key)
    }

    /// The challenge for a member that has yet to answer, or else 0.
    pub(super) fn challenge_for(&self, key: &PublicKey) -> u64 {
        if self.has_heard(key) { 0 } else { self.rounds.challenge }
    }

    /// Takes a message, and returns whether it was a first answer.
    pub(super) fn hear(&mut self, env: &Env, from: PublicKey, roll: Roll) -> bool {
        let is_new = roll.echo == self.rounds.challenge && !self.heard.contains_key(&from);
        if is_new {
            let wall = WallOffset::between(env.now, roll.time.min(Time(i64::MAX as u64)));
            self.heard.insert(from, Heard { known: roll.known, wall, last_slot: roll.last_slot });
        }
        is_new
    }

    pub(super) fn patience_ends(&self) -> Time {
        self.rounds.began + PATIENCE
    }

    /// Whether every member has answered, or has had the time to.
    pub(super) fn is_over(&self, env: &Env, out: &Outputs) -> bool {
        let mut all = epochs_with_bookings(env).flat_map(|it| asked(env, it));
        env.now >= self.patience_ends()
            || all.all(|it| self.others_known(env, out, it.index, 0).is_some())
    }

    /// Whether `member` knows another file of this node's than `file`; `None` if it has yet to say.
    fn others_known(
        &self,
        env: &Env,
        out: &Outputs,
        member: ValidatorIndex,
        file: u64,
    ) -> Option<bool> {
        let heard = self.heard.get(env.cluster.key(member));
        let said = heard.map(|it| it.known.iter().any(|&id| id != 0 && id != file));
        said.or((Some(member) == env.me || cannot_answer(out, member)).then_some(false))
    }

    /// What the members have said of `file`, in each epoch in which over two thirds have answered, this node included.
    /// Any leader that can sign has that much within reach.
    fn quorums(&self, env: &Env, out: &Outputs, file: u64) -> impl Iterator<Item = Tally> {
        let tallies = epochs_with_bookings(env).map(move |epoch| {
            let mut tally = Tally { total: stake(asked(env, epoch).iter()), ..Tally::default() };
            for member in asked(env, epoch) {
                *match self.others_known(env, out, member.index, file) {
                    _ if Some(member.index) == env.me => &mut tally.own,
                    Some(false) => &mut tally.agree,
                    Some(true) => &mut tally.deny,
                    None => continue,
                } += u128::from(member.stake);
            }
            tally
        });
        tallies.filter(|it| 3 * (it.own + it.agree + it.deny) > 2 * it.total)
    }

    /// Whether over two thirds of an epoch's stake have answered, and that is not this node's alone.
    pub(super) fn has_quorum(&self, env: &Env, out: &Outputs) -> bool {
        self.quorums(env, out, 0).any(|it| it.agree + it.deny > 0 || it.own == it.total)
    }

    /// Whether over two thirds of an epoch's stake know no file of this node's but `file`. However much stake the node
    /// has, most of the others that have answered must say so too.
    pub(super) fn knows_only(&self, env: &Env, out: &Outputs, file: u64) -> bool {
        self.quorums(env, out, file).any(|it| {
            3 * (it.own + it.agree) > 2 * it.total && (it.agree > it.deny || it.own == it.total)
        })
    }

    /// Whether over two thirds have answered, and at least half of the others among them know another file than `file`.
    pub(super) fn mostly_denies(&self, env: &Env, out: &Outputs, file: u64) -> bool {
        self.quorums(env, out, file).any(|it| it.deny >= it.agree.max(1))
    }

    /// Whether two thirds of the keepers of `share` know of no file that casts doubt on this one.
    pub(super) fn backs_file(&self, env: &Env, out: &Outputs, share: Share, file: Heading) -> bool {
        let agrees = |it: &Heard| {
            it.known[1] <= file.id && !(file.is_first && (1..file.id).contains(&it.known[0]))
        };
        self.keepers_agree(env, out, share, agrees)
    }

    /// Whether two thirds of the keepers of `share` have told no later time than that of `wall`.
    pub(super) fn backs_time(
        &self,
        env: &Env,
        out: &Outputs,
        share: Share,
        wall: WallOffset,
    ) -> bool {
        self.keepers_agree(env, out, share, |it| !is_later(it.wall, wall))
    }

    /// The leader is left out, as in a booking, since it may have forgotten too. This node is counted.
    fn keepers_agree(
        &self,
        env: &Env,
        out: &Outputs,
        share: Share,
        agrees: impl Fn(&Heard) -> bool,
    ) -> bool {
        let keepers = Keepers::new(env, env.cluster.index_of(&share.leader), share.epoch);
        let (mut total, mut agreeing) = (0, 0);
        for (rank, member) in asked(env, keepers.epoch).iter().enumerate().take(keepers.end()) {
            let has_agreed = match self.heard.get(env.cluster.key(member.index)) {
                Some(heard) => agrees(heard),
                None => Some(member.index) == env.me || cannot_answer(out, member.index),
            };
            total += keepers.weight(rank);
            agreeing += keepers.weight(rank) * u128::from(has_agreed);
        }
        3 * agreeing >= 2 * total
    }

    /// Whether witnesses know a file of this node's from before `file`.
    pub(super) fn knows_earlier(&self, env: &Env, file: u64) -> bool {
        self.witnessed(env, |it| (1..file).contains(&it.known[0])) == Some(true)
    }

    /// The highest id that witnesses know for this node's file.
    pub(super) fn latest_file(&self, env: &Env) -> u64 {
        self.witnessed(env, |it| it.known[1]).unwrap_or(0)
    }

    /// How far the witnesses' epochs and bookings reach.
    pub(super) fn last_slot(&self, env: &Env) -> Slot {
        self.witnessed(env, |it| it.last_slot).unwrap_or_default()
    }

    /// How far one member's epochs and bookings reach, if it has answered.
    pub(super) fn last_slot_of(&self, key: &PublicKey) -> Option<Slot> {
        self.heard.get(key).map(|it| it.last_slot)
    }

    /// How far the witnesses' wall clocks are ahead of this node's monotonic time.
    pub(super) fn wall_offset(&self, env: &Env) -> Option<WallOffset> {
        self.witnessed(env, |it| it.wall.0).map(WallOffset)
    }

    /// The highest `value` that *witnesses* have reached, who are over a fifth of the others' stake that is asked in some epoch.
    /// So one of four equal validators is believed, and a few liars among many cannot idle a keeper. The largest of the others
    /// that book is left out of that stake, or a leader that has forgotten too would outweigh those who remember.
    fn witnessed<T: Ord + Copy>(&self, env: &Env, value: impl Fn(&Heard) -> T) -> Option<T> {
        let of_epoch = |epoch| {
            let said =
                |it: &Member| Some((value(self.heard.get(env.cluster.key(it.index))?), it.stake));
            let mut said = Vec::from_iter(asked(env, epoch).iter().filter_map(said));
            said.sort_unstable();
            let others = asked(env, epoch).iter().filter(|it| Some(it.index) != env.me);
            let largest = others.clone().filter(|it| it.books_slots).map(|it| it.stake).max();
            let (total, mut so_far) = (stake(others) - u128::from(largest.unwrap_or(0)), 0);
            said.into_iter().rev().find_map(|(value, stake)| {
                so_far += u128::from(stake);
                (5 * so_far > total).then_some(value)
            })
        };
        epochs_with_bookings(env).filter_map(of_epoch).max()
    }
}

/// What this node says of itself.
pub(super) fn roll(env: &Env, file: u64) -> Roll {
    let time = env.cluster.clock().wall.to_wall(env.now);
    Roll { file, time, last_slot: last_slot(env), ..Roll::default() }
}

/// Whether one clock is ahead of another by more than clocks may differ.
pub(super) fn is_later(wall: WallOffset, than: WallOffset) -> bool {
    wall.0 > than.0 && wall.distance(than) > CLOCK_TOLERANCE
}

/// On the clock only the time is wanted, for which the largest members are enough.
fn asked<'a>(env: &Env, epoch: &'a Epoch) -> &'a [Member] {
    let members = epoch.members();
    if env.schedule().is_opened_by_client() {
        members
    } else {
        &members[..members.len().min(BATCH)]
    }
}

fn stake<'a>(members: impl Iterator<Item = &'a Member>) -> u128 {
    members.map(|it| u128::from(it.stake)).sum()
}
