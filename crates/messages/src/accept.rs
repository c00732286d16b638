//! The connections that others have dialled: which handshakes are begun, and who may stay.
//!
//! A handshake is ranked by its source address, which a caller proves by returning a token. Only a few from the peers' own
//! addresses are spared that round trip. One that finds no place is ignored, and its caller soon tries again.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use kestrel_node::PublicKey;
use parking_lot::Mutex;
use quinn::{Connection, Incoming};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout};

use crate::hub::Hub;
use crate::limits::{
    CONNECTIONS_PER_PEER, Class, HANDSHAKES, LEAST_HANDSHAKE, SILENCE, STREAMS, UNPROVEN_HANDSHAKES,
};
use crate::link::Link;
use crate::peers::{self, Peer};
use crate::pool::Pool;
use crate::process::Process;
use crate::serve::serve;
use crate::tls;
use crate::wire::{ENDED, REFUSED, Stream};

/// Which of a peer's processes has dialled a connection, unless it is of an earlier release, and when that was first heard.
#[derive(Clone, Copy)]
struct Dialler {
    process: Option<Process>,
    heard_at: Instant,
}

impl Dialler {
    fn has_replaced(self, other: Self) -> bool {
        self.process != other.process && self.heard_at > other.heard_at
    }
}

/// Each peer's connections, the oldest first.
#[derive(Default)]
pub struct Accepted(Mutex<HashMap<PublicKey, VecDeque<(Connection, Dialler)>>>);

impl Accepted {
    /// The calls of a peer's earlier process have failed by now. Its connections are closed, so that what is left of
    /// those calls cannot come after the messages of its successor.
    fn add(&self, peer: PublicKey, connection: Connection, dialler: Dialler) {
        let mut by_peer = self.0.lock();
        let open = by_peer.entry(peer).or_default();
        if open.iter().any(|(_, it)| it.has_replaced(dialler)) {
            return connection.close(ENDED, b"replaced");
        }
        while let Some((old, _)) = (open.iter().position(|(_, it)| dialler.has_replaced(*it)))
            .or((open.len() == CONNECTIONS_PER_PEER).then_some(0))
            .and_then(|place| open.remove(place))
        {
            old.close(ENDED, b"replaced");
        }
        open.push_back((connection, dialler));
    }

    fn remove(&self, peer: PublicKey, connection: &Connection) {
        let mut by_peer = self.0.lock();
        let open = by_peer.entry(peer).or_default();
        open.retain(|(it, _)| it.stable_id() != connection.stable_id());
        if open.is_empty() {
            by_peer.remove(&peer);
        }
    }
}

/// Accepts connections until the endpoint is closed.
pub async fn accept(hub: Arc<Hub>) {
    let (proven, unproven) =
        (HANDSHAKES.map(Pool::new), Arc::new(Semaphore::new(UNPROVEN_HANDSHAKES)));
    while let Some(incoming) = hub.endpoint.accept().await {
        let from = incoming.remote_address();
        let (class, _) = hub.socket.addresses.look_up(from);
        if incoming.remote_address_validated() {
            match proven[class as usize].try_take_one(origin(from, class)) {
                Some(place) => drop(tokio::spawn(admit(hub.clone(), incoming, place))),
                None => {
                    hub.stats.count(|it| it.handshakes_put_off += 1);
                    incoming.ignore();
                }
            }
        } else if class != Class::Stranger
            && let Ok(place) = unproven.clone().try_acquire_owned()
        {
            tokio::spawn(admit(hub.clone(), incoming, place));
        } else if let Err(refused) = incoming.retry() {
            refused.into_incoming().ignore();
        }
    }
}

/// What counts as one caller. A stranger has every port of its host, and with IPv6 a whole network.
fn origin(from: SocketAddr, class: Class) -> SocketAddr {
    match from.ip().to_canonical() {
        _ if class != Class::Stranger => from,
        IpAddr::V6(ip) => (IpAddr::V6((ip.to_bits() >> 64 << 64).into()), 0).into(),
        ip => (ip, 0).into(),
    }
}

/// Holds `place` until the caller is known, and then serves it for as long as it is the same peer.
async fn admit(hub: Arc<Hub>, incoming: Incoming, place: impl Send + 'static) {
    let dialler =
        Dialler { process: Process::of(&incoming.orig_dst_cid()), heard_at: Instant::now() };
    let rested_at = dialler.heard_at + LEAST_HANDSHAKE;
    let introduce = async {
        let connection = incoming.await.ok()?;
        let caller = tls::caller(&connection);
        let identify =
            move |it: &_| caller.and_then(|(claim, key)| peers::identify(it, claim, key));
        let Some(peer) = peers::find(&hub.rosters, identify).await else {
            // A follower that looks for a successor wants another node, and is no stranger.
            let is_follower =
                caller.is_some_and(|(_, key)| peers::is_neighbour(&hub.rosters.borrow(), key));
            hub.stats.count(|it| it.strangers_refused += u64::from(!is_follower));
            connection.close(REFUSED, b"not a peer");
            return None;
        };
        Some((connection, peer, identify))
    };
    let introduced = timeout(SILENCE, introduce).await;
    tokio::spawn(async move {
        sleep_until(rested_at).await;
        drop(place);
    });
    let Ok(Some((connection, peer, identify))) = introduced else { return };
    hub.accepted.add(peer.name, connection.clone(), dialler);
    let outdated =
        peers::until(hub.rosters.clone(), |it| (identify(it) != Some(peer)).then_some(()));
    let _ranking = hub.socket.addresses.rank(connection.remote_address(), peer.class);
    tokio::select! {
        biased;
        _ = outdated => connection.close(ENDED, b"no longer that peer"),
        () = serve_streams(&hub, &connection, peer) => {}
    }
    hub.accepted.remove(peer.name, &connection);
}

async fn serve_streams(hub: &Arc<Hub>, connection: &Connection, peer: Peer) {
    connection.set_max_concurrent_bi_streams(STREAMS[peer.class as usize].into());
    let link = Link::new(connection.clone(), None);
    while let Ok(ends) = connection.accept_bi().await {
        tokio::spawn(serve(hub.clone(), peer, Stream::new(link.clone(), ends)));
    }
}
