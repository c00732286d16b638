//! Holding back the sets of a block that is being streamed, so that several go down their shared trees as one
//! [run](crate::relay::run).
//!
//! Only the block's end decides how long anyone waits. So sets are held for as long as sending them takes under a third
//! of the time for which the wave would stand idle before that end. Runs therefore shrink as the end nears, and the
//! last sets leave singly. Held sets leave at most twice as fast as they came, since links that carry the stream
//! may not carry a burst.
//!
//! A [fast](is_fast) stream has no idle time, and fills a tree's sets within milliseconds. It always waits for them.
//!
//! On jumbo paths any stream waits for the sets that fill a datagram, to its very end: with one index of each if they come
//! in time, and otherwise with the two of a band. That saves most datagrams, and delays the end by the time that those
//! sets take to send. See journal/fewer-datagrams.md.

use std::time::Duration;

use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::rate_limiter::Rate;
use kestrel_link::time::{Time, ms};
use kestrel_shred::Slot;

use super::first_wave::FirstWave;
use crate::leader::admission::Admission;
use crate::leader::publication::{Feed, Publication};
use crate::relay::run::longest_run;
use crate::tree::pace;

/// No set is held longer, even if the client stalls. At 20 MB/s, the bytes for 16 sets come within this time.
const LONGEST_HOLD: Duration = ms(110);

/// The same on jumbo paths. At 7.5 MB/s, the bytes for the 8 sets that fill a datagram come within this time.
const LONGEST_FILL: Duration = ms(130);

/// A stream of this rate or more is *fast*. A relay then needs a core or more, and spends it mostly on sends. See
/// journal/packet-cost.md.
const FAST: Rate = Rate::mbit(1400);

/// It brings the bytes for 16 full sets within this time, which is the longest that it is held.
const FAST_TREE: Duration = ms(12);

/// Whether blocks of this many `bytes` make a fast stream.
pub(super) fn is_fast(env: &Env, slot: Slot, bytes: usize) -> bool {
    FAST.time_for(bytes) >= env.cluster.epoch(slot).slot_len()
}

/// How many sets fill a datagram with one index each. A head of a stripe takes too few sets at once for that.
pub(super) fn sets_in_a_datagram(env: &Env, out: &Outputs) -> usize {
    if env.cluster.uses_stripes() { 1 } else { out.sizes.shreds_in_a_datagram() }
}

/// How many sets are worth waiting for, in a block of `slot` that is likely to have this many `bytes`.
fn sets_that_fill(env: &Env, out: &Outputs, slot: Slot, bytes: usize) -> usize {
    let full = sets_in_a_datagram(env, out);
    let sets = env.cluster.settings().coding.sets(bytes) as u32;
    let come_in_time =
        env.cluster.epoch(slot).slot_len() * (full as u32 - 1) <= LONGEST_FILL * sets;
    if come_in_time { full } else { (full / 2).max(2) }
}

#[derive(Default)]
pub(in crate::leader) struct Hold {
    /// When the bytes for the block's first set were there.
    began: Option<Time>,
    /// The same for the first set that is held.
    since: Option<Time>,
    /// How many sets have been let go.
    released: usize,
}

impl Hold {
    /// Until when the sets that wait in `publication` are held back from `wave`, if no more come.
    pub(in crate::leader) fn until(
        &mut self,
        env: &Env,
        out: &Outputs,
        wave: &mut FirstWave,
        publication: &Publication,
        Admission { outlook, links, .. }: &Admission,
    ) -> Option<Time> {
        let (sent, held) = (wave.sets.len(), publication.waiting_sets(env));
        if publication.feed != Feed::Open {
            wave.spread_sets(Duration::ZERO);
            return None;
        } else if held == 0 || sent < self.released || wave.is_sending() {
            return None;
        }
        let (settings, given) = (env.cluster.settings(), sent + held);
        let shared = usize::from(settings.sets_per_tree);
        let longest = longest_run(pace::common_link(&env.cluster, wave.slot));
        let gap = (env.now - *self.began.get_or_insert(env.now)) / (given as u32 - 1).max(1);
        let each = wave.time_per_set(env).max(gap / 2);
        // Heads that serve everyone make runs of a single set's shreds. Links at their limit would take a run for a queue.
        let may_fill = settings.uses_relays(env.cluster.epoch(wave.slot).members().len())
            && !links.is_limited()
            && held < longest.min(shared - sent % shared);
        // Nothing foretells the end of a block that ends before its slot.
        let may_grow = may_fill && !links.fears_bursts && !outlook.comes_whole;
        let filling = sets_that_fill(env, out, wave.slot, outlook.likely_bytes);
        if (may_grow && wave.is_fast()) || (may_fill && held < filling) {
            let longest = if wave.is_fast() { FAST_TREE } else { LONGEST_FILL };
            let until = *self.since.get_or_insert(env.now) + longest;
            if env.now < until {
                return Some(until);
            }
        } else if may_grow && filling == 1 && gap > each {
            let to_come = settings.coding.sets(outlook.likely_bytes).saturating_sub(given) as u32;
            let end = env.schedule().end(wave.slot).min(env.now + gap * to_come);
            let catching_up = (3 * each * held as u32).mul_f64(gap.div_duration_f64(gap - each));
            let until = (end - catching_up).min(*self.since.get_or_insert(env.now) + LONGEST_HOLD);
            // Waiting is of use only if another set will have come by then.
            if env.now + gap < until {
                return Some(until);
            }
        }
        wave.spread_sets(if self.since.is_some() { gap / 2 } else { Duration::ZERO });
        (self.since, self.released) = (None, given);
        None
    }
}
