//! Memory for messages. A long one never holds up a short one, nor a guest's a member's.
//!
//! A body holds all its room while it arrives. Slow senders may fill only most of the room that way, and wait for one another
//! beyond that. A body that turns out slow when they have filled their part is dropped, if another waits for its room.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use kestrel_node::PublicKey;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

use crate::limits::{
    Bound, LEAST_CHARGED_BYTES, LONG_PATIENCE, LONG_ROOM, PROMPT, PROMPT_PART, SHORT_BYTES,
    SHORT_ROOM,
};
use crate::peers::Peer;
use crate::pool::{Held, NEVER_CLOSED, Pool};
use crate::wire::Broken;

/// How often a slow body that is outside its part looks whether it must go.
const LOOK_PERIOD: Duration = Duration::from_secs(1);

/// The room of one size and class.
struct Section {
    pool: Pool<PublicKey>,
    for_slow: Semaphore,
    /// Until when each slow sender counts as that.
    slow: Mutex<HashMap<PublicKey, Instant>>,
    /// Each body that waits for the pool has a clone.
    waiting: Arc<()>,
}

impl Section {
    fn new(bound: Bound) -> Self {
        let for_slow = Semaphore::new(bound.all - bound.all / PROMPT_PART);
        Self { pool: Pool::new(bound), for_slow, slow: Mutex::default(), waiting: Arc::default() }
    }

    fn note_slow(&self, sender: PublicKey) {
        let (mut slow, now) = (self.slow.lock(), Instant::now());
        if slow.len() == slow.capacity() {
            slow.retain(|_, until| *until > now);
        }
        slow.insert(sender, now + LONG_PATIENCE);
    }
}

pub struct Room {
    short: [Section; 2],
    long: [Section; 2],
}

impl Default for Room {
    fn default() -> Self {
        Self { short: SHORT_ROOM.map(Section::new), long: LONG_ROOM.map(Section::new) }
    }
}

impl Room {
    pub async fn take(&self, peer: Peer, len: usize) -> Arrival<'_> {
        let sections = if len <= SHORT_BYTES { &self.short } else { &self.long };
        let (section, len) = (&sections[peer.class as usize], len.max(LEAST_CHARGED_BYTES));
        let share = section.pool.take_share(peer.name, len).await;
        let is_slow = section.slow.lock().get(&peer.name).is_some_and(|&it| it > Instant::now());
        let among_slow = match is_slow {
            true => Some(section.for_slow.acquire_many(len as u32).await.expect(NEVER_CLOSED)),
            false => None,
        };
        let _waiting = section.waiting.clone();
        let held = section.pool.take_beside(share, len).await;
        Arrival { section, sender: peer.name, len, held, among_slow, waited: Duration::ZERO }
    }
}

/// The room of a body that is not whole yet.
pub struct Arrival<'a> {
    section: &'a Section,
    sender: PublicKey,
    len: usize,
    held: Held,
    among_slow: Option<SemaphorePermit<'a>>,
    /// For how long the sender has kept it waiting.
    waited: Duration,
}

impl Arrival<'_> {
    /// Waits for a `step` of the sender's, unless the body must give up its room.
    pub async fn await_sender<T>(&mut self, step: impl Future<Output = T>) -> Result<T, Broken> {
        let mut step = pin!(step);
        loop {
            let (began, left) = (Instant::now(), PROMPT.saturating_sub(self.waited));
            let done = timeout(left.max(LOOK_PERIOD), &mut step).await;
            self.waited += began.elapsed();
            if self.waited >= PROMPT {
                self.join_the_slow()?;
            }
            if let Ok(done) = done {
                return Ok(done);
            }
        }
    }

    fn join_the_slow(&mut self) -> Result<(), Broken> {
        let Section { for_slow, waiting, .. } = self.section;
        self.section.note_slow(self.sender);
        if self.among_slow.is_none() {
            self.among_slow = for_slow.try_acquire_many(self.len as u32).ok();
        }
        let may_stay = self.among_slow.is_some() || Arc::strong_count(waiting) == 1;
        may_stay.then_some(()).ok_or(Broken)
    }

    /// The body is whole, and holds its room until it is read.
    pub fn end(self) -> Held {
        self.held
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;
    use crate::limits::{Class, MAX_MESSAGE_BYTES};

    fn peer(number: u8) -> Peer {
        let key = PublicKey([number; 32]);
        Peer { name: key, proved: key, class: Class::Member }
    }

    /// The longest wait for room of a prompt sender, in half an hour in which these validators never finish a body.
    async fn longest_wait(stalling: u8, len: usize) -> Duration {
        let room = &Room::default();
        let stall = |number| async move {
            loop {
                let mut arrival = room.take(peer(number), len).await;
                let _ = timeout(LONG_PATIENCE, arrival.await_sender(pending::<()>())).await;
            }
        };
        let prompt = async {
            let mut longest = Duration::ZERO;
            for _ in 0..180 {
                sleep(Duration::from_secs(10)).await;
                let began = Instant::now();
                room.take(peer(0), len).await;
                longest = longest.max(began.elapsed());
            }
            longest
        };
        let stalls = join_all((1..=stalling).flat_map(|it| [it; 8]).map(stall));
        tokio::select! { longest = prompt => longest, _ = stalls => unreachable!() }
    }

    // Bug 3041.
    #[tokio::test(start_paused = true)]
    async fn validators_that_never_finish_a_body_keep_out_a_prompt_one_only_briefly() {
        assert!(longest_wait(8, MAX_MESSAGE_BYTES).await <= 2 * PROMPT);
        assert!(longest_wait(128, SHORT_BYTES).await <= 2 * PROMPT);
    }

    #[tokio::test(start_paused = true)]
    #[should_panic = "bug 3041"]
    async fn a_hundred_such_validators_keep_it_out_no_longer() {
        assert!(longest_wait(100, MAX_MESSAGE_BYTES).await <= 2 * PROMPT, "bug 3041");
    }

    #[tokio::test(start_paused = true)]
    async fn slow_senders_beyond_their_part_lose_one_body_at_most_and_all_finish() {
        let room = &Room::default();
        let send = |number| async move {
            for attempt in 0.. {
                let mut arrival = room.take(peer(number), MAX_MESSAGE_BYTES).await;
                if arrival.await_sender(sleep(Duration::from_secs(100))).await.is_ok() {
                    return attempt;
                }
            }
            unreachable!()
        };
        assert!(join_all((0..16).map(send)).await.iter().all(|&it| it == 0), "nobody waits");
        assert!(join_all((16..100).map(send)).await.iter().all(|&it| it <= 1));
    }
}
