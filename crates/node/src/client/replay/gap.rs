//! The missing slots after a lane's root, once its replay has left them for the background.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use kestrel_protocol::Event;
use kestrel_shred::{Lane, Slot};
use kestrel_store::Reader;

use crate::client::replay::lane::{Page, Snapshot};
use crate::client::subscribers::TimedEvent;
use crate::disk::reads::Reads;
use crate::error::Error;
use crate::reply::Reply;

pub(super) struct Gap {
    reads: Reads,
    snapshot: Arc<Snapshot>,
    unread: Option<Slot>,
    reading: Option<Reply<Page>>,
    page: VecDeque<TimedEvent>,
    recent: VecDeque<TimedEvent>,
    /// Those of them whose blocks have since been told as complete.
    filled: BTreeSet<Slot>,
}

impl Gap {
    /// The slots of `page`, then those from `unread` on, and then the `recent` ones.
    pub(super) fn new(
        reads: Reads,
        snapshot: Arc<Snapshot>,
        page: VecDeque<TimedEvent>,
        unread: Option<Slot>,
        recent: VecDeque<TimedEvent>,
    ) -> Self {
        Self { reads, snapshot, unread, reading: None, page, recent, filled: BTreeSet::new() }
    }

    pub(super) fn lane(&self) -> Lane {
        self.snapshot.lane
    }

    pub(super) fn note_told(&mut self, event: &Event) {
        match *event {
            Event::Complete { info, .. } if self.snapshot.judges(info.block.slot) => {
                _ = self.filled.insert(info.block.slot)
            }
            Event::Voided(block) => _ = self.filled.remove(&block.slot),
            _ => {}
        }
    }

    pub(super) async fn next(&mut self) -> Result<Option<TimedEvent>, Error> {
        loop {
            if self.unread.is_none() {
                self.page.append(&mut self.recent);
            }
            while let Some(timed) = self.page.pop_front() {
                if matches!(timed.event, Event::Missing(slot) if !self.filled.contains(&slot)) {
                    return Ok(Some(timed));
                }
            }
            let (Some(first), snapshot) = (self.unread, self.snapshot.clone()) else {
                return Ok(None);
            };
            let read = move |reader: &Reader| snapshot.page(reader, first, true);
            let page = self.reading.get_or_insert_with(|| self.reads.start(read)).await;
            self.reading = None;
            Page { events: self.page, next: self.unread, .. } = page?;
        }
    }
}
