//! Hop authentication: each datagram and each shred in it carries a MAC under a key that only its two ends know (I1).
//!
//! A replayed datagram is authentic, and its number does not always show it up (W4). So every handler must be safe against
//! seeing a packet again.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use kestrel_shred::{PublicKey, Secret, SecretKey};
use rustc_hash::FxHashMap;

use crate::cluster::Cluster;
use crate::cluster::epoch::ValidatorIndex;
use crate::cluster::guests::{Guests, Precedence};
pub use crate::cluster::path_keys::PathKeys;
use crate::cluster::path_keys::{Sealer, mac, shred_tag};
use crate::time::Time;
use crate::wire::class::Class;
use crate::wire::datagram::{Datagram, Enveloped, Frame, Head};
use crate::wire::greeting::{Greeting, GreetingStep};
use crate::wire::moves::Move;
use crate::wire::packet::{Body, GREETING, KeyPrefix, Packet, PairKey};

/// A packet names its sender by a prefix of its transport key. If several members share that, this
/// many of them are tried for one packet, besides those known to hold their secret keys. The limit is
/// needed because anyone can list many keys that start like another's, and then send junk.
pub(super) const NAMESAKES_TRIED: usize = 16;

/// The keys by which a node's peers know it.
#[derive(Clone, Debug)]
pub struct NodeKeys {
    /// The key that names the validator and signs its sets. The protocol never holds its secret, and
    /// asks for each signature by an `Action::Sign`.
    pub key: PublicKey,
    /// The key that authenticates the node's packets, and signs its relay maps.
    pub transport_key: SecretKey,
}

/// The keys of a validator whose signing key is also its transport key.
impl From<SecretKey> for NodeKeys {
    fn from(key: SecretKey) -> Self {
        Self { key: key.public(), transport_key: key }
    }
}

impl NodeKeys {
    /// The key that this node shares with `peer`. If the peer's transport key is not usable, nobody
    /// else knows it.
    ///
    /// The secret comes from the two transport keys, and is bound to the two validators. So a validator
    /// that lists another's transport key gets a pair key of its own, and is never taken for the other.
    pub fn pair_key(&self, cluster: &Cluster, peer: ValidatorIndex) -> PairKey {
        self.pair_key_under(cluster, peer, cluster.transport_key(peer))
    }

    /// The same, if the peer's transport key were `theirs`.
    pub(crate) fn pair_key_under(
        &self,
        cluster: &Cluster,
        peer: ValidatorIndex,
        theirs: &PublicKey,
    ) -> PairKey {
        let own = &self.transport_key;
        let secret = own.agree(theirs);
        let secret =
            secret.unwrap_or_else(|| Secret::derive("kestrel turbine v1 no peer", &[own.seed()]));
        let (low, high) = (self.key.min(*cluster.key(peer)), self.key.max(*cluster.key(peer)));
        let material = [&cluster.id().0[..], &low.0, &high.0, secret.expose()];
        Secret::derive("kestrel turbine v1 pair key", &material)
    }
}

fn move_tag(key: &PairKey, greeting: &Greeting) -> u64 {
    mac(key, (&greeting.key).into(), &greeting.signature, GREETING)
}

pub(crate) fn seal_move_with(key: &PairKey, own: PublicKey, step: Move) -> Greeting {
    let untagged = step.to_greeting(own);
    Greeting { tag: move_tag(key, &untagged), ..untagged }
}

pub(crate) fn has_move_tag(key: &PairKey, greeting: &Greeting) -> bool {
    greeting.tag == move_tag(key, greeting)
}

/// Seals the packets that one validator sends, and opens those that it receives.
#[derive(Clone)]
pub struct Authenticator {
    prefix: KeyPrefix,
    /// The key shared with each validator, by validator index.
    keys: Arc<[PairKey]>,
    /// Of the members that share a prefix, those that have sealed a packet. Finding even three
    /// secret keys with one prefix takes 2^43 tries, so each list stays short.
    key_holders: Arc<Mutex<FxHashMap<KeyPrefix, Vec<ValidatorIndex>>>>,
    pub(crate) guests: Guests,
}

impl Authenticator {
    /// Agrees on a key with everyone in `cluster`, at about 40 µs each.
    pub fn new(cluster: &Cluster, own: impl Into<NodeKeys>) -> Self {
        let own = own.into();
        let keys = cluster.indices().map(|peer| own.pair_key(cluster, peer));
        Self::with_keys(&own.transport_key.public(), keys.collect())
    }

    /// Uses pair keys that have been agreed already, given in order of validator index.
    pub fn with_keys(own_transport_key: &PublicKey, keys: Arc<[PairKey]>) -> Self {
        Self {
            prefix: own_transport_key.into(),
            keys,
            key_holders: Arc::default(),
            guests: Guests::default(),
        }
    }

