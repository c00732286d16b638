//! Handing whole blocks to their readers from memory.
//!
//! The readers share the latest blocks, and their queues only refer to those. So a slow reader pins no memory.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use kestrel_shred::{BlockInfo, Lane, Lanes, Set};

use crate::block::Block;
use crate::client::numbering::{InSlots, View};
use crate::client::subscribers::{Feed, Queues};
use crate::error::Error;

/// A block that has been verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// Here it is.
    Block(Block),
    /// It left memory before the reader came to it. [`Transport::fetch_block`](crate::Transport::fetch_block)
    /// gets it again.
    Missed {
        /// The block, without its bytes.
        info: BlockInfo,
        /// Its lane.
        lane: Lane,
    },
}

type Queued = (BlockInfo, Option<Weak<[Set]>>);

impl crate::client::feed::Item for Queued {}

/// The blocks that a node verifies. See [`Transport::deliveries`](crate::Transport::deliveries).
pub struct Deliveries {
    lanes: Lanes,
    queue: Feed<Queued>,
}

impl Deliveries {
    /// The next block. If the call is cancelled, no block is lost.
    ///
    /// # Errors
    /// [`Error::Lagged`] if the reader fell 4,096 blocks behind, and [`Error::Stopped`] if the node has stopped.
    pub async fn next(&mut self) -> Result<Delivery, Error> {
        let (lanes, (info, sets)) = (self.lanes, self.queue.next().await?);
        let missed =
            Delivery::Missed { info: info.in_slots(lanes), lane: lanes.lane_of(info.block.slot) };
        let block = sets.and_then(|sets| sets.upgrade()).map(|sets| Block { lanes, sets });
        Ok(block.map_or(missed, Delivery::Block))
    }
}

/// The packet thread's end of all [`Deliveries`].
pub(crate) struct BlockReaders {
    pub(crate) queues: Queues<Queued>,
    /// The oldest comes first.
    latest: VecDeque<Block>,
    held_bytes: usize,
    pub(crate) limit_bytes: usize,
}

impl BlockReaders {
    pub(crate) fn new(limit_bytes: usize) -> Self {
        Self { queues: Queues::default(), latest: VecDeque::new(), held_bytes: 0, limit_bytes }
    }

    pub(crate) fn add(&mut self, view: View) -> Result<Deliveries, Error> {
        Ok(Deliveries { lanes: view.lanes, queue: self.queues.add(view.only)? })
    }

    /// `block` is `None` if its bytes are not in memory.
    pub(crate) fn deliver(&mut self, lane: Lane, info: BlockInfo, block: Option<Block>) {
        self.queues
            .deliver(Some(lane), &(info, block.as_ref().map(|block| Arc::downgrade(&block.sets))));
        let weigh = |block: &Block| block.sets.iter().map(Set::memory_bytes).sum::<usize>();
        self.held_bytes += block.as_ref().map_or(0, weigh);
        while self.held_bytes > self.limit_bytes
            && let Some(oldest) = self.latest.pop_front()
        {
            self.held_bytes -= weigh(&oldest);
        }
        self.latest.extend(block);
        if self.queues.is_empty() {
            (self.latest, self.held_bytes) = Default::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block::tests::block;
    use crate::block_on;

    #[test]
    fn a_slow_reader_is_told_of_each_block_that_left_memory_and_delays_no_other() {
        let mut readers = BlockReaders::new(250_000);
        let [mut slow, mut quick] =
            [(); 2].map(|()| readers.add(View::of_all(Lanes::ONE)).unwrap());
        let make = |slot| block(slot, &[1; 100_000]);
        for slot in 0..5 {
            readers.deliver(Lane(0), make(slot).info(), Some(make(slot)));
            assert_eq!(block_on(quick.next()), Ok(Delivery::Block(make(slot))));
        }
        for slot in 0..3 {
            assert_eq!(
                block_on(slow.next()),
                Ok(Delivery::Missed { info: make(slot).info(), lane: Lane(0) })
            );
        }
        (3..5).for_each(|slot| assert_eq!(block_on(slow.next()), Ok(Delivery::Block(make(slot)))));
    }
}
