//! What the plane reads of the core's decisions.

use crate::relay::maps::KnownMaps;
use crate::stripes::Seats;

/// It never changes. The core replaces it whole, and the parts that stay are shared.
#[derive(Clone)]
pub struct View {
    pub maps: KnownMaps,
    pub seats: Seats,
}
