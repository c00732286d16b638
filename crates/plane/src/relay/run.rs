//! Gathering the shreds that go to the same peers into *runs*, for both kinds of first wave.
//!
//! The kernel takes about as long for a send of many packets as for a send of one. So shreds wait by their
//! recipients, and each recipient is sent all of them at once. A node that has made many sends
//! pauses briefly, so that the next runs can grow. A node with little to send never waits.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::port::Port;
use kestrel_link::io::run::{Parcel, Run};
use kestrel_link::rate_limiter::Rate;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::packet::{Body, MAX_DATAGRAM_BYTES, Route};
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_shred::VerifiedShred;

use super::forward::for_a_leaf;
use crate::tree::Child;

/// How long a shred may wait. An older one would come too late to be of use.
pub(crate) const LONGEST_WAIT: Duration = ms(300);

/// The most shreds that wait in all queues together, which is about 28 MB. There is room for all that
/// were parked, since those come at once when their relay map does.
pub(crate) const MAX_WAITING: usize = 16_384;

/// A send takes the kernel about a tenth of this, so sends take a tenth of a core until the pause is at its longest.
const PAUSE_FOR_A_SEND: Duration = Duration::from_micros(40);
const LONGEST_PAUSE: Duration = Duration::from_micros(1500);

/// A relay among 2,000 has fewer children than this. Growing their list step by step took a third of making a run.
const USUAL_CHILDREN: usize = 128;

/// The most shreds that one peer is sent at once over `link`. They take no longer than the step between two
/// [priorities](kestrel_link::io::outputs::Priority), so they hold up nothing more urgent, and pass a policer.
pub fn longest_run(link: Rate) -> usize {
    let fitting = Duration::from_micros(200).div_duration_f64(link.time_for(MAX_DATAGRAM_BYTES));
    (fitting as usize).clamp(1, Parcel::MAX_PACKETS)
}

/// The same on a path whose datagrams are `full` with so many shreds. A run that fills half of one may fill all of it.
pub fn longest_run_in_datagrams(link: Rate, full: usize) -> usize {
    let longest = longest_run(link);
    if 2 * longest >= full { longest.next_multiple_of(full) } else { longest }
}

/// Until when new shreds wait for others to join them.
#[derive(Default)]
pub(crate) struct Pause(Time);

impl Pause {
    /// When a shred that comes `now` is to leave.
    pub(crate) fn end(&self, now: Time) -> Time {
        self.0.max(now)
    }

    fn note_send(&mut self, now: Time) {
        self.0 = (self.end(now) + PAUSE_FOR_A_SEND).min(now + LONGEST_PAUSE);
    }
}

/// Shreds whose `key` says that they go to the same peers in the same way.
pub(crate) struct Group<K> {
    pub key: K,
    pub shreds: Vec<VerifiedShred>,
    /// When the first of them came.
    pub since: Time,
}

/// Groups that have not begun to leave, the oldest first.
pub(crate) struct Waiting<K> {
    groups: VecDeque<Group<K>>,
    shreds: usize,
}

impl<K> Default for Waiting<K> {
    fn default() -> Self {
        Self { groups: VecDeque::new(), shreds: 0 }
    }
}

impl<K: PartialEq> Waiting<K> {
    pub(crate) fn shreds(&self) -> usize {
        self.shreds
    }

    pub(crate) fn groups(&self) -> impl Iterator<Item = &Group<K>> {
        self.groups.iter()
    }

    /// Adds `shred` to the latest group with this `key`, unless that has `most` already.
    pub(crate) fn push(&mut self, now: Time, key: K, shred: VerifiedShred, most: usize) {
        self.shreds += 1;
        match self.groups.iter_mut().rfind(|it| it.key == key).filter(|it| it.shreds.len() < most) {
            Some(group) => group.shreds.push(shred),
            None => self.groups.push_back(Group { key, shreds: vec![shred], since: now }),
        }
    }

