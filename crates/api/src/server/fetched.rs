//! The blocks that a transport's answers to `FetchBlock` hold until their clients have read them.
//!
//! All answers share one room. An answer that has not been read for longest lets go of its block first, and fetches it
//! again if its client reads on. So no order of reading makes one answer wait for another.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use futures_util::stream::{self, Stream};
use kestrel_node::{Block, Error};

use crate::proto::BlockPart;

/// The bytes that the answers hold, unless the one that was read last has more.
const ROOM: usize = 32 << 20;

#[derive(Default)]
pub(super) struct Fetched {
    /// By the number of their answers, and with their lengths. The one that was read last is first.
    held: Mutex<VecDeque<(u64, Block, usize)>>,
    answers: AtomicU64,
}

/// One answer's place in the room.
struct Answer {
    number: u64,
    among: Arc<Fetched>,
}

impl Answer {
    fn held(&self) -> MutexGuard<'_, VecDeque<(u64, Block, usize)>> {
        self.among.held.lock().expect("nothing panics under this lock")
    }

    fn take(&self) -> Option<(Block, usize)> {
        let mut held = self.held();
        let place = held.iter().position(|it| it.0 == self.number)?;
        held.remove(place).map(|(_, block, len)| (block, len))
    }

    fn keep(&self, (block, len): (Block, usize)) {
        let (mut held, mut bytes) = (self.held(), len);
        let fitting = held.iter().take_while(|it| {
            bytes += it.2;
            bytes <= ROOM
        });
        let fitting = fitting.count();
        held.truncate(fitting);
        held.push_front((self.number, block, len));
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        self.take();
    }
}

impl Fetched {
    /// The parts of `block`, which `fetch` gives again if need be.
    pub(super) fn parts<F: Future<Output = Result<Block, Error>>, G: Fn() -> F + Clone>(
        self: &Arc<Self>,
        block: Block,
        fetch: G,
    ) -> impl Stream<Item = Result<BlockPart, Error>> + use<F, G> {
        let answer = Answer { number: self.answers.fetch_add(1, Relaxed), among: self.clone() };
        let (info, sets) = (block.info(), block.chunks().count());
        let (headers, lane) = (block.headers().into(), block.lane().0.into());
        let first = BlockPart { info: Some(info.into()), headers, lane, ..Default::default() };
        answer.keep((block, info.len as usize));
        stream::try_unfold((Some(answer), first, 0), move |(answer, part, nth)| {
            let fetch = fetch.clone();
            async move {
                let Some(answer) = answer else { return Ok(None) };
                let held = match answer.take() {
                    Some(held) => held,
                    None => (fetch().await?, info.len as usize),
                };
                let data = held.0.chunks().nth(nth).expect("an id names one block").clone();
                let last = nth + 1 == sets;
                let answer = Some(answer).filter(|_| !last).inspect(|it| it.keep(held));
                Ok(Some((
                    BlockPart { data, last, ..part },
                    (answer, BlockPart::default(), nth + 1),
                )))
            }
        })
    }
}
