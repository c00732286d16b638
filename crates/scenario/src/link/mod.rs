//! What the network does to packets: delay, loss, damage, finite capacity and partitions.
//!
//! The model does no I/O and draws from the scenario's seed, and the simulator and real clusters
//! both use it. A runner makes one [`Network`], and a [`Link`] for each node. It calls
//! [`Link::send`] for each datagram that leaves the node, and [`Link::receive`] for each
//! [`Arrival`] as it reaches the other end. Whether two nodes can reach each other is decided when
//! a packet is sent.

mod control;
mod queue;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use kestrel_protocol::Body;

use self::control::ControlTally;
pub use self::queue::OVERHEAD_BYTES;
use self::queue::{Capacity, Queue};
use crate::record::Counters;
use crate::rng::{self, Rng};
use crate::scenario::{self, FaultKind};
use crate::script::{Script, Weather};
use crate::time::{self, Micros, Span};

/// Everything about the links that follows from the script.
#[derive(Debug)]
pub struct Network {
    script: Arc<Script>,
    ends: Vec<End>,
    /// For each node, the faults that act on its link.
    link_faults: Vec<Box<[LinkFault]>>,
    /// The `weather` faults, worst loss first, so that the worst prevails where they overlap.
    weather_spans: Vec<(Span, LossAfter)>,
    usual_loss: LossAfter,
    /// For each node, the times at which it is crashed, paused or cut off.
    dead_spans: Vec<Box<[Span]>>,
    /// The `reroute` faults, and the delay that each adds to every path.
    detours: Vec<(Span, Micros)>,
    slots_span: Span,
    window_spans: Vec<Span>,
}

/// What every packet needs to know of a node. It is small, so that all nodes fit a core's first cache.
#[derive(Clone, Copy, Debug)]
struct End {
    city: u16,
    /// Whether any fault ever picks the node.
    has_faults: bool,
}

/// The chance of losing a packet if the previous packet got through, and the chance if it was lost.
type LossAfter = [f64; 2];

/// One fault on one node's link.
#[derive(Clone, Copy, Debug)]
struct LinkFault {
    /// The fault's index in [`Script::faults`].
    fault: usize,
    kind: FaultKind,
    span: Span,
}

/// The delay and loss that faults add to the path from one node to another.
#[derive(Clone, Copy, Debug)]
struct PathPenalty {
    delay: Micros,
    loss: f64,
}

impl Network {
    /// The links of `script`. Faults that are applied from outside are left out.
    pub fn new(script: Arc<Script>) -> Arc<Self> {
        let link_faults_of = |node| {
            let injected = script.faults_of(node).filter(|(_, f)| f.external_margin.is_none());
            let link_faults =
                injected.map(|(fault, f)| LinkFault { fault, kind: f.kind, span: f.span });
            link_faults.filter(LinkFault::acts_on_link).collect()
        };
        let mut weather_spans: Vec<_> =
            script.weather_faults().filter(|(fault, _)| fault.external_margin.is_none()).collect();
        weather_spans.sort_by(|(_, a), (_, b)| b.loss.total_cmp(&a.loss));
        let external = script.scenario.network.external;
        let dead_spans_of = |node| {
            let faults = script.faults_of(node).map(|(_, fault)| fault);
            faults.filter(|fault| fault.kind.silences_node()).map(|fault| fault.span).collect()
        };
        let end_of = |node: usize| End {
            city: script.world.nodes[node].city as u16,
            has_faults: script.faults_of(node).next().is_some(),
        };
        let detours = script.faults.iter().filter_map(|fault| match fault.kind {
            FaultKind::Reroute { delay_ms } if fault.external_margin.is_none() => {
                Some((fault.span, time::from_ms(delay_ms)))
            }
            _ => None,
        });
        Arc::new(Self {
            detours: detours.collect(),
            window_spans: script
                .scenario
                .windows
                .iter()
                .map(|it| script.span_of_window(it))
                .collect(),
            ends: (0..script.world.nodes.len()).map(end_of).collect(),
            dead_spans: (0..script.world.nodes.len()).map(dead_spans_of).collect(),
            link_faults: (0..script.world.nodes.len()).map(link_faults_of).collect(),
            weather_spans: weather_spans
                .into_iter()
                .map(|(fault, it)| (fault.span, loss_after(it)))
                .collect(),
            usual_loss: if external { [0.0; 2] } else { loss_after(script.usual_weather()) },
            slots_span: script.slots_span(),
            script,
        })
    }

    /// Whether a real network does everything, so that a runner has no packet to delay or to drop.
    pub fn is_transparent(&self) -> bool {
        self.script.scenario.network.external
            && self.link_faults.iter().all(|it| it.is_empty())
            && self.weather_spans.is_empty()
            && self.detours.is_empty()
    }

