//! What the recent blocks take of the network: how much they leave for a lane, and whether its turn is free (O4).
//!
//! Every node sees every signed set, so leaders need no message to take turns. A block counts only with the sets that
//! its leader has shown, so no leader can keep the others waiting for longer than its block's bytes explain.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::Time;
use kestrel_shred::{Header, PAYLOAD_BYTES, Slot};

use super::send::served_first::head_start;
use crate::ingest::assembly::Assembly;
use crate::partners::need;
use crate::policy::{HANDLING_TIME, PROMISED_WITHIN, SEEN_WITHIN, SEND_BY, UNKNOWN_ROUND_TRIP};

struct Wave {
    /// When its first set was seen, and its latest.
    began: Time,
    grown: Time,
    has_ended: bool,
    /// The data of the sets that have been seen.
    bytes: usize,
}

/// The first waves that have begun within [`SEND_BY`], this node's own among them.
#[derive(Default)]
pub struct Turns(BTreeMap<Slot, Wave>);

impl Turns {
    /// Notes that a first wave has begun the set with this `header`.
    pub fn note_set(&mut self, now: Time, header: &Header) {
        while let Some(oldest) = self.0.first_entry().filter(|it| it.get().began + SEND_BY < now) {
            oldest.remove();
        }
        let wave = self.0.entry(header.slot).or_insert(Wave {
            began: now,
            grown: now,
            has_ended: false,
            bytes: 0,
        });
        wave.has_ended |= header.last;
        wave.grown = now;
        wave.bytes += header.shape.data() * PAYLOAD_BYTES;
    }

    /// The bytes that each other lane wants to send in a slot, rising.
    ///
    /// That is what it has lately sent. But refused blocks are not seen, so a lane that is sending now is taken to have
    /// a block of its recent size for every slot.
    fn wanted_by_others(&self, env: &Env, slot: Slot) -> Vec<usize> {
        let (lanes, mut used) = (env.lanes(), vec![(0, 0, false); env.lanes().count()]);
        for (&place, wave) in self.0.iter().filter(|(_, it)| env.now < it.grown + PROMISED_WITHIN) {
            let (bytes, blocks, is_sending) = &mut used[usize::from(lanes.lane_of(place).0)];
            if wave.has_ended || *blocks == 0 {
                (*bytes, *blocks) = (*bytes + wave.bytes, *blocks + 1);
            }
            *is_sending |= env.now < wave.grown + UNKNOWN_ROUND_TRIP;
        }
        used.swap_remove(lanes.lane_of(slot).0.into());
        let slots = PROMISED_WITHIN.div_duration_f64(env.cluster.clock().slot_len).max(1.0);
        let mut wanted = Vec::from_iter(used.into_iter().map(|(bytes, blocks, is_sending)| {
            if is_sending { bytes / blocks } else { (bytes as f64 / slots) as usize }
        }));
        wanted.sort_unstable();
        wanted
    }

    /// The bytes that a member receives while a block of this many `bytes` arrives in `slot`, its own included.
    ///
    /// All lanes begin a slot together and share each link evenly. So every other lane adds its usual block, or as much
    /// as this one has if that is less.
    pub(super) fn with_other_lanes(&self, env: &Env, slot: Slot, bytes: usize) -> usize {
        self.wanted_by_others(env, slot).into_iter().fold(bytes, |sum, it| sum + it.min(bytes))
    }

    /// The share of `capacity`, in bytes a second, that the lane of `slot` may take. The lanes divide it evenly, and
    /// what one does not want goes to the others.
    pub(super) fn share(&self, env: &Env, slot: Slot, capacity: f64) -> f64 {
        let wanted = self.wanted_by_others(env, slot);
        let in_a_slot = (capacity * env.cluster.clock().slot_len.as_secs_f64()).max(1.0);
        let (mut left, mut takers) = (1.0, wanted.len() as f64 + 1.0);
        for bytes in wanted {
            left -= (bytes as f64 / in_a_slot).min(left / takers);
            takers -= 1.0;
        }
        left
    }

    /// Whether the blocks before `slot` still take its lane, which carries `rate` bytes a second.
    ///
    /// Together they take it for as long as their bytes need. One that is still arriving has up to four times that.
    pub(super) fn is_taken(
        &self,
        env: &Env,
        out: &Outputs,
        assembly: &Assembly,
        slot: Slot,
        rate: f64,
    ) -> bool {
        let time_for = |bytes: usize| Duration::from_secs_f64(bytes as f64 / rate.max(1.0));
        // The next block begins a little early, since it too has to travel. It does not after a block that is too
        // long for pushes and laps to mend what the overlap loses.
        // Several lanes overlap several times as often, so there it is no earlier than the travel explains.
        let travel = match env.lanes().is_one() {
            true => SEEN_WITHIN,
            false => (head_start(env, out, slot) + HANDLING_TIME).min(SEEN_WITHIN),
        };
        let is_arriving = |place, needs| {
            let overlap = if needs < PROMISED_WITHIN { travel } else { Duration::ZERO };
            let lacking: usize =
                assembly.sets(place).map(|set| usize::from(need(set).shreds)).sum();
            assembly.sets(place).next_back().is_some_and(|set| !set.header.last)
                || time_for(lacking * PAYLOAD_BYTES) > overlap
        };
        let (lanes, mut free_at) = (env.lanes(), Time(0));
        let earlier = self.0.range(..slot).filter(|(_, it)| env.now <= it.began + SEND_BY);
        for (&place, wave) in earlier.filter(|(it, _)| lanes.lane_of(**it) == lanes.lane_of(slot)) {
            let needs = time_for(wave.bytes);
            let has_stopped = env.now > assembly.fed_by_tree(place) + UNKNOWN_ROUND_TRIP;
            if env.now < wave.began + 4 * needs && !has_stopped && is_arriving(place, needs) {
                return true;
            }
            free_at = free_at.max(wave.began - SEEN_WITHIN) + needs;
        }
        env.now < free_at
    }
}
