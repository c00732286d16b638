//! Which frames share a datagram, and which datagrams share a send.
//!
//! A send costs the kernel about ten datagrams, and takes only datagrams of one length and a shorter last one. So shreds
//! are sorted by length, and a message joins a datagram of shreds only where that takes no further send.

use std::cmp::Reverse;
use std::ops::Range;

use kestrel_shred::Slot;
use rustc_hash::FxHashMap;

use crate::cluster::Cluster;
use crate::envelope::halves::{self, BACK, BACK_FRAME_BYTES, FRONT};
use crate::envelope::train::Train;
use crate::io::run::Parcel;
use crate::wire::class::{Class, Width};
use crate::wire::datagram::HEAD_BYTES;
use crate::wire::message::Batching;
use crate::wire::packet::{BARE_FRAME_BYTES, Body};

/// The fronts of so many halved shreds follow their backs, so that few halves wait at the receiver.
const BACKS_IN_A_ROW: usize = 30;

/// A frame that is yet to be written.
#[derive(Clone, Copy)]
pub(super) struct Piece {
    /// Its body's parcel in the load, and its place in that.
    parcel: u32,
    nth: u32,
    /// The type of its frame, if it is half of that body.
    pub(super) half: Option<u8>,
    len: u32,
}

/// A datagram that is yet to be written.
#[derive(Clone)]
pub(super) struct Laid {
    /// The parcel whose keys seal it. Its pieces may be those of another peer's parcels with the same bodies.
    pub(super) sealed_by: u32,
    pub(super) class: Class,
    pub(super) number: u64,
    pub(super) len: usize,
    pieces: Range<u32>,
}

/// All that one turn sends.
#[derive(Default)]
pub(super) struct Load {
    pub(super) parcels: Vec<Parcel>,
    pieces: Vec<Piece>,
    pub(super) datagrams: Vec<Laid>,
}

impl Load {
    pub(super) fn of(parcels: Vec<Parcel>) -> Self {
        let bodies = parcels.iter().map(|it| it.bodies().len()).sum();
        Self { parcels, pieces: Vec::new(), datagrams: Vec::with_capacity(bodies) }
    }

    #[inline]
    fn parcel(&self, piece: &Piece) -> &Parcel {
        &self.parcels[piece.parcel as usize]
    }

    #[inline]
    pub(super) fn body(&self, piece: &Piece) -> &Body {
        &self.parcel(piece).bodies()[piece.nth as usize]
    }

    #[inline]
    pub(super) fn pieces_of(&self, laid: &Laid) -> &[Piece] {
        &self.pieces[laid.pieces.start as usize..laid.pieces.end as usize]
    }

    /// Whether `piece` may join those of `laid`. What is sent twice, or is coded, must not all be lost at once (W11).
    fn may_join(&self, laid: &Laid, piece: &Piece) -> bool {
        let body = self.body(piece);
        let mut others = self.pieces_of(laid).iter().map(|it| self.body(it));
        let Some((set, index)) = body.place() else {
            return others.all(|other| other != body && !(other.is_part() && body.is_part()));
        };
        let most = match piece.half {
            Some(_) => usize::MAX,
            None => self.parcel(piece).most_of_set(piece.nth as usize),
        };
        let mut fellows = others.filter_map(Body::place).filter(|it| it.0 == set).zip(1..);
        fellows.all(|((_, other), count)| other != index && count < most)
    }
}

/// What the datagrams of one peer and rank must keep to.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Path {
    pub(super) size: usize,
    /// The greater of the two ends' widths.
    pub(super) width: Width,
    pub(super) batching: Batching,
}

impl Path {
    /// How many of these datagrams make the first train.
    pub(super) fn train_len(self, datagrams: &[Laid]) -> usize {
        let Some((first, others)) = datagrams.split_first() else { return 0 };
        let most = (Train::MAX_BYTES / first.len).clamp(1, Train::MAX_DATAGRAMS);
        // The receiver's kernel keeps a train together, and so gives all of it to one shard.
        let may_follow = |it: &&Laid| it.class == first.class || self.width == Width::ONE;
        let mut others = others.iter().take(most - 1).take_while(may_follow).peekable();
        let alike = std::iter::from_fn(|| others.next_if(|it| it.len == first.len)).count();
        match self.batching {
            Batching::Never => 1,
            Batching::OnTrial => 1 + alike,
            Batching::IfSound => {
                1 + alike + usize::from(others.next().is_some_and(|it| it.len < first.len))
            }
        }
    }
}

/// By what shreds are sorted: their class, their length with the longest first, and their turn among those.
type Order = (Class, Reverse<u32>, u32);

/// Lays out the datagrams of one peer and rank. It keeps only its memory from one to the next.
#[derive(Default)]
pub(super) struct Layout {
    shreds: Vec<(Order, Piece)>,
    messages: Vec<Piece>,
    /// How many shreds of each set there have been.
    sets: FxHashMap<(Slot, u16), usize>,
    /// The first of the load's datagrams that are for this peer and rank.
    first: usize,
}

