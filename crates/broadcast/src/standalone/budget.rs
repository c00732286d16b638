//! One bound on the blocks that a transport has in flight.
//!
//! The blocks that it collects, its own blocks and the sets that it keeps for wards are each bounded by time. Under
//! overload they all last that long at once. So the node then lets go of what peers can fetch, or it can fetch again.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_link::time::{Time, ms};
use kestrel_link::{Link, SWEEP_PERIOD};
use kestrel_shred::{BlockRef, Slot};

use crate::broadcast::Broadcast;
use crate::ingest::assembly::Unfinished;

/// There is always room for this many largest blocks in each lane, and for so many bytes.
const BLOCKS_PER_LANE: usize = 3;
const LEAST_ROOM: usize = 32_000_000;

/// How often the bytes are added up while the node is overloaded.
const CHECK_PERIOD: Duration = ms(25);

/// A node whose packets wait this long is overloaded.
const LONGEST_BACKLOG: Duration = ms(100);

#[derive(Default)]
pub(super) struct Budget {
    /// The bytes of the blocks that were completed since the latest sweep, and between the two latest.
    completed: [usize; 2],
    checked_at: Time,
}

impl Budget {
    pub(super) fn note_completed(&mut self, bytes: usize) {
        self.completed[0] += bytes;
    }

    pub(super) fn sweep(&mut self) {
        self.completed = [0, self.completed[0]];
    }

    /// Has `broadcast` drop what there is no room for. Returns the slots whose unfinished blocks it has begun afresh.
    pub(super) fn enforce(
        &mut self,
        link: &Link,
        broadcast: &mut Broadcast,
        fetching: &BTreeSet<BlockRef>,
    ) -> Vec<Slot> {
        let (env, law) = (&link.env, &link.out.law);
        let is_overloaded =
            law.has_overflowed(env.now) || env.now - env.unread_since > LONGEST_BACKLOG;
        if env.now < self.checked_at + if is_overloaded { CHECK_PERIOD } else { SWEEP_PERIOD } {
            return Vec::new();
        }
        self.checked_at = env.now;
        let of_lanes = BLOCKS_PER_LANE * env.lanes().count() * env.cluster.largest_block_bytes();
        let mut room = self.completed.into_iter().fold(LEAST_ROOM.max(of_lanes), usize::max);
        if is_overloaded {
            // Sending and collecting get half each.
            room /= 2;
            broadcast.shrink_sending_to(room);
        }

        let mut unfinished = broadcast.ingest.assembly.unfinished(env);
        let mut by_leader = BTreeMap::<_, usize>::new();
        unfinished.iter().for_each(|it| *by_leader.entry(it.signer).or_default() += it.bytes);
        let mut held: usize = by_leader.values().sum();
        // A node that keeps up would at once repair what it dropped of a live slot.
        let is_live = |slot| env.schedule().live(slot).contains(&env.now);
        unfinished.retain(|it| !it.is_being_repaired && (is_overloaded || !is_live(it.slot)));
        let mut emptied = Vec::new();
        // A leader that fills the room loses its own blocks first.
        let rank = |it: &Unfinished, of_leader: usize| {
            let is_wanted = fetching.iter().any(|block| block.slot == it.slot);
            (it.has_waves, is_wanted, Reverse(of_leader), it.slot)
        };
        while held > room
            && let Some(nth) = (0..unfinished.len())
                .min_by_key(|&nth| rank(&unfinished[nth], by_leader[&unfinished[nth].signer]))
        {
            let Unfinished { slot, signer, bytes, .. } = unfinished.swap_remove(nth);
            broadcast.ingest.assembly.begin_afresh(slot);
            by_leader.entry(signer).and_modify(|it| *it -= bytes);
            held -= bytes;
            emptied.push(slot);
        }
        emptied
    }
}
