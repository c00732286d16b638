//! Bounds what the connections of one listener can take from the node: descriptors, memory,
//! subscriptions and time.
//!
//! Each connection has a [`Standing`], and each standing has its own places. A client without the
//! token can therefore push out only other clients without the token. No connection is closed for
//! being idle. One is closed only when a newer connection needs its place, so a client that holds
//! places without using them cannot keep anyone out.
//!
//! All work for a client that has not shown the token waits its turn in a [`Line`].

mod line;
mod socket;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

use self::line::Line;
pub(super) use self::socket::Socket;
use self::socket::{ClosableSocket, Control, FIRST_TURNS, Turns};

/// The most connections that have yet to make a call.
const MAX_NEW: usize = 64;

/// The most connections that have made calls without the token.
const MAX_ANONYMOUS: usize = 64;

/// The places for the calls that those connections have open between them. A call takes one for each
/// half megabyte that it may hold, and a `Subscribe` also holds one of the node's 255 subscriptions.
const MAX_ANONYMOUS_CALLS: usize = 64;

/// The most bytes of answers that may wait for those connections, besides the latest frame.
const MAX_ANONYMOUS_UNSENT_BYTES: usize = 16 << 20;

/// The most connections that have shown the token, or that came through the Unix socket.
const MAX_TRUSTED: usize = 128;

/// The most calls of one such connection that may wait for as long as it takes something to happen.
pub(super) const MAX_WAITING_CALLS: usize = 256;

/// The least time that a new connection gets for its handshakes and its first call. It also limits
/// a flood of idle connections to `MAX_NEW` accepts in this time.
const FIRST_CALL_GRACE: Duration = Duration::from_millis(500);

/// The pause after `accept` fails. Without a free descriptor it fails again at once.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The least time between two warnings from one listener, so that a flood cannot fill the log.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

const UNPOISONED: &str = "nothing panics while it holds this lock";

/// An admitted connection. Reads and writes fail once it has been closed to make room.
pub(super) type Connection = ClosableSocket<Place>;

/// What a connection has shown about its client.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// It has made no call. Connections to the metrics port never leave this standing.
    New,
    /// It has made calls, none of which had the token.
    Anonymous,
    /// It has shown the token, or needs none. It is never closed to make room.
    Trusted,
}

/// The open connections of one listener. Clones share them.
#[derive(Clone)]
pub(super) struct Connections(Arc<Mutex<Table>>);

struct Table {
    /// The listener's address, for the log.
    listener: String,
    next_id: u64,
    /// At most `MAX_NEW + MAX_ANONYMOUS + MAX_TRUSTED` entries.
    open: BTreeMap<ConnectionId, Entry>,
    last_warning: Option<Instant>,
    /// Whether whoever can connect is trusted.
    trusts_all: bool,
    /// The line for the first reads of each connection, and that for all other work.
    first_line: Line,
    line: Line,
}

struct Entry {
    standing: Standing,
    /// When the connection was accepted, or last began a call.
    last_used: Instant,
    /// The places that its open calls take.
    open_calls: usize,
    unsent_bytes: usize,
    control: Control,
}

/// Names one connection among those of its listener.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ConnectionId(u64);

/// Why a call was not let in.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Overloaded {
    #[error("this listener already has {MAX_TRUSTED} connections from trusted clients")]
    TrustedConnections,
    #[error("this connection already has {MAX_WAITING_CALLS} calls that wait for blocks or events")]
    WaitingCalls,
    #[error("clients without the node's token have as many calls open as they may")]
    AnonymousCalls,
    #[error("the connection was closed to make room for another")]
    Closed,
}

impl Connections {
    pub(super) fn new(listener: impl ToString, trusts_all: bool) -> Self {
        Self(Arc::new(Mutex::new(Table {
            listener: listener.to_string(),
            next_id: 0,
            open: BTreeMap::new(),
            last_warning: None,
            trusts_all,
            first_line: Line::new(),
            line: Line::new(),
        })))
    }

