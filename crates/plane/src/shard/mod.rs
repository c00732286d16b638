//! A shard as one state machine, without sockets, threads or clock.
//!
//! | module | what it follows |
//! | --- | --- |
//! | [`receive`] | a datagram, until it is known who sent it and whose business it is |
//! | [`whole`] | a whole shred: letting its set in, relaying it and adding it |
//! | [`bare`] | a bare shred, and when it is vetted |
//! | [`row`] | an answer that is used unverified |
//! | [`rebuild`] | a set that has enough shreds |

mod bare;
mod rebuild;
mod receive;
mod row;
mod whole;

use std::collections::VecDeque;

use kestrel_link::cluster::Cluster;
use kestrel_link::io::outcome::{Accepted, DropReason};
use kestrel_link::io::port::Port;
use kestrel_link::signature_budget::SignatureBudget;
use kestrel_link::time::Time;
use kestrel_link::wire::class::Width;
use kestrel_link::wire::packet::Route;
use kestrel_shred::VerifiedShred;

use crate::answers::Answers;
use crate::parked::{Awaited, Parked, Waiting};
use crate::router::{self, Notice, Router};
use crate::seam::{Core, Handover, Loan, Order, Pushed, Report, SetKey};
use crate::sets::Sets;
use crate::steering::Portion;
use crate::view::View;

type Outcome = Result<Accepted, DropReason>;

/// What the core has made of a packet that it was referred.
enum Answer {
    Take(Handover, Route, VerifiedShred),
    Lend(Loan),
}

/// Admits, checks, relays and rebuilds the shreds of some sets. All input goes through a [turn](Self::run).
pub struct Shard {
    portion: Portion,
    view: View,
    router: Box<dyn Router>,
    /// Those of shards that have been merged into this one, until they have sent what they had queued.
    retired: Vec<Box<dyn Router>>,
    sets: Sets,
    parked: Parked,
    asked: Answers,
    /// A forger gets one check here. Its new sets then go to the core, which has a budget for it.
    signatures: SignatureBudget,
    /// Until when bare shreds are vetted as they arrive.
    vets_until: Time,
    pushed: Pushed,
    /// These four hold what is to be done before the next datagram, the most urgent first. Each turn ends with them empty.
    purged: Vec<SetKey>,
    answers: VecDeque<Answer>,
    /// Packets that were parked or must be vetted.
    again: VecDeque<Waiting>,
    handed: VecDeque<Handover>,
}

impl Shard {
    pub fn new(cluster: &Cluster, view: View) -> Self {
        Self::with(Portion::All, router::for_cluster(cluster, &view), view)
    }

    /// Gives all sets to `width` new shards, which share this one's budgets.
    ///
    /// This one still sends what it has queued. Its next turn hands over the packets that were parked.
    pub fn split(&mut self, cluster: &Cluster, width: Width) -> Vec<Self> {
        self.portion = Portion::None;
        self.again.extend(self.parked.release_all());
        let nth = |(nth, sets)| {
            let (portion, router) =
                (Portion::Nth(nth, width), self.router.sibling(&self.view, width));
            Self {
                sets,
                vets_until: self.vets_until,
                ..Self::with(portion, router, self.view.clone())
            }
        };
        self.sets.split(cluster, width).into_iter().enumerate().map(nth).collect()
    }

    /// Takes back the sets of all the `shards` that [`split`](Self::split) made, whose progress must have been reported.
    ///
    /// What they have queued is still sent. Its next turn handles the packets that they had parked.
    pub fn merge(&mut self, shards: Vec<Self>) {
        // No order has reached this one since the split, so it goes by theirs.
        (self.portion, self.view) = (Portion::All, shards[0].view.clone());
        let heir = shards[0].router.sibling(&self.view, Width::ONE);
        self.retired.push(std::mem::replace(&mut self.router, heir));
        for mut shard in shards {
            self.router.learn_from(&*shard.router);
            self.retired.push(shard.router);
            self.sets.merge(shard.sets);
            self.again.extend(shard.parked.release_all());
            self.vets_until = self.vets_until.max(shard.vets_until);
        }
        self.retired.retain(|it| it.wake_at() < Time::NEVER);
    }

