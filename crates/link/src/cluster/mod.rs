//! What all nodes agree on: the validator file, and the epochs that have been added to it.

pub mod auth;
mod digests;
mod directory;
pub mod epoch;
pub mod features;
mod file;
pub mod guests;
pub mod horizon;
mod leaders;
pub mod opening;
pub(crate) mod path_keys;
pub mod settings;
pub mod size;
mod spec;
mod timing;
mod unresolved;
mod written;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use kestrel_shred::{BlockInfo, BlockRef, ClusterId, Header, Lane, Lanes, PublicKey, Slot};

use crate::cluster::directory::Directory;
use crate::cluster::epoch::{BadEntry, Epoch, EpochDigest, EpochSpec, ValidatorIndex};
use crate::cluster::features::Features;
pub use crate::cluster::file::ValidatorFile;
use crate::cluster::leaders::Rota;
use crate::cluster::settings::{BadSettings, Settings};
use crate::cluster::timing::Timing;
pub use crate::cluster::unresolved::Unresolved;
use crate::schedule::Schedule;
use crate::time::{SlotClock, Time, WallOffset, ms};
use crate::wire::message::Digests;
use crate::wire::packet::KeyPrefix;

/// The most epochs that may wait for the disk.
pub const MAX_WAITING_EPOCHS: usize = 64;

/// A node keeps the epoch of its root, all later ones, and at least this many before.
pub const KEPT_EPOCHS: usize = 64;

/// The epochs that are kept only for a lane that lags, or for want of blocks, have at most this many members in all, which take about 25 MB.
/// An epoch counts as at least `LEAST_MEMBERS`, so they are at most 4,096.
const EXTRA_MEMBERS_KEPT: usize = 1 << 17;
const LEAST_MEMBERS: usize = 32;

/// The largest block that any cluster may allow.
pub const MAX_BLOCK_BYTES: usize = 32 << 20;

/// The shortest slot that any cluster may have, in milliseconds.
pub const MIN_SLOT_MS: u32 = 10;

/// The most members of one epoch, those without stake included.
pub const MAX_VALIDATORS: usize = 1 << 16;

/// How long packets are still accepted from a validator that has left, so that its last blocks can
/// be finished.
pub(crate) const REMOVED_VALIDATOR_GRACE: std::time::Duration = ms(60_000);

/// Why a validator file or an epoch cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
#[non_exhaustive]
pub enum BadCluster {
    #[error(transparent)]
    Settings(#[from] BadSettings),
    #[error("slot_ms is {0}, and must be at least {MIN_SLOT_MS}")]
    SlotLength(u32),
    /// The start is so late that the slots' times would overflow.
    #[error(
        "genesis_unix_ms or start_unix_ms is {0}, which is in 1970 or centuries away; it must be in milliseconds"
    )]
    Genesis(u64),
    #[error("max_block_bytes is {0}, and must be 1 to {MAX_BLOCK_BYTES}")]
    BlockSize(usize),
    #[error(
        "the epoch turns on {0}, which this release lacks; upgrade the node, and then give it the epoch"
    )]
    LacksFeatures(Features),
    #[error(
        "the epoch has a `slot_ms`, so it must also say when its first slot starts; by the epoch before, that is `start_unix_ms = {0}`"
    )]
    NoStart(i128),
    #[error(
        "the epoch of slot {first} would start at {starts}, and by the epoch before, that slot starts at {due}; once the slot \
         time has been changed, every epoch needs `slot_ms` and a `start_unix_ms` at which the slot before ends"
    )]
    WrongStart { first: Slot, starts: i128, due: i128 },
    #[error("the epoch has a `start_unix_ms`, but slots follow consensus; remove it")]
    StartWithoutClock,
    #[error("no validator has any stake")]
    NoStake,
    #[error("there are {0} validators, and at most {MAX_VALIDATORS} are allowed")]
    TooMany(usize),
    #[error(transparent)]
    Entry(#[from] BadEntry),
    #[error(
        "{0} has `books_slots`, but no other member could book its slots; add a member, or remove `books_slots`"
    )]
    BooksAlone(PublicKey),
    #[error("the leader {0} is not a validator with stake")]
    UnknownLeader(PublicKey),
    #[error("`leaders` would give {0} two lanes of one slot; a validator may lead only one")]
    TwoLanes(PublicKey),
    #[error("another epoch starts at slot {0}, and only the end of an epoch can be changed")]
    EpochTaken(Slot),
    #[error("the epoch rules out the block of slot {0}, which this node has already finalized")]
    EpochTooLate(Slot),
    #[error(
        "the epoch overlaps that of slots {first} to {last}, and no epoch can be cut short; give it \
         slots outside those"
    )]
    Overlap { first: Slot, last: Slot },
    #[error(
        "the epoch has no end; set `last_slot` to the last slot that it is certain to govern, and \
         give it again with a later one to extend it"
    )]
    NoEnd,
    #[error(
        "the validator file names no `last_slot`, so its set is fixed and takes no epochs; put \
         `last_slot = N` at the top of every node's validator file, where N is the last slot of the \
         first set, and restart the nodes"
    )]
    FixedSet,
    /// See `Protocol::add_old_epoch`. A node never gives this
    /// answer to its client.
    #[error(
        "the epoch begins so long ago that only the store has the rooted blocks from slot {0} on"
    )]
    EpochUnchecked(Slot),
    #[error("the epoch's last slot, {0}, is before its first")]
    EndsBeforeStart(Slot),
    #[error("{MAX_WAITING_EPOCHS} epochs are already waiting for the disk")]
    TooManyWaiting,
}

