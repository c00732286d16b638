//! One shard's thread. In each turn it takes the core's orders, reads one batch, sends and reports what came of them, and helps
//! to send the node's backlog.
//!
//! It outlasts its shard. While the node has one shard again, it only passes on what was still on its way, and sleeps.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use kestrel_protocol::{Beat, Remote, Time, beat};
use kestrel_shred::Slot;

use super::demand::Meter;
use super::strays::Strays;
use super::trays::{CORE, DATAGRAMS_PER_BUFFER, Trays};
use super::{Board, Post, Said};
use crate::client::mailbox::Mailer;
use crate::clock::Monotonic;
use crate::hook::{ShardHook, ThreadWire};
use crate::net::outbox::{Datagrams, Outbox, TIME_PER_THREAD};
use crate::net::socket::{Inbox, Socket};
use crate::quic::Dock;
use crate::waker::WakeFor;

/// A thread takes no rest after a turn that has found this share of its socket's room taken.
const FULLEST_AT_REST: f64 = 0.2;

/// From this share on it reads before it sends, for up to that long. Blocks of near and far leaders arrive together, and the
/// queue for relaying holds ten times as much of such a burst as a socket does.
const FULLEST_WHILE_SENDING: f64 = 0.3;
const LONGEST_SILENCE: Duration = Duration::from_millis(10);

/// A turn takes about this many datagrams from the thread's tray. While a socket is filling it takes no more than it has read, so
/// that a flood's junk is dropped here, and not at random by the kernel.
const MOST_FROM_TRAY: usize = 8 * DATAGRAMS_PER_BUFFER;

/// How often a thread looks whether the core has caught up, and whether a former port has been closed.
const LOOK_PERIOD: Duration = Duration::from_millis(1);

/// What all the threads are started with.
#[derive(Clone)]
pub(crate) struct Setting {
    pub(crate) socket: Arc<Socket>,
    pub(crate) clock: Monotonic,
    pub(crate) mailer: Mailer,
    pub(crate) quic: Arc<Dock>,
    /// What the configuration allows the beat to be.
    pub(crate) beats: RangeInclusive<Duration>,
}

/// What a thread has that the node's other threads use too.
pub(super) struct Links {
    pub(super) posts: Receiver<Post>,
    pub(super) said: Sender<Said>,
    /// By shard.
    pub(super) boards: Arc<[Board]>,
    pub(super) trays: Arc<Trays>,
    /// `None` if the core sends for it.
    pub(super) outbox: Option<Outbox>,
    pub(super) hook: Option<Box<dyn ShardHook>>,
}

/// What a turn has found in the sockets and in the tray.
#[derive(Default)]
struct Found {
    datagrams: usize,
    /// The most that any socket was full.
    share: f64,
    has_left_some: bool,
}

pub(super) struct ShardThread {
    nth: usize,
    shard: Option<Box<Remote>>,
    links: Links,
    setting: Setting,
    /// Its socket on the port that the node has just left.
    former: Weak<Socket>,
    /// The cluster's revision and the running epoch, by which the outbox has its addresses.
    addressed_by: Option<(u64, Slot)>,
    beat: Beat,
    meter: Meter,
    strays: Strays,
    /// When the latest turn began that left nothing unread.
    emptied_at: Time,
}

impl ShardThread {
    pub(super) fn new(nth: usize, links: Links, setting: Setting) -> Self {
        let (shard, former, addressed_by, beat, meter, strays, emptied_at) = Default::default();
        Self { nth, shard, links, setting, former, addressed_by, beat, meter, strays, emptied_at }
    }

    pub(super) fn run(mut self) {
        let (mut inbox, mut sent_at) = (None, Time(0));
        loop {
            let began = self.setting.clock.now();
            if !self.take_posts() {
                return;
            }
            let is_held_up = self.shard.as_ref().is_some_and(|it| it.is_held_up());
            let found = match is_held_up {
                true => Found { has_left_some: true, ..Found::default() },
                false => self.read(began, inbox.get_or_insert_default()),
            };
            self.note_backlog(began, found.has_left_some);
            self.beat.note_socket(began, found.share * beat::FULLEST_SOCKET / FULLEST_AT_REST);
            // A long beat joins the shreds of many blocks in one send, so all that it has gathered is read first.
            let is_gathering = found.has_left_some && beat::is_long(self.beat_length(began));
            let may_send = (found.share < FULLEST_WHILE_SENDING && !is_gathering)
                || began >= sent_at + LONGEST_SILENCE;
            if may_send {
                sent_at = self.setting.clock.now();
                self.shard.iter_mut().for_each(|it| it.send(sent_at));
            }
            self.finish_turn();
            let has_more = found.has_left_some || found.share >= FULLEST_AT_REST;
            if may_send {
                self.help(has_more);
            }
            if let Some(work) = self.meter.take(began) {
                self.board().work_ns.fetch_add(work.as_nanos() as u64, Relaxed);
            }
            if is_held_up {
                self.wait(WakeFor::UrgentMail, began + LOOK_PERIOD);
            } else if !has_more {
                // Its buffers take megabytes once they have been used.
                inbox.take_if(|_| self.shard.is_none());
                self.sleep(began);
            }
        }
    }

