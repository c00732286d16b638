//! What every part of the protocol may read: the time, the cluster, and who this node is.
//!
//! Only `Protocol` changes it. The parts are given `&Env`.

use std::sync::Arc;
use std::time::Duration;

use kestrel_shred::{BlockInfo, Lane, Lanes, PublicKey, Slot};

use crate::cluster::Cluster;
use crate::cluster::epoch::{UNDECLARED_LINK_MBIT, ValidatorIndex};
use crate::io::compute::Compute;
use crate::io::outcome::DropReason;
use crate::policy::PULSE;
use crate::rate_limiter::Rate;
use crate::schedule::Schedule;
use crate::schedule::openings::Openings;
use crate::time::{Time, WallOffset, ms};
use crate::wire::class::Width;
use crate::wire::packet::KeyPrefix;

/// The speed assumed of a link that is declared unlimited.
const UNLIMITED_LINK_RATE: Rate = Rate::mbit(UNDECLARED_LINK_MBIT as u64);

/// The cluster counts as idle if no block is seen for this long after the node starts.
const FIRST_BLOCK_TIMEOUT: Duration = ms(5000);

/// The cluster counts as idle if no block is seen for this long after the last one.
const NEXT_BLOCK_TIMEOUT: Duration = ms(30_000);

#[derive(Clone)]
pub struct Env {
    /// The monotonic time of the input that is being handled.
    pub now: Time,
    /// When this process started.
    pub started: Time,
    /// The validator file, with the epochs that are kept.
    pub cluster: Arc<Cluster>,
    /// The node has forgotten the epochs of the slots before this one, or may lack them because it joined
    /// late. So it does not go by its epochs for who led those slots.
    pub first_known_slot: Slot,
    /// This node's key.
    pub public_key: PublicKey,
    /// This node's index; `None` until an epoch lists the node.
    pub me: Option<ValidatorIndex>,
    /// Rises each time that another host takes this node's key over. Of two hosts, members send to that of the higher term.
    pub term: u64,
    /// If this node is a spare, its validator's key, and the transport key with which it would take over.
    pub spare_of: Option<(PublicKey, PublicKey)>,
    pub compute: Arc<dyn Compute>,
    /// The capacity of this node's link, as the running epoch declares it.
    pub link_rate: Rate,
    /// The capacity that the operator declares for when the running epoch does not, or 0.
    pub configured_link_mbit: u32,
    /// The [length](crate::beat::length) of a busy thread's beat.
    pub beat: Duration,
    /// How many shards this process has.
    pub width: Width,
    /// How late the timers that are running now have been started; zero for any other input.
    pub lateness: Duration,
    /// Since when packets may have waited in the socket; [`Time::NEVER`] if none does.
    pub unread_since: Time,
    /// When the timers last ran, before any that are running now.
    pub ticked_at: Time,
    /// Since when the timers have run without a pause.
    pub awake_since: Time,
    /// When the cluster becomes idle, unless a block is seen first.
    idle_at: Time,
}

impl Env {
    pub fn new(
        now: Time,
        cluster: Arc<Cluster>,
        public_key: PublicKey,
        compute: Arc<dyn Compute>,
    ) -> Self {
        let mut env = Self {
            now,
            started: now,
            idle_at: now.max(cluster.schedule().genesis()) + FIRST_BLOCK_TIMEOUT,
            me: cluster.index_of(&public_key),
            cluster,
            first_known_slot: Slot(0),
            public_key,
            term: 0,
            spare_of: None,
            compute,
            beat: Duration::ZERO,
            width: Width::ONE,
            lateness: Duration::ZERO,
            unread_since: Time::NEVER,
            ticked_at: now,
            awake_since: now,
            link_rate: UNLIMITED_LINK_RATE,
            configured_link_mbit: 0,
        };
        env.update_link_rate();
        env
    }

    pub fn schedule(&self) -> &Schedule {
        self.cluster.schedule()
    }

    /// How places are numbered.
    pub fn lanes(&self) -> Lanes {
        self.schedule().lanes()
    }

    /// Changes the openings of `lane`; `None` if the wall clock opens the slots.
    pub fn change_openings<T>(
        &mut self,
        lane: Lane,
        edit: impl FnOnce(&mut Openings) -> T,
    ) -> Option<T> {
        if !self.schedule().is_opened_by_client() {
            return None;
        }
        Arc::make_mut(&mut self.cluster).schedule_mut().change_openings(lane, edit)
    }