/// A checked validator file with its epochs and its schedule. A shared copy never changes.
///
/// Its look-ups take a block's [place](Lanes::place), which with one lane is the slot. Epochs count true slots.
#[derive(Clone, Debug)]
pub struct Cluster {
    id: ClusterId,
    schedule: Schedule,
    /// The validator file's largest block, and the largest that any kept epoch allows.
    usual_block_bytes: usize,
    largest_block_bytes: usize,
    rota: Rota,
    timing: Timing,
    settings: Settings,
    settings_digest: u64,
    /// The digest of what decides which blocks the validator file allows.
    pub file_digest: u64,
    /// The epochs that are kept, in order. There is always one.
    epochs: Vec<Arc<Epoch>>,
    /// The epochs of the slots before this one have been forgotten.
    kept_from: Slot,
    /// The epochs that the node once had, and must be given again.
    lost: Vec<EpochDigest>,
    directory: Arc<Directory>,
    unresolved: Arc<[Unresolved]>,
    revision: u64,
}

impl Cluster {
    /// Checks a validator file.
    pub fn new(file: ValidatorFile) -> Result<Self, BadCluster> {
        file.protocol.check()?;
        if file.slot_ms < MIN_SLOT_MS {
            return Err(BadCluster::SlotLength(file.slot_ms));
        }
        check_block_size(file.max_block_bytes)?;
        let genesis = Time::from_unix_ms(file.genesis_unix_ms);
        let is_in_seconds = (1_000_000_000..10_000_000_000).contains(&file.genesis_unix_ms);
        if is_in_seconds || genesis.0 > Time::NEVER.0 / 2 {
            return Err(BadCluster::Genesis(file.genesis_unix_ms));
        }
        let (genesis_unix_ms, slot_ms) = (file.genesis_unix_ms, file.slot_ms);
        let timing = Timing { genesis_unix_ms, slot_ms, is_clock: file.schedule.is_clock() };
        let clock = SlotClock {
            genesis,
            slot_len: ms(slot_ms.into()),
            wall: WallOffset(0),
            times: timing.usual_times(),
        };
        let empty = Self {
            id: file.cluster,
            schedule: Schedule::new(file.schedule, clock, file.lanes),
            rota: file.rota(),
            timing,
            usual_block_bytes: file.max_block_bytes,
            largest_block_bytes: 0,
            settings_digest: digests::of_settings(&file),
            file_digest: digests::of_leaders(&file),
            settings: file.protocol,
            epochs: Vec::new(),
            lost: Vec::new(),
            kept_from: Slot(0),
            directory: Arc::default(),
            unresolved: Arc::default(),
            revision: 0,
        };
        let ValidatorFile { last_slot, validators, leaders, .. } = file;
        let slots = Slot(0)..=last_slot.unwrap_or(EpochSpec::NO_END);
        let first = EpochSpec { leaders, ..EpochSpec::new(slots, validators) };
        match first.bad_entries().first() {
            Some(&entry) => Err(entry.into()),
            None => empty.with_new_epoch(0, first),
        }
    }

