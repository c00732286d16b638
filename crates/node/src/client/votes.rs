//! Handing votes to their readers.
//!
//! Each reader has a bounded queue for each sender. So a reader that falls behind loses the oldest votes of
//! the senders that have sent the most, and no sender can push out another's.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::mem::take;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use kestrel_protocol::{Cluster, ReceivedVote, Time, Topic};
use kestrel_shred::PublicKey;
use tokio::sync::mpsc;

use crate::error::Error;

/// The members share this many places in each reader's queue equally.
const PLACES: usize = 16_384;
/// A longer vote takes several places.
const PLACE_BYTES: usize = 1392;

/// The senders are counted again after this long, since a removed validator is no longer heard after a time.
const RECOUNT_AFTER: Duration = Duration::from_secs(1);

/// The most readers that may be open.
const MAX_READERS: usize = 64;

/// A small message from a member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vote {
    /// The validator that sent it. Only this node can check that, so sign a vote that others must believe.
    pub from: PublicKey,
    /// What it sent.
    pub bytes: Bytes,
    /// How many of that validator's votes were dropped just before this one, because the reader was too slow.
    /// Votes that never reached the node are not counted.
    pub missed: u64,
}

/// The counts of votes by topic.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct VoteStats {
    /// The first 64 topics that this node's client has read or sent under. `None` has all others together.
    pub topics: BTreeMap<Option<Topic>, VoteCounts>,
}

/// The counts of one topic's votes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct VoteCounts {
    /// The votes that were sent. One to all counts once.
    pub sent: u64,
    /// Those that this node refused to send.
    pub refused: u64,
    /// Those that it received.
    pub received: u64,
    /// Those of them that were dropped because a reader was slow, or because there was none.
    pub unread: u64,
}

impl VoteStats {
    /// Only the client `may_add` a row, or a peer could use them up.
    fn row(&mut self, topic: Topic, may_add: bool) -> &mut VoteCounts {
        let has_room = may_add && self.topics.len() < MAX_READERS;
        let has_row = has_room || self.topics.contains_key(&Some(topic));
        self.topics.entry(has_row.then_some(topic)).or_default()
    }

    pub(crate) fn note_sent(&mut self, topic: Topic, is_sent: bool) {
        let row = self.row(topic, true);
        *(if is_sent { &mut row.sent } else { &mut row.refused }) += 1;
    }
}

/// One sender's votes that a reader has yet to take.
#[derive(Default)]
struct Unread {
    votes: VecDeque<Bytes>,
    /// The places that those take.
    places: usize,
    /// How often the sender is in [`Votes::senders`]. That is more than it has votes, if a long one has pushed out several.
    listed: usize,
    missed: u64,
}

fn places(vote: &Bytes) -> usize {
    vote.len().div_ceil(PLACE_BYTES).max(1)
}

impl Unread {
    fn pop(&mut self) -> Option<Bytes> {
        self.votes.pop_front().inspect(|vote| self.places -= places(vote))
    }
}

#[derive(Clone, Default)]
struct BySender(Arc<Mutex<HashMap<PublicKey, Unread>>>);

impl BySender {
    fn lock(&self) -> MutexGuard<'_, HashMap<PublicKey, Unread>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The votes of one topic. See [`Transport::votes`](crate::Transport::votes).
pub struct Votes {
    /// The sender of each unread vote, in the order of arrival.
    senders: mpsc::UnboundedReceiver<PublicKey>,
    unread: BySender,
}

impl Votes {
    /// The next vote. If the call is cancelled, no vote is lost. It fails only once the node has stopped.
    pub async fn next(&mut self) -> Result<Vote, Error> {
        loop {
            let from = self.senders.recv().await.ok_or(Error::Stopped)?;
            let mut by_sender = self.unread.lock();
            let unread = by_sender.get_mut(&from).expect("a sender that is listed has an entry");
            let vote =
                unread.pop().map(|bytes| Vote { from, bytes, missed: take(&mut unread.missed) });
            unread.listed -= 1;
            if unread.listed == 0 {
                by_sender.remove(&from);
            }
            if let Some(vote) = vote {
                return Ok(vote);
            }
        }
    }
}

/// The packet thread's end of a [`Votes`].
struct Reader {
    topic: Topic,
    senders: mpsc::UnboundedSender<PublicKey>,
    unread: BySender,
}

#[derive(Default)]
pub(crate) struct VoteReaders {
    readers: Vec<Reader>,
    /// How many validators are heard, with the revision of the cluster and the time at which they were counted.
    senders: Option<(usize, u64, Time)>,
    /// How many votes were dropped because a reader was slow, or because their topic had none.
    pub(crate) unread: u64,
    pub(crate) stats: VoteStats,
}

impl VoteReaders {
    pub(crate) fn add(&mut self, topic: Topic) -> Result<Votes, Error> {
        self.readers.retain(|reader| !reader.senders.is_closed());
        if self.readers.len() == MAX_READERS {
            return Err(Error::TooManySubscribers);
        }
        let ((senders, receiver), unread) = (mpsc::unbounded_channel(), BySender::default());
        self.readers.push(Reader { topic, senders, unread: unread.clone() });
        self.stats.row(topic, true);
        Ok(Votes { senders: receiver, unread })
    }

