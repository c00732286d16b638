//! A peer's request that memory cannot answer, and how to answer it from whatever holds the blocks (T4).

use std::ops::RangeInclusive;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::cluster::guests::Precedence;
use kestrel_link::io::compute::Compute;
use kestrel_link::wire::message::{HEADERS_PER_MESSAGE, Message};
use kestrel_link::wire::nonce::Nonce;
use kestrel_link::wire::packet::{Body, Route};
use kestrel_link::wire::shred_bitmap::ShredBitmap;
use kestrel_shred::{BlockId, Lanes, Set, SetId, SignedHeader, Slot};

use crate::serve::rates::Rates;

/// The most headers in the answer to one request: enough for the largest block.
pub(crate) const HEADERS_PER_ANSWER: usize = 24 * HEADERS_PER_MESSAGE;

/// Where a node keeps its blocks. Whatever is damaged or unreadable counts as absent (D3).
pub trait BlockSource {
    fn set(&mut self, slot: Slot, id: SetId) -> Option<Set>;

    /// A set's header. This is called for hundreds of sets in a row, so it should not read data.
    fn header(&mut self, slot: Slot, id: SetId) -> Option<SignedHeader>;

    /// The completed blocks of a slot.
    fn blocks(&mut self, slot: Slot) -> Vec<BlockId>;

    /// Whether the slot's blocks were deleted on purpose, and will never be back (D11).
    fn has_forgotten(&mut self, _slot: Slot) -> bool {
        false
    }
}

/// Leave to make one read for a peer. Their number is bounded, so each must go back to the
/// [`Server`](super::Server).
#[derive(Debug)]
#[must_use]
pub struct Ticket {
    pub peer: ValidatorIndex,
    pub precedence: Precedence,
    /// How many slots may be read from, beyond the first.
    pub(super) extra_reads: usize,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Wanted {
    Shreds { set: SetId, held: ShredBitmap, count: u8 },
    Headers { set: SetId, oldest: Slot },
    Stretch { lanes: Lanes, oldest: Slot },
    Tail,
}

/// A request that the budgets have allowed. [Answer](Self::answer) it off the packet path, in any order, and give
/// the reply to [`Server::send_reply`](super::Server::send_reply).
#[derive(Debug)]
#[must_use]
pub struct Asked {
    pub ticket: Ticket,
    /// The slot whose blocks are read first.
    pub slot: Slot,
    pub(super) nonce: Nonce,
    pub(super) wanted: Wanted,
    pub(super) rates: Rates,
}

#[derive(Debug)]
#[must_use]
pub struct Reply {
    pub(super) ticket: Ticket,
    pub(super) bodies: Vec<Body>,
    /// How many shreds were asked for, if the request was [put off](Asked::put_off).
    pub(super) put_off: Option<u8>,
    pub(super) rates: Rates,
}

impl Asked {
    /// The set whose shreds are asked for, if any are. The answer reads nothing else.
    pub fn set(&self) -> Option<SetId> {
        let Wanted::Shreds { set, .. } = self.wanted else { return None };
        Some(set)
    }

    /// That set, and how many of its shreds the peer has.
    pub(crate) fn progress(&self) -> Option<(SetId, usize)> {
        let Wanted::Shreds { set, held, .. } = self.wanted else { return None };
        Some((set, held.count()))
    }

    /// The set at which the answer begins, unless the peer asks for the tail of whatever block the slot has.
    pub fn named_set(&self) -> Option<SetId> {
        match self.wanted {
            Wanted::Shreds { set, .. } | Wanted::Headers { set, .. } => Some(set),
            Wanted::Stretch { .. } | Wanted::Tail => None,
        }
    }

    /// The latest of the slots whose headers are asked for, if any are. They are at most 64.
    pub fn header_slots(&self) -> Option<RangeInclusive<Slot>> {
        let Wanted::Headers { oldest, .. } = self.wanted else { return None };
        Some(Slot(self.slot.0.saturating_sub(63)).max(oldest.min(self.slot))..=self.slot)
    }

