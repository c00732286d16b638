//! The turns of the client's messages and fetches, and the connections that carry them.
//!
//! A node refuses a connection's waiting calls beyond 256. So messages wait here, by their peer, topic and size, and those
//! that the client's own connection has no place for go on further ones.

use std::fmt;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;

use kestrel_messages::{Bound, Held, SHORT_BYTES};
use kestrel_node::Topic;
use kestrel_shred::PublicKey;
use tokio::runtime::Handle;
use tokio::time::sleep;
use tonic::transport::{Channel, Endpoint};

/// The messages and fetches on one connection, which leaves some calls for others.
const CALLS: usize = 192;

/// A peer's first call of each topic and size, and the further ones.
const TO_PEERS: [Bound; 2] =
    [Bound { each: 1, all: 2 * CALLS }, Bound { each: 47, all: 4 * CALLS }];

/// A call to the leaders stays open for as long as a dead one takes to fail, so one topic may need many.
const TO_LEADERS: [Bound; 2] =
    [Bound { each: 1, all: CALLS }, Bound { each: 9 * CALLS, all: 9 * CALLS }];

/// Together, as many fetches as a transport takes at once.
const FETCHES: [Bound; 2] = [Bound { each: 1, all: 1 }, Bound { each: 1023, all: 1023 }];

/// A further call counts once more for each so many bytes, since the node holds them while it waits.
const BYTES_PER_TURN: usize = 1 << 20;

/// A further connection closes with its last call, but not before this age.
const LEAST_LIFE: Duration = Duration::from_secs(10);

pub(super) struct Turns {
    /// Both are by topic, and by whether the message is long.
    to_peers: kestrel_messages::Turns<(PublicKey, Topic, bool)>,
    to_leaders: kestrel_messages::Turns<(Topic, bool)>,
    fetches: kestrel_messages::Turns<()>,
    /// Each turn holds its connection, which is how they are counted. The turns bound the further ones at 22.
    own: Arc<Channel>,
    further: Mutex<Vec<Weak<Channel>>>,
    endpoint: Endpoint,
    runtime: Handle,
}

/// The right to have one call open.
pub(super) struct Turn {
    channel: Arc<Channel>,
    _held: Held,
}

impl Turn {
    pub(super) fn channel(&self) -> Channel {
        Channel::clone(&self.channel)
    }
}

impl Turns {
    /// `channel` is the client's own connection to `endpoint`, on the current runtime.
    pub(super) fn new(endpoint: Endpoint, channel: Channel) -> Self {
        Self {
            to_peers: kestrel_messages::Turns::new(TO_PEERS[0], TO_PEERS[1]),
            to_leaders: kestrel_messages::Turns::new(TO_LEADERS[0], TO_LEADERS[1]),
            fetches: kestrel_messages::Turns::new(FETCHES[0], FETCHES[1]),
            own: channel.into(),
            further: Mutex::default(),
            endpoint,
            runtime: Handle::current(),
        }
    }

    /// Waits for the turn of `len` bytes to a peer, or with `None` to the leaders.
    pub(super) async fn take(&self, to: Option<PublicKey>, topic: Topic, len: usize) -> Turn {
        let (is_long, weight) = (len > SHORT_BYTES, 1 + len / BYTES_PER_TURN);
        let held = match to {
            Some(to) => self.to_peers.take((to, topic, is_long), weight).await,
            None => self.to_leaders.take((topic, is_long), weight).await,
        };
        self.on_a_connection(held)
    }

    /// Waits for the turn of a fetch of a block.
    pub(super) async fn take_for_fetch(&self) -> Turn {
        self.on_a_connection(self.fetches.take((), 1).await)
    }

    fn on_a_connection(&self, _held: Held) -> Turn {
        let own = Some(self.own.clone()).filter(|it| Arc::strong_count(it) <= CALLS + 1);
        Turn { channel: own.unwrap_or_else(|| self.further_connection()), _held }
    }

    /// Prepares a call for which the node had no place. Other calls may fill the client's own connection for good, whereas
    /// on a further one, only cancelled messages are in the way.
    pub(super) async fn make_way(&self, turn: &mut Turn, wait: Duration) {
        if Arc::ptr_eq(&turn.channel, &self.own) {
            turn.channel = self.further_connection();
        } else {
            // The caller need not be on a runtime.
            let _ = self.runtime.spawn(async move { sleep(wait).await }).await;
        }
    }

    /// The first that has a place.
    fn further_connection(&self) -> Arc<Channel> {
        let mut further = self.further.lock().unwrap_or_else(PoisonError::into_inner);
        further.retain(|it| it.strong_count() > 0);
        let open = further.iter().filter(|it| it.strong_count() <= CALLS).find_map(Weak::upgrade);
        open.unwrap_or_else(|| {
            let _entered = self.runtime.enter();
            let channel = Arc::new(self.endpoint.connect_lazy());
            further.push(Arc::downgrade(&channel));
            let kept = channel.clone();
            tokio::spawn(async move {
                sleep(LEAST_LIFE).await;
                drop(kept);
            });
            channel
        })
    }
}

impl fmt::Debug for Turns {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Turns")
    }
}