    /// This cluster with one more epoch, wherever that falls between the others. A known epoch with a
    /// later end is extended. With any other end it changes nothing, and nor does an epoch that begins before
    /// [`Self::kept_from`]. A fault in a single validator's entry never makes this fail: see [`EpochSpec::bad_entries`].
    pub fn with_epoch(&self, spec: EpochSpec) -> Result<Self, BadCluster> {
        let (first, next) = (spec.first_slot, self.with_taken_epoch(spec)?);
        let place = next.position_of(first);
        if place > 0 && next.epochs.len() > self.epochs.len() {
            self.timing.check_start(next.epochs[place].spec(), next.epochs[place - 1].spec())?;
        }
        Ok(next)
    }

    /// The same without the check of an epoch that names no start, which a store may hold from an earlier release.
    fn with_taken_epoch(&self, spec: EpochSpec) -> Result<Self, BadCluster> {
        if self.is_fixed() {
            return Err(BadCluster::FixedSet);
        } else if spec.last_slot == EpochSpec::NO_END {
            return Err(BadCluster::NoEnd);
        } else if spec.last_slot < spec.first_slot {
            return Err(BadCluster::EndsBeforeStart(spec.last_slot));
        } else if spec.first_slot < self.kept_from {
            return Ok(self.clone());
        }
        match self.epochs.binary_search_by_key(&spec.first_slot, |it| it.spec().first_slot) {
            Ok(known) if self.epochs[known].spec().is_same_as(&spec) => {
                self.with_end(known, spec.last_slot)
            }
            Ok(_) => Err(BadCluster::EpochTaken(spec.first_slot)),
            Err(place) => self.with_new_epoch(place, spec),
        }
    }

    /// This validator file with the epochs that a store holds. Of the file's own epoch only the end is
    /// taken from there, since its addresses may have been edited.
    pub fn with_stored_epochs(&self, stored: &[EpochSpec]) -> Result<Self, BadCluster> {
        stored.iter().try_fold(self.clone(), |cluster, spec| match spec.first_slot {
            Slot(0) if cluster.is_fixed() && spec.last_slot > Slot(0) => Err(BadCluster::FixedSet),
            Slot(0) => cluster.with_end(0, spec.last_slot),
            _ => cluster.with_taken_epoch(spec.clone()),
        })
    }

    /// This cluster with the epoch at `place` lasting at least until `last`.
    fn with_end(&self, place: usize, last: Slot) -> Result<Self, BadCluster> {
        let (mut next, known) = (self.clone(), self.epochs[place].spec());
        if last > known.last_slot {
            self.check_vacant(known.first_slot..=last)?;
            Arc::make_mut(&mut next.epochs[place]).extend_to(last);
            next.revision += 1;
            next.follow_slot_times()?;
        }
        Ok(next)
    }

    /// Sets the clock by the epochs, or fails if one does not start when the one before it ends.
    fn follow_slot_times(&mut self) -> Result<(), BadCluster> {
        let (likely, bounds) = self.timing.slot_times(&self.epochs)?;
        self.schedule.set_times(likely, bounds);
        Ok(())
    }

    /// This cluster as it is while the epoch of `now` runs, if its transport keys or its slot time then differ.
    pub fn as_at(&self, now: Time) -> Option<Self> {
        let (rekeyed, slot_len) = (self.with_transport_keys_at(now), self.epoch_at(now).slot_len());
        if slot_len == self.clock().slot_len {
            return rekeyed;
        }
        let schedule = self.schedule.with_clock(SlotClock { slot_len, ..self.clock().clone() });
        Some(Self { schedule, ..rekeyed.unwrap_or_else(|| self.clone()) })
    }

    /// Fails if any epoch has one of these slots, other than the epoch that begins where they do.
    fn check_vacant(&self, slots: RangeInclusive<Slot>) -> Result<(), BadCluster> {
        let (from, until) = slots.into_inner();
        let held = self.epochs.iter().map(|epoch| epoch.spec().slots().into_inner());
        let mut all = held.chain(self.lost_epochs().map(|first| (first, first)));
        match all.find(|&(first, last)| first != from && first <= until && from <= last) {
            Some((first, last)) => Err(BadCluster::Overlap { first, last }),
            None => Ok(()),
        }
    }

