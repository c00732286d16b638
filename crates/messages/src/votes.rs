//! Passing votes on to the followers that ask for their topic.
//!
//! A topic that someone reads has a *feed*. It gets the votes to all that this node receives or sends, and those that the node
//! asks of the upstream which feeds it blocks. So votes go down the same trees as blocks, and each comes once.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use kestrel_node::protocol::{MAX_DEPTH, ReceivedVote};
use kestrel_node::quic::Roster;
use kestrel_node::{PublicKey, Topic};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;

use crate::error::Error;
use crate::hub::Hub;
use crate::limits::{MAX_TOPICS, QUEUED_VOTES, SHORT_BYTES};
use crate::peers;
use crate::pool::Shares;
use crate::wire::{Broken, Head, Kind, Stream};
use crate::{dial, tls};

/// A follower asks its upstream for at most this many topics on behalf of its own followers. The rest are its client's.
const TOPICS_FOR_OTHERS: usize = MAX_TOPICS / 2;

/// How long a node waits before it asks an upstream again that has ended or refused its votes.
const PAUSE: Duration = Duration::from_millis(250);

/// A vote that may have come through upstreams.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PassedVote {
    /// The validator that sent it. If it came `via` an upstream, that is only the upstream's word.
    pub from: PublicKey,
    /// The transport key of the upstream that passed it on; `None` if it came straight from its sender.
    pub via: Option<PublicKey>,
    /// What was sent.
    pub bytes: Bytes,
    /// How many of the topic's votes were dropped just before this one, because the reader or the way to it was too slow.
    pub missed: u64,
}

/// A vote, and how many upstreams have passed it on.
type Passed = (PassedVote, u8);

/// The votes of one topic. See [`Messenger::votes_from_upstreams`](crate::Messenger::votes_from_upstreams).
pub struct PassedVotes {
    hub: Arc<Hub>,
    topic: Topic,
    queue: mpsc::Receiver<Passed>,
}

impl PassedVotes {
    /// The next vote. If the call is cancelled, no vote is lost.
    ///
    /// # Errors
    /// [`Error::UpstreamFull`] or [`Error::Stopped`].
    pub async fn next(&mut self) -> Result<PassedVote, Error> {
        self.queue.recv().await.map(|(vote, _)| vote).ok_or_else(|| self.end())
    }

    /// Why the feed has ended.
    fn end(&self) -> Error {
        if self.hub.votes.feeds.lock().is_some() { Error::UpstreamFull } else { Error::Stopped }
    }
}

impl Drop for PassedVotes {
    fn drop(&mut self) {
        self.queue.close();
        let mut feeds = self.hub.votes.feeds.lock();
        let Some(feeds) = feeds.as_mut() else { return };
        if let Some(feed) = feeds.get_mut(&self.topic) {
            feed.readers.retain(|reader| !reader.queue.is_closed());
            if feed.readers.is_empty() {
                feed.asking.abort();
                feeds.remove(&self.topic);
            }
        }
        self.hub.votes.is_wanted.store(!feeds.is_empty(), Relaxed);
    }
}

/// For whom a feed is read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Audience {
    Client,
    Follower,
}

struct Reader {
    audience: Audience,
    queue: mpsc::Sender<Passed>,
    missed: u64,
}

struct Feed {
    readers: Vec<Reader>,
    asking: AbortHandle,
}

pub struct VoteFeeds {
    /// It is `None` once the node has stopped.
    feeds: Mutex<Option<HashMap<Topic, Feed>>>,
    /// Whether there is any feed. The packet thread leaves its votes in `arrivals`, and takes a lock only if that is full.
    is_wanted: AtomicBool,
    arrivals: mpsc::Sender<ReceivedVote>,
    arrived: tokio::sync::Mutex<mpsc::Receiver<ReceivedVote>>,
    /// The topics that each follower asks for, by its transport key.
    topics: Shares<PublicKey>,
}

