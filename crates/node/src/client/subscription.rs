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
    /// [`Error::Lagged`] if the subscriber fell too far behind, and [`Error::Stopped`] if the node
    /// has stopped. Either comes after all the events that were queued, and every later call
    /// returns it again. [`Error::Damaged`] if the replay needs a damaged block that no peer has sent
    /// within 10 s; the next call waits again.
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