    fn with_new_epoch(&self, place: usize, spec: EpochSpec) -> Result<Self, BadCluster> {
        check(&spec)?;
        self.timing.check(&spec, self.epochs[..place].last().map(|it| it.spec()))?;
        if let Some(key) = self.rota.repeated_leader(&spec.leaders) {
            return Err(BadCluster::TwoLanes(key));
        }
        self.check_vacant(spec.slots())?;
        let mut next = self.clone();
        let lost = next.lost.extract_if(.., |lost| lost.first_slot == spec.first_slot).next();
        if lost.is_some_and(|lost| !spec.has_digest(lost)) {
            return Err(BadCluster::EpochTaken(spec.first_slot));
        }
        let directory = next.directory_mut();
        for spec in [&spec].into_iter().chain(self.epochs[place..].iter().map(|e| e.spec())) {
            directory.note_all_left(spec.first_slot);
            spec.validators.iter().for_each(|it| _ = directory.enrol(it));
            // Of a key that is listed twice, only one entry counts.
            spec.entries().for_each(|it| _ = directory.enrol(it));
        }
        let index_of = |key: &_| directory.index_of(key).expect("it was enrolled");
        let epoch =
            Epoch::new(spec, (self.usual_block_bytes, self.timing.slot_ms), self.rota, index_of);
        next.largest_block_bytes = self.largest_block_bytes.max(epoch.max_block_bytes());
        next.epochs.insert(place, Arc::new(epoch));
        next.follow_slot_times()?;
        Ok(next)
    }

    /// The places that `spec` governs and this cluster does not yet, if it is [a valid epoch](Self::with_epoch).
    pub fn gained_by(&self, spec: &EpochSpec) -> Option<RangeInclusive<Slot>> {
        let known = self.epoch_of_slot(spec.first_slot).spec();
        let is_extended = known.first_slot == spec.first_slot;
        let first = if is_extended { known.last_slot.next() } else { spec.first_slot };
        (first <= spec.last_slot).then(|| self.lanes().places(first..=spec.last_slot))
    }

    /// This cluster without the epochs of the slots before `slot`. Nobody is known to lead those slots.
    pub fn keeping_epochs_from(&self, slot: Slot) -> Self {
        let mut next = Self { kept_from: self.kept_from.max(slot), ..self.clone() };
        next.epochs.drain(..self.position_of(slot));
        next.lost.retain(|lost| lost.first_slot >= slot);
        let sizes = next.epochs.iter().map(|epoch| epoch.max_block_bytes());
        next.largest_block_bytes = sizes.max().expect("an epoch is kept");
        next.revision += 1;
        next
    }

    /// This cluster, ready to be given the forgotten epochs from `slot` on again.
    pub fn recalling_epochs_from(&self, slot: Slot) -> Self {
        Self { kept_from: self.kept_from.min(slot), ..self.clone() }
    }

    /// The first slot whose epoch has not been forgotten.
    pub fn kept_from(&self) -> Slot {
        self.kept_from
    }

    /// The first slot of the oldest epoch that a node with this `root` still needs (D9).
    pub fn needed_from(&self, root: Slot, now: Time) -> Slot {
        // A lane may have stopped in a slot that stays live for ever.
        let lanes = self.schedule.lanes();
        let mut live = self.schedule.live_slots(now).into_iter();
        let oldest_live =
            live.rfind(|&it| lanes.is_one() || self.schedule.live(it).end < Time::NEVER);
        let [root, oldest_live] = [root, oldest_live.unwrap_or(root)].map(|it| lanes.slot_of(it));
        let place =
            self.position_of(root).saturating_sub(KEPT_EPOCHS).min(self.position_of(oldest_live));
        self.epochs[place - self.needed_by_lanes(place)].spec().first_slot
    }

    /// How many of the epochs before position `end` are kept for the lanes that lag. On the clock none can.
    fn needed_by_lanes(&self, end: usize) -> usize {
        let positions = self.schedule.progress().filter_map(|(lane, reached)| {
            let ahead = self.epochs.partition_point(|it| Some(it.spec().last_slot) <= reached);
            let may_go_on = self.epochs[ahead..].iter().any(|it| it.leads(lane));
            may_go_on.then(|| self.position_of(reached.unwrap_or_default()))
        });
        self.affordable(positions.fold(end, usize::min)..end)
    }

    /// The earliest place from which a node can afford to keep the epochs up to that of the `running` one.
    pub fn affordable_from(&self, running: Slot) -> Slot {
        let end = self.position_of(self.lanes().slot_of(running));
        self.lanes().first_place(self.epochs[end - self.affordable(0..end)].spec().first_slot)
    }

    /// How many of the last epochs at these positions may be kept beyond the usual ones.
    fn affordable(&self, positions: Range<usize>) -> usize {
        let mut members = 0;
        let fits = |epoch: &&Arc<Epoch>| {
            members += epoch.members().len().max(epoch.spec().leaders.len()).max(LEAST_MEMBERS);
            members <= EXTRA_MEMBERS_KEPT
        };
        self.epochs[positions].iter().rev().take_while(fits).count()
    }

