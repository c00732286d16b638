//! One shard's thread. In each turn it takes the core's orders, reads one batch, and sends and reports what came of them.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use kestrel_protocol::{Beat, Delivery, Remote, Reports, Time, beat};
use kestrel_shred::Slot;

use super::{Board, Post};
use crate::client::mailbox::Mailer;
use crate::clock::Monotonic;
use crate::hook::{ShardHook, ThreadWire};
use crate::net::outbox::{Datagrams, Outbox};
use crate::net::socket::{Inbox, Socket};
use crate::quic::Dock;
use crate::waker::WakeFor;

/// A thread takes no rest after a turn that has found this share of its socket's room taken.
const FULLEST_AT_REST: f64 = 0.2;

/// From this share on it reads before it sends, for up to that long. Blocks of near and far leaders arrive together, and the
/// queue for relaying holds ten times as much of such a burst as a socket does.
const FULLEST_WHILE_SENDING: f64 = 0.3;
const LONGEST_SILENCE: Duration = Duration::from_millis(10);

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

pub(super) struct ShardThread {
    nth: usize,
    shard: Remote,
    posts: Receiver<Post>,
    reports: Sender<Reports>,
    board: Arc<Board>,
    setting: Setting,
    /// Its socket on the port that the node has just left.
    former: Weak<Socket>,
    /// `None` if the core sends for it.
    outbox: Option<Outbox>,
    hook: Option<Box<dyn ShardHook>>,
    /// The cluster's revision and the running epoch, by which the outbox has its addresses.
    addressed_by: Option<(u64, Slot)>,
    beat: Beat,
    /// When the latest turn began that emptied the socket.
    emptied_at: Time,
}

impl ShardThread {
    pub(super) fn new(
        (nth, shard): (usize, Remote),
        (posts, reports, board): (Receiver<Post>, Sender<Reports>, Arc<Board>),
        (outbox, hook): (Option<Outbox>, Option<Box<dyn ShardHook>>),
        setting: &Setting,
    ) -> Self {
        let (former, addressed_by, beat) = Default::default();
        let (emptied_at, setting) = (setting.clock.now(), setting.clone());
        Self {
            nth,
            shard,
            posts,
            reports,
            board,
            setting,
            former,
            outbox,
            hook,
            addressed_by,
            beat,
            emptied_at,
        }
    }

    pub(super) fn run(mut self) {
        let (mut inbox, mut sent_at) = (Inbox::default(), self.emptied_at);
        loop {
            let began = self.setting.clock.now();
            if !self.take_posts(began) {
                return;
            }
            let sockets = [self.former.upgrade(), self.setting.socket.of_shard(self.nth).cloned()];
            let is_held_up = self.shard.is_held_up();
            let (mut is_behind, mut share_found) = (is_held_up, 0.0);
            for socket in sockets.iter().flatten().filter(|_| !is_held_up) {
                socket.receive(&mut inbox);
                share_found = inbox.share_found.max(share_found);
                is_behind |= inbox.is_full();
                self.deliver(began, &inbox);
            }
            self.note_backlog(began, is_behind);
            if share_found < FULLEST_WHILE_SENDING || began >= sent_at + LONGEST_SILENCE {
                sent_at = self.setting.clock.now();
                self.shard.send(sent_at);
            }
            self.finish_turn();
            if is_held_up {
                self.wait(None, began + LOOK_PERIOD);
            } else if !is_behind && share_found < FULLEST_AT_REST {
                self.sleep(began, &sockets);
            }
        }
    }

    /// Returns false if the thread is to end.
    fn take_posts(&mut self, now: Time) -> bool {
        self.board.waker.begin_turn();
        for post in self.posts.try_iter().take(self.posts.len()) {
            match post {
                Post::Deliveries(deliveries) => {
                    let handed = deliveries.iter().filter(|it| matches!(it, Delivery::Datagram(_)));
                    self.board.handed_datagrams.fetch_sub(handed.count(), Relaxed);
                    deliveries.into_iter().for_each(|it| self.shard.take(now, it));
                }
                Post::Socket(socket) => {
                    let former = self.setting.socket.of_shard(self.nth);
                    self.former = former.map_or_else(Weak::new, Arc::downgrade);
                    self.outbox.iter_mut().for_each(|it| it.move_to(socket.clone()));
                    self.setting.socket = socket;
                }
                Post::Stop => return false,
            }
        }
        true
    }