    /// How many validators can send votes.
    pub(crate) fn senders(&mut self, cluster: &Cluster, now: Time) -> usize {
        self.senders.take_if(|&mut (_, revision, at)| {
            revision != cluster.revision() || now >= at + RECOUNT_AFTER
        });
        let count = || cluster.known().filter(|&it| cluster.hears(it, now)).count().max(1);
        self.senders.get_or_insert_with(|| (count(), cluster.revision(), now)).0
    }

    /// Queues `vote` for each reader of its topic. It is from one of `members` possible senders.
    pub(crate) fn deliver(&mut self, vote: &ReceivedVote, members: usize) {
        self.readers.retain(|reader| !reader.senders.is_closed());
        let mut readers = self.readers.iter().filter(|it| it.topic == vote.topic).peekable();
        let unread_before = self.unread;
        self.unread += u64::from(readers.peek().is_none());
        for reader in readers {
            let mut by_sender = reader.unread.lock();
            let unread = by_sender.entry(vote.from).or_default();
            unread.votes.push_back(vote.bytes.clone());
            unread.places += places(&vote.bytes);
            while unread.places > PLACES.div_ceil(members) && unread.votes.len() > 1 {
                unread.pop();
                unread.missed += 1;
                self.unread += 1;
            }
            if unread.listed < unread.votes.len() {
                unread.listed += 1;
                let _ = reader.senders.send(vote.from);
            }
        }
        let row = self.stats.row(vote.topic, false);
        (row.received, row.unread) = (row.received + 1, row.unread + self.unread - unread_before);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block_on;

    fn vote(sender: u8, number: usize) -> ReceivedVote {
        let (from, bytes) = (PublicKey([sender; 32]), number.to_string().into());
        ReceivedVote { from, topic: Topic(1), is_to_all: true, bytes }
    }

    #[test]
    fn a_long_vote_takes_the_places_of_several_short_ones() {
        let (mut readers, members) = (VoteReaders::default(), PLACES / 16);
        let mut slow = readers.add(Topic(1)).unwrap();
        let long = ReceivedVote { bytes: vec![0; 12 * PLACE_BYTES].into(), ..vote(1, 0) };
        (0..16).for_each(|number| readers.deliver(&vote(1, number), members));
        (0..1000).for_each(|_| readers.deliver(&long, members));
        readers.deliver(&vote(1, 16), members);
        drop(readers);
        let read = std::iter::from_fn(|| block_on(slow.next()).ok());
        let read = Vec::from_iter(read.map(|vote| (vote.bytes.len(), vote.missed)));
        assert_eq!(read, [(long.bytes.len(), 16 + 999), (2, 0)]);
    }

    #[test]
    fn a_slow_reader_loses_only_the_oldest_votes_of_a_flood_and_is_told_how_many() {
        let (mut readers, members, share) = (VoteReaders::default(), PLACES / 8, 8);
        let mut slow = readers.add(Topic(1)).unwrap();
        readers.deliver(&vote(1, 0), members);
        (0..100_000).for_each(|number| readers.deliver(&vote(2, number), members));
        readers.deliver(&vote(1, 1), members);
        assert_eq!(readers.unread, 100_000 - share as u64);
        drop(readers);

        let read = Vec::from_iter(std::iter::from_fn(|| block_on(slow.next()).ok()));
        let told = |it: ReceivedVote, missed| Vote { from: it.from, bytes: it.bytes, missed };
        let mut expected = vec![told(vote(1, 0), 0), told(vote(2, 99_992), 99_992)];
        expected.extend((99_993..100_000).map(|number| told(vote(2, number), 0)));
        expected.push(told(vote(1, 1), 0));
        assert_eq!(read, expected);
        assert!(slow.unread.lock().is_empty());
    }
}
