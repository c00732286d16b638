//! Running many seeds on many threads.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::run::run;
use crate::story::{Failure, Story};

/// A run takes well under a second. Virtual time cannot show a loop that never yields, so a run
/// that takes this long in real time is reported. Its thread cannot be stopped and may be filling the
/// memory, so that also ends the search.
const HANG: Duration = Duration::from_secs(120);

/// The seeds that are yet to be run, and those that are running, with when each began.
struct Queue {
    waiting: Range<u64>,
    running: BTreeMap<u64, Instant>,
}

/// Runs each of the seeds, unless one hangs, and gives `report` each story as its run ends.
pub fn search(seeds: Range<u64>, threads: NonZeroUsize, mut report: impl FnMut(Story)) {
    let mut unreported = seeds.end - seeds.start;
    let queue = Arc::new(Mutex::new(Queue { waiting: seeds, running: BTreeMap::new() }));
    let (sender, stories) = mpsc::sync_channel(threads.get());
    for _ in 0..threads.get() {
        let (queue, sender) = (queue.clone(), sender.clone());
        thread::spawn(move || work(&queue, &sender));
    }
    while unreported > 0 {
        if let Ok(story) = stories.recv_timeout(Duration::from_secs(1)) {
            unreported -= 1;
            report(story);
        }
        let is_hung = |(_, began): &(&u64, &Instant)| began.elapsed() > HANG;
        let hung = queue.lock().running.iter().find(is_hung).map(|(&seed, _)| seed);
        if let Some(seed) = hung {
            let mut story = Story::new(seed);
            let detail = format!("seed {seed} is still running after {HANG:?}");
            story.fail(Duration::ZERO, None, Failure { kind: "hangs", detail });
            return report(story);
        }
    }
}

fn work(queue: &Mutex<Queue>, stories: &mpsc::SyncSender<Story>) {
    let take = || {
        let mut queue = queue.lock();
        let seed = queue.waiting.next()?;
        queue.running.insert(seed, Instant::now());
        Some(seed)
    };
    while let Some(seed) = take() {
        let story = run(seed);
        queue.lock().running.remove(&seed);
        if stories.send(story).is_err() {
            return;
        }
    }
}
