//! Keeps a cancelled call from arriving after a later one.
//!
//! A body that is under way cannot be called back. So a call waits for the cancelled ones of its peer and topic to end.

use std::collections::HashMap;

use kestrel_node::{PublicKey, Topic};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::call::Caller;

type Key = (PublicKey, Topic);
type End = watch::Receiver<()>;

/// The calls whose bodies may yet be kept, each with a channel that closes when that is over. The turns bound their number.
#[derive(Default)]
pub struct UnderWay(Mutex<HashMap<Key, Vec<(Caller, End)>>>);

/// Counts a call as under way until it is dropped.
pub struct Sending<'a> {
    table: &'a UnderWay,
    key: Key,
    caller: &'a Caller,
    _open: watch::Sender<()>,
}

impl UnderWay {
    pub fn add<'a>(&'a self, key: Key, caller: &'a Caller) -> Sending<'a> {
        let (_open, end) = watch::channel(());
        self.0.lock().entry(key).or_default().push((caller.clone(), end));
        Sending { table: self, key, caller, _open }
    }

    /// Waits for the calls that have been cancelled by now.
    pub async fn await_cancelled(&self, key: Key) {
        let ends = {
            let table = self.0.lock();
            let cancelled = table.get(&key).into_iter().flatten().filter(|(it, _)| it.is_closed());
            Vec::from_iter(cancelled.map(|(_, end)| end.clone()))
        };
        for mut end in ends {
            let _ = end.changed().await;
        }
    }
}

impl Drop for Sending<'_> {
    fn drop(&mut self) {
        let mut table = self.table.0.lock();
        let calls = table.entry(self.key).or_default();
        calls.retain(|(it, _)| !it.same_channel(self.caller));
        if calls.is_empty() {
            table.remove(&self.key);
        }
    }
}
