//! A bid, signed with the transport key that a validator's hosts share, so that no host acts on another validator's.

use kestrel_protocol::Term;
use kestrel_shred::{PublicKey, Slot};

use super::HostKeys;

/// A spare's [bid](crate::Node::bid), or the old host's [answer](crate::Node::hand_over) to one. It is signed, and holds no secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ticket(pub Vec<u8>);

impl HostKeys {
    fn signed_part(&self, fields: &[u8]) -> Vec<u8> {
        [b"kestrel turbine takeover ticket", &self.cluster.0[..], &self.validator.key.0, fields]
            .concat()
    }

    pub(super) fn write(&self, Term { number, holder, floor }: Term) -> Ticket {
        let fields = [&holder.0[..], &number.to_le_bytes(), &floor.0.to_le_bytes()].concat();
        let signature = self.validator.transport_key.sign(&self.signed_part(&fields));
        Ticket([&fields[..], &signature].concat())
    }

    pub(super) fn read(&self, ticket: &Ticket) -> Option<Term> {
        let (fields, signature) = ticket.0.split_last_chunk()?;
        self.validator.transport_key.public().verify(&self.signed_part(fields), signature).ok()?;
        let (&holder, words) = fields.split_first_chunk()?;
        let words: [[u8; 8]; 2] = words.as_chunks().0.try_into().ok()?;
        let [number, floor] = words.map(u64::from_le_bytes);
        Some(Term { number, holder: PublicKey(holder), floor: Slot(floor) })
    }
}