    /// The validators that no kept epoch lists, and that are no longer heard.
    pub fn departed(&self, now: Time) -> impl Iterator<Item = ValidatorIndex> {
        let oldest = self.epochs[0].spec().first_slot;
        self.directory.held().filter(move |&peer| {
            self.directory.left_at(peer).is_some_and(|slot| slot <= oldest)
                && !self.hears(peer, now)
        })
    }

    /// Takes its index from a peer that no kept epoch lists.
    pub fn release(&mut self, peer: ValidatorIndex) {
        self.directory_mut().release(peer);
    }

    /// Lets a released index be given to another key.
    pub fn free(&mut self, peer: ValidatorIndex) {
        self.directory_mut().free(peer);
    }

    fn directory_mut(&mut self) -> &mut Directory {
        self.revision += 1;
        Arc::make_mut(&mut self.directory)
    }

    /// A number that rises whenever the epochs change, the holders of the validator indices, or
    /// their transport keys or addresses.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// This cluster, with a note that the `lost` epochs exist, so that no other can take their place.
    pub fn with_lost_epochs(&self, lost: &[EpochDigest]) -> Result<Self, BadCluster> {
        let is_held = |first| self.epoch_of_slot(first).spec().first_slot == first;
        let lost = Vec::from_iter(lost.iter().copied().filter(|lost| !is_held(lost.first_slot)));
        if self.is_fixed() && !lost.is_empty() {
            return Err(BadCluster::FixedSet);
        }
        lost.iter().try_for_each(|it| self.check_vacant(it.first_slot..=it.first_slot))?;
        Ok(Self { lost, ..self.clone() })
    }

    /// The first slots of the epochs that the node once had, and must be given again.
    pub fn lost_epochs(&self) -> impl Iterator<Item = Slot> {
        self.lost.iter().map(|lost| lost.first_slot)
    }

    /// The same cluster, with its slots placed by a wall clock whose offset is `wall`.
    pub fn with_wall_offset(self, wall: WallOffset) -> Self {
        Self { schedule: self.schedule.with_clock(self.clock().with_wall_offset(wall)), ..self }
    }

    pub(crate) fn schedule_mut(&mut self) -> &mut Schedule {
        &mut self.schedule
    }

    /// The cluster's id.
    pub fn id(&self) -> ClusterId {
        self.id
    }

    /// How many lanes each slot has.
    pub fn lanes(&self) -> Lanes {
        self.rota.lanes
    }

    /// One lane of this cluster, whose look-ups take true slots; `None` if there is no such lane. It is for
    /// reading, and no node can be started on it.
    pub fn lane(&self, lane: Lane) -> Option<Self> {
        self.lanes()
            .has(lane)
            .then(|| Self { schedule: self.schedule.of_lane(lane), ..self.clone() })
    }

    /// How many slots in a row a leader keeps its lane; 0 if that is for a whole epoch.
    pub fn slots_per_leader(&self) -> u64 {
        self.rota.slots_per_leader
    }

    /// The slot clock. It says when the slots are only if they do not follow consensus.
    pub fn clock(&self) -> &SlotClock {
        self.schedule.clock()
    }

    /// When each slot is at the node that this copy came from.
    pub fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    /// The size of the largest block that the epoch of `slot` allows, in bytes.
    pub fn max_block_bytes(&self, slot: Slot) -> usize {
        self.epoch(slot).max_block_bytes()
    }

    /// The size of the largest block that any kept epoch allows. It sizes whatever all slots share.
    pub fn largest_block_bytes(&self) -> usize {
        self.largest_block_bytes
    }

    /// The protocol's settings.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// Whether first waves go by stripes, and not by relay maps.
    pub fn uses_stripes(&self) -> bool {
        self.settings.uses_stripes(self.lanes())
    }

    /// What a node with this `tip` tells its peers of its settings and its epoch (D10).
    pub fn digests(&self, tip: Option<BlockRef>) -> Digests {
        let epoch = tip.filter(|tip| self.governs(tip.slot)).map(|tip| self.epoch(tip.slot));
        let epoch = epoch.map(|epoch| (epoch.spec().first_slot, epoch.short_digest()));
        Digests { settings: self.settings_digest, epoch }
    }

    /// The epochs that are kept, in order.
    pub fn epochs(&self) -> &[Arc<Epoch>] {
        &self.epochs
    }

