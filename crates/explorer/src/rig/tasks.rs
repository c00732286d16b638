//! Async tasks in one thread and in virtual time. They run in the order in which they are woken.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures_util::future::{Either, LocalBoxFuture, select};
use kestrel_protocol::Time;
use parking_lot::Mutex;

type Woken = Arc<Mutex<VecDeque<u64>>>;

struct Task {
    /// The node whose crash ends the task, if there is one.
    owner: Option<usize>,
    future: LocalBoxFuture<'static, ()>,
    waker: Waker,
}

struct TaskWaker(u64, Woken);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.1.lock().push_back(self.0);
    }
}

pub struct Tasks {
    now: Cell<Time>,
    /// The number of the latest task or timer.
    latest: Cell<u64>,
    tasks: RefCell<BTreeMap<u64, Task>>,
    woken: Woken,
    timers: RefCell<BTreeMap<(Time, u64), Waker>>,
}

impl Tasks {
    pub fn new(now: Time) -> Self {
        let (latest, tasks, woken, timers) = Default::default();
        Self { now: Cell::new(now), latest, tasks, woken, timers }
    }

    pub fn now(&self) -> Time {
        self.now.get()
    }

    pub fn spawn(&self, owner: Option<usize>, future: impl Future<Output = ()> + 'static) {
        let number = self.next_number();
        let waker = Waker::from(Arc::new(TaskWaker(number, self.woken.clone())));
        waker.wake_by_ref();
        self.tasks.borrow_mut().insert(number, Task { owner, future: Box::pin(future), waker });
    }

    /// Drops the tasks whose owners `ends` picks.
    pub fn end(&self, ends: impl Fn(Option<usize>) -> bool) {
        let ended = Vec::from_iter(self.tasks.borrow_mut().extract_if(.., |_, it| ends(it.owner)));
        drop(ended);
    }

    pub async fn sleep(&self, time: Duration) {
        let timer = (self.now() + time, self.next_number());
        poll_fn(|context| {
            if self.now() >= timer.0 {
                return Poll::Ready(());
            }
            self.timers.borrow_mut().insert(timer, context.waker().clone());
            Poll::Pending
        })
        .await;
    }

    /// Runs `future`, and drops it if it has not ended within `time`.
    pub async fn within<T>(&self, time: Duration, future: impl Future<Output = T>) -> Option<T> {
        match select(pin!(future), pin!(self.sleep(time))).await {
            Either::Left((result, _)) => Some(result),
            Either::Right(_) => None,
        }
    }

    /// Runs tasks until all of them wait.
    pub fn run(&self) {
        let next = || self.woken.lock().pop_front();
        while let Some(number) = next() {
            let Some(mut task) = self.tasks.borrow_mut().remove(&number) else { continue };
            if task.future.as_mut().poll(&mut Context::from_waker(&task.waker)).is_pending() {
                self.tasks.borrow_mut().insert(number, task);
            }
        }
    }

    /// Moves the time on to `limit`, or to the next timer if that is sooner.
    pub fn advance(&self, limit: Time) {
        let mut timers = self.timers.borrow_mut();
        let next = timers.first_key_value().map_or(limit, |(&(at, _), _)| at.min(limit));
        self.now.set(next.max(self.now()));
        while let Some(timer) = timers.first_entry().filter(|it| it.key().0 <= self.now()) {
            timer.remove().wake();
        }
    }

    fn next_number(&self) -> u64 {
        self.latest.update(|number| number + 1);
        self.latest.get()
    }
}
