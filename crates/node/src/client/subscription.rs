//! A client's stream of events: first what it missed, and then what happens from now on.

use crate::client::replay::Replay;
use crate::client::subscribers::{Feed, TimedEvent};
use crate::error::Error;

/// A node's events, in order. See [`Node::subscribe`](crate::Node::subscribe).
pub struct Subscription {
    pub(crate) replay: Option<Replay>,
    pub(crate) live: Feed,
}

impl Subscription {
    /// The next event. If the call is cancelled, no event is lost.
    ///
    /// # Errors
    /// [`Error::Lagged`] after the last event that a slow subscriber had room for, and
    /// [`Error::Stopped`] after the node's last. Either is final.
    pub async fn next(&mut self) -> Result<TimedEvent, Error> {
        if let Some(replay) = &mut self.replay {
            match replay.next().await? {
                Some(timed) => return Ok(timed),
                None => self.replay = None,
            }
        }
        self.live.next().await
    }
}
