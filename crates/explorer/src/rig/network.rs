//! Datagrams on their way between members.

use std::collections::BTreeMap;

use fastrand::Rng;
use kestrel_protocol::Time;

use crate::plan::ms;

/// A sender, and its bytes.
type Datagram = (usize, Vec<u8>);

pub struct Network {
    /// For each member, the datagrams that are on their way to it.
    arrivals: Vec<BTreeMap<Time, Vec<Datagram>>>,
    /// For each member, the share of its packets that are lost, in both directions.
    pub loss: Vec<f64>,
    pub sent: u64,
}

impl Network {
    pub fn new(members: usize) -> Self {
        Self { arrivals: vec![BTreeMap::new(); members], loss: vec![0.0; members], sent: 0 }
    }

    pub fn send(
        &mut self,
        rng: &mut Rng,
        now: Time,
        from: usize,
        to: usize,
        packet: &kestrel_protocol::Datagram,
    ) {
        self.sent += 1;
        if rng.f64() >= self.loss[from].max(self.loss[to]) {
            let delay = ms(4 + 3 * from.abs_diff(to) as u64 + 4 * u64::from(rng.u8(..8) == 0));
            self.arrivals[to].entry(now + delay).or_default().push((from, packet.to_bytes()));
        }
    }

    pub fn next_arrival(&self, member: usize) -> Time {
        self.arrivals[member].first_key_value().map_or(Time::NEVER, |(&at, _)| at)
    }

    /// Takes the datagrams that have reached `member`.
    pub fn receive(&mut self, now: Time, member: usize) -> Vec<Datagram> {
        let arrived = self.arrivals[member].extract_if(..=now, |_, _| true);
        arrived.flat_map(|(_, datagrams)| datagrams).collect()
    }
}