    fn routers(&mut self) -> impl Iterator<Item = &mut Box<dyn Router>> {
        self.retired.iter_mut().chain([&mut self.router])
    }

    fn with(portion: Portion, router: Box<dyn Router>, view: View) -> Self {
        Self {
            portion,
            router,
            view,
            retired: Vec::new(),
            sets: Sets::default(),
            parked: Parked::default(),
            asked: Answers::default(),
            signatures: SignatureBudget::default(),
            vets_until: Time(0),
            pushed: Pushed::default(),
            purged: Vec::new(),
            answers: VecDeque::new(),
            again: VecDeque::new(),
            handed: VecDeque::new(),
        }
    }

    /// One turn: obeys the core's orders, does `work`, and tells an inline core all that has changed.
    pub fn run(&mut self, core: &mut dyn Core, work: impl FnOnce(&mut Turn)) {
        let mut turn = Turn { shard: self, core };
        turn.obey_orders();
        turn.catch_up();
        work(&mut turn);
        turn.catch_up();
        turn.tell_received();
        if turn.core.is_inline() {
            turn.flush();
        }
    }

    /// Whether [`Turn::flush`] has anything to report.
    pub(crate) fn has_progress(&self) -> bool {
        self.sets.has_progress() || self.pushed.bytes > 0
    }

    /// When [`Turn::send`] is next needed.
    pub fn send_at(&self) -> Time {
        self.retired.iter().map(|it| it.wake_at()).fold(self.router.wake_at(), Time::min)
    }

    /// When [`Turn::ask_for_maps`] is next needed.
    pub fn ask_at(&self) -> Time {
        self.parked.wake_at()
    }

    fn obey(&mut self, now: Time, order: Order) {
        match order {
            Order::View(view) => {
                self.router.follow(&view);
                self.view = view;
            }
            Order::MapKnown(slot, id) => self.release(Awaited::RelayMap(slot, id)),
            Order::Purge(garblers) => self.purged.extend(self.sets.purge(&garblers)),
            Order::ForgetPeer(peer) => {
                // Strangers decide how many guests are dropped, and no guest's bare shred is ever kept as vetted.
                if !peer.is_guest() {
                    self.sets.purge(&[peer]);
                }
                self.routers().for_each(|it| it.forget_peer(peer));
                self.parked.forget_peer(peer);
                self.signatures.forget_peer(peer);
            }
            Order::ForgetWaves(slots) => {
                self.routers().for_each(|it| it.forget(&|slot| slots.contains(&slot)))
            }
            Order::Adopt(header) => self.sets.adopt(header),
            Order::Reopen { set, only_asked } => self.sets.reopen(set, only_asked),
            Order::Expect(set, claim) => self.asked.expect(now, set.id, claim),
            Order::Refuse(set) => {
                self.asked.close(set.id);
                self.sets.remove(set);
            }
            Order::Empty(slot) => self.sets.empty(slot),
            Order::Forget(slot) => self.sets.forget(slot),
            Order::Take(packet, route, shred) => {
                self.answers.push_back(Answer::Take(packet, route, shred))
            }
            Order::Lend(loan) => self.answers.push_back(Answer::Lend(loan)),
            Order::Handle(packet) => self.handed.push_back(packet),
        }
    }

    /// Sets free the packets that have waited for `awaited`.
    fn release(&mut self, awaited: Awaited) {
        self.again.extend(self.parked.release(awaited));
    }
}

/// A shard, with the core to which it reports, and by whose port it sends. The time is that of the core's `Env`.
pub struct Turn<'a> {
    shard: &'a mut Shard,
    core: &'a mut dyn Core,
}

