//! Simplex's network, made of Kestrel's votes. Each of its channels is a topic.

use std::collections::BTreeSet;
use std::fmt;
use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::SystemTime;

use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::{Signer, ed25519};
use commonware_p2p::{BlockedSubscription, CheckedSender, LimitedSender, Message, Recipients};
use commonware_runtime::IoBufs;
use commonware_utils::NZUsize;
use commonware_utils::channel::ring;
use commonware_utils::ordered::Set;
use kestrel_node::{Error, Node, PublicKey, Topic, Votes};

use crate::epoch;
use crate::validator::{kestrel_key, voting_key};

type Key = ed25519::PublicKey;

/// Simplex repeats a lost message only after seconds. At 15% loss, all three copies are lost once in 300 times.
const COPIES: usize = 3;

/// One epoch's members. Each epoch has topics of its own, since an engine blocks a peer for a vote of another.
#[derive(Clone)]
pub struct Network {
    node: Node,
    me: Key,
    epoch: u64,
    members: Arc<[(Key, PublicKey)]>,
    blocked: Arc<Mutex<Blocked>>,
}

#[derive(Default)]
struct Blocked {
    keys: BTreeSet<Key>,
    watchers: Vec<ring::Sender<Set<Key>>>,
}

impl Network {
    pub fn new(node: Node, me: Key, epoch: u64) -> Self {
        let keys = |index| (voting_key(index).public_key(), kestrel_key(index).public());
        let members = epoch::members(epoch).map(keys).collect();
        Self { node, me, epoch, members, blocked: Arc::default() }
    }

    /// The engine's channels for votes, for certificates, and for fetching old certificates.
    pub async fn channels(&self) -> Result<[(Sender, Receiver); 3], Error> {
        let channel = async |nth| {
            let topic = Topic(3 * self.epoch as u32 + nth);
            let receiver = Receiver { network: self.clone(), votes: self.node.votes(topic).await? };
            Ok::<_, Error>((Sender { network: self.clone(), topic }, receiver))
        };
        Ok([channel(0).await?, channel(1).await?, channel(2).await?])
    }

    fn blocked(&self) -> MutexGuard<'_, Blocked> {
        self.blocked.lock().expect("no holder panics")
    }
}

impl commonware_p2p::Blocker for Network {
    type PublicKey = Key;

    fn block(&mut self, peer: Key) -> Feedback {
        let Blocked { keys, watchers } = &mut *Self::blocked(self);
        keys.insert(peer);
        watchers.retain(|watcher| watcher.send_lossy(Set::from_iter_dedup(keys.clone())));
        Feedback::Ok
    }

    fn blocked(&mut self) -> BlockedSubscription<Key> {
        let Blocked { keys, watchers } = &mut *Self::blocked(self);
        let (watcher, subscription) = ring::channel(NZUsize!(1));
        watcher.send_lossy(Set::from_iter_dedup(keys.clone()));
        watchers.push(watcher);
        subscription
    }
}

#[derive(Clone)]
pub struct Sender {
    network: Network,
    topic: Topic,
}

pub struct Addressed(Sender, Vec<(Key, PublicKey)>);

impl LimitedSender for Sender {
    type PublicKey = Key;
    type Checked<'a> = Addressed;

    fn check(&mut self, recipients: Recipients<Key>) -> Result<Addressed, SystemTime> {
        let is_named = |(key, _): &&(Key, PublicKey)| match &recipients {
            Recipients::All => *key != self.network.me,
            Recipients::Some(keys) => keys.contains(key),
            Recipients::One(one) => one == key,
        };
        Ok(Addressed(self.clone(), self.network.members.iter().filter(is_named).cloned().collect()))
    }
}

impl CheckedSender for Addressed {
    type PublicKey = Key;

    fn recipients(&self) -> Vec<Key> {
        self.1.iter().map(|(key, _)| key.clone()).collect()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
        let Self(Sender { network, topic }, recipients) = self;
        let bytes = message.into().coalesce().as_ref().to_vec();
        tokio::spawn(async move {
            for &(_, to) in (0..COPIES).flat_map(|_| &recipients) {
                if let Err(error) = network.node.send_vote(to, topic, bytes.clone()).await {
                    eprintln!("cannot send a vote: {error}");
                }
            }
        });
        Unreliable::new(Feedback::Ok)
    }
}

pub struct Receiver {
    network: Network,
    votes: Votes,
}

impl fmt::Debug for Receiver {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Receiver").finish_non_exhaustive()
    }
}

impl commonware_p2p::Receiver for Receiver {
    type Error = Error;
    type PublicKey = Key;

    async fn recv(&mut self) -> Result<Message<Key>, Error> {
        loop {
            let vote = self.votes.next().await?;
            if let Some((key, _)) = self.network.members.iter().find(|(_, it)| *it == vote.from)
                && !self.network.blocked().keys.contains(key)
            {
                return Ok((key.clone(), vote.bytes.into()));
            }
        }
    }

    /// How many unread votes Kestrel keeps for a reader.
    fn capacity(&self) -> NonZeroUsize {
        NZUsize!(16_384)
    }
}