    /// The latest epoch that has begun by `slot`. It governs the slot unless it has ended. After
    /// its end, its members are still the node's peers, but [`signer`](Self::signer) returns
    /// `None`. The oldest epoch that is kept stands in for the forgotten ones in the same way.
    pub fn epoch(&self, slot: Slot) -> &Arc<Epoch> {
        self.epoch_of_slot(self.schedule.lanes().slot_of(slot))
    }

    /// The same for a true slot, such as an epoch's first.
    pub fn epoch_of_slot(&self, slot: Slot) -> &Arc<Epoch> {
        &self.epochs[self.position_of(slot)]
    }

    fn position_of(&self, slot: Slot) -> usize {
        self.epochs.partition_point(|epoch| epoch.spec().first_slot <= slot).saturating_sub(1)
    }

    /// The epoch that governs the slot running at `now`.
    pub fn epoch_at(&self, now: Time) -> &Arc<Epoch> {
        self.epoch(self.schedule.running(now).unwrap_or_default())
    }

    /// Whether a known epoch governs `slot`.
    pub fn governs(&self, slot: Slot) -> bool {
        self.governs_slot(self.schedule.lanes().slot_of(slot))
    }

    /// The same for a true slot.
    pub fn governs_slot(&self, slot: Slot) -> bool {
        slot >= self.kept_from && self.epoch_of_slot(slot).spec().slots().contains(&slot)
    }

    /// Whether a known epoch governs the true `slot`, and says that `key` books its slots (B1).
    pub fn books(&self, slot: Slot, key: &PublicKey) -> bool {
        self.governs_slot(slot)
            && self.index_of(key).is_some_and(|it| self.epoch_of_slot(slot).books(it))
    }

    /// Whether `key` books its slots in the epoch that runs at `now`.
    pub fn books_at(&self, now: Time, key: &PublicKey) -> bool {
        self.index_of(key).is_some_and(|it| self.epoch_at(now).books(it))
    }

    /// Whether the epoch of `slot` has been forgotten.
    pub fn has_forgotten(&self, slot: Slot) -> bool {
        self.schedule.lanes().slot_of(slot) < self.kept_from
    }

    /// Whether the validator file names no last slot, so that its set governs every slot.
    pub fn is_fixed(&self) -> bool {
        self.epochs[0].spec().last_slot == EpochSpec::NO_END
    }

    /// The key that must have signed anything of `slot`; `None` if no known epoch governs the slot,
    /// if the client has yet to name its leader, or if the epoch has too few leaders for its lane.
    /// It is never a guess, and no later epoch changes it.
    pub fn signer(&self, slot: Slot) -> Option<&PublicKey> {
        let leader = match self.lists_leaders(self.epoch(slot)) {
            _ if !self.governs(slot) => None,
            true => self.epoch_leader(slot),
            false => self.named_leader(slot),
        };
        Some(self.key(leader?))
    }

    /// Whether a known epoch governs `slot`, and does not let `key` lead it. This leaves out the leader
    /// that the client has named, which a root outweighs and a restart forgets.
    pub fn epoch_bars(&self, slot: Slot, key: &PublicKey) -> bool {
        match self.lists_leaders(self.epoch(slot)) {
            true => self.governs(slot) && self.signer(slot) != Some(key),
            false => self.governs(slot) && self.staked_index(slot, key).is_none(),
        }
    }

    /// Whether a header keeps the coding rule for blocks of at most `limit` bytes, and names a parent in its own lane.
    pub fn allows(&self, header: &Header, limit: usize) -> bool {
        self.settings.coding.allows(header, limit)
            && self.lanes().allows_parent(header.slot, header.parent_slot)
    }

    /// The other lane of the same slot that the client has opened under `key`, if there is one.
    pub fn other_lane_of(&self, slot: Slot, key: &PublicKey) -> Option<Lane> {
        let (lanes, own) = (self.lanes(), self.lanes().lane_of(slot));
        let named = |lane| self.schedule.named_leader(lanes.place(lanes.slot_of(slot), lane));
        lanes.iter().find(|&lane| lane != own && named(lane) == Some(key))
    }

    /// The longest that a block of `slot` can be, as far as is known.
    pub fn length_limit(&self, slot: Slot) -> usize {
        if self.governs(slot) { self.max_block_bytes(slot) } else { MAX_BLOCK_BYTES }
    }

    /// Whether the epoch of the block's slot is known, and rules out its signer or its length.
    pub fn epoch_rules_out(&self, info: &BlockInfo) -> bool {
        let slot = info.block.slot;
        self.epoch_bars(slot, &info.signer) || info.len as usize > self.length_limit(slot)
    }

