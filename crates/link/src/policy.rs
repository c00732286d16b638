//! The constants by which a node measures its peers and its own link.
//!
//! Each is marked as a *bound*, which a promise or an attack fixes; as *derived* from others; or as
//! *tuned*, with the scenario that shows what it does.

use std::time::Duration;

use crate::time::ms;

/// Bound: attackers may hold a tenth of the stake and a tenth of the keys. So nothing that costs
/// everyone happens until members with more than this share of the voice call for it.
pub const MINORITY: f64 = 1.0 / 8.0;
/// Bound: a delay counts as a queue from here on. Jitter seldom delays a whole lap of probes by as much.
pub const STANDING_QUEUE: Duration = ms(30);
/// Bound: the loss up to which blocks are promised on time.
pub const PROMISED_LOSS: f64 = 0.15;
/// Bound: no measurement is below this share of the declared link, so a stalled machine never refuses a small block.
pub const LEAST_SHARE_OF_DECLARED: f64 = 1.0 / 64.0;
/// Tuned (`promise`): how soon an unanswered probe is first repeated.
pub const PROBE_RETRY: Duration = ms(40);
/// Derived: a member has missed three probes when its answer is this much later than its round trip.
pub const UNRESPONSIVE_AFTER: Duration = ms(5 * PROBE_RETRY.as_millis() as u64 / 2);
/// Bound: queueing is measured against a member's fastest answer of this long, so a path that has really
/// become longer is taken for a queue for no longer.
pub const FASTEST_ANSWER_LIFETIME: Duration = ms(30_000);
/// Tuned (`promise`): the time between two [pulses](crate::io::env::Env::next_pulse).
pub const PULSE: Duration = ms(100);
/// Bound: the round trip to the far side of the world, which is assumed until one is measured.
pub const UNKNOWN_ROUND_TRIP: Duration = ms(250);
/// Derived: a shred that leaves later than this after the first wave may arrive too late.
pub const WAVES_END_AFTER: Duration = ms(850);
/// Bound: a peer can make its round trip seem as long as it likes, so whoever waits for a peer counts no
/// more than this.
pub const LONGEST_ROUND_TRIP: Duration = ms(2000);
/// Tuned (`rough-links`): a member that sends few packets may lose them all for this long.
pub const LONGEST_RUN_OF_LOSSES: Duration = ms(3000);
/// The share of a link that shreds may fill. The rest is for messages and for repair.
pub const USABLE_SHARE: f64 = 0.9;
