//! Fuzzes the parsers of what anyone can send: datagrams, messages and proofs. Each value must have
//! exactly one encoding.

use kestrel_protocol::{Bitmap, Body, Datagram, GREATEST_SIZE, Greeting, Message, RelayMap, Time};
use kestrel_shred::{BareShred, EquivocationProof, Shred};

use crate::cast::{self, AUTHENTICATORS, CLUSTER, STAKES};
use crate::trees;

/// Parses a datagram, alone and in a batch with pieces of itself, as the socket's reader would.
pub fn datagram(input: &[u8]) {
    assert!(Greeting::parse(input).is_none_or(|greeting| greeting.to_bytes() == input));
    let (front, back) = input.split_at(input.len() / 2);
    let batch = [front, input, back, input];
    let alone = batch.map(Datagram::parse);
    assert_eq!(Datagram::parse_each(&batch), alone);
    for (packet, bytes) in alone.into_iter().zip(batch) {
        let Ok(packet) = packet else { continue };
        assert_eq!(packet.to_bytes(), bytes);
        assert!(packet.wire_len() <= GREATEST_SIZE);
        AUTHENTICATORS[0].open(&CLUSTER, Time(0), &packet);
        packet.into_packets().for_each(|packet| match packet.body {
            Body::Message(bytes) => message(&bytes),
            Body::Shred(_, shred) => check_shred(&shred),
            Body::Bare(map, shred) => {
                assert!(!map.is_later_wave(), "later waves carry only whole shreds");
                let alone = BareShred::new(shred.place(), shred.payload().clone());
                assert_eq!(alone, shred, "hashing in batches gives another digest");
            }
        });
    }
}

fn check_shred(shred: &Shred) {
    let header = shred.signed_header();
    assert_eq!(header.id(), (**header).id(), "hashing in batches gives another id");
    assert_eq!(header.conflict(header), None);
    CLUSTER.settings().coding.allows(header, CLUSTER.max_block_bytes(header.slot));
    CLUSTER.clock().live(header.slot);
}

/// Parses the body of an authenticated datagram, and unpacks what it carries.
pub fn message(input: &[u8]) {
    let Ok(message) = Message::parse(input) else { return };
    if let Message::Status(status) = &message {
        // A status has several encodings, and one that is written again may be cut.
        status.need(status.from, u16::MAX);
        let Body::Message(bytes) = message.encode() else { unreachable!() };
        return assert!(Message::parse(&bytes).is_ok());
    }
    assert_eq!(message.encode(), Body::Message(input.to_vec().into()));
    match message {
        Message::RelayMap(part) => {
            if let Some(map) = RelayMap::from_parts([&part], STAKES.len()) {
                trees::check(&CLUSTER, part.slot, &map);
            }
        }
        Message::Alive(_, _, Some(report), _) => {
            assert!(matches!(report.position.distance_ms(&report.position), None | Some(0)));
            assert!(report.suspects.iter().all(|rank| rank < Bitmap::LIMIT));
        }
        _ => {}
    }
}

/// Parses and verifies a proof. Verification must fail, because no leader of this cluster has
/// equivocated.
pub fn proof(input: &[u8]) {
    let Ok(proof) = EquivocationProof::from_bytes(input) else { return };
    // Format 3 may repeat the shreds' own headers, and is then written back as format 2.
    let bytes = proof.to_bytes();
    assert!(bytes == input || (input[0] == 3 && bytes[0] == 2 && input.ends_with(&bytes[1..])));
    proof.shreds().iter().for_each(check_shred);
    let [first, second] = proof.halves();
    assert_ne!(first.header().id(), second.header().id());
    assert_eq!(
        EquivocationProof::from_halves(second, first).map(|proof| proof.conflict()),
        Some(proof.conflict())
    );
    assert!(proof.verify(cast::ID, &cast::leader(proof.slot()).public()).is_err());
}
