//! Gathering the [`PeerTable`] from the parts of the protocol. Nothing here changes any of them.

use kestrel_broadcast::relay_record::{RelayRecord, Tally};
use kestrel_link::cluster::epoch::{Member, ValidatorIndex};
use kestrel_link::peer_table::{MemberRow, PeerTable, RelayStanding};
use kestrel_link::time::Time;
use kestrel_shred::PublicKey;

use crate::protocol::Protocol;

impl Protocol {
    /// What this node knows of its peers. The call takes time in proportion to their number.
    pub fn peer_table(&self, now: Time) -> PeerTable {
        let (record, upstreams) = (&self.relay_maps.record, &self.following.upstreams);
        let epoch = self.env.cluster.epoch_at(now);
        let others = epoch.members().iter().filter(|member| Some(member.index) != self.env.me);
        let me = self.env.me.and_then(|me| epoch.member(me));
        PeerTable {
            members: others.map(|member| self.member_row(now, member)).collect(),
            upstreams: upstreams.rows(now, self.out.guests()),
            followers: self.following.leases.rows(now, self.out.guests()),
            standing: me.filter(|me| me.stake > 0).map(|me| self.relay_standing(now, me)),
            zones_slot: record.trees.as_ref().map(|trees| trees.slot()),
            demotions_as_of: record.demotions.as_ref().map(|it| (it.slot, now - it.at)),
            counted_for: RelayRecord::reach(now).min(now - self.env.started),
            loss: self.out.peers.loss(),
            delivery_percent: match me {
                Some(_) => self.feedback.service.delivery_percent(now),
                None => upstreams.measured_delivery_percent(now),
            },
            unanswered_polls: self.status_poller.silences(now),
        }
    }

    fn member_row(&self, now: Time, member: &Member) -> MemberRow {
        let (index, key) = (member.index, self.env.cluster.key(member.index));
        let counts =
            self.relay_maps.record.recent(now).filter_map(|tally| tally.shreds.get(&index));
        let (owed, delivered) = counts.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        MemberRow {
            key: *key,
            address: member.address,
            stake: member.stake,
            zone: self.latest_zone(index),
            contact: self.out.peers.contact(now, index),
            owed,
            delivered,
            is_suspect: self.feedback.suspects.contains(now, index),
            is_demoted: self.was_demoted(key),
        }
    }

    fn relay_standing(&self, now: Time, me: &Member) -> RelayStanding {
        let sum = |count: fn(&Tally) -> u32| self.relay_maps.record.recent(now).map(count).sum();
        RelayStanding {
            stake: me.stake,
            zone: self.latest_zone(me.index),
            is_demoted: self.was_demoted(&self.env.public_key),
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
