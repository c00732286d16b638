//! Splitting the messages that do not fit their paths, and joining them again (W15).
//!
//! A split message is coded as a set is, so that it is lost no more often than one datagram. Once it is joined, it is handled
//! as if it had come whole, under its own rules against replay.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use kestrel_shred::{PAYLOAD_BYTES, Payload, Slab};
use rustc_hash::FxHashMap;

use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::io::outcome::DropReason;
use crate::time::{Time, ms};
use crate::wire::message::Message;
use crate::wire::packet::Body;
use crate::wire::part::{MAX_SPLIT_BYTES, Part, Split};

/// Until the loss has been measured, it is taken to be the most that the promises allow.
const UNKNOWN_LOSS: f64 = 0.15;
/// The recovery payloads cover the expected losses, and this many standard deviations more.
const MARGIN: f64 = 2.5;

/// A message's parts are kept for this long after the first of them.
const PATIENCE: Duration = ms(1000);
/// The members share room for this many payloads equally, within the two bounds that follow. A guest has the least.
const ROOM: usize = 4096;
const LEAST_ROOM: usize = 2 * MAX_SPLIT_BYTES / PAYLOAD_BYTES;
const MOST_ROOM: usize = 512;

/// The parts of an encoded `message`, for a path with this `loss`, each with whether it is a recovery payload.
pub(crate) fn split(
    id: u64,
    message: &[u8],
    loss: Option<f64>,
) -> impl Iterator<Item = (Body, bool)> + use<> {
    let (data, loss) = (message.len().div_ceil(PAYLOAD_BYTES), loss.unwrap_or(UNKNOWN_LOSS));
    let lost = data as f64 * loss;
    let recovery = ((lost + MARGIN * lost.sqrt()) / (1.0 - loss)).ceil() as usize;
    let split = Split::new(id, message.len(), recovery.clamp(1, 2 * data));
    let parts = split.expect("no message is too long to split").parts(message);
    parts.enumerate().map(move |(index, part)| (Message::Part(part).encode(), index >= data))
}

struct Gathering {
    split: Split,
    began: Time,
    /// `None` once the message has been joined. The entry stays, so that its spare parts begin no other.
    payloads: Option<Vec<(u8, Box<Payload>)>>,
}

impl Gathering {
    /// The room that it takes, in payloads.
    fn weight(&self) -> usize {
        if self.payloads.is_some() { self.split.shape.data() } else { 1 }
    }
}

/// The parts that have come, by their sender, the oldest message first.
#[derive(Default)]
pub(crate) struct Joiner(FxHashMap<ValidatorIndex, VecDeque<Gathering>>);

impl Joiner {
    /// Takes an authentic part, and returns the encoded message if that is now whole.
    pub(crate) fn take(
        &mut self,
        env: &Env,
        from: ValidatorIndex,
        Part { split, index, payload }: Part,
    ) -> Result<Option<Bytes>, DropReason> {
        let gatherings = self.0.entry(from).or_default();
        if !gatherings.iter().rev().any(|it| it.split == split) {
            let members = env.cluster.epoch_at(env.now).members().len();
            let room = if from.is_guest() { 0 } else { ROOM / members };
            gatherings.push_back(Gathering { split, began: env.now, payloads: Some(Vec::new()) });
            let mut weight = gatherings.iter().map(Gathering::weight).sum::<usize>();
            while weight > room.clamp(LEAST_ROOM, MOST_ROOM) {
                weight -= gatherings.pop_front().map_or(0, |oldest| oldest.weight());
            }
        }
        let gathering = gatherings.iter_mut().rfind(|it| it.split == split);
        let held = &mut gathering.expect("the latest always has room").payloads;
        if let Some(payloads) = held.as_mut().filter(|it| it.iter().all(|it| it.0 != index)) {
            payloads.push((index, payload));
        }
        let Some(payloads) = held.take_if(|it| it.len() == split.shape.data()) else {
            return Ok(None);
        };
        let rows = payloads.iter().map(|(index, payload)| (*index, &**payload));
        let message = &Slab::decoding(split.shape, rows)[..usize::from(split.len)];
        let is_sound = !Message::is_part(message) && Message::fits_its_kind(message);
        // A copy, since the message may wait for long, and the slab is larger.
        is_sound.then(|| Some(Bytes::copy_from_slice(message))).ok_or(DropReason::Malformed)
    }

    pub(crate) fn sweep(&mut self, now: Time) {
        self.0.retain(|_, gatherings| {
            gatherings.retain(|it| now < it.began + PATIENCE);
            !gatherings.is_empty()
        });
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.0.remove(&peer);
    }
}