    /// Whether anything ever limits the capacity of the link of `node`.
    pub fn may_queue(&self, node: usize) -> bool {
        let mut times = self.link_faults[node].iter().map(|it| it.span.from).chain([0]);
        times.any(|at| self.capacity(node, at) != Capacity::default())
    }

    fn loss_after(&self, now: Micros) -> LossAfter {
        let weather = self.weather_spans.iter().find(|(span, _)| span.contains(now));
        weather.map_or(self.usual_loss, |&(_, loss)| loss)
    }

    fn link_faults(&self, node: usize, now: Micros) -> impl Iterator<Item = &LinkFault> {
        let faults: &[_] = if self.ends[node].has_faults { &self.link_faults[node] } else { &[] };
        faults.iter().filter(move |link_fault| link_fault.span.contains(now))
    }

    fn is_dead(&self, node: usize, now: Micros) -> bool {
        self.ends[node].has_faults && self.dead_spans[node].iter().any(|span| span.contains(now))
    }

    /// The time from one node to another, before jitter, queues and faults.
    fn distance(&self, from: usize, to: usize) -> Micros {
        if self.script.scenario.network.external {
            return 0;
        }
        self.script.world.between_cities(self.ends[from].city.into(), self.ends[to].city.into())
    }

    /// The penalty on the path from `from` to `to`, or `None` if that path is blocked.
    fn penalty(&self, from: usize, to: usize, now: Micros) -> Option<PathPenalty> {
        if self.script.world.is_dead_pair(from, to) && !self.script.scenario.network.external {
            return None;
        }
        let detours = self.detours.iter().filter(|(span, _)| span.contains(now));
        let mut penalty = PathPenalty { delay: detours.map(|(_, delay)| delay).sum(), loss: 0.0 };
        for (end, other) in [(from, to), (to, from)] {
            for link_fault in self.link_faults(end, now) {
                match link_fault.kind {
                    FaultKind::Slow { delay_ms, loss, .. } => {
                        penalty.delay += time::from_ms(delay_ms);
                        penalty.loss += (1.0 - penalty.loss) * loss;
                    }
                    FaultKind::Partition { one_way }
                        if (one_way && end == to)
                            || self.script.faults[link_fault.fault].picks(other) => {}
                    _ => return None,
                }
            }
        }
        Some(penalty)
    }

    /// The capacity of a node's link, each way.
    fn capacity(&self, node: usize, now: Micros) -> Capacity {
        let slowed = self.link_faults(node, now).filter_map(|link_fault| match link_fault.kind {
            FaultKind::Slow { link_mbit: mbit @ 1.., .. } => Some(mbit),
            _ => None,
        });
        let scenario::Network { external, packets_per_second, .. } = self.script.scenario.network;
        let usual = if external {
            Capacity::default()
        } else {
            Capacity { mbit: self.script.world.nodes[node].link_mbit, packets_per_second }
        };
        Capacity { mbit: slowed.min().unwrap_or(usual.mbit), ..usual }
    }
}

impl LinkFault {
    fn acts_on_link(&self) -> bool {
        use FaultKind::{Cut, Partition, Slow};
        matches!(self.kind, Cut {} | Partition { .. } | Slow { .. })
    }
}

/// Models loss as a two-state Markov chain with the given loss rate and mean burst length. Bursts
/// are never made shorter than independent losses would give, so `loss_burst = 1` means independent
/// loss.
fn loss_after(Weather { loss, loss_burst }: Weather) -> LossAfter {
    if loss == 0.0 {
        // A run of losses that began in worse weather must not go on.
        return [0.0; 2];
    }
    let again = (1.0 - 1.0 / loss_burst).max(loss);
    let first = if again < 1.0 { loss * (1.0 - again) / (1.0 - loss) } else { 1.0 };
    [first, again]
}

/// One copy of a datagram that reaches the far end of its link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// When the copy arrives, before it passes the receiver's own queue.
    pub at: Micros,
    /// The damage to apply to its bytes, if it was damaged on the way.
    pub damage: Option<Damage>,
}

/// A few flipped bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Damage(u64);

impl Damage {
    /// Flips one to three bits of `datagram`.
    pub fn apply(self, datagram: &mut [u8]) {
        let mut rng = Rng::with_seed(self.0);
        if !datagram.is_empty() {
            for bit in 0..rng.u8(1..=3) {
                datagram[rng.usize(..datagram.len())] ^= 1 << ((self.0 as u8 % 6) + bit);
            }
        }
    }
}

/// One node's end of the network.
#[derive(Debug)]
pub struct Link {
    network: Arc<Network>,
    node: usize,
    rng: Rng,
    jitter: Micros,
    /// For how long the runner may have kept an arrival waiting for others.
    bunching: Micros,
    lost_last: bool,
    egress: Queue,
    ingress: Queue,
    counters: Counters,
    control: ControlTally,
}

