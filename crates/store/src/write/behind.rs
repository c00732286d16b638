//! Writing full frames while the next is being filled.
//!
//! Copying and summing sets takes about as long as the disk does, so a second thread does the writing. Frames are written in
//! their order, and all have been before anything else is written or synced. Without the thread each is written when it is
//! waited for, so that tests meet the same failures in a fixed order.

use std::sync::mpsc::{Receiver, Sender, channel};

use crate::error::Result;
use crate::format::folder::{Folder, Name};
use crate::format::segment::Position;
use crate::io::buffer::Buffer;
use crate::io::disk::Access;

/// One frame is being written and the next waits, so the disk does not stand idle while the threads wake each other.
const MOST_UNDER_WAY: usize = 2;

type Frame = (Position, Buffer);
type Written = (Buffer, Result<()>);

/// Where the frames go.
enum Taker {
    Caller(Receiver<Frame>),
    /// It ends once its queue is dropped. That is empty then, since no batch ends before its frames do.
    Thread(Receiver<Written>),
}

pub struct Behind {
    folder: Folder,
    frames: Sender<Frame>,
    taker: Taker,
    /// Whether the thread is to start with the next frame.
    pub wants_thread: bool,
    under_way: usize,
    spare: Vec<Buffer>,
}

impl Behind {
    pub fn new(folder: Folder) -> Self {
        let (frames, taken) = channel();
        let taker = Taker::Caller(taken);
        Self { folder, frames, taker, wants_thread: false, under_way: 0, spare: Vec::new() }
    }

    /// Begins to write `frame`, and returns a buffer for the next, with the result of an earlier one.
    pub fn begin(&mut self, frame: Frame) -> Written {
        if self.under_way == 0 && std::mem::take(&mut self.wants_thread) {
            self.start_thread();
        }
        self.frames.send(frame).expect("the thread does not panic");
        self.under_way += 1;
        match self.under_way > MOST_UNDER_WAY {
            true => self.wait(),
            false => (self.spare.pop().unwrap_or_default(), Ok(())),
        }
    }

    /// Waits for all the frames that are under way, and returns the first failure.
    pub fn finish(&mut self) -> Result<()> {
        let mut finished = Ok(());
        while self.under_way > 0 {
            let (buffer, result) = self.wait();
            self.spare.push(buffer);
            finished = finished.and(result);
        }
        finished
    }

    fn wait(&mut self) -> Written {
        self.under_way -= 1;
        let written = match &self.taker {
            Taker::Caller(taken) => taken.recv().map(|frame| write(&self.folder, frame)),
            Taker::Thread(written) => written.recv(),
        };
        written.expect("the thread does not panic")
    }

    /// If the system refuses a thread, the caller goes on writing.
    fn start_thread(&mut self) {
        let ((frames, taken), (give_back, written)) = (channel(), channel());
        let folder = self.folder.clone();
        let run = move || taken.iter().for_each(|frame| _ = give_back.send(write(&folder, frame)));
        if std::thread::Builder::new().name("kestrel-write".into()).spawn(run).is_ok() {
            (self.frames, self.taker) = (frames, Taker::Thread(written));
        }
    }
}

fn write(folder: &Folder, (at, mut frame): Frame) -> Written {
    let segment = Name::Segment(at.segment);
    let result = folder.with(segment, Access::Update, |it| it.write_at(&frame, at.offset.into()));
    frame.note_transfer(frame.len());
    (frame, result)
}
