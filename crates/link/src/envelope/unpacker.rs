//! The receiving half: it checks a datagram's head and number, and says what becomes of each frame.

use arrayvec::ArrayVec;
use bytes::Bytes;

use crate::cluster::Cluster;
use crate::cluster::auth::Authenticator;
use crate::cluster::epoch::ValidatorIndex;
use crate::envelope::halves::{BACK, FRONT, Halves};
use crate::envelope::line::Standing;
use crate::envelope::lines::Lines;
use crate::io::counters::Counter;
use crate::time::Time;
use crate::wire::datagram::{Enveloped, FIRST_TAGGED_TYPE, Head};
use crate::wire::message::{BOOK, Message, RECEIPT};
use crate::wire::packet::{KeyPrefix, Packet, UnhashedPacket};

/// So many senders' waits for memory may overlap.
const PREPARED_AT_ONCE: usize = 64;

/// A datagram whose head is authentic, and with it every message. Its shreds may have been altered.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub from: ValidatorIndex,
    sender: KeyPrefix,
    standing: Standing,
    time: u32,
    at: Time,
    /// It tells the datagram from those that were opened just before it.
    nth: u32,
}

impl Arrival {
    /// Whether it is certain not to be a recording.
    pub fn is_new(&self) -> bool {
        self.standing == Standing::Paired
    }

    /// Whether it has come before, or is too old to tell, or is of a process that has been replaced (W4).
    pub fn is_repeat(&self) -> bool {
        matches!(self.standing, Standing::Repeat | Standing::RepeatInDoubt)
    }
}

/// What becomes of a frame.
pub enum Taken<'a> {
    /// It is for the layers above.
    Packet(UnhashedPacket<'a>),
    /// It was the half that this whole shred lacked.
    Joined(Packet),
    /// That is the end of it.
    Counted(Counter),
}

/// What the core must hear of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// The peer is to be asked which process it is (W3).
    Doubt(ValidatorIndex),
    /// The latest receipt of a peer, as an encoded message, with the `time` of its datagram and when that came.
    Receipt { from: ValidatorIndex, message: Bytes, time: u32, at: Time },
}

pub struct Unpacker {
    lines: Lines,
    halves: Halves,
    /// Its owner drains these after each batch of datagrams, which bounds them.
    notices: Vec<Notice>,
    /// How many datagrams it has opened, and the latest of them that has had a message read beyond the budget.
    opened: u32,
    spared: Option<u32>,
}

impl Unpacker {
    pub fn new(lines: Lines) -> Self {
        Self { lines, halves: Halves::default(), notices: Vec::new(), opened: 0, spared: None }
    }

    /// Fetches what it will take to [open](Self::open) the `datagrams`. Each table is a wait for memory, and depends on the one
    /// before. So all the senders go through one table before any goes through the next.
    pub fn prepare(&self, auth: &Authenticator, cluster: &Cluster, datagrams: &[&[u8]]) {
        let mut latest = None;
        let claims = datagrams.iter().filter_map(|it| Head::claim_in(it));
        let mut claims = claims.filter(|&it| latest.replace(it) != Some(it)).peekable();
        while claims.peek().is_some() {
            let claims =
                ArrayVec::<_, PREPARED_AT_ONCE>::from_iter(claims.by_ref().take(PREPARED_AT_ONCE));
            let member = |&(sender, class)| Some((*cluster.senders(sender).first()?, class));
            let members =
                ArrayVec::<_, PREPARED_AT_ONCE>::from_iter(claims.iter().filter_map(member));
            for &(member, _) in &members {
                auth.prefetch(cluster, member);
                self.lines.prefetch(member);
            }
            members.iter().for_each(|&(member, class)| self.lines.prefetch_class(member, class));
        }
    }

