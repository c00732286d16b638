//! Who keeps a leader's slots, and with what weight.

use kestrel_link::cluster::epoch::{Epoch, ValidatorIndex};
use kestrel_link::io::env::Env;
use kestrel_shred::Slot;

/// The keepers of one epoch's slots for one leader: the other members with stake, or else all others alike.
pub(super) struct Keepers<'a> {
    pub(super) epoch: &'a Epoch,
    leader: Option<ValidatorIndex>,
    others_stake: u128,
}

impl<'a> Keepers<'a> {
    pub(super) fn new(env: &'a Env, leader: Option<ValidatorIndex>, slot: Slot) -> Self {
        let epoch = &**env.cluster.epoch_of_slot(slot);
        let own = leader.and_then(|it| epoch.member(it)).map_or(0, |it| it.stake);
        Self { epoch, leader, others_stake: epoch.total_stake() - u128::from(own) }
    }

    /// The ranks from this one on have no weight.
    pub(super) fn end(&self) -> usize {
        if self.others_stake > 0 { self.epoch.staked() } else { self.epoch.members() }.len()
    }

    pub(super) fn total(&self) -> u128 {
        if self.others_stake > 0 { self.others_stake } else { self.end() as u128 - 1 }
    }

    pub(super) fn weight(&self, rank: usize) -> u128 {
        match self.epoch.members()[rank] {
            member if Some(member.index) == self.leader => 0,
            member if self.others_stake > 0 => member.stake.into(),
            _ => 1,
        }
    }

    /// Each keeper and its weight, the largest first.
    pub(super) fn all(&self) -> impl Iterator<Item = (ValidatorIndex, u128)> {
        let weighed =
            (0..self.end()).map(|rank| (self.epoch.members()[rank].index, self.weight(rank)));
        weighed.filter(|&(_, weight)| weight > 0)
    }
}

/// The epochs that are held and not over, that list this node, and in which some member books.
pub(super) fn epochs_with_bookings(env: &Env) -> impl Iterator<Item = &Epoch> {
    let schedule = env.schedule();
    let slowest = env.lanes().iter().filter_map(|lane| schedule.latest_in(lane)).min();
    let reached = slowest.or(schedule.running_slot(env.now)).unwrap_or_default();
    let epochs = env.cluster.epochs();
    // The latest is not over until another has come.
    let from = reached.min(last_slot(env)).max(env.cluster.kept_from());
    epochs.iter().map(|it| &**it).filter(move |epoch| {
        epoch.spec().last_slot >= from
            && env.me.is_some_and(|me| epoch.rank(me).is_some())
            && epoch.members().iter().any(|it| it.books_slots)
    })
}

/// The last slot of the epochs that are held.
pub(super) fn last_slot(env: &Env) -> Slot {
    env.cluster.epochs().last().map_or(Slot(0), |it| it.spec().last_slot)
}
