//! The packet thread. It owns the protocol, feeds it packets and time, and carries out its actions.
//!
//! The thread works in *turns*: it handles its mail, reads the socket, runs the timers, and sends.
//! While many packets are arriving, it sleeps for a millisecond or two between turns and lets them
//! collect, because waking for each packet costs more than handling it. When the node is quiet, the
//! thread sleeps until a packet, mail or a timer wakes it.

mod log;
mod on_mail;

use std::thread;
use std::time::{Duration, Instant};

use kestrel_protocol::{Action, Event, Protocol, Time, ValidatorIndex};
use kestrel_shred::Slot;

use crate::client::mailbox::Mailbox;
use crate::client::searches::BlockSearches;
use crate::client::subscribers::{Subscribers, TimedEvent};
use crate::client::waiters::Waiters;
use crate::clock::Clock;
use crate::disk::threads::DiskThreads;
use crate::hook::{Hook, Wire};
use crate::net::flood_filter::FloodFilter;
use crate::net::listener::Listener;
use crate::net::outbox::Outbox;
use crate::net::socket::{Inbox, Socket};
use crate::stats::{NetworkStats, Stats};

/// Timers wake the thread no more often than this.
const TIMER_GRAIN: Duration = Duration::from_millis(1);

/// A turn reads at most about this many datagrams for each millisecond of the turn's period. Then
/// it sends, so that a full socket cannot hold back the shreds that are to be relayed.
const DATAGRAMS_PER_MS: usize = 256;

/// Everything that the packet thread owns. Other threads reach it through the mailbox.
pub(crate) struct Driver {
    protocol: Protocol,
    /// When the current turn began, in monotonic time.
    now: Time,
    subscribers: Subscribers,
    waiters: Waiters,
    block_searches: BlockSearches,
    /// The statistics that the packet thread counts itself. [`Self::snapshot_stats`] adds the rest.
    stats: Stats,
    listener: Listener,
    clock: Clock,
    hook: Option<Box<dyn Hook>>,
    flood_filter: FloodFilter,
    outbox: Outbox,
    /// The number of epochs, and the first slot of the running epoch, when the outbox was last
    /// given the validators' addresses. A change in either can change an address.
    addressed_by: Option<(usize, Slot)>,
    disk: DiskThreads,
    running: bool,
}

impl Driver {
    pub(crate) fn new(
        protocol: Protocol,
        mut clock: Clock,
        hook: Option<Box<dyn Hook>>,
        listener: Listener,
        outbox: Outbox,
        flood_filter: FloodFilter,
        disk: DiskThreads,
    ) -> Self {
        Self {
            protocol,
            now: clock.now(),
            subscribers: Subscribers::default(),
            waiters: Waiters::default(),
            block_searches: BlockSearches::default(),
            stats: Stats::default(),
            outbox,
            flood_filter,
            listener,
            clock,
            hook,
            addressed_by: None,
            disk,
            running: true,
        }
    }

    /// Runs turns until the node is stopped. A busy node runs one turn in each `period`.
    pub(crate) fn run(mut self, mailbox: Mailbox, period: Duration) {
        let (mut inbox, mut began) = (Inbox::default(), Instant::now());
        let max_datagrams = DATAGRAMS_PER_MS * (period.as_micros() as usize).max(1000) / 1000;
        while self.running {
            let previous = std::mem::replace(&mut began, Instant::now());
            let datagrams = self.turn(&mailbox, &mut inbox, max_datagrams);
            // When the send threads are needed, an extra wake-up costs little beside the sending
            // itself. So the period is cut to a third, which shortens the delay at this hop.
            let period = if self.outbox.flush() { period / 3 } else { period };
            let took = began.elapsed();
            self.stats.turn_time.record(took);
            if datagrams >= max_datagrams || !self.running {
                continue;
            }
            // Wake early for a protocol timer, because the leader's pacing depends on it. While the
            // node is busy, a hook's timer waits for the next turn.
            let timer = (self.protocol.next_deadline() - self.now).max(TIMER_GRAIN);
            let is_busy = datagrams > 1 || (datagrams == 1 && began - previous < 2 * period);
            if is_busy || self.flood_filter.is_on() || self.listener.former().is_some() {
                thread::sleep(period.min(timer).saturating_sub(took));
            } else {
                let hook_timer = (self.hook_deadline() - self.now).max(period);
                mailbox.wait(&self.listener.socket, hook_timer.min(timer).saturating_sub(took));
            }
        }
    }

    /// When the current turn began, by the wall clock, which is the time that clients are told.
    fn wall_time(&self) -> Time {
        self.clock.wall_offset().to_wall(self.now)
    }

    /// Runs one turn, except for flushing the outbox. Returns how many datagrams it read.
    fn turn(&mut self, mailbox: &Mailbox, inbox: &mut Inbox, max_datagrams: usize) -> usize {
        // The clock is read after the mail is taken. Otherwise a call that was made during a pause
        // could be answered as of a time before the pause.
        let mail = Vec::from_iter(mailbox.take());
        self.now = self.clock.now();
        self.protocol.set_wall_offset(self.now, self.clock.wall_offset());
        mail.into_iter().for_each(|mail| self.handle_mail(mail));
        // Packets are read before the timers run, so that repair does not request a shred that is
        // already waiting in the socket.
        let datagrams = self.receive(inbox, max_datagrams);
        if self.hook_deadline() <= self.now
            && let Some((hook, mut wire)) = self.hook_and_wire()
        {
            hook.tick(&mut wire);
        }
        if self.protocol.next_deadline() <= self.now {
            self.protocol.tick(self.now);
        }
        self.drain();
        self.follow_addresses();
        if self.listener.follow(&self.protocol, self.now) {
            self.outbox.move_to(self.listener.socket.clone());
            self.flood_filter.move_to(self.listener.socket.clone());
        }
        datagrams
    }

