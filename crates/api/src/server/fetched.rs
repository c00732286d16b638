//! The blocks that a transport's answers to `FetchBlock` hold until their clients have read them.
//!
//! All answers share one room. A new answer may never be read, so the one that has been unread for longest lets go of
//! its block first. If its client reads on, it takes the block from the node's memory, without waiting for a place. If the
//! block has left that too, it waits for a place, fetches the block again, and then keeps it unless the client pauses.
//! So a block that is read steadily is fetched twice at most, and no order of reading waits for ever.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::stream::{self, Stream};
use kestrel_node::{Block, Error};
use tokio::time::{Instant, sleep, timeout};
use tonic::Status;

use super::refusal::refusal;
use crate::proto::BlockPart;

/// The bytes that the answers hold, beside the one that was read last. One block always has room.
const ROOM: usize = 32 << 20;

/// An answer that has fetched its block again keeps its place for this long after each part, and for the second time
/// while it fetches.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const TIME_TO_FETCH: Duration = Duration::from_secs(5);

/// How often an answer that waits for a place looks for one.
const LOOK_PERIOD: Duration = Duration::from_millis(10);

/// An answer fails if its block has not come back in this time. The peers may have forgotten it.
const PATIENCE: Duration = Duration::from_secs(20);

struct Place {
    answer: u64,
    /// It is `None` while it is being fetched.
    block: Option<Block>,
    len: usize,
    /// Until when it yields to no other. Only an answer that has had to fetch again has this.
    safe_until: Option<Instant>,
}

impl Place {
    fn is_safe(&self) -> bool {
        self.safe_until.is_some_and(|until| Instant::now() < until)
    }
}

#[derive(Default)]
pub(super) struct Fetched {
    /// The one that was read last is first.
    places: Mutex<VecDeque<Place>>,
    answers: AtomicU64,
}

/// One answer's use of the room.
struct Answer {
    number: u64,
    len: usize,
    has_fetched_again: bool,
    among: Arc<Fetched>,
}

impl Answer {
    fn places(&self) -> MutexGuard<'_, VecDeque<Place>> {
        self.among.places.lock().expect("nothing panics under this lock")
    }

    /// Takes the first place, at the cost of those that are not safe. It is safe for so `long` if it fits beside those
    /// that are. Returns whether it is.
    fn enter(&self, block: Option<Block>, long: Option<Duration>) -> bool {
        let mut places = self.places();
        places.retain(|it| it.answer != self.number);
        let safe: usize = places.iter().filter(|it| it.is_safe()).map(|it| it.len).sum();
        let long = long.filter(|_| safe == 0 || safe + self.len <= ROOM);
        if block.is_some() || long.is_some() {
            let mut bytes = safe + self.len;
            places.retain(|it| {
                it.is_safe() || {
                    bytes += it.len;
                    bytes <= ROOM
                }
            });
            let safe_until = long.map(|it| Instant::now() + it);
            places.push_front(Place { answer: self.number, block, len: self.len, safe_until });
        }
        long.is_some()
    }

    /// The block, for its next part.
    async fn read<R: Future<Output = Option<Block>>, F: Future<Output = Result<Block, Error>>>(
        &mut self,
        recall: impl Fn() -> R,
        fetch: impl Fn() -> F,
    ) -> Result<Block, Status> {
        let held = self
            .places()
            .iter()
            .find(|it| it.answer == self.number)
            .and_then(|it| it.block.clone());
        self.has_fetched_again |= held.is_none();
        let held = if held.is_some() { held } else { recall().await };
        let block = match held {
            Some(block) => block,
            None => {
                while !self.enter(None, Some(TIME_TO_FETCH)) {
                    sleep(LOOK_PERIOD).await;
                }
                let gone = "the block left memory while this answer was unread, and no peer has sent it again";
                timeout(PATIENCE, fetch())
                    .await
                    .or(Err(Status::unavailable(gone)))?
                    .map_err(refusal)?
            }
        };
        self.enter(Some(block.clone()), self.has_fetched_again.then_some(LONGEST_PAUSE));
        Ok(block)
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        self.places().retain(|it| it.answer != self.number);
    }
}