impl Turn<'_> {
    /// Sends on the shreds that are queued, as far as the link and the budgets allow.
    pub fn send(&mut self) {
        let (env, out) = self.core.port();
        self.shard.routers().for_each(|it| it.send(env, out));
        self.shard.retired.retain(|it| it.wake_at() < Time::NEVER);
    }

    /// Has the core ask for some of the relay maps that packets wait for.
    pub fn ask_for_maps(&mut self) {
        let (env, out) = self.core.port();
        for (peer, (slot, id)) in self.shard.parked.draw_requests(env, out) {
            self.tell(Report::LacksMap(peer, slot, id));
        }
    }

    /// Drops the packets and the waves that have expired. It is due once in each [`SWEEP_PERIOD`](kestrel_link::SWEEP_PERIOD).
    pub fn sweep(&mut self) {
        let env = self.core.env();
        let is_over = |slot| !env.schedule().live(slot).contains(&env.now);
        self.shard.routers().for_each(|it| it.forget(&is_over));
        self.shard.parked.sweep(env.now);
        self.shard.asked.sweep(env.now);
        self.shard.sets.sweep();
    }

    fn out(&mut self) -> &mut dyn Port {
        self.core.port().1
    }

    fn tell(&mut self, report: Report) {
        self.tell_received();
        self.core.hear(report);
        self.obey_orders();
    }

    fn tell_received(&mut self) {
        if !self.shard.asked.received.is_empty() {
            self.shard.asked.received.drain(..).for_each(|it| self.core.hear(Report::Received(it)));
            self.obey_orders();
        }
    }

    fn tell_notice(&mut self, notice: Option<Notice>) {
        if let Some(notice) = notice {
            self.tell(Report::Router(notice));
        }
    }

    pub(crate) fn obey(&mut self, order: Order) {
        self.shard.obey(self.core.env().now, order);
    }

    fn obey_orders(&mut self) {
        while let Some(order) = self.core.poll_order() {
            self.obey(order);
        }
    }

    /// Reports what has been gathered up: the progress of sets, and the pushes.
    pub(crate) fn flush(&mut self) {
        while let Some(progress) = self.shard.sets.next_progress() {
            self.tell(Report::Progress(progress));
        }
        if self.shard.pushed.bytes > 0 {
            let pushed = std::mem::take(&mut self.shard.pushed);
            self.tell(Report::Pushed(pushed));
        }
    }

    /// Does what earlier packets and orders have left to do.
    ///
    /// The loop ends, because a packet comes back at most once for each of four reasons: the core has let it in, its set
    /// can take it now, its relay map has come, or its set has failed and it must be vetted.
    fn catch_up(&mut self) {
        loop {
            self.retry_purged();
            if let Some(answer) = self.shard.answers.pop_front() {
                self.take_answer(answer);
            } else if let Some(waiting) = self.shard.again.pop_front() {
                self.handle_waiting(waiting);
            } else if let Some(packet) = self.shard.handed.pop_front() {
                self.handle_handed(packet);
            } else {
                return;
            }
        }
    }

    fn take_answer(&mut self, answer: Answer) {
        match answer {
            Answer::Take(came, route, shred) => {
                let is_new = self.shard.sets.enter(shred.header());
                let outcome = self.take_whole(&came, route, shred, is_new);
                self.count(came.is_counted, outcome);
            }
            Answer::Lend(loan) => {
                let shreds = self.shard.sets.verified_shreds(loan.set).map(|own| {
                    let lacking = own.iter().filter(|shred| !loan.held.contains(shred.index()));
                    lacking.take(loan.count.into()).map(|shred| shred.clone().into()).collect()
                });
                self.tell(Report::Lent(loan, shreds));
            }
        }
    }

    fn count(&mut self, is_counted: bool, outcome: Outcome) {
        if is_counted {
            self.out().count_outcome(outcome);
        }
    }
}