    /// Waits for the turn of some work for a client without the token, which is to take `cost` of the line's time.
    pub(super) fn take_turn(&self, cost: Duration) -> impl Future<Output = ()> + use<> {
        self.table().line.clone().take_turn(cost)
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect(UNPOISONED)
    }

    /// Waits for the next connection from `accept`, and makes room for it. Errors are logged and
    /// retried, because a listener recovers from all of them.
    pub(super) async fn admit<F>(&self, accept: impl Fn() -> F) -> Connection
    where
        F: Future<Output = io::Result<Box<dyn Socket>>>,
    {
        loop {
            self.await_room().await;
            match accept().await {
                Ok(socket) => return self.add(socket),
                Err(error) => self.table().warn(&format!("cannot accept a connection: {error}")),
            }
            sleep(ACCEPT_RETRY_DELAY).await;
        }
    }

    /// Waits until a new connection has a free place, or the oldest has had its grace and its first turns.
    /// Without those a flood of handshakes would have a client closed while it waits in line.
    async fn await_room(&self) {
        let first_line = self.table().first_line.clone();
        for _ in 0..FIRST_TURNS {
            let Some(room_at) = self.table().next_room_for_new() else { return };
            if Instant::now() < room_at {
                sleep_until(room_at).await;
            }
            first_line.clone().take_turn(Duration::ZERO).await;
        }
    }

    fn add(&self, socket: Box<dyn Socket>) -> Connection {
        let mut table = self.table();
        table.make_room(Standing::New, MAX_NEW);
        let (id, last_used) = (ConnectionId(table.next_id), Instant::now());
        table.next_id += 1;
        let turns =
            (!table.trusts_all).then(|| Turns::new(table.first_line.clone(), table.line.clone()));
        let (connection, control) =
            Connection::new(socket, turns, Place { id, connections: self.clone() });
        let standing = Standing::New;
        table
            .open
            .insert(id, Entry { standing, last_used, open_calls: 0, unsent_bytes: 0, control });
        connection
    }

    /// Closes the connections that have shown the token.
    pub(super) fn close_trusted(&self) {
        let mut table = self.table();
        let trusted = table.open.extract_if(.., |_, entry| entry.standing == Standing::Trusted);
        trusted.for_each(|(_, entry)| entry.control.close());
    }

    /// Lets a call begin on connection `id`. The call takes its `places` until the result is dropped.
    pub(super) fn begin_call(
        &self,
        id: ConnectionId,
        is_trusted: bool,
        places: usize,
    ) -> Result<Held, Overloaded> {
        let mut table = self.table();
        let entry = table.open.get(&id).ok_or(Overloaded::Closed)?;
        if !is_trusted {
            entry.control.charge_call();
        }
        let before = entry.standing;
        let standing = match before {
            Standing::Trusted if places > 0 && entry.open_calls >= MAX_WAITING_CALLS => {
                return Err(Overloaded::WaitingCalls);
            }
            Standing::Trusted => Standing::Trusted,
            _ if is_trusted && table.with(Standing::Trusted).count() >= MAX_TRUSTED => {
                return Err(Overloaded::TrustedConnections);
            }
            _ if is_trusted => Standing::Trusted,
            _ => {
                if before == Standing::New {
                    table.make_room(Standing::Anonymous, MAX_ANONYMOUS);
                }
                table.make_room_for_anonymous_call(id, places)?;
                Standing::Anonymous
            }
        };
        let entry = table.open.get_mut(&id).ok_or(Overloaded::Closed)?;
        (entry.standing, entry.last_used) = (standing, Instant::now());
        entry.open_calls += places;
        if standing == Standing::Trusted {
            entry.control.trust();
        }
        Ok(Held { id, connections: self.clone(), places, unsent_bytes: 0 })
    }
}

impl Table {
    fn with(&self, standing: Standing) -> impl Iterator<Item = (ConnectionId, &Entry)> {
        let entries = self.open.iter().map(|(&id, entry)| (id, entry));
        entries.filter(move |(_, entry)| entry.standing == standing)
    }

