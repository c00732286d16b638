//! The datagrams that are on their way, which nodes with and without a ledger send alike.

use std::collections::BTreeMap;

use kestrel_protocol::Time;

pub struct Flight {
    pub from: usize,
    pub to: usize,
    pub datagram: Vec<u8>,
}

/// Datagrams by their time of arrival. A random number orders those of one instant.
#[derive(Default)]
pub struct Flights(BTreeMap<(Time, u64), Flight>);

impl Flights {
    pub fn add(&mut self, arrival: Time, rng: &mut fastrand::Rng, flight: Flight) {
        self.0.insert((arrival, rng.u64(..)), flight);
    }

    pub fn next_arrival(&self) -> Time {
        self.0.keys().next().map_or(Time::NEVER, |&(arrival, _)| arrival)
    }

    pub fn land(&mut self) -> Flight {
        self.0.pop_first().expect("a datagram is on its way").1
    }
}
