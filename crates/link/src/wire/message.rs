//! Everything that travels besides shreds. A message that does not fit its path is split into parts.

use std::mem::take;
use std::net::SocketAddr;

use bytes::{Buf, BufMut};
use kestrel_shred::{BlockId, BlockRef, Header, Malformed, PublicKey, SetId, Slot};

use crate::wire::booking::{Book, Booked};
use crate::wire::feedback::Report;
use crate::wire::fields::{array, slot};
use crate::wire::introduction::Introduction;
use crate::wire::keeping::Keeping;
use crate::wire::lease::{Follow, Offer, Trace};
use crate::wire::moves::{address, address_bytes};
use crate::wire::nonce::{Nonce, ProcessId};
use crate::wire::packet::{Body, Route};
use crate::wire::part::Part;
use crate::wire::path_probe::{PathProbe, ProbeWay};
use crate::wire::receipt::Receipt;
use crate::wire::relay_map::{RelayMapId, RelayMapPart};
use crate::wire::shown::Shown;
use crate::wire::shred_bitmap::ShredBitmap;
use crate::wire::status::Status;
use crate::wire::stripes::{Grant, StripeSet, Wish};
use crate::wire::trust::{AskEpoch, Decided, EpochPart};
use crate::wire::vote::SealedVote;

/// The most headers in one [`Message::Headers`].
pub const HEADERS_PER_MESSAGE: usize = 11;

/// The most slots in one [`Request::Status`].
pub const PROOF_SLOTS_PER_MESSAGE: usize = 128;

/// No message is longer than this, but for a vote and a path's probe.
const MAX_SHORT_BYTES: usize = 2048;

/// A message between two validators.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    /// A coming leader, or a node that is finding its position, asks whether the receiver is there.
    Probe(Nonce, Probe),
    /// The answer to a probe: its challenge, a report if it asked for one, and which process answers.
    Alive(Nonce, u64, Option<Report>, Introduction),
    /// A part of a leader's relay map for one of its waves.
    RelayMap(RelayMapPart),
    /// What the sender lacks of the blocks under way. It goes to its partners, and as an echo to leaders.
    Status(Status),
    /// A probe that says which stripes the sender wants.
    Wish(Nonce, Wish),
    /// The answer.
    Grant(Nonce, Grant),
    /// In the epoch with this short digest, I have spare seats of these stripes and of no others.
    Seats(u64, StripeSet),
    /// A request.
    Request(Nonce, Request),
    /// I do not have that, or am too busy. Ask someone else.
    Nothing(Nonce),
    /// I have forgotten the blocks of that slot. It is only for the asker's operator, and `Nothing` follows.
    Forgotten(Nonce),
    /// Part of the answer to [`Request::Headers`]. They need no signatures: their hashes are known.
    Headers(Nonce, Vec<Header>),
    /// The answer to [`Request::Status`]: my latest connected block, and how I am set up.
    Tip(Nonce, Option<BlockRef>, Digests),
    /// A follower keeps its place at an upstream, and may ask for a feed.
    Follow(Nonce, Follow),
    /// The upstream's answer.
    Offer(Nonce, Offer),
    /// Beside an offer: the member with this key has moved to this address.
    Moved(Nonce, PublicKey, SocketAddr),
    /// A follower looks for a ring of feeds. The nonce is that of the first sender.
    Trace(Nonce, Trace),
    /// A follower asks an upstream that it trusts for its root and the names of its epochs.
    AskDecided(Nonce),
    /// The upstream's answer.
    Decided(Nonce, Decided),
    /// That follower asks for parts of one of those epochs.
    AskEpoch(Nonce, AskEpoch),
    /// One of the upstream's answers.
    EpochPart(Nonce, EpochPart),
    /// I cannot tell that the first nonce is fresh. Ask again by my clock, which now shows the second.
    Clock(Nonce, Nonce, ProcessId),
    /// What the sender has had from the receiver.
    Receipt(Receipt),
    /// A node that lags asks whether the receiver does too.
    AskLag(Nonce),
    /// The answer, in milliseconds. A node that lags also adds it to each `Alive` and `Grant`, with their nonce.
    Lag(Nonce, u16),
    /// Signed headers, to be compared or as part of a proof.
    Shown(Shown),
    /// Echo this, so that I know that datagrams of its length pass.
    PathProbe(Nonce, PathProbe),
    /// The answer.
    PathEcho(Nonce, PathProbe),
    /// A small message from the sender's client to the receiver's. Only the process that it names may deliver it.
    Vote(Nonce, ProcessId, SealedVote),
    /// A part of a message that does not fit its path.
    Part(Part),
    /// Book these slots of mine for one process.
    Book(Nonce, Book),
    /// The keeper's answer.
    Booked(Nonce, Booked),
    /// A question about what a keeper holds, with its challenge, or the answer.
    Keeping(u64, Keeping),
}

