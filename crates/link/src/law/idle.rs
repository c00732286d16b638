//! What a node loses while next to nothing is sent to it. No limit causes that, so it is the paths' own, however much it is.

use super::control::LOSS_MARGIN;
use super::{LEAST_BYTES_IN_A_PERIOD, PERIOD};
use crate::policy::PROMISED_LOSS;
use crate::rate_limiter::Rate;

/// An idle node has few datagrams in a period, so each keeps this part of the counts before it.
const MEMORY: f64 = 0.9;
/// Chance seldom raises a count by this many deviations.
const SURE: f64 = 4.0;

/// What all peers together have sent in a period, as their numbers show, and what has come of that.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Tally {
    pub sent: f64,
    pub handled: f64,
    pub bytes_handled: u64,
}

/// The datagrams that have been sent and handled since the node was last busy.
#[derive(Default)]
pub(super) struct Idle {
    sent: f64,
    handled: f64,
}

impl Idle {
    /// Takes the `tally` of a period, in which the node was idle if it was sent less than the `floor` of a grant. Returns the
    /// most that the paths are likely to lose, if that is surely more than was promised.
    ///
    /// The flows are too thin for their median to be exact, so this is their sum, which one liar can sway.
    pub(super) fn note(&mut self, tally: Tally, floor: Rate) -> Option<f64> {
        let offered = tally.bytes_handled as f64 * (tally.sent / tally.handled.max(1.0)).max(1.0);
        if offered > 2.0 * LEAST_BYTES_IN_A_PERIOD as f64
            && floor.time_for(offered as usize) > PERIOD
        {
            *self = Self::default();
            return None;
        }
        self.sent = self.sent * MEMORY + tally.sent;
        self.handled = self.handled * MEMORY + tally.handled;
        let sent = self.sent.max(self.handled).max(1.0);
        let lost = (self.sent - self.handled) / sent;
        let deviation = (PROMISED_LOSS * (1.0 - PROMISED_LOSS) / sent).sqrt();
        (lost > PROMISED_LOSS + LOSS_MARGIN + SURE * deviation).then_some(lost + deviation)
    }
}
