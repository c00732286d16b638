//! One peer: which of its processes is the live one, the numbers each way, and what they have shown (W3 to W6).

use std::time::Duration;

use kestrel_shred::prefetch;

use crate::envelope::budget::Budget;
use crate::envelope::window::Window;
use crate::time::{Time, ms};
use crate::wire::class::{Class, Width};
use crate::wire::datagram::Head;
use crate::wire::introduction::Introduction;
use crate::wire::peer_clocks::LONGEST_ROUND_TRIP;

/// A peer is asked which process it is at most this often.
const PROBE_SPACING: Duration = ms(250);

/// What the paired datagrams of one peer have shown, without the repeats. The sums only grow, whatever restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// How many datagrams the peer has numbered, as far as the highest number of each class shows.
    pub numbers: u64,
    /// How many of them have been handled, and their bytes.
    pub handled: u64,
    pub bytes: u64,
    /// When the latest was handled, and the `time` in its head.
    pub heard_at: Time,
    pub latest_time: u32,
    /// The least that this node's clock was ahead of a datagram's `time`, in wrapping microseconds, since
    /// [`Lines::take_counts`](super::Lines::take_counts) was last called. It includes the difference of the two clocks.
    pub least_lag: Option<u32>,
    /// How often the peer's numbers and its clock have begun anew.
    pub restarts: u32,
}

impl Counts {
    #[inline]
    fn note(&mut self, now: Time, head: &Head, rise: u64, len: usize) {
        self.handled += 1;
        // The first datagram to come may have overtaken others, whose numbers no rise has counted.
        self.numbers = self.handled.max(self.numbers + rise);
        self.bytes += len as u64;
        (self.heard_at, self.latest_time) = (now, head.time);
        let lag = Head::time_of(now).wrapping_sub(head.time);
        self.least_lag = self.least_lag.filter(|&least| is_before(least, lag)).or(Some(lag));
    }
}

fn is_before(one: u32, other: u32) -> bool {
    (one.wrapping_sub(other) as i32) < 0
}

/// What an authentic datagram is to its receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    /// It is new, and between the two live processes.
    Paired,
    /// Its frames are used, and it moves no measurement.
    Unpaired,
    /// It has come before, or is too old to tell, or is of a process that has been replaced.
    Repeat,
    /// The same, while the peer is being asked which process it is. Its answer may look like a repeat.
    RepeatInDoubt,
}

/// The numbers of one class.
#[derive(Clone, Default)]
struct Stream {
    next: u64,
    window: Window,
}

#[derive(Default)]
pub(super) struct Line {
    /// The short id of the first process that was heard, until another answers a challenge. It is 0 if there is none.
    pub(super) process: u32,
    /// The width in `introduction`.
    pub(super) width: Width,
    /// When a datagram of `process` last came that was no repeat.
    fresh_at: Time,
    pub(super) counts: Counts,
    /// How many datagrams this node has numbered for the peer. It wraps.
    pub(super) own_numbers: u32,
    first_class: Stream,
    messages: Stream,
    /// The classes from 1 on, up to the highest that has been used.
    other_classes: Vec<Stream>,
    /// The number at which a class begins.
    first_number: u64,
    /// The processes before `process`, the latest first.
    former: [u32; 4],
    /// What the answer to the latest challenge said, and when that challenge was sent.
    pub(super) introduction: Introduction,
    answered_for: Time,
    probed_at: Time,
    /// The width that this process has last told it.
    pub(super) told_width: Width,
    /// Whether its next messages are to draw a probe.
    pub(super) is_misaddressed: bool,
    receipt_time: Option<u32>,
    pub(super) budget: Budget,
}

impl Line {
    pub(super) fn numbering_from(first_number: u64) -> Self {
        let unused = Stream { next: first_number, ..Stream::default() };
        Self { first_number, first_class: unused.clone(), messages: unused, ..Self::default() }
    }

    #[inline]
    fn stream(&mut self, class: Class) -> &mut Stream {
        match class {
            Class::FIRST => &mut self.first_class,
            Class::MESSAGES => &mut self.messages,
            _ => {
                let (len, unused) =
                    (class.get().into(), Stream { next: self.first_number, ..Stream::default() });
                self.other_classes.resize(self.other_classes.len().max(len), unused);
                &mut self.other_classes[len - 1]
            }
        }
    }

