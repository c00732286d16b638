//! Packets in flight between the shards of a simulation.
//!
//! A shard collects what it sends in an [`Outbox`], and posts it when its step is over. The
//! receiving shard files it in a [`ArrivalQueue`] under the step in which it arrives. The order in which
//! a node gets its packets depends on their times and senders alone, and never on which thread ran
//! first or on how the nodes were dealt out.

use std::collections::VecDeque;
use std::sync::Mutex;

use kestrel_adversary::Datagram;
use kestrel_scenario::time::{Micros, NEVER};

use crate::context::STEP;

const UNPOISONED: &str = "nothing panics while it holds a mailbox";

/// A datagram on its way. Node numbers fit 16 bits, and it matters that this is small.
pub(crate) struct InFlight {
    pub at: Micros,
    pub from: u16,
    pub to: u16,
    pub len: u16,
    pub datagram: Datagram,
}

/// One shard's letters, as they were posted. It is emptied at every step.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Inbound(Mutex<Vec<InFlight>>);

/// What one shard sends during a step.
pub(crate) struct Outbox {
    /// By the receiver's shard.
    packets: Vec<Vec<InFlight>>,
    earliest: Micros,
    /// By node: the bytes that this shard has ever sent to it, lost ones too.
    pub bytes_addressed: Vec<u64>,
}

impl Outbox {
    pub fn new(shards: usize, nodes: usize) -> Self {
        let packets = (0..shards).map(|_| Vec::new()).collect();
        Self { packets, earliest: NEVER, bytes_addressed: vec![0; nodes] }
    }

    pub fn push(&mut self, packet: InFlight) {
        self.earliest = self.earliest.min(packet.at);
        let shard = u32::from(packet.to) % self.packets.len() as u32;
        self.packets[shard as usize].push(packet);
    }

    /// Hands everything over, and says when the first of it arrives.
    pub fn post(&mut self, inbounds: &[Inbound]) -> Micros {
        for (packets, inbound) in self.packets.iter_mut().zip(inbounds) {
            if !packets.is_empty() {
                inbound.0.lock().expect(UNPOISONED).append(packets);
            }
        }
        std::mem::replace(&mut self.earliest, NEVER)
    }
}

/// One shard's letters by the step in which they arrive. The links' delays bound its size.
pub(crate) struct ArrivalQueue {
    /// The step of the first page.
    first: Micros,
    buckets: VecDeque<Vec<Option<InFlight>>>,
    /// Emptied pages, kept for their memory.
    spare: Vec<Vec<Option<InFlight>>>,
    collected: Vec<InFlight>,
    order: Vec<u64>,
}

/// The low bits of a sorting key, which hold the letter's place on its page.
const PLACE_BITS: u32 = 22;

impl ArrivalQueue {
    pub fn new(first: Micros) -> Self {
        let (spare, collected, order) = (Vec::new(), Vec::new(), Vec::new());
        Self { first, buckets: VecDeque::new(), spare, collected, order }
    }

    /// Files what has been posted, none of which arrived before the step at `now`.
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

    /// Takes the letters of the current step: by receiver, then by time, then by sender.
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

    /// Closes the current step, and says which is the next with any letter.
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