    /// Opens `slot` under `leader`. Returns whether it was not open yet.
    pub fn open(&mut self, slot: Slot, leader: PublicKey) -> bool {
        let (now, lanes) = (self.now, self.lanes());
        let len = self.cluster.epoch(slot).slot_len();
        let open = |it: &mut Openings| it.open(now, lanes.slot_of(slot), leader, len);
        self.change_openings(lanes.lane_of(slot), open) == Some(true)
    }

    /// Times an open `slot` from now, if its block has only now begun. Returns whether it did.
    pub fn note_block_begun(&mut self, slot: Slot, is_own: bool) -> bool {
        let (now, lanes) = (self.now, self.lanes());
        let note = |it: &mut Openings| it.note_block_begun(now, lanes.slot_of(slot), is_own);
        self.change_openings(lanes.lane_of(slot), note) == Some(true)
    }

    /// Whether the packets of `slot` cannot be used now, but may be once the client opens it.
    pub fn awaits_opening(&self, slot: Slot) -> bool {
        self.schedule().awaits_opening(slot, self.now, || self.signer(slot).is_ok())
    }

    /// The key of the leader of `slot`, if that is known.
    pub fn signer(&self, slot: Slot) -> Result<PublicKey, DropReason> {
        self.cluster.signer(slot).copied().ok_or(DropReason::NoEpoch)
    }

    /// Whether `slot` is known to have another leader than `signer`.
    pub fn is_usurper(&self, slot: Slot, signer: PublicKey) -> bool {
        self.signer(slot).is_ok_and(|leader| leader != signer)
    }

    /// Whether what is known of the block's slot rules out its signer or its length.
    pub fn rules_out(&self, info: &BlockInfo) -> bool {
        self.cluster.rules_out(info)
    }

    /// Whether this node is a spare whose validator is listed with another transport key than it holds.
    pub fn is_outdated_spare(&self) -> bool {
        self.spare_of.is_some_and(|(key, held)| {
            self.cluster.index_of(&key).is_some_and(|it| *self.cluster.transport_key(it) != held)
        })
    }

    /// Whether no known epoch governs the running slot, so that the node refuses every new block.
    pub fn lacks_epoch_at(&self, now: Time) -> bool {
        self.schedule().running(now).is_some_and(|slot| !self.cluster.governs(slot))
    }

    /// The first *pulse* after this time. Whatever is not urgent waits for one, so that it all takes one wake-up. Each
    /// node has its own phase.
    pub fn next_pulse(&self, after: Time) -> Time {
        let (period, phase) = (PULSE.as_nanos() as u64, KeyPrefix::from(&self.public_key).0);
        Time(after.0.saturating_add(period - (after.0 % period + phase % period) % period))
    }

    /// Whether the running epoch lists this node.
    pub fn is_member(&self) -> bool {
        self.me.is_some_and(|me| self.cluster.epoch_at(self.now).member(me).is_some())
    }

    /// Whether nobody seems to be publishing blocks. An idle node does not probe the validators
    /// ahead of its slots, and does not ask its peers about each empty slot.
    pub fn is_idle(&self) -> bool {
        self.now >= self.idle_at
    }

    /// Notes that the cluster is not idle.
    pub fn expect_blocks(&mut self) {
        self.idle_at = self.now + NEXT_BLOCK_TIMEOUT;
    }

    /// Switches to the same cluster with other epochs.
    pub fn set_cluster(&mut self, cluster: Arc<Cluster>) {
        self.me = cluster.index_of(&self.public_key);
        self.cluster = cluster;
    }

    /// Places the slots by a wall clock that stands at `wall`.
    pub fn set_wall_offset(&mut self, wall: WallOffset) {
        if wall != self.cluster.clock().wall {
            self.cluster = Arc::new(Cluster::clone(&self.cluster).with_wall_offset(wall));
        }
    }

    /// Reads this node's link capacity from the epoch that is running, or else from its config.
    pub fn update_link_rate(&mut self) {
        let member = self.me.and_then(|me| self.cluster.epoch_at(self.now).member(me));
        let listed = member.map_or(0, |member| member.link_mbit);
        let declared = [listed, self.configured_link_mbit].into_iter().find(|&mbit| mbit > 0);
        self.link_rate = declared.map_or(UNLIMITED_LINK_RATE, |mbit| Rate::mbit(mbit.into()));
    }
}
