//! What the recent blocks take of the network: how much they leave for a lane, and whether its turn is free (O4).
//!
//! Every node sees every signed set, so leaders need no message to take turns. A block counts only with the sets that
//! its leader has shown, so no leader can keep the others waiting for longer than its block's bytes explain.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_link::io::env::Env;
use kestrel_link::time::Time;
use kestrel_shred::{Header, PAYLOAD_BYTES, Slot};

use crate::ingest::assembly::Assembly;
use crate::partners::need;
use crate::policy::{PROMISED_WITHIN, SEEN_WITHIN, SEND_BY, UNKNOWN_ROUND_TRIP};

struct Wave {
    /// When its first set was seen.
    began: Time,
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
        let wave = self.0.entry(header.slot).or_insert(Wave { began: now, bytes: 0 });
        wave.bytes += header.shape.data() * PAYLOAD_BYTES;
    }

    /// The share of `capacity`, in bytes a second, that the lane of `slot` may take. The lanes divide it evenly, and
    /// what one has not lately used goes to the others.
    pub(super) fn share(&self, env: &Env, slot: Slot, capacity: f64) -> f64 {
        let (lanes, mut used) = (env.lanes(), BTreeMap::<_, usize>::new());
        for (&place, wave) in self.0.iter().filter(|(_, it)| env.now < it.began + PROMISED_WITHIN) {
            *used.entry(lanes.lane_of(place)).or_default() += wave.bytes;
        }
        used.remove(&lanes.lane_of(slot));
        let mut used = Vec::from_iter(used.into_values());
        used.sort_unstable();
        let (mut left, mut takers) = (1.0, used.len() as f64 + 1.0);
        for bytes in used {
            left -= (bytes as f64 / PROMISED_WITHIN.as_secs_f64() / capacity).min(left / takers);
            takers -= 1.0;
        }
        left
    }

    /// Whether the blocks before `slot` still take its lane, which carries `rate` bytes a second.
    ///
    /// Together they take it for as long as their bytes need. One that is still arriving has up to four times that.
    pub(super) fn is_taken(&self, env: &Env, assembly: &Assembly, slot: Slot, rate: f64) -> bool {
        let time_for = |bytes: usize| Duration::from_secs_f64(bytes as f64 / rate.max(1.0));
        // The next block begins a little early, since it too has to travel. It does not after a block that is too
        // long for pushes and laps to mend what the overlap loses.
        let is_arriving = |place, needs| {
            let overlap = if needs < PROMISED_WITHIN { SEEN_WITHIN } else { Duration::ZERO };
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