/// Short digests of what nodes must agree on. [`Cluster::digests`](crate::cluster::Cluster::digests) gives them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Digests {
    /// The digest of the validator file's settings.
    pub settings: u64,
    /// The first slot and the digest of the epoch that governs the tip's slot. It is sent only with a tip.
    pub epoch: Option<(Slot, u64)>,
}

/// What a probe asks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Probe {
    /// A number for the answer to repeat, which shows that the probe was received.
    pub challenge: u64,
    /// If this is set, the answer should have a report for the epoch that governs this slot.
    pub report_for: Option<Slot>,
}

/// In [`Request::Headers`], this stands for the last set of the peer's latest block in the slots that are asked about.
pub const ANY_SET: SetId = SetId([0; 32]);

/// What a request asks for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Some shreds of one set.
    Shreds {
        /// The set's slot.
        slot: Slot,
        /// The set.
        set: SetId,
        /// The shreds that the asker has.
        held: ShredBitmap,
        /// How many others it wants.
        count: u8,
    },
    /// A set's header and those before it, on into earlier blocks.
    Headers {
        /// The set's slot.
        slot: Slot,
        /// The set, or [`ANY_SET`].
        set: SetId,
        /// The oldest slot of interest.
        oldest: Slot,
    },
    /// One shred from the last set of a completed block of this slot, which gives the block's id.
    Tail(Slot),
    /// The same for any one of several places: this one plus each number in the bitmap.
    AnyTail(Slot, ShredBitmap),
    /// The peer's tip, and proofs of equivocation that the asker lacks.
    Status {
        /// Where `proofs` starts.
        from: Slot,
        /// The slots for which the asker has a proof, in order. A full list stops short.
        proofs: Vec<Slot>,
    },
    /// A relay map that a shred has named.
    RelayMap(Slot, RelayMapId),
}

const PROBE: u8 = 1;
const ALIVE: u8 = 2;
const RELAY_MAP: u8 = 3;
const ASK_SHREDS: u8 = 4;
const ASK_HEADERS: u8 = 5;
const ASK_TAIL: u8 = 6;
const ASK_ANY_TAIL: u8 = 70;
const ASK_STATUS: u8 = 7;
const NOTHING: u8 = 8;
const HEADERS: u8 = 9;
const TIP: u8 = 10;
const ASK_RELAY_MAP: u8 = 11;
const FORGOTTEN: u8 = 15;
const CLOCK: u8 = 13;
pub(super) const SHOWN: u8 = 14;
const PART: u8 = 16;
pub(crate) const RECEIPT: u8 = 17;
const ASK_LAG: u8 = 18;
const LAG: u8 = 19;
const FOLLOW: u8 = 20;
const OFFER: u8 = 21;
const ASK_DECIDED: u8 = 22;
const DECIDED: u8 = 23;
const ASK_EPOCH: u8 = 24;
const EPOCH_PART: u8 = 25;
const TRACE: u8 = 26;
const MOVED: u8 = 27;
const STATUS: u8 = 30;
const WISH: u8 = 35;
const GRANT: u8 = 36;
const SEATS: u8 = 38;
const PATH_PROBE: u8 = 40;
const PATH_ECHO: u8 = 41;
const VOTE: u8 = 50;
pub(crate) const BOOK: u8 = 60;
const BOOKED: u8 = 61;
const KEEPING: u8 = 62;

