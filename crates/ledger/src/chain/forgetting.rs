//! The client's calls to forget history, on their way to the store (D11).
//!
//! One write is under way at a time, and stands for all the calls before it. One that fails is not tried again by itself,
//! so that each call gets an answer, even while other writes fail.

use kestrel_shred::Slot;

use crate::io::actions::Actions;
use crate::io::storage::Write;

/// Names one call. Later ones have higher numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ForgetCall(u64);

#[derive(Default)]
pub struct Forgetting {
    pub is_allowed: bool,
    /// The highest place that any call has named.
    pub before: Slot,
    latest: ForgetCall,
    /// The latest call that the write under way stands for, and the same for the last that has succeeded or failed.
    writing: Option<ForgetCall>,
    saved: ForgetCall,
    failed: ForgetCall,
}

impl Forgetting {
    pub fn ask(&mut self, out: &mut Actions, before: Slot) -> ForgetCall {
        (self.before, self.latest) = (self.before.max(before), ForgetCall(self.latest.0 + 1));
        self.write_next(out);
        self.latest
    }

    /// Ends the write that is under way.
    pub fn conclude(&mut self, out: &mut Actions, is_saved: bool) {
        let call = self.writing.take().expect("a write is under way");
        *(if is_saved { &mut self.saved } else { &mut self.failed }) = call;
        self.write_next(out);
    }

    /// Whether a call has succeeded; `None` until it has ended.
    pub fn outcome(&self, call: ForgetCall) -> Option<bool> {
        (call <= self.saved.max(self.failed)).then_some(call <= self.saved)
    }

    fn write_next(&mut self, out: &mut Actions) {
        if self.writing.is_none() && self.outcome(self.latest).is_none() {
            self.writing = Some(self.latest);
            out.write(Write::Forget(self.before));
        }
    }
}
