//! Where a key is, and whose a connection is. Both follow from the node's [`Roster`] alone.
//!
//! A validator is named by its key, and proves its transport key. Anyone can list another's transport key, so that
//! alone names nobody: a caller [says](Claim) who it is and whom it wants, and the roster must agree.

use std::net::{Ipv4Addr, SocketAddr};

use kestrel_node::protocol::ValidatorIndex;
use kestrel_node::quic::Roster;
use kestrel_node::{PublicKey, SecretKey};
use tokio::sync::watch;

use crate::limits::{Class, ROSTER_LAG};

/// Stands for this node. The socket hands what is sent there straight back, so it needs no route to itself.
pub const OWN_ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 1);

/// A peer as the client knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Peer {
    pub name: PublicKey,
    /// The transport key that it has proved, which stays when an epoch changes its name or its class.
    pub proved: PublicKey,
    pub class: Class,
}

/// What a caller says in its handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Claim {
    pub from: PublicKey,
    pub to: PublicKey,
}

impl Claim {
    /// The claim as a TLS server name, whose labels are too short for a whole key.
    pub fn to_name(self) -> String {
        let hex = format!("{}{}", self.from, self.to);
        [&hex[..32], &hex[32..64], &hex[64..96], &hex[96..], "kestrel"].join(".")
    }

    pub fn from_name(name: &str) -> Option<Self> {
        let hex = name.strip_suffix(".kestrel")?.replace('.', "");
        let (from, to) = hex.split_at_checked(64)?;
        Some(Self { from: from.parse().ok()?, to: to.parse().ok()? })
    }
}

/// All that a connection to a peer depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Route {
    pub claim: Claim,
    pub class: Class,
    pub transport_key: PublicKey,
    pub address: SocketAddr,
}

/// The index of a validator that is a member, will be one, or has only just left. An entry merely states its key, so a
/// neighbour that has proved that key keeps it while it is attached.
fn heard(roster: &Roster, key: &PublicKey) -> Option<ValidatorIndex> {
    let Roster { cluster, now, keys, .. } = roster;
    let index = cluster.index_of(key).filter(|&it| cluster.hears(it, *now))?;
    let is_taken = cluster.transport_key(index) != key
        && *key != keys.key
        && roster.neighbours.iter().any(|it| it.key == *key && it.is_attached);
    (!is_taken).then_some(index)
}

fn is_running(roster: &Roster, validator: ValidatorIndex) -> bool {
    roster.cluster.epoch_at(roster.now).member(validator).is_some()
}

/// Whether this node is a validator of the running epoch.
pub fn is_member(roster: &Roster) -> bool {
    let own = roster.keys.transport_key.public();
    heard(roster, &roster.keys.key)
        .is_some_and(|it| is_running(roster, it) && *roster.cluster.transport_key(it) == own)
}

/// The transport key of the validator `to`, if this node is no validator, and so can reach it only as a neighbour.
pub fn distant_validator(roster: &Roster, to: PublicKey) -> Option<PublicKey> {
    let index = heard(roster, &to).filter(|_| heard(roster, &roster.keys.key).is_none())?;
    Some(*roster.cluster.transport_key(index))
}

/// The ways to the peer with the key `to`, the best first.
pub fn routes(roster: &Roster, to: PublicKey) -> impl Iterator<Item = Route> {
    let (cluster, claim) = (&roster.cluster, Claim { from: roster.keys.key, to });
    let validator = heard(roster, &to);
    let transport_key = validator.map_or(to, |it| *cluster.transport_key(it));
    let direct = match validator.filter(|_| heard(roster, &claim.from).is_some()) {
        _ if to == claim.from => Some((roster.keys.transport_key.public(), OWN_ADDRESS)),
        Some(index) => Some((transport_key, cluster.address(index, roster.now))),
        None => None,
    };
    let direct = direct.map(|(key, address)| (Class::Member, key, address));
    let neighbours = roster.neighbours.iter().filter(move |it| it.key == transport_key);
    // A validator need not be at its listed address before or after its epochs, but a neighbour is known to be at its own.
    let is_listed_first = to == claim.from || validator.is_some_and(|it| is_running(roster, it));
    let (first, last) = if is_listed_first { (direct, None) } else { (None, direct) };
    let neighbours = neighbours.map(|it| (Class::Guest, it.key, it.address));
    let all = first.into_iter().chain(neighbours).chain(last);
    all.map(move |(class, transport_key, address)| Route { claim, class, transport_key, address })
}

/// Who a caller is that has proved `transport_key`; `None` if it is no peer, or wants another node.
pub fn identify(roster: &Roster, claim: Claim, transport_key: PublicKey) -> Option<Peer> {
    let own = [roster.keys.key, roster.keys.transport_key.public()];
    let listed = heard(roster, &claim.from).map(|it| *roster.cluster.transport_key(it));
    if !own.contains(&claim.to) && spare_key(roster, claim).is_none() {
        None
    } else if listed == Some(transport_key) {
        Some(Peer { name: claim.from, proved: transport_key, class: Class::Member })
    } else {
        let is_peer = transport_key == own[1] || is_neighbour(roster, transport_key);
        is_peer.then_some(Peer { name: transport_key, proved: transport_key, class: Class::Guest })
    }
}

/// This node's spare key, if that is what a caller wants.
pub fn spare_key(roster: &Roster, claim: Claim) -> Option<&SecretKey> {
    roster.spare_key.as_ref().filter(|it| it.public() == claim.to)
}

pub fn is_neighbour(roster: &Roster, transport_key: PublicKey) -> bool {
    roster.neighbours.iter().any(|it| it.key == transport_key)
}

/// The first answer that `look` finds in a roster; `None` if the node stops first.
pub async fn until<T>(
    mut rosters: watch::Receiver<Roster>,
    look: impl Fn(&Roster) -> Option<T>,
) -> Option<T> {
    loop {
        // The packet thread must not wait for the lock while `look` runs.
        let roster = rosters.borrow_and_update().clone();
        if let Some(found) = look(&roster) {
            return Some(found);
        }
        drop(roster);
        rosters.changed().await.ok()?;
    }
}

/// The same, among the rosters that show what the node knows now.
pub async fn find<T>(
    rosters: &watch::Receiver<Roster>,
    look: impl Fn(&Roster) -> Option<T>,
) -> Option<T> {
    tokio::time::timeout(ROSTER_LAG, until(rosters.clone(), look)).await.ok()?
}
