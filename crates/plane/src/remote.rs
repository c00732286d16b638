//! A shard that runs apart from the core, as on another thread. It is given [`Delivery`]s, and gives back [`Reports`].
//!
//! No report of a set is ever dropped. Packets for the core have a bounded room, and are dropped and counted beyond it, but for the
//! [first shred of each set](crate::overflow). If the core falls far behind all the same, the shard is [held up](Remote::is_held_up), and leaves its socket to overflow.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use kestrel_link::cluster::Cluster;
use kestrel_link::cluster::guests::Precedence;
use kestrel_link::envelope::Train;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::port::Port;
use kestrel_link::io::shard_port::{LinkView, ShardPort, Tally};
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::datagram::Datagram;
use kestrel_link::wire::packet::{Body, MAX_DATAGRAM_BYTES, Route};
use kestrel_link::{Link, SWEEP_PERIOD};

use crate::leading::{Ticket, Uncoded};
use crate::overflow::Overflow;
use crate::seam::{Core, Handover, Order, Report};
use crate::shard::Shard;

/// A shard that is run late makes up for at most this much of its link's time at once.
pub const MOST_LATENESS: Duration = ms(25);

/// The progress of sets and the counters are reported at most this often. Statuses and repair go by tens of milliseconds.
const PROGRESS_PERIOD: Duration = ms(3);

/// A packet is dropped while this many wait for the core. A jumbo one counts as several. Evidence has room that nothing else can take.
const ROOM_FOR_FOLLOWERS_AND_OLD_SLOTS: usize = 512;
const ROOM_FOR_RECORDINGS: usize = 2048;
const ROOM_FOR_PACKETS: usize = 4096;
const ROOM_FOR_EVIDENCE: usize = 8192;

/// A shard is held up while this many first shreds wait beyond those rooms. It drops them only if its last read brings that many.
const OVERFLOW_TO_HOLD_UP: usize = 256;
const MOST_OVERFLOW: usize = 8192;

/// It is also held up while its unheard reports take about this much memory. Most count as a packet.
const MOST_UNHEARD_BYTES: usize = 32 << 20;
const BYTES_OF_A_REPORT: usize = 1500;

/// What the core sends such a shard.
pub enum Delivery {
    Link(Box<LinkView>),
    Order(Order),
    /// It has reached the core, and is this shard's.
    Datagram(Vec<u8>),
    Parsed(Datagram),
    /// Code this set of the node's own block.
    Code(Ticket, Uncoded),
}

impl Delivery {
    /// Whether the shard should be woken for it. Otherwise it is enough that it comes before the next datagram.
    pub fn is_urgent(&self) -> bool {
        use Order::{Handle, Lend, MapKnown, Purge, Take};
        matches!(
            self,
            Self::Datagram(_)
                | Self::Parsed(_)
                | Self::Code(..)
                | Self::Order(MapKnown(..) | Purge(_) | Take(..) | Handle(_) | Lend(_))
        )
    }
}

/// How much has been reported and not yet heard.
#[derive(Default)]
struct Unheard {
    packets: AtomicUsize,
    overflow: AtomicUsize,
    bytes: AtomicUsize,
}

/// A part of that, until it is dropped.
struct Share {
    of: Arc<Unheard>,
    packets: usize,
    overflow: usize,
    bytes: usize,
}

impl Drop for Share {
    fn drop(&mut self) {
        self.of.packets.fetch_sub(self.packets, Relaxed);
        self.of.overflow.fetch_sub(self.overflow, Relaxed);
        self.of.bytes.fetch_sub(self.bytes, Relaxed);
    }
}

/// All that a shard has had to say since the last time. The core hears them together, so nothing of another shard comes
/// between a set's `Unknown` and its `Seen`.
pub struct Reports {
    reports: Vec<Report>,
    tally: Option<Box<Tally>>,
    _share: Share,
}

impl Reports {
    /// Whether the core should be woken for them, since a block of its own waits for one.
    pub fn is_urgent(&self) -> bool {
        self.reports.iter().any(|it| matches!(it, Report::Coded(..)))
    }

    /// Gives `link` its part, and returns the core's.
    pub fn open(self, link: &mut Link) -> Vec<Report> {
        self.tally.into_iter().for_each(|it| it.add_to(link));
        self.reports
    }
}

/// The shard's end of the queues.
struct End {
    env: Env,
    port: ShardPort,
    reports: Vec<Report>,
    /// The packets among those that have had room, and the others.
    packets: usize,
    overflow: usize,
    first_shreds: Overflow,
    unheard: Arc<Unheard>,
}