/// Every message starts with its type and one 64-bit word.
fn start(kind: u8, word: u64) -> Vec<u8> {
    [[kind].as_slice(), &word.to_le_bytes()].concat()
}

/// Between whom a packet may travel.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Flow {
    /// Waves, and everything that steers them.
    AmongMembers,
    /// From a member, or from a follower to its upstream.
    Request,
    /// The other way.
    Answer,
    /// Either way.
    Evidence,
    /// From an upstream to its follower.
    Feed,
}

/// When datagrams share a GSO batch. Only those of one kind do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Batching {
    /// Unless this machine is known to spoil batches.
    IfSound,
    /// Even then, since they are the probes that show it.
    OnTrial,
    /// Never, so that their loss says nothing of either end's batches.
    Never,
}

impl Body {
    /// Whether it is a [`Message::Vote`], or a part, which on an ordinary path is always that of a vote.
    pub fn is_vote(&self) -> bool {
        matches!(self, Self::Message(bytes) if matches!(bytes.first(), Some(&(VOTE | PART))))
    }

    /// Whether it is a [`Message::Book`] or its answer.
    pub(crate) fn is_booking(&self) -> bool {
        matches!(self, Self::Message(bytes) if matches!(bytes.first(), Some(&(BOOK | BOOKED))))
    }

    /// Whether it is a part of a message that has been split.
    pub(crate) fn is_part(&self) -> bool {
        matches!(self, Self::Message(bytes) if Message::is_part(bytes))
    }

    /// How a driver may join it with other datagrams of its length.
    pub fn batching(&self) -> Batching {
        let Self::Message(bytes) = self else { return Batching::IfSound };
        match bytes.first() {
            Some(&PATH_PROBE)
                if bytes.get(PathProbe::WAY_AT) == Some(&(ProbeWay::Batched as u8)) =>
            {
                Batching::OnTrial
            }
            Some(&(PATH_PROBE | PATH_ECHO)) => Batching::Never,
            _ => Batching::IfSound,
        }
    }

    pub fn flow(&self) -> Flow {
        match self {
            Self::Shred(Route::Tree(_) | Route::Head(_) | Route::Push, _) | Self::Bare(..) => {
                Flow::AmongMembers
            }
            Self::Shred(Route::Repair, _) => Flow::Answer,
            Self::Shred(Route::Evidence, _) => Flow::Evidence,
            Self::Shred(Route::Feed, _) => Flow::Feed,
            Self::Message(bytes) => Message::flow(bytes),
        }
    }
}

impl Message {
    /// The nonce that it repeats, if it is a reply.
    pub(crate) fn repeated_nonce(&mut self) -> Option<&mut Nonce> {
        match self {
            Self::Alive(nonce, ..)
            | Self::Grant(nonce, _)
            | Self::Lag(nonce, _)
            | Self::Booked(nonce, _)
            | Self::Nothing(nonce)
            | Self::Forgotten(nonce)
            | Self::Headers(nonce, ..)
            | Self::Offer(nonce, _)
            | Self::PathEcho(nonce, _)
            | Self::Decided(nonce, _)
            | Self::EpochPart(nonce, _)
            | Self::Tip(nonce, ..) => Some(nonce),
            _ => None,
        }
    }