    /// Takes the oldest group that `is_wanted`.
    pub(crate) fn take(&mut self, is_wanted: impl Fn(&Group<K>) -> bool) -> Option<Group<K>> {
        let group = self.groups.remove(self.groups.iter().position(is_wanted)?)?;
        self.shreds -= group.shreds.len();
        Some(group)
    }

    /// Gives up the groups that have waited too long.
    pub(crate) fn drop_stale(&mut self, now: Time, out: &mut dyn Port) {
        while let Some(group) = self.groups.pop_front_if(|it| now > it.since + LONGEST_WAIT) {
            self.give_up(out, group);
        }
    }

    pub(crate) fn drop_newest(&mut self, out: &mut dyn Port) {
        if let Some(group) = self.groups.pop_back() {
            self.give_up(out, group);
        }
    }

    fn give_up(&mut self, out: &mut dyn Port, group: Group<K>) {
        self.shreds -= group.shreds.len();
        out.count_many(Counter::UnrelayedShreds, group.shreds.len());
    }
}

/// A group that is leaving, for one child after another.
pub(crate) struct Sending {
    /// What a child is sent that has no duty, and one that has.
    runs: [Option<Run>; 2],
    children: VecDeque<Child>,
    is_bulk: bool,
    since: Time,
    is_cut_short: bool,
}

impl Sending {
    /// The shreds of `group` on their way to `children`, in datagrams that name the map `label`.
    pub(crate) fn new<K>(
        env: &Env,
        group: &Group<K>,
        (label, is_bulk): (RelayMapId, bool),
        children: impl Iterator<Item = Child>,
    ) -> Self {
        let (owed, mut children) = (children, VecDeque::with_capacity(USUAL_CHILDREN));
        children.extend(owed);
        let run = |is_whole| {
            let mut bodies = Vec::from_iter(group.shreds.iter().map(|shred| match is_whole {
                true => Body::Shred(Route::Tree(label), shred.clone().into()),
                false => for_a_leaf(env.cluster.settings(), label, shred),
            }));
            // Whole shreds come first, since a bare one must wait for its header.
            bodies.sort_by_key(|it| std::cmp::Reverse(it.wire_len()));
            let data_shreds = group.shreds.iter().map(|it| it.signed_header().shape.data());
            Run::new(bodies).of_sets_with(data_shreds.min().unwrap_or(1))
        };
        let is_needed = |has_duty| children.iter().any(|it| it.has_duty == has_duty);
        let runs = [false, true].map(|has_duty| is_needed(has_duty).then(|| run(has_duty)));
        Self { runs, children, is_bulk, since: group.since, is_cut_short: false }
    }

    /// The next child and its run, unless all have had their turns or it is too late.
    pub(crate) fn next(&self, now: Time) -> Option<(ValidatorIndex, &Run)> {
        let child = self.children.front().filter(|_| now <= self.since + LONGEST_WAIT)?;
        Some((child.validator, self.runs[usize::from(child.has_duty)].as_ref()?))
    }

    pub(crate) fn send_next(&mut self, env: &Env, out: &mut dyn Port, pause: &mut Pause) {
        let Some((child, run)) = self.next(env.now) else { return };
        out.send_run(env, child, run, self.is_bulk);
        out.count(Counter::RelayedRuns);
        out.count_many(Counter::RelayedPackets, run.len());
        pause.note_send(env.now);
        self.children.pop_front();
    }

    pub(crate) fn skip_next(&mut self) {
        self.is_cut_short |= self.children.pop_front().is_some();
    }

    /// Counts the shreds as given up, if any child has been left out.
    pub(crate) fn finish(self, out: &mut dyn Port) {
        if self.is_cut_short || !self.children.is_empty() {
            let shreds = self.runs.iter().flatten().next().map_or(0, Run::len);
            out.count_many(Counter::UnrelayedShreds, shreds);
        }
    }
}