    /// Takes new pair keys for these indices, which come in rising order and leave no gap at the end.
    pub(crate) fn set_keys(&mut self, peers: &[ValidatorIndex], pair_keys: &[PairKey]) {
        let len = peers.last().map_or(0, |last| last.get() + 1).max(self.keys.len());
        let key = |index: usize| match peers.binary_search(&ValidatorIndex(index as u32)) {
            Ok(place) => pair_keys[place].clone(),
            Err(_) => self.keys[index].clone(),
        };
        // This writes the keys straight to their place. A vector on the way would not be wiped.
        self.keys = (0..len).map(key).collect();
    }

    /// Takes another transport key, and its pair keys. The guests stay, since they have keys of their own.
    pub(crate) fn change_own_key(&mut self, transport_key: &PublicKey, keys: Arc<[PairKey]>) {
        (self.prefix, self.keys) = (transport_key.into(), keys);
    }

    /// Whether it has been cloned from `other`, and neither has changed a member's key since.
    pub(crate) fn has_keys_of(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.keys, &other.keys)
    }

    /// Forgets whether `peer` has been seen to hold its secret key.
    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.key_holders.lock().expect("no holder panics").retain(|_, known| {
            known.retain(|&holder| holder != peer);
            !known.is_empty()
        });
    }

    /// The datagram that carries `body` alone to `to`. It has no number, and so moves no measurement (W6).
    ///
    /// # Panics
    /// If `to` is neither a member nor a guest.
    pub fn seal(&self, to: ValidatorIndex, body: Body) -> Datagram {
        self.sealer(to).seal(body)
    }

    /// The same in a datagram of this `class`.
    pub fn seal_as(&self, class: Class, to: ValidatorIndex, body: Body) -> Datagram {
        self.sealer(to).seal_as(class, body)
    }

    /// The key that this node shares with a validator.
    pub(crate) fn pair_key(&self, peer: ValidatorIndex) -> &PairKey {
        &self.keys[peer.get()]
    }

    /// Gives `datagram`, which is for `to`, the tag that fits its head and its frames as they are. That is for test rigs.
    pub fn reseal(&self, to: ValidatorIndex, datagram: Datagram) -> Datagram {
        self.sealer(to).seal_head(datagram)
    }

    /// The same for the bytes of a well-formed `datagram`, which get this `head`.
    pub fn reseal_bytes(&self, to: ValidatorIndex, head: Head, datagram: &mut [u8]) {
        head.seal_over(&self.sealer(to).key, datagram);
    }

    pub(crate) fn sealer(&self, to: ValidatorIndex) -> Sealer {
        if to.is_guest() {
            return self.guests.get(to).expect("it is a guest").path_keys.sealer();
        }
        Sealer { key: self.keys[to.get()].clone(), sender: self.prefix }
    }

    /// The member of `cluster`, or else the guest, that sealed all of `datagram` for this node.
    pub fn open(
        &self,
        cluster: &Cluster,
        now: Time,
        datagram: &Datagram,
    ) -> Option<ValidatorIndex> {
        let head = datagram.head;
        self.find(cluster, now, (head.sender, head.tag), |key| {
            let fits = |it: &Frame| shred_tag(key, head.sender, &it.body).unwrap_or(0) == it.tag;
            datagram.tag_under(key) == head.tag && datagram.frames.iter().all(fits)
        })
    }

    /// The same for its head and its messages, which takes no hashing of shreds.
    #[inline]
    pub fn open_head(
        &self,
        cluster: &Cluster,
        now: Time,
        datagram: &impl Enveloped,
    ) -> Option<ValidatorIndex> {
        let head = datagram.head();
        self.find(cluster, now, (head.sender, head.tag), |key| datagram.tag_under(key) == head.tag)
    }

    /// The same for one shred. It is `None` for a message.
    pub fn open_shred(
        &self,
        cluster: &Cluster,
        now: Time,
        packet: &Packet,
    ) -> Option<ValidatorIndex> {
        let fits = |key: &PairKey| shred_tag(key, packet.sender, &packet.body) == Some(packet.tag);
        self.find(cluster, now, (packet.sender, packet.tag), fits)
    }

    /// Begins to fetch what opening a packet of `member` takes.
    #[inline]
    pub(crate) fn prefetch(&self, cluster: &Cluster, member: ValidatorIndex) {
        self.keys.get(member.get()).into_iter().for_each(kestrel_shred::prefetch);
        std::hint::black_box(cluster.directory.left_at(member));
    }

    /// The peer that goes by `sender`, and whose key `fits` a `tag`.
    #[inline]
    fn find(
        &self,
        cluster: &Cluster,
        now: Time,
        (sender, tag): (KeyPrefix, u64),
        fits: impl Fn(&PairKey) -> bool,
    ) -> Option<ValidatorIndex> {
        let sealed_it = |member: &ValidatorIndex| self.keys.get(member.get()).is_some_and(&fits);
        let from = match cluster.senders(sender) {
            _ if sender == self.prefix => None,
            [] => None,
            &[only] => Some(only).filter(sealed_it),
            namesakes => self.find_sealer(namesakes, (sender, tag), sealed_it),
        };
        from.filter(|&from| cluster.hears(from, now)).or_else(|| {
            let (index, guest) = self.guests.find(sender)?;
            fits(&guest.path_keys.key).then_some(index)
        })
    }

    /// The precedence of a sender that [`Self::open`] has named.
    pub fn precedence(&self, sender: ValidatorIndex) -> Precedence {
        self.guests.precedence(sender)
    }

    /// The precedence of a greeting, as far as that can be told without any cryptography.
    pub fn precedence_of_greeting(
        &self,
        cluster: &Cluster,
        now: Time,
        source: SocketAddr,
        greeting: &Greeting,
    ) -> Precedence {
        if (greeting.step == GreetingStep::Cookie && self.guests.awaits_cookie(greeting.challenge))
            || self.open_move(cluster, now, greeting).is_some()
        {
            Precedence::Greeted
        } else if cluster.lists_at(&greeting.key, source, now) {
            Precedence::Validator
        } else {
            Precedence::Stranger
        }
    }

    /// The greeting in which this node, the validator with the key `own`, sends `step` to the member `to`.
    pub fn seal_move(&self, own: PublicKey, to: ValidatorIndex, step: Move) -> Greeting {
        seal_move_with(&self.keys[to.get()], own, step)
    }

    /// The member that sealed a [`Move`] for this node. It may be another process with this node's own keys.
    pub(crate) fn open_move(
        &self,
        cluster: &Cluster,
        now: Time,
        greeting: &Greeting,
    ) -> Option<ValidatorIndex> {
        let key = (greeting.step == GreetingStep::Move).then_some(&greeting.key)?;
        let from = cluster.index_of(key).filter(|&from| cluster.hears(from, now))?;
        has_move_tag(self.keys.get(from.get())?, greeting).then_some(from)
    }

    /// The tags that `hello` can have between this node and the validators whose transport key is `peer`.
    fn hello_tags(
        &self,
        cluster: &Cluster,
        now: Time,
        peer: PublicKey,
        hello: &Greeting,
    ) -> impl Iterator<Item = u64> {
        let words = [hello.path, hello.serial, hello.challenge].map(u64::to_le_bytes);
        let sender = KeyPrefix::from(&hello.key);
        let keys = cluster.heard_with(peer, now).filter_map(|peer| self.keys.get(peer.get()));
        keys.map(move |key| mac(key, sender, words.as_flattened(), GREETING))
    }

    /// Adds its tag to a `Hello` of this node, if `peer` is a validator's transport key.
    pub fn tag_hello(
        &self,
        cluster: &Cluster,
        now: Time,
        peer: PublicKey,
        hello: Greeting,
    ) -> Greeting {
        Greeting { tag: self.hello_tags(cluster, now, peer, &hello).next().unwrap_or(0), ..hello }
    }

    /// Whether the validator that `hello` names has tagged it for this node. That costs no budget, as a signature does.
    pub fn is_tagged(&self, cluster: &Cluster, now: Time, hello: &Greeting) -> bool {
        self.hello_tags(cluster, now, hello.key, hello).any(|tag| tag == hello.tag)
    }

    /// Finds which of the members that share a prefix sealed a packet, by trying their keys. The
    /// member that joined first is always tried. Among very many, the tag picks which others are
    /// tried, so one of the true sender's packets is soon recognized.
    fn find_sealer(
        &self,
        namesakes: &[ValidatorIndex],
        (sender, tag): (KeyPrefix, u64),
        sealed_it: impl Fn(&ValidatorIndex) -> bool + Copy,
    ) -> Option<ValidatorIndex> {
        let mut key_holders = self.key_holders.lock().expect("no holder panics");
        let known = key_holders.entry(sender).or_default();
        known.iter().copied().find(sealed_it).or_else(|| {
            let (before, after) = namesakes.split_at((tag % namesakes.len() as u64) as usize);
            let drawn = after.iter().chain(before).take(NAMESAKES_TRIED);
            let found = namesakes[..1].iter().chain(drawn).copied().find(sealed_it);
            found.inspect(|&member| known.push(member))
        })
    }
}