impl End {
    fn waiting_packets(&self) -> usize {
        self.packets + self.unheard.packets.load(Relaxed)
    }

    fn waiting_overflow(&self) -> usize {
        self.overflow + self.unheard.overflow.load(Relaxed)
    }

    fn is_from_follower(&self, came: &Handover) -> bool {
        self.port.authenticator().precedence(came.from) < Precedence::Greeted
    }

    /// Whether a packet that has no room is evidence that no other brings.
    fn overflows(&mut self, came: &Handover) -> bool {
        let Body::Shred(_, shred) = &came.packet.body else { return false };
        !self.is_from_follower(came)
            && self.waiting_overflow() < MOST_OVERFLOW
            && self.first_shreds.admit(self.env.now, came.from, shred.signed_header())
    }

    fn has_room_for(&self, came: &Handover) -> bool {
        let is_over = |slot| self.env.now >= self.env.schedule().live(slot).end;
        let room = match &came.packet.body {
            _ if self.is_from_follower(came) => ROOM_FOR_FOLLOWERS_AND_OLD_SLOTS,
            Body::Shred(Route::Evidence, _) => ROOM_FOR_EVIDENCE,
            Body::Shred(route, shred)
                if !route.is_repair() && is_over(shred.signed_header().slot) =>
            {
                ROOM_FOR_FOLLOWERS_AND_OLD_SLOTS
            }
            _ => ROOM_FOR_PACKETS,
        };
        self.waiting_packets() < room
    }
}

/// How many places of a room a packet or a datagram of so many bytes takes.
pub(crate) fn places(len: usize) -> usize {
    len.div_ceil(MAX_DATAGRAM_BYTES).max(1)
}

impl Core for End {
    fn env(&self) -> &Env {
        &self.env
    }

    fn port(&mut self) -> (&Env, &mut dyn Port) {
        (&self.env, &mut self.port)
    }

    fn hear(&mut self, report: Report) {
        if let Report::Referred(_, came) = &report {
            if self.has_room_for(came) {
                self.packets += places(came.packet.wire_len());
            } else if self.overflows(came) {
                self.overflow += 1;
            } else {
                return self.port.count_many(Counter::PacketQueueFull, came.is_counted.into());
            }
        }
        self.reports.push(report);
    }

    fn is_pressed(&self) -> bool {
        self.waiting_packets() >= ROOM_FOR_RECORDINGS
    }

    fn is_inline(&self) -> bool {
        false
    }

    fn poll_order(&mut self) -> Option<Order> {
        None
    }
}

/// After each batch of inputs, call [`send`](Self::send), [`tick`](Self::tick) and [`flush`](Self::flush).
pub struct Remote {
    shard: Shard,
    end: End,
    /// How often it reports progress.
    pub progress_period: Duration,
    progress_at: Time,
    sweep_at: Time,
}

impl Remote {
    /// Unless it `sends_itself`, it gives no datagrams, and the core sends for it.
    pub fn new(shard: Shard, link: &mut Link, sends_itself: bool) -> Self {
        let (port, env) = (ShardPort::new(link, sends_itself), link.env.clone());
        let (progress_at, sweep_at) = (env.now, env.now + SWEEP_PERIOD);
        let (reports, packets, overflow, first_shreds, unheard) = Default::default();
        let end = End { env, port, reports, packets, overflow, first_shreds, unheard };
        Self { shard, end, progress_period: PROGRESS_PERIOD, progress_at, sweep_at }
    }

    /// The cluster and the time by which the members' addresses are to be found.
    pub fn addressed_by(&self) -> (&Cluster, Time) {
        (&self.end.port.env().cluster, self.end.port.env().now)
    }

    /// When it next has shreds to send. Only this should end a rest.
    pub fn send_at(&self) -> Time {
        self.shard.send_at()
    }

    /// Whether it should be given no datagrams for now.
    pub fn is_held_up(&self) -> bool {
        self.is_full() || self.end.waiting_overflow() >= OVERFLOW_TO_HOLD_UP
    }

    fn is_full(&self) -> bool {
        self.end.unheard.bytes.load(Relaxed) > MOST_UNHEARD_BYTES
    }

    fn advance_to(&mut self, now: Time) {
        self.end.env.now = self.end.env.now.max(now);
    }

