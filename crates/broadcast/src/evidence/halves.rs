//! Sending a proof, which fits no datagram, and putting it together again.
//!
//! Each half travels as its shred. If its header is not the shred's own, a message names the two first.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::message::Message;
use kestrel_link::wire::packet::{Body, Route};
use kestrel_link::wire::shown::Shown;
use kestrel_shred::{EquivocationProof, Half, SetId, Shred, SignedHeader};

/// How many parts one peer may have waiting for the rest of their proofs, and for how long.
const PARTS_PER_PEER: usize = 8;
const PART_LIFETIME: Duration = ms(2000);

/// The packets in which a half travels.
pub fn packets(half: Half) -> impl Iterator<Item = Body> {
    let named = Shown::Half(Box::new(*half.header()), half.shred().signed_header().id());
    let message = (!half.is_shred_alone()).then(|| Message::Shown(named).encode());
    message.into_iter().chain([Body::Shred(Route::Evidence, half.shred().clone())])
}

/// The packets in which a proof travels.
pub fn proof_packets(proof: &EquivocationProof) -> Vec<Body> {
    proof.halves().into_iter().flat_map(packets).collect()
}

enum Part {
    /// A header, and the set whose shred goes with it.
    Header(Box<SignedHeader>, SetId),
    Half(Half),
}

/// The parts of proofs that each peer has lately sent, and when each arrived.
#[derive(Default)]
pub struct Halves(BTreeMap<ValidatorIndex, Vec<(Part, Time)>>);

impl Halves {
    fn keep(&mut self, now: Time, from: ValidatorIndex, part: Part) {
        let waiting = self.0.entry(from).or_default();
        waiting.drain(..waiting.len().saturating_sub(PARTS_PER_PEER - 1));
        waiting.push((part, now));
    }

    fn parts(&self, from: ValidatorIndex) -> impl Iterator<Item = &Part> {
        self.0.get(&from).into_iter().flatten().rev().map(|(part, _)| part)
    }

    /// Keeps a header until a shred of `set` comes, or returns the half if that has overtaken it.
    pub fn add_header(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        header: Box<SignedHeader>,
        set: SetId,
    ) -> Option<Half> {
        let half = self.parts(from).find_map(|part| match part {
            Part::Half(it) if it.shred().signed_header().id() == set => {
                Half::new(*header, it.shred().clone())
            }
            _ => None,
        });
        if half.is_none() {
            self.keep(now, from, Part::Header(header, set));
        }
        half
    }

    /// The halves that `shred` makes: by itself, and with each header that `from` has sent for it.
    pub fn add_shred(&mut self, from: ValidatorIndex, shred: Shred) -> Vec<Half> {
        let mut halves = Vec::new();
        if let Some(waiting) = self.0.get_mut(&from) {
            waiting.retain(|(part, _)| match part {
                Part::Header(header, set) if *set == shred.signed_header().id() => {
                    halves.extend(Half::new(**header, shred.clone()));
                    false
                }
                _ => true,
            });
        }
        halves.push(shred.into());
        halves
    }

    /// Keeps half of a proof, or returns the proof if `from` has sent its other half.
    pub fn pair(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        half: &Half,
    ) -> Option<EquivocationProof> {
        let proof = self.parts(from).find_map(|part| match part {
            Part::Half(other) => EquivocationProof::from_halves(other.clone(), half.clone()),
            Part::Header(..) => None,
        });
        if proof.is_none() {
            self.keep(now, from, Part::Half(half.clone()));
        }
        proof
    }

    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.0.remove(&peer);
    }

    /// Drops the parts whose proofs were never finished.
    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|_, waiting| {
            waiting.retain(|(_, came)| now < *came + PART_LIFETIME);
            !waiting.is_empty()
        });
    }
}