impl Fetched {
    /// The parts of `block`. If need be, `recall` gives it again from the node's memory, or else `fetch` from peers.
    pub(super) fn parts<R, S, F, G>(
        self: &Arc<Self>,
        block: Block,
        recall: S,
        fetch: G,
    ) -> impl Stream<Item = Result<BlockPart, Status>> + use<R, S, F, G>
    where
        R: Future<Output = Option<Block>>,
        S: Fn() -> R + Clone,
        F: Future<Output = Result<Block, Error>>,
        G: Fn() -> F + Clone,
    {
        let (info, sets) = (block.info(), block.chunks().count());
        let (number, len) = (self.answers.fetch_add(1, Relaxed), info.len as usize);
        let answer = Answer { number, len, has_fetched_again: false, among: self.clone() };
        let (headers, lane) = (block.headers().into(), block.lane().0.into());
        let first = BlockPart { info: Some(info.into()), headers, lane, ..Default::default() };
        answer.enter(Some(block), None);
        stream::try_unfold((Some(answer), first, 0), move |(answer, part, nth)| {
            let (recall, fetch) = (recall.clone(), fetch.clone());
            async move {
                let Some(mut answer) = answer else { return Ok(None) };
                let block = answer.read(recall, fetch).await?;
                let data = block.chunks().nth(nth).expect("an id names one block").clone();
                let last = nth + 1 == sets;
                let next = (Some(answer).filter(|_| !last), BlockPart::default(), nth + 1);
                Ok(Some((BlockPart { data, last, ..part }, next)))
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::StreamExt;
    use futures_util::future::join_all;
    use kestrel_shred::{ClusterId, CodingRule, SecretKey, Shredder, Slot};

    use super::*;

    const LEN: usize = 8_000_000;

    fn block() -> Block {
        let (key, bytes) = (SecretKey::from_seed([2; 32]), vec![7; LEN]);
        let shredder = Shredder::new(ClusterId([1; 32]), key, CodingRule::default(), Slot(1), None);
        let headers = shredder.sets(&bytes).flat_map(|it| it.header().to_signed_bytes());
        Block::from_parts(&Vec::from_iter([1, 0].into_iter().chain(headers)), bytes).unwrap()
    }

    async fn forgotten() -> Option<Block> {
        None
    }

    // Bug 3720.
    #[tokio::test(start_paused = true)]
    async fn answers_whose_blocks_are_in_memory_never_wait_for_one_another() {
        let (room, block, began) = (Arc::<Fetched>::default(), block(), Instant::now());
        let (recall, fetch) = (|| async { Some(block.clone()) }, || async { Ok(block.clone()) });
        let answer = |_| Box::pin(room.parts(block.clone(), recall, fetch));
        let mut answers = Vec::from_iter((0..12).map(answer));
        for nth in (0..12).cycle().take(12 * block.chunks().count()) {
            answers[nth].next().await.unwrap().unwrap();
        }
        assert_eq!(began.elapsed(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    #[should_panic = "bug 3720"]
    async fn a_fast_reader_whose_block_has_left_memory_does_not_wait_for_slow_ones() {
        let (room, block) = (Arc::<Fetched>::default(), block());
        let answer =
            || Box::pin(room.parts(block.clone(), forgotten, || async { Ok(block.clone()) }));
        let read_slowly = |_| answer().for_each(|_| sleep(Duration::from_millis(500)));
        let read_fast = async {
            sleep(Duration::from_secs(3)).await;
            let mut parts = answer();
            sleep(Duration::from_secs(1)).await;
            timeout(Duration::from_secs(10), parts.by_ref().count()).await
        };
        let (_, read) = tokio::join!(join_all((0..8).map(read_slowly)), read_fast);
        read.expect("bug 3720");
    }

    // Bug 3537.
    #[tokio::test(start_paused = true)]
    async fn answers_that_are_read_side_by_side_fetch_their_blocks_again_once_at_most() {
        let (room, block) = (Arc::<Fetched>::default(), block());
        let read = async |_| {
            let fetches = AtomicU64::new(0);
            let fetch = || async {
                fetches.fetch_add(1, Relaxed);
                sleep(Duration::from_millis(200)).await;
                Ok(block.clone())
            };
            let (mut parts, mut len) = (pin!(room.parts(block.clone(), forgotten, fetch)), 0);
            while let Some(part) = parts.next().await {
                len += part.unwrap().data.len();
                sleep(Duration::from_millis(60)).await;
            }
            (len, fetches.load(Relaxed))
        };
        for (len, fetches) in join_all((0..16).map(read)).await {
            assert!(len == LEN && fetches <= 1, "{len} bytes took {fetches} more fetches");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn answers_that_are_left_unread_give_way() {
        let (room, block) = (Arc::<Fetched>::default(), block());
        let answer =
            |_| Box::pin(room.parts(block.clone(), forgotten, || async { Ok(block.clone()) }));
        let mut answers = Vec::from_iter((0..16).map(answer));
        for nth in (0..16).chain(0..16) {
            timeout(Duration::from_secs(2), answers[nth].next()).await.unwrap().unwrap().unwrap();
        }
    }

    // Bug 3034.
    #[tokio::test(start_paused = true)]
    async fn an_answer_ends_with_an_error_if_its_block_does_not_come_back() {
        let (room, block) = (Arc::<Fetched>::default(), block());
        let answer = |_| Box::pin(room.parts(block.clone(), forgotten, std::future::pending));
        let mut answers = Vec::from_iter((0..16).map(answer));
        let end = timeout(Duration::from_secs(60), answers[0].next()).await.expect("it stalls");
        assert!(end.unwrap().is_err());
    }
}
