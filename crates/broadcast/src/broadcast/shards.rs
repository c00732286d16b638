//! The core's end of its shards: the one that runs inline, and the queues to those that run apart.
//!
//! With a width of one, the inline shard has all sets. Otherwise it has none, and only opens the datagrams that are for the core.

use std::sync::Arc;
use std::time::Duration;

use kestrel_link::Link;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::port::Port;
use kestrel_link::io::shard_port::LinkView;
use kestrel_link::time::ms;
use kestrel_link::wire::class::{Class, Width};
use kestrel_link::wire::datagram::Datagram;
use kestrel_plane::leading::{Ticket, Uncoded};
use kestrel_plane::steering::Addressee;
use kestrel_plane::{Backlog, Core, Delivery, Order, Remote, Report, Reports, Shard, Turn, View};

use crate::broadcast::Broadcast;
use crate::held::Held;
use crate::ingest::Ingest;
use crate::relay::maps::RelayMaps;

/// While shards report, they are told this often what the link has measured and whose addresses it has confirmed.
const LINK_VIEW_PERIOD: Duration = ms(10);

/// What waits for the shards that run apart.
pub(super) struct Apart {
    width: Width,
    /// The latest that they were given.
    link_view: LinkView,
    /// By shard. The driver drains them after each batch of inputs.
    queues: Vec<Backlog>,
}

impl Apart {
    fn send(&mut self, class: Class, delivery: Delivery) {
        self.queues[class.shard(self.width)].push(delivery);
    }

    /// The shards take turns, so that the sets of one batch are coded side by side.
    pub(super) fn code(&mut self, ticket: Ticket, bytes: Uncoded) {
        self.queues[ticket.0 as usize % self.width.get()].push(Delivery::Code(ticket, bytes));
    }

    fn send_to_all(&mut self, delivery: impl Fn() -> Delivery) {
        self.queues.iter_mut().for_each(|queue| queue.push(delivery()));
    }

    fn renew_link_view(&mut self, link: &Link) {
        let view = LinkView::of(link);
        self.send_to_all(|| Delivery::Link(view.clone().into()));
        self.link_view = view;
    }

    /// Queues `order`, or returns it if it is for the inline shard.
    fn route(&mut self, env: &Env, order: Order) -> Option<Order> {
        match Addressee::of(&env.cluster, &order) {
            Addressee::Own => return Some(order),
            Addressee::One(class) => self.send(class, Delivery::Order(order)),
            Addressee::All => self.send_to_all(|| Delivery::Order(order.clone())),
        }
        None
    }
}

/// The core, while its inline shard has a turn.
struct Inline<'a>(&'a mut Broadcast, &'a mut Link);

impl Core for Inline<'_> {
    fn env(&self) -> &Env {
        &self.1.env
    }

    fn port(&mut self) -> (&Env, &mut dyn Port) {
        (&self.1.env, &mut self.1.out)
    }

    fn hear(&mut self, report: Report) {
        self.0.handle_report(self.1, report);
    }

    fn is_inline(&self) -> bool {
        true
    }

    fn poll_order(&mut self) -> Option<Order> {
        let Self(core, link) = self;
        if let Some(apart) = core.apart.as_mut().filter(|it| !it.link_view.is_current(link)) {
            apart.renew_link_view(link);
        }
        loop {
            let order = core.next_order()?;
            let Some(apart) = &mut core.apart else { return Some(order) };
            if let Some(own) = apart.route(&link.env, order) {
                return Some(own);
            }
        }
    }
}

pub(super) fn make_view(relay_maps: &mut RelayMaps, ingest: &Ingest, held: &Held) -> View {
    let (maps, seats) = relay_maps.routes();
    View { maps, seats, banned: ingest.bans.banned.clone(), fresh_from: held.fresh_from.clone() }
}

impl Broadcast {
    /// Gives all sets to `width` shards, which the driver is to run. The driver must then
    /// drain [`take_deliveries`](Self::take_deliveries) after each batch of inputs, and pass on what the shards [report](Self::hear).
    ///
    /// Unless they `send_themselves`, their runs leave through the link.
    pub fn split(&mut self, link: &mut Link, width: Width, send_themselves: bool) -> Vec<Remote> {
        assert!(self.apart.is_none(), "the sets have been given away already");
        self.give_orders(link);
        link.env.width = width;
        link.out.lines.set_width(width);
        let queues = std::iter::repeat_with(|| Backlog::new(width)).take(width.get()).collect();
        self.apart = Some(Apart { width, link_view: LinkView::of(link), queues }.into());
        let shards =
            self.shard.as_mut().expect("no turn is under way").split(&link.env.cluster, width);
        let shards = shards.into_iter().map(|it| Remote::new(it, link, send_themselves)).collect();
        self.give_orders(link);
        shards
    }