impl VoteFeeds {
    pub fn new() -> Self {
        let (arrivals, arrived) = mpsc::channel(QUEUED_VOTES);
        let (feeds, topics) = (Some(HashMap::new()).into(), Shares::new(MAX_TOPICS));
        Self { feeds, is_wanted: false.into(), arrivals, arrived: arrived.into(), topics }
    }

    pub fn offer(&self, vote: &ReceivedVote) {
        if vote.is_to_all
            && self.is_wanted.load(Relaxed)
            && self.arrivals.try_send(vote.clone()).is_err()
        {
            self.each_reader(vote.topic, |it| it.missed = it.missed.saturating_add(1));
        }
    }

    fn each_reader(&self, topic: Topic, visit: impl FnMut(&mut Reader)) {
        let mut feeds = self.feeds.lock();
        let feed = feeds.as_mut().and_then(|it| it.get_mut(&topic));
        feed.into_iter().flat_map(|it| &mut it.readers).for_each(visit);
    }

    /// Hands out the votes that are offered, for ever.
    pub async fn spread(&self) {
        let mut arrived = self.arrived.lock().await;
        while let Some(ReceivedVote { from, topic, bytes, .. }) = arrived.recv().await {
            self.hand_out(topic, (PassedVote { from, via: None, bytes, missed: 0 }, 0));
        }
    }

    fn hand_out(&self, topic: Topic, (vote, hops): Passed) {
        self.each_reader(topic, |reader| {
            let missed = reader.missed.saturating_add(vote.missed);
            let is_queued =
                reader.queue.try_send((PassedVote { missed, ..vote.clone() }, hops)).is_ok();
            reader.missed = if is_queued { 0 } else { missed.saturating_add(1) };
        });
    }

    pub fn stop(&self) {
        self.feeds.lock().take();
    }
}

/// Reads the feed of `topic`. That is not begun if there are too many already, and each must be asked of an upstream.
pub fn read(hub: &Arc<Hub>, topic: Topic, audience: Audience) -> Result<PassedVotes, Error> {
    let is_fed = feeder(&hub.rosters.borrow()).is_some();
    let mut feeds = hub.votes.feeds.lock();
    let feeds = feeds.as_mut().ok_or(Error::Stopped)?;
    let is_for_others = |it: &&Feed| it.readers.iter().all(|it| it.audience == Audience::Follower);
    let has_share = audience == Audience::Client
        || feeds.values().filter(is_for_others).count() < TOPICS_FOR_OTHERS;
    if is_fed && (feeds.len() >= MAX_TOPICS || !has_share) && !feeds.contains_key(&topic) {
        return Err(Error::TooManyTopics);
    }
    let feed = feeds.entry(topic).or_insert_with(|| {
        let asking = hub.runtime.spawn(ask_feeders(hub.clone(), topic)).abort_handle();
        Feed { readers: Vec::new(), asking }
    });
    let (sender, queue) = mpsc::channel(QUEUED_VOTES);
    feed.readers.push(Reader { audience, queue: sender, missed: 0 });
    hub.votes.is_wanted.store(true, Relaxed);
    Ok(PassedVotes { hub: hub.clone(), topic, queue })
}

/// Serves a follower's request, until it stops reading or following.
pub async fn pass_on(hub: &Arc<Hub>, stream: &mut Stream, topic: Topic) -> Result<(), Broken> {
    let (_, follower) = tls::caller(&stream.link.connection).ok_or(Broken)?;
    let is_neighbour = peers::is_neighbour(&hub.rosters.borrow(), follower);
    let _place = hub.votes.topics.try_take_one(follower).filter(|_| is_neighbour).ok_or(Broken)?;
    let votes = match read(hub, topic, Audience::Follower) {
        Err(Error::TooManyTopics) => return Err(stream.turn_away()),
        votes => votes?,
    };
    let has_left = |it: &_| (!peers::is_neighbour(it, follower)).then_some(());
    tokio::select! {
        _ = peers::until(hub.rosters.clone(), has_left) => Err(Broken),
        ended = write_votes(stream, votes) => ended,
    }
}

