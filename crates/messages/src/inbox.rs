//! The queue of each topic that has a listener. Each has its own room, so a slow listener holds up only its own topic.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use bytes::Bytes;
use kestrel_node::{PublicKey, Topic};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::error::{Error, check_length};
use crate::limits::{GUESTS_PART, MAX_TOPICS, QUESTIONS};
use crate::pool::{Held, Pool};
use crate::room::Room;

/// What a peer has sent or asked.
#[derive(Debug)]
#[non_exhaustive]
pub struct Message {
    /// The key of a validator, or else the transport key of a follower or an upstream. A reply can be sent to it.
    pub from: PublicKey,
    /// Whether `from` is a validator of the running epoch, of a coming one, or of one that has only just ended.
    pub is_validator: bool,
    /// What it sent.
    pub bytes: Bytes,
    /// If the peer has [asked](crate::Messenger::ask), the way to answer it.
    pub question: Option<Question>,
}

/// A peer's wait for an answer. Dropping this tells the peer that there is none.
#[derive(Debug)]
pub struct Question(pub(crate) oneshot::Sender<Bytes>);

impl Question {
    /// Has the answer sent, and returns at once. It fails only if the answer is [too long](Error::TooLong).
    pub fn answer(self, bytes: impl Into<Bytes>) -> Result<(), Error> {
        let bytes = bytes.into();
        check_length(&bytes).map(|()| drop(self.0.send(bytes)))
    }

    /// Whether the peer has stopped waiting, or has gone.
    pub fn is_withdrawn(&self) -> bool {
        self.0.is_closed()
    }
}

#[derive(Default)]
struct Queue {
    /// The validators' messages, and the others. The room that they hold bounds them.
    lines: [VecDeque<(Message, PublicKey, Held)>; 2],
    /// By the key that a sender has proved: the line in which its messages wait, and their number. Its later ones join
    /// them even if its class has changed, since they would otherwise overtake.
    waiting: HashMap<PublicKey, (usize, usize)>,
    handed_out: u32,
    /// The number of the latest listener, and its task if that waits.
    listener: u64,
    waker: Option<Waker>,
    is_closed: bool,
}

impl Queue {
    fn pop(&mut self) -> Option<Message> {
        self.handed_out = (self.handed_out + 1) % GUESTS_PART;
        let first = usize::from(self.handed_out == 0);
        let (message, sender, _) =
            [first, 1 - first].into_iter().find_map(|it| self.lines[it].pop_front())?;
        if let Entry::Occupied(mut waiting) = self.waiting.entry(sender) {
            waiting.get_mut().1 -= 1;
            if waiting.get().1 == 0 {
                waiting.remove();
            }
        }
        Some(message)
    }

    fn wake(&mut self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    fn close(&mut self) {
        (self.is_closed, self.lines) = (true, Default::default());
        self.wake();
    }
}

pub struct Inbox {
    pub room: Room,
    /// By class.
    pub questions: [Pool<PublicKey>; 2],
    queue: Mutex<Queue>,
}

impl Inbox {
    /// Returns false if the listener has gone.
    pub fn push(&self, message: Message, sender: PublicKey, room: Held) -> bool {
        let mut queue = self.queue.lock();
        if !queue.is_closed {
            let Queue { lines, waiting, .. } = &mut *queue;
            let (line, count) =
                waiting.entry(sender).or_insert((usize::from(!message.is_validator), 0));
            *count += 1;
            lines[*line].push_back((message, sender, room));
            queue.wake();
        }
        !queue.is_closed
    }
}

/// It is `None` once the node has stopped.
#[derive(Clone)]
pub struct Inboxes(Arc<Mutex<Option<ByTopic>>>);

type ByTopic = HashMap<Topic, Arc<Inbox>>;

impl Inboxes {
    pub fn new() -> Self {
        Self(Mutex::new(Some(HashMap::new())).into())
    }

    pub fn get(&self, topic: Topic) -> Option<Arc<Inbox>> {
        self.0.lock().as_ref()?.get(&topic).cloned()
    }

    pub fn listen(&self, topic: Topic) -> Result<Listener, Error> {
        let mut by_topic = self.0.lock();
        let by_topic = by_topic.as_mut().ok_or(Error::Stopped)?;
        if by_topic.len() >= MAX_TOPICS && !by_topic.contains_key(&topic) {
            return Err(Error::TooManyTopics);
        }
        let inbox = by_topic.entry(topic).or_insert_with(|| {
            let questions = QUESTIONS.map(Pool::new);
            Arc::new(Inbox { room: Room::default(), questions, queue: Mutex::default() })
        });
        let mut queue = inbox.queue.lock();
        queue.listener += 1;
        queue.wake();
        Ok(Listener { inboxes: self.clone(), topic, inbox: inbox.clone(), number: queue.listener })
    }

    /// How many messages wait for each listener.
    pub fn unread(&self) -> Vec<(Topic, usize)> {
        let unread = |inbox: &Inbox| inbox.queue.lock().lines.iter().map(VecDeque::len).sum();
        self.0.lock().iter().flatten().map(|(&topic, inbox)| (topic, unread(inbox))).collect()
    }

    pub fn stop(&self) {
        self.0.lock().take().iter().flatten().for_each(|(_, inbox)| inbox.queue.lock().close());
    }
}

/// The messages and questions of one topic. See [`Messenger::listen`](crate::Messenger::listen).
pub struct Listener {
    inboxes: Inboxes,
    topic: Topic,
    inbox: Arc<Inbox>,
    number: u64,
}

impl Listener {
    /// The next message. If the call is cancelled, none is lost.
    ///
    /// # Errors
    /// [`Error::Replaced`] or [`Error::Stopped`].
    pub async fn next(&mut self) -> Result<Message, Error> {
        poll_fn(|context| {
            let mut queue = self.inbox.queue.lock();
            if queue.listener != self.number {
                return Poll::Ready(Err(Error::Replaced));
            } else if queue.is_closed {
                return Poll::Ready(Err(Error::Stopped));
            }
            let is_wanted =
                |it: &Message| !it.question.as_ref().is_some_and(Question::is_withdrawn);
            let next = std::iter::from_fn(|| queue.pop()).find(is_wanted);
            queue.waker = next.is_none().then(|| context.waker().clone());
            next.map_or(Poll::Pending, |message| Poll::Ready(Ok(message)))
        })
        .await
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        let (mut by_topic, mut queue) = (self.inboxes.0.lock(), self.inbox.queue.lock());
        if queue.listener == self.number {
            queue.close();
            by_topic.as_mut().and_then(|it| it.remove(&self.topic));
        }
    }
}
