//! A client's stream of events: first what it missed, and then what happens from now on.

use std::collections::{BTreeSet, VecDeque};

use kestrel_protocol::Event;
use kestrel_shred::{Lanes, PublicKey, Slot};

use crate::client::numbering::InSlots;
use crate::client::replay::Replay;
use crate::client::subscribers::{Feed, TimedEvent};
use crate::error::Error;

/// A node's events, in order. See [`Transport::subscribe`](crate::Transport::subscribe).
pub struct Subscription {
    pub(crate) lanes: Lanes,
    /// One for each lane that is still to be replayed.
    pub(crate) replays: VecDeque<Replay>,
    pub(crate) live: Feed,
    /// The proofs that the replay had to leave out, because their files were damaged.
    pub(crate) owed: BTreeSet<(Slot, PublicKey)>,
}

impl Subscription {
    /// The memory that it holds for the forks until its replay has been read. That grows for as long as
    /// the root stands still, so a server must count it against its clients.
    pub fn replay_bytes(&self) -> usize {
        self.replays.iter().map(Replay::fork_bytes).sum()
    }

    /// The next event. If the call is cancelled, no event is lost.
    ///
    /// # Errors
    /// [`Error::Lagged`] if the subscriber fell too far behind, and [`Error::Stopped`] if the node
    /// has stopped. Either comes after all the events that were queued, and every later call
    /// returns it again. [`Error::Damaged`] if the replay needs a damaged block that no peer has sent
    /// within 10 s; the next call waits again.
    pub async fn next(&mut self) -> Result<TimedEvent, Error> {
        let mut timed = self.next_by_place().await.map_err(|it| it.in_slots(self.lanes))?;
        timed.event.renumber(self.lanes);
        Ok(timed)
    }

    async fn next_by_place(&mut self) -> Result<TimedEvent, Error> {
        while let Some(replay) = self.replays.front_mut() {
            match replay.next(&mut self.owed).await? {
                Some(timed) => return Ok(timed),
                None => _ = self.replays.pop_front(),
            }
        }
        loop {
            let timed = self.live.next().await?;
            let Event::ProofMended(proof) = timed.event else { return Ok(timed) };
            if self.owed.remove(&(proof.slot(), proof.signer())) {
                return Ok(TimedEvent { event: proof.into(), ..timed });
            }
        }
    }
}
