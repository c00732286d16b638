//! Several shreds that go to the same peers, and what the link gives its driver for each peer.

use std::ops::Range;
use std::sync::Arc;

use crate::cluster::epoch::ValidatorIndex;
use crate::cluster::path_keys::Sealer;
use crate::io::outputs::Transmit;
use crate::wire::packet::Body;

/// Shreds that each of their recipients is sent at once, by [`send_run`](crate::io::outputs::Outputs::send_run).
/// Clones share them.
#[derive(Clone, Debug)]
pub struct Run(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    bodies: Vec<Body>,
    /// The bodies of each [`Parcel`].
    parcels: Vec<Range<usize>>,
    wire_len: usize,
}

impl Run {
    /// Shreds of one length should follow each other, since only those can share a [`Parcel`].
    pub fn new(shreds: impl IntoIterator<Item = Body>) -> Self {
        let bodies = Vec::from_iter(shreds);
        debug_assert!(!bodies.iter().any(|it| matches!(it, Body::Message(_))), "runs hold shreds");
        let alike = bodies.chunk_by(|a, b| a.wire_len() == b.wire_len());
        let parcels = alike.flat_map(|it| it.chunks(Parcel::MAX_PACKETS)).scan(0, |end, parcel| {
            *end += parcel.len();
            Some(*end - parcel.len()..*end)
        });
        let (parcels, wire_len) = (parcels.collect(), bodies.iter().map(Body::wire_len).sum());
        Self(Arc::new(Shared { bodies, parcels, wire_len }))
    }

    /// The shreds, in their order.
    pub fn bodies(&self) -> &[Body] {
        &self.0.bodies
    }

    /// How many shreds it has.
    pub fn len(&self) -> usize {
        self.0.bodies.len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.0.bodies.is_empty()
    }

    /// The length of all its datagrams together.
    pub fn wire_len(&self) -> usize {
        self.0.wire_len
    }

    pub(super) fn parcels(&self) -> impl Iterator<Item = Contents> {
        self.0.parcels.iter().map(|part| Contents::Part(self.clone(), part.clone()))
    }
}

/// Packets of one length, to send to one peer now. Their MACs are made only as they are written, which
/// any thread can do. As an iterator it gives them one by one.
#[derive(Clone, Debug)]
pub struct Parcel {
    /// The receiver, as in a [`Transmit`].
    pub to: ValidatorIndex,
    /// Whether it should wait for other packets, as in a [`Transmit`].
    pub is_bulk: bool,
    pub(super) sealer: Sealer,
    pub(super) contents: Contents,
}

#[derive(Clone, Debug)]
pub(super) enum Contents {
    One(Option<Body>),
    Part(Run, Range<usize>),
}

impl Parcel {
    /// As many full-sized datagrams as the kernel takes in one send.
    pub const MAX_PACKETS: usize = 44;

    /// What its packets carry.
    pub fn bodies(&self) -> &[Body] {
        match &self.contents {
            Contents::One(body) => body.as_slice(),
            Contents::Part(run, part) => &run.bodies()[part.clone()],
        }
    }

    /// Takes off its first packet, and copies none of its bytes.
    pub fn split_first(&mut self) -> Option<Self> {
        let contents = match &mut self.contents {
            Contents::One(body) => Contents::One(Some(body.take()?)),
            Contents::Part(run, part) => {
                part.next().map(|first| Contents::Part(run.clone(), first..first + 1))?
            }
        };
        Some(Self { sealer: self.sealer.clone(), contents, ..*self })
    }

    /// Appends its datagrams, end to end.
    pub fn write_to(&self, out: &mut Vec<u8>) {
        self.bodies().iter().for_each(|body| self.sealer.write_to(body, out));
    }
}

impl Iterator for Parcel {
    type Item = Transmit;

