//! The calls that read stored blocks, and the memory that they hold while their clients do not read on.
//!
//! The transport keeps about two sets for each such call, so their number is bounded. Each connection has one place
//! of its own, so that no client can keep another from reading. Calls without the token are bounded by their admission.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::vec::IntoIter;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use kestrel_node::{BlockReader, Delivery, Error, Node};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep_until};
use tonic::{Extensions, Status};

use super::admission::connection_of;
use super::connections::{ConnectionId, Held};
use super::events::block_parts;
use super::fetched::Fetched;
use crate::proto::{BlockPart, GetBlockResponse};

/// The places that a listener's connections share. Further calls wait for one.
const SHARED_PLACES: usize = 256;

/// They are refused once no call on a shared place, or on their connection's own, has given a message for this long.
const STALLED_AFTER: Duration = Duration::from_secs(5);

/// How many calls may read ahead. Each then holds 2 MiB more, so the others read a set at a time.
const MAX_READING_AHEAD: usize = 8;

/// How many bytes of whole blocks the calls of `FetchBlock` may hold.
const MAX_WHOLE_BYTES: usize = 64 << 20;

/// Places for calls, and when a call on one of them last gave a message.
struct Places {
    free: Arc<Semaphore>,
    moved_at: watch::Sender<Instant>,
}

impl Places {
    fn new(count: usize) -> Arc<Self> {
        let free = Arc::new(Semaphore::new(count));
        Arc::new(Self { free, moved_at: watch::Sender::new(Instant::now()) })
    }

    async fn take(self: &Arc<Self>) -> Place {
        let permit = self.free.clone().acquire_owned().await.expect("the places are never closed");
        Place { _permit: permit, among: self.clone() }
    }
}

struct Place {
    _permit: OwnedSemaphorePermit,
    among: Arc<Places>,
}

/// The readings of one listener.
pub(super) struct Readings {
    shared: Arc<Places>,
    /// The place of each connection that has a reading.
    own: Mutex<BTreeMap<ConnectionId, Arc<Places>>>,
    ahead: Arc<Semaphore>,
    whole_bytes: Arc<Semaphore>,
    /// What takes the place of those at a transport.
    pub(super) fetched: Arc<Fetched>,
    /// The turns of local blocks, and those of archived ones, which may hang.
    reading_headers: [Semaphore; 2],
}

/// One call's leave to read. Clones share it.
#[derive(Clone)]
pub(super) struct Reading {
    place: Option<Arc<Place>>,
    ahead: Arc<Semaphore>,
}

impl Default for Readings {
    fn default() -> Self {
        Self {
            shared: Places::new(SHARED_PLACES),
            own: Mutex::default(),
            ahead: Arc::new(Semaphore::new(MAX_READING_AHEAD)),
            whole_bytes: Arc::new(Semaphore::new(MAX_WHOLE_BYTES)),
            fetched: Arc::default(),
            reading_headers: [MAX_READING_AHEAD; 2].map(Semaphore::new),
        }
    }
}

impl Readings {
    /// Waits until there is a place for a `call`.
    pub(super) async fn begin(&self, call: &Extensions) -> Result<Reading, Status> {
        if call.get::<Arc<Held>>().is_some() {
            return Ok(Reading { place: None, ahead: Arc::new(Semaphore::new(1)) });
        }
        let own = self.place_of(connection_of(call));
        let place = tokio::select! {
            biased;
            place = own.take() => place,
            place = self.shared.take() => place,
            () = self.stalled(&own) => return Err(Status::resource_exhausted(format!(
                "{SHARED_PLACES} calls of GetBlock or GetBlocks have been left unread, or wait for the archive; \
                 read or cancel them"
            ))),
        };
        let reading = Reading { place: Some(place.into()), ahead: self.ahead.clone() };
        reading.note_move();
        Ok(reading)
    }

    /// The answer to `FetchBlock`, whose first part has every set's header. A block that there is no room to hold is
    /// read twice. The call takes no place, since a client may read its answers in another order than the blocks come.
    pub(super) async fn parts(
        &self,
        node: &Node,
        reader: BlockReader,
    ) -> Result<BoxStream<'static, Result<BlockPart, Error>>, Error> {
        let (info, lane) = (reader.info(), reader.lane().0.into());
        if let Ok(room) = self.whole_bytes.clone().try_acquire_many_owned(info.len) {
            let parts = block_parts(Delivery::Block(reader.into_block().await?));
            let rest = (parts.into_iter(), room);
            let next = async |(mut parts, room): (IntoIter<_>, _)| {
                Some((Ok(parts.next()?), (parts, room)))
            };
            return Ok(stream::unfold(rest, next).boxed());
        }
        let turns = &self.reading_headers[usize::from(reader.is_archived())];
        drop(reader);
        let _turn = turns.acquire().await;
        let headers = node.block_by_id(info.block.id).await?.into_headers().await?.into();
        let mut first = BlockPart { info: Some(info.into()), headers, lane, ..Default::default() };
        let reading = Reading { place: None, ahead: self.ahead.clone() };
        let data = reading.data(node.block_by_id(info.block.id).await?);
        Ok(data.map_ok(move |(data, last)| BlockPart { data, last, ..take(&mut first) }).boxed())
    }

    fn place_of(&self, connection: ConnectionId) -> Arc<Places> {
        let mut own = self.own.lock().expect("nothing panics under this lock");
        own.retain(|_, place| Arc::strong_count(place) > 1);
        own.entry(connection).or_insert_with(|| Places::new(1)).clone()
    }

    async fn stalled(&self, own: &Places) {
        let due = || (*self.shared.moved_at.borrow()).max(*own.moved_at.borrow()) + STALLED_AFTER;
        loop {
            sleep_until(due()).await;
            if Instant::now() >= due() {
                return;
            }
        }
    }
}

impl Reading {
    fn note_move(&self) {
        self.place.iter().for_each(|it| _ = it.among.moved_at.send_replace(Instant::now()));
    }

    /// The messages that give a stored block.
    pub(super) fn messages(
        self,
        reader: BlockReader,
    ) -> impl Stream<Item = Result<GetBlockResponse, Error>> {
        let (info, rooted, lane) =
            (reader.info().into(), reader.is_rooted(), reader.lane().0.into());
        let first = GetBlockResponse { info: Some(info), rooted, lane, ..Default::default() };
        let message = |(data, _)| GetBlockResponse { data, ..Default::default() };
        stream::iter([Ok(first)]).chain(self.data(reader).map_ok(message))
    }

    /// Each set's bytes, and whether it is the last.
    fn data(self, reader: BlockReader) -> impl Stream<Item = Result<(Bytes, bool), Error>> {
        stream::try_unfold((reader, self, None), async |(mut reader, call, ahead)| {
            call.note_move();
            let ahead = ahead.or_else(|| call.ahead.clone().try_acquire_owned().ok());
            let data = match ahead {
                Some(_) => reader.next().await?,
                None => reader.next_without_reading_ahead().await?,
            };
            Ok(data.map(|data| ((data, reader.is_at_end()), (reader, call, ahead))))
        })
    }
}