async fn write_votes(stream: &mut Stream, mut votes: PassedVotes) -> Result<(), Broken> {
    loop {
        let next = stream.unless_given_up(votes.queue.recv()).await?;
        let Some((PassedVote { from, bytes, missed, .. }, hops)) = next else {
            return Err(if votes.end() == Error::UpstreamFull {
                stream.turn_away()
            } else {
                Broken
            });
        };
        let len = (bytes.len() as u32).to_le_bytes();
        let record = [&from.0[..], &[hops], &missed.to_le_bytes(), &len, &bytes].concat();
        stream.send.write_all(&record).await?;
    }
}

fn feeder(roster: &Roster) -> Option<PublicKey> {
    roster
        .neighbours
        .iter()
        .find(|it| it.is_feeder)
        .map(|it| it.key)
        .filter(|_| !peers::is_member(roster))
}

/// Takes the topic's votes from whichever upstream feeds this node, until it stops.
async fn ask_feeders(hub: Arc<Hub>, topic: Topic) {
    while let Some(upstream) = peers::until(hub.rosters.clone(), feeder).await {
        // Between two feeders the last one serves. A member gets its votes straight from their senders.
        let is_replaced = |it: &_| {
            (peers::is_member(it) || feeder(it).is_some_and(|key| key != upstream)).then_some(())
        };
        tokio::select! {
            _ = peers::until(hub.rosters.clone(), is_replaced) => continue,
            asked = ask(&hub, upstream, topic) => if asked.is_ok() {
                hub.votes.feeds.lock().as_mut().and_then(|it| it.remove(&topic));
                return;
            }
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// Ends well only if the upstream has no place for the topic.
async fn ask(hub: &Arc<Hub>, upstream: PublicKey, topic: Topic) -> Result<(), Broken> {
    let route = peers::find(&hub.rosters, |it| peers::routes(it, upstream).next()).await;
    let (dial::Outgoing { link, .. }, _in_use) =
        dial::connection(hub, route.ok_or(Broken)?).await?;
    let ends = link.connection.open_bi().await?;
    let mut stream = Stream::new(link, ends);
    stream.write_head(Head { kind: Kind::Votes, topic, len: 0 }).await?;
    let ended = read_votes(hub, &mut stream, upstream, topic).await;
    if stream.is_turned_away() { Ok(()) } else { ended }
}

async fn read_votes(
    hub: &Hub,
    stream: &mut Stream,
    upstream: PublicKey,
    topic: Topic,
) -> Result<(), Broken> {
    loop {
        let (from, [hops]) = (PublicKey(stream.read_array().await?), stream.read_array().await?);
        let missed = u64::from_le_bytes(stream.read_array().await?);
        let len = u32::from_le_bytes(stream.read_array().await?) as usize;
        let mut bytes = (len <= SHORT_BYTES).then(|| vec![0; len]).ok_or(Broken)?;
        stream.read_exact(&mut bytes).await?;
        // Followers that are cut off together can feed each other in a ring for a moment.
        if hops < MAX_DEPTH {
            let (via, bytes, hops) = (Some(upstream), bytes.into(), hops + 1);
            hub.votes.hand_out(topic, (PassedVote { from, via, bytes, missed }, hops));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn votes_that_find_the_messengers_thread_behind_are_counted_as_missed() {
        let (feeds, topic, (queue, mut votes)) = (VoteFeeds::new(), Topic(1), mpsc::channel(1));
        let readers = vec![Reader { audience: Audience::Client, queue, missed: 0 }];
        let feed = Feed { readers, asking: tokio::spawn(async {}).abort_handle() };
        feeds.feeds.lock().as_mut().unwrap().insert(topic, feed);
        feeds.is_wanted.store(true, Relaxed);
        let vote =
            ReceivedVote { from: PublicKey([1; 32]), topic, is_to_all: true, bytes: Bytes::new() };
        (0..QUEUED_VOTES + 5).for_each(|_| feeds.offer(&vote));
        let first = tokio::select! { () = feeds.spread() => None, first = votes.recv() => first };
        assert_eq!(first.unwrap().0.missed, 5);
    }
}
