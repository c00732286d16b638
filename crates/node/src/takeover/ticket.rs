//! What a spare and the old host tell each other, under the transport key that they share.

use kestrel_protocol::{Term, Time};
use kestrel_shred::{PublicKey, Slot};

use super::HostKeys;

/// A spare's [bid](crate::Node::bid), or the old host's [answer](crate::Node::hand_over) to one. It is signed, and holds no secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ticket(pub Vec<u8>);

/// What a ticket says.
#[derive(Clone, Copy)]
pub(crate) struct Claim {
    pub(crate) term: Term,
    /// The number of the latest term that the spare knew when it bid, or 0.
    pub(crate) seen: u64,
    /// When it learned of that term by its wall clock, or [`Time::NEVER`] if it cannot tell.
    pub(crate) seen_at: Time,
    /// When it bid, by its wall clock.
    pub(crate) made_at: Time,
    /// The id of the spare's memory, or 0 if it could not store that.
    pub(crate) memory: u64,
    /// The spare's process for which the term's floor is enough. Another may have signed in the term already.
    pub(crate) process: u64,
    pub(crate) is_handed_over: bool,
}

impl HostKeys {
    fn signed_part(&self, fields: &[u8]) -> Vec<u8> {
        [b"kestrel turbine takeover ticket", &self.cluster.0[..], &self.validator.key.0, fields]
            .concat()
    }

    pub(super) fn write(&self, claim: Claim) -> Ticket {
        let Claim { term, seen, seen_at, made_at, memory, process, is_handed_over } = claim;
        let words = [
            term.number,
            term.floor.0,
            seen,
            seen_at.0,
            made_at.0,
            memory,
            process,
            is_handed_over.into(),
        ];
        let fields = [&term.holder.0, words.map(u64::to_le_bytes).as_flattened()].concat();
        let signature = self.validator.transport_key.sign(&self.signed_part(&fields));
        Ticket([&fields[..], &signature].concat())
    }

    pub(super) fn read(&self, ticket: &Ticket) -> Option<Claim> {
        let (fields, signature) = ticket.0.split_last_chunk()?;
        self.validator.transport_key.public().verify(&self.signed_part(fields), signature).ok()?;
        let (&holder, words) = fields.split_first_chunk()?;
        let words: [[u8; 8]; 8] = words.as_chunks().0.try_into().ok()?;
        let [number, floor, seen, seen_at, made_at, memory, process, is_handed_over] =
            words.map(u64::from_le_bytes);
        let term = Term { number, holder: PublicKey(holder), floor: Slot(floor) };
        let (made_at, is_handed_over) = (Time(made_at), is_handed_over == 1);
        Some(Claim { term, seen, seen_at: Time(seen_at), made_at, memory, process, is_handed_over })
    }
}
