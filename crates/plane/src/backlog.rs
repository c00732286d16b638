//! What waits for one shard that runs apart. Every queue from the core to a shard is a [`Backlog`], and has its bounds.
//!
//! | kind | bound |
//! | --- | --- |
//! | a view | Only the latest waits, and it goes ahead of the orders. |
//! | a packet, or a peer's request | It is dropped beyond its room, as if the network had lost it. |
//! | any other order | It is never dropped. Once the backlog [is full](Backlog::is_full), the core must wait for the shard. |

use kestrel_link::io::shard_port::LinkView;
use kestrel_link::wire::class::Width;

use crate::remote::{Delivery, places};
use crate::seam::Order;
use crate::view::View;

/// The room for the packets that have just come, each of the usual size. It takes 17 MB.
const ROOM_FOR_PACKETS: usize = 8192;

/// An opening sets free all the packets that have waited for it, which may be this many. Their senders choose their
/// shards, so each has room for all of them, or for twice its part if that is more.
const MOST_SET_FREE: usize = 131_072;

/// So many other orders take 20 MB.
const MOST_ORDERS: usize = 65_536;

pub struct Backlog {
    link: Option<Box<LinkView>>,
    view: Option<View>,
    queue: Vec<Delivery>,
    packets: usize,
    set_free: usize,
    room_for_set_free: usize,
    orders: usize,
    /// The packets that have been dropped, and have had no other outcome.
    dropped: usize,
}

impl Backlog {
    /// That of one of `width` shards.
    pub fn new(width: Width) -> Self {
        let (link, view, queue, packets, set_free, orders, dropped) = Default::default();
        let room_for_set_free = MOST_SET_FREE.max(2 * MOST_SET_FREE / width.get());
        Self { link, view, queue, packets, set_free, room_for_set_free, orders, dropped }
    }

    pub fn push(&mut self, delivery: Delivery) {
        let (len, is_counted) = match delivery {
            Delivery::Link(link) => return self.link = Some(link),
            Delivery::Order(Order::View(view)) => return self.view = Some(view),
            Delivery::Datagram(ref bytes) => (bytes.len(), true),
            Delivery::Parsed(_) | Delivery::Order(Order::Lend(_)) => (0, true),
            Delivery::Order(Order::Take(ref came, ..) | Order::Handle(ref came)) => {
                (came.packet.wire_len(), came.is_counted)
            }
            Delivery::Order(_) | Delivery::Code(..) => {
                self.orders += 1;
                return self.queue.push(delivery);
            }
        };
        let (taken, room) = match is_counted {
            true => (&mut self.packets, ROOM_FOR_PACKETS),
            false => (&mut self.set_free, self.room_for_set_free),
        };
        if *taken < room {
            *taken += places(len);
            self.queue.push(delivery);
        } else {
            self.dropped += usize::from(is_counted);
        }
    }

    /// Takes all that waits, in the order in which the shard is to have it.
    pub fn take(&mut self) -> Vec<Delivery> {
        (self.packets, self.set_free, self.orders) = (0, 0, 0);
        let view = self.view.take().map(|it| Delivery::Order(Order::View(it)));
        self.queue.splice(..0, self.link.take().map(Delivery::Link).into_iter().chain(view));
        std::mem::take(&mut self.queue)
    }

    /// How many packets it has dropped since the last call.
    pub fn take_dropped(&mut self) -> usize {
        std::mem::take(&mut self.dropped)
    }

    pub fn is_empty(&self) -> bool {
        self.link.is_none() && self.view.is_none() && self.queue.is_empty()
    }

    /// Whether it should be given nothing more until the shard has taken what waits.
    pub fn is_full(&self) -> bool {
        self.orders >= MOST_ORDERS
    }
}