    fn board(&self) -> &Board {
        &self.links.boards[self.nth]
    }

    /// Returns false if the thread is to end.
    fn take_posts(&mut self) -> bool {
        self.board().waker.begin_turn();
        for _ in 0..self.links.posts.len() {
            match self.links.posts.try_recv() {
                Ok(Post::Shard(shard)) => self.shard = Some(shard),
                Ok(Post::GiveBack) => {
                    self.finish_turn();
                    let shard = self.shard.take().expect("it is asked for once");
                    self.say(Said::Shard(shard), true);
                }
                Ok(Post::Socket(socket)) => {
                    let former = self.setting.socket.of_shard(self.nth);
                    self.former = former.map_or_else(Weak::new, Arc::downgrade);
                    self.links.outbox.iter_mut().for_each(|it| it.move_to(socket.clone()));
                    self.setting.socket = socket;
                }
                Ok(Post::Stop) | Err(_) => return false,
            }
        }
        if let Some(shard) = &mut self.shard {
            let deliveries = self.links.boards[self.nth].backlog().take();
            let now = self.setting.clock.now();
            deliveries.into_iter().for_each(|it| shard.take(now, it));
        }
        true
    }

    fn say(&self, said: Said, is_urgent: bool) {
        // The packet thread is gone only if the node is stopping.
        _ = self.links.said.send(said);
        if is_urgent { self.setting.mailer.wake() } else { self.setting.mailer.knock() }
    }

    /// Its own socket, and the one that it may share with the others.
    fn sockets(&self) -> [Option<&Arc<Socket>>; 2] {
        let (socket, is_shared) =
            (&self.setting.socket, self.links.trays.share_a_socket.load(Relaxed));
        [socket.of_shard(self.nth), Some(socket).filter(|_| is_shared)]
    }

    fn read(&mut self, now: Time, inbox: &mut Inbox) -> Found {
        let (mut found, trays) = (Found::default(), self.links.trays.clone());
        let [own, shared] = self.sockets().map(|it| it.cloned());
        for socket in [self.former.upgrade(), own, shared].iter().flatten() {
            socket.receive(inbox);
            found.share = inbox.share_found.max(found.share);
            found.has_left_some |= inbox.is_full();
            found.datagrams += inbox.len();
            if inbox.len() > 0 {
                self.strays.begin(now);
                let Self { nth, shard, strays, setting: Setting { quic, .. }, .. } = self;
                let reader = shard.as_ref().map(|it| (*nth, it.addressed_by().0, strays));
                let sorted = trays.sort(inbox, reader, |ends, it| quic.takes(ends, it));
                self.knock(sorted.given & !(1 << self.nth));
                self.deliver(&sorted.own);
            }
        }
        let most = if found.share < FULLEST_WHILE_SENDING {
            MOST_FROM_TRAY
        } else {
            found.datagrams.max(1)
        };
        let taken = trays.take(self.nth, most, |buffer| match self.shard {
            Some(_) => self.deliver(&Vec::from_iter(buffer.with_ends().map(|it| it.1))),
            None => {
                trays.give_to_core(buffer);
                self.knock(1 << CORE);
            }
        });
        found.has_left_some |= taken >= most;
        found
    }

    /// Tells the owners of these trays that they have been given datagrams.
    fn knock(&self, owners: u32) {
        let boards = self.links.boards.iter().enumerate();
        boards.filter(|(nth, _)| owners & 1 << nth != 0).for_each(|(_, it)| it.waker.knock());
        if owners & 1 << CORE != 0 {
            self.setting.mailer.knock();
        }
    }