    /// If `standing` has no free place, the connection of it that was used least recently.
    fn next_to_close(&self, standing: Standing, places: usize) -> Option<(ConnectionId, &Entry)> {
        let is_full = self.with(standing).count() >= places;
        self.with(standing).min_by_key(|(_, entry)| entry.last_used).filter(|_| is_full)
    }

    /// When the oldest new connection may be closed, or `None` if a place is free already.
    fn next_room_for_new(&self) -> Option<Instant> {
        let (_, oldest) = self.next_to_close(Standing::New, MAX_NEW)?;
        Some(oldest.last_used + FIRST_CALL_GRACE)
    }

    fn make_room(&mut self, standing: Standing, places: usize) {
        if let Some((id, _)) = self.next_to_close(standing, places) {
            self.close(id);
        }
    }

    /// When all anonymous calls are taken, the connection with the most of them gives way. That
    /// keeps a health check working beside a client that opens streams and never reads them.
    fn make_room_for_anonymous_call(
        &mut self,
        caller: ConnectionId,
        places: usize,
    ) -> Result<(), Overloaded> {
        let own = self.open.get(&caller).map_or(0, |entry| entry.open_calls);
        while let Some((most, busiest)) =
            self.greediest(MAX_ANONYMOUS_CALLS - places, |it| it.open_calls)
        {
            if most <= own {
                return Err(Overloaded::AnonymousCalls);
            }
            self.close(busiest);
        }
        Ok(())
    }

    /// If the anonymous connections together hold over `limit` of something, the most that one of them
    /// holds, and which that is.
    fn greediest(&self, limit: usize, held: fn(&Entry) -> usize) -> Option<(usize, ConnectionId)> {
        let shares = || self.with(Standing::Anonymous).map(|(id, entry)| (held(entry), id));
        shares().max().filter(|_| shares().map(|(share, _)| share).sum::<usize>() > limit)
    }

    fn close(&mut self, id: ConnectionId) {
        if let Some(entry) = self.open.remove(&id) {
            entry.control.close();
        }
        self.warn("too many clients without the token; closing connections to make room");
    }

    fn warn(&mut self, message: &str) {
        if self.last_warning.is_none_or(|last| last.elapsed() >= WARNING_INTERVAL) {
            self.last_warning = Some(Instant::now());
            tracing::warn!(listener = self.listener, "{message}");
        }
    }
}

/// Counts an open call, or bytes of its answer, against their connection until it is dropped.
pub(super) struct Held {
    id: ConnectionId,
    connections: Connections,
    places: usize,
    unsent_bytes: usize,
}

impl Held {
    /// Counts bytes that wait for this connection. If too many wait already, the connections that have
    /// left the most unread are closed.
    pub(super) fn hold_unsent(&self, unsent_bytes: usize) -> Self {
        let mut table = self.connections.table();
        while let Some((_, id)) = table.greediest(MAX_ANONYMOUS_UNSENT_BYTES, |it| it.unsent_bytes)
        {
            table.close(id);
        }
        if let Some(entry) = table.open.get_mut(&self.id) {
            entry.unsent_bytes += unsent_bytes;
        }
        Self { id: self.id, connections: self.connections.clone(), places: 0, unsent_bytes }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        if let Some(entry) = self.connections.table().open.get_mut(&self.id) {
            entry.open_calls -= self.places;
            entry.unsent_bytes -= self.unsent_bytes;
        }
    }
}

/// Holds a connection's place in the table, until it is dropped.
pub(super) struct Place {
    id: ConnectionId,
    connections: Connections,
}

impl Drop for Place {
    fn drop(&mut self) {
        self.connections.table().open.remove(&self.id);
    }
}

impl tonic::transport::server::Connected for Connection {
    type ConnectInfo = ConnectionId;

    fn connect_info(&self) -> ConnectionId {
        self.guard.id
    }
}
