//! The size of each path: the most bytes that a datagram to a peer may have, without its IP and UDP headers (W7).
//!
//! A size is the least of three things: what this node takes, what the peer has *told*, and what this node has *found*
//! on the path. Each end owns its own finding, and tests it again by itself, so neither keeps the other low.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use crate::cluster::epoch::ValidatorIndex;
use crate::wire::datagram::HEAD_BYTES;
use crate::wire::packet::BARE_FRAME_BYTES;
use crate::wire::path_probe::PathProbe;

/// Every path is taken to carry this, which is an MTU of 1,280 over IPv6.
pub const LEAST_SIZE: usize = 1232;
/// A path is taken to carry this until either end knows better. It is an MTU of 1,500 over IPv6, and holds any whole shred.
pub const USUAL_SIZE: usize = 1452;
/// No datagram is longer than this, which is an MTU of 9,000 over IPv4.
pub const GREATEST_SIZE: usize = 8972;
/// A size above the usual one is worth proving only if it holds two bare shreds.
const LEAST_JUMBO_SIZE: usize = 2180;

/// A jumbo size is first tried once a peer has been sent this many bytes that it would have packed.
const BYTES_BEFORE_TRIAL: u32 = 16 << 10;

/// The size that an interface or a route with this `mtu` carries.
pub fn size_at_mtu(mtu: usize, is_ipv4: bool) -> usize {
    mtu.saturating_sub(if is_ipv4 { 28 } else { 48 })
}

