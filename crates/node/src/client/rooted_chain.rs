//! The rooted chain as a stream, for a ledger that executes or indexes final blocks.

use kestrel_protocol::Event;
use kestrel_shred::{BlockRef, PerLane, Slot};

use crate::client::command::Command;
use crate::client::mailbox::Mailer;
use crate::client::numbering::View;
use crate::client::replay::Resume;
use crate::client::subscription::Subscription;
use crate::error::Error;

/// The rooted blocks, in order and each once. See [`Node::rooted_chain`](crate::Node::rooted_chain).
pub struct RootedChain {
    mailer: Mailer,
    view: View,
    /// In each lane, the blocks before this slot have been given, or were not asked for.
    from: PerLane<Slot>,
    /// It is `None` before the first call, and after the subscription has been cut off.
    events: Option<Subscription>,
}

impl RootedChain {
    pub(crate) fn new(mailer: Mailer, view: View, from: Slot) -> Self {
        let from = PerLane::new(view.lanes, |_| from);
        Self { mailer, view, from, events: None }
    }

    /// The next rooted block. If the call is cancelled or fails, no block is lost.
    pub async fn next(&mut self) -> Result<BlockRef, Error> {
        loop {
            let Some(events) = &mut self.events else {
                let lanes = self.view.lanes;
                let place = |lane| lanes.place(lanes.last_slot().min(self.from[lane]), lane);
                let from = self
                    .view
                    .shown()
                    .map(place)
                    .map(|from| Resume {
                        from,
                        has_seen_root: false,
                        has_followed: false,
                        is_by_slot: false,
                    })
                    .collect();
                let subscribe = |reply| Command::Subscribe(self.view, from, reply);
                self.events = Some(self.mailer.call(subscribe).await?);
                continue;
            };
            match events.next().await.map(|timed| (timed.event, timed.lane)) {
                Ok((Event::Rooted(block), Some(lane))) if block.slot >= self.from[lane] => {
                    self.from[lane] = block.slot.next();
                    return Ok(block);
                }
                Ok(_) | Err(Error::Forgotten(_)) => {}
                Err(Error::Lagged) => self.events = None,
                // The subscription itself would go on after the gap.
                Err(gap @ Error::BeforeStart { .. }) => {
                    self.events = None;
                    return Err(gap);
                }
                Err(error) => return Err(error),
            }
        }
    }
}
