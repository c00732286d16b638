//! Looking many host names up at once.
//!
//! The system waits about 10 s for a name server that is silent, and cannot be interrupted. So lookups have threads of
//! their own, which nobody joins.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, thread};

/// The most lookups that run at once. With answers in 50 ms, 2,000 names take 1.6 s.
const AT_ONCE: usize = 64;

/// What the lookup of each name has given.
pub(super) type Answers = BTreeMap<String, io::Result<SocketAddr>>;

/// Names that are being looked up. Dropping this gives up those whose lookup has not begun.
pub(super) struct Lookups(Arc<Shared>);

type LookUp = dyn Fn(&str) -> io::Result<SocketAddr> + Send + Sync;

struct Shared {
    look_up: Box<LookUp>,
    state: Mutex<State>,
    all_answered: Condvar,
}

#[derive(Default)]
struct State {
    queue: VecDeque<String>,
    /// The names that are in the queue or with a thread.
    open: BTreeSet<String>,
    answers: Answers,
    threads: usize,
}

impl Lookups {
    pub(super) fn new(
        look_up: impl Fn(&str) -> io::Result<SocketAddr> + Send + Sync + 'static,
    ) -> Self {
        let (state, all_answered) = Default::default();
        Self(Arc::new(Shared { look_up: Box::new(look_up), state, all_answered }))
    }

    /// Begins to look up those of the `names` that are not being looked up already.
    pub(super) fn ask<'a>(&self, names: impl Iterator<Item = &'a str>) {
        let mut state = self.0.lock();
        for name in names {
            if state.open.insert(name.into()) {
                state.queue.push_back(name.into());
            }
        }
        self.0.add_thread(state);
    }

    pub(super) fn are_all_answered(&self) -> bool {
        self.0.lock().open.is_empty()
    }

    /// Takes the answers that have come, after waiting up to `patience` for the rest.
    pub(super) fn take(&self, patience: Duration) -> Answers {
        let is_open = |state: &mut State| !state.open.is_empty();
        let waited = self.0.all_answered.wait_timeout_while(self.0.lock(), patience, is_open);
        std::mem::take(&mut waited.expect("nothing panics with the lock").0.answers)
    }
}

impl Drop for Lookups {
    fn drop(&mut self) {
        self.0.lock().queue.clear();
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics with the lock")
    }

    /// Each thread starts the next, so that the caller, which may be the packet thread, starts only one.
    fn add_thread(self: &Arc<Self>, mut state: MutexGuard<State>) {
        if state.queue.is_empty() || state.threads == AT_ONCE {
            return;
        }
        state.threads += 1;
        drop(state);
        let shared = self.clone();
        if thread::Builder::new().name("kestrel-resolve".into()).spawn(|| shared.work()).is_err() {
            self.lock().threads -= 1;
        }
    }

    fn work(self: Arc<Self>) {
        let mut state = self.lock();
        while let Some(name) = state.queue.pop_front() {
            self.add_thread(state);
            let answer = (self.look_up)(&name);
            state = self.lock();
            state.open.remove(&name);
            state.answers.insert(name, answer);
            if state.open.is_empty() {
                self.all_answered.notify_all();
            }
        }
        state.threads -= 1;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{RwLock, mpsc};

    use super::*;

    #[test]
    fn only_so_many_names_are_looked_up_at_once_and_none_twice() {
        let (gate, (began, begun)) = (Arc::new(RwLock::new(())), mpsc::channel());
        let (shut, passage) = (gate.write().unwrap(), gate.clone());
        let lookups = Lookups::new(move |name| {
            began.send(()).unwrap();
            drop(passage.read());
            name.parse().map_err(io::Error::other)
        });
        let names = Vec::from_iter((0..3 * AT_ONCE).map(|port| format!("192.0.2.1:{port}")));
        lookups.ask(names.iter().map(String::as_str));
        (0..AT_ONCE).for_each(|_| begun.recv_timeout(Duration::from_secs(60)).unwrap());
        lookups.ask(names.iter().map(String::as_str));
        assert!(lookups.take(Duration::from_millis(100)).is_empty());
        assert_eq!(begun.try_iter().count(), 0);

        drop(shut);
        assert_eq!(lookups.take(Duration::from_secs(60)).len(), names.len());
        assert_eq!(begun.try_iter().count(), names.len() - AT_ONCE);
    }
}
