//! Which of its slots a leader books ahead, so that no block waits.
//!
//! A process that ends takes its bookings with it, and its successor cannot sign those slots. So it books only what is near.

use kestrel_link::io::env::Env;
use kestrel_link::time::Time;
use kestrel_shred::Slot;

use super::{NOTICE, SLOTS_IN_HAND};

/// If slots follow consensus, a leader has up to so many turns in hand, and looks for them in so many slots.
const TURNS_IN_HAND: u64 = 4;
const SLOTS_SEARCHED: u32 = 32;

/// This node's coming slots that need a booking, in order, each with the time by which it should be asked for.
pub(super) struct Plan {
    pub(super) slots: Vec<(Slot, Time)>,
    /// When a slot may be due that is not among those.
    pub(super) ends_at: Time,
}

impl Plan {
    /// `lowest` is the first slot that this process may sign.
    pub(super) fn new(env: &Env, lowest: Slot) -> Self {
        let (cluster, lanes, key) = (&env.cluster, env.lanes(), &env.public_key);
        let leads = |slot, lane| {
            slot >= lowest
                && cluster.books(slot, key)
                && cluster.signer(lanes.place(slot, lane)) == Some(key)
        };
        if !env.schedule().is_opened_by_client() {
            let clock = cluster.clock();
            let near = clock.next_after(env.now).0..clock.next_after(env.now + 2 * NOTICE).0;
            let own = near.map(Slot).filter(|&slot| lanes.iter().any(|lane| leads(slot, lane)));
            let starts = own.map(|slot| (slot, clock.start(slot))).take(SLOTS_IN_HAND);
            return Self::of(starts.collect(), SLOTS_IN_HAND, env.now + NOTICE);
        }
        // The slots are taken to go on at their recent pace.
        let pace = env.schedule().pace().min(NOTICE);
        let most = (TURNS_IN_HAND * cluster.slots_per_leader().clamp(1, 16)) as usize;
        let mut starts = Vec::from_iter(lanes.iter().flat_map(|lane| {
            let latest = env.schedule().latest_in(lane).or(env.schedule().running_slot(env.now));
            let latest = latest.unwrap_or(lowest).0;
            let near = (0..SLOTS_SEARCHED).take_while(|&ahead| ahead * pace <= 2 * NOTICE);
            near.map(move |ahead| {
                (Slot(latest.saturating_add(ahead.into())), env.now + ahead * pace)
            })
            .filter(move |&(slot, _)| leads(slot, lane))
            .take(most)
        }));
        starts.sort_unstable();
        starts.truncate(most);
        Self::of(starts, most, Time::NEVER)
    }

    /// A slot is due when it is near, and has come into the first half of the `most` that may be in hand.
    fn of(starts: Vec<(Slot, Time)>, most: usize, ends_at: Time) -> Self {
        let room_at = |index: usize| index.checked_sub(most / 2).map_or(Time(0), |it| starts[it].1);
        let due =
            |(index, &(slot, start)): (_, &(_, Time))| (slot, room_at(index).max(start - NOTICE));
        let ends_at = if starts.len() == most { ends_at.min(room_at(most)) } else { ends_at };
        Self { slots: starts.iter().enumerate().map(due).collect(), ends_at }
    }
}
