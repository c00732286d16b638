//! The client's calls to forget history, on their way to the store (D11).
//!
//! One write is under way at a time, and stands for all the calls that waited for it. A call that has ended has no part in
//! later writes, since a lane that lagged then may since have rooted blocks before its slot. A write that fails is not tried
//! again by itself, so that each call gets an answer, even while other writes fail.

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
    pub highest: Slot,
    /// The same among the calls that wait for a write.
    waiting: Option<Slot>,
    latest: ForgetCall,
    /// The latest call that the write under way stands for, and the same for the last that has ended, and has failed.
    writing: Option<ForgetCall>,
    ended: ForgetCall,
    failed: ForgetCall,
}

impl Forgetting {
    pub fn ask(&mut self, out: &mut Actions, before: Slot) -> ForgetCall {
        (self.highest, self.waiting) = (self.highest.max(before), self.waiting.max(Some(before)));
        self.latest.0 += 1;
        self.write_next(out);
        self.latest
    }

    /// Ends the write that is under way.
    pub fn conclude(&mut self, out: &mut Actions, is_saved: bool) {
        self.ended = self.writing.take().expect("a write is under way");
        if !is_saved {
            self.failed = self.ended;
        }
        self.write_next(out);
    }

    /// Whether a call has succeeded; `None` until it has ended. Once a later one has failed, it counts as failed too.
    pub fn outcome(&self, call: ForgetCall) -> Option<bool> {
        (call <= self.ended).then_some(call > self.failed)
    }

    fn write_next(&mut self, out: &mut Actions) {
        if let Some(before) = self.waiting.take_if(|_| self.writing.is_none()) {
            self.writing = Some(self.latest);
            out.write(Write::Forget(before));
        }
    }
}
