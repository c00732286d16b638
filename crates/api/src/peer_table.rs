//! The table of peers to and from the .proto's `PeerTable`.

use std::net::SocketAddr;
use std::time::Duration;

use kestrel_protocol::{Contact, GuestRow, MemberRow, PeerTable, RelayStanding};
use kestrel_shred::{PublicKey, Slot};
use tonic::Status;

use crate::convert::{name, name_bytes};
use crate::proto::{self, peer_table as message};

fn nanos(time: Duration) -> u64 {
    time.as_nanos() as u64
}

fn key(bytes: &[u8]) -> Result<PublicKey, Status> {
    name("a peer's key", bytes).map(PublicKey)
}

fn address(text: &str) -> Result<SocketAddr, Status> {
    let is_malformed = |_| Status::invalid_argument(format!("{text:.64} is not IP:PORT"));
    text.parse().map_err(is_malformed)
}

impl From<PeerTable> for proto::PeerTable {
    fn from(table: PeerTable) -> Self {
        Self {
            members: table.members.into_iter().map(Into::into).collect(),
            upstreams: table.upstreams.into_iter().map(Into::into).collect(),
            followers: table.followers.into_iter().map(Into::into).collect(),
            standing: table.standing.map(|it| message::Standing {
                stake: it.stake,
                zone: it.zone.map(|zone| zone as u32),
                demoted: it.is_demoted,
                waves: it.waves,
                with_duty: it.with_duty,
                passed_over: it.passed_over,
            }),
            zones_slot: table.zones_slot.map(|slot| slot.0),
            demotions_as_of: (table.demotions_as_of)
                .map(|(slot, age)| message::AsOf { slot: slot.0, age_nanos: nanos(age) }),
            counted_for_nanos: nanos(table.counted_for),
            loss: table.loss,
            delivery_percent: table.delivery_percent.map(u32::from),
            unanswered_polls: table.unanswered_polls as u32,
        }
    }
}

impl TryFrom<proto::PeerTable> for PeerTable {
    type Error = Status;

    fn try_from(table: proto::PeerTable) -> Result<Self, Status> {
        fn rows<M, T: TryFrom<M, Error = Status>>(messages: Vec<M>) -> Result<Vec<T>, Status> {
            messages.into_iter().map(T::try_from).collect()
        }
        Ok(Self {
            members: rows(table.members)?,
            upstreams: rows(table.upstreams)?,
            followers: rows(table.followers)?,
            standing: table.standing.map(|it| RelayStanding {
                stake: it.stake,
                zone: it.zone.map(|zone| zone as usize),
                is_demoted: it.demoted,
                waves: it.waves,
                with_duty: it.with_duty,
                passed_over: it.passed_over,
            }),
            zones_slot: table.zones_slot.map(Slot),
            demotions_as_of: (table.demotions_as_of)
                .map(|it| (Slot(it.slot), Duration::from_nanos(it.age_nanos))),
            counted_for: Duration::from_nanos(table.counted_for_nanos),
            loss: table.loss,
            delivery_percent: table.delivery_percent.map(|percent| percent as u8),
            unanswered_polls: table.unanswered_polls as usize,
        })
    }
}

impl From<MemberRow> for message::Member {
    fn from(row: MemberRow) -> Self {
        Self {
            key: name_bytes(row.key.0),
            address: row.address.to_string(),
            stake: row.stake,
            zone: row.zone.map(|zone| zone as u32),
            contact: Some(row.contact.into()),
            owed: row.owed,
            delivered: row.delivered,
            suspect: row.is_suspect,
            demoted: row.is_demoted,
        }
    }
}

impl TryFrom<message::Member> for MemberRow {
    type Error = Status;

    fn try_from(row: message::Member) -> Result<Self, Status> {
        Ok(Self {
            key: key(&row.key)?,
            address: address(&row.address)?,
            stake: row.stake,
            zone: row.zone.map(|zone| zone as usize),
            contact: row.contact.unwrap_or_default().into(),
            owed: row.owed,
            delivered: row.delivered,
            is_suspect: row.suspect,
            is_demoted: row.demoted,
        })
    }
}

impl From<GuestRow> for message::Guest {
    fn from(row: GuestRow) -> Self {
        Self {
            key: row.key.map(|key| name_bytes(key.0)),
            address: row.address.map(|address| address.to_string()),
            contact: Some(row.contact.into()),
            has_feed: row.has_feed,
        }
    }
}

impl TryFrom<message::Guest> for GuestRow {
    type Error = Status;

    fn try_from(row: message::Guest) -> Result<Self, Status> {
        Ok(Self {
            key: row.key.as_deref().map(key).transpose()?,
            address: row.address.as_deref().map(address).transpose()?,
            contact: row.contact.unwrap_or_default().into(),
            has_feed: row.has_feed,
        })
    }
}

impl From<Contact> for message::Contact {
    fn from(contact: Contact) -> Self {
        Self {
            up: contact.is_up,
            round_trip_nanos: contact.round_trip.map(nanos),
            last_heard_nanos: contact.last_heard.map(nanos),
            last_asked_nanos: contact.last_asked.map(nanos),
        }
    }
}

impl From<message::Contact> for Contact {
    fn from(contact: message::Contact) -> Self {
        Self {
            is_up: contact.up,
            round_trip: contact.round_trip_nanos.map(Duration::from_nanos),
            last_heard: contact.last_heard_nanos.map(Duration::from_nanos),
            last_asked: contact.last_asked_nanos.map(Duration::from_nanos),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_comes_back_unchanged_with_what_is_known_and_what_is_not() {
        let (key, address) = (PublicKey([1; 32]), "[2001:db8::1]:8000".parse().unwrap());
        let [round_trip, last_heard, last_asked] = [2, 3, 4].map(Duration::from_nanos).map(Some);
        let contact = Contact { is_up: Some(false), round_trip, last_heard, last_asked };
        let member = MemberRow {
            key,
            address,
            stake: 5,
            zone: Some(0),
            contact,
            owed: 7,
            delivered: 6,
            is_suspect: true,
            is_demoted: Some(false),
        };
        let (zone, is_demoted) = (Some(8), Some(true));
        let known = PeerTable {
            members: vec![member.clone(), MemberRow { zone: None, is_demoted: None, ..member }],
            upstreams: vec![GuestRow::default()],
            followers: vec![GuestRow {
                key: Some(key),
                address: Some(address),
                contact,
                has_feed: true,
            }],
            standing: Some(RelayStanding {
                stake: 9,
                zone,
                is_demoted,
                waves: 30,
                with_duty: 11,
                passed_over: 12,
            }),
            zones_slot: Some(Slot(0)),
            demotions_as_of: Some((Slot(13), Duration::from_nanos(14))),
            counted_for: Duration::from_nanos(15),
            loss: Some(0.0),
            delivery_percent: Some(16),
            unanswered_polls: 1,
        };
        for table in [known, PeerTable::default()] {
            assert_eq!(PeerTable::try_from(proto::PeerTable::from(table.clone())).unwrap(), table);
        }
    }
}