    /// The message as the body of a packet.
    pub fn encode(&self) -> Body {
        let bytes = match self {
            Self::Probe(nonce, Probe { challenge, report_for }) => {
                let mut out = start(PROBE, nonce.0);
                out.put_u64_le(*challenge);
                out.put_bytes(0, Introduction::BYTES);
                report_for.iter().for_each(|slot| out.put_u64_le(slot.0));
                out
            }
            Self::Alive(nonce, challenge, report, introduction) => {
                let mut out = start(ALIVE, nonce.0);
                out.put_u64_le(*challenge);
                introduction.write_to(&mut out);
                report.iter().for_each(|report| report.write_to(&mut out));
                out
            }
            Self::Status(status) => {
                let mut out = vec![STATUS];
                status.write_to(&mut out);
                out
            }
            Self::Wish(nonce, wish) => {
                let mut out = start(WISH, nonce.0);
                wish.write_to(&mut out);
                out
            }
            Self::Grant(nonce, grant) => {
                let mut out = start(GRANT, nonce.0);
                grant.write_to(&mut out);
                out
            }
            Self::Seats(epoch, stripes) => {
                let mut out = start(SEATS, *epoch);
                out.put_u64_le(stripes.0);
                out
            }
            Self::Follow(nonce, follow) => {
                let mut out = start(FOLLOW, nonce.0);
                follow.write_to(&mut out);
                out
            }
            Self::Offer(nonce, offer) => {
                let mut out = start(OFFER, nonce.0);
                offer.write_to(&mut out);
                out
            }
            Self::Moved(nonce, key, address) => {
                [start(MOVED, nonce.0), key.0.into(), address_bytes(*address)].concat()
            }
            Self::Trace(nonce, trace) => {
                let mut out = start(TRACE, nonce.0);
                trace.write_to(&mut out);
                out
            }
            Self::AskDecided(nonce) => start(ASK_DECIDED, nonce.0),
            Self::Decided(nonce, decided) => {
                let mut out = start(DECIDED, nonce.0);
                decided.write_to(&mut out);
                out
            }
            Self::AskEpoch(nonce, ask) => {
                let mut out = start(ASK_EPOCH, nonce.0);
                ask.write_to(&mut out);
                out
            }
            Self::EpochPart(nonce, part) => {
                let mut out = start(EPOCH_PART, nonce.0);
                part.write_to(&mut out);
                out
            }
            Self::Clock(nonce, reading, process) => {
                let mut out = start(CLOCK, nonce.0);
                out.put_u64_le(reading.0);
                out.put_u64_le(process.0);
                out
            }
            Self::Receipt(receipt) => {
                let mut out = start(RECEIPT, receipt.word());
                receipt.write_to(&mut out);
                out
            }
            Self::AskLag(nonce) => [start(ASK_LAG, nonce.0), vec![0; 2]].concat(),
            Self::Lag(nonce, lag) => [start(LAG, nonce.0), lag.to_le_bytes().into()].concat(),
            Self::Shown(shown) => {
                let mut out = start(SHOWN, shown.word());
                shown.write_to(&mut out);
                out
            }
            Self::PathProbe(nonce, probe) => {
                let mut out = start(PATH_PROBE, nonce.0);
                probe.write_to(&mut out);
                out
            }
            Self::PathEcho(nonce, echo) => {
                let mut out = start(PATH_ECHO, nonce.0);
                echo.write_to(&mut out);
                out
            }
            Self::Vote(nonce, process, vote) => {
                let mut out = start(VOTE, nonce.0);
                out.put_u64_le(process.0);
                vote.write_to(&mut out);
                out
            }
            Self::Part(part) => {
                let mut out = start(PART, part.split.id);
                part.write_to(&mut out);
                out
            }
            Self::Book(nonce, book) => {
                let mut out = start(BOOK, nonce.0);
                book.write_to(&mut out);
                out
            }
            Self::Booked(nonce, booked) => {
                let mut out = start(BOOKED, nonce.0);
                booked.write_to(&mut out);
                out
            }
            Self::Keeping(challenge, keeping) => {
                let mut out = start(KEEPING, *challenge);
                keeping.write_to(&mut out);
                out
            }
            Self::Forgotten(nonce) => start(FORGOTTEN, nonce.0),
            Self::Nothing(nonce) => start(NOTHING, nonce.0),
            Self::Request(nonce, request) => request.encode(*nonce),
            Self::RelayMap(part) => {
                let mut out = start(RELAY_MAP, part.slot.0);
                part.write_to(&mut out);
                out
            }
            Self::Headers(nonce, headers) => {
                let headers = headers.iter().flat_map(Header::to_bytes);
                start(HEADERS, nonce.0).into_iter().chain(headers).collect()
            }
            Self::Tip(nonce, tip, digests) => {
                let mut out = start(TIP, nonce.0);
                out.put_u64_le(digests.settings);
                if let Some(tip) = tip {
                    out.put_u64_le(tip.slot.0);
                    out.put_slice(&tip.id.0);
                    let epoch = digests.epoch.iter().flat_map(|&(first, digest)| [first.0, digest]);
                    epoch.for_each(|word| out.put_u64_le(word));
                }
                out
            }
        };
        Body::Message(bytes.into())
    }

