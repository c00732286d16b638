//! How many of each set's shreds the first wave sends.
//!
//! The leader estimates what share of them will reach a leaf in two ways, and believes the worse.
//! The loss of its own probes is known even before any block has been sent. The share that the
//! validators report of recent first waves also reflects relays that withhold, and full links.

use kestrel_shred::{BareShred, Slot};

use crate::cluster::epoch::weighted_quantile;
use crate::io::env::Env;
use crate::leader::liveness::probes::{Liveness, Observation};
use crate::tree::pace::{self, USABLE_SHARE};

/// Below this loss, a second copy on the first hops costs more than the recovery shreds it saves.
const LOSS_WORTH_A_SECOND_COPY: f64 = 0.03;

/// The share of the shreds that may go to relays which have died and have not been noticed yet.
const UNNOTICED_FAILURES: f64 = 0.04;

/// The margin for a leaf's bad luck, in standard deviations.
const MARGIN: f64 = 3.0;

/// What a first wave takes on a link for each shred, counting the whole shreds among the bare.
pub(in crate::leader) const MEAN_PACKET_BYTES: usize = BareShred::BYTES * 9 / 8;

/// The hops from the leader to a leaf.
#[derive(Clone, Copy)]
pub(super) struct Path {
    /// What each hop loses, if the leader's probes have shown it.
    pub loss: Option<f64>,
    /// Whether there are relays between the head and the leaves.
    pub has_relays: bool,
    pub twice_to_head: bool,
    pub twice_to_relays: bool,
    /// Whether many relays are failing. Others that have not been found out yet are then likely.
    pub is_troubled: bool,
}

/// Whether second copies are worth sending. With no measurement, they are.
pub(super) fn is_lossy(loss: Option<f64>) -> bool {
    loss.is_none_or(|loss| loss >= LOSS_WORTH_A_SECOND_COPY)
}

/// The shreds of each full set that the first wave of `slot` should send. `recent_block_bytes` is
/// the size of the largest recent block, if there has been one.
pub(super) fn shreds_per_set(
    env: &Env,
    slot: Slot,
    path: Path,
    observations: &[Observation],
    recent_block_bytes: Option<usize>,
) -> usize {
    let settings = env.cluster.settings();
    let shape = settings.coding.full();
    if settings.shreds_per_set > 0 {
        return usize::from(settings.shreds_per_set).clamp(shape.data(), shape.total());
    }
    let reported = reported_delivery(env, slot, observations);
    let delivery = path.delivery().min(reported.unwrap_or(1.0));
    let wanted = enough_shreds(shape.data(), delivery * (1.0 - UNNOTICED_FAILURES));

    // Loss may be caused by full links, and then more shreds would make it worse. If blocks of the
    // recent size do not fit at any rate, this block is presumably smaller.
    let link = pace::common_link(&env.cluster, slot).times(USABLE_SHARE);
    let block_bytes = recent_block_bytes.unwrap_or(env.cluster.max_block_bytes());
    let per_index = link.time_for(settings.coding.sets(block_bytes) * MEAN_PACKET_BYTES);
    let carried = env.cluster.clock().slot_len.div_duration_f64(per_index) * 0.85;
    let shreds = match (recent_block_bytes, reported) {
        _ if carried < 1.1 * shape.data() as f64 => wanted,
        // No block has shown yet what the relays deliver, so send all that the links carry.
        (None, None) => carried,
        _ => wanted.min(carried),
    };
    (shreds.ceil() as usize).min(shape.total())
}

impl Path {
    /// The share of the shreds that reach a leaf before any relay has rebuilt the set, or 0 if no
    /// estimate can be trusted.
    fn delivery(self) -> f64 {
        let Some(loss) = self.loss.filter(|_| !self.is_troubled) else { return 0.0 };
        let hop = |is_twice: bool| if is_twice { 1.0 - loss * loss } else { 1.0 - loss };
        let to_relay = if self.has_relays { hop(self.twice_to_relays) } else { 1.0 };
        hop(self.twice_to_head) * to_relay * hop(false)
    }
}

/// The median, by stake, of what the validators report, if any has.
fn reported_delivery(env: &Env, slot: Slot, observations: &[Observation]) -> Option<f64> {
    let members = env.cluster.epoch(slot).members().iter().zip(observations);
    let up = members.filter(|(_, observation)| observation.liveness == Liveness::Up);
    let reports = up.filter_map(|(member, it)| Some((it.report?.delivery_percent?, member.stake)));
    weighted_quantile(reports, 2).map(|percent| f64::from(percent) / 100.0)
}

/// The `n` at which `n × delivery`, less [`MARGIN`] standard deviations, is `needed`.
fn enough_shreds(needed: usize, delivery: f64) -> f64 {
    let spread = MARGIN * (1.0 - delivery).sqrt() / 2.0;
    (spread + (spread * spread + needed as f64).sqrt()).powi(2) / delivery
}