    fn deliver(&mut self, now: Time, inbox: &Inbox) {
        // The kernel steers what GRO has joined by its first datagram.
        let own = inbox.with_ends().filter(|(ends, bytes)| !self.setting.quic.takes(ends, bytes));
        let datagrams = Vec::from_iter(own.map(|(_, bytes)| bytes));
        if !datagrams.is_empty() {
            self.board.packets.fetch_add(datagrams.len() as u64, Relaxed);
            self.board.bytes.fetch_add(datagrams.iter().map(|it| it.len() as u64).sum(), Relaxed);
            let Self { shard, outbox, hook, .. } = self;
            match hook.as_mut().zip(outbox.as_mut()) {
                None => shard.receive_datagrams(now, &datagrams),
                Some((hook, outbox)) => {
                    hook.incoming(&mut ThreadWire { now, shard, outbox }, &datagrams)
                }
            }
        }
    }

    fn note_backlog(&mut self, began: Time, is_behind: bool) {
        let was_behind = self.board.unread_since.load(Relaxed) != Time::NEVER.0;
        if is_behind != was_behind {
            // A thread that has slept through an idle time has left nothing unread for so long.
            let since = self.emptied_at.max(began - beat::SHORT);
            self.board.unread_since.store(if is_behind { since } else { Time::NEVER }.0, Relaxed);
        }
        if !is_behind {
            self.emptied_at = began;
        }
    }

    fn finish_turn(&mut self) {
        if let Some(reports) = self.shard.tick(self.setting.clock.now()) {
            // The packet thread is gone only if the node is stopping.
            let (is_urgent, mailer) = (reports.is_urgent(), &self.setting.mailer);
            _ = self.reports.send(reports);
            if is_urgent { mailer.wake() } else { mailer.knock() }
        }
        let Some(outbox) = &mut self.outbox else { return };
        let (cluster, now) = self.shard.addressed_by();
        let epochs = Some((cluster.revision(), cluster.epoch_at(now).spec().first_slot));
        if std::mem::replace(&mut self.addressed_by, epochs) != epochs {
            outbox.addresses = cluster.indices().map(|it| cluster.address(it, now)).collect();
        }
        if let Some(hook) = &mut self.hook {
            let mut trains = Vec::new();
            self.shard.flush(|train| trains.push(train));
            let now = self.setting.clock.now();
            let mut wire = ThreadWire { now, shard: &mut self.shard, outbox };
            trains.into_iter().for_each(|train| hook.outgoing_train(&mut wire, train));
            if hook.next_deadline() <= now {
                hook.tick(&mut wire);
            }
        } else {
            self.shard.flush(|train| outbox.push_for_member(train.to, Datagrams::Train(train)));
        }
        outbox.flush(Duration::MAX);
    }

    /// Rests until the next beat, and then sleeps until there is anything to do. Orders and timers end a rest too.
    fn sleep(&mut self, began: Time, sockets: &[Option<Arc<Socket>>; 2]) {
        let beats = &self.setting.beats;
        let length = self.shard.beat().min(beat::SHORT).min(*beats.end()).max(*beats.start());
        let rested_at = began + self.beat.spend(began, length);
        let due_at = match sockets[0] {
            Some(_) => self.shard.wake_at().min(began + LOOK_PERIOD),
            None => self.shard.wake_at(),
        };
        self.wait(None, rested_at.min(self.shard.send_at()));
        let hook_at = self.hook.as_ref().map_or(Time::NEVER, |it| it.next_deadline());
        if rested_at < self.shard.send_at() {
            self.wait(sockets[1].as_deref(), due_at.min(hook_at));
        }
    }

    fn wait(&self, socket: Option<&Socket>, until: Time) {
        let (waker, timeout) = (&self.board.waker, until - self.setting.clock.now());
        waker.wait(socket.map_or(WakeFor::UrgentMail, WakeFor::Anything), timeout, || {
            waker.has_urgent()
        });
    }
}
