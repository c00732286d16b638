//! Whether the waves are being harmed, without which the [gauge](kestrel_link::gauge) takes no delay for a queue (O3).
//!
//! Each set is timed from its own first shred. So a longer route, a late client, a slowed leader and a block that
//! breaks off are no harm, while a link that drops what it cannot carry is.

use std::time::Duration;

use kestrel_link::gauge::PANEL;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;

use crate::ingest::assembly::Assembly;
use crate::partners::need;
use crate::policy::{HARMFUL_SHORTFALL, LEAST_TIME_TO_ARRIVE, UNKNOWN_ROUND_TRIP};

/// The sets that fell due within this time are judged together.
const WINDOW: Duration = UNKNOWN_ROUND_TRIP.saturating_mul(2);

/// Whether the sets that have had the time to arrive still lack much.
pub(crate) fn sets_fall_short(env: &Env, out: &Outputs, assembly: &Assembly) -> bool {
    let allowed = time_to_arrive(env, out);
    let begun = env.now - (allowed + WINDOW)..env.now - allowed;
    let sets = assembly.lately_fed(env.now, allowed + WINDOW).flat_map(|slot| assembly.sets(slot));
    let (mut short_sets, mut lacking, mut all) = (0, 0, 0);
    for set in sets.filter(|set| begun.contains(&set.begun)) {
        let shreds = usize::from(need(set).shreds);
        short_sets += usize::from(shreds > 0);
        lacking += shreds;
        all += set.header.shape.data();
    }
    // A leader that dies leaves one set short.
    short_sets > 1 && lacking as f64 > HARMFUL_SHORTFALL * all as f64
}

/// A set's last shreds make up to three hops more than its first.
fn time_to_arrive(env: &Env, out: &Outputs) -> Duration {
    let of_seat = |seat| out.peers.round_trip(out.panel_member(env, seat)?);
    let mut round_trips = Vec::from_iter((0..PANEL).filter_map(of_seat));
    round_trips.sort_unstable();
    let hop = round_trips.get(round_trips.len() / 2).map_or(Duration::ZERO, |&it| it / 2);
    (3 * hop).max(LEAST_TIME_TO_ARRIVE)
}