    /// Takes back all the shards that [`split`](Self::split) gave out, in their order, and gives their sets to the inline one.
    /// They must have taken each delivery that the driver has taken, and been flushed, and their reports must have been heard.
    pub fn merge(&mut self, link: &mut Link, mut shards: Vec<Remote>) {
        let now = link.env.now;
        loop {
            for shard in &mut shards {
                shard.report_all(now).into_iter().for_each(|it| self.hear(link, it));
            }
            if !self.has_deliveries(link) {
                break;
            }
            self.take_deliveries(link, |nth, all| {
                all.into_iter().for_each(|it| shards[nth].take(now, it))
            });
        }
        (self.apart, link.env.width) = (None, Width::ONE);
        link.out.lines.set_width(Width::ONE);
        let inline = self.shard.as_mut().expect("no turn is under way");
        inline.merge(shards.into_iter().map(Remote::into_shard).collect());
        self.give_orders(link);
    }

    /// Calls `deliver` for each shard that has something waiting, with its number.
    pub fn take_deliveries(
        &mut self,
        link: &mut Link,
        mut deliver: impl FnMut(usize, Vec<Delivery>),
    ) {
        if self.has_deliveries(link) {
            self.give_orders(link);
            let queues = self.apart.iter_mut().flat_map(|it| &mut it.queues).enumerate();
            for (nth, queue) in queues.filter(|(_, queue)| !queue.is_empty()) {
                link.out.count_many(Counter::PacketQueueFull, queue.take_dropped());
                deliver(nth, queue.take());
            }
        }
    }

    pub(super) fn has_deliveries(&self, link: &Link) -> bool {
        self.apart.as_ref().is_some_and(|apart| {
            apart.queues.iter().any(|it| !it.is_empty())
                || self.ingest.assembly.has_orders()
                || !self.is_view_current()
                || !apart.link_view.is_current(link)
        })
    }

    /// Takes what a shard has said. Those of one shard must come in their order.
    pub fn hear(&mut self, link: &mut Link, reports: Reports) {
        for report in reports.open(link) {
            // A guest may have been dismissed since.
            if report.peer().is_none_or(|it| !it.is_guest() || link.out.guests().get(it).is_some())
            {
                self.handle_report(link, report);
            }
        }
        let is_old =
            |it: &&mut Box<Apart>| link.env.now >= it.link_view.made_at() + LINK_VIEW_PERIOD;
        if let Some(apart) = self.apart.as_mut().filter(is_old) {
            apart.renew_link_view(link);
        }
        self.give_orders(link);
    }

    /// Takes datagrams from the network. The more at once, the less each costs.
    pub fn receive_datagrams(&mut self, link: &mut Link, datagrams: &[&[u8]]) {
        if self.apart.is_none() {
            return self.run_shard(link, |shard| shard.receive_datagrams(datagrams));
        }
        self.give_orders(link);
        let mut own = Vec::with_capacity(datagrams.len());
        for &datagram in datagrams {
            match Class::of_shreds_in(datagram).zip(self.apart.as_mut()) {
                Some((class, apart)) => apart.send(class, Delivery::Datagram(datagram.into())),
                None => own.push(datagram),
            }
        }
        self.run_shard(link, |shard| shard.receive_datagrams(&own));
        self.step_shards(link);
    }

    /// Takes one datagram that has already been parsed. It goes the same way as its bytes would.
    pub fn receive(&mut self, link: &mut Link, datagram: Datagram) {
        if let Some(apart) = &mut self.apart
            && datagram.head.class != Class::MESSAGES
        {
            apart.send(datagram.head.class, Delivery::Parsed(datagram));
        } else {
            self.run_shard(link, |shard| shard.receive(datagram));
        }
        self.step_shards(link);
    }

    /// Gives the inline shard a turn, after which the table is up to date with it, and no order waits.
    pub(super) fn run_shard(&mut self, link: &mut Link, work: impl FnOnce(&mut Turn)) {
        let mut shard = self.shard.take().expect("the core answers a report only with orders");
        shard.run(&mut Inline(self, link), work);
        self.shard = Some(shard);
    }

    /// Queues an order. All are in the table's queue, since none may overtake another.
    pub(super) fn order(&mut self, order: Order) {
        self.ingest.assembly.order(order);
    }

    /// Has the orders that wait carried out, or queued for their shards.
    pub(super) fn give_orders(&mut self, link: &mut Link) {
        self.run_shard(link, |_| {});
    }

    pub(super) fn shard(&self) -> &Shard {
        self.shard.as_ref().expect("the core answers a report only with orders")
    }

    fn is_view_current(&self) -> bool {
        !self.relay_maps.has_changed()
            && Arc::ptr_eq(&self.view.banned, &self.ingest.bans.banned)
            && Arc::ptr_eq(&self.view.fresh_from, &self.held.fresh_from)
    }

    fn next_order(&mut self) -> Option<Order> {
        if !self.is_view_current() {
            self.view = make_view(&mut self.relay_maps, &self.ingest, &self.held);
            return Some(Order::View(self.view.clone()));
        }
        let order = self.ingest.assembly.poll_order()?;
        if let Order::Forget(slot) = order {
            self.held.note_out_of_memory(slot);
        }
        Some(order)
    }
}
