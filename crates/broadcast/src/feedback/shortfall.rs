//! Whether sets stay short, without which a node that has not been full takes no loss for a limit (O3).
//!
//! Each set is timed from its own first shred. So a longer route, a late client, a slowed leader and a block that
//! breaks off are no harm, while a link that drops what it cannot carry is.

use std::time::Duration;

use kestrel_link::io::env::Env;

use crate::ingest::assembly::Assembly;
use crate::partners::need;
use crate::policy::{HARMFUL_SHORTFALL, UNKNOWN_ROUND_TRIP};

/// The sets that fell due within this time are judged together.
const WINDOW: Duration = UNKNOWN_ROUND_TRIP;

/// Whether the sets that were begun longer ago than is `allowed` still lack much.
pub(crate) fn sets_fall_short(env: &Env, assembly: &Assembly, allowed: Duration) -> bool {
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
