//! The launcher's clock, and its estimate of how far that is from the other hosts' clocks.
//!
//! The launcher reads the system clock once, and uses a monotonic clock from then on. If the system
//! clock is stepped during a run, that misleads the nodes but not the record.
//!
//! Launchers probe each other over UDP, as NTP does. For each peer they keep the probe with the
//! shortest round trip, because its error is at most half of that round trip. A host's offset is
//! the median of its leads over all hosts, itself included. So every host measures against the same
//! middle clock, and no particular host has to be alive.

use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};

use kestrel_scenario::time::{MILLI, Micros};
use tokio::net::UdpSocket;
use tokio::time::Instant;

/// The time between probes. Each probe goes to the next host in turn.
const PROBE_EVERY: Duration = Duration::from_millis(20);

/// Tokio rounds a timer up to a whole millisecond, and then its sleep.
const TIMER_LATENESS: Micros = 2 * MILLI;

/// Tells the time since genesis.
#[derive(Clone, Copy, Debug)]
pub(super) struct Clock {
    read_at: Instant,
    reading: Micros,
}

impl Clock {
    pub fn new(genesis_unix_ms: u64) -> Self {
        let reading = unix_now().as_micros() as Micros - genesis_unix_ms as Micros * MILLI;
        Self { read_at: Instant::now(), reading }
    }

    pub fn now(self) -> Micros {
        self.reading + self.read_at.elapsed().as_micros() as Micros
    }

    pub async fn sleep_until(self, at: Micros) {
        let after = Duration::from_micros((at - self.reading).max(0) as u64);
        tokio::time::sleep_until(self.read_at + after).await;
    }

    /// The same for a time from which a wait is measured. It takes a thread for the last moment.
    pub async fn sleep_until_exactly(self, at: Micros) {
        self.sleep_until(at - TIMER_LATENESS).await;
        if self.now() < at {
            let left = move || Duration::from_micros((at - self.now()).max(0) as u64);
            _ = tokio::task::spawn_blocking(move || std::thread::sleep(left())).await;
        }
    }
}

/// The system clock.
pub(super) fn unix_now() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// The probe of one host that had the shortest round trip.
#[derive(Clone, Copy, Debug)]
struct Sample {
    round_trip: Micros,
    /// How far this host's clock is ahead of the probed host's.
    lead: Micros,
}

/// The best sample so far for each host.
pub(super) struct Offsets(Mutex<Vec<Option<Sample>>>);

impl Offsets {
    pub fn new(hosts: usize) -> Self {
        Self(Mutex::new(vec![None; hosts]))
    }

    /// How far this host's clock is ahead of the median clock, or `None` if no other host has
    /// answered.
    pub fn estimate(&self) -> Option<Micros> {
        let samples = self.0.lock().expect("no holder panics");
        let mut leads: Vec<_> = samples.iter().flatten().map(|sample| sample.lead).collect();
        leads.push(0);
        leads.sort_unstable();
        let count = leads.len();
        (count > 1).then(|| leads[(count - 1) / 2].midpoint(leads[count / 2]))
    }

    /// Probes the launchers at `hosts` and answers their probes, for ever. This launcher is
    /// `hosts[me]`.
    pub async fn probe(&self, socket: UdpSocket, hosts: &[SocketAddr], me: usize, clock: Clock) {
        let mut timer = tokio::time::interval(PROBE_EVERY);
        let mut others = (0..hosts.len()).cycle().skip(me).filter(|&host| host != me);
        // A probe holds the time at which it was sent. An answer adds the time at which the probe
        // arrived.
        let mut words = [[0; 8]; 2];
        loop {
            // A probe that cannot be sent is treated like a lost packet.
            tokio::select! {
                _ = timer.tick(), if hosts.len() > 1 => {
                    let to = hosts[others.next().expect("there is another host")];
                    let _ = socket.send_to(&clock.now().to_le_bytes(), to).await;
                }
                Ok((len, from)) = socket.recv_from(words.as_flattened_mut()) => {
                    let Some(host) = hosts.iter().position(|&host| host == from) else { continue };
                    if len == 8 {
                        words[1] = clock.now().to_le_bytes();
                        let _ = socket.send_to(words.as_flattened(), from).await;
                    } else {
                        let [sent, answered] = words.map(Micros::from_le_bytes);
                        self.add(host, sent, answered, clock.now());
                    }
                }
            }
        }
    }

    fn add(&self, host: usize, sent: Micros, answered: Micros, returned: Micros) {
        let round_trip = returned.saturating_sub(sent);
        let lead = sent.midpoint(returned).saturating_sub(answered);
        let best = &mut self.0.lock().expect("no holder panics")[host];
        if round_trip >= 0 && best.is_none_or(|best| round_trip < best.round_trip) {
            *best = Some(Sample { round_trip, lead });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The estimate of host `me`, after two slow, asymmetric probes and one quick probe of each
    /// other host.
    fn estimate(clocks: &[Micros], me: usize) -> Option<Micros> {
        let offsets = Offsets::new(clocks.len());
        for host in (0..clocks.len()).filter(|&host| host != me) {
            for (there, back) in [(900, 100), (50, 50), (100, 700)] {
                offsets.add(host, clocks[me], clocks[host] + there, clocks[me] + there + back);
            }
        }
        offsets.estimate()
    }

    #[test]
    fn every_host_measures_against_the_same_middle_clock() {
        let clocks = [7_000, -2_000, 1_000, 500_000];
        let corrected = (0..4).map(|host| clocks[host] - estimate(&clocks, host).unwrap());
        assert_eq!(Vec::from_iter(corrected), [4_000; 4]);
    }

    #[test]
    fn a_host_that_hears_nobody_claims_no_offset() {
        assert_eq!(estimate(&[5], 0), None);
    }
}
