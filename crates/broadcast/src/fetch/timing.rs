//! When to stop waiting for the trees or the feed, and ask for a block (T2).

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_link::io::env::Env;
use kestrel_link::time::{Time, ms};
use kestrel_shred::Slot;

use crate::fetch::want::{Fed, Trust, Want};
use crate::ingest::assembly::Assembly;
use crate::policy::SEND_BY;
use crate::tree::pace::time_for_a_batch;

/// Any member can send a node genuine shreds one at a time. So however long they go on coming, they put off
/// repair by no more than this, counted from the latest time at which the block can have been sent.
const LONGEST_EXTENSION: Duration = ms(400);

/// A feed counts as still delivering a slot for this long after its last useful shred.
const FEED_SILENCE: Duration = ms(150);

#[derive(Clone, Copy)]
pub(super) struct Timing<'a> {
    pub(super) env: &'a Env,
    pub(super) assembly: &'a Assembly,
    pub(super) feed: &'a BTreeMap<Slot, Fed>,
    pub(super) is_following: bool,
}

impl Timing<'_> {
    /// How long after a slot's end, and after the last useful shred of its trees, its repair may start.
    pub(super) fn delay(&self) -> Duration {
        ms(self.env.cluster.settings().repair_delay_ms.into())
    }

    pub(super) fn fed(&self, slot: Slot) -> Fed {
        self.feed.get(&slot).copied().unwrap_or_default()
    }

    /// When to ask for a block that is known by its id. The clock alone cannot show that a broadcast passed before
    /// this process started, since the clock may be fast.
    pub(super) fn due_at(&self, want: &Want) -> Time {
        let (slot, started) = (want.block.slot, self.env.started);
        let start = self.env.schedule().start(slot);
        let got_tail = || {
            let last = self.assembly.find(slot, None, want.block.id.into());
            self.needs_tail(want) && last.is_some_and(|set| set.repaired)
        };
        let was_missed =
            (start < started && self.assembly.fed_by_tree(slot) < started) || got_tail();
        if want.is_overdue || was_missed || (want.trust.is_named() && !self.is_recipient(slot)) {
            return self.env.now;
        }
        // A live slot that is never opened does not end, so the trees' time counts from the client's call.
        let is_timed_by_call = want.trust == Trust::Final || start == Time::NEVER;
        let began_by = if is_timed_by_call { want.named_at } else { Time::NEVER };
        self.done_at(slot, began_by, want.named_at)
    }

    /// Whether only the peers can tell if a block that the client asks for was broadcast before this process started.
    /// They give its tail once their own trees are silent.
    pub(super) fn needs_tail(&self, want: &Want) -> bool {
        want.trust == Trust::Asked
            && want.with_shreds
            && !self.is_following
            && self.env.schedule().may_precede_process(want.block.slot, self.env.now)
            && self.assembly.fed_by_tree(want.block.slot) < self.env.started
    }

    /// Whether a place of which nothing has come is overdue from [`Self::not_before`] on.
    pub(super) fn goes_by_its_end(&self, slot: Slot) -> bool {
        !self.is_following
            && !self.feed.contains_key(&slot)
            && !self.env.cluster.clock().has_long_slots()
    }

    /// Nothing is asked for by its place before this time, which is quick to work out.
    pub(super) fn not_before(&self, slot: Slot) -> Time {
        match self.feed.contains_key(&slot) || self.env.cluster.clock().has_long_slots() {
            true => self.env.now,
            false => self.env.schedule().end(slot) + self.delay(),
        }
    }

    /// From when the trees or the feed are unlikely to bring more shreds of `slot`.
    pub(super) fn done_at(&self, slot: Slot, began_by: Time, named_at: Time) -> Time {
        let ended = self.env.schedule().end(slot).min(began_by + self.env.cluster.clock().slot_len);
        let passed = self.fed(slot).passed_at;
        if !self.is_following && passed == Time::NEVER {
            return self.quiet_at(slot, ended, named_at);
        }
        // A feed has no recovery to wait for.
        let due = passed.min(ended + self.delay());
        (self.assembly.fed_by_tree(slot) + FEED_SILENCE).clamp(due, due + LONGEST_EXTENSION)
    }

    /// When a member stops waiting for the trees of `slot`, whose block may have been sent `since` then.
    ///
    /// A leader may send until long after its slot, and its clock may be slow. So the wait also counts
    /// from the last useful shred. A block has been signed by the time that it is `named_at`, or its last
    /// set is seen, and its waves end soon after its last batch has crossed a link, or has reached some peers.
    /// They are over if that set had to be asked for.
    pub(super) fn quiet_at(&self, slot: Slot, since: Time, named_at: Time) -> Time {
        if self.assembly.sets(slot).next_back().is_some_and(|set| set.header.last && set.repaired) {
            return since + self.delay();
        }
        let latest = self.env.schedule().end(slot) + SEND_BY;
        let sent_by = self.sent_by(slot, named_at).clamp(since, latest);
        self.assembly.fed_by_tree(slot).clamp(since, sent_by + LONGEST_EXTENSION) + self.delay()
    }

    /// By when the last batch of `slot` must have crossed a link, as far as is known.
    pub(super) fn sent_by(&self, slot: Slot, named_at: Time) -> Time {
        let signed_by = named_at.min(self.assembly.last_set_seen(slot));
        // Most places that are looked at have no block, and the time of a batch is slow to work out.
        let crossed = match signed_by {
            Time::NEVER => Time::NEVER,
            _ => signed_by + time_for_a_batch(&self.env.cluster, slot),
        };
        crossed.min(self.assembly.reached_peers(slot))
    }

    /// Whether the broadcast of `slot` is meant for this node. It is not if the node is a newcomer
    /// that syncs the blocks from before its first epoch.
    pub(super) fn is_recipient(&self, slot: Slot) -> bool {
        let epoch = self.env.cluster.epoch(slot);
        self.is_following || self.env.me.is_some_and(|me| epoch.member(me).is_some())
    }
}