/// What a node makes of an interface that carries `size`.
pub fn useful_size(size: usize) -> u16 {
    let most = if size < LEAST_JUMBO_SIZE { USUAL_SIZE } else { GREATEST_SIZE };
    size.clamp(LEAST_SIZE, most) as u16
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Path {
    told: u16,
    found: u16,
    /// Whether a jumbo size has lately failed on it.
    refuses_jumbo: bool,
    /// Whether one has failed on it since the last that passed. A survey then says nothing of it.
    is_exception: bool,
    /// The size of the peer's survey, and the process that told it.
    surveyed: (u16, u32),
    bytes_before_trial: u32,
}

const USUAL_PATH: Path = Path {
    told: USUAL_SIZE as u16,
    found: USUAL_SIZE as u16,
    refuses_jumbo: false,
    is_exception: false,
    surveyed: (0, 0),
    bytes_before_trial: BYTES_BEFORE_TRIAL,
};

/// The sizes of this node's paths. Each map and set has at most one entry for each validator and guest.
pub struct Sizes {
    /// What the interface carries and the operator allows.
    limit: usize,
    /// Whether most paths have been found to lose the usual size.
    pub(super) is_link_narrow: bool,
    /// The jumbo size that has passed on a random sample of the paths, or 0.
    pub(super) surveyed: u16,
    /// An ordinary network leaves this empty.
    unusual: FxHashMap<ValidatorIndex, Path>,
    /// The peers whose traffic has paid for a trial of a jumbo size.
    pub(super) due_for_trial: BTreeSet<ValidatorIndex>,
    /// The peers whose sizes are in doubt.
    pub(super) suspects: BTreeSet<ValidatorIndex>,
    /// Whether either end has found a path to lose its size, since this was last taken.
    pub has_narrowed: bool,
}

impl Default for Sizes {
    fn default() -> Self {
        let (unusual, due_for_trial, suspects) = Default::default();
        Self {
            limit: USUAL_SIZE,
            is_link_narrow: false,
            surveyed: 0,
            unusual,
            due_for_trial,
            suspects,
            has_narrowed: false,
        }
    }
}

impl Sizes {
    /// The most bytes in a datagram to `peer`.
    #[inline]
    pub fn of(&self, peer: ValidatorIndex) -> usize {
        let path = self.path(peer);
        self.largest().min(path.told.min(path.found.max(self.presumed(path))).into())
    }

    /// How many bare shreds share a datagram between two ordinary members, as far as this node's survey shows.
    pub fn shreds_in_a_datagram(&self) -> usize {
        (self.largest().min(USUAL_SIZE.max(self.surveyed.into())) - HEAD_BYTES) / BARE_FRAME_BYTES
    }

    /// The size that the surveys at both ends of a path give it, or 0.
    #[inline]
    fn presumed(&self, path: &Path) -> u16 {
        let is_ordinary = !path.is_exception && path.found >= USUAL_PATH.found;
        if is_ordinary { self.surveyed.min(path.surveyed.0) } else { 0 }
    }

    /// Notes that `peer` has been sent `bytes` in shreds that could have shared datagrams. Only such traffic has a jumbo size tried (W8).
    #[inline]
    pub fn note_packable(&mut self, peer: ValidatorIndex, bytes: usize) {
        if !peer.is_guest() && self.awaits_traffic(peer) {
            let left = &mut self.unusual.entry(peer).or_insert(USUAL_PATH).bytes_before_trial;
            *left = left.saturating_sub(bytes as u32);
            if *left == 0 {
                self.due_for_trial.insert(peer);
            }
        }
    }

    /// Whether [`Self::note_packable`] has any use for traffic to `peer`.
    pub(crate) fn awaits_traffic(&self, peer: ValidatorIndex) -> bool {
        let is_open = |path: &Path| path.bytes_before_trial > 0 && self.presumed(path) == 0;
        self.largest() > USUAL_SIZE && is_open(self.path(peer))
    }

    /// Has the size of a path tested soon, since most datagrams to `peer` are lost (W9).
    pub fn suspect(&mut self, peer: ValidatorIndex) {
        self.suspects.insert(peer);
        self.due_for_trial.extend((self.of(peer) > USUAL_SIZE).then_some(peer));
    }

    /// The most bytes in any datagram that this node sends or wants.
    #[inline]
    pub fn largest(&self) -> usize {
        if self.is_link_narrow { LEAST_SIZE } else { self.limit }
    }

    /// What this node tells `peer` that it takes from it.
    pub fn largest_from(&self, peer: ValidatorIndex) -> u16 {
        let path = self.path(peer);
        let is_capped = path.refuses_jumbo || usize::from(path.found) < USUAL_SIZE;
        (self.largest() as u16).min(if is_capped { path.found } else { u16::MAX })
    }

    /// What the interface carries and the operator allows.
    pub(super) fn limit(&self) -> usize {
        self.limit
    }

    /// The size of a path if it carries whatever both its ends take.
    pub(super) fn greatest_with(&self, peer: ValidatorIndex) -> usize {
        self.largest().min(self.path(peer).told.into())
    }

    /// The peers that have told less than the usual size, or whose paths have been found to lose it.
    pub(super) fn small(&self) -> Vec<ValidatorIndex> {
        let paths = self.unusual.iter().filter(|(_, it)| it.told.min(it.found) < USUAL_PATH.found);
        paths.map(|(&peer, _)| peer).collect()
    }

    /// The peers whose paths this node has found to lose the usual size.
    pub(super) fn lowered(&self) -> BTreeSet<ValidatorIndex> {
        let paths = self.unusual.iter().filter(|(_, path)| usize::from(path.found) < USUAL_SIZE);
        paths.map(|(&peer, _)| peer).collect()
    }

    /// Takes what a `process` of `peer` has told in a probe or an echo.
    pub(super) fn note_told(&mut self, peer: ValidatorIndex, process: u32, probe: PathProbe) {
        let is_surveyed = !peer.is_guest() && usize::from(probe.surveyed) >= LEAST_JUMBO_SIZE;
        self.change(peer, |path| {
            path.told = useful_size(probe.largest.into());
            path.surveyed = if is_surveyed { (probe.surveyed, process) } else { (0, 0) };
            if path.found > path.told {
                // A jumbo size that has been out of use must be proved anew.
                path.found = path.found.min(USUAL_PATH.found);
            }
        });
    }

    /// Notes that a path carries `size`, which is the least or a jumbo size, and no more.
    pub(super) fn note_found(&mut self, peer: ValidatorIndex, size: usize) {
        self.change(peer, |path| {
            path.found = size as u16;
            path.is_exception &= size < USUAL_SIZE;
        });
    }

    /// Forgets the surveys of processes that have ended, since the next may stand behind another link.
    pub(super) fn forget_surveys(&mut self, process_of: impl Fn(ValidatorIndex) -> u32) {
        for (&peer, path) in self.unusual.iter_mut().filter(|(_, path)| path.surveyed.0 > 0) {
            let process = process_of(peer);
            let is_same = [0, process].contains(&path.surveyed.1);
            path.surveyed = if is_same { (path.surveyed.0, process) } else { (0, 0) };
        }
    }

    /// Notes that a path carries as much of the usual size as its ends take.
    pub(super) fn note_usual(&mut self, peer: ValidatorIndex) {
        self.change(peer, |path| path.found = path.found.max(USUAL_PATH.found));
    }

    pub(super) fn end_jumbo(&mut self, peer: ValidatorIndex, has_failed: bool) {
        self.change(peer, |path| {
            (path.found, path.refuses_jumbo) = (path.found.min(USUAL_PATH.found), has_failed);
            path.is_exception |= has_failed;
        });
    }

    /// Has the next trial of a jumbo size wait until the path has carried so many `bytes`.
    pub(super) fn put_off_trial(&mut self, peer: ValidatorIndex, bytes: usize) {
        self.change(peer, |path| path.bytes_before_trial = BYTES_BEFORE_TRIAL.max(bytes as u32));
    }

    #[inline]
    fn path(&self, peer: ValidatorIndex) -> &Path {
        self.unusual.get(&peer).unwrap_or(&USUAL_PATH)
    }

    fn change(&mut self, peer: ValidatorIndex, edit: impl FnOnce(&mut Path)) {
        let (before, mut path) = (*self.path(peer), *self.path(peer));
        edit(&mut path);
        let usual_part = |it: Path| it.found.min(USUAL_PATH.found);
        self.has_narrowed |= path.told < before.told
            || usual_part(path) < usual_part(before)
            || (path.refuses_jumbo && !before.refuses_jumbo);
        match path == USUAL_PATH {
            true => self.unusual.remove(&peer),
            false => self.unusual.insert(peer, path),
        };
    }

    pub(super) fn set_limit(&mut self, size: usize) {
        self.limit = useful_size(size).into();
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.unusual.remove(&peer);
        self.due_for_trial.remove(&peer);
        self.suspects.remove(&peer);
    }
}