    /// Checks the head of `datagram`, and notes its number; `None` if it is not authentic.
    #[inline]
    pub fn open(
        &mut self,
        auth: &Authenticator,
        cluster: &Cluster,
        now: Time,
        datagram: &impl Enveloped,
    ) -> Option<Arrival> {
        let (from, head) = (auth.open_head(cluster, now, datagram)?, datagram.head());
        let (own, len) = (self.lines.process, datagram.wire_len());
        let (standing, must_probe) = match head.from == 0 || from.is_guest() {
            true => (Standing::Unpaired, false),
            false => self.lines.with(from, |line| line.note(now, own, head, len)),
        };
        if must_probe {
            self.notices.push(Notice::Doubt(from));
        }
        self.opened = self.opened.wrapping_add(1);
        let (sender, time, nth) = (head.sender, head.time, self.opened);
        Some(Arrival { from, sender, standing, time, at: now, nth })
    }

    /// Takes one frame of a datagram that has been opened, from its type on.
    #[inline]
    pub fn take<'a>(&mut self, arrival: &Arrival, frame: &'a [u8]) -> Taken<'a> {
        match UnhashedPacket::parse(arrival.sender, frame) {
            Ok(UnhashedPacket::Message { .. }) => self.take_message(arrival, frame),
            // Even in a repeat, since the earlier copy's payloads may have been altered (W5).
            Ok(shred) => Taken::Packet(shred),
            Err(why) => Taken::Counted(why.into()),
        }
    }

    fn take_message<'a>(&mut self, arrival: &Arrival, bytes: &'a [u8]) -> Taken<'a> {
        let &Arrival { from, sender, standing, time, at, .. } = arrival;
        let packet = Taken::Packet(UnhashedPacket::Message { sender, bytes });
        // Of two hosts of one key, the term says whose bookings count, and not which answers a probe sooner (B9).
        // The nonce stops a recording (T4).
        let counts_in_a_repeat = bytes[0] == BOOK
            || standing == Standing::RepeatInDoubt && Message::may_answer_probe(bytes);
        Taken::Counted(match bytes[0] {
            _ if arrival.is_repeat() && !counts_in_a_repeat => Counter::PacketReplayed,
            FRONT | BACK => return self.take_half(arrival, bytes),
            FIRST_TAGGED_TYPE.. => Counter::PacketUnknownFrame,
            _ if !self.charge(arrival, bytes) => Counter::PacketTooMany,
            _ if !Message::fits_its_kind(bytes) => Counter::PacketMalformed,
            RECEIPT
                if standing == Standing::Paired
                    && self.lines.with(from, |line| line.note_receipt(time)) =>
            {
                let message = Bytes::copy_from_slice(bytes);
                self.notices.push(Notice::Receipt { from, message, time, at });
                Counter::PacketMessage
            }
            RECEIPT => Counter::PacketUnsolicited,
            _ => return packet,
        })
    }

    /// Charges a message to its sender, and returns whether it is to be read (W16). A flood of recordings must not keep a
    /// new process unknown, so each datagram that may be one has one probe or answer read in any case.
    fn charge(&mut self, arrival: &Arrival, bytes: &[u8]) -> bool {
        let (&Arrival { from, time, at, .. }, weight) = (arrival, Message::weight(bytes));
        if from.is_guest() {
            return self.lines.with_guest_budget(from, |it| it.admit(at, weight, time));
        }
        self.lines.with(from, |line| line.budget.admit(at, weight, arrival.is_new()))
            || (!arrival.is_new()
                && Message::may_introduce(bytes)
                && self.spared.replace(arrival.nth) != Some(arrival.nth))
    }

    fn take_half(&mut self, arrival: &Arrival, half: &[u8]) -> Taken<'static> {
        let whole = match self.halves.join(arrival.at, arrival.from, half) {
            Ok(Some(whole)) => whole,
            Ok(None) => return Taken::Counted(Counter::PacketHalf),
            Err(_) => return Taken::Counted(Counter::PacketMalformed),
        };
        match UnhashedPacket::parse(arrival.sender, &whole) {
            Ok(shred) => Taken::Joined(shred.finish()),
            Err(why) => Taken::Counted(why.into()),
        }
    }

    /// What has come up for the core since the last call.
    pub fn notices(&mut self) -> Vec<Notice> {
        std::mem::take(&mut self.notices)
    }
}
