//! The sending half: it gathers one turn's parcels, and packs and numbers what each peer is owed.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::cluster::Cluster;
use crate::cluster::epoch::ValidatorIndex;
use crate::envelope::layout::{Layout, Load, Path, add_rider};
use crate::envelope::lines::Lines;
use crate::envelope::train::{Rank, Train};
use crate::io::run::Parcel;
use crate::time::Time;
use crate::wire::class::{Class, Width};
use crate::wire::datagram::Head;
use crate::wire::message::Batching;
use crate::wire::packet::Body;

/// A rider is asked for only where a frame of this length fits, with its own length and type.
pub const RIDER_BYTES: usize = 32;

/// What parcels must have in common to share datagrams.
type Kind = (ValidatorIndex, Rank, Batching);

/// The datagrams that have just been laid out for one peer, from its `first` parcel on.
struct Model {
    path: Path,
    first: usize,
    datagrams: Range<usize>,
}

/// The driver flushes it in every turn, which bounds it.
pub struct Packer {
    lines: Lines,
    parcels: Vec<Parcel>,
    /// For each parcel, the place of the next of its kind.
    next: Vec<Option<usize>>,
    /// The first parcel of each kind, in their order, and the last.
    firsts: Vec<(Kind, usize)>,
    lasts: FxHashMap<Kind, usize>,
    layout: Layout,
    trains: Vec<(Kind, [u32; 3], Range<usize>)>,
}

impl Packer {
    pub fn new(lines: Lines) -> Self {
        let (parcels, next, firsts, lasts, layout, trains) = Default::default();
        Self { lines, parcels, next, firsts, lasts, layout, trains }
    }

    /// Keeps `parcel` for the next [`Self::flush`].
    pub fn push(&mut self, parcel: Parcel) {
        let Some(first) = parcel.bodies().first() else { return };
        let rank = match first {
            _ if first.is_vote() || first.is_booking() => Rank::Vote,
            _ if parcel.is_bulk => Rank::Bulk,
            _ => Rank::Urgent,
        };
        let (kind, place) = ((parcel.to, rank, first.batching()), self.parcels.len());
        match self.lasts.insert(kind, place) {
            Some(last) => self.next[last] = Some(place),
            None => {
                self.lines.prefetch(parcel.to);
                self.firsts.push((kind, place));
            }
        }
        self.parcels.push(parcel);
        self.next.push(None);
    }

    /// Packs and numbers all that has been pushed, and gives it to `send`.
    ///
    /// Where a member's datagram has [`RIDER_BYTES`] to spare, `rider` may add an encoded message.
    pub fn flush(
        &mut self,
        cluster: &Cluster,
        now: Time,
        mut rider: impl FnMut(ValidatorIndex) -> Option<Bytes>,
        mut send: impl FnMut(Train),
    ) {
        if self.parcels.is_empty() {
            return;
        }
        let (own_width, room) = (self.lines.own().width, Vec::with_capacity(self.parcels.len()));
        let mut load = Load::of(std::mem::replace(&mut self.parcels, room));
        if own_width > Width::ONE {
            for &((to, ..), first) in &self.firsts {
                let Some(((slot, number), _)) = load.parcels[first].bodies()[0].place() else {
                    continue;
                };
                self.lines
                    .prefetch_class(to, Class::of_set(cluster, slot, number).modulo(own_width));
            }
        }
        let mut latest = None::<Model>;
        for (kind @ (to, rank, batching), first) in self.firsts.drain(..) {
            let theirs = match to.is_guest() {
                true => self.lines.guest_width(to),
                false => self.lines.read(to, |it| it.width).unwrap_or_default(),
            };
            let width = theirs.max(own_width);
            let path = Path { size: load.parcels[first].size, width, batching };
            let parcels =
                |first| std::iter::successors(Some(first), |&place: &usize| self.next[place]);
            let runs = |first| parcels(first).map(|place| load.parcels[place].bodies().as_ptr());
            let model =
                latest.take().filter(|it| it.path == path && runs(it.first).eq(runs(first)));
            let mut start = match model {
                Some(model) => self.layout.repeat(&mut load, model.datagrams, first),
                None => self.layout.lay_out(cluster, &mut load, path, parcels(first)),
            };
            latest = Some(Model { path, first, datagrams: start..load.datagrams.len() });
            if rank != Rank::Bulk
                && !to.is_guest()
                && self.layout.free_room(&load, path) >= RIDER_BYTES
                && let Some(message) = rider(to).map(Body::Message)
            {
                assert!(message.frame_len() <= RIDER_BYTES, "the rider is too long");
                let parcel = load.parcels[first].with_body(message);
                add_rider(&mut load, parcel);
                latest = None;
            }
            let mut stamp = [0, 0, Head::time_of(now)];
            if !to.is_guest() {
                self.lines.with(to, |line| {
                    let has_messages =
                        load.datagrams[start..].iter().any(|it| it.class == Class::MESSAGES);
                    stamp[..2].copy_from_slice(&[self.lines.process, line.addressee(has_messages)]);
                    let datagrams = load.datagrams[start..].iter_mut();
                    datagrams.for_each(|laid| laid.number = line.take_number(laid.class));
                });
            }
            while let len @ 1.. = path.train_len(&load.datagrams[start..]) {
                self.trains.push((kind, stamp, start..start + len));
                start += len;
            }
        }
        self.next.clear();
        self.lasts.clear();
        let load = Arc::new(load);
        for ((to, rank, batching), stamp, datagrams) in self.trains.drain(..) {
            send(Train { to, rank, batching, stamp, load: load.clone(), datagrams });
        }
    }
}