    /// Gives the outbox every validator's address, whenever an epoch has been added or has begun.
    fn follow_addresses(&mut self) {
        let (cluster, now) = (self.protocol.cluster(), self.now);
        let epochs = Some((cluster.epochs().len(), cluster.epoch_at(now).spec().first_slot));
        if std::mem::replace(&mut self.addressed_by, epochs) != epochs {
            let validators = (0..cluster.keys().len() as u32).map(ValidatorIndex);
            self.outbox.addresses = validators.map(|peer| cluster.address(peer, now)).collect();
        }
    }

    fn receive(&mut self, inbox: &mut Inbox, max_datagrams: usize) -> usize {
        if let Some(former) = self.listener.former() {
            self.read(&former, inbox, max_datagrams);
        }
        self.flood_filter.adjust(self.now, &self.protocol);
        if self.flood_filter.is_on() {
            let passed = self.flood_filter.take(max_datagrams);
            self.deliver(&Vec::from_iter(passed.iter().map(Vec::as_slice)));
            return passed.len();
        }
        self.read(&self.listener.socket.clone(), inbox, max_datagrams)
    }

    /// Delivers datagrams from `socket` until it is empty or `max_datagrams` have been read.
    /// Returns how many were read.
    fn read(&mut self, socket: &Socket, inbox: &mut Inbox, max_datagrams: usize) -> usize {
        let mut count = 0;
        while count < max_datagrams {
            socket.receive(inbox);
            let datagrams = Vec::from_iter(inbox.datagrams());
            count += datagrams.len();
            self.deliver(&datagrams);
            if !inbox.is_full() {
                break;
            }
        }
        count
    }

    fn deliver(&mut self, datagrams: &[&[u8]]) {
        let network = &mut self.stats.network;
        network.packets_received += datagrams.len() as u64;
        network.bytes_received += datagrams.iter().map(|bytes| bytes.len() as u64).sum::<u64>();
        match self.hook_and_wire() {
            None => self.protocol.receive_datagrams(self.now, datagrams),
            Some((hook, mut wire)) => hook.incoming(&mut wire, datagrams),
        }
    }

    fn hook_deadline(&self) -> Time {
        self.hook.as_ref().map_or(Time::NEVER, |hook| hook.next_deadline())
    }

    /// The test rig's hook and what it may touch; `None` in production.
    fn hook_and_wire(&mut self) -> Option<(&mut dyn Hook, Wire<'_>)> {
        let Self { hook, now, protocol, outbox, .. } = self;
        Some((hook.as_deref_mut()?, Wire { now: *now, protocol, outbox }))
    }

    /// Carries out every action that the protocol has queued. Its packets are put in the outbox,
    /// and are sent at the end of the turn.
    fn drain(&mut self) {
        loop {
            while let Some(transmit) = self.protocol.poll_transmit() {
                match self.hook_and_wire() {
                    None => self.outbox.push_packet(transmit),
                    Some((hook, mut wire)) => hook.outgoing(&mut wire, transmit),
                }
            }
            match self.protocol.poll_action() {
                Some(Action::Event(event)) => self.handle_event(event),
                Some(Action::Write(write)) => {
                    self.disk.write(write, self.subscribers.wants_bytes())
                }
                Some(Action::Query(query)) => self.disk.query(query),
                None => break,
            }
        }
        self.block_searches.poll(&mut self.protocol, self.now);
        if self.protocol.has_disk_fault() {
            self.waiters.fail_for_disk();
        }
    }

    fn handle_event(&mut self, event: Event) {
        if let Event::Complete { info, .. } = event {
            let slot_end = self.protocol.cluster().schedule().end(info.block.slot);
            self.stats.completion_delay.record(self.now - slot_end);
        }
        log::event(&event);
        if let Some((hook, mut wire)) = self.hook_and_wire() {
            hook.event(&mut wire, &event);
        }
        self.waiters.observe(&event);
        self.subscribers.deliver(TimedEvent { at: self.wall_time(), event, replayed: false });
    }

    fn snapshot_stats(&self) -> Stats {
        let mut stats = self.stats.clone();
        stats.protocol = self.protocol.counters().clone();
        stats.first_wave = self.protocol.latest_first_wave().cloned();
        let junk = self.flood_filter.dropped();
        junk.outcomes.iter().for_each(|(outcome, n)| stats.protocol.add(outcome, n as usize));
        stats.network = NetworkStats {
            packets_received: stats.network.packets_received + junk.packets,
            bytes_received: stats.network.bytes_received + junk.bytes,
            socket_drops: self.listener.socket.overflows(),
            receive_buffer_bytes: self.listener.socket.receive_buffer_bytes(),
            flooded: self.flood_filter.is_on(),
            gro: self.listener.socket.has_gro(),
            ..self.outbox.stats()
        };
        stats.disk.queued_writes = self.disk.queued_writes();
        stats.history = self.disk.history();
        stats.clock_steps = self.clock.steps();
        (stats.subscribers, stats.subscribers_cut_off) = self.subscribers.counts();
        stats
    }
}