    #[inline]
    pub(super) fn prefetch(&self, class: Class) {
        let other = usize::from(class.get()).checked_sub(1);
        other.and_then(|it| self.other_classes.get(it)).into_iter().for_each(prefetch);
    }

    fn streams(&mut self) -> impl Iterator<Item = &mut Stream> {
        [&mut self.first_class, &mut self.messages].into_iter().chain(&mut self.other_classes)
    }

    /// The number for the next datagram of `class` to this peer.
    #[inline]
    pub(super) fn take_number(&mut self, class: Class) -> u64 {
        self.own_numbers = self.own_numbers.wrapping_add(1);
        let stream = self.stream(class);
        stream.next += 1;
        stream.next - 1
    }

    /// The `to` of the next datagrams.
    pub(super) fn addressee(&mut self, has_messages: bool) -> u32 {
        match has_messages && std::mem::take(&mut self.is_misaddressed) {
            true => self.process.wrapping_add(1).max(1),
            false => self.process,
        }
    }

    /// No number from this one on has been used.
    pub(super) fn numbers_end(&mut self) -> u64 {
        self.streams().map(|it| it.next).fold(0, u64::max)
    }

    /// Notes an authentic, numbered datagram of `len` bytes that has reached the process `own`. Also returns whether
    /// the peer is to be probed.
    #[inline]
    pub(super) fn note(
        &mut self,
        now: Time,
        own: u32,
        head: &Head,
        len: usize,
    ) -> (Standing, bool) {
        if self.process == 0 {
            self.process = head.from;
        }
        if head.from != self.process {
            let (must_probe, is_former) =
                (self.probe_if_due(now), self.former.contains(&head.from));
            return (if is_former { self.repeat(now) } else { Standing::Unpaired }, must_probe);
        }
        let Some(rise) = self.stream(head.class).window.note(head.number) else {
            // A process that was restored from a snapshot uses its numbers again. Only then is it still answering
            // challenges while nothing but repeats come of it.
            if self.answered_for > self.fresh_at {
                self.count_anew(now);
                return self.note(now, own, head, len);
            }
            let must_probe = now >= self.fresh_at + PROBE_SPACING && self.probe_if_due(now);
            return (self.repeat(now), must_probe);
        };
        // A shard's time may be older than that of another thread.
        self.fresh_at = self.fresh_at.max(now);
        if head.to != own {
            return (Standing::Unpaired, head.to != 0 && self.probe_if_due(now));
        }
        self.counts.note(now, head, rise, len);
        (Standing::Paired, false)
    }

    fn repeat(&self, now: Time) -> Standing {
        let is_asked =
            self.answered_for < self.probed_at && now < self.probed_at + LONGEST_ROUND_TRIP;
        if is_asked { Standing::RepeatInDoubt } else { Standing::Repeat }
    }

    pub(super) fn probe_if_due(&mut self, now: Time) -> bool {
        let is_due = self.probed_at == Time(0) || now >= self.probed_at + PROBE_SPACING;
        if is_due {
            self.probed_at = now;
        }
        is_due
    }

    /// Takes the genuine answer to a challenge that was sent at `asked_at`, unless a later one has been answered.
    pub(super) fn introduce(&mut self, now: Time, asked_at: Time, introduction: Introduction) {
        if asked_at <= self.answered_for {
            return;
        }
        (self.answered_for, self.introduction, self.width) =
            (asked_at, introduction, introduction.width);
        let earlier = std::mem::replace(&mut self.process, introduction.process.short());
        if earlier != 0 && earlier != self.process {
            self.former.rotate_right(1);
            self.former[0] = earlier;
            self.count_anew(now);
        }
    }

    fn count_anew(&mut self, now: Time) {
        self.streams().for_each(|stream| stream.window = Window::default());
        (self.fresh_at, self.receipt_time) = (now.max(self.answered_for), None);
        self.counts.least_lag = None;
        self.counts.restarts = self.counts.restarts.wrapping_add(1);
    }

    /// Notes a receipt in a paired datagram with this `time`, and returns whether no later one has come.
    pub(super) fn note_receipt(&mut self, time: u32) -> bool {
        let overtaken_by = |latest: u32| Duration::from_micros(latest.wrapping_sub(time).into());
        let is_overtaken =
            self.receipt_time.is_some_and(|it| overtaken_by(it) < LONGEST_ROUND_TRIP);
        if !is_overtaken {
            self.receipt_time = Some(time);
        }
        !is_overtaken
    }
}