    fn next(&mut self) -> Option<Transmit> {
        let mut body = match &mut self.contents {
            Contents::One(body) => body.take()?,
            Contents::Part(run, part) => run.bodies()[part.next()?].clone(),
        };
        // A driver that takes single packets may keep them, as a simulated receiver does.
        if let Body::Shred(_, shred) = &mut body {
            shred.detach();
        }
        Some(Transmit { to: self.to, packet: self.sealer.seal(body), is_bulk: self.is_bulk })
    }
}

#[cfg(test)]
mod tests {
    use kestrel_shred::{BareShred, ClusterId, SecretKey, Shredder, Slot};

    use super::*;
    use crate::cluster::epoch::Validator;
    use crate::cluster::{Cluster, ValidatorFile};
    use crate::io::compute::Uncached;
    use crate::time::Time;
    use crate::wire::packet::Route;
    use crate::wire::relay_map::RelayMapId;
    use crate::{Identity, Link};

    const PEER: ValidatorIndex = ValidatorIndex(1);

    /// A link, and a run of 3 whole shreds and 60 bare ones.
    fn link_and_run(is_confirmed: bool) -> (Link, Run) {
        let (keys, now) =
            ([1, 2].map(|it| SecretKey::from_seed([it; 32])), Time::from_unix_ms(1000));
        let listed = (1..).zip(&keys);
        let listed = listed
            .map(|(port, key)| Validator::new(key.public(), 1, ([127, 0, 0, 1], port).into()));
        let cluster =
            Cluster::new(ValidatorFile::new(ClusterId([7; 32]), 0, listed.collect())).unwrap();
        let (key, rule) = (keys[0].clone(), cluster.settings().coding);
        let set = Shredder::new(cluster.id(), key.clone(), rule, Slot(2), None)
            .next_set(&vec![9; rule.set_bytes()]);
        let run = Run::new((0..63).map(|index| match index {
            0..3 => Body::Shred(Route::FIRST_WAVE, set.shred(index).into()),
            _ => Body::Bare(RelayMapId::FIRST_WAVE, BareShred::from(&set.shred(index))),
        }));
        let mut link =
            Link::new(cluster.into(), Identity::with_one_key(key, 0), Arc::new(Uncached), now);
        if is_confirmed {
            let nonce = link.out.nonce(&link.env);
            let answer = (nonce, link.out.peers.challenge(PEER, nonce));
            assert!(link.out.peers.confirm(now, PEER, answer));
        }
        (link, run)
    }

    #[test]
    fn a_run_is_sent_counted_and_withheld_as_its_shreds_would_be() {
        for is_confirmed in [false, true] {
            let ((mut whole, run), (mut singly, _)) =
                (link_and_run(is_confirmed), link_and_run(is_confirmed));
            let (mut written, mut expected) = (Vec::new(), Vec::new());
            for step in 0..60 {
                let now = Time::from_unix_ms(1000 + 200 * step);
                (whole.env.now, singly.env.now) = (now, now);
                whole.out.send_run(&whole.env, PEER, &run, false);
                run.bodies().iter().for_each(|it| singly.out.send(&singly.env, PEER, it.clone()));
            }
            // Packets may be taken in either way, even within a parcel.
            whole.poll_transmit().unwrap().packet.write_to(&mut written);
            std::iter::from_fn(|| whole.poll_parcel()).for_each(|it| it.write_to(&mut written));
            std::iter::from_fn(|| singly.poll_transmit())
                .for_each(|it| it.packet.write_to(&mut expected));
            assert!(written == expected);
            assert_eq!(written.len() == 60 * run.wire_len(), is_confirmed);
            assert!(whole.counters().iter().eq(singly.counters().iter()));
            assert_eq!(whole.out.gauge.traffic.sent, singly.out.gauge.traffic.sent);
        }
    }

    #[test]
    fn a_parcel_has_packets_of_one_length_that_fit_in_one_send() {
        let (mut link, run) = link_and_run(true);
        link.out.send_run(&link.env, PEER, &run, false);
        let parcels = std::iter::from_fn(|| link.poll_parcel());
        assert_eq!(Vec::from_iter(parcels.map(Iterator::count)), [3, 44, 16]);
    }
}
