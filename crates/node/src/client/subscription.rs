//! A client's stream of events: first what it missed, and then what happens from now on.

use std::collections::BTreeSet;

use kestrel_protocol::Event;
use kestrel_shred::{Lanes, PublicKey, Slot};

use crate::client::numbering::InSlots;
use crate::client::replay::Replays;
use crate::client::subscribers::{Feed, TimedEvent};
use crate::error::Error;

/// A node's events, in order. See [`Transport::subscribe`](crate::Transport::subscribe).
pub struct Subscription {
    pub(crate) lanes: Lanes,
    pub(crate) replays: Replays,
    pub(crate) live: Feed,
    /// The proofs that the replay had to leave out, because their files were damaged.
    pub(crate) owed: BTreeSet<(Slot, PublicKey)>,
}

impl Subscription {
    /// The memory that it holds for the forks and the missing slots until its replay has been read. That grows for as long as
    /// the root stands still, so a server must count it against its clients.
    pub fn replay_bytes(&self) -> usize {
        self.replays.bytes()
    }

    /// The next event. If the call is cancelled, no event is lost.
    ///
    /// # Errors
    /// [`Error::Lagged`] if the subscriber fell too far behind, and [`Error::Stopped`] if the node
    /// has stopped. Either comes after all the events that were queued, and every later call
    /// returns it again. [`Error::Damaged`] if the replay needs a damaged block that no peer has sent
    /// within 10 s; the next call waits again. [`Error::Forgotten`] if the replay would lack some missing
    /// slots or refused roots, and [`Error::BeforeStart`] if it would lack roots; the next call goes on without those.
    pub async fn next(&mut self) -> Result<TimedEvent, Error> {
        let mut timed = self.next_by_place().await.map_err(|it| it.in_slots(self.lanes))?;
        timed.event.renumber(self.lanes);
        Ok(timed)
    }

    async fn next_by_place(&mut self) -> Result<TimedEvent, Error> {
        loop {
            let timed = self.replays.next(&mut self.live, &mut self.owed).await?;
            let Event::ProofMended(proof) = timed.event else { return Ok(timed) };
            if self.owed.remove(&(proof.slot(), proof.signer())) {
                return Ok(TimedEvent { event: proof.into(), ..timed });
            }
        }
    }
}