    /// Takes what the core has sent. Each is carried out in full before the next.
    pub fn take(&mut self, now: Time, delivery: Delivery) {
        self.advance_to(now);
        let (is_full, Self { shard, end, .. }) = (self.is_full(), self);
        match delivery {
            Delivery::Link(view) => {
                let (now, made_at) = (end.env.now, view.made_at());
                end.env = end.port.follow(*view);
                (end.env.now, end.env.lateness) = (now.max(made_at), Duration::ZERO);
            }
            Delivery::Order(order) => shard.run(end, |turn| turn.obey(order)),
            Delivery::Code(ticket, bytes) => end.hear(Report::Coded(ticket, bytes.encode().into())),
            _ if is_full => end.port.count(Counter::PacketQueueFull),
            Delivery::Datagram(bytes) => shard.run(end, |turn| turn.receive_datagrams(&[&bytes])),
            Delivery::Parsed(datagram) => shard.run(end, |turn| turn.receive(datagram)),
        }
    }

    /// Takes datagrams from its own socket.
    pub fn receive_datagrams(&mut self, now: Time, datagrams: &[&[u8]]) {
        self.advance_to(now);
        self.shard.run(&mut self.end, |turn| turn.receive_datagrams(datagrams));
    }

    /// Sends on some of the shreds that are due.
    pub fn send(&mut self, now: Time) {
        self.advance_to(now);
        let Self { shard, end, .. } = self;
        if end.env.now >= shard.send_at() {
            end.env.lateness = (end.env.now - shard.send_at()).min(MOST_LATENESS);
            shard.run(end, |turn| turn.send());
            end.env.lateness = Duration::ZERO;
        }
    }

    /// When [`send`](Self::send) or [`tick`](Self::tick) is next needed.
    pub fn wake_at(&self) -> Time {
        let progress_at = if self.end.port.tally().is_some() || self.shard.has_progress() {
            self.progress_at
        } else {
            Time::NEVER
        };
        self.shard.send_at().min(self.shard.ask_at()).min(self.sweep_at).min(progress_at)
    }

    /// Does whatever else has become due, and returns what there is to tell the core.
    pub fn tick(&mut self, now: Time) -> Option<Reports> {
        self.advance_to(now);
        let Self { shard, end, .. } = self;
        let now = end.env.now;
        if now >= shard.ask_at() {
            shard.run(end, |turn| turn.ask_for_maps());
        }
        if now >= self.sweep_at {
            self.sweep_at = now + SWEEP_PERIOD;
            shard.run(end, |turn| turn.sweep());
            end.first_shreds.sweep(now);
        }
        let is_due =
            now >= self.progress_at && (shard.has_progress() || end.port.tally().is_some());
        if is_due {
            self.progress_at = now + self.progress_period;
            shard.run(end, |turn| turn.flush());
        }
        let has_errands = end.port.tally().is_some_and(|it| it.errands() > 0);
        (is_due || has_errands || !end.reports.is_empty()).then(|| self.take_reports())
    }

    /// The same, without waiting to report progress.
    pub fn report_all(&mut self, now: Time) -> Option<Reports> {
        self.progress_at = now;
        self.tick(now)
    }

    /// The shard alone, for [`Shard::merge`].
    pub fn into_shard(self) -> Shard {
        self.shard
    }

    fn take_reports(&mut self) -> Reports {
        let End { port, reports, packets, overflow, unheard, .. } = &mut self.end;
        let (reports, tally) = (std::mem::take(reports), port.take_tally());
        let size = |report: &Report| match report {
            Report::Rebuilt { coded, .. } => BYTES_OF_A_REPORT + 2 * coded.header().len as usize,
            Report::Referred(_, came) => BYTES_OF_A_REPORT * places(came.packet.wire_len()),
            Report::Lent(_, Some(shreds)) => BYTES_OF_A_REPORT * (1 + shreds.len()),
            Report::Progress(_) => size_of::<Report>(),
            _ => BYTES_OF_A_REPORT,
        };
        let of_tally = tally.as_ref().map_or(0, |it| BYTES_OF_A_REPORT * (1 + it.errands()));
        let (packets, bytes) =
            (std::mem::take(packets), reports.iter().map(size).sum::<usize>() + of_tally);
        let overflow = std::mem::take(overflow);
        unheard.packets.fetch_add(packets, Relaxed);
        unheard.overflow.fetch_add(overflow, Relaxed);
        unheard.bytes.fetch_add(bytes, Relaxed);
        Reports { reports, tally, _share: Share { of: unheard.clone(), packets, overflow, bytes } }
    }

    /// Gives `send` the datagrams for all that it has sent since the last call.
    pub fn flush(&mut self, send: impl FnMut(Train)) {
        self.end.port.flush(&self.end.env, send);
    }
}