    fn deliver(&mut self, datagrams: &[&[u8]]) {
        if datagrams.is_empty() {
            return;
        }
        // With a time from before a stall they would seem to have come early, and all later ones to have queued.
        let now = self.setting.clock.now();
        self.board().packets.fetch_add(datagrams.len() as u64, Relaxed);
        self.board().bytes.fetch_add(datagrams.iter().map(|it| it.len() as u64).sum(), Relaxed);
        let (shard, Links { outbox, hook, .. }) = (self.shard.as_deref_mut(), &mut self.links);
        match hook.as_mut().zip(outbox.as_mut()) {
            None => shard.into_iter().for_each(|it| it.receive_datagrams(now, datagrams)),
            Some((hook, outbox)) => {
                hook.incoming(&mut ThreadWire { now, shard, outbox }, datagrams)
            }
        }
    }

    fn note_backlog(&mut self, began: Time, is_behind: bool) {
        let unread_since = &self.board().unread_since;
        if is_behind != (unread_since.load(Relaxed) != Time::NEVER.0) {
            // A thread that has slept through an idle time has left nothing unread for so long.
            let since = self.emptied_at.max(began - beat::SHORT);
            unread_since.store(if is_behind { since } else { Time::NEVER }.0, Relaxed);
        }
        if !is_behind {
            self.emptied_at = began;
        }
    }

    fn finish_turn(&mut self) {
        let now = self.setting.clock.now();
        if let Some(reports) = self.shard.as_mut().and_then(|it| it.tick(now)) {
            let is_urgent = reports.is_urgent();
            self.say(Said::Reports(reports), is_urgent);
        }
        let Links { outbox: Some(outbox), hook, .. } = &mut self.links else { return };
        let mut hooked = Vec::new();
        if let Some(shard) = &mut self.shard {
            let (cluster, now) = shard.addressed_by();
            let epochs = Some((cluster.revision(), cluster.epoch_at(now).spec().first_slot));
            if std::mem::replace(&mut self.addressed_by, epochs) != epochs {
                outbox.addresses = cluster.indices().map(|it| cluster.address(it, now)).collect();
            }
            shard.flush(|train| match hook {
                None => outbox.push_for_member(train.to, Datagrams::Train(train)),
                Some(_) => hooked.push(train),
            });
        }
        if let Some(hook) = hook {
            let mut wire = ThreadWire { now, shard: self.shard.as_deref_mut(), outbox };
            hooked.into_iter().for_each(|train| hook.outgoing_train(&mut wire, train));
            if hook.next_deadline() <= now {
                hook.tick(&mut wire);
            }
        }
        outbox.flush(|it| if it.has_idle_helper() { TIME_PER_THREAD } else { Duration::MAX });
    }

    /// Sends some of the backlog, unless the thread has other work and another has none.
    fn help(&mut self, has_more: bool) {
        let Some(outbox) = self.links.outbox.as_mut().filter(|it| it.help_in().is_zero()) else {
            return;
        };
        let is_due = |it: &Remote| it.send_at() <= self.setting.clock.now();
        if !(has_more || self.shard.as_deref().is_some_and(is_due)) || !outbox.has_idle_helper() {
            outbox.help();
        }
    }

    /// That of the packet thread, unless this thread's socket needs a short one.
    fn beat_length(&self, now: Time) -> Duration {
        self.beat.length(now, Duration::from_nanos(self.board().beat_ns.load(Relaxed)))
    }

    /// Rests until the next beat, and then sleeps until there is anything to do. Orders and timers end a rest too.
    fn sleep(&mut self, began: Time) {
        let mut due_at = self.links.hook.as_ref().map_or(Time::NEVER, |it| it.next_deadline());
        if self.former.strong_count() > 0 {
            due_at = due_at.min(began + LOOK_PERIOD);
        }
        if let Some(shard) = &self.shard {
            let length = self.beat_length(began).max(*self.setting.beats.start());
            let rested_at = began + self.beat.spend(began, length);
            due_at = due_at.min(shard.wake_at());
            self.wait(WakeFor::UrgentMail, rested_at.min(shard.send_at()));
        }
        self.wait(WakeFor::Anything(self.sockets().map(|it| it.map(|it| &**it))), due_at);
    }

    fn wait(&self, wake_for: WakeFor, until: Time) {
        let help_in = || self.links.outbox.as_ref().map_or(Duration::MAX, Outbox::help_in);
        let (waker, timeout) =
            (&self.board().waker, help_in().min(until - self.setting.clock.now()));
        waker.wait(wake_for, timeout, || waker.has_urgent() || help_in().is_zero());
    }
}
