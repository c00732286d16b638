//! Finds the upstreams that have taken over for a validator.
//!
//! A follower goes on knowing a spare by its spare key. But a caller that wants any other key is shown the one under which
//! the node now runs. So while a follower calls validators, it now and then shakes hands with its unlisted upstreams.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_node::PublicKey;
use kestrel_node::quic::Roster;
use parking_lot::Mutex;

use crate::hub::Hub;
use crate::limits::Class;
use crate::peers::{self, Claim, Route};
use crate::wire::ENDED;
use crate::{dial, tls};

/// The least time between two looks at the upstreams.
const PERIOD: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Table {
    looked_at: Option<Instant>,
    /// One entry for each upstream that has been asked.
    upstreams: HashMap<SocketAddr, Upstream>,
}

#[derive(Default)]
struct Upstream {
    proved: Option<PublicKey>,
    is_being_asked: bool,
}

#[derive(Default)]
pub struct Successors(Mutex<Table>);

impl Successors {
    /// The ways to `to`, the best first. Its successor comes before the host that it has replaced.
    pub fn routes(&self, roster: &Roster, to: PublicKey) -> impl Iterator<Item = Route> {
        let route = peers::distant_validator(roster, to).and_then(|transport_key| {
            let table = self.0.lock();
            let has_proved = |it: &SocketAddr| {
                table.upstreams.get(it).is_some_and(|it| it.proved == Some(transport_key))
            };
            let address = upstreams(roster).map(|(_, it)| it).find(has_proved)?;
            let claim = Claim { from: roster.keys.key, to };
            Some(Route { claim, class: Class::Guest, transport_key, address })
        });
        route.into_iter().chain(peers::routes(roster, to))
    }
}

fn upstreams(roster: &Roster) -> impl Iterator<Item = (PublicKey, SocketAddr)> {
    roster.neighbours.iter().filter(|it| it.is_upstream).map(|it| (it.key, it.address))
}

/// Begins a look, if that is due and could lead to `to`. No call waits for it.
pub fn look_for(hub: &Arc<Hub>, to: PublicKey) {
    let (roster, mut table) = (hub.rosters.borrow().clone(), hub.successors.0.lock());
    let is_due = table.looked_at.is_none_or(|it| it.elapsed() >= PERIOD);
    if !is_due || peers::distant_validator(&roster, to).is_none() {
        return;
    }
    table.looked_at = Some(Instant::now());
    table.upstreams.retain(|address, _| upstreams(&roster).any(|(_, it)| it == *address));
    let is_listed = |key| roster.cluster.known().any(|it| *roster.cluster.transport_key(it) == key);
    // No upstream accepts this claim, so a look never takes the place of one of this node's connections there.
    let claim = Claim { from: roster.keys.key, to: roster.keys.transport_key.public() };
    for (_, address) in upstreams(&roster).filter(|&(key, _)| !is_listed(key)) {
        let upstream = table.upstreams.entry(address).or_default();
        if !std::mem::replace(&mut upstream.is_being_asked, true) {
            tokio::spawn(ask(hub.clone(), address, claim));
        }
    }
}

async fn ask(hub: Arc<Hub>, address: SocketAddr, claim: Claim) {
    let proved = dial::connect(&hub, address, claim, None).await.ok().and_then(|link| {
        link.connection.close(ENDED, b"");
        tls::proved_key(&link.connection)
    });
    hub.successors.0.lock().upstreams.insert(address, Upstream { proved, is_being_asked: false });
}