    /// Whether its epoch or the leader that the client has named rules out the block.
    pub(crate) fn rules_out(&self, info: &BlockInfo) -> bool {
        self.epoch_rules_out(info)
            || self.signer(info.block.slot).is_some_and(|&leader| leader != info.signer)
    }

    /// Whether a known epoch governs `slot` and allows `key` to lead it. Until the client names the
    /// leader, that is any key with stake.
    pub fn may_lead(&self, slot: Slot, key: &PublicKey) -> bool {
        let has_stake = || self.governs(slot) && !self.epoch_bars(slot, key);
        self.signer(slot).map_or_else(has_stake, |leader| leader == key)
    }

    /// Whether the leader of `slot` follows from its epoch, or has been named by the client.
    pub fn knows_leader(&self, slot: Slot) -> bool {
        self.lists_leaders(self.epoch(slot)) || self.named_leader(slot).is_some()
    }

    /// Whether the leaders of `epoch` are known before their slots are opened.
    pub fn lists_leaders(&self, epoch: &Epoch) -> bool {
        self.schedule.kind().is_clock() || epoch.has_list()
    }

    /// The live places that have started, may have a leader and are not final, the latest first. All of a lane's places
    /// before a final one must be final too.
    pub fn open_places(&self, now: Time, is_final: impl Fn(Slot) -> bool) -> Vec<Slot> {
        let led = self.epochs.iter().map(|it| it.most_led_lanes()).max().unwrap_or(0);
        self.schedule.open_slots(now, led, is_final)
    }

    fn epoch_leader(&self, place: Slot) -> Option<ValidatorIndex> {
        let lanes = self.schedule.lanes();
        self.epoch(place).leader(self.id, lanes.slot_of(place), self.schedule.lane_of(place))
    }

    /// The leader that the client named, if the slot's epoch lists none.
    pub(crate) fn named_leader(&self, slot: Slot) -> Option<ValidatorIndex> {
        let named = self.schedule.named_leader(slot)?;
        self.staked_index(slot, named).filter(|_| !self.epoch(slot).has_list())
    }

    /// The index of the validator with `key`, if it has stake in the epoch of `slot`.
    pub fn staked_index(&self, slot: Slot, key: &PublicKey) -> Option<ValidatorIndex> {
        let member = self.epoch(slot).member(self.index_of(key)?)?;
        (member.stake > 0).then_some(member.index)
    }

    /// The leader of `slot`, if the slot has a [`signer`](Self::signer).
    pub fn leader(&self, slot: Slot) -> ValidatorIndex {
        let leader = self.named_leader(slot).or_else(|| self.epoch_leader(slot));
        leader.unwrap_or_else(|| self.epoch(slot).members()[0].index)
    }

    /// The key of the latest holder of each validator index.
    pub fn keys(&self) -> &[PublicKey] {
        self.directory.keys()
    }

    /// Every validator index, in order.
    pub fn indices(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        (0..self.keys().len() as u32).map(ValidatorIndex)
    }

    /// The validators that hold an index: those that a kept epoch lists, or did until just now.
    pub fn known(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.directory.held()
    }

    /// Whether `key` is the transport key of a validator that is heard.
    pub fn hears_key(&self, key: &PublicKey, now: Time) -> bool {
        self.heard_with(*key, now).next().is_some()
    }

    /// Whether `key` is the transport key of a validator that is heard, and is at `address`.
    pub fn lists_at(&self, key: &PublicKey, address: SocketAddr, now: Time) -> bool {
        self.heard_with(*key, now).any(|peer| self.address(peer, now) == address)
    }

    fn heard_with(&self, key: PublicKey, now: Time) -> impl Iterator<Item = ValidatorIndex> {
        let namesakes = self.senders((&key).into()).iter().copied().take(auth::NAMESAKES_TRIED);
        namesakes.filter(move |&peer| *self.transport_key(peer) == key && self.hears(peer, now))
    }

    /// The key of `validator`.
    pub fn key(&self, validator: ValidatorIndex) -> &PublicKey {
        &self.keys()[validator.get()]
    }

    /// The index of the validator with `key`.
    pub fn index_of(&self, key: &PublicKey) -> Option<ValidatorIndex> {
        self.directory.index_of(key)
    }

