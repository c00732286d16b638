//! Shows a run's progress on standard error: as a bar on a terminal, and as plain lines elsewhere.

use std::sync::Arc;

use indicatif::{ProgressBar, ProgressStyle};
use kestrel_scenario::record::{Entry, RecordEvent};
use kestrel_scenario::script::Script;
use kestrel_scenario::time::{Micros, SECOND};

/// How often a plain line is printed.
const LINE_EVERY: Micros = 2 * SECOND;

pub(super) struct Progress {
    script: Arc<Script>,
    bar: ProgressBar,
    next_line: Micros,
    started: usize,
    completed: usize,
    repaired: usize,
    missing: usize,
}

impl Progress {
    pub fn new(script: Arc<Script>) -> Self {
        let style = ProgressStyle::with_template("{bar:24} {wide_msg}").expect("a valid template");
        let bar = ProgressBar::new(script.scenario.slots).with_style(style);
        let next_line = Micros::MIN;
        Self { script, bar, next_line, started: 0, completed: 0, repaired: 0, missing: 0 }
    }

    pub fn count(&mut self, Entry { at, node, event }: &Entry) {
        match event {
            RecordEvent::Up => self.started += 1,
            RecordEvent::Complete { repaired, .. } => {
                self.completed += 1;
                self.repaired += usize::from(*repaired);
            }
            RecordEvent::Missing { slot } if self.script.slot(*slot).is_some() => self.missing += 1,
            RecordEvent::Died { error } if *at >= 0 => {
                self.say(&format!("node {node} died: {error}"))
            }
            RecordEvent::PublishFailed { slot, error } => {
                let slot = self.script.lanes().show(*slot);
                self.say(&format!("node {node} could not publish slot {slot}: {error}"));
            }
            _ => {}
        }
    }

    pub fn show(&mut self, now: Micros) {
        let Self { started, completed, repaired, missing, .. } = *self;
        let (slot, slots) = (now.div_euclid(self.script.time_of(1.0)), self.script.scenario.slots);
        let counts =
            format!("{completed} pairs complete ({repaired} by repair), {missing} missing");
        let text = match u64::try_from(slot) {
            Err(_) => format!("starting: {started} nodes up"),
            Ok(slot) if slot < slots => format!("slot {slot} of {slots}: {counts}"),
            Ok(_) => format!("waiting for nodes to catch up, and reading blocks back: {counts}"),
        };
        if !self.bar.is_hidden() {
            self.bar.set_position(slot.max(0) as u64);
            self.bar.set_message(text);
        } else if now >= self.next_line {
            self.next_line = now + LINE_EVERY;
            self.say(&text);
        }
    }

    fn say(&self, line: &str) {
        self.bar.suspend(|| say!("{line}"));
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
