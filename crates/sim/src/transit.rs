//! Packets in flight between the shards of a simulation.
//!
//! A shard collects what it sends in an [`Outbox`], and posts it when its step is over. The
//! receiving shard files it in a [`Calendar`] under the step in which it arrives. The order in which
//! a node gets its packets depends on their times and senders alone, and never on which thread ran
//! first or on how the nodes were dealt out.

use std::collections::VecDeque;
use std::sync::Mutex;

use kestrel_adversary::Datagram;
use kestrel_scenario::time::{Micros, NEVER};

use crate::context::STEP;

const UNPOISONED: &str = "nothing panics while it holds a mailbox";

/// A datagram on its way. Node numbers fit 16 bits, and it matters that this is small.
pub(crate) struct Letter {
    pub at: Micros,
    pub from: u16,
    pub to: u16,
    pub len: u16,
    pub datagram: Datagram,
}

/// One shard's letters, as they were posted. It is emptied at every step.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Mailbox(Mutex<Vec<Letter>>);

/// What one shard sends during a step.
pub(crate) struct Outbox {
    /// By the receiver's shard.
    letters: Vec<Vec<Letter>>,
    earliest: Micros,
    /// By node: the bytes that this shard has ever sent to it, lost ones too.
    pub bytes_addressed: Vec<u64>,
}

impl Outbox {
    pub fn new(shards: usize, nodes: usize) -> Self {
        let letters = (0..shards).map(|_| Vec::new()).collect();
        Self { letters, earliest: NEVER, bytes_addressed: vec![0; nodes] }
    }

    pub fn push(&mut self, letter: Letter) {
        self.earliest = self.earliest.min(letter.at);
        let shard = u32::from(letter.to) % self.letters.len() as u32;
        self.letters[shard as usize].push(letter);
    }

    /// Hands everything over, and says when the first of it arrives.
    pub fn post(&mut self, mailboxes: &[Mailbox]) -> Micros {
        for (letters, mailbox) in self.letters.iter_mut().zip(mailboxes) {
            if !letters.is_empty() {
                mailbox.0.lock().expect(UNPOISONED).append(letters);
            }
        }
        std::mem::replace(&mut self.earliest, NEVER)
    }
}

/// One shard's letters by the step in which they arrive. The links' delays bound its size.
pub(crate) struct Calendar {
    /// The step of the first page.
    first: Micros,
    pages: VecDeque<Vec<Option<Letter>>>,
    /// Emptied pages, kept for their memory.
    spare: Vec<Vec<Option<Letter>>>,
    collected: Vec<Letter>,
    order: Vec<u64>,
}

/// The low bits of a sorting key, which hold the letter's place on its page.
const PLACE_BITS: u32 = 22;

impl Calendar {
    pub fn new(first: Micros) -> Self {
        let (spare, collected, order) = (Vec::new(), Vec::new(), Vec::new());
        Self { first, pages: VecDeque::new(), spare, collected, order }
    }

    /// Files what has been posted, none of which arrived before the step at `now`.
    pub fn collect(&mut self, now: Micros, mailbox: &Mailbox) {
        let skipped = ((now - self.first) / STEP) as usize;
        self.pages.drain(..skipped.min(self.pages.len()));
        self.first = now;
        std::mem::swap(&mut self.collected, &mut *mailbox.0.lock().expect(UNPOISONED));
        for letter in self.collected.drain(..) {
            let page = ((letter.at - now + STEP - 1) / STEP) as usize;
            while self.pages.len() <= page {
                self.pages.push_back(Vec::new());
            }
            let page = &mut self.pages[page];
            if page.capacity() == 0 {
                *page = self.spare.pop().unwrap_or_default();
            }
            page.push(Some(letter));
        }
    }

    /// Takes the letters of the current step: by receiver, then by time, then by sender.
    pub fn due(&mut self) -> impl Iterator<Item = Letter> {
        const { assert!(STEP <= 1 << 10) };
        if self.pages.is_empty() {
            self.pages.push_back(Vec::new());
        }
        let page = &mut self.pages[0];
        assert!(page.len() <= 1 << PLACE_BITS, "over 4 million packets in one step");
        self.order.clear();
        self.order.extend(page.iter().flatten().zip(0..).map(|(letter, place)| {
            let time = (letter.at - self.first + STEP - 1) as u64;
            (u64::from(letter.to) << 26 | time << 16 | u64::from(letter.from)) << PLACE_BITS | place
        }));
        self.order.sort_unstable();
        self.order.iter().filter_map(|key| page[*key as usize % (1 << PLACE_BITS)].take())
    }

    /// Closes the current step, and says which is the next with any letter.
    pub fn turn_page(&mut self) -> Micros {
        if let Some(mut page) = self.pages.pop_front() {
            page.clear();
            self.spare.extend((page.capacity() > 0).then_some(page));
        }
        self.first += STEP;
        let next = self.pages.iter().position(|page| !page.is_empty());
        next.map_or(NEVER, |page| self.first + page as Micros * STEP)
    }
}