    /// Whether an encoded message is a [`Message::Part`].
    pub fn is_part(bytes: &[u8]) -> bool {
        bytes.starts_with(&[PART])
    }

    /// Whether an encoded message is within the greatest length of its kind. A longer one is neither kept nor read.
    pub(crate) fn fits_its_kind(bytes: &[u8]) -> bool {
        match bytes.first() {
            Some(&RELAY_MAP) => bytes.len() <= RelayMapPart::MAX_MESSAGE_BYTES,
            // The split, and the datagram, bound these.
            Some(&(VOTE | PATH_PROBE | PATH_ECHO)) => true,
            _ => bytes.len() <= MAX_SHORT_BYTES || Self::is_unknown(bytes),
        }
    }

    /// As how many short messages an encoded one is charged (W16). Each entry of a list of places costs a search, and a status
    /// is held against every set that its sender is pushed.
    pub(crate) fn weight(bytes: &[u8]) -> usize {
        match bytes {
            [STATUS, ..] => 10,
            [SHOWN, word @ ..] if Shown::lists_places(word) => 1 + bytes.len() / 32,
            _ => 1 + bytes.len() / 512,
        }
    }

    /// Whether an encoded message is of a type by which two processes come to know each other.
    pub(crate) fn may_introduce(bytes: &[u8]) -> bool {
        matches!(bytes.first(), Some(&(PROBE | ALIVE | CLOCK)))
    }

    /// Whether an encoded message is of a type that a probe can draw.
    pub(crate) fn may_answer_probe(bytes: &[u8]) -> bool {
        matches!(bytes.first(), Some(&(ALIVE | CLOCK)))
    }

    /// Whether an encoded message is of a type that this release does not have (W12).
    pub(crate) fn is_unknown(bytes: &[u8]) -> bool {
        let is_known = |kind: u8| {
            matches!(kind, PROBE..=ASK_RELAY_MAP | CLOCK..=MOVED | STATUS)
                || matches!(
                    kind,
                    WISH | GRANT
                        | SEATS
                        | PATH_PROBE
                        | PATH_ECHO
                        | VOTE
                        | BOOK
                        | BOOKED
                        | KEEPING
                        | ASK_ANY_TAIL
                )
        };
        bytes.first().is_some_and(|&kind| !is_known(kind))
    }

    /// The slot of an encoded message that is a part of a relay map.
    pub fn relay_map_slot(bytes: &[u8]) -> Option<Slot> {
        slot(&mut bytes.strip_prefix(&[RELAY_MAP])?)
    }

    /// The nonce of an encoded probe, request, vote or `Follow`.
    pub(crate) fn asking_nonce(bytes: &[u8]) -> Option<Nonce> {
        let (&kind, mut rest) = bytes.split_first()?;
        let asks = matches!(kind, PROBE | ASK_LAG | WISH | BOOK | ASK_RELAY_MAP | VOTE)
            || (Self::flow(bytes) == Flow::Request && kind != TRACE);
        rest.try_get_u64_le().ok().filter(|_| asks).map(Nonce)
    }

    /// A copy of an encoded message that has an [`asking_nonce`](Self::asking_nonce), with `nonce` in its place.
    /// A vote also names the receiver's `process`.
    pub(crate) fn with_nonce(bytes: &[u8], nonce: Nonce, process: ProcessId) -> Body {
        let mut out = start(bytes[0], nonce.0);
        if bytes[0] == VOTE {
            out.put_u64_le(process.0);
        }
        out.put_slice(&bytes[out.len()..]);
        Body::Message(out.into())
    }

