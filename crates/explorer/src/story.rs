//! The record of a run: every fault, call, answer and event, and what failed.

use std::fmt::Write;
use std::ops::AddAssign;
use std::time::Duration;

/// How many lines about the node that failed an abridged story has.
const LINES_BEFORE_FAILURE: usize = 40;

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// What kind of promise it is. Failures with one cause usually have the same kind.
    pub kind: &'static str,
    /// The particulars.
    pub detail: String,
}

/// The result of a check.
pub type Checked = Result<(), Failure>;

/// Fails with a kind and a formatted detail, unless the condition holds.
macro_rules! require {
    ($condition:expr, $kind:expr, $($detail:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::story::Failure { kind: $kind, detail: format!($($detail)+) });
        }
    };
}
pub(crate) use require;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Weight {
    Detail,
    /// An abridged story has this line, whichever node failed.
    Fault,
}

#[derive(Debug, PartialEq, Eq)]
struct Line {
    at: Duration,
    node: Option<usize>,
    weight: Weight,
    text: String,
}

/// How much was done and judged. It shows that runs without failures were not empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// The blocks that were finalized.
    pub finalized: u64,
    /// The answers to calls.
    pub answers: u64,
    /// The answers that gave a whole block, whose bytes were compared.
    pub blocks_read: u64,
    /// The events that nodes reported.
    pub events: u64,
    /// The events and pieces of blocks that subscribers were given.
    pub delivered: u64,
    /// The starts of nodes, first ones included.
    pub starts: u64,
    /// The local copies that were removed in favour of an archive.
    pub moves: u64,
    /// The confirmed calls to forget.
    pub forgettings: u64,
    /// The reads of slots that those had covered.
    pub forgotten_reads: u64,
    /// The signed slots that a node with its clock set back was asked for again, and that only its floor ruled out.
    pub saved_by_floors: u64,
}

impl AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.finalized += other.finalized;
        self.answers += other.answers;
        self.blocks_read += other.blocks_read;
        self.events += other.events;
        self.delivered += other.delivered;
        self.starts += other.starts;
        self.moves += other.moves;
        self.forgettings += other.forgettings;
        self.forgotten_reads += other.forgotten_reads;
        self.saved_by_floors += other.saved_by_floors;
    }
}

/// What happened in one run.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Story {
    /// The seed that gives this run.
    pub seed: u64,
    /// The first failure of each kind, in order. Later ones may be effects of the first.
    pub failures: Vec<Failure>,
    /// How much was done and judged.
    pub counts: Counts,
    pub(crate) setting: String,
    lines: Vec<Line>,
    first_failure_line: Option<usize>,
}

impl Story {
    pub(crate) fn new(seed: u64) -> Self {
        Self { seed, ..Self::default() }
    }

    pub(crate) fn note(&mut self, at: Duration, node: Option<usize>, weight: Weight, text: String) {
        self.lines.push(Line { at, node, weight, text });
    }

    pub(crate) fn fail(&mut self, at: Duration, node: Option<usize>, failure: Failure) {
        if self.failures.iter().all(|earlier| earlier.kind != failure.kind) {
            self.first_failure_line.get_or_insert(self.lines.len());
            let Failure { kind, detail } = &failure;
            self.note(at, node, Weight::Fault, format!("FAILS: {kind}: {detail}"));
            self.failures.push(failure);
        }
    }

    /// Every line of the story.
    pub fn in_full(&self) -> String {
        self.tell(|_, _| true)
    }

    /// The faults up to the first failure, and the last lines about the node that failed.
    pub fn abridged(&self) -> String {
        let Some(end) = self.first_failure_line else { return self.tell(|_, _| false) };
        let node = self.lines[end].node;
        let about_node = (0..end).rev().filter(|&index| self.lines[index].node == node);
        let start = about_node.take(LINES_BEFORE_FAILURE).last().unwrap_or(end);
        self.tell(|index, line| {
            index <= end && (line.weight == Weight::Fault || (index >= start && line.node == node))
        })
    }

    fn tell(&self, includes: impl Fn(usize, &Line) -> bool) -> String {
        let mut story = self.setting.clone();
        for (_, line) in self.lines.iter().enumerate().filter(|(i, line)| includes(*i, line)) {
            let who = line.node.map_or(String::new(), |node| format!("node {node}"));
            let _ = writeln!(story, "{:7.3} s  {who:6}  {}", line.at.as_secs_f64(), line.text);
        }
        story
    }
}
