//! The connections that this node has dialled. One is made for the first call that needs it, and closed once it has
//! long been idle or its [`Route`] no longer holds.
//!
//! Only the dialler opens streams. So two peers that call each other need not agree on a connection, and an idle one
//! can be closed without cutting off a call.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_node::{PublicKey, Topic};
use parking_lot::Mutex;
use quinn::{ClientConfig, ConnectionError};
use tokio::sync::watch;
use tokio::time::{sleep, sleep_until};

use crate::hub::Hub;
use crate::limits::{FIRST_CALLS, FURTHER_CALLS, KEEP_ALIVE};
use crate::link::Link;
use crate::peers::{self, Claim, Route};
use crate::pool::Turns;
use crate::silence::Silence;
use crate::tls;
use crate::wire::ENDED;

/// A connection is closed once no call has begun on it for this long, and none is open.
const IDLE: Duration = Duration::from_secs(60);

/// A connection, and the turns of its calls, by their topic and by whether they are long.
#[derive(Clone)]
pub struct Outgoing {
    pub link: Arc<Link>,
    pub turns: Arc<Turns<(Topic, bool)>>,
}

type Outcome = Option<Result<Outgoing, ConnectionError>>;

/// Keeps a connection from counting as idle.
pub type InUse = watch::Receiver<Outcome>;

struct Entry {
    outcome: watch::Sender<Outcome>,
    used_at: Instant,
    silence: Arc<Silence>,
}

/// There is at most one entry for each of the roster's routes.
#[derive(Default)]
pub struct Dialled {
    open: Mutex<HashMap<Route, Entry>>,
    /// The routes whose connections have timed out within the last [`KEEP_ALIVE`]. The next begins as silent.
    timed_out: Mutex<HashSet<Route>>,
}

impl Dialled {
    /// See [`Silence::until_crowded_out`].
    pub async fn until_crowded_out(&self, route: Route) {
        let silence = self.open.lock().get(&route).map(|it| it.silence.clone());
        match silence {
            Some(silence) => silence.until_crowded_out().await,
            None => std::future::pending().await,
        }
    }
}

pub async fn connection(
    hub: &Arc<Hub>,
    route: Route,
) -> Result<(Outgoing, InUse), ConnectionError> {
    loop {
        let (mut in_use, is_old) = subscribe(hub, route);
        let outcome = in_use.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        let outgoing = outcome.ok_or(ConnectionError::LocallyClosed)??;
        if !is_old || outgoing.link.connection.close_reason().is_none() {
            return Ok((outgoing, in_use));
        }
        // Its entry is about to go.
        tokio::task::yield_now().await;
    }
}

/// Also returns whether the connection had been made before this call.
fn subscribe(hub: &Arc<Hub>, route: Route) -> (InUse, bool) {
    let (mut dialled, used_at) = (hub.dialled.open.lock(), Instant::now());
    let entry = dialled.entry(route).or_insert_with(|| {
        let outcome = watch::Sender::new(None);
        let silence = Arc::new(Silence::new(hub.dialled.timed_out.lock().contains(&route)));
        tokio::spawn(keep(hub.clone(), route, outcome.clone(), silence.clone()));
        Entry { outcome, used_at, silence }
    });
    entry.used_at = used_at;
    (entry.outcome.subscribe(), entry.outcome.borrow().is_some())
}

/// Makes the connection of `route`, and removes its entry once that has ended.
async fn keep(hub: Arc<Hub>, route: Route, outcome: watch::Sender<Outcome>, silence: Arc<Silence>) {
    let is_outdated =
        |it: &_| hub.successors.routes(it, route.claim.to).all(|it| it != route).then_some(());
    let outdated = peers::until(hub.rosters.clone(), is_outdated);
    let live = async {
        let handshake = connect(&hub, route.address, route.claim, Some(route.transport_key));
        let made = silence.watch_handshake(handshake).await.map(|link| Outgoing {
            link,
            turns: Turns::new(FIRST_CALLS, FURTHER_CALLS[route.class as usize]).into(),
        });
        outcome.send_replace(Some(made.clone()));
        let link = match made {
            Ok(Outgoing { link, .. }) => link,
            Err(why) => return Some(why),
        };
        tokio::select! {
            why = link.connection.closed() => Some(why),
            () = idle(&hub, route) => None,
            () = silence.watch(&link.connection) => None,
        }
    };
    let failure = tokio::select! {
        failure = live => failure,
        _ = outdated => None,
    };
    hub.dialled.open.lock().remove(&route);
    // Closing a connection that has ended would replace the reason, which its calls have yet to read.
    if let Some(Ok(Outgoing { link, .. })) = &*outcome.borrow()
        && link.connection.close_reason().is_none()
    {
        link.connection.close(ENDED, b"");
    }
    if failure == Some(ConnectionError::TimedOut) {
        drop(outcome);
        hub.dialled.timed_out.lock().insert(route);
        sleep(KEEP_ALIVE).await;
        hub.dialled.timed_out.lock().remove(&route);
    }
}

pub async fn connect(
    hub: &Hub,
    address: SocketAddr,
    claim: Claim,
    expected: Option<PublicKey>,
) -> Result<Arc<Link>, ConnectionError> {
    let roster = hub.rosters.borrow().clone();
    let mut config = ClientConfig::new(tls::client(&roster, expected));
    config.transport_config(hub.dialling.clone());
    drop(roster);
    let first_id = hub.process.first_id();
    config.initial_dst_cid_provider(Arc::new(move || first_id));
    let target = hub.socket.targets.add(address, first_id);
    // This fails if the node is stopping, or if the address is one to which nobody can send.
    let connecting = hub.endpoint.connect_with(config, address, &claim.to_name());
    Ok(Link::new(connecting.or(Err(ConnectionError::TimedOut))?.await?, Some(target)))
}

async fn idle(hub: &Hub, route: Route) {
    let idle_at = || {
        let dialled = hub.dialled.open.lock();
        let Entry { outcome, used_at, .. } = &dialled[&route];
        (if outcome.receiver_count() > 0 { Instant::now() } else { *used_at }) + IDLE
    };
    while let Some(due) = Some(idle_at()).filter(|&it| it > Instant::now()) {
        sleep_until(due.into()).await;
    }
}