    /// Between whom an encoded message may travel.
    fn flow(bytes: &[u8]) -> Flow {
        match bytes.first().copied() {
            Some(
                ASK_SHREDS | ASK_HEADERS | ASK_TAIL | ASK_ANY_TAIL | ASK_STATUS | FOLLOW
                | ASK_DECIDED | ASK_EPOCH | TRACE,
            ) => Flow::Request,
            Some(NOTHING | FORGOTTEN | HEADERS | TIP | OFFER | DECIDED | EPOCH_PART | CLOCK) => {
                Flow::Answer
            }
            Some(SHOWN) => Flow::Evidence,
            Some(PATH_PROBE) => Flow::Request,
            Some(PATH_ECHO | MOVED) => Flow::Answer,
            _ => Flow::AmongMembers,
        }
    }

    /// Reads a message, which must take up all of `bytes`.
    pub fn parse(mut bytes: &[u8]) -> Result<Self, Malformed> {
        Self::fits_its_kind(bytes).then_some(()).ok_or(Malformed)?;
        Self::read(&mut bytes).filter(|_| bytes.is_empty()).ok_or(Malformed)
    }

    fn read(rest: &mut &[u8]) -> Option<Self> {
        let (kind, word) = (rest.try_get_u8().ok()?, rest.try_get_u64_le().ok()?);
        let nonce = Nonce(word);
        Some(match kind {
            PROBE => {
                let challenge = rest.try_get_u64_le().ok()?;
                array(rest).filter(|padding| *padding == [0; Introduction::BYTES])?;
                let report_for = if rest.is_empty() { None } else { Some(slot(rest)?) };
                Self::Probe(nonce, Probe { challenge, report_for })
            }
            ALIVE => {
                let challenge = rest.try_get_u64_le().ok()?;
                let introduction = Introduction::read(rest)?;
                let report = if rest.is_empty() { None } else { Some(Report::read(take(rest))?) };
                Self::Alive(nonce, challenge, report, introduction)
            }
            STATUS => Self::Status(Status::read(Slot(word), rest)?),
            RECEIPT => Self::Receipt(Receipt::read(word, rest)?),
            ASK_LAG => array(rest).filter(|it| *it == [0; 2]).map(|_| Self::AskLag(nonce))?,
            LAG => Self::Lag(nonce, rest.try_get_u16_le().ok()?),
            SHOWN => Self::Shown(Shown::read(word, take(rest))?),
            FORGOTTEN => Self::Forgotten(nonce),
            NOTHING => Self::Nothing(nonce),
            CLOCK => Self::Clock(
                nonce,
                Nonce(rest.try_get_u64_le().ok()?),
                ProcessId(rest.try_get_u64_le().ok()?),
            ),
            WISH => Self::Wish(nonce, Wish::read(rest)?),
            GRANT => Self::Grant(nonce, Grant::read(take(rest))?),
            SEATS => Self::Seats(word, StripeSet(rest.try_get_u64_le().ok()?)),
            PART => Self::Part(Part::read(word, rest)?),
            BOOK => Self::Book(nonce, Book::read(rest)?),
            BOOKED => Self::Booked(nonce, Booked::read(rest)?),
            KEEPING => Self::Keeping(word, Keeping::read(rest)?),
            FOLLOW => Self::Follow(nonce, Follow::read(rest)?),
            OFFER => Self::Offer(nonce, Offer::read(rest)?),
            MOVED => Self::Moved(nonce, PublicKey(array(rest)?), address(rest)?),
            TRACE => Self::Trace(nonce, Trace::read(rest)?),
            ASK_DECIDED => Self::AskDecided(nonce),
            DECIDED => Self::Decided(nonce, Decided::read(rest)?),
            ASK_EPOCH => Self::AskEpoch(nonce, AskEpoch::read(rest)?),
            EPOCH_PART => Self::EpochPart(nonce, EpochPart::read(rest)?),
            RELAY_MAP => Self::RelayMap(RelayMapPart::read(Slot(word), take(rest))?),
            PATH_PROBE => Self::PathProbe(nonce, PathProbe::read(take(rest))?),
            PATH_ECHO => Self::PathEcho(nonce, PathProbe::read(take(rest))?),
            VOTE => Self::Vote(
                nonce,
                ProcessId(rest.try_get_u64_le().ok()?),
                SealedVote::read(take(rest))?,
            ),
            HEADERS => {
                let headers = list(rest, HEADERS_PER_MESSAGE)?.iter().map(Header::from_bytes);
                Self::Headers(nonce, headers.collect::<Result<_, _>>().ok()?)
            }
            TIP => {
                let settings = rest.try_get_u64_le().ok()?;
                let tip = match rest {
                    [] => None,
                    _ => Some(BlockRef { slot: slot(rest)?, id: BlockId(array(rest)?) }),
                };
                let epoch = match rest {
                    [] => None,
                    _ => Some((slot(rest)?, rest.try_get_u64_le().ok()?)),
                };
                Self::Tip(nonce, tip, Digests { settings, epoch })
            }
            _ => Self::Request(nonce, Request::read(kind, rest)?),
        })
    }
}