impl Link {
    /// The link of `node`.
    pub fn new(network: Arc<Network>, node: usize) -> Self {
        let rng = rng::stream(network.script.scenario.seed, "link", node as u64);
        let scenario::Network { queue_ms, policed, .. } = network.script.scenario.network;
        let [egress, ingress] = [(); 2].map(|()| Queue::new(time::from_ms(queue_ms), policed));
        let control_by_window = vec![0; network.window_spans.len()];
        Self {
            jitter: time::from_ms(network.script.scenario.network.jitter_ms),
            network,
            node,
            rng,
            bunching: 0,
            lost_last: false,
            egress,
            ingress,
            counters: Counters { control_by_window, ..Counters::default() },
            control: ControlTally::default(),
        }
    }

    /// Reduces the link's jitter by `jitter`, for a runner whose own timing already adds up to that
    /// much. Such a runner bunches arrivals that a real link would have spread, so they are taken to
    /// have reached their queue that much earlier.
    pub fn beside_jitter(mut self, jitter: Micros) -> Self {
        self.ingress.longest_wait += jitter;
        Self { jitter: (self.jitter - jitter).max(0), bunching: jitter, ..self }
    }

    /// Sends a datagram with `len` bytes of UDP payload, and returns the copies that arrive: none,
    /// one or two.
    #[inline]
    pub fn send(
        &mut self,
        now: Micros,
        to: usize,
        len: usize,
    ) -> impl ExactSizeIterator<Item = Arrival> + use<> {
        self.counters.bytes_sent += len as u64;
        self.counters.packets_sent += 1;
        if self.network.is_dead(to, now) {
            self.counters.bytes_to_dead += len as u64;
        }
        let (mut arrivals, mut copies) = ([Arrival { at: now, damage: None }; 2], 0);
        if let Some(earliest) = self.travel(now, to, len) {
            copies = 1 + usize::from(self.happens(|network| network.duplicate));
            arrivals[..copies].fill_with(|| self.arrival(earliest));
        }
        arrivals.into_iter().take(copies)
    }

    /// Counts a datagram that is sent `now` and brings nobody a block, if the slots are running.
    /// `body` is `None` if the datagram is no packet.
    pub fn count_control_packet(&mut self, now: Micros, body: Option<&Body>) {
        if self.network.slots_span.contains(now) {
            self.counters.control_packets += 1;
            self.control.count(body);
            let windows =
                self.network.window_spans.iter().zip(&mut self.counters.control_by_window);
            windows.for_each(|(span, count)| *count += u64::from(span.contains(now)));
        } else {
            self.counters.idle_packets += 1;
        }
    }

    /// Queues a datagram that arrived at `at`, and returns when the node gets it, or `None` if the
    /// queue is full. Arrivals must be given roughly in the order of their times.
    pub fn receive(&mut self, at: Micros, len: usize) -> Option<Micros> {
        let capacity = self.network.capacity(self.node, at);
        Some(self.ingress.pass(at - self.bunching, len, capacity)?.max(at))
    }

    /// What this link has sent and lost. `bytes_addressed` is left at 0, because only the runner
    /// sees what all the links send to one node.
    pub fn counters(&self) -> Counters {
        Counters { control_by_kind: self.control.by_name(), ..self.counters.clone() }
    }

    /// When the datagram arrives, before jitter, or `None` if it is dropped or lost.
    fn travel(&mut self, now: Micros, to: usize, len: usize) -> Option<Micros> {
        if len > self.network.script.scenario.network.datagram_bytes() {
            return None;
        }
        let left = self.egress.pass(now, len, self.network.capacity(self.node, now))?;
        let penalty = self.network.penalty(self.node, to, now)?;
        let loss = self.network.loss_after(now)[usize::from(self.lost_last)];
        self.lost_last = loss > 0.0 && self.rng.f64() < loss;
        let lost = self.lost_last || (penalty.loss > 0.0 && self.rng.f64() < penalty.loss);
        self.counters.link_packets += 1;
        self.counters.link_losses += u64::from(lost);
        (!lost).then_some(left + self.network.distance(self.node, to) + penalty.delay)
    }

    fn arrival(&mut self, earliest: Micros) -> Arrival {
        let external = self.network.script.scenario.network.external;
        let jitter = if external { 0 } else { self.rng.i64(0..=self.jitter) };
        let damaged = self.happens(|network| network.corrupt);
        Arrival { at: earliest + jitter, damage: damaged.then(|| Damage(self.rng.u64(..))) }
    }

    /// Draws whether an event with one of the `[network]` table's chances happens. It never does if
    /// the network is external.
    fn happens(&mut self, chance: impl FnOnce(&scenario::Network) -> f64) -> bool {
        let network = &self.network.script.scenario.network;
        let chance = chance(network);
        chance > 0.0 && !network.external && self.rng.f64() < chance
    }
}
