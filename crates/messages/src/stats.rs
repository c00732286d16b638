//! What a messenger has counted. Only this node's own client can give a topic a row, so peers cannot add any.

use std::collections::BTreeMap;

use kestrel_node::Topic;
use parking_lot::Mutex;

use crate::limits::MAX_TOPICS;

/// The counts of a node's messages since it started.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Stats {
    /// The first 64 topics that were sent under or listened to. `None` has all later ones together.
    pub topics: BTreeMap<Option<Topic>, TopicStats>,
    /// The connections that are open, or being made.
    pub connections: usize,
    /// The messages that came under a topic with no listener.
    pub unheard: u64,
    /// The callers that proved a key which is no peer's.
    pub strangers_refused: u64,
    /// The attempts to connect that found too many handshakes under way.
    pub handshakes_put_off: u64,
    /// The datagrams that were dropped because the messenger's thread was behind.
    pub datagrams_dropped: u64,
}

/// The counts of one topic. A question counts as a message, and its answer only as bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct TopicStats {
    /// The calls that have succeeded.
    pub sent: u64,
    /// Their bytes, and those of this node's answers.
    pub sent_bytes: u64,
    /// The calls that have failed, by [reason](crate::Error::reason), or as `given_up` by their callers.
    pub failed: BTreeMap<&'static str, u64>,
    /// The calls that are under way or waiting.
    pub sending: u64,
    /// The messages that have been queued for the listener.
    pub received: u64,
    /// Their bytes, and those of the peers' answers.
    pub received_bytes: u64,
    /// The messages that the listener has yet to take.
    pub unread: u64,
}

impl TopicStats {
    pub(crate) fn note_received(&mut self, len: usize) {
        self.received += 1;
        self.received_bytes += len as u64;
    }
}

impl Stats {
    pub(crate) fn row(&mut self, topic: Topic) -> &mut TopicStats {
        let has_row = self.topics.len() < MAX_TOPICS || self.topics.contains_key(&Some(topic));
        self.topics.entry(has_row.then_some(topic)).or_default()
    }
}

#[derive(Default)]
pub struct Counters(Mutex<Stats>);

impl Counters {
    pub fn count(&self, change: impl FnOnce(&mut Stats)) {
        change(&mut self.0.lock());
    }

    pub fn count_topic(&self, topic: Topic, change: impl FnOnce(&mut TopicStats)) {
        self.count(|stats| change(stats.row(topic)));
    }

    pub fn snapshot(&self) -> Stats {
        self.0.lock().clone()
    }
}