impl Request {
    fn encode(&self, nonce: Nonce) -> Vec<u8> {
        let (kind, slot) = match *self {
            Self::Shreds { slot, .. } => (ASK_SHREDS, slot),
            Self::Headers { slot, .. } => (ASK_HEADERS, slot),
            Self::Tail(slot) => (ASK_TAIL, slot),
            Self::AnyTail(first, _) => (ASK_ANY_TAIL, first),
            Self::Status { from, .. } => (ASK_STATUS, from),
            Self::RelayMap(slot, _) => (ASK_RELAY_MAP, slot),
        };
        let mut out = start(kind, nonce.0);
        out.put_u64_le(slot.0);
        match self {
            Self::Shreds { set, held, count, .. } => {
                out.put_slice(&set.0);
                out.put_slice(&held.0);
                out.put_u8(*count);
            }
            Self::Headers { set, oldest, .. } => {
                out.put_slice(&set.0);
                out.put_u64_le(oldest.0);
            }
            Self::Tail(_) => {}
            Self::AnyTail(_, offsets) => out.put_slice(&offsets.0),
            Self::RelayMap(_, number) => out.put_u8(number.get() as u8),
            Self::Status { proofs, .. } => proofs.iter().for_each(|slot| out.put_u64_le(slot.0)),
        }
        out
    }

    fn read(kind: u8, rest: &mut &[u8]) -> Option<Self> {
        let first = slot(rest)?;
        Some(match kind {
            ASK_SHREDS => Self::Shreds {
                slot: first,
                set: SetId(array(rest)?),
                held: ShredBitmap(array(rest)?),
                count: rest.try_get_u8().ok()?,
            },
            ASK_HEADERS => {
                Self::Headers { slot: first, set: SetId(array(rest)?), oldest: slot(rest)? }
            }
            ASK_TAIL => Self::Tail(first),
            ASK_ANY_TAIL => Self::AnyTail(first, ShredBitmap(array(rest)?)),
            ASK_RELAY_MAP => Self::RelayMap(first, RelayMapId::new(rest.try_get_u8().ok()?)?),
            ASK_STATUS => {
                let slots = list(rest, PROOF_SLOTS_PER_MESSAGE)?.iter();
                let proofs = slots.map(|&slot| Slot(u64::from_le_bytes(slot))).collect();
                Self::Status { from: first, proofs }
            }
            _ => return None,
        })
    }
}

/// As many whole items as there are, unless that is more than `most`.
fn list<'a, const N: usize>(rest: &mut &'a [u8], most: usize) -> Option<&'a [[u8; N]]> {
    let items;
    (items, *rest) = rest.as_chunks();
    (items.len() <= most).then_some(items)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upstream_may_tell_its_follower_that_it_has_forgotten() {
        assert!(Message::Forgotten(Nonce(1)).encode().flow() == Flow::Answer);
    }
}