impl Layout {
    /// Adds to `load` the datagrams for the bodies of these parcels, and returns the place of the first.
    pub(super) fn lay_out(
        &mut self,
        cluster: &Cluster,
        load: &mut Load,
        path: Path,
        parcels: impl Iterator<Item = usize>,
    ) -> usize {
        self.first = load.datagrams.len();
        self.shreds.clear();
        self.messages.clear();
        self.sets.clear();
        parcels.for_each(|parcel| self.gather(cluster, load, path, parcel));
        self.shreds.sort_by_key(|&(order, _)| order);
        for &((class, ..), piece) in &self.shreds {
            let last = load.datagrams[self.first..].last().filter(|it| it.class == class);
            let room = last.map_or(0, |it| path.size.saturating_sub(it.len));
            add(load, piece, room, class);
        }
        for &piece in &self.messages {
            let room = match load.datagrams[self.first..].last() {
                Some(last)
                    if last.class == Class::MESSAGES && path.batching == Batching::IfSound =>
                {
                    path.size.saturating_sub(last.len)
                }
                _ => self.free_room(load, path),
            };
            add(load, piece, room, Class::MESSAGES);
        }
        self.first
    }

    /// The same by copying the `model` datagrams, which carry the same bodies on a like path. A relay sends each run to dozens of peers.
    pub(super) fn repeat(&mut self, load: &mut Load, model: Range<usize>, parcel: usize) -> usize {
        self.first = load.datagrams.len();
        load.datagrams.extend_from_within(model);
        load.datagrams[self.first..].iter_mut().for_each(|it| it.sealed_by = parcel as u32);
        self.first
    }

    fn gather(&mut self, cluster: &Cluster, load: &Load, path: Path, place: usize) {
        let parcel = &load.parcels[place];
        for (nth, body) in parcel.bodies().iter().enumerate() {
            let len = body.frame_len() as u32;
            let piece = Piece { parcel: place as u32, nth: nth as u32, half: None, len };
            if let Body::Message(_) = body {
                self.messages.push(piece);
                continue;
            }
            let set = || body.place().expect("it is a shred").0;
            let class = match path.width {
                Width::ONE => Class::FIRST,
                width => Class::of_set(cluster, set().0, set().1).modulo(width),
            };
            let order = |turn: usize| (class, Reverse(len), turn as u32);
            if body.wire_len() > path.size {
                let turn = 3 * (self.shreds.len() / (3 * BACKS_IN_A_ROW));
                let back = Piece { half: Some(BACK), len: BACK_FRAME_BYTES as u32, ..piece };
                let len = halves::front_frame_len(body) as u32;
                let front = Piece { half: Some(FRONT), len, ..piece };
                self.shreds.extend((turn..).map(order).zip([back, front, front]));
            } else if path.size >= HEAD_BYTES + 2 * BARE_FRAME_BYTES {
                // The sets take turns, each with as many shreds as may share a datagram.
                let before = self.sets.entry(set()).or_default();
                self.shreds.push((order(*before / parcel.most_of_set(nth)), piece));
                *before += 1;
            } else {
                self.shreds.push((order(0), piece));
            }
        }
    }

    /// How many bytes of messages the latest datagram can take, without needing another send.
    pub(super) fn free_room(&self, load: &Load, path: Path) -> usize {
        let mut rest = &load.datagrams[self.first..];
        let takes_messages = |it: &&Laid| it.class == Class::MESSAGES || path.width == Width::ONE;
        let Some(last) = rest.last().filter(takes_messages) else { return 0 };
        while let Some(later @ [_, ..]) = rest.get(path.train_len(rest)..) {
            rest = later;
        }
        let longest = if rest.len() == 1 { path.size } else { rest[0].len };
        if path.batching == Batching::IfSound { longest.saturating_sub(last.len) } else { 0 }
    }
}

/// Adds the one message of `parcel` to the latest datagram, which has room for it.
pub(super) fn add_rider(load: &mut Load, parcel: Parcel) {
    let (place, len) = (load.parcels.len() as u32, parcel.bodies()[0].frame_len() as u32);
    load.parcels.push(parcel);
    // Its pieces may be shared with another datagram.
    let (last, end) = (load.datagrams.last_mut().expect("there is one"), load.pieces.len() as u32);
    load.pieces.extend_from_within(last.pieces.start as usize..last.pieces.end as usize);
    last.pieces = end..load.pieces.len() as u32;
    add(load, Piece { parcel: place, nth: 0, half: None, len }, len as usize, Class::MESSAGES);
}

/// Adds `piece` to the latest datagram if that has the `room` and may hold it, and otherwise begins one of `class`.
#[inline]
fn add(load: &mut Load, piece: Piece, room: usize, class: Class) {
    let (len, place) = (piece.len as usize, load.pieces.len() as u32);
    if len > room || !load.datagrams.last().is_some_and(|last| load.may_join(last, &piece)) {
        load.datagrams.push(Laid {
            sealed_by: piece.parcel,
            class,
            number: 0,
            len: HEAD_BYTES,
            pieces: place..place,
        });
    }
    let last = load.datagrams.last_mut().expect("there is one");
    (last.len, last.pieces.end) = (last.len + len, place + 1);
    load.pieces.push(piece);
}
