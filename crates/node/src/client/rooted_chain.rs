//! The rooted chain as a stream, for a ledger that executes or indexes final blocks.

use kestrel_protocol::Event;
use kestrel_shred::{BlockRef, Slot};

use crate::client::command::Command;
use crate::client::mailbox::Mailer;
use crate::client::subscription::Subscription;
use crate::error::Error;

/// The rooted blocks, in order and each once. See [`Node::rooted_chain`](crate::Node::rooted_chain).
pub struct RootedChain {
    mailer: Mailer,
    /// The blocks before this slot have been given, or were not asked for.
    from: Slot,
    /// It is `None` before the first call, and after the subscription has been cut off.
    events: Option<Subscription>,
}

impl RootedChain {
    pub(crate) fn new(mailer: Mailer, from: Slot) -> Self {
        Self { mailer, from, events: None }
    }

    /// The next rooted block. If the call is cancelled or fails, no block is lost.
    pub async fn next(&mut self) -> Result<BlockRef, Error> {
        loop {
            let Some(events) = &mut self.events else {
                let subscribe = |reply| Command::Subscribe(Some(self.from), reply);
                self.events = Some(self.mailer.call(subscribe).await?);
                continue;
            };
            match events.next().await.map(|timed| timed.event) {
                Ok(Event::Rooted(block)) if block.slot >= self.from => {
                    self.from = block.slot.next();
                    return Ok(block);
                }
                Ok(_) => {}
                Err(Error::Lagged) => self.events = None,
                Err(error) => return Err(error),
            }
        }
    }
}
