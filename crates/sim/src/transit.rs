//! Packets in flight between the shards of a simulation.
//!
//! A shard collects what it sends in an [`Outbox`], and hands that over when its step ends. The
//! receiving shard files each packet in an [`ArrivalQueue`], under the step in which it arrives.
//! The order in which a node gets its packets depends only on their times and senders, and never on
//! which thread ran first or on how the nodes were divided among the shards.

use std::collections::VecDeque;
use std::sync::Mutex;

use kestrel_adversary::Traffic;
use kestrel_scenario::time::{Micros, NEVER};

use crate::context::STEP;
use crate::processor::Pile;

const UNPOISONED: &str = "nothing panics while it holds a mailbox";

/// A datagram on its way. Millions of these are in flight, so node numbers and the length are kept
/// to 16 bits.
pub(crate) struct InFlight {
    pub at: Micros,
    pub from: u16,
    pub to: u16,
    pub len: u16,
    pub datagram: Traffic,
}

/// The packets that other shards have sent to one shard, in no particular order. It is emptied at
/// every step.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Inbound(Mutex<Vec<InFlight>>);

/// What one shard sends during a step.
pub(crate) struct Outbox {
    /// What the running node is about to send.
    pub pile: Pile,
    /// The packets, grouped by their receiver's shard.
    packets: Vec<Vec<InFlight>>,
    shard_of: Vec<u16>,
    earliest: Micros,
    /// For each node, the bytes that this shard has ever sent to it, including lost ones.
    pub bytes_addressed: Vec<u64>,
}

impl Outbox {
    pub fn new(shards: usize, shard_of: &[u16]) -> Self {
        let packets = (0..shards).map(|_| Vec::new()).collect();
        let bytes_addressed = vec![0; shard_of.len()];
        Self {
            pile: Pile::default(),
            packets,
            shard_of: shard_of.into(),
            earliest: NEVER,
            bytes_addressed,
        }
    }

    pub fn push(&mut self, packet: InFlight) {
        self.earliest = self.earliest.min(packet.at);
        let shard = self.shard_of[usize::from(packet.to)];
        self.packets[usize::from(shard)].push(packet);
    }

    /// Hands every packet to its receiver's shard, and returns the earliest of their arrival times.
    pub fn post(&mut self, inbounds: &[Inbound]) -> Micros {
        for (packets, inbound) in self.packets.iter_mut().zip(inbounds) {
            if !packets.is_empty() {
                inbound.0.lock().expect(UNPOISONED).append(packets);
            }
        }
        std::mem::replace(&mut self.earliest, NEVER)
    }
}

/// One shard's incoming packets, with a bucket for each step. The links' delays bound the number of
/// buckets.
pub(crate) struct ArrivalQueue {
    /// The step of the first bucket.
    first: Micros,
    buckets: VecDeque<Vec<Option<InFlight>>>,
    /// Emptied buckets, kept so that their memory can be reused.
    spare: Vec<Vec<Option<InFlight>>>,
    collected: Vec<InFlight>,
    order: Vec<u64>,
}

/// The number of low bits in a sorting key that hold the packet's index in its bucket.
const PLACE_BITS: u32 = 22;

impl ArrivalQueue {
    pub fn new(first: Micros) -> Self {
        let (spare, collected, order) = (Vec::new(), Vec::new(), Vec::new());
        Self { first, buckets: VecDeque::new(), spare, collected, order }
    }

    /// Moves the packets in `inbound` to their buckets. None of them is due before the step at
    /// `now`.
    pub fn collect(&mut self, now: Micros, inbound: &Inbound) {
        let skipped = ((now - self.first) / STEP) as usize;
        self.buckets.drain(..skipped.min(self.buckets.len()));
        self.first = now;
        std::mem::swap(&mut self.collected, &mut *inbound.0.lock().expect(UNPOISONED));
        for packet in self.collected.drain(..) {
            let bucket = ((packet.at - now + STEP - 1) / STEP) as usize;
            while self.buckets.len() <= bucket {
                self.buckets.push_back(Vec::new());
            }
            let bucket = &mut self.buckets[bucket];
            if bucket.capacity() == 0 {
                *bucket = self.spare.pop().unwrap_or_default();
            }
            bucket.push(Some(packet));
        }
    }

    /// Takes the packets of the current step, sorted by receiver, then by time, and then by sender.
    pub fn due(&mut self) -> impl Iterator<Item = InFlight> {
        const { assert!(STEP <= 1 << 10) };
        if self.buckets.is_empty() {
            self.buckets.push_back(Vec::new());
        }
        let bucket = &mut self.buckets[0];
        assert!(bucket.len() <= 1 << PLACE_BITS, "over 4 million packets in one step");
        self.order.clear();
        self.order.extend(bucket.iter().flatten().zip(0..).map(|(packet, place)| {
            let time = (packet.at - self.first + STEP - 1) as u64;
            (u64::from(packet.to) << 26 | time << 16 | u64::from(packet.from)) << PLACE_BITS | place
        }));
        self.order.sort_unstable();
        self.order.iter().filter_map(|key| bucket[*key as usize % (1 << PLACE_BITS)].take())
    }

    /// Ends the current step, and returns the next step in which a packet arrives.
    pub fn end_step(&mut self) -> Micros {
        if let Some(mut bucket) = self.buckets.pop_front() {
            bucket.clear();
            self.spare.extend((bucket.capacity() > 0).then_some(bucket));
        }
        self.first += STEP;
        let next = self.buckets.iter().position(|bucket| !bucket.is_empty());
        next.map_or(NEVER, |bucket| self.first + bucket as Micros * STEP)
    }
}