    /// Where `validator` is sent its packets: at the address to which it has moved, or else at its listed one.
    pub fn address(&self, validator: ValidatorIndex, now: Time) -> SocketAddr {
        let found_at = self.directory.holder(validator).found_at;
        found_at.unwrap_or_else(|| self.listed_address(validator, now))
    }

    /// Puts the address to which `validator` has moved in force, or with `None` its listed one.
    pub(crate) fn relocate(&mut self, validator: ValidatorIndex, to: Option<SocketAddr>) {
        self.directory_mut().relocate(validator, to);
    }

    /// The address of `validator` in the running epoch, or else in the latest epoch that lists it.
    pub fn listed_address(&self, validator: ValidatorIndex, now: Time) -> SocketAddr {
        let running = self.epoch_at(now).member(validator);
        running.map_or(self.directory.holder(validator).address, |member| member.address)
    }

    /// The transport key that is in force for `validator`: see [`Self::with_transport_keys_at`].
    pub fn transport_key(&self, validator: ValidatorIndex) -> &PublicKey {
        &self.directory.holder(validator).transport_key
    }

    /// This cluster with the transport keys of the epoch that is running at `now` in force, and for any
    /// other validator that of the latest epoch that lists it. It is `None` if they are in force already.
    pub fn with_transport_keys_at(&self, now: Time) -> Option<Self> {
        let (running, mut next) = (self.epoch_at(now), None::<Self>);
        for peer in self.directory.held() {
            let listed = running.transport_key(peer, *self.key(peer));
            let holder = self.directory.holder(peer);
            let found = holder.found_under.filter(|it| Some(it.0) == listed).map(|it| it.1);
            let due = found.or(listed).unwrap_or(holder.latest_transport_key);
            if due != *self.transport_key(peer) {
                next.get_or_insert_with(|| self.clone())
                    .directory_mut()
                    .set_transport_key(peer, due);
            }
        }
        next
    }

    /// Has [`Self::with_transport_keys_at`] take `key` for the one that the running epoch lists (M7). `None` ends that.
    pub(crate) fn set_found_under(
        &mut self,
        peer: ValidatorIndex,
        now: Time,
        key: Option<PublicKey>,
    ) {
        let listed = self.epoch_at(now).transport_key(peer, *self.key(peer));
        self.directory_mut().set_found_under(peer, listed.zip(key));
    }

    /// The key that must have signed the relay maps of `slot`: its leader's transport key in the slot's
    /// own epoch. It is `None` if the slot has no [`signer`](Self::signer).
    pub fn map_signer(&self, slot: Slot) -> Option<PublicKey> {
        let key = *self.signer(slot)?;
        self.epoch(slot).transport_key(self.leader(slot), key)
    }

    /// The validators whose transport keys start with `prefix`.
    pub(crate) fn senders(&self, prefix: KeyPrefix) -> &[ValidatorIndex] {
        self.directory.senders(prefix)
    }

    /// Whether packets from `validator` are accepted: it is a member, will be one, or has only just
    /// left.
    pub fn hears(&self, validator: ValidatorIndex, now: Time) -> bool {
        let left_at = self.directory.left_at(validator);
        left_at.is_none_or(|slot| now < self.schedule.moved_on_to(slot) + REMOVED_VALIDATOR_GRACE)
    }
}

fn check_block_size(bytes: usize) -> Result<(), BadCluster> {
    (1..=MAX_BLOCK_BYTES).contains(&bytes).then_some(()).ok_or(BadCluster::BlockSize(bytes))
}

fn check(spec: &EpochSpec) -> Result<(), BadCluster> {
    spec.max_block_bytes.map_or(Ok(()), check_block_size)?;
    let lacking = spec.features.without(Features::OWN);
    if !lacking.is_empty() {
        return Err(BadCluster::LacksFeatures(lacking));
    }
    if spec.validators.len() > MAX_VALIDATORS {
        return Err(BadCluster::TooMany(spec.validators.len()));
    }
    let staked = spec.validators.iter().filter(|validator| validator.stake > 0);
    let staked = BTreeSet::from_iter(staked.map(|validator| validator.key));
    if staked.is_empty() {
        return Err(BadCluster::NoStake);
    } else if let Some(booker) = spec.validators.iter().find(|it| it.books_slots)
        && spec.validators.iter().all(|it| it.key == booker.key)
    {
        return Err(BadCluster::BooksAlone(booker.key));
    }
    match spec.leaders.iter().find(|key| !staked.contains(key)) {
        Some(&key) => Err(BadCluster::UnknownLeader(key)),
        None => Ok(()),
    }
}
