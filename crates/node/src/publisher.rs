//! Publishing a block as its bytes are produced.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use kestrel_protocol::{Protocol, PublishError, Time};
use kestrel_shred::{BlockRef, Slot};

use crate::Error;
use crate::driver::Driver;
use crate::mailbox::{Mailer, Reply};
use crate::waiters::Attempt;

/// A block that this node has begun to lead. Each set goes out as soon as its bytes are here.
///
/// Dropping it abandons the block. If nothing had been signed yet, the slot may be begun again;
/// otherwise it stays unfinished, since a slot is never signed twice.
pub struct Publisher {
    mailer: Mailer,
    slot: Slot,
    attempt: Attempt,
    outcome: Reply<BlockRef>,
    /// The outcome, once it has been taken.
    failure: Option<Error>,
}

impl Publisher {
    pub(crate) async fn begin(
        mailer: &Mailer,
        slot: Slot,
        parent: Option<BlockRef>,
    ) -> Result<Self, Error> {
        static ATTEMPTS: AtomicU64 = AtomicU64::new(0);
        let attempt = Attempt(ATTEMPTS.fetch_add(1, Relaxed));
        let (replier, outcome) = Reply::new();
        // Made first, so that the block is abandoned even if this call is cancelled.
        let publisher = Self { mailer: mailer.clone(), slot, attempt, outcome, failure: None };
        let begin = move |driver: &mut Driver| {
            // The end of an earlier attempt must not be taken for the end of this one.
            driver.drain();
            driver.protocol.begin_block(driver.now, slot, parent)?;
            driver.waiters.begin_block(slot, attempt, replier);
            Ok(())
        };
        mailer.call(begin).await?;
        Ok(publisher)
    }

    /// Adds bytes to the block, in pieces of any size.
    ///
    /// It does not wait for the node to take them, so a failure that they cause is returned by a
    /// later call, at the latest by [`Self::finish`].
    pub async fn append(&mut self, bytes: impl Into<Bytes>) -> Result<(), Error> {
        let (slot, bytes) = (self.slot, bytes.into());
        self.step(move |protocol, now| protocol.append_block(now, slot, bytes)).await
    }

    /// Ends the block, and returns its name once every shred is sent and it is on disk.
    ///
    /// If the root passes the slot first, it fails with [`PublishError::TooLate`].
    pub async fn finish(mut self) -> Result<BlockRef, Error> {
        let slot = self.slot;
        self.step(move |protocol, now| protocol.finish_block(now, slot)).await?;
        (&mut self.outcome).await
    }

    async fn step(
        &mut self,
        step: impl FnOnce(&mut Protocol, Time) -> Result<(), PublishError> + Send + 'static,
    ) -> Result<(), Error> {
        if self.failure.is_none() && self.outcome.is_ready() {
            self.failure = (&mut self.outcome).await.err();
        }
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        let (slot, attempt) = (self.slot, self.attempt);
        let work = move |driver: &mut Driver| {
            if driver.waiters.is_publishing(slot, attempt)
                && let Err(error) = step(&mut driver.protocol, driver.now)
            {
                // If the protocol has given the block up already, its event says why.
                driver.drain();
                abandon(driver, slot, attempt, error.into());
            }
        };
        self.mailer.send(work).await;
        Ok(())
    }
}

impl Drop for Publisher {
    fn drop(&mut self) {
        let (slot, attempt) = (self.slot, self.attempt);
        self.mailer.post(move |driver| abandon(driver, slot, attempt, Error::Stopped));
    }
}

fn abandon(driver: &mut Driver, slot: Slot, attempt: Attempt, why: Error) {
    if driver.waiters.is_publishing(slot, attempt) {
        driver.waiters.end_block(slot, Err(why));
        driver.protocol.abort_block(slot);
    }
}
