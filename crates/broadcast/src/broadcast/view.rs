//! What an operator is told of the peers and of the network's capacity. Nothing here changes anything.

use kestrel_link::Link;
use kestrel_link::cluster::epoch::{Member, ValidatorIndex};
use kestrel_link::peer_table::{MemberRow, PeerTable, RelayStanding};
use kestrel_link::time::Time;
use kestrel_shred::PublicKey;

use crate::broadcast::Broadcast;
use crate::leader::links::Links;
use crate::leader::shares::Shares;
use crate::relay_record::{RelayRecord, Tally};
use crate::tree::pace;
use crate::tree::summary::FirstWaveSummary;

impl Broadcast {
    /// What this node knows of the other members. The call takes time in proportion to their number.
    pub fn peer_table(&self, link: &Link, now: Time) -> PeerTable {
        let record = &self.relay_maps.record;
        let epoch = link.env.cluster.epoch_at(now);
        let others = epoch.members().iter().filter(|member| Some(member.index) != link.env.me);
        let me = link.env.me.and_then(|me| epoch.member(me));
        let members = Vec::from_iter(others.map(|member| self.member_row(link, now, member)));
        PeerTable {
            unanswered_polls: unanswered_probes(&members),
            members,
            upstreams: Vec::new(),
            followers: Vec::new(),
            standing: me.filter(|me| me.stake > 0).map(|me| self.relay_standing(link, now, me)),
            zones_slot: record.trees.as_ref().map(|trees| trees.slot()),
            demotions_as_of: record.demotions.as_ref().map(|it| (it.slot, now - it.at)),
            counted_for: RelayRecord::reach(now).min(now - link.env.started),
            loss: link.out.peers.loss(),
            delivery_percent: me.and_then(|_| self.feedback.service.delivery_percent(now)),
        }
    }

    /// How many bytes of blocks a second the network is thought to carry in each lane that this node leads (O2). A
    /// block of more than one slot's worth may wait for those before it, and may be refused with
    /// [`PublishError::OverCapacity`](crate::leader::errors::PublishError::OverCapacity).
    pub fn capacity_bytes_per_second(&self, link: &Link, now: Time) -> u64 {
        let (env, rate) = (&link.env, self.links(link, now).of_a_lane(&link.env));
        (Shares::fitting(env, self.leader.shares.advice.told(rate)) as f64
            / env.cluster.clock().slot_len.as_secs_f64()) as u64
    }

    /// Whether the network has lately been at its limit, so that [the capacity](Self::capacity_bytes_per_second)
    /// is a measurement. Otherwise it is only an upper bound.
    pub fn is_capacity_measured(&self, link: &Link, now: Time) -> bool {
        self.links(link, now).is_full
    }

    pub(super) fn links(&self, link: &Link, now: Time) -> Links {
        let slot = link.env.lanes().first_place(link.env.cluster.epoch_at(now).spec().first_slot);
        Links::new(&link.env, &link.out, now, slot)
    }

    /// The rate in Mbit/s that waves may reach on this node's link: that of an ordinary validator's
    /// link, or what this node declares if that is less.
    pub fn expected_link_mbit(&self, link: &Link, now: Time) -> u32 {
        let slot = link.env.schedule().running(now).unwrap_or_default();
        (pace::common_link(&link.env.cluster, slot).min(link.env.link_rate).0 / 1_000_000) as u32
    }

    /// The first wave of the latest slot that this node has led, or has rebuilt a set of.
    pub fn latest_first_wave(&self) -> Option<&FirstWaveSummary> {
        self.relay_maps.record.latest_first_wave()
    }

    fn member_row(&self, link: &Link, now: Time, member: &Member) -> MemberRow {
        let (index, key) = (member.index, link.env.cluster.key(member.index));
        let counts =
            self.relay_maps.record.recent(now).filter_map(|tally| tally.shreds.get(&index));
        let (owed, delivered) = counts.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        MemberRow {
            key: *key,
            address: link.env.cluster.address(index, now),
            stake: member.stake,
            zone: self.latest_zone(index),
            contact: link.out.peers.contact(now, index),
            owed,
            delivered,
            is_suspect: self.feedback.suspects.contains(now, index),
            is_demoted: self.was_demoted(key),
        }
    }

    fn relay_standing(&self, link: &Link, now: Time, me: &Member) -> RelayStanding {
        let sum = |count: fn(&Tally) -> u32| self.relay_maps.record.recent(now).map(count).sum();
        RelayStanding {
            stake: me.stake,
            zone: self.latest_zone(me.index),
            is_demoted: self.was_demoted(&link.env.public_key),
            waves: sum(|tally| tally.waves),
            with_duty: sum(|tally| tally.with_duty),
            passed_over: sum(|tally| tally.passed_over),
        }
    }

    fn latest_zone(&self, validator: ValidatorIndex) -> Option<usize> {
        self.relay_maps.record.trees.as_ref()?.zone_of(validator)
    }

    fn was_demoted(&self, key: &PublicKey) -> Option<bool> {
        Some(self.relay_maps.record.demotions.as_ref()?.keys.contains(key))
    }
}

/// How many in eight of the members that were probed last are down. It stands in for the polls, which only a ledger sends.
fn unanswered_probes(members: &[MemberRow]) -> usize {
    const POLLS: usize = 8;
    let known = members.iter().filter_map(|it| it.contact.last_asked.zip(it.contact.is_up));
    let mut latest = Vec::from_iter(known);
    latest.sort_unstable();
    latest.truncate(POLLS);
    POLLS * latest.iter().filter(|(_, is_up)| !is_up).count() / latest.len().max(1)
}