    /// Whether the peer only guesses that it needs the answer, which is then not worth a call to an archive.
    pub fn is_guess(&self) -> bool {
        matches!(self.wanted, Wanted::Stretch { .. })
    }

    /// Whether the peer asks only which block of this one slot is whole here.
    pub(crate) fn is_guess_of_one_slot(&self) -> bool {
        matches!(self.wanted, Wanted::Stretch { oldest, .. } if oldest == self.slot)
    }

    /// Reads and codes at most one set, or reads the headers of at most 64 slots.
    pub fn answer(self, source: &mut (impl BlockSource + ?Sized), compute: &dyn Compute) -> Reply {
        let (slot, nonce, slots) = (self.slot, self.nonce, 1 + self.ticket.extra_reads);
        let bodies = match self.wanted {
            Wanted::Shreds { set, held, count } => {
                shreds(source.set(slot, set), compute, held, count)
            }
            Wanted::Tail => {
                let last = source.blocks(slot).first().and_then(|&id| source.set(slot, id.into()));
                shreds(last, compute, ShredBitmap::default(), 1)
            }
            Wanted::Headers { set, oldest } => headers(source, nonce, (slot, set), oldest, slots),
            Wanted::Stretch { lanes, oldest } => {
                let places = std::iter::successors(Some(slot), |&it| lanes.earlier(it, 1));
                let mut places = places.take_while(|&it| it >= oldest).take(slots).enumerate();
                let latest =
                    places.find_map(|(empty, it)| Some((empty, it, source.blocks(it).pop()?)));
                latest.map_or_else(Vec::new, |(empty, place, block)| {
                    headers(source, nonce, (place, block.into()), oldest, slots - empty)
                })
            }
        };
        if bodies.is_empty() && source.has_forgotten(slot) {
            let answers = [Message::Forgotten(nonce), Message::Nothing(nonce)];
            return self.reply(answers.iter().map(Message::encode).collect(), None);
        }
        self.reply(bodies, None)
    }

    /// Refuses, since the source is busy. Shreds that were asked for are then not charged to the budgets.
    pub fn put_off(self) -> Reply {
        let count = if let Wanted::Shreds { count, .. } = self.wanted { Some(count) } else { None };
        self.reply(Vec::new(), count)
    }

    fn reply(self, mut bodies: Vec<Body>, put_off: Option<u8>) -> Reply {
        if bodies.is_empty() {
            bodies.push(Message::Nothing(self.nonce).encode());
        }
        Reply { ticket: self.ticket, bodies, put_off, rates: self.rates }
    }
}

fn shreds(set: Option<Set>, compute: &dyn Compute, held: ShredBitmap, count: u8) -> Vec<Body> {
    // Coding checks the data against the signed Merkle root, so damage is never served (D3).
    let Some(coded) = set.and_then(|set| compute.encode(&set).ok()) else { return Vec::new() };
    let lacking = coded.header().shape.indices().filter(|&index| !held.contains(index));
    // A shared shred costs no copy, but keeps its whole set in memory while it waits to be sent.
    let is_shared = 2 * usize::from(count) >= coded.header().shape.data();
    let shred = |index| if is_shared { coded.shared_shred(index) } else { coded.shred(index) };
    let body = |index| Body::Shred(Route::Repair, shred(index).into());
    lacking.take(count.into()).map(body).collect()
}

/// The headers from `set` backwards, out of at most `slots` slots.
fn headers(
    source: &mut (impl BlockSource + ?Sized),
    nonce: Nonce,
    (slot, set): (Slot, SetId),
    oldest: Slot,
    mut slots: usize,
) -> Vec<Body> {
    let chain = std::iter::successors(source.header(slot, set), move |header| {
        let (slot, set) = header.predecessor().filter(|&(slot, _)| slot >= oldest)?;
        slots -= usize::from(slot != header.slot);
        if slots == 0 { None } else { source.header(slot, set) }
    });
    let headers = Vec::from_iter(chain.take(HEADERS_PER_ANSWER).map(|header| *header));
    let parts = headers.chunks(HEADERS_PER_MESSAGE);
    parts.map(|part| Message::Headers(nonce, part.into()).encode()).collect()
}
